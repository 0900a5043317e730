"""Runs one round per step: each bank's side of the detector, and then the coordinators' side."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from benchmarks.matching.network import MatchingNetwork
from benchmarks.stream_detection.bank import ReplayedBank
from benchmarks.stream_detection.feeds import Feed, TrueIncident
from fedspectra.detection.offline import decide_round
from fedspectra.detection.reconciliation.reconciler import Reconciler, create_round_input
from fedspectra.detection.reconciliation.reports import BankTotals
from fedspectra.detection.state import DetectorState
from fedspectra.protocol.bank_codes import normalize_bank_code
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.totals import ControlTotals, compute_member_keys


@dataclass
class BankRun:
    """One bank's ground truth, its updates and the decisions on them. Lists are by step."""

    bank_id: str
    start_time: float
    true_incidents: tuple[TrueIncident, ...]
    row_counts: list[int]
    contributions: list[Contribution] = field(default_factory=list)
    totals: list[ControlTotals | None] = field(default_factory=list)
    flags: list[bool] = field(default_factory=list)
    trusts: list[float] = field(default_factory=list)
    incidents: dict[tuple[int, int | None], Incident] = field(default_factory=dict)
    """By opening version and onset. Their versions are steps."""


class _Coordinator:
    """Decides the rounds of `runs`, of which `member_ids` take part in reconciliation."""

    def __init__(
        self, runs: Sequence[BankRun], policy: WeightingPolicy, member_ids: Iterable[str]
    ) -> None:
        self._runs, self._policy = runs, policy
        self._state, self._reconciler = DetectorState(), Reconciler()
        self._member_keys = compute_member_keys(list_members(member_ids))
        for run in runs:
            run.flags, run.trusts, run.incidents = [], [], {}

    def decide_round(self, step: int) -> list[Contributor]:
        """Add the decisions on the updates of `step` to the runs, and return the entries."""
        runs = self._runs
        contributions = [run.contributions[step] for run in runs]
        totals = {
            run.bank_id: BankTotals(step + 1, run.totals[step])
            for run in runs
            if self._member_keys and run.totals[step]
        }
        if totals:
            contributions = self._reconciler.add_scores(contributions, totals)
        self._state, entries = decide_round(self._state, self._policy, step, contributions)
        for run, contribution, entry in zip(runs, contributions, entries, strict=True):
            run.contributions[step] = contribution
            run.flags.append(entry.flagged)
            run.trusts.append(entry.trust)
            for incident in entry.incidents:
                run.incidents[incident.opened_version, incident.started_at] = incident
        if totals:
            incidents = {entry.client_id: entry.incidents for entry in entries}
            round_input = create_round_input(step, totals, self._member_keys, incidents)
            self._reconciler.finish_round(round_input)
        return entries


def replay_consortium(
    feeds: Iterable[Feed], member_ids: Sequence[str] = (), *, network: MatchingNetwork | None = None
) -> list[BankRun]:
    """Return the decided run of each of `feeds`, which have the same number of steps.

    Each bank learns of its incidents from the round before. The banks of `member_ids` take part
    in reconciliation, and those of `network` in matching.
    """
    banks, runs, members = [], [], list_members(member_ids)
    for feed in feeds:
        banks.append(ReplayedBank(feed, members if feed.bank_id in members else {}))
        row_counts = np.diff(feed.list_part_stops(), prepend=0).tolist()
        runs.append(BankRun(feed.bank_id, float(feed.start_time), feed.incidents, row_counts))
    coordinator, entries = _Coordinator(runs, WeightingPolicy(), members), [None] * len(runs)
    for step in range(len(runs[0].row_counts)):
        for bank, run, entry in zip(banks, runs, entries, strict=True):
            contribution, totals = bank.run_step(step, entry)
            run.contributions.append(contribution)
            run.totals.append(totals)
        if network:
            graphs = {bank.feed.bank_id: bank.snapshot for bank in banks}
            evidence = network.run_round(step, graphs, dict(zip(graphs, entries, strict=True)))
            for run in runs:
                run.contributions[step].evidence.update(evidence.get(run.bank_id, {}))
        entries = coordinator.decide_round(step)
    return runs


def report_feed(feed: Feed, member_ids: Sequence[str] = ()) -> BankRun:
    """Return the run of `feed` in a consortium in which no other bank reports."""
    return replay_consortium([feed], member_ids)[0]


def decide_consortium(
    runs: Sequence[BankRun], policy: WeightingPolicy, member_ids: Sequence[str] = ()
) -> None:
    """Replace the decisions of `runs` with those on their recorded updates, without the banks.

    The totals of `member_ids` are reconciled again. Without any, recorded scores of them count.
    """
    coordinator = _Coordinator(runs, policy, member_ids)
    for step in range(len(runs[0].contributions)):
        coordinator.decide_round(step)


def list_members(bank_ids: Iterable[str]) -> dict[str, tuple[str, ...]]:
    """Return the bank codes of each of `bank_ids`, which are named by their own code."""
    return {bank_id: (normalize_bank_code(bank_id),) for bank_id in bank_ids}
