"""How far the bank's own export is complete, as its peers' rows show."""

import statistics
from collections import deque
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.matching.ledger import CREDIT, OWN, PEER, UNMATCHED, WINDOW_SLOTS, Records
from fedspectra.matching.parameters import Parameters
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_INITIAL_LATE_SHARES = 0.4 * 0.5 ** np.arange(4)
"""By age: added during the first `_INITIAL_EXPORT_COUNT` exports, which show no lateness yet."""
_INITIAL_EXPORT_COUNT = 6
_MAX_LEAD_SLOTS = 2
"""A peer's row that arrives later than this after the bank's says nothing about the export."""
_MIN_DRAIN_SPEED = 0.1
"""A backlog drains if an export has this share of the rows of its mean slot. Fewer can collide."""
_MIN_UNCONFIRMED_ROWS, _MAX_UNCONFIRMED_SHARE = 20, 0.05
"""Exports of so many rows keep the bank's lag if at most this share of them has matched."""
_AWAITED, _EXPORTED, _JUST_EXPORTED = range(3)
"""Credits that did not follow their debits, those of them that have matched since, and all the
rows that have matched in the present slot."""


@dataclass
class _Backlog:
    """The slots `first` to `last`, which the watermark has passed in one step."""

    first: int
    last: int
    grace_slot_count: int
    is_reported: bool
    """Whether it holds the watermark that the peers get."""
    held_count: int = 0
    """So many of its latest slots are not due."""
    idle_slot_count: int = 0
    """For how long the bank has exported other rows only."""


class ExportProgress:
    """Which of the peers' rows are due at the bank, and the share of them that is merely late.

    The watermark follows the matched rows, or else the exports. When it jumps, the slots between
    can be a backlog that drains beside the live rows, in any order. They are due once it has
    stopped draining. Those after its last exported row are due one by one, at the pace of the
    slowest tolerated drain.
    """

    def __init__(self, parameters: Parameters, slot: int) -> None:
        self._parameters = parameters
        self.latest_slot = slot
        """The latest slot of the peers' rows that the export has reached."""
        self.export_slot = self._slot = slot
        """The slot in which the bank's latest rows arrived."""
        self.is_due = np.ones(WINDOW_SLOTS, np.bool_)
        """By the age of the peers' rows at `latest_slot`."""
        self.export_gaps = np.ones(WINDOW_SLOTS)
        """By present age: the slots since the bank's previous export."""
        self._matched_slots = np.zeros(0, np.int32)
        """The slots of the matches since `export_slot`."""
        self._unconfirmed_row_count, self._assumed_slot = 0, slot
        """The own rows since exports last had matches, and `latest_slot` at the lag of then."""
        self._was_prompt = False
        self._gaps: deque[int] = deque([1], maxlen=15)
        self._delays: deque[int] = deque([0], self._gaps.maxlen)
        """By recent export: the slots from `latest_slot` to its arrival."""
        self._backlogs: list[_Backlog] = []
        self._counts = np.zeros((3, WINDOW_SLOTS))
        """The peers' rows by [`_AWAITED`, `_EXPORTED` or `_JUST_EXPORTED`, present age]."""
        self._late_counts = np.zeros((2, WINDOW_SLOTS))
        """Decaying counts of the rows that matched after they were due, by [direction, age]."""
        self._peer_counts = np.zeros((2, 1))
        """The same for all of the peers' rows."""

    @property
    def export_delay(self) -> int:
        """The slots by which a typical recent export has followed its latest rows."""
        return statistics.median_low(self._delays)

    def predict_watermark(self, slot: int) -> int:
        """Return the slot up to which all rows are due, once the peers' rows of `slot` are in."""
        if reported := [each for each in self._backlogs if each.is_reported]:
            return min(each.last - each.held_count for each in reported)
        is_prompt = self.export_slot == slot == self.latest_slot + 1 and self._was_prompt
        return slot if is_prompt else self.latest_slot

    def record_rows(self, slot: int, rows: Records, added: Records, matches: Records) -> None:
        """Record that the ledger of `rows` got `added` in `slot`, which resulted in `matches`."""
        if elapsed := min(slot - self._slot, WINDOW_SLOTS):
            self._counts[:, elapsed:] = self._counts[:, :-elapsed]
            self._counts[:, :elapsed] = self._counts[_JUST_EXPORTED] = 0
            self.export_gaps[elapsed:] = self.export_gaps[:-elapsed]
            self.export_gaps[:elapsed] = slot - self.export_slot
        self._slot = slot
        if slot > self.export_slot and (added["holder"] == OWN).any():
            self._record_export()
        is_evidence = (added["holder"] == OWN) & (added["is_repeat"] == 0)
        self._unconfirmed_row_count += int(is_evidence.sum())
        state = self.is_due, self._counts, self._late_counts, self._peer_counts
        _count_rows(rows, added, matches, slot, self.latest_slot, *state)
        if slot == self.export_slot and len(matches):
            self._advance_watermark(matches)
        if self._backlogs:
            self.is_due[:] = True
            self._backlogs = [each for each in self._backlogs if self._hold_backlog(each)]

    def record_history(self, rows: Records) -> None:
        """Record the ledger's `rows` that come from histories, which `hold_slots` can cover."""
        ages = self._slot - rows["slot"]
        is_credit = (rows["holder"] == PEER) & (rows["direction"] == CREDIT)
        is_credit &= (ages >= 0) & (ages < WINDOW_SLOTS)
        is_exported = is_credit & (rows["state"] != UNMATCHED)
        for index, mask in ((_AWAITED, is_credit), (_EXPORTED, is_exported)):
            self._counts[index] += np.bincount(ages[mask], minlength=WINDOW_SLOTS)

    def hold_slots(self, slots: range, is_reported: bool = True) -> None:
        """Treat those of `slots` that the watermark has passed as a possible backlog."""
        slots = range(slots.start, min(slots.stop, self.latest_slot + 1))
        if len(slots) > _MAX_LEAD_SLOTS:
            is_pause = len(slots) > self._compute_max_gap()
            grace = min(len(slots) // 4 + 1, self._parameters.max_grace_slots) * is_pause
            self._backlogs.append(_Backlog(slots[0], slots[-1], grace, is_reported))

    def compute_late_shares(self) -> NDArray[np.float64]:
        """Return the share of the peers' rows still to match, by [direction, age at `latest_slot`].

        In a steady state, the rows in flight at one age are those that match at a greater age.
        """
        shares = self._late_counts[:, ::-1].cumsum(axis=1)[:, ::-1] / (self._peer_counts + 1)
        if len(self._gaps) <= _INITIAL_EXPORT_COUNT:
            shares[:, : len(_INITIAL_LATE_SHARES)] += _INITIAL_LATE_SHARES
        return np.asarray(shares)

    def _record_export(self) -> None:
        self._assume_progress()
        self._delays.append(self.export_slot - self.latest_slot)
        gap = self._slot - self.export_slot
        self._was_prompt = gap <= 1 and self.latest_slot >= self._slot - 1
        self.export_slot, self._matched_slots = self._slot, self._matched_slots[:0]
        self._gaps.append(gap)
        for backlog in self._backlogs:
            backlog.idle_slot_count += min(gap, self._compute_max_gap())
        self._late_counts *= 1 - 1 / SLOTS_PER_DAY
        self._peer_counts *= 1 - 1 / SLOTS_PER_DAY

    def _assume_progress(self) -> None:
        """Advance the watermark over the exports up to the latest, if next to no row has matched.

        Otherwise a fault that alters every row would make no row of the peers due.
        """
        self._assumed_slot += min(self._gaps[-1], self._compute_max_gap())
        if len(self._matched_slots) <= _MAX_UNCONFIRMED_SHARE * self._unconfirmed_row_count:
            if self._unconfirmed_row_count < _MIN_UNCONFIRMED_ROWS:
                return
            self.latest_slot = max(self.latest_slot, min(self._assumed_slot, self.export_slot))
        self._unconfirmed_row_count, self._assumed_slot = 0, self.latest_slot

    def _compute_max_gap(self) -> int:
        """Return the longest gap between two exports that is no pause."""
        return self._parameters.pause_factor * statistics.median_low(self._gaps)

    def _advance_watermark(self, matches: Records) -> None:
        own, peer, parameters = matches["own_slot"], matches["peer_slot"], self._parameters
        slots = np.minimum(own, peer)[peer <= own + _MAX_LEAD_SLOTS]
        self._matched_slots = slots = np.sort(np.append(self._matched_slots, slots))
        if not len(slots):
            return
        reached = int(
            slots[int((1 - parameters.watermark_trim / self._gaps[-1]) * (len(slots) - 1))]
        )
        earlier_slot, self.latest_slot = self.latest_slot, max(self.latest_slot, reached)
        self.hold_slots(range(earlier_slot + 1, reached + 1))

    def _hold_backlog(self, backlog: _Backlog) -> bool:
        """Clear `is_due` for the slots of `backlog` that are not; return whether it has any."""
        ages = slice(self._slot - backlog.last, self._slot - backlog.first + 1)
        awaited, exported, just_exported = self._counts[:, ages]
        if not len(awaited):
            return False
        if just_exported.sum() > _MIN_DRAIN_SPEED * awaited.mean():
            backlog.idle_slot_count = 0
        idle_count = backlog.idle_slot_count - backlog.grace_slot_count
        held_count = len(awaited)
        if idle_count >= 0:
            # The latest slots of which under a third of the rows have come.
            held_count = int(np.append(0, (awaited - 3 * exported).cumsum()).argmax())
            held_count -= int(idle_count / self._parameters.drain_factor)
        start, backlog.held_count = self.latest_slot - backlog.last, held_count
        self.is_due[start : start + max(held_count, 0)] = False
        return held_count > 0


@compile_kernel
def _count_rows(
    rows: Records,
    added: Records,
    matches: Records,
    slot: int,
    latest_slot: int,
    is_due: NDArray[np.bool_],
    counts: NDArray[np.float64],
    late_counts: NDArray[np.float64],
    peer_counts: NDArray[np.float64],
) -> None:
    """Update the last three arguments, which are the fields of `ExportProgress`."""
    for row in rows[len(rows) - len(added) :]:
        if row["holder"] == PEER:
            peer_counts[row["direction"]] += not (row["is_bulk"] or row["is_repeat"])
            if row["direction"] == CREDIT and slot - row["slot"] < WINDOW_SLOTS:
                counts[_AWAITED, slot - row["slot"]] += not row["lead"]
    for match in matches:
        age, due_age = slot - match["peer_slot"], latest_slot - match["peer_slot"]
        if (
            match["earlier_row"] < 0
            or match["own_slot"] < match["peer_slot"]
            or age >= WINDOW_SLOTS
        ):
            continue
        row = rows[match["earlier_row"]]
        direction = row["direction"] ^ (row["holder"] == OWN)
        counts[_EXPORTED, age] += direction == CREDIT
        counts[_JUST_EXPORTED, age] += 1
        is_single = not (row["is_bulk"] or row["is_repeat"])
        if row["holder"] == PEER and is_single and due_age >= 0 and is_due[due_age]:
            late_counts[direction, due_age] += 1
