"""The size of the model's sample of transfers, and the vectors that hold one."""

from fedspectra.graph.index.ranking import SAMPLE_SIZE
from fedspectra.kernels.simd import define_vectors

FANOUT = SAMPLE_SIZE
"""Sampled transfers per node and direction. Trained models depend on this value."""
# A vector has a lane for each sampled transfer of one node and direction.
load, broadcast, get_lane_indices = define_vectors(FANOUT)
SHORT_LANE_COUNT = 16
"""Most segments fit this narrower vector, which halves their arithmetic."""
_, _, get_short_lane_indices = define_vectors(SHORT_LANE_COUNT)
