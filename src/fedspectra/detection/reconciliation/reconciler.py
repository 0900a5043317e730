"""One round of reconciliation after another."""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.reconciliation.days import add_days, mark_scored_days
from fedspectra.detection.reconciliation.disagreements import (
    count_counterparties,
    update_disagreements,
)
from fedspectra.detection.reconciliation.evidence import create_daily_interval, create_slot_interval
from fedspectra.detection.reconciliation.reports import (
    BankTotals,
    Report,
    decode_report,
    needs_days,
)
from fedspectra.detection.reconciliation.slot_scores import score_slots
from fedspectra.detection.reconciliation.slots import add_slots
from fedspectra.detection.reconciliation.state import PairState, create_state, reindex_state
from fedspectra.detection.reconciliation.statistics import (
    DAILY_SOURCE,
    RECONCILIATION_SOURCES,
    SLOT_SOURCE,
    SUSPECT_DEVIATION,
)
from fedspectra.protocol.base import ClientId, Message
from fedspectra.protocol.evidence import Evidence
from fedspectra.protocol.manifest import Contribution


class RoundInput(Message, frozen=True, kw_only=True):
    """All that one round adds to the pair state."""

    totals: dict[ClientId, BankTotals]
    member_keys: dict[ClientId, int]
    """`compute_member_key` of each enrolled bank."""
    flags: dict[ClientId, bool]
    """Whether each contributor is flagged."""
    accepted_baselines: tuple[ClientId, ...] = ()
    recovered_banks: tuple[ClientId, ...] = ()
    """The contributors with a closed incident. A pair state that was lost does not know of it."""


class Reconciler:
    """Scores totals against the pair state of the parent version, then advances that state.

    Example:
        contributions = reconciler.add_scores(contributions, totals)
        reconciler.finish_round(RoundInput(totals=totals, member_keys=keys, flags=flags))
    """

    def __init__(self, state: PairState | None = None) -> None:
        self.state = state or create_state({})
        self._scores = score_slots(self.state) if self.state.client_ids else {}

    def add_scores(
        self, contributions: Sequence[Contribution], totals: Mapping[ClientId, BankTotals]
    ) -> list[Contribution]:
        """Return `contributions` with the evidence of their `totals`, and with `needs_history`.

        No result depends on the other contributions. A bank cannot supply such evidence itself.
        """
        reports = self._decode_reports(totals)
        return [
            self._score_contribution(each, reports.get(each.client_id), totals.get(each.client_id))
            for each in contributions
        ]

    def finish_round(self, round_input: RoundInput) -> None:
        """Advance the state past the round of `round_input`."""
        reports = [*self._decode_reports(round_input.totals).values()]
        self._mark_scored(reports)
        if (state := reindex_state(self.state, round_input.member_keys)) is not self.state:
            self.state = state
            reports = [*self._decode_reports(round_input.totals).values()]
        if not state.client_ids:
            return
        for bank, client_id in enumerate(state.client_ids):
            state.is_flagged[bank] = round_input.flags.get(client_id, state.is_flagged[bank])
            sent = round_input.totals.get(client_id)
            if sent and state.flagged_days[bank] <= 0 and client_id in round_input.recovered_banks:
                state.flagged_days[bank] = sent.totals.complete_days
            if client_id in round_input.accepted_baselines:
                state.accept_bank(bank)
        add_days(state, reports)
        add_slots(state, reports)
        state.flagged_days[state.is_flagged] = state.reported_days[state.is_flagged]
        self._scores = score_slots(state)
        deviations = np.max([each.deviations for each in self._scores.values()], axis=0)
        state.is_suspected = deviations > SUSPECT_DEVIATION
        update_disagreements(state)

    def _score_contribution(
        self, contribution: Contribution, report: Report | None, sent: BankTotals | None
    ) -> Contribution:
        """`report` is the decoded form of `sent`, or None if the bank is not yet in the state."""
        state = self.state
        evidence = {
            source: each
            for source, each in contribution.evidence.items()
            if source not in RECONCILIATION_SOURCES
        }
        if report and (interval := create_slot_interval(state, self._scores, report)):
            evidence[SLOT_SOURCE] = Evidence(intervals=(interval,))
        if report and (interval := create_daily_interval(state, report)):
            evidence[DAILY_SOURCE] = Evidence(intervals=(interval,))
        can_add_history = bool(sent and sent.totals.slots and not sent.totals.half_hours)
        return replace(
            contribution,
            evidence=evidence,
            needs_history=can_add_history and not state.has_baseline.any(),
            needs_days=sent is not None and needs_days(state, report, sent.totals),
            counterparty_counts=count_counterparties(state, report.bank) if report else None,
        )

    def _mark_scored(self, reports: Sequence[Report]) -> None:
        """Record the periods that `add_scores` has scored, so that each counts once."""
        state, banks = self.state, [report.bank for report in reports]
        state.scored_slots[banks] = np.maximum(state.scored_slots, state.comparable_slots)[banks]
        mark_scored_days(state, reports)

    def _decode_reports(self, totals: Mapping[ClientId, BankTotals]) -> dict[ClientId, Report]:
        """Return the reports of those banks that are members in the state, in its order."""
        return {
            client_id: decode_report(self.state, bank, totals[client_id])
            for bank, client_id in enumerate(self.state.client_ids)
            if client_id in totals
        }
