"""Finds faulty feature columns by comparing two profiles of a bank's accounts table.

A profile stays at the bank. It has no id: an account adds its ranks to one of `_BUCKET_COUNT`
sums, with a sign from its key. The cosine of two such sketches estimates the rank correlation of
two columns over the accounts that both tables have.
"""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from fedspectra.arrays import Float32Array, Float64Array
from fedspectra.graph.version import Graph
from fedspectra.signature.sampling import choose_accounts

# journal/feature-columns.md has the reasons for the following.
_BUCKET_COUNT = 512
_SAMPLE_VALUE_COUNT = 1 << 17
_SAMPLE_SIZE_RANGE = (512, 4096)
_MAX_COLUMN_COUNT = 1024
_QUANTILES = np.linspace(0.1, 0.9, 9)
_MIN_ACCOUNT_COUNT = 100
_MIN_OVERLAP = 0.5
_MIN_VALUE_COUNT = 40
"""A column with fewer sampled values, or fewer besides its most common one, is not tested."""
_MAX_KNOWN_FACTOR = 0.25
_MIN_UNIT_FACTOR, _MIN_VOLATILE_UNIT_FACTOR = 5, 50
"""The second applies to a column whose ranks have changed too."""
_MAX_UNIT_SPREAD = 2.0
_MIN_SWAP_GAIN = 0.3
_MAX_SHAPE_DISTANCE = 0.15
_MIN_STABILITY = 0.4
"""The rank correlation that some column has from one table to the next, until one is measured."""
_MAX_STABILITY_FACTOR = 0.6
_MAX_REFRESHED_CORRELATION = 0.98


@dataclass(frozen=True)
class TableProfile:
    """A sample of the accounts table. Arrays have one row per column."""

    names: tuple[str, ...]
    account_count: int
    """Of the sample."""
    members: Float32Array
    """The sketch of a column of ones."""
    sketches: Float32Array
    """Of the centered ranks, with unit norm. An untested column has zeros."""
    known_shares: Float32Array
    quantiles: Float32Array
    """Of the known, nonzero values."""
    zero_shares: Float32Array


def create_profile(graph: Graph) -> TableProfile:
    """Return the profile of the first `_MAX_COLUMN_COUNT` features of `graph`."""
    names = graph.feature_names[:_MAX_COLUMN_COUNT]
    sample_size = int(np.clip(_SAMPLE_VALUE_COUNT // max(len(names), 1), *_SAMPLE_SIZE_RANGE))
    nodes = choose_accounts(graph, sample_size)
    values = np.ascontiguousarray(graph.features[graph.account_rows[nodes], : len(names)].T)
    hashes = graph.node_keys[nodes] * np.uint64(0x9E3779B97F4A7C15)
    buckets = (hashes >> np.uint64(40)).astype(np.int64) % _BUCKET_COUNT
    signs = np.where(hashes >> np.uint64(63), -1.0, 1.0)
    sketches = np.zeros((len(values), _BUCKET_COUNT), np.float32)
    quantiles = np.zeros((len(values), len(_QUANTILES)), np.float32)
    for index, column in enumerate(values):
        is_known = ~np.isnan(column)
        distinct, inverse, counts = np.unique(
            column[is_known], return_inverse=True, return_counts=True
        )
        if len(nonzero := np.repeat(distinct, counts * (distinct != 0))):
            quantiles[index] = nonzero[(_QUANTILES * len(nonzero)).astype(int)]
        if len(inverse) - counts.max(initial=0) >= _MIN_VALUE_COUNT:
            ranks = (counts.cumsum() - (counts + len(inverse)) / 2)[inverse]
            sketch = np.bincount(buckets[is_known], signs[is_known] * ranks, _BUCKET_COUNT)
            sketches[index] = sketch / max(float(np.linalg.norm(sketch)), 1.0)
    known_counts = np.count_nonzero(~np.isnan(values), axis=1)
    members = np.bincount(buckets, signs, _BUCKET_COUNT)
    return TableProfile(
        names=names,
        account_count=len(nodes),
        members=(members / max(float(np.linalg.norm(members)), 1.0)).astype(np.float32),
        sketches=sketches,
        known_shares=(known_counts / max(len(nodes), 1)).astype(np.float32),
        quantiles=quantiles,
        zero_shares=(np.count_nonzero(values == 0, axis=1) / known_counts.clip(min=1)).astype(
            np.float32
        ),
    )


def select_static_columns(stabilities: Mapping[str, float]) -> dict[str, float]:
    """Return the `stabilities` that hold over any number of tables, and 0 for the other columns.

    A sum over the last week keeps its order from one day to the next, but not for a week.
    """
    return {
        name: value if value >= _MAX_REFRESHED_CORRELATION else 0.0
        for name, value in stabilities.items()
    }


class ProfileComparison:
    """The change from `baseline` to `current`, in the columns that both have."""

    def __init__(self, baseline: TableProfile, current: TableProfile) -> None:
        indices = {name: index for index, name in enumerate(baseline.names)}
        self._names = [name for name in current.names if name in indices]
        self._old = _select_columns(baseline, [indices[name] for name in self._names])
        self._new = _select_columns(
            current, [i for i, name in enumerate(current.names) if name in indices]
        )
        self._overlap = float(baseline.members @ current.members)
        self.is_comparable = (
            self._overlap >= _MIN_OVERLAP
            and min(baseline.account_count, current.account_count) >= _MIN_ACCOUNT_COUNT
        )
        """False if the tables are small, or share under about half of their accounts."""
        self._is_ranked = self._old.sketches.any(axis=1) & self._new.sketches.any(axis=1)
        products = np.einsum("ij,ij->i", self._old.sketches, self._new.sketches)
        self._correlations = (products / max(self._overlap, _MIN_OVERLAP)).clip(max=1)

    @property
    def has_changed(self) -> bool:
        """Whether the ranks have moved enough to show how stable the columns are."""
        return bool((self._correlations[self._is_ranked] < _MAX_REFRESHED_CORRELATION).any())

    def get_correlations(self) -> dict[str, float]:
        """Return the rank correlation of each tested column with its own earlier values."""
        return {
            self._names[i]: float(self._correlations[i]) for i in np.flatnonzero(self._is_ranked)
        }

    def find_faults(self, stabilities: Mapping[str, float]) -> dict[str, str]:
        """Return a message per faulty column, given the lowest healthy `get_correlations`."""
        return (
            self._find_joins(stabilities)
            | self._find_units()
            | self._find_nulls()
            | self._find_swaps()
        )

    def _find_nulls(self) -> dict[str, str]:
        old, new = self._old.known_shares, self._new.known_shares
        is_faulty = (old * self._old.account_count >= _MIN_VALUE_COUNT) & (
            new <= _MAX_KNOWN_FACTOR * old
        )
        return dict(
            self._create_fault(
                i, f"is empty for {1 - new[i]:.0%} of the accounts, against {1 - old[i]:.0%} before"
            )
            for i in np.flatnonzero(is_faulty).tolist()
        )

    def _find_units(self) -> dict[str, str]:
        old, new = self._old, self._new
        with np.errstate(divide="ignore", invalid="ignore"):
            ratios = np.log(new.quantiles.astype(np.float64) / old.quantiles)
        ratios[~np.isfinite(ratios)] = 0
        factors = np.median(ratios, axis=1)
        min_factors = np.where(
            self._correlations >= 0.5, _MIN_UNIT_FACTOR, _MIN_VOLATILE_UNIT_FACTOR
        )
        # A quantile near 0 of a signed column has an arbitrary ratio.
        spreads = np.median(np.abs(ratios - factors[:, None]), axis=1)
        is_faulty = (
            self._is_ranked
            & (np.abs(factors) >= np.log(min_factors))
            & (4 * spreads <= np.log(_MAX_UNIT_SPREAD))
            & (np.abs(new.zero_shares - old.zero_shares) <= _MAX_SHAPE_DISTANCE)
        )
        return dict(
            self._create_fault(i, f"has {np.exp(factors[i]):.3g} times its earlier values")
            for i in np.flatnonzero(is_faulty).tolist()
        )

    def _find_swaps(self) -> dict[str, str]:
        """Only a permutation counts, since a lagged column rightly takes over another's values."""
        own_distances = 1 - self._correlations + _compare_shapes(self._old, self._new)
        changed = np.flatnonzero(own_distances > _MIN_SWAP_GAIN)
        old, sources = _select_columns(self._old, changed.tolist()), {}
        for index in changed.tolist():
            new = _select_columns(self._new, [index])
            correlations = (old.sketches @ new.sketches[0] / self._overlap).clip(max=1)
            shapes = _compare_shapes(old, new)
            best = int(np.argmin(distances := 1 - correlations + shapes))
            is_closer = distances[best] < own_distances[index] - _MIN_SWAP_GAIN
            if is_closer and shapes[best] <= _MAX_SHAPE_DISTANCE:
                sources[index] = int(changed[best])
        while unused := sources.keys() - sources.values():
            sources = {key: each for key, each in sources.items() if key not in unused}
        return dict(
            self._create_fault(index, f'has the earlier values of "{self._names[source]}"')
            for index, source in sources.items()
        )

    def _find_joins(self, stabilities: Mapping[str, float]) -> dict[str, str]:
        """Either every column has lost much of its stability, or half of them have lost all."""
        expected = np.array([stabilities.get(name, _MIN_STABILITY) for name in self._names])
        is_tested = self._is_ranked & (expected >= _MIN_STABILITY)
        is_lowered = is_tested & (self._correlations < _MAX_STABILITY_FACTOR * expected)
        is_lowered &= _compare_shapes(self._old, self._new) <= _MAX_SHAPE_DISTANCE
        is_lost = (
            is_lowered
            & (expected > _MIN_STABILITY)
            & (self._correlations < _MAX_STABILITY_FACTOR * _MIN_STABILITY)
        )
        best = self._correlations[self._is_ranked].max(initial=0)
        if not (is_lowered.any() and best < _MAX_STABILITY_FACTOR * expected[is_tested].max()):
            is_lowered = is_lost & (is_lost.sum() >= max(is_tested.sum() / 2, 2))
        names = [self._names[index] for index in np.flatnonzero(is_lowered)]
        listed = ", ".join(f'"{name}"' for name in names)
        return dict.fromkeys(names, f"The values of {listed} belong to other accounts than before")

    def _create_fault(self, index: int, text: str) -> tuple[str, str]:
        return self._names[index], f'Column "{self._names[index]}" {text}'


def _select_columns(profile: TableProfile, indices: list[int]) -> TableProfile:
    return TableProfile(
        names=tuple(profile.names[index] for index in indices),
        account_count=profile.account_count,
        members=profile.members,
        sketches=profile.sketches[indices],
        known_shares=profile.known_shares[indices],
        quantiles=profile.quantiles[indices],
        zero_shares=profile.zero_shares[indices],
    )


def _compare_shapes(first: TableProfile, second: TableProfile) -> Float64Array:
    """Return the distance of the columns' distributions, which is 0 for equal ones."""
    left, right = first.quantiles.astype(np.float64), second.quantiles
    scales = np.abs(left).mean(axis=1) + np.abs(right).mean(axis=1)
    distances: Float64Array = np.abs(left - right).mean(axis=1) / scales.clip(min=1e-30)
    distances += np.abs(first.zero_shares - second.zero_shares)
    return distances
