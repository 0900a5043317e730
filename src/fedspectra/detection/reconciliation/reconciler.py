"""One round of reconciliation after another."""

import logging
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.incidents import get_open_incident
from fedspectra.detection.reconciliation.days import add_days, mark_scored_days
from fedspectra.detection.reconciliation.disagreements import (
    count_counterparties,
    update_disagreements,
)
from fedspectra.detection.reconciliation.evidence import create_daily_interval, create_slot_interval
from fedspectra.detection.reconciliation.fault_signs import FaultSigns, find_fault_signs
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
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution

logger = logging.getLogger(__name__)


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
    fault_signs: dict[ClientId, FaultSigns] = {}
    """Of each flagged or accepted bank's last incident, and of all those of a recovered bank.
    Release 0.2 stored none, which stands for both signs."""


def create_round_input(
    version: int,
    totals: dict[ClientId, BankTotals],
    member_keys: dict[ClientId, int],
    incidents_by_bank: Mapping[ClientId, Sequence[Incident]],
) -> RoundInput:
    """Return the input of `version`, given the incidents of each of its contributors."""
    flags = {key: bool(get_open_incident(each)) for key, each in incidents_by_bank.items()}
    # A fault that outlasts a revocation must open an incident again.
    histories = {
        key: kept
        for key, each in incidents_by_bank.items()
        if (
            kept := [
                incident for incident in each if incident.is_accepted or not incident.is_revoked
            ]
        )
    }
    accepted = {
        key: [incident]
        for key, each in histories.items()
        for incident in each
        if incident.is_accepted and incident.closed_version == version
    }
    current = {key: each[-1:] for key, each in histories.items() if flags[key]}
    return RoundInput(
        totals=totals,
        member_keys=member_keys,
        flags=flags,
        accepted_baselines=tuple(accepted),
        recovered_banks=tuple(key for key in histories if not flags[key]),
        fault_signs={
            key: find_fault_signs(each, key not in totals or totals[key].totals.slots is not None)
            for key, each in (histories | current | accepted).items()
        },
    )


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
            signs = np.array(round_input.fault_signs.get(client_id, FaultSigns()))
            if (is_flagged := round_input.flags.get(client_id)) is not None:
                state.is_flagged[bank], state.fault_signs[bank] = is_flagged, signs & is_flagged
            sent = round_input.totals.get(client_id)
            if sent and state.flagged_days[bank] <= 0 and client_id in round_input.recovered_banks:
                state.flagged_days[bank] = sent.totals.complete_days
                state.explained_days[bank, signs] = sent.totals.complete_days
            if client_id in round_input.accepted_baselines and signs.any():
                state.accept_bank(bank, signs)
        add_days(state, reports)
        add_slots(state, reports)
        state.flagged_days[state.is_flagged] = state.reported_days[state.is_flagged]
        np.maximum(
            state.explained_days,
            state.reported_days[:, None],
            out=state.explained_days,
            where=state.fault_signs,
        )
        self._scores = score_slots(state)
        deviations = np.max([each.deviations for each in self._scores.values()], axis=0)
        state.is_suspected = deviations > SUSPECT_DEVIATION
        update_disagreements(state)

    def finish_or_reset_round(self, round_input: RoundInput) -> None:
        """Call `finish_round` for a committed round, and start from an empty state if it fails.

        Every replica replays the same rounds, so an exception would stop all later ones for good.
        """
        try:
            self.finish_round(round_input)
        except (ArithmeticError, LookupError, ValueError) as error:
            logger.error("reconciliation starts anew from the banks' history: %r", error)
            self.state, self._scores = create_state({}), {}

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
