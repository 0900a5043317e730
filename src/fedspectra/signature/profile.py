"""What kind of bank a graph belongs to."""

import numpy as np

from fedspectra.protocol.signature import Signature
from fedspectra.signature.sampling import WeightedSample

ONE_OFF_WEIGHT = 0.05
"""Phantoms form one-off pairs, so those count only in a graph that has few others."""


def measure_profile(sample: WeightedSample) -> Signature:
    """Return the profile statistics."""
    graph = sample.graph
    weights = sample.weights * np.where(sample.multiplicity > 1, 1, ONE_OFF_WEIGHT)
    is_inbound, is_internal = ~sample.has_own_src, sample.has_own_src & sample.has_own_dst
    repeated_count = graph.transfer_count * weights.sum() / sample.weights.sum()
    return {
        "internal_share": np.average(is_internal, weights=weights),
        "inbound_share": np.average(is_inbound, weights=weights),
        "repeat_depth": -np.log(np.average(1 / sample.multiplicity, weights=weights)),
        "repeat_volume": np.log(repeated_count / (graph.account_count + 1)),
    }
