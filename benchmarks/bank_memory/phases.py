"""The phases of the measured client, and its memory and disk reads in each."""

import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import polars as pl
import psutil

from benchmarks.bank_scale.cluster import run_cluster
from benchmarks.bank_scale.processes import evict_files, read_anonymous_gib
from benchmarks.live_scores.feed import PartFeed
from benchmarks.live_scores.running_bank import CLIENT_SETTINGS, RunningBank, run_bank
from fedspectra.client.model_cache import load_model_version

_SETTINGS = f"{CLIENT_SETTINGS}\nreconciliation.matching = true"
_PEAK_ROW_COUNT = 2_400_000


class UsageRecorder:
    """Samples the client process, once that exists."""

    def __init__(self) -> None:
        self.phases: dict[str, dict[str, float]] = {}
        self._totals = {"major_faults": 0, "read_gb": 0.0}

    @contextmanager
    def record_phase(self, name: str) -> Iterator[None]:
        """Record the phase, and print it at once, since a later one may time out."""
        started_at, before, is_finished = time.monotonic(), self._totals, threading.Event()
        samples = [0.0]

        def sample_client() -> None:
            client = None
            while not is_finished.wait(0.05):
                with suppress(psutil.Error, OSError):
                    if client := client or _find_client():
                        samples.append(read_anonymous_gib(client.pid))
                        fields = Path(f"/proc/{client.pid}/stat").read_text().rpartition(")")[2]
                        self._totals = {
                            "major_faults": int(fields.split()[9]),
                            "read_gb": client.io_counters().read_bytes / 1e9,
                        }

        (thread := threading.Thread(target=sample_client)).start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
            usage = {"seconds": time.monotonic() - started_at, "peak_anonymous_gib": max(samples)}
            usage |= {key: value - before[key] for key, value in self._totals.items()}
            self.phases[name] = usage
            print(name, *(f"{key}={value:.3g}" for key, value in usage.items()), flush=True)


def _find_client() -> psutil.Process | None:
    children = psutil.Process().children()
    return next((each for each in children if "live_scores.client" in str(each.cmdline())), None)


def measure_phases(
    feed: PartFeed, launcher: list[str], other_cores: set[int], part_count: int, interval: float
) -> dict:
    """Start the client with `launcher`, from a cold page cache, with a round every `interval` s.

    The counterparties use `other_cores`. The second half of the parts has 30% of copies, so the
    bank is flagged and repairs them.
    """
    recorder, launched_at = UsageRecorder(), time.monotonic()
    evict_files(feed.dataset.directory)  # A page counts for the group that reads it first.
    with ExitStack() as stack:
        config_path = stack.enter_context(run_cluster(feed.dataset, _SETTINGS, interval))
        stack.enter_context(_run_counterparties(feed.dataset.directory, other_cores, interval))
        with recorder.record_phase("start"):
            bank = stack.enter_context(run_bank(feed, config_path, launcher))
        if part_count:
            with recorder.record_phase("first_rounds"):
                version, started_at = _wait_for_next_epoch(bank, launched_at)
            with recorder.record_phase("pass"):
                bank.time_pass(version, started_at)
            for stage in ("part", "faulty_part"):
                with recorder.record_phase(f"{stage}s"):
                    for _ in range(part_count // 2):
                        time.sleep(interval / 6)
                        bank.time_part(stage, has_duplicates=stage == "faulty_part")
            with recorder.record_phase("corrected_part"):
                bank.time_correction()
            with recorder.record_phase("peak_part"):
                time.sleep(interval)
                bank.time_part("peak_part", row_count=_PEAK_ROW_COUNT)
        else:
            bank.wait_until(lambda: len(bank.read_durations().filter(stage="first_round")))
    entry = load_model_version(config_path.parent / "state").entry
    seconds, durations = pl.col("seconds"), bank.read_durations().filter(pl.col("at") > launched_at)
    figures = pl.concat_list(pl.len(), seconds.median(), seconds.max())
    return {
        "phases": recorder.phases,
        "evidence_sources": sorted(entry.cursors) if entry else [],
        "count_median_max_s": dict(
            durations.group_by("stage").agg(figures=figures).sort("stage").rows()
        ),
    }


def _wait_for_next_epoch(bank: RunningBank, launched_at: float) -> tuple[int, float]:
    """Return the version and the start time of the client's second epoch."""
    is_new_epoch = (pl.col("stage") == "epoch_start") & (pl.col("at") > launched_at)
    bank.wait_until(lambda: len(bank.read_durations().filter(is_new_epoch)) > 1)
    return bank.read_durations().filter(is_new_epoch).select("version", "at").row(1)


@contextmanager
def _run_counterparties(directory: Path, cores: set[int], interval: float) -> Iterator[None]:
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m"]
    command += ["benchmarks.bank_memory.counterparties", str(directory), str(interval / 2)]
    with (
        (directory / "run" / "counterparties.log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        try:
            yield
            assert process.poll() is None, Path(log.name).read_text()[-1500:]
        finally:
            process.terminate()
