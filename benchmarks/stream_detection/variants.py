"""Decides the same reports under several policies and subsets of the evidence."""

import dataclasses
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from benchmarks.stream_detection import summary, volume_monitor
from benchmarks.stream_detection.replay import BankRun, decide_consortium
from fedspectra.detection.stream_statistics import STREAM_STATISTICS
from fedspectra.protocol.evidence import STREAM_SOURCE
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy

NAMES = frozenset(["clocks", *(statistic.name for statistic in STREAM_STATISTICS)])


@dataclasses.dataclass(frozen=True)
class Variant:
    false_incident_rate: float = 1.0
    reconciled_period: int = 0
    """Every so many banks take part in reconciliation; none if it is 0."""
    names: Collection[str] = NAMES
    """The statistics that count. With fewer than all, only the faulty banks are replayed."""


def list_variants(has_totals: bool, must_ablate: bool) -> dict[str, Variant]:
    """Return the variants to compare, by name."""
    variants = {"own table": Variant()}
    if has_totals:
        variants["reconciled"] = Variant(reconciled_period=1)
        variants["half reconciled"] = Variant(reconciled_period=2)
    if must_ablate:
        variants |= {f"rate {rate:g}": Variant(false_incident_rate=rate) for rate in (0.2, 5.0)}
        for name in sorted(NAMES):
            variants[f"only {name}"] = Variant(names={name})
            variants[f"without {name}"] = Variant(names=NAMES - {name})
    return variants


def evaluate_variants(
    runs: list[BankRun], variants: dict[str, Variant]
) -> tuple[dict[str, list], list[str]]:
    """Return each bank's outcomes by variant and monitor setting, and the false incidents."""
    outcomes, false_incidents = {}, []
    for name, variant in variants.items():
        decided = [
            _prepare_run(run, variant, index)
            for index, run in enumerate(runs)
            if variant.names == NAMES or run.feed.incidents
        ]
        decide_consortium(decided, WeightingPolicy(false_incident_rate=variant.false_incident_rate))
        for run in decided:
            flags = np.array(run.flags)
            measures = summary.collect_outcomes(run, flags) | summary.collect_diagnoses(run)
            outcomes.setdefault(name, []).append(measures)
            if name in ("own table", "reconciled"):
                false_incidents += [
                    f"{run.feed.bank_id} at {each.opened_version}: {each.evidence}"
                    for each in run.incidents.values()
                    if each.opened_version in summary.find_false_alarms(run, flags)
                ]
    for name, thresholds in volume_monitor.SETTINGS.items():
        outcomes[f"monitor, {name}"] = [
            summary.collect_outcomes(run, volume_monitor.flag_steps(run.monitor_scores, thresholds))
            for run in runs
        ]
    return outcomes, sorted(set(false_incidents))


def _prepare_run(run: BankRun, variant: Variant, index: int) -> BankRun:
    """Return an undecided copy of `run` with only the evidence of `variant`."""
    contributions = run.contributions
    if variant.names != NAMES:
        contributions = [_select_scores(each, variant.names) for each in contributions]
    is_reconciled = variant.reconciled_period and index % variant.reconciled_period == 0
    return BankRun(run.feed, contributions, run.monitor_scores, run.totals if is_reconciled else [])


def _select_scores(contribution: Contribution, names: Collection[str]) -> Contribution:
    if (evidence := contribution.evidence.get(STREAM_SOURCE)) is None:
        return contribution
    intervals = tuple(
        replace(each, scores={name: score for name, score in each.scores.items() if name in names})
        for each in evidence.intervals
    )
    feed = contribution.feed
    return replace(
        contribution,
        evidence={STREAM_SOURCE: replace(evidence, intervals=intervals)},
        feed=feed if "clocks" in names else replace(feed, max_pause=None, clock_jump=0),
    )
