"""Keeps the rows that arrive hours after their timestamps out of the bank's slots.

A bank that stamps its batch credits with the payer's time agrees with its references in old slots,
and lacks those credits in every recent one. A baseline must therefore be learned from the rows that
arrived promptly. The history has no arrival times, so until the bank has observed enough slots, it
tolerates the deficit that late rows can cause.
"""

from dataclasses import replace

import numpy as np

from fedspectra.arrays import FloatArray
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.reconciliation.counting import Counts, PeriodCounts
from fedspectra.reconciliation.pairs import Pairs
from fedspectra.reconciliation.series import (
    CREDIT,
    DEBIT,
    HOUR_SLOTS,
    IRREGULAR,
    SLOT_COUNT,
    Int32Array,
)

LATE_SLOT_COUNT = 6
"""A row is late if its slot is older than this, unless it ends a pause of the export."""
PAUSE_KERNEL = np.ones(3)
"""A slot belongs to a pause if it and its two neighbors have no row."""
LATE_DECAY = 0.999
ROUTINE_LATE_SHARE = 0.05
MAX_UNFILTERED_SHARE = 0.1
MIN_OBSERVED_SLOT_COUNT = 8 * HOUR_SLOTS
"""A baseline and a window of four hours each."""
LATE_TOLERANCE = 4.0
"""Per share of late rows, which is far higher in some hours than on average."""
MAX_LATE_DEFICIT = 1.4
"""The effect if 82% of a direction's rows are late. A lost direction has 2."""
OWN_POSTING_FACTOR = 3.0
"""A bank that posts batches has at least a third of its references' share of posted credits."""
MIN_OBSERVED_POSTING_SHARE = 0.1
MIN_POSTING_REFERENCE_SHARE = 0.25


class LateRowFilter:
    """Follows the bank's successive counts. `stored_shares` are an earlier one's `late_shares`."""

    def __init__(self, stored_shares: tuple[float, float] = (0.0, 0.0)) -> None:
        self._stored_shares = stored_shares
        self._late_totals, self._added_totals = np.zeros((2, 2))
        self._result: tuple[Counts, Counts] | None = None
        self._latest: Counts | None = None
        """The last counts whose slots end no earlier than any before."""
        self._volumes: FloatArray = np.zeros((2, SLOT_COUNT))
        self._prompt_rows: dict[int, Int32Array] = {}
        """By slot with late rows: its values [counterparty, column] before the first of them."""
        self._first_slot, self._is_filtering = 0, False
        self.observed_slot_count = 0
        """The number of latest slots whose rows it has seen arrive."""

    @property
    def late_shares(self) -> FloatArray:
        """By direction: the share of the appended rows that were late."""
        shares = self._late_totals / (self._added_totals + 1)
        is_settled = self.observed_slot_count >= SLOT_COUNT
        return np.asarray(shares if is_settled else np.maximum(shares, self._stored_shares))

    def filter_counts(self, counts: Counts) -> Counts:
        """Return the bank's next `counts`. If late rows are common, its slots lack them, and
        those from before the observation are unknown."""
        if self._result is None or counts is not self._result[0]:
            self._result = counts, self._filter_slots(counts)
        return self._result[1]

    def _filter_slots(self, counts: Counts) -> Counts:
        if (slots := counts.slots) is None:
            return counts
        latest, volumes = self._latest, slots.values[:, :2].sum(axis=0, dtype=np.float32)
        if not (
            latest
            and latest.slots
            and latest.recount_serial == counts.recount_serial
            and latest.slots.values.shape[1] == slots.values.shape[1]
            and abs(slots.end - latest.slots.end) < SLOT_COUNT // 2
        ):
            self._latest, self._volumes, self._first_slot = counts, volumes, slots.end
            self._prompt_rows, self._is_filtering = {}, False
        elif self._record_late_rows(latest.slots, slots.end, volumes):
            self._latest, self._volumes = counts, volumes
        self.observed_slot_count = slots.end - self._first_slot
        self._is_filtering |= bool(
            self.observed_slot_count >= MIN_OBSERVED_SLOT_COUNT
            and self.late_shares.max() > MAX_UNFILTERED_SHARE
        )
        if not self._is_filtering:
            return counts
        values, start = slots.values.copy(), slots.end - SLOT_COUNT
        for slot, rows in self._prompt_rows.items():
            if start <= slot < slots.end:
                values[..., slot - start] = 0
                values[: len(rows), :, slot - start] = rows
        is_known = slots.is_known & (np.arange(start, slots.end) >= self._first_slot)
        return replace(counts, slots=PeriodCounts(slots.end, values, is_known), is_filtered=True)

    def _record_late_rows(self, latest: PeriodCounts, end: int, volumes: FloatArray) -> bool:
        """Compare the `volumes` of the slots before `end` with `latest`. Return False if they end
        earlier, as when the timeline waits for more late rows."""
        advance, start = end - latest.end, end - SLOT_COUNT
        # After a clock has gone back, deliveries without a new slot fill the last hour again.
        min_age = max(advance, LATE_SLOT_COUNT + min(advance, 0)) if advance else 2 * HOUR_SLOTS
        indices = np.arange(max(-advance, 0), SLOT_COUNT - max(min_age, 0))
        has_rows = np.convolve(self._volumes.sum(axis=0), PAUSE_KERNEL, "same") > 0
        growth = volumes[:, indices] - self._volumes[:, indices + advance]
        growth *= has_rows[indices + advance]
        for index in indices[growth.any(axis=0)].tolist():
            self._prompt_rows.setdefault(start + index, latest.values[..., index + advance].copy())
        if advance < 0:
            return False
        self._prompt_rows = {key: each for key, each in self._prompt_rows.items() if key >= start}
        decay, late_totals = LATE_DECAY**advance, growth.clip(0).sum(axis=1)
        new_totals = volumes[:, SLOT_COUNT - advance :].sum(axis=1)
        self._late_totals = decay * self._late_totals + late_totals
        self._added_totals = decay * self._added_totals + late_totals + new_totals
        return True


def predict_late_credits(pairs: Pairs, slot_marks: Int32Array, observed_slot_count: int) -> float:
    """Return the share of the bank's credits that may be late, although none has been yet.

    If references post batches and the bank does not, its batch credits have the payer's time.
    The observation decides that a day after a posting in the last `observed_slot_count` slots of
    `pairs`. `slot_marks` are the bank's own.
    """
    surpluses, totals = pairs.own - pairs.mirror, pairs.mirror[:, DEBIT].sum(axis=1)
    posted = -surpluses[:, DEBIT].clip(max=0) * pairs.is_posting[:, DEBIT]
    observed = posted[:, max(SLOT_COUNT - observed_slot_count, 0) : -SLOTS_PER_DAY]
    if observed.sum() > MIN_OBSERVED_POSTING_SHARE * posted.sum():
        return 0.0
    # The other references may have the payer's time too.
    is_posting = posted.sum(axis=1) > ROUTINE_LATE_SHARE * totals
    total = max(totals[is_posting].sum(), MIN_POSTING_REFERENCE_SHARE * totals.sum())
    own_posted = surpluses[:, CREDIT].clip(0).sum(axis=0) @ (slot_marks[0] & IRREGULAR[CREDIT] > 0)
    own_share = own_posted / (pairs.own[:, CREDIT].sum() + 1)
    return max(float(posted[is_posting].sum() / (total + 1) - OWN_POSTING_FACTOR * own_share), 0)


def compute_late_deficits(late_shares: FloatArray) -> FloatArray:
    """Return the largest deficit of a recent slot that each of `late_shares` explains."""
    deficits = LATE_TOLERANCE * (late_shares - ROUTINE_LATE_SHARE)
    return np.asarray(deficits.clip(0, MAX_LATE_DEFICIT))
