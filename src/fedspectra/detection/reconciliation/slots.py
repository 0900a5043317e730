"""Compares the latest slots of some banks with their counterparties'."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.detection.reconciliation.effects import Estimate, estimate_effects
from fedspectra.detection.reconciliation.state import SLOT_RING_LENGTH, PairState

PRIOR_DISPERSION = 1.0
PRIOR_SIZE = 5.0
MIN_DISPERSION = 0.01
PAIR_ERROR = 0.005
PAIR_ERROR_PER_DISPERSION = 0.15
LARGE_PAIR_SIZE = 10.0
BURST_EFFECT = 0.6
"""A larger effect is usually a batch posting."""
DISSENT_TREND = 2.0
CHUNK_VALUE_COUNT = 1 << 15
"""The temporary arrays of this many values stay in the CPU's cache."""


class Rows(NamedTuple):
    """Some slots of some banks, against what the counterparties counted in them."""

    banks: Int64Array
    slots: Int64Array
    volumes: Float32Array
    """[row, direction]: the bank's own count with all counterparties."""
    differences: Float32Array
    """[row, direction, counterparty]: own minus mirror, scaled so that 0 is normal."""
    sizes: Float32Array
    """The mean of own and mirror, or 0 where the pair abstains."""
    normal_sizes: Float32Array
    """`PairState.own_sums`, scaled like `sizes`, and 0 where the pair abstains."""

    @property
    def indices(self) -> Int64Array:
        """The index of each slot in the state's arrays."""
        return self.slots % SLOT_RING_LENGTH

    def exclude_pairs(self, is_excluded: BoolArray) -> "Rows":
        is_included = (~is_excluded).astype(np.float32)
        return self._replace(
            differences=self.differences * is_included,
            sizes=self.sizes * is_included,
            normal_sizes=self.normal_sizes * is_included,
        )


def compare_counts(
    state: PairState,
    factors: Float32Array,
    banks: Int64Array,
    slots: Int64Array,
    counts: Float32Array,
) -> Rows:
    """Compare `counts` [row, direction, counterparty] with the stored slots of the others.

    `banks` and `slots` have one value per row, and `factors` is from `compute_factors`.
    """
    row_factors = factors[banks]
    own, mirror = counts * row_factors, state.slots.get_mirror(slots, banks) / row_factors
    sizes = np.fmax((own + mirror) / 2, 0)
    normal_sizes = np.fmax(state.own_sums[banks] * row_factors + 0 * (own + mirror), 0)
    differences = 2 * (np.fmin(own, 2 * sizes) - sizes)  # 0 if either side is NaN.
    return Rows(banks, slots, np.fmax(counts, 0).sum(axis=2), differences, sizes, normal_sizes)


def select_references(state: PairState, rows: Rows, is_deviating: BoolArray) -> Rows:
    """Return `rows` without the counterparties that are flagged or `is_deviating` in that slot.

    Either side of one pair can be the faulty one. So each bank's counterparty with the strongest
    lasting disagreement is left out too, and cannot open an incident by itself.
    """
    is_excluded = (is_deviating | state.is_flagged)[rows.indices, ::-1]
    trends = np.abs(state.pair_trends[rows.banks])
    has_dissenter = trends.max(axis=1) > DISSENT_TREND
    is_excluded[has_dissenter, :, trends.argmax(axis=1)[has_dissenter]] = True
    return rows.exclude_pairs(is_excluded)


def estimate_rows(state: PairState, rows: Rows) -> Estimate:
    """Return the effect of each [row, direction]."""
    inputs = (
        rows.differences,
        rows.sizes,
        compute_pair_dispersions(state, rows.banks),
        compute_pair_errors(state, rows.banks),
    )
    step = CHUNK_VALUE_COUNT // rows.sizes[0].size + 1
    chunks = [
        estimate_effects(*(values[start : start + step] for values in inputs))
        for start in range(0, len(rows.banks), step)
    ]
    return Estimate(*map(np.concatenate, zip(*chunks, strict=True)))


def compute_pair_errors(state: PairState, banks: Int64Array) -> Float32Array:
    """Return the standard deviation of a very large pair's effect, by [row, direction, 1]."""
    return PAIR_ERROR + PAIR_ERROR_PER_DISPERSION * compute_dispersions(state)[banks, :, None]


def compute_dispersions(state: PairState) -> Float32Array:
    """Return the variance of a pair's difference over its size, by [bank, direction].

    It is about 0.03 if both banks book within seconds, and 2 if their times are unrelated.
    """
    squares, sizes = np.moveaxis(state.dispersion_sums, -1, 0)
    dispersions = (squares + PRIOR_DISPERSION * PRIOR_SIZE) / (sizes + PRIOR_SIZE)
    return np.asarray(dispersions.clip(MIN_DISPERSION), np.float32)


def compute_pair_dispersions(state: PairState, banks: Int64Array) -> Float32Array:
    """Return the dispersions of `banks` by [row, direction, counterparty]."""
    dispersions, is_known = compute_dispersions(state), state.dispersion_sums[:, :, 1] > 0
    mean = dispersions.sum(where=is_known) / np.float32(max(is_known.sum(), 1))
    own = dispersions[banks, :, None]
    return np.asarray(np.maximum(own + (dispersions.T[::-1] - mean).copy(), own / 2))


def compute_burst_shares(state: PairState, rows: Rows) -> Float32Array:
    """Return the share of the banks that are posting a batch, by [row, direction]."""
    is_posting = state.has_excess & (state.slot_effects > BURST_EFFECT) & ~state.is_flagged
    shares = is_posting.sum(axis=2) / state.slots.is_reported.sum(axis=1, keepdims=True).clip(1)
    return np.asarray(shares[rows.indices], np.float32)


def compute_usual_volumes(state: PairState, banks: Int64Array) -> Float32Array:
    """Return the lower tercile of the stored slots' counts of `banks`, by [row, direction]."""
    is_reported = state.slots.is_reported
    ordered = np.sort(np.where(is_reported[:, None], state.volumes, np.nan), axis=0)
    return np.asarray(ordered[is_reported.sum(axis=0)[banks] // 3, :, banks])


def weigh_pairs(sizes: Float32Array) -> Float32Array:
    """Return weights per row of traffic under which all large pairs count alike."""
    return LARGE_PAIR_SIZE / (LARGE_PAIR_SIZE + sizes)
