"""Runs the bank's monitor on each feed, and then the detector on all their reports."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.stream_detection.feeds import Feed
from benchmarks.stream_detection.signatures import iter_signature_fields
from benchmarks.stream_detection.totals import count_feed_totals, list_members, select_totals
from benchmarks.stream_detection.volume_monitor import score_volume_monitor
from fedspectra.detection.accumulation import RoundContext, add_evidence
from fedspectra.detection.detector import Detector
from fedspectra.detection.reconciliation.reconciler import Reconciler, RoundInput
from fedspectra.detection.reconciliation.reports import BankTotals
from fedspectra.detection.state import BankState, DetectorState
from fedspectra.graph.build import build_graph
from fedspectra.protocol.evidence import SLOT_SECONDS, STREAM_SOURCE
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.totals import ControlTotals, compute_member_keys
from fedspectra.signature.stream.monitor import StreamMonitor
from fedspectra.signature.stream.reader import probe_times
from fedspectra.signature.stream.report import StreamReport


@dataclass
class BankRun:
    """One bank's reports, and the decisions on them. Index 0 of a list is the history."""

    feed: Feed
    """Without its rows."""
    contributions: list[Contribution]
    monitor_scores: dict[str, np.ndarray]
    totals: list[ControlTotals] = field(default_factory=list)
    """Empty if the bank does not take part in reconciliation."""
    flags: list[bool] = field(default_factory=list)
    trusts: list[float] = field(default_factory=list)
    incidents: dict[tuple, Incident] = field(default_factory=dict)
    """Their versions are steps."""


def report_feed(feed: Feed, member_ids: Sequence[str] = ()) -> BankRun:
    """Return the bank's report after each part, on a window that slides.

    The incidents that the bank learns of come from a detector that sees this bank alone, so that
    banks can be replayed in separate processes. With `member_ids`, it counts control totals too.
    """
    graph = build_graph(feed.account_ids.to_frame("account_id"), feed.transfers.drop("step"))
    stops = feed.list_part_stops()
    # One graph has all steps' rows and accounts, which is far cheaper than an append per step.
    account_counts = feed.account_counts or [graph.account_count] * len(stops)
    graph.account_count = account_counts[0]
    first_time = float(probe_times(graph, 0, stops[0]).min())
    monitor, intervals = StreamMonitor.fit(graph, stops[0], ())
    signatures = iter_signature_fields(feed, first_time)
    bank, contributions = BankState(), [_create_contribution(feed, 0, **next(signatures))]
    for step in range(1, len(stops)):
        graph.snapshot, graph.account_count = step + 1, account_counts[step]
        intervals += monitor.add_rows(graph, stops[step - 1], stops[step], bank.incidents)
        window_start = first_time + step * SLOT_SECONDS
        report = StreamReport(intervals=tuple(intervals), feed=monitor.describe_feed(window_start))
        evidence = {STREAM_SOURCE: report.select_evidence(bank.cursors.get(STREAM_SOURCE))}
        fields = next(signatures) | {"evidence": evidence, "feed": report.feed}
        contributions.append(_create_contribution(feed, step, **fields))
        del intervals[:-1]
        add_evidence(bank, evidence, RoundContext(step))
        if monitor.is_fit_due(window_start, bank.incidents):
            start = (feed.transfers["timestamp"] < window_start).sum()
            monitor, _ = StreamMonitor.fit(graph, stops[step], bank.incidents, start, monitor.state)
    without_rows = replace(feed, account_ids=pl.Series(), transfers=pl.DataFrame(), accounts=None)
    totals = count_feed_totals(feed, graph, member_ids) if member_ids else []
    return BankRun(without_rows, contributions, score_volume_monitor(feed), totals)


def read_and_report(
    read_feed: Callable[..., Feed], bank: Path | str, member_ids: Sequence[str] = ()
) -> BankRun:
    """Return `report_feed` of `read_feed(bank)`, so that only a worker process holds the rows."""
    return report_feed(read_feed(bank), member_ids)


def decide_consortium(runs: list[BankRun], policy: WeightingPolicy) -> None:
    """Run one round per step, and record the decisions in `runs`."""
    state, reconciler, requests = DetectorState(), Reconciler(), [False] * len(runs)
    member_keys = compute_member_keys(list_members([run.feed.bank_id for run in runs]))
    for step, contributions in enumerate(zip(*(run.contributions for run in runs), strict=True)):
        totals = {
            run.feed.bank_id: BankTotals(step + 1, select_totals(run.totals, step, needs_days))
            for run, needs_days in zip(runs, requests, strict=True)
            if run.totals
        }
        scored = reconciler.add_scores(contributions, totals)
        requests = [each.needs_days for each in scored]
        detector = Detector(state, policy, step)
        banks = {}
        for run, decision in zip(runs, detector.decide_contributions(scored), strict=True):
            banks[run.feed.bank_id] = decision.bank
            run.flags.append(decision.diagnosis is not None)
            run.trusts.append(decision.trust)
            for incident in decision.bank.incidents:
                run.incidents[incident.opened_version, incident.started_at] = incident
        state = detector.advance_state(banks, ())
        if totals:
            flags = {run.feed.bank_id: run.flags[-1] for run in runs}
            reconciler.finish_round(RoundInput(totals=totals, member_keys=member_keys, flags=flags))


def _create_contribution(feed: Feed, step: int, /, **fields) -> Contribution:
    return Contribution(
        client_id=feed.bank_id,
        update_id="",
        update_digest="",
        base_version=step,
        graph_version="",
        account_count=len(feed.account_ids),
        snapshot=step + 1,
        repaired_scores=None,
        update_norm=1.0,
        validation=ValidationMetrics(auprc=None, loss=None),
        **fields,
    )
