"""The findings that come from a contribution's signature: its window, labels and features.

Those of its update's direction are with them, because neither kind has time slots.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import asdict

from fedspectra.detection.accounts import (
    AccountDetector,
    AccountRecord,
    accept_accounts,
    list_column_findings,
)
from fedspectra.detection.incidents import Finding, get_open_incident
from fedspectra.detection.matching_statistics import MATCHING_SOURCE
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.reconciliation.statistics import RECONCILIATION_SOURCES
from fedspectra.detection.source_statistics import SOURCE_SURPLUS
from fedspectra.detection.state import BankState
from fedspectra.detection.statistics import STATISTICS
from fedspectra.detection.updates import UpdateDetector, accept_updates
from fedspectra.detection.window.detector import WindowDetector
from fedspectra.detection.window.record import WindowRecord, add_window, adopt_feature_schema
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.signature import UNREPAIRED_SHARE


class SignatureDetector:
    """Tests signatures against `banks`, the records of the parent version."""

    def __init__(self, banks: Collection[BankState], threshold_factor: float) -> None:
        multiples = asdict(PARAMETERS.window_margins)
        margins = {name: threshold_factor * multiple for name, multiple in multiples.items()}
        self._windows = WindowDetector([bank.window for bank in banks], margins)
        self._accounts = AccountDetector([bank.accounts.latest for bank in banks])
        self._updates = UpdateDetector([bank.updates for bank in banks], threshold_factor)

    def assess_banks(
        self, banks: Sequence[BankState], contributions: Sequence[Contribution], version: int
    ) -> list[list[Finding]]:
        """Add each of `contributions` to its element of `banks`, and return the findings."""
        for bank, contribution in zip(banks, contributions, strict=True):
            bank.window = adopt_feature_schema(bank.window, contribution.scores)
        findings = [[each] for each in self._windows.assess_banks(banks, contributions, version)]
        for bank, contribution, own_findings in zip(banks, contributions, findings, strict=True):
            bank.accounts, account_findings = self._accounts.assess_bank(
                bank.accounts, contribution.scores, contribution.snapshot
            )
            bank.updates, update_findings = self._updates.assess_update(bank.updates, contribution)
            own_findings += account_findings + update_findings
            own_findings += list_column_findings(contribution, bank.incidents)
        return findings

    def estimate_unrepaired_share(self, bank: BankState, contribution: Contribution) -> float:
        """Return the share of its fault that the assessed `bank` has not repaired."""
        scores = contribution.repaired_scores
        if (
            not scores
            or bank.accounts.alarms
            or bank.updates.alarms
            or contribution.has_faulty_columns
        ):
            return 1.0
        if UNREPAIRED_SHARE in scores:
            return 1.0 if _has_alarm_of_other_kind(bank) else scores[UNREPAIRED_SHARE]
        return 0.0 if bank.window.kind and self._windows.is_repaired(bank.window, scores) else 1.0

    def accept_bank(self, bank: BankState) -> None:
        """Make the latest signature of `bank` its baseline."""
        bank.window = self._windows.accept_window(bank.window)
        bank.accounts, bank.updates = accept_accounts(bank.accounts), accept_updates(bank.updates)


def _has_alarm_of_other_kind(bank: BankState) -> bool:
    """Return whether `bank` has a fault besides the kind of its incident, which alone it repairs.

    The comparisons count copies as extra rows too, so that alarm is no second fault.
    """
    incident = get_open_incident(bank.incidents)
    alarmed = [STATISTICS[name] for name, each in bank.accumulators.items() if each.is_alarmed]
    return incident is not None and any(
        each.kind != incident.kind
        and each is not SOURCE_SURPLUS
        and not (
            each.kind == "phantom" and each.source in (*RECONCILIATION_SOURCES, MATCHING_SOURCE)
        )
        for each in alarmed
    )


def create_first_banks(contributions: Sequence[Contribution], version: int) -> list[BankState]:
    """Return the records that stand in for a parent without banks: the contributors' own."""
    return [
        BankState(
            window=add_window(WindowRecord(), each, version),
            accounts=AccountRecord(latest=each.scores),
        )
        for each in sorted(contributions, key=lambda each: each.client_id)
    ]
