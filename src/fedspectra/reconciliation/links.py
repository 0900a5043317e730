"""Keeps one counterparty's copy of the bank's counts current, and the bank's copy of its counts.

The mailbox loses and repeats envelopes. After a gap the recipient asks for the history again, and
until then it has only the periods from before the gap.
"""

import secrets
import zlib
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray
from fedspectra.reconciliation.counting import Counts, PeriodCounts
from fedspectra.reconciliation.envelopes import (
    FLAGGED,
    HEALTHY,
    CountEnvelope,
    CountUpdate,
    DayChanges,
    SlotChanges,
)
from fedspectra.reconciliation.series import (
    COUNTS,
    DAY_COLUMN_COUNT,
    DAY_COUNT,
    HOUR_SLOTS,
    MARKS,
    SLOT_COUNT,
    UNKNOWN,
    Int32Array,
    Series,
    apply_changes,
    encode_changes,
)

_RETRY_ROUNDS, _MAX_RETRY_ROUNDS = 3, 96
"""After so many rounds per period without an update the request is repeated, and the number
doubles up to the maximum."""
_REPEAT_DISTANCE = 64
"""An update that is at most this far behind is a repetition, and no sign of a gap."""
_MAX_ROUTINE_CHANGES = 64 * 4
_NO_SLOTS = Series(0, np.zeros((COUNTS.stop, 0), np.int32))
_PROMPT_UPDATE_COUNT = 3
_SEQUENCE_MASK = (1 << 32) - 1


@dataclass(frozen=True, eq=False)
class Publication:
    """All that the bank tells its counterparties at one time."""

    counts: Counts
    indices: dict[str, int]
    """The index of each of `counts.names`."""
    state: int
    slot_marks: Int32Array
    is_known: BoolArray
    """The slots that the bank itself compares, also during its incidents."""
    day_columns: Int32Array
    """[column, day], with zeros for `COUNTS`. The object is replaced only if it changes."""
    size_level: int
    day_serial: int
    """Changes with the days, and `serial` with anything."""
    serial: int

    def create_slots(self, name: str) -> Series | None:
        """Return the slots with the counterparty `name`."""
        if (slots := self.counts.slots) is None:
            return None
        return Series(slots.end, np.concatenate([self.slot_marks, self._get_values(slots, name)]))

    def create_days(self, name: str) -> Series:
        """Return the days with the counterparty `name`."""
        values = self.day_columns.copy()
        values[COUNTS] = self._get_values(self.counts.days, name)
        return Series(self.counts.days.end, values)

    def _get_values(self, counts: PeriodCounts, name: str) -> Int32Array:
        if (index := self.indices.get(name)) is None:
            return np.zeros(counts.values.shape[1:], np.int32)
        return np.asarray(counts.values[index])


class _Serials(NamedTuple):
    """Tell whether a `Publication` has changed since an update."""

    publication: int
    days: int
    period: int
    is_flagged: bool


class Mirror:
    """What a reference has reported, on its own clock."""

    def __init__(self, days: Series) -> None:
        self.days, self.size_level, self.state = days, 0, HEALTHY
        self.slots = _NO_SLOTS
        self.late_share, self.elapsed_share = 0.0, 1.0
        self.history_serial = self.day_serial = 0
        """They change when many of the slots do, and with the days or the state."""
        self.offset: int | None = None
        """The slots by which its clock is ahead of the bank's, if that has been found."""
        self.fitted_serials: object = None
        self.jump: tuple[int, int] | None = None
        """The bank's slot in which `offset` last changed, and its former value."""

    def select_slots(self, start: int, stop: int) -> Int32Array:
        """Return the slots that the bank numbers `start:stop`. `offset` must be known."""
        assert self.offset is not None
        values = self.slots.select_periods(start + self.offset, stop + self.offset)
        if self.jump and (length := min(self.jump[0], stop) - start) > 0:
            first = start + self.jump[1]
            values[:, :length] = self.slots.select_periods(first, first + length)
            margin = abs(self.offset - self.jump[1]) + HOUR_SLOTS
            values[MARKS, max(self.jump[0] - start - margin, 0) : length] = UNKNOWN
        return values


class Link:
    """The exchange with the counterparty `name`, in both directions."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.mirror: Mirror | None = None
        self.period = 0
        """`CountEnvelope.period` of this bank. The counterparty is a reference unless it is 0."""
        self._peer_period: int | None = None
        self._received_sequence = self._sent_sequence = 0
        self._crossed_sequence: int | None = None
        self._must_request = False
        self._idle_count, self._retry_count = 0, _RETRY_ROUNDS
        self._sent_serials = _Serials(0, 0, 0, False)
        self._sent_slots: Series | None = None
        self._sent_days: Series | None = None
        self._update_count = 0
        """Since the last request for the history."""

    def set_period(self, period: int) -> None:
        """Ask for an update every `period` slots, or for none with 0."""
        self._must_request |= period != self.period
        self.period = period
        if not period:
            self.mirror, self._received_sequence = None, 0

    def repeat_request(self) -> None:
        """Ask for the history again, unless it has arrived."""
        self._must_request |= bool(self.period) and self.mirror is None

    def accept_envelope(self, envelope: CountEnvelope) -> None:
        """Apply `envelope`. An invalid update raises ValueError, and counts as lost."""
        # A request can cross the latest update. The first one has crossed any history.
        current = None, self._sent_sequence, self._crossed_sequence
        is_current = envelope.last_sequence in current or self._peer_period is None
        self._peer_period = envelope.period
        if not (envelope.period and is_current):
            self._update_count, self._sent_slots, self._sent_days = 0, None, None
        if (update := envelope.update) is None:
            return
        distance = (self._received_sequence - update.sequence) & _SEQUENCE_MASK
        if self.mirror and distance < _REPEAT_DISTANCE:
            return
        if not self.period or not (update.is_history or distance == _SEQUENCE_MASK):
            self._must_request = True
            return
        self._apply_update(update)
        self._received_sequence = update.sequence
        self._idle_count, self._retry_count = 0, _RETRY_ROUNDS

    def create_envelope(self, publication: Publication, is_final: bool) -> CountEnvelope | None:
        """Return this exchange's envelope, or None if the counterparty needs nothing.

        An exchange that `is_final` in its round has no update but a history: the counterparty would
        not use it before the next one.
        """
        self._idle_count += not is_final
        if self.period and self._idle_count >= self._retry_count * self.period:
            self._must_request, self._idle_count = True, 0
            self._retry_count = min(2 * self._retry_count, _MAX_RETRY_ROUNDS // self.period)
        # A reference probably wants the bank's counts too, and gets them an exchange sooner.
        period = self.period if self._peer_period is None else self._peer_period
        previous_sequence = self._sent_sequence
        update = None
        if period and not (is_final and self._update_count):
            update = self._create_update(publication, period)
        self._crossed_sequence = previous_sequence if update else None
        if not (update or self._must_request):
            return None
        last_sequence = self._received_sequence if self._must_request else None
        self._must_request = False
        return CountEnvelope(self.period, update, last_sequence)

    def _create_update(self, publication: Publication, period: int) -> CountUpdate | None:
        counts, is_history, sent = publication.counts, not self._update_count, self._sent_serials
        # The name spreads a large bank's updates over the period, and aligns those of a recipient.
        slot = (counts.slots.end + zlib.crc32(self.name.encode())) // period if counts.slots else 0
        serials = _Serials(
            publication.serial, publication.day_serial, slot, publication.state == FLAGGED
        )
        is_stream = counts.slots is not None and counts.late_share is not None
        can_wait = period > 1 and is_stream and self._update_count >= _PROMPT_UPDATE_COUNT
        if not is_history and (serials[2:] == sent[2:] if can_wait else serials[0] == sent[0]):
            return None
        slot_changes = day_changes = None
        if slots := publication.create_slots(self.name):
            slot_changes = SlotChanges(
                slots.end,
                len(slots.values) > COUNTS.stop,
                round(100 * (counts.late_share or 0)),
                round(100 * counts.elapsed_share),
                encode_changes(slots, self._sent_slots),
            )
        if is_history or sent.days != serials.days:
            days = publication.create_days(self.name)
            changes = encode_changes(days, self._sent_days)
            if changes or self._sent_days is None or self._sent_days.end != days.end:
                day_changes = DayChanges(days.end, publication.size_level, changes)
            self._sent_days = days
        self._sent_serials, self._sent_slots = serials, slots
        self._update_count += 1
        sequence = secrets.randbits(32) if is_history else self._sent_sequence + 1
        self._sent_sequence = sequence & _SEQUENCE_MASK
        return CountUpdate(
            self._sent_sequence, is_history, publication.state, slot_changes, day_changes
        )

    def _apply_update(self, update: CountUpdate) -> None:
        base = None if update.is_history else self.mirror
        slots, days = _NO_SLOTS, base.days if base else None
        if each := update.slots:
            shape = COUNTS.stop + 2 * each.has_channel, SLOT_COUNT
            slots = apply_changes(each.changes, base.slots if base else None, each.end, shape)
        if update.days:
            shape = DAY_COLUMN_COUNT, DAY_COUNT
            days = apply_changes(update.days.changes, days, update.days.end, shape)
        if days is None:
            raise ValueError("a history must have days")
        mirror = self.mirror = self.mirror or Mirror(days)
        mirror.day_serial += bool(update.days) or (update.state == FLAGGED) != (
            mirror.state == FLAGGED
        )
        mirror.history_serial += bool(
            each and (not (base and base.slots.end) or len(each.changes) > _MAX_ROUTINE_CHANGES)
        )
        mirror.slots, mirror.days, mirror.state = slots, days, update.state
        if update.days:
            mirror.size_level = update.days.size_level
        if each:
            mirror.late_share = each.late_percent / 100
            mirror.elapsed_share = each.elapsed_percent / 100
