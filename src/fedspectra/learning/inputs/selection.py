"""Chooses the transfers of a node that the model reads: the last, the newest and random ones."""

import numpy as np

from fedspectra.arrays import Float64Array, Int64Array, UInt32Array, UInt64Array
from fedspectra.graph.index.newest import NEWEST_COUNT, Newest
from fedspectra.graph.transfers import Direction, Neighborhoods
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.hashing import mix_bits
from fedspectra.kernels.simd import count_true_lanes, define_vectors, store
from fedspectra.learning.inputs.transfer_codes import COLUMNS

FANOUT = 32
"""Sampled transfers per node and direction. Trained models depend on this value."""
LATEST_COUNT = 8
"""The last transfers in row order, which are always sampled (journal/transfer-sample.md)."""
# A vector has a lane for each sampled transfer of one node and direction.
load, broadcast, get_lane_indices = define_vectors(FANOUT)
SHORT_LANE_COUNT = 16
"""Most segments fit this narrower vector, which halves their arithmetic."""
_, _, get_short_lane_indices = define_vectors(SHORT_LANE_COUNT)
_RESERVOIR_SIZE = FANOUT - LATEST_COUNT
_REPLACEMENT_STRIDE = 7
"""It has no common factor with `_RESERVOIR_SIZE`."""


def get_degrees(graph: Graph, direction: Direction) -> UInt32Array:
    """Return each node's number of transfers in `direction`."""
    return graph.out_degree if direction == "outgoing" else graph.in_degree


def select_transfers(
    graph: Graph, nodes: UInt32Array, direction: Direction, seed: int
) -> Neighborhoods:
    """Return the at most `FANOUT` sampled transfers of each of `nodes`, in row order."""
    degrees = get_degrees(graph, direction)[nodes]
    offsets, positions = select_positions(degrees, graph.node_keys[nodes], seed)
    include_newest(graph, nodes, direction, offsets, positions)
    return graph.read_positions(nodes, direction, offsets, positions, COLUMNS)


def include_newest(
    graph: Graph,
    nodes: UInt32Array,
    direction: Direction,
    offsets: Int64Array,
    positions: UInt32Array,
    added_times: Float64Array | None = None,
) -> None:
    """Add each node's newest transfers to the `offsets` and `positions` of `select_positions`.

    If the rows are in time order, nothing changes. `added_times` has for each of `nodes` the
    timestamp of a last transfer that `graph` lacks, or NaN.
    """
    if len(hubs := np.flatnonzero(np.diff(offsets) == FANOUT)):
        newest = graph.find_newest(nodes[hubs], direction)
        if added_times is not None:
            newest.positions[added_times[hubs] >= newest.times[:, -1], -1] = -1
        replace_positions(offsets[hubs], newest, positions)


@compile_kernel
def replace_positions(starts: Int64Array, newest: Newest, positions: UInt32Array) -> None:
    """Put the `newest` into the samples of `FANOUT` ascending `positions` from each of `starts`.

    They replace positions of the reservoir, evenly spread over it.
    """
    for index, start in enumerate(starts):
        lane = 0
        for rank in range(NEWEST_COUNT):
            position = newest.positions[index, rank]
            if position < 0 or count_true_lanes(load(positions, start) == position):
                continue
            is_newest = True
            while is_newest:
                lane, is_newest = (lane + _REPLACEMENT_STRIDE) % _RESERVOIR_SIZE, False
                for other in range(NEWEST_COUNT):
                    is_newest |= newest.positions[index, other] == positions[start + lane]
            target = start + lane
            while target > start and positions[target - 1] > position:
                positions[target], target = positions[target - 1], target - 1
            while positions[target + 1] < position:
                positions[target], target = positions[target + 1], target + 1
            positions[target] = position


@compile_kernel
def select_positions(
    degrees: UInt32Array, keys: UInt64Array, seed: int
) -> tuple[Int64Array, UInt32Array]:
    """Return offsets, and for each node at most `FANOUT` ascending positions below its degree.

    They are the last `LATEST_COUNT` positions and a uniform sample of the others, which `seed` and
    the node's key determine. If a degree grows by one, at most one position leaves the sample.
    """
    offsets, end = np.zeros(len(degrees) + 1, np.int64), 0
    positions = np.empty(FANOUT * len(degrees), np.uint32)
    reservoir = np.empty(FANOUT, np.uint32)
    for index in range(len(degrees)):
        degree = int(np.int64(degrees[index]))
        store(positions, end, get_lane_indices() + max(degree - FANOUT, 0))
        if degree > FANOUT:
            state = keys[index] ^ mix_bits(np.uint64(seed))
            _fill_reservoir(degree - LATEST_COUNT, state, reservoir)
            values, is_used = load(reservoir, 0), get_lane_indices() < _RESERVOIR_SIZE
            for lane in range(_RESERVOIR_SIZE):
                rank = count_true_lanes((values < reservoir[lane]) & is_used)
                positions[end + rank] = reservoir[lane]
        offsets[index + 1] = end = end + min(degree, FANOUT)
    return offsets, positions[:end]


@compile_inline_kernel
def _fill_reservoir(count: int, state: np.uint64, reservoir: UInt32Array) -> None:
    """Write a uniform sample of `range(count)` to `reservoir[:_RESERVOIR_SIZE]`, in any order.

    This is reservoir sampling with geometric skips (Li's Algorithm L), so the time is logarithmic
    in `count`, and a larger `count` continues the same sequence of replacements.
    """
    store(reservoir, 0, get_lane_indices())
    position, threshold = _RESERVOIR_SIZE - 1.0, 1.0
    while True:
        threshold_bits = mix_bits(state)
        state = mix_bits(threshold_bits)
        threshold *= _convert_to_uniform(threshold_bits) ** (1 / _RESERVOIR_SIZE)
        position += 1 + np.floor(np.log(_convert_to_uniform(state)) / np.log1p(-threshold))
        if position >= count:
            return
        reservoir[mix_bits(~state) % np.uint64(_RESERVOIR_SIZE)] = position


@compile_inline_kernel
def _convert_to_uniform(bits: np.uint64) -> float:
    """Return a number in (0, 1) from 64 random `bits`."""
    return (float(bits >> np.uint64(12)) + 0.5) * 2.0**-52
