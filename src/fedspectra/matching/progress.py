"""How far the bank's own export is complete, as its peers' rows show."""

import math
import statistics
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.matching.ledger import CREDIT, OWN, PEER, WINDOW_SLOTS, Records
from fedspectra.matching.parameters import Parameters
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_LAG_SLOTS = 4
"""The ordinary lag of an export spreads its rows over so many slots."""
_PRIOR_ROWS, _MAX_PAIR_ROWS = 10, 400
_INITIAL_LATE_SHARES = 0.4 * 0.5 ** np.arange(4)
"""By age: added during the first `_INITIAL_EXPORT_COUNT` exports, which show no lateness yet."""
_INITIAL_EXPORT_COUNT = 6
_MAX_LEAD_SLOTS = 2
"""A peer's row that arrives later than this after the bank's says nothing about the export."""


class _Hold(NamedTuple):
    """Keeps the watermark at `watermark` until both the slot and the row count are reached."""

    watermark: int
    release_slot: int
    release_row_count: float


class ExportProgress:
    """The bank's watermark, and the share of the peers' rows before it that are merely late.

    A backlog can drain beside live rows. So the watermark is held after a pause, until a backlog
    would have begun to arrive. From then on, the late shares cover it.
    """

    def __init__(self, parameters: Parameters, slot: int) -> None:
        self._parameters = parameters
        self.latest_slot = slot
        """The latest slot of the peers' rows that the export has reached."""
        self.export_slot = slot
        """The slot in which the bank's latest rows arrived."""
        self._matched_slots = np.zeros(0, np.int32)
        """The slots of the matches since that arrival."""
        self._row_count, self._was_prompt = 0, False
        self._gaps: deque[int] = deque(maxlen=15)
        self._holds: deque[_Hold] = deque()
        self._late_counts = np.zeros((2, 2, WINDOW_SLOTS))
        """Decaying counts of matches, by [usual or recent, direction, age of the peer's row]."""
        self._peer_counts = np.zeros((2, 2, 1))
        """The same for all of the peers' rows."""

    def get_watermark(self) -> int:
        """Return the slot up to which the peers' rows are due at this bank."""
        return self._holds[0].watermark if self._holds else self.latest_slot

    def predict_watermark(self, slot: int) -> int:
        """Return the watermark that the export of `slot` has once the peers' rows have arrived."""
        is_prompt = self.export_slot == slot == self.latest_slot + 1 and self._was_prompt
        return slot if is_prompt and not self._holds else self.get_watermark()

    def record_rows(
        self, slot: int, rows: Records, added: Records, matches: Records, own_count: int
    ) -> None:
        """Record that the ledger of `rows` got `added` in `slot`, which resulted in `matches`.

        `own_count` of `added` are the bank's own.
        """
        if own_count:
            self._record_export(slot, own_count)
        if len(matches):
            counts, sizes = _count_late_rows(rows, matches, self.latest_slot)
            # Hashes that collide match a few rows of many slots, unlike a backlog.
            backlog = counts * (counts >= self._parameters.backlog_share * sizes)
            counts[CREDIT, _LAG_SLOTS:] -= backlog[CREDIT, _LAG_SLOTS:]
            self._late_counts += counts, backlog
        directions = added["direction"][(added["holder"] == PEER) & (added["is_bulk"] == 0)]
        self._peer_counts += np.bincount(directions, minlength=2)[:, None]
        if slot == self.export_slot and len(matches):
            own, peer = matches["own_slot"], matches["peer_slot"]
            slots = np.minimum(own, peer)[peer <= own + _MAX_LEAD_SLOTS]
            self._matched_slots = slots = np.sort(np.append(self._matched_slots, slots))
            if len(slots):
                index = int(self._parameters.watermark_quantile * (len(slots) - 1))
                self.latest_slot = max(self.latest_slot, int(slots[index]))

    def compute_late_shares(self) -> NDArray[np.float64]:
        """Return the share of the peers' rows still to match, by [direction, age at `latest_slot`].

        In a steady state, the rows in flight at one age are those that match at a greater age.
        """
        usual_counts, recent_counts = self._late_counts[:, :, ::-1].cumsum(axis=2)[:, :, ::-1]
        usual_rows, recent_rows = self._peer_counts + 1
        usual = usual_counts / usual_rows
        backlog = np.maximum((recent_counts - 1.5) / recent_rows - 2 * usual - 0.01, 0)
        backlog = np.maximum(backlog, backlog[CREDIT])  # Debits in flight can hide their backlog.
        shares: NDArray[np.float64] = usual + self._parameters.backlog_factor * backlog
        if len(self._gaps) < _INITIAL_EXPORT_COUNT:
            shares[:, : len(_INITIAL_LATE_SHARES)] += _INITIAL_LATE_SHARES
        return shares

    def _record_export(self, slot: int, row_count: int) -> None:
        parameters, gap = self._parameters, slot - self.export_slot
        self._was_prompt = gap <= 1 and self.latest_slot >= slot - 1
        self.export_slot, self._row_count = slot, self._row_count + row_count
        self._matched_slots = self._matched_slots[:0]
        while self._holds and (
            slot >= self._holds[0].release_slot
            and self._row_count >= self._holds[0].release_row_count
        ):
            self._holds.popleft()
        if gap > parameters.pause_factor * statistics.median_low(self._gaps or [1]):
            release_slot = slot + min(gap * 2 // 3, parameters.max_hold_slots)
            release_row_count = self._row_count + parameters.hold_row_count
            self._holds.append(_Hold(self.latest_slot, release_slot, release_row_count))
        if gap:
            self._gaps.append(gap)
        recent_decay = max(0.6, math.exp(-row_count / parameters.hold_row_count))
        for index, decay in enumerate((1 - 1 / SLOTS_PER_DAY, recent_decay)):
            self._late_counts[index] *= decay
            self._peer_counts[index] *= decay


@compile_kernel
def _count_late_rows(
    rows: Records, matches: Records, latest_slot: int
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the late `matches`, and all the peers' `rows` of their slots, by [direction, age].

    Bulk rows are left out. A match is late if the export had reached its slot, `latest_slot`.
    """
    counts, sizes, max_age = np.zeros((2, WINDOW_SLOTS)), np.zeros((2, WINDOW_SLOTS)), -1
    for match in matches:
        age = latest_slot - match["peer_slot"]
        if match["earlier_row"] >= 0 and match["own_slot"] > match["peer_slot"] and age >= 0:
            row = rows[match["earlier_row"]]
            if not row["is_bulk"] and age < WINDOW_SLOTS:
                counts[row["direction"], age] += 1
                max_age = max(max_age, age)
    for row in rows[::-1]:
        age = latest_slot - row["slot"]
        if age > max_age and row["holder"] == OWN:
            break
        if row["holder"] == PEER and not row["is_bulk"] and 0 <= age <= max_age:
            sizes[row["direction"], age] += 1
    return counts, sizes


class PeerLateness:
    """The share of the bank's credits that each peer exports just after its watermark passes them.

    A peer reports a mean over its counterparties, which is too low for one that exports sooner.
    """

    def __init__(self) -> None:
        self._counts = np.zeros((1, 1 + _LAG_SLOTS))
        """By peer: decaying counts of the credits, and of those late by at least 0, 1... slots."""

    def add_peers(self, peer_count: int) -> None:
        """Make room for the peers below `peer_count`."""
        self._counts = np.pad(self._counts, ((0, max(peer_count - len(self._counts), 0)), (0, 0)))

    def record_rows(
        self, rows: Records, added: Records, matches: Records, watermarks: NDArray[np.int64]
    ) -> None:
        """Count as `ExportProgress.record_rows`. `watermarks` are the peers' before `added`."""
        _count_late_credits(rows, added, matches, watermarks, self._counts)

    def compute_shares(self) -> NDArray[np.float64]:
        """Return the shares by [peer, age at its watermark], below `_LAG_SLOTS`."""
        counts = self._counts + _PRIOR_ROWS * self._counts.sum(0) / (self._counts[:, 0].sum() + 1)
        return np.asarray(counts[:, 1:] / (counts[:, :1] + 1))


@compile_kernel
def _count_late_credits(
    rows: Records,
    added: Records,
    matches: Records,
    watermarks: NDArray[np.int64],
    counts: NDArray[np.float64],
) -> None:
    for row in added:
        if row["holder"] == OWN and row["direction"] == CREDIT and not row["is_bulk"]:
            counts[row["peer"], 0] += 1
            if counts[row["peer"], 0] > _MAX_PAIR_ROWS:
                counts[row["peer"]] /= 2
    for match in matches:
        if match["earlier_row"] >= 0 and match["own_slot"] < match["peer_slot"]:
            row = rows[match["earlier_row"]]
            age = watermarks[row["peer"]] - row["slot"]
            if row["direction"] == CREDIT and not row["is_bulk"] and 0 <= age < _LAG_SLOTS:
                counts[row["peer"], 1 : 2 + age] += 1
