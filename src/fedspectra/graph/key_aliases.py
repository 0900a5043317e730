"""The node keys that ids had in an earlier release, or before `id_matching` became "loose".

Release 0.2 hashed a bank-qualified id as its file spelled it, and now all spellings share one key.
An alias is a row of the earlier key and the present one. No earlier key is also a present one.
"""

import numpy as np
import polars as pl

from fedspectra.arrays import UInt64Array


def create_aliases(earlier_keys: UInt64Array, keys: UInt64Array) -> UInt64Array:
    """Return the [alias, 2] array of the `earlier_keys` that differ from their `keys`."""
    return np.stack([earlier_keys, keys], axis=1).compress(earlier_keys != keys, axis=0)


def select_aliases(aliases: UInt64Array, keys: UInt64Array) -> UInt64Array:
    """Return the `aliases` whose earlier key is among `keys`, once each and sorted by that key."""
    is_selected = pl.Series(aliases[:, 0]).is_in(pl.Series(keys).implode()).to_numpy()
    selected: UInt64Array = aliases[is_selected]
    return selected[np.unique(selected[:, 0], return_index=True)[1]]


def resolve_aliases(keys: UInt64Array, aliases: UInt64Array) -> UInt64Array:
    """Return `keys` with the present key for each earlier one of the sorted `aliases`."""
    if not len(aliases):
        return keys
    candidates = aliases[aliases[:, 0].searchsorted(keys).clip(max=len(aliases) - 1)]
    return np.where(candidates[:, 0] == keys, candidates[:, 1], keys)
