"""Replays one consortium, and scores the detector, its ablations and the volume monitor."""

import argparse
import dataclasses
import gc
import sys
import time
from collections.abc import Collection, Iterator

import msgspec
from msgspec.structs import replace

from benchmarks.matching.network import MatchingNetwork
from benchmarks.stream_detection import volume_monitor
from benchmarks.stream_detection.generators import Consortium, Locations, load_feeds
from benchmarks.stream_detection.replay import BankRun, decide_consortium, replay_consortium
from benchmarks.stream_detection.schedules import add_schedules
from benchmarks.stream_detection.source_totals import add_source_totals
from benchmarks.stream_detection.summary import Outcomes, collect_outcomes, describe_events
from fedspectra.detection.matching_statistics import MATCHING_STATISTICS
from fedspectra.detection.reconciliation.statistics import RECONCILIATION_STATISTICS
from fedspectra.matching.parameters import PARAMETERS
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy

DETECTOR = "detector"
_GROUPS = {
    "matching": {each.name for each in MATCHING_STATISTICS},
    "other banks": {each.name for each in (*MATCHING_STATISTICS, *RECONCILIATION_STATISTICS)},
}


def evaluate_consortium(
    arguments: argparse.Namespace, consortium: Consortium
) -> tuple[dict[str, list[Outcomes]], list[str]]:
    """Return each bank's outcomes by variant, and `describe_events` of the detector's runs."""
    gc.set_threshold(200_000, 50, 100)  # The recorded updates make each collection slow.
    locations = Locations(arguments.cache, arguments.streams, arguments.traffic)
    started_at = time.monotonic()
    runs = _load_runs(arguments, consortium, locations)
    variants = {DETECTOR: runs}
    if arguments.sources:
        for label, names in _GROUPS.items():
            variants[f"without {label}"] = _decide_without_scores(runs, names)
    if arguments.ablate:
        variants |= _iter_ablations(runs)
    if arguments.monitor:
        scores = list(
            map(volume_monitor.score_volume_monitor, load_feeds(consortium, locations)[1])
        )
        for name, thresholds in volume_monitor.SETTINGS.items():
            flags = (volume_monitor.flag_steps(each, thresholds).tolist() for each in scores)
            variants[f"monitor, {name}"] = [
                dataclasses.replace(run, flags=each, trusts=[], incidents={})
                for run, each in zip(runs, flags, strict=True)
            ]
    print(f"{consortium.name}: {time.monotonic() - started_at:.0f} s", file=sys.stderr)
    outcomes = {name: list(map(collect_outcomes, each)) for name, each in variants.items()}
    return outcomes, [line for run in runs for line in describe_events(run)]


def _load_runs(
    arguments: argparse.Namespace, consortium: Consortium, locations: Locations
) -> list[BankRun]:
    """Return the decided runs. The banks run only if `--records` lacks their updates."""
    period = arguments.reconciled_period
    path = arguments.records and arguments.records / f"{consortium.name}.msgpack"
    if path and path.exists():
        runs = msgspec.msgpack.decode(path.read_bytes(), type=list[BankRun])
        decide_consortium(runs, WeightingPolicy())
        return runs
    bank_ids, feeds = load_feeds(consortium, locations)
    if arguments.control_totals:
        feeds = add_source_totals(feeds, consortium, locations, arguments.control_totals)
    if arguments.declared:
        feeds = add_schedules(feeds, consortium, locations)
    parameters = PARAMETERS if arguments.matching else None
    runs = replay_consortium(
        feeds, MatchingNetwork(bank_ids[::period], parameters) if period else None
    )
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.msgpack.encode(runs, enc_hook=lambda scalar: scalar.item()))
    return runs


def _iter_ablations(runs: list[BankRun]) -> Iterator[tuple[str, list[BankRun]]]:
    """Yield the runs without each statistic that is evidence of an incident.

    Only the banks with such an incident are decided again, so common events are discounted less.
    """
    names_by_bank = [{name for i in run.incidents.values() for name in i.evidence} for run in runs]
    for name in sorted(set().union(*names_by_bank)):
        alarmed = [run for run, names in zip(runs, names_by_bank, strict=True) if name in names]
        changed = {run.bank_id: run for run in _decide_without_scores(alarmed, {name})}
        yield f"without {name}", [changed.get(run.bank_id, run) for run in runs]


def _decide_without_scores(runs: list[BankRun], names: Collection[str]) -> list[BankRun]:
    """Return copies of `runs`, decided from their recorded updates without the scores `names`."""
    runs = [
        dataclasses.replace(
            run, contributions=[_remove_scores(c, names) for c in run.contributions]
        )
        for run in runs
    ]
    decide_consortium(runs, WeightingPolicy())
    return runs


def _remove_scores(contribution: Contribution, names: Collection[str]) -> Contribution:
    evidence = {}
    for source, each in contribution.evidence.items():
        intervals = [
            replace(interval, scores={n: s for n, s in interval.scores.items() if n not in names})
            for interval in each.intervals
        ]
        evidence[source] = replace(each, intervals=tuple(intervals))
    return replace(contribution, evidence=evidence)
