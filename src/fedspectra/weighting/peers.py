"""Each bank's most similar banks. Healthy banks form several kinds, so one median fits none."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.signature import PROFILE_NAMES
from fedspectra.weighting.statistics import (
    NAME_INDEX,
    Floats,
    compute_center,
    compute_median,
    compute_spread,
    count_present,
    replace_absent,
)

MAX_PEER_COUNT = 13
EXTRA_PEER_COUNT = 3
GRID_STEPS = 64
"""Profiles are rounded to this many steps per standard deviation, so distances are exact."""
SPREAD_FLOOR = 0.05
_PROFILE_INDICES = [NAME_INDEX[name] for name in PROFILE_NAMES]
_COLUMN_INDICES = [NAME_INDEX["equal_amounts"], NAME_INDEX["time_resolution"]]


class PeerIndex:
    """The profiles of the banks whose signatures are the columns of `signatures`."""

    def __init__(self, signatures: Floats) -> None:
        self._center = compute_center(signatures[_PROFILE_INDICES])[:, None]
        self._scale = compute_spread(signatures[_PROFILE_INDICES])[:, None] + SPREAD_FLOOR
        self._profiles = self._round_profiles(signatures)

    def find_peers(self, signatures: Floats, own_indices: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the indices of each signature's nearest banks, one row per signature.

        `own_indices` has each signature's own bank, which is left out, or -1.
        """
        profiles = self._round_profiles(signatures)
        bank_count = self._profiles.shape[1]
        # Sums of products of these small integers are exact in any order.
        distances = np.square(self._profiles).sum(axis=0) - 2 * profiles.T @ self._profiles
        keys = distances.astype(np.int64) * bank_count + np.arange(bank_count)
        known = np.flatnonzero(own_indices >= 0)
        keys[known, own_indices[known]] = np.iinfo(np.int64).max
        count = min(math.isqrt(bank_count) + EXTRA_PEER_COUNT, MAX_PEER_COUNT, bank_count - 1)
        if count > 0:
            keys.partition(count, axis=1)
        return np.asarray(keys[:, :count] % bank_count)

    def _round_profiles(self, signatures: Floats) -> Floats:
        profiles = replace_absent((signatures[_PROFILE_INDICES] - self._center) / self._scale)
        is_missing = np.isnan(signatures[_COLUMN_INDICES])
        return np.asarray(
            np.rint(GRID_STEPS * np.vstack([np.clip(profiles, -4, 4), 2 * is_missing]))
        )


def compute_peer_medians(values: Floats, peers: NDArray[np.int64]) -> Floats:
    """Return, per row of `values` and row of `peers`, the median of the peers' values."""
    medians = np.full((len(values), len(peers)), np.nan)
    for row in np.flatnonzero(count_present(values)):
        medians[row] = compute_median(values[row][peers])
    return medians
