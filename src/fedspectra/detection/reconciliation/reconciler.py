"""One round of reconciliation after another."""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.reconciliation import daily_rounds, references, slots
from fedspectra.detection.reconciliation.baseline import compute_factors
from fedspectra.detection.reconciliation.disagreements import (
    count_counterparties,
    update_disagreements,
)
from fedspectra.detection.reconciliation.evidence import score_days, score_slots, select_due_rows
from fedspectra.detection.reconciliation.history import (
    collect_half_hours,
    needs_history,
    record_channels,
)
from fedspectra.detection.reconciliation.reports import BankTotals, Report, decode_report
from fedspectra.detection.reconciliation.state import PairState, create_state, reindex_state
from fedspectra.detection.reconciliation.statistics import DAILY_SOURCE, SLOT_SOURCE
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


class Reconciler:
    """Scores totals against the pair state of the parent version, then advances that state.

    Example:
        contributions = reconciler.add_scores(contributions, totals)
        reconciler.finish_round(RoundInput(totals=totals, member_keys=keys, flags=flags))
    """

    def __init__(self, state: PairState | None = None) -> None:
        self.state = state or create_state({})
        self._factors = compute_factors(self.state.own_sums)

    def add_scores(
        self, contributions: Sequence[Contribution], totals: Mapping[ClientId, BankTotals]
    ) -> list[Contribution]:
        """Return `contributions` with the evidence of their `totals`, and with `needs_history`.

        No result depends on the other contributions. A bank cannot supply such evidence itself.
        """
        state, reports = self.state, self._decode_reports(totals)
        intervals = {
            SLOT_SOURCE: score_slots(state, self._factors, [*reports.values()]),
            DAILY_SOURCE: score_days(state, [*reports.values()]),
        }
        results = []
        for contribution in contributions:
            report, sent = reports.get(contribution.client_id), totals.get(contribution.client_id)
            evidence = dict(contribution.evidence)
            for source, by_bank in intervals.items():
                evidence.pop(source, None)
                if report and report.bank in by_bank:
                    evidence[source] = Evidence(intervals=tuple(by_bank[report.bank]))
            is_needed = sent is not None and needs_history(state, report, sent.totals)
            results.append(
                replace(
                    contribution,
                    evidence=evidence,
                    needs_history=is_needed,
                    counterparty_counts=count_counterparties(state, report.bank)
                    if report
                    else None,
                )
            )
        return results

    def finish_round(self, round_input: RoundInput) -> None:
        """Advance the state past the round of `round_input`."""
        reports = [*self._decode_reports(round_input.totals).values()]
        self._mark_scored(reports)
        state = reindex_state(self.state, round_input.member_keys)
        is_changed, self.state = state is not self.state, state
        if is_changed:
            reports = [*self._decode_reports(round_input.totals).values()]
        for bank, client_id in enumerate(state.client_ids):
            state.is_flagged[bank] = round_input.flags.get(client_id, state.is_flagged[bank])
            if client_id in round_input.accepted_baselines:
                state.accept_bank(bank)
                is_changed = True
        is_changed |= record_channels(state, reports)
        banks, new_slots = references.store_slots(state, reports)
        daily_rounds.store_days(state, reports)
        state.flagged_slots[state.is_flagged] = state.current_slot
        state.flagged_days[state.is_flagged] = state.reported_days[state.is_flagged]
        if collect_half_hours(state, reports) or is_changed:
            self._factors = compute_factors(state.own_sums)
        if len(banks):
            counts = state.slots.get_own(new_slots, banks)
            references.classify_rows(
                state, slots.compare_counts(state, self._factors, banks, new_slots, counts)
            )
        update_disagreements(state, self._factors)

    def _mark_scored(self, reports: Sequence[Report]) -> None:
        """Record the periods that `add_scores` has scored, so that each counts once."""
        state = self.state
        if due := select_due_rows(state, reports):
            rows = slots.compare_counts(state, self._factors, due.banks, due.slots, due.counts)
            references.update_trends(state, rows)
            np.maximum.at(state.scored_slots, due.banks, due.slots + 1)
        daily_rounds.mark_scored_days(state, reports)

    def _decode_reports(self, totals: Mapping[ClientId, BankTotals]) -> dict[ClientId, Report]:
        """Return the reports of those banks that are members in the state, in its order."""
        return {
            client_id: decode_report(self.state, bank, totals[client_id])
            for bank, client_id in enumerate(self.state.client_ids)
            if client_id in totals
        }
