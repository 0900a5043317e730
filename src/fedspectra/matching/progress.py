"""How far the bank's own export is complete, as its peers' rows show."""

import math
import statistics
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.matching.ledger import PEER, WINDOW_SLOTS, Records
from fedspectra.matching.parameters import Parameters
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_INITIAL_LATE_SHARES = 0.3 * 0.25 ** np.arange(4)
"""By age: added during the first `_INITIAL_EXPORT_COUNT` exports, which show no lateness yet."""
_INITIAL_EXPORT_COUNT = 4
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
        self._row_count = 0
        self._gaps: deque[int] = deque(maxlen=15)
        self._holds: deque[_Hold] = deque()
        self._late_counts = np.zeros((2, 2, WINDOW_SLOTS))
        """Decaying counts of matches, by [usual or recent, direction, age of the peer's row]."""
        self._peer_counts = np.zeros((2, 2, 1))
        """The same for all of the peers' rows."""

    def get_watermark(self) -> int:
        """Return the slot up to which the peers' rows are due at this bank."""
        return self._holds[0].watermark if self._holds else self.latest_slot

    def record_rows(
        self, slot: int, rows: Records, added: Records, matches: Records, own_count: int
    ) -> None:
        """Record that the ledger of `rows` got `added` in `slot`, which resulted in `matches`.

        `own_count` of `added` are the bank's own.
        """
        if own_count:
            self._record_export(slot, own_count)
        _count_late_rows(
            rows, added, matches, self.latest_slot, self._late_counts, self._peer_counts
        )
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
        shares: NDArray[np.float64] = usual + self._parameters.backlog_factor * backlog
        if len(self._gaps) < _INITIAL_EXPORT_COUNT:
            shares[:, : len(_INITIAL_LATE_SHARES)] += _INITIAL_LATE_SHARES
        return shares

    def _record_export(self, slot: int, row_count: int) -> None:
        parameters, gap = self._parameters, slot - self.export_slot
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
    rows: Records,
    added: Records,
    matches: Records,
    latest_slot: int,
    late_counts: NDArray[np.float64],
    peer_counts: NDArray[np.float64],
) -> None:
    """Add the peers' rows of `added` to `peer_counts`, and their late `matches` to `late_counts`.

    Bulk rows are left out. A match is late if the export had reached its slot, `latest_slot`.
    """
    for index in range(2):
        for row in added:
            if row["holder"] == PEER and not row["is_bulk"]:
                peer_counts[index, row["direction"], 0] += 1
        for match in matches:
            age = latest_slot - match["peer_slot"]
            if match["peer_row"] >= 0 and age >= 0 and match["own_slot"] > match["peer_slot"]:
                row = rows[match["peer_row"]]
                if not row["is_bulk"]:
                    late_counts[index, row["direction"], min(age, WINDOW_SLOTS - 1)] += 1
