"""Features that have stopped telling accounts apart."""

import math
import zlib

import numpy as np

from fedspectra.arrays import Int64Array
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import EMPTY_FEATURES, FEATURE_SCHEMA, Signature
from fedspectra.signature.sampling import choose_accounts

SAMPLE_VALUE_COUNT = 1 << 18
MIN_SAMPLE_SIZE = 1024
MIN_VARYING_COUNT = 20
"""A feature that differs at fewer sampled accounts counts as partly constant, so that a rare
flag does not change the statistic when its last account closes."""
_STEP_ERROR = 0.2
"""The standard error that a feature near one of the two steps of its count adds."""


def measure_constant_features(graph: Graph) -> Signature:
    """Return how many features have one value or none, and how many have no value but 0 and 1."""
    if not graph.feature_names or not graph.account_count:
        return {}
    sample_size = max(SAMPLE_VALUE_COUNT // len(graph.feature_names), MIN_SAMPLE_SIZE)
    values = np.sort(graph.features[graph.account_rows[choose_accounts(graph, sample_size)]].T)
    is_known = ~np.isnan(values)
    known_counts = is_known.sum(axis=1)
    # NaN sorts last, and the value of a nearly constant feature is its median.
    medians = np.take_along_axis(values, known_counts[:, None] // 2, axis=1)
    varying_counts = (is_known & (values != medians)).sum(axis=1)
    # A flag can be 0 at one healthy bank, so it must count alike at all of them.
    other_counts = (is_known & (values != 0) & (values != 1)).sum(axis=1)[known_counts > 0]
    uncertain_count = max(
        np.count_nonzero((each >= MIN_VARYING_COUNT / 4) & (each < 2 * MIN_VARYING_COUNT))
        for each in (varying_counts, other_counts)
    )
    empty_count = int(np.count_nonzero(known_counts == 0))
    return {
        **({EMPTY_FEATURES: empty_count} if empty_count else {}),
        "constant_features": _count_constant(varying_counts),
        "binary_features": _count_constant(other_counts),
        "constant_features.error": _STEP_ERROR * math.sqrt(uncertain_count),
        FEATURE_SCHEMA: zlib.crc32("\n".join(sorted(graph.feature_names)).encode()) % 1_000_000,
    }


def _count_constant(varying_counts: Int64Array) -> float:
    """Count each feature as 1 below half of `MIN_VARYING_COUNT`, and as a half below all of it.

    A finer function of `varying_counts` would publish how many accounts have a rare value.
    """
    limits = (MIN_VARYING_COUNT / 2, MIN_VARYING_COUNT)
    return sum(int(np.count_nonzero(varying_counts < limit)) for limit in limits) / 2
