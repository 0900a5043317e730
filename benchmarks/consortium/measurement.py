"""The figures of a run, from its trace."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from benchmarks.consortium.trace import Trace
from benchmarks.consortium.workload import Workload


class Round(NamedTuple):
    """Times are from the first bank's start, without the workload's training and spread."""

    seconds: float
    """To the last punctual bank's download."""
    upload_seconds: float
    """To the last punctual bank's receipt. NaN for Flower, which gives none."""
    commit_seconds: float
    """To the first download."""
    missed_count: int
    """Punctual banks that did not download this version."""


def measure_round(workload: Workload, trace: Trace, version: int) -> Round:
    """Return the times of the round that produced `version`."""
    origin = find_start(trace, version) + workload.work_seconds + workload.spread_seconds
    downloads, receipts = (
        {
            each.client_index: each.time - origin
            for each in reversed(trace.list_events(kind, version))
            if not workload.is_straggler(each.client_index)
        }
        for kind in ("download", "receipt")
    )
    punctual_count = sum(not workload.is_straggler(n) for n in range(workload.client_count))
    upload_seconds = max(receipts.values(), default=np.nan)
    first, last = min(downloads.values()), max(downloads.values())
    return Round(last, upload_seconds, first, punctual_count - len(downloads))


def find_start(trace: Trace, version: int) -> float:
    """Return the Unix time at which the first bank began to train for `version`."""
    return min(each.time for each in trace.list_events("start", version - 1))


@dataclass
class Measurement:
    """One run, without its warm-up rounds."""

    rounds: list[Round]
    rounds_per_hour: float
    cpu_seconds_per_round: float
    peak_bytes: int
    lost_leader_count: int = 0
    """Before any fault, and with the warm-up rounds."""
    failover_round_seconds: float | None = None
    restart_seconds: float | None = None

    @classmethod
    def from_trace(
        cls, workload: Workload, trace: Trace, cpu_seconds: float, peak_bytes: int
    ) -> "Measurement":
        """`cpu_seconds` is the servers' total over the measured rounds."""
        versions = workload.measured_versions
        first, last = (
            min(each.time for each in trace.list_events("download", version))
            for version in (versions[0] - 1, versions[-1])
        )
        rounds = [measure_round(workload, trace, version) for version in versions]
        rounds_per_hour = 3600 * len(rounds) / (last - first)
        return cls(rounds, rounds_per_hour, cpu_seconds / len(rounds), peak_bytes)


def summarize_runs(runs: Sequence[Measurement]) -> dict[str, object]:
    """Return the medians of `runs`, and the worst memory, failover and restart."""
    rounds = [each for run in runs for each in run.rounds]
    medians = [np.median([each.seconds for each in run.rounds]) for run in runs]
    summary = {
        "round_seconds": np.median([each.seconds for each in rounds]),
        "slowest_round_seconds": max(each.seconds for each in rounds),
        "run_medians": medians,
        "upload_seconds": np.median([each.upload_seconds for each in rounds]),
        "commit_seconds": np.median([each.commit_seconds for each in rounds]),
        "most_missed_banks": max(each.missed_count for each in rounds),
        "rounds_per_hour": np.median([run.rounds_per_hour for run in runs]),
        "cpu_seconds_per_round": np.median([run.cpu_seconds_per_round for run in runs]),
        "lost_leaders": sum(run.lost_leader_count for run in runs),
        "peak_gib": max(run.peak_bytes for run in runs) / 2**30,
    }
    if runs[0].restart_seconds is not None:
        failovers = [run.failover_round_seconds for run in runs]
        summary["failover_seconds"] = np.subtract(failovers, medians).max()
        summary["restart_seconds"] = max(run.restart_seconds for run in runs)
    return {k: np.round(v, 3).tolist() for k, v in summary.items() if not np.isnan(v).any()}
