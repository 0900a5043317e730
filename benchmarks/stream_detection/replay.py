"""Runs one round per step: each bank's side of the detector, and then the coordinators' side."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from benchmarks.matching.network import MatchingNetwork
from benchmarks.stream_detection.bank import ReplayedBank
from benchmarks.stream_detection.feeds import Feed, TrueIncident
from fedspectra.detection.offline import decide_round
from fedspectra.detection.state import DetectorState
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.policy import WeightingPolicy


@dataclass
class BankRun:
    """One bank's ground truth, its updates and the decisions on them. Lists are by step."""

    bank_id: str
    start_time: float
    true_incidents: tuple[TrueIncident, ...]
    row_counts: list[int]
    contributions: list[Contribution] = field(default_factory=list)
    flags: list[bool] = field(default_factory=list)
    trusts: list[float] = field(default_factory=list)
    incidents: dict[tuple[int, int | None], Incident] = field(default_factory=dict)
    """By opening version and onset. Their versions are steps."""


class _Coordinator:
    """Decides the rounds of `runs`."""

    def __init__(self, runs: Sequence[BankRun], policy: WeightingPolicy) -> None:
        self._runs, self._policy, self._state = runs, policy, DetectorState()
        for run in runs:
            run.flags, run.trusts, run.incidents = [], [], {}

    def decide_round(self, step: int) -> list[Contributor]:
        """Add the decisions on the updates of `step` to the runs, and return the entries."""
        contributions = [run.contributions[step] for run in self._runs]
        self._state, entries = decide_round(self._state, self._policy, step, contributions)
        for run, entry in zip(self._runs, entries, strict=True):
            run.flags.append(entry.flagged)
            run.trusts.append(entry.trust)
            for incident in entry.incidents:
                run.incidents[incident.opened_version, incident.started_at] = incident
        return entries


def replay_consortium(
    feeds: Iterable[Feed], network: MatchingNetwork | None = None
) -> list[BankRun]:
    """Return the decided run of each of `feeds`, which have the same number of steps.

    Each bank learns of its incidents from the round before. The banks of `network` take part in
    reconciliation.
    """
    banks, runs = [], []
    for feed in feeds:
        banks.append(ReplayedBank(feed, bool(network and feed.bank_id in network.sessions)))
        row_counts = np.diff(feed.list_part_stops(), prepend=0).tolist()
        runs.append(BankRun(feed.bank_id, float(feed.start_time), feed.incidents, row_counts))
    coordinator, entries = _Coordinator(runs, WeightingPolicy()), [None] * len(runs)
    for step in range(len(runs[0].row_counts)):
        for bank, run, entry in zip(banks, runs, entries, strict=True):
            run.contributions.append(bank.run_step(step, entry))
        if network:
            graphs = {bank.feed.bank_id: bank.snapshot for bank in banks}
            timelines = {bank.feed.bank_id: bank.timeline for bank in banks}
            by_name = dict(zip(graphs, entries, strict=True))
            evidence = network.run_round(step, graphs, by_name, timelines=timelines)
            for run in runs:
                run.contributions[step].evidence.update(evidence.get(run.bank_id, {}))
        entries = coordinator.decide_round(step)
    return runs


def report_feed(feed: Feed) -> BankRun:
    """Return the run of `feed` in a consortium in which no other bank reports."""
    return replay_consortium([feed])[0]


def decide_consortium(runs: Sequence[BankRun], policy: WeightingPolicy) -> None:
    """Replace the decisions of `runs` with those on their recorded updates, without the banks."""
    coordinator = _Coordinator(runs, policy)
    for step in range(len(runs[0].contributions)):
        coordinator.decide_round(step)
