"""From the tests of a bank's window to its finding and its next record.

A finding's level describes the latest window. It is never added to that of an earlier window,
which has many of the same rows and the same peculiarities.
"""

import math
from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.incidents import Finding
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.state import BankState
from fedspectra.detection.window.hypotheses import TESTS
from fedspectra.detection.window.matrices import NAMES
from fedspectra.detection.window.record import (
    HISTORY_LENGTH,
    WindowRecord,
    add_window,
    has_new_window,
    replace_latest_scores,
)
from fedspectra.detection.window.reference import Reference, Windows
from fedspectra.detection.window.scoring import KINDS, Margins, WindowScores, score_windows
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.signature import ROW_FAULT_KINDS, FaultKind, Signature


class WindowDetector:
    """Tests windows against the banks whose `records` the parent version has."""

    def __init__(self, records: Collection[WindowRecord], margins: Margins) -> None:
        self._reference, self._margins = Reference(records), margins
        # This needs no contribution, so it need not wait for one. The list keeps the ids valid.
        self._records, self._findings = [*records], dict[int, Finding]()
        findings = self._create_findings(self._records)
        self._findings = dict(zip(map(id, self._records), findings, strict=True))
        self._archived = self._archive_windows([each for each in records if not each.is_appending])

    def assess_banks(
        self, banks: Sequence[BankState], contributions: Sequence[Contribution], version: int
    ) -> list[Finding]:
        """Add each of `contributions` to the `window` of its bank, and return the findings."""
        pairs = list(zip(banks, contributions, strict=True))
        changed = [(bank, each) for bank, each in pairs if has_new_window(bank.window, each)]
        exported = [bank.window for bank, _ in changed if not bank.window.is_appending]
        archived = self._archived | self._archive_windows(
            [record for record in exported if id(record) not in self._archived]
        )
        for bank, contribution in changed:
            record = bank.window if bank.window.is_appending else archived[id(bank.window)]
            record = replace(record, corrected_kind=_find_faulty_kind(bank, contribution))
            bank.window = add_window(record, contribution, version)
        for bank, contribution in pairs:
            if "accounts" in contribution.scores and bank.window.latest != contribution.scores:
                # The accounts table has changed under the same transfers, or the client has.
                bank.window = replace_latest_scores(bank.window, contribution)
            if self._is_export(bank.window, contribution, version):
                bank.window = replace(bank.window, delivery="exports")
        findings = self._create_findings([bank.window for bank in banks])
        for index, (bank, contribution) in enumerate(pairs):
            record, finding = bank.window, findings[index]
            is_superseded = (
                record.is_superseded and (finding.is_alarmed or record.arrival < version)
            ) or (contribution.feed is not None and _has_slot_alarm(bank))
            if is_superseded:
                findings[index] = finding = finding._replace(level=0.0, trust=1.0, is_alarmed=False)
            kind = finding.kind if finding.is_alarmed else None
            previous_kind = kind if record.is_appending else record.previous_kind
            bank.window = replace(
                record, kind=kind, previous_kind=previous_kind, is_superseded=is_superseded
            )
        return findings

    def score_records(self, records: Sequence[WindowRecord]) -> WindowScores:
        """Run every test on the latest windows of one or more `records`."""
        return score_windows(self._reference, Windows(records), self._margins)

    def is_repaired(self, record: WindowRecord, repaired_scores: Signature) -> bool:
        """Return whether the latest window of `record` is healthy with `repaired_scores`."""
        repaired = replace(record, latest=record.latest | repaired_scores)
        return bool(self.score_records([repaired]).levels.max() < PARAMETERS.window_release_level)

    def accept_window(self, record: WindowRecord) -> WindowRecord:
        """Return `record` with its latest window as its only baseline."""
        history = () if record.is_appending else (self._remove_shift(record.latest),)
        return replace(record, history=history, kind=None, previous_kind=None, is_accepted=True)

    def _is_export(self, record: WindowRecord, contribution: Contribution, version: int) -> bool:
        """Return whether a first window has lasted a round without a sign of a stream."""
        return (
            record.delivery == "unknown"
            and record.arrival < version
            and record.first_snapshot == contribution.snapshot
            and not self._reference.is_streaming
        )

    def _archive_windows(self, records: Sequence[WindowRecord]) -> dict[int, WindowRecord]:
        """Test the latest windows of `records` for the last time, now that the others' are known.

        Return the successor of each record, by the record's `id`.
        """
        archived = {}
        for record, finding in zip(records, self._create_findings(records), strict=True):
            history = record.history
            is_healthy = finding.level * _get_alarm_level(record) < PARAMETERS.window_release_level
            if record.latest and (is_healthy or not (history or finding.is_alarmed)):
                history = (*history[1 - HISTORY_LENGTH :], self._remove_shift(record.latest))
            kind = finding.kind if finding.is_alarmed else None
            archived[id(record)] = replace(record, history=history, previous_kind=kind)
        return archived

    def _create_findings(self, records: Sequence[WindowRecord]) -> list[Finding]:
        """Score only those of `records` that are not the parent's own."""
        findings = {}
        if unscored := [each for each in records if id(each) not in self._findings]:
            scores = self.score_records(unscored)
            new_findings = map(_create_finding, unscored, *_select_main_tests(scores))
            findings = dict(zip(map(id, unscored), new_findings, strict=True))
        return [findings.get(id(each)) or self._findings[id(each)] for each in records]

    def _remove_shift(self, scores: Signature) -> Signature:
        shifts = zip(NAMES, self._reference.shift.ravel().tolist(), strict=True)
        return {name: round(scores[name] - shift, 4) for name, shift in shifts if name in scores}


def _find_faulty_kind(bank: BankState, contribution: Contribution) -> FaultKind | None:
    """Return the kind of `bank`'s last incident, if the rows before `contribution` have its fault.

    A stream's window keeps the faulty rows after the incident has closed.
    """
    if not bank.incidents or (incident := bank.incidents[-1]).kind not in ROW_FAULT_KINDS:
        return None
    feed = contribution.feed if bank.window.is_appending else None
    is_in_window = feed is not None and (incident.ended_at or 0) > feed.window_start
    return incident.kind if incident.is_open or is_in_window else None


def _has_slot_alarm(bank: BankState) -> bool:
    """Return whether time slots show a fault, other than one that began after the window's own."""
    record = bank.window
    return any(
        each.is_alarmed and (record.kind is None or each.first_snapshot <= record.first_snapshot)
        for each in bank.accumulators.values()
    )


def _get_alarm_level(record: WindowRecord) -> float:
    if record.previous_kind or record.is_superseded:
        return PARAMETERS.window_release_level
    return 1.0 if record.delivery == "exports" else PARAMETERS.stream_window_level


def _select_main_tests(
    scores: WindowScores,
) -> tuple[list[float], list[int], list[float], list[float]]:
    """Return each bank's highest level, and the index, level and size of its main fault's test."""
    levels, sizes, banks = scores.levels, scores.sizes, np.arange(scores.levels.shape[1])
    highest = levels.argmax(axis=0)
    is_main = (KINDS != "drop") & (levels >= PARAMETERS.window_release_level)
    is_main &= sizes >= PARAMETERS.main_fault_share * sizes[highest, banks]
    main = np.where(is_main.any(axis=0), (levels * is_main).argmax(axis=0), highest)
    return (
        levels[highest, banks].tolist(),
        main.tolist(),
        levels[main, banks].tolist(),
        sizes[main, banks].tolist(),
    )


def _create_finding(
    record: WindowRecord, level: float, test_index: int, test_level: float, size: float
) -> Finding:
    """Return the finding of the bank of `record`, given its part of `_select_main_tests`."""
    level, alarm_level = max(level, 0.0), _get_alarm_level(record)
    hypothesis, size = TESTS[test_index].hypothesis, max(size, 0.0)
    rate = -math.expm1(-size) if hypothesis.kind == "drop" else math.expm1(min(size, 1.0))
    return Finding(
        kind=hypothesis.kind,
        level=level / alarm_level,
        trust=PARAMETERS.min_dip_trust if level >= 1 else 1.0,
        is_alarmed=level >= alarm_level,
        is_recovering=False,
        rate=round(min(rate, 1.0), 3),
        evidence={hypothesis.name: round(4 * test_level, 1)},
        first_snapshot=record.first_snapshot,
    )
