"""What lasts from slot to slot in a single pair: a disagreement, or one side's silence."""

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.comparison import PairModel, ScaledPairs
from fedspectra.reconciliation.pairs import Pairs

TREND_DECAY = 0.9
DISSENT_TREND = 3.0
MAX_TREND_DEVIATION = 6.0
LONG_SILENCE_ROWS = 15.0
MAX_SILENT_ROWS = 4.0
"""The most that one slot adds to a silence, because the rows of a file are not independent."""
SILENT_REFERENCE_ROWS = 3.5
"""A counterparty with more silent rows toward the bank is no reference for it."""


def find_excluded_pairs(pairs: Pairs, scaled: ScaledPairs, model: PairModel) -> BoolArray:
    """Return by [reference, direction, slot] where the reference may be the faulty side.

    That holds while it has no rows with the bank, and for the one that disagrees most.
    """
    differences, sizes, dispersions = scaled
    silences = _accumulate_silences(pairs, sizes, pairs.mirror, model)
    is_excluded = silences >= SILENT_REFERENCE_ROWS
    is_excluded[..., :-1] |= is_excluded[..., 1:]
    deviations = differences / np.sqrt(dispersions * sizes + 0.5)
    deviations *= pairs.priors * (pairs.is_regular & ~is_excluded)
    gains = (1 - TREND_DECAY**2) ** 0.5 * TREND_DECAY ** np.arange(sizes.shape[2])[::-1]
    trends = np.einsum(
        "rdt,t->dr", deviations.clip(-MAX_TREND_DEVIATION, MAX_TREND_DEVIATION), gains
    )
    strengths = np.square(trends).sum(axis=0)
    is_excluded[strengths.argmax()] |= strengths.max() > DISSENT_TREND**2
    return is_excluded


def count_silent_rows(pairs: Pairs, scaled: ScaledPairs, model: PairModel) -> FloatArray:
    """Return by [reference, direction] the rows that the bank should have had since its last."""
    silences = _accumulate_silences(pairs, scaled.sizes * pairs.priors, pairs.own, model)
    # Small pairs would take hours to show that a lost partition is back.
    has_resumed = (silences[..., :-1] > LONG_SILENCE_ROWS) & (silences[..., 1:] == 0)
    latest = silences[..., -1]
    if len(slots := np.flatnonzero((has_resumed.sum(axis=1) == 2).any(axis=0))):
        return np.where(latest > 0, (latest - silences[..., slots[-1]]).clip(0), 0)
    return latest


def _accumulate_silences(
    pairs: Pairs, sizes: FloatArray, counts: FloatArray, model: PairModel
) -> FloatArray:
    """Return the rows that one side should have had since the last slot with any of `counts`."""
    usual = model.mean_sizes * pairs.is_known
    activities = counts.sum(axis=0) / (usual.sum(axis=0) + 1e-3)
    is_complete = (pairs.own_scales == 1) & (pairs.mirror_scales == 1)
    rows = np.minimum(usual * activities, 2 * sizes).clip(0, MAX_SILENT_ROWS) * is_complete
    totals = rows.cumsum(axis=2)
    return np.asarray(totals - np.maximum.accumulate(totals * (counts > 0), axis=2))
