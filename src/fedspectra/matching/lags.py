"""By how much each bank of a pair exports the pair's rows later than its watermark says.

A watermark follows all of a bank's counterparties, so it is ahead for one that exports sooner.
"""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.matching.ledger import CREDIT, OWN, PROMPT_SLOTS, WINDOW_SLOTS, Records

_SAMPLE_COUNT, _MAX_EXPORT_SAMPLES = 7, 3
"""A pair's lag is the median of its latest samples, of which one export gives only a few."""
_MARGIN_SLOTS = 2
"""A longer lag is known only to so many slots, and all rows within it are unmatched."""
MIN_POSTING_ROW_COUNT = 8
_NO_SAMPLE = 1 << 30
_SPREAD_SLOTS = 4
"""An export spreads the rows of one time over so many slots."""
_PRIOR_ROWS, _MAX_PAIR_ROWS = 10, 400


class PairLags:
    """Learns each pair's lag from its credits, whose debits would otherwise arrive no later."""

    def __init__(self) -> None:
        self._samples = np.full((2, 1, _SAMPLE_COUNT), _NO_SAMPLE)
        self.lags = np.zeros((2, 1), np.int64)
        """By [holder, peer]: the slots after the other bank's watermark in which rows get due."""
        self._matched_slots = np.zeros(1, np.int64)
        """By peer: the slot of the latest own credit that has matched."""
        self._late_counts = np.zeros((1, 1 + _SPREAD_SLOTS))
        """By peer: decaying counts of the own credits, and of those 0, 1... slots after the lag."""

    def replace_peer(self, peer: int, first_lags: tuple[int, int]) -> None:
        """Start again with `peer`, whose history shows the `first_lags` by holder."""
        if (added_count := peer + 1 - len(self._late_counts)) > 0:
            padding = (0, 0), (0, added_count), (0, 0)
            self._samples = np.pad(self._samples, padding, constant_values=_NO_SAMPLE)
            self.lags = np.pad(self.lags, padding[:2])
            self._matched_slots = np.pad(self._matched_slots, padding[1])
            self._late_counts = np.pad(self._late_counts, padding[1:])
        self._samples[:, peer] = _NO_SAMPLE
        self._samples[:, peer, 0] = lags = np.maximum(first_lags, 0)
        self.lags[:, peer] = lags + _MARGIN_SLOTS * (lags > _MARGIN_SLOTS)

    def record_matches(
        self,
        rows: Records,
        added: Records,
        matches: Records,
        is_collector: BoolArray,
        watermarks: NDArray[np.int64],
        export_gaps: NDArray[np.float64],
    ) -> BoolArray:
        """Record that the ledger of `rows` got `added`, which resulted in `matches`.

        Return whether each match is an own credit that preceded its debit by more than the lag.
        Many such credits that no later one has overtaken show a late peer instead.

        Args:
            is_collector: By match: whether its own row's account is a known collector.
            watermarks: By [holder, peer]: that of the other bank, before `added`.
            export_gaps: By match: the slots between its own row's export and the previous one.
        """
        _count_late_credits(
            rows, added, matches, watermarks[OWN] - self.lags[OWN], self._late_counts
        )
        is_leading = _add_samples(
            rows, matches, is_collector, watermarks, export_gaps, self._samples, self.lags
        )
        peers, slots = matches["peer"], matches["own_slot"]
        is_overtaken = slots + PROMPT_SLOTS < self._matched_slots[peers]
        is_credit = matches["own_direction"] == CREDIT
        np.maximum.at(self._matched_slots, peers[is_credit], slots[is_credit])
        counts = np.bincount(peers[is_leading], minlength=len(self._matched_slots))
        return np.asarray(is_leading & (is_overtaken | (counts[peers] < MIN_POSTING_ROW_COUNT)))

    def compute_late_shares(self) -> NDArray[np.float64]:
        """Return the share of the own credits that are still late, by [peer, slots since due].

        A peer reports a mean over its counterparties, which is too low for a prompt one.
        """
        counts = self._late_counts
        counts = counts + _PRIOR_ROWS * counts.sum(0) / (counts[:, 0].sum() + 1)
        return np.asarray(counts[:, 1:] / (counts[:, :1] + 1))


@compile_kernel
def estimate_lag(sorted_delays: NDArray[np.int64]) -> int:
    """Return the lag that the delays of some credits' debits show.

    It is that of the first quarter. If those are late too, the other bank posts in batches, and it
    is that of nearly all.
    """
    quartile = sorted_delays[len(sorted_delays) // 4]
    return int(
        sorted_delays[len(sorted_delays) * 19 // 20] if quartile > _MARGIN_SLOTS else quartile
    )


@compile_kernel
def _add_samples(
    rows: Records,
    matches: Records,
    is_collector: BoolArray,
    watermarks: NDArray[np.int64],
    export_gaps: NDArray[np.float64],
    samples: NDArray[np.int64],
    lags: NDArray[np.int64],
) -> BoolArray:
    """The loop of `PairLags.record_matches`, which updates `samples` and `lags`.

    After a pause of either bank, a match only bounds the lag. Its sample is then the value within
    those bounds that is nearest to the present lag.
    """
    is_leading, keys, key_count = (
        np.zeros(len(matches), np.bool_),
        np.empty(len(matches), np.int64),
        0,
    )
    for index, match in enumerate(matches):
        peer, holder = match["peer"], int(match["own_direction"] != CREDIT)
        credit_slot = match["own_slot"] if holder == OWN else match["peer_slot"]
        lead = match["own_slot"] + match["peer_slot"] - 2 * credit_slot
        lateness = max(watermarks[holder, peer] - credit_slot + 1, 0) * (lead > 0)
        is_leading[index] = holder == OWN and lateness > lags[holder, peer] + PROMPT_SLOTS
        is_repeat = match["earlier_row"] >= 0 and rows[match["earlier_row"]]["is_repeat"]
        # Batch credits follow their debits, and collections precede them, whatever the lag is.
        is_collection = is_collector[index] if holder == OWN else False
        if -PROMPT_SLOTS <= lead < WINDOW_SLOTS and not (is_repeat or is_collection):
            is_stale = watermarks[holder, peer] < credit_slot - _MARGIN_SLOTS
            upper_bound = lead if is_stale else lateness
            upper_bound += (int(export_gaps[index]) - 1) * (holder == OWN)
            lag = lags[holder, peer] - _MARGIN_SLOTS * (lags[holder, peer] > _MARGIN_SLOTS)
            sample = max(lateness, min(lag, upper_bound))
            keys[key_count] = (np.int64(peer) * 2 + holder) << 32 | sample
            key_count += 1
    keys, stop = np.sort(keys[:key_count]), 0
    while stop < key_count:
        start, pair = stop, keys[stop] >> 32
        while stop < key_count and keys[stop] >> 32 == pair:
            stop += 1
        latest, count = samples[pair & 1, pair >> 1], min(stop - start, _MAX_EXPORT_SAMPLES)
        sample = estimate_lag(keys[start:stop] & 0xFFFFFFFF)
        for index in range(_SAMPLE_COUNT - 1, -1, -1):
            latest[index] = latest[index - count] if index >= count else sample
        lag = np.sort(latest)[np.count_nonzero(latest != _NO_SAMPLE) // 2]
        lags[pair & 1, pair >> 1] = lag + _MARGIN_SLOTS * (lag > _MARGIN_SLOTS)
    return is_leading


@compile_kernel
def _count_late_credits(
    rows: Records,
    added: Records,
    matches: Records,
    due_slots: NDArray[np.int64],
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
            age = due_slots[row["peer"]] - row["slot"]
            if row["direction"] == CREDIT and not row["is_bulk"] and 0 <= age < _SPREAD_SLOTS:
                counts[row["peer"], 1 : 2 + age] += 1
