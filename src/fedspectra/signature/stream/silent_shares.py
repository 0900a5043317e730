"""Whether more slices are silent than stop for reasons of their own."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.moments import Moments, create_moments
from fedspectra.signature.stream.panel import (
    BANKS,
    EXTERNAL_ACCOUNTS,
    GROUP_COUNT,
    OWN_ACCOUNTS,
    SHARDS,
)

OVERDUE_ROW_COUNT = 3.0
"""A slice is expected within a horizon in which it usually has this many rows."""
HORIZONS = 2 ** (np.arange(-6, 33) / 4)
"""The lengths of silence that are tested, in slots of the bank's mean exposure."""
_BUSIER_OFFSET = 6
"""Slices that are expected within the horizon of an index this much lower are 3 times as busy."""

# A fault can select rows by the own account or the other one, or by the sender or the receiver.
_GROUP_SETS = {
    "silent_accounts": (
        OWN_ACCOUNTS,
        EXTERNAL_ACCOUNTS,
        *zip(OWN_ACCOUNTS, EXTERNAL_ACCOUNTS, strict=True),
    ),
    "silent_shards": (SHARDS, SHARDS[:1], SHARDS[1:], ()),
    "silent_banks": (BANKS, BANKS[:1], BANKS[1:], ()),
}
_MEMBERSHIP = np.array(
    [[np.isin(range(GROUP_COUNT), each) for each in sets] for sets in _GROUP_SETS.values()], float
)
_MIN_BENIGN_SHARES = np.array([0.015, 0.02, 0.015])
_SILENCE_PROBABILITIES = np.triu(np.exp(-OVERDUE_ROW_COUNT * HORIZONS / HORIZONS[:, None]))
"""`[i, j]`: the probability that a slice first expected within horizon i is silent throughout j."""
_BLOCK_SLOT_COUNT = 48
_MAX_SIZE = 150
"""More slices add no evidence, because they do not stop independently."""
_MIN_DEVIATION = 2.0
"""The largest of many tests is always positive, so a smaller deviation counts as 0."""


def fit_benign_shares(groups: NDArray[np.uint8], presence: BoolArray) -> Float64Array:
    """Return, per statistic, the share of the slices that may be silent at this bank.

    It grows with their overdispersion in the `[slot, slice]` `presence` of a history: the squared
    coefficient of variation of a slice's share of the rows, between blocks of 4 hours.
    """
    counts = np.add.reduceat(presence, np.arange(0, len(presence), _BLOCK_SLOT_COUNT), dtype=int)
    # Presence hides the variation of a slice that is in most slots.
    is_sparse, shares = counts.sum(axis=0) < len(presence) / 4, _MIN_BENIGN_SHARES.copy()
    for index, membership in enumerate(_MEMBERSHIP):
        selected = counts[:, is_sparse & membership[:, groups].any(axis=0)]
        expected = np.outer(selected.sum(axis=1), selected.sum(axis=0)) / (selected.sum() + 1)
        excess = np.sum((selected - expected) ** 2 - expected * (1 - expected / _BLOCK_SLOT_COUNT))
        shares[index] += np.clip(excess / (np.sum(expected**2) + 1), 0, 0.6)
    return shares


def measure_silent_shares(
    counts: NDArray[np.float32], benign_shares: Float64Array
) -> dict[str, Moments]:
    """Return, per statistic, the clearest binomial test over its sets of groups and `HORIZONS`.

    `counts` is `[3, slot, group, horizon]`: the slices that were expected to have a row within the
    horizon, those of them that have had none, and the shortest run of the latter in slots.
    """
    sizes, silent_counts = _MEMBERSHIP @ counts[:2, :, None]
    shares = silent_counts / (sizes + 1)
    # A loss includes the busiest slices, and they are the first to return after it.
    busier = np.maximum(np.arange(len(HORIZONS)) - _BUSIER_OFFSET, 0)
    max_counts = (np.sqrt(silent_counts[..., busier]) + 1) ** 2
    shares = np.minimum(shares, max_counts / (sizes[..., busier] + 1))
    random_shares = np.diff(sizes, prepend=0) @ _SILENCE_PROBABILITIES / (sizes + 1)
    usual = benign_shares[:, None, None] + random_shares
    shares = np.maximum(shares, usual)
    divergences = shares * np.log(shares / usual)
    divergences += (1 - shares) * np.log((1 - shares) / (1 - usual))
    ratios = np.minimum(sizes, _MAX_SIZE) * np.abs(divergences)
    slots, moments = np.arange(len(sizes)), {}
    for index, name in enumerate(_GROUP_SETS):
        test_indices = ratios[:, index].reshape(len(slots), -1).argmax(axis=1)
        sets, horizons = np.divmod(test_indices, len(HORIZONS))
        clearest = slots, index, sets, horizons
        deviations = np.sqrt(2 * ratios[clearest])
        deviations *= deviations >= _MIN_DEVIATION
        runs = np.where(_MEMBERSHIP[index, sets], counts[2, slots, :, horizons], counts[2].max())
        moments[name] = create_moments(deviations, shares[clearest], runs.min(axis=1) - 1)
    return moments
