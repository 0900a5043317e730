"""A bank's part in reconciliation: counts and envelopes in, envelopes and evidence out."""

from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.reconciliation.statistics import (
    DAILY_SOURCE,
    SLOT_SOURCE,
    SUSPECT_DEVIATION,
)
from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.evidence import (
    DAY_SECONDS,
    SLOT_SECONDS,
    SLOTS_PER_DAY,
    STREAM_SOURCE,
    Cursor,
    Evidence,
    Interval,
)
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor
from fedspectra.reconciliation.backlog import Backlog, update_backlog
from fedspectra.reconciliation.counting import Counts
from fedspectra.reconciliation.daily_faults import (
    DailyFault,
    DailyNorm,
    find_new_fault,
)
from fedspectra.reconciliation.daily_scorer import DailyMemory, judge_days
from fedspectra.reconciliation.days import DailyComparison, compare_days
from fedspectra.reconciliation.disagreements import iter_daily_disagreements, merge_disagreements
from fedspectra.reconciliation.envelopes import FLAGGED, HEALTHY, SUSPECTED, CountEnvelope
from fedspectra.reconciliation.evidence import create_daily_interval, create_slot_intervals
from fedspectra.reconciliation.incidents import summarize_incidents
from fedspectra.reconciliation.lateness import LateRowFilter
from fedspectra.reconciliation.links import Link, Mirror, Publication
from fedspectra.reconciliation.marks import SlotMarker, merge_marks
from fedspectra.reconciliation.series import COUNTS, SLOT_COUNT
from fedspectra.reconciliation.slot_scorer import SlotScorer

STORED_SHARE_ERROR = 0.03
BUSY_DAILY_ROW_COUNT = 4 * SLOTS_PER_DAY
BUSY_SUBSCRIPTION, QUIET_SUBSCRIPTION = (160, 1), (24, 6)
"""The number of references and the slots between their updates, for a bank with at least
`BUSY_DAILY_ROW_COUNT` rows with other members and for the others."""


class Findings(NamedTuple):
    """The result of one round."""

    evidence: dict[str, Evidence]
    disagreements: tuple[Disagreement, ...] = ()
    counterparty_counts: tuple[int, int] | None = None
    """Of a flagged bank: how many references disagree with it, and how many it has."""


class Reconciler:
    """Compares the bank's counts with those of its references.

    Only `memory` outlasts a restart. The rest is computed again from the references' history.

    Example:
        reconciler.update_counts(counts, entry.incidents)
        reconciler.accept_envelope("baltic", envelope)
        findings = reconciler.create_findings(entry)
        envelopes = reconciler.create_envelopes(names_with_keys, is_final=True)
    """

    def __init__(self, memory: DailyMemory | None = None) -> None:
        self.memory = memory or DailyMemory()
        self._links: dict[str, Link] = {}
        self._references: dict[str, Link] = {}
        self._subscription = QUIET_SUBSCRIPTION
        self._marker, self._slot_scorer = SlotMarker(), SlotScorer()
        self._late_rows = LateRowFilter(self.memory.late_shares)
        self._counts: Counts | None = None
        self._indices: dict[str, int] = {}
        self._incidents = summarize_incidents((), False)
        self._slot_marks = np.zeros((1, 0), np.int32)
        self._is_known = np.zeros(0, np.bool_)
        self._publication: Publication | None = None
        self._days: DailyComparison | None = None
        self._day_inputs: tuple[object, ...] = ()
        self._own_day_serial = self._day_serial = 0
        self._judgement: tuple[DailyFault, DailyNorm] | None = None
        self._is_suspected = False
        self._backlog = Backlog()

    @property
    def reference_names(self) -> Sequence[str]:
        """The counterparties whose counts the bank wants."""
        return [*self._references]

    def update_counts(self, counts: Counts, incidents: Sequence[Incident]) -> None:
        """Make `counts` and `incidents` the bank's present ones."""
        previous, counts = self._counts, self._late_rows.filter_counts(counts)
        summary = summarize_incidents(incidents, counts.slots is not None)
        is_changed = counts is not previous or summary.faulty_slots != self._incidents.faulty_slots
        if counts.slots and is_changed:
            self._slot_marks, self._is_known = self._marker.mark_slots(counts, summary.faulty_slots)
        self._counts, self._incidents = counts, summary
        if counts is previous:
            return
        late_shares = self._late_rows.late_shares
        if np.abs(late_shares - self.memory.late_shares).max() > STORED_SHARE_ERROR:
            self.memory = replace(self.memory, late_shares=tuple(late_shares.round(2).tolist()))
        self._backlog = update_backlog(self._backlog, previous, counts)
        self._indices = {name: index for index, name in enumerate(counts.names)}
        if previous is None or not (
            previous.days.end == counts.days.end
            and np.array_equal(previous.days.values, counts.days.values)
            and np.array_equal(previous.days.is_known, counts.days.is_known)
        ):
            self._own_day_serial += 1
            self._select_references(counts)

    def accept_envelope(self, name: str, envelope: CountEnvelope) -> None:
        """Apply the `envelope` of the counterparty `name`, or raise ValueError if it is invalid."""
        link = self._get_link(name)
        # The bank may have lost all its rows with a counterparty that still has them.
        if envelope.period and not link.period and len(self._references) < self._subscription[0]:
            self._references[name] = link
            link.set_period(self._subscription[1])
        link.accept_envelope(envelope)

    def repeat_requests(self) -> None:
        """Ask again for each missing history, because the mailbox has lost its items."""
        for link in self._references.values():
            link.repeat_request()

    def remove_link(self, name: str) -> None:
        """Discard the counts of the counterparty `name`, because a code no longer names it."""
        self._links.pop(name, None)
        self._references.pop(name, None)

    def create_envelopes(
        self, reachable_names: Container[str], is_final: bool
    ) -> dict[str, CountEnvelope]:
        """Return this exchange's envelope for each of `reachable_names` that needs one."""
        if (publication := self._publish_counts()) is None:
            return {}
        return {
            name: envelope
            for name, link in self._links.items()
            if name in reachable_names and (envelope := link.create_envelope(publication, is_final))
        }

    def create_findings(self, entry: Contributor | None) -> Findings:
        """Return the evidence that the cursors of `entry`, the bank's latest decision, lack."""
        if (publication := self._publish_counts()) is None or self._days is None:
            return Findings({})
        counts, incidents, mirrors = publication.counts, self._incidents, self._list_mirrors()
        cursors, days = entry.cursors if entry else {}, self._days
        fault = self._judgement[0] if self._judgement and incidents.is_flagged else None
        fault = fault if fault and fault.level >= 1 else None
        evidence = {}
        if interval := self._create_daily_interval(counts, days, cursors):
            evidence[DAILY_SOURCE] = Evidence(intervals=(interval,))
        self._is_suspected = False
        if scored := self._slot_scorer.score_slots(
            publication, mirrors, incidents, days, fault, self._late_rows
        ):
            end, scores = scored
            self._is_suspected = max(each.deviation for each in scores.values()) > SUSPECT_DEVIATION
            cursor = cursors.get(SLOT_SOURCE)
            start = cursor.time // SLOT_SECONDS if cursor and cursor.time else end - 1
            windows = self._slot_scorer.select_windows(publication, start, incidents.is_flagged)
            if intervals := create_slot_intervals(
                windows, start, counts.snapshot, incidents.is_flagged
            ):
                evidence[SLOT_SOURCE] = Evidence(intervals=intervals)
        if not incidents.is_flagged:
            return Findings(evidence)
        found = [*self._slot_scorer.iter_disagreements(publication, incidents.open_slot)]
        if fault:
            found += iter_daily_disagreements(days, fault, counts.days.end)
        found = [each for each in found if incidents.open_signs[each.kind == "extra"]]
        names = {each.counterparty for each in found}
        reference_count = len(
            names | {name for name, each in mirrors.items() if each.state < FLAGGED}
        )
        return Findings(
            evidence, merge_disagreements(found), (len(names), reference_count) if names else None
        )

    def _create_daily_interval(
        self, counts: Counts, days: DailyComparison, cursors: Mapping[str, Cursor]
    ) -> Interval | None:
        if self._judgement is None or days.sums is None:
            return None
        (fault, norm), incidents = self._judgement, self._incidents
        # A stream whose graph was built again has no appended parts for a while.
        cursor = cursors.get(SLOT_SOURCE) or cursors.get(STREAM_SOURCE)
        was_stream = bool(cursor and (cursor.time or 0) > counts.days.end * DAY_SECONDS)
        if is_stream := counts.late_share is not None or was_stream:
            new = find_new_fault(
                fault, days.sums, norm, incidents.explained_days, incidents.open_signs
            )
            if new is None or self._backlog.explains_fault(new):
                return None
            fault = new
        cursor, oldest_day = cursors.get(DAILY_SOURCE), int(days.sums.days[-1])
        return create_daily_interval(fault, oldest_day, counts.snapshot, cursor, is_stream)

    def _get_link(self, name: str) -> Link:
        if name not in self._links:
            self._links[name] = Link(name)
        return self._links[name]

    def _list_mirrors(self) -> dict[str, Mirror]:
        return {name: link.mirror for name, link in self._references.items() if link.mirror}

    def _select_references(self, counts: Counts) -> None:
        """Ask for the counts of the counterparties with the most rows, by either side's count."""
        totals = counts.days.values.sum(axis=(1, 2), dtype=np.int64)
        if counts.slots and not totals.any():
            totals = counts.slots.values.sum(axis=(1, 2), dtype=np.int64)
        is_busy = totals.sum() >= BUSY_DAILY_ROW_COUNT * max(counts.days.is_known.sum(), 1)
        count, period = self._subscription = BUSY_SUBSCRIPTION if is_busy else QUIET_SUBSCRIPTION
        sizes = {
            name: size for name, size in zip(counts.names, totals.tolist(), strict=True) if size
        }
        for name, link in self._references.items():
            mirrored = (
                int(link.mirror.days.values[COUNTS].sum(dtype=np.int64)) if link.mirror else 0
            )
            # A new reference costs a history, so it must be clearly larger.
            sizes[name] = 2 * max(sizes.get(name, 0), mirrored)
        names = sorted(sorted(sizes, key=lambda name: -sizes[name])[:count])
        for name in self._references.keys() - names:
            self._references[name].set_period(0)
        self._references = {name: self._get_link(name) for name in names}
        for link in self._references.values():
            link.set_period(period)

    def _publish_counts(self) -> Publication | None:
        """Compare the days again if they have changed, and return what counterparties get."""
        if (counts := self._counts) is None:
            return None
        mirrors, incidents = self._list_mirrors(), self._incidents
        serials = [(each, each.day_serial) for each in mirrors.values()]
        inputs = self._own_day_serial, incidents.is_flagged, incidents.accepted, serials
        if self._days is None or inputs != self._day_inputs:
            previous, self._judgement = self._days, None
            self._days = days = compare_days(counts, self._indices, mirrors, incidents.is_flagged)
            if days.sums:
                fault, norm, self.memory = judge_days(days, mirrors, incidents, self.memory)
                self._judgement = fault, norm
            has_own_change = inputs[:1] != self._day_inputs[:1]
            if has_own_change or not (previous and np.array_equal(previous.columns, days.columns)):
                self._day_serial += 1
            self._day_inputs = inputs
        state = FLAGGED if incidents.is_flagged else SUSPECTED if self._is_suspected else HEALTHY
        latest = self._publication
        marks = self._slot_marks
        if counts.slots and (found := self._slot_scorer.marks):
            end = counts.slots.end
            marks = merge_marks(marks, found.select_periods(end - SLOT_COUNT, end, 0))
        if not (
            latest
            and latest.counts is counts
            and np.array_equal(latest.slot_marks, marks)
            and (latest.state, latest.day_serial) == (state, self._day_serial)
        ):
            self._publication = Publication(
                counts,
                self._indices,
                state,
                marks,
                self._is_known,
                self._days.columns,
                self._days.size_level,
                self._day_serial,
                latest.serial + 1 if latest else 0,
            )
        return self._publication
