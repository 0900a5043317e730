"""Samples the transfers of a batch of nodes, and merges them into one edge per partner."""

from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Float64Array, UInt32Array, UInt64Array
from fedspectra.graph.index.adjacency import AdjacencyTables
from fedspectra.graph.index.newest import find_newest
from fedspectra.graph.index.selection import convert_positions, find_ranges, sum_ranges
from fedspectra.graph.transfers import Column, Direction, Neighborhoods
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel, view_read_only
from fedspectra.kernels.gather import gather_rows
from fedspectra.kernels.simd import Vector, count_true_lanes, find_true_lane, load_like
from fedspectra.learning.inputs.cutoff import select_transfers_until
from fedspectra.learning.inputs.selection import (
    FANOUT,
    SHORT_LANE_COUNT,
    get_lane_indices,
    get_short_lane_indices,
    load,
    replace_positions,
    select_positions,
    select_transfers,
)
from fedspectra.learning.inputs.transfer_codes import (
    AMOUNT_BIT_COUNT,
    COLUMNS,
    TransferScale,
    encode_columns,
    encode_transfers,
    estimate_scale,
)

DIRECTIONS: tuple[Direction, ...] = ("outgoing", "incoming")
NO_NODE = 0xFFFFFFFF
_CALIBRATION_ACCOUNT_COUNT = 1024


class TransferSample(NamedTuple):
    """At most `FANOUT` transfers of each node in each direction, in time order."""

    offsets: NDArray[np.int64]
    """[node + 1, direction]: a node's transfers end where those of the next node start."""
    codes: NDArray[np.uint32]
    partners: UInt32Array


class Edges(NamedTuple):
    """The distinct partners of a sample, in the order of their first transfer."""

    offsets: NDArray[np.int64]
    """Segment `2 * i` has the payees of the i-th node, and segment `2 * i + 1` its payers."""
    partners: UInt32Array


class TransferTables(NamedTuple):
    """What `sample_nodes` reads of a graph. A column is a `Graph.get_column_pair`, or empty."""

    adjacencies: tuple[AdjacencyTables, AdjacencyTables]
    partners: tuple[tuple[UInt32Array, UInt32Array], tuple[UInt32Array, UInt32Array]]
    amounts: tuple[Float32Array, Float32Array]
    timestamps: tuple[Float64Array, Float64Array]
    node_keys: UInt64Array
    scale: TransferScale


class Additions(NamedTuple):
    """For each sampled node, a transfer that is not stored and counts as the graph's last row."""

    partners: UInt32Array
    """[node, direction], or `NO_NODE` if the node gets no transfer in that direction."""
    amounts: Float32Array
    """NaN if the graph has no such column, like `timestamps`."""
    timestamps: Float64Array


NO_ADDITIONS = Additions(np.empty((0, 2), np.uint32), np.empty(0, np.float32), np.empty(0))


def estimate_transfer_scale(graph: Graph, cutoff: float | None = None) -> TransferScale:
    """Return the scale of the transfers of `graph` whose timestamp is not after `cutoff`."""
    nodes = graph.account_nodes[:: max(graph.account_count // _CALIBRATION_ACCOUNT_COUNT, 1)]
    samples = []
    for direction in DIRECTIONS:
        transfers = graph.sample_transfers(nodes, direction, FANOUT, 0, COLUMNS).transfers
        if cutoff is not None and transfers.timestamp is not None:
            transfers = transfers.select_rows(~(transfers.timestamp > cutoff))
        samples.append(transfers)
    return estimate_scale(samples)


class TransferSampler:
    """Samples one graph version. A node's sample depends on the seed, and not on its batch.

    It encodes transfers relative to `scale`, and ignores those whose timestamp is after `cutoff`.
    """

    def __init__(self, graph: Graph, scale: TransferScale, cutoff: float | None = None) -> None:
        self.graph, self.scale, self.cutoff = graph, scale, cutoff

    @cached_property
    def tables(self) -> TransferTables:
        """The argument of `sample_nodes`, which ignores `cutoff`. Keep `graph` alive with it."""
        graph = self.graph

        def get_pair(name: Column, empty: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
            return graph.get_column_pair(name) if graph.has_column(name) else (empty, empty)

        return TransferTables(
            (graph.get_adjacency_tables("outgoing"), graph.get_adjacency_tables("incoming")),
            (graph.get_column_pair("dst"), graph.get_column_pair("src")),
            get_pair("amount", NO_ADDITIONS.amounts),
            get_pair("timestamp", NO_ADDITIONS.timestamps),
            view_read_only(graph.node_keys),
            TransferScale(*map(float, self.scale)),
        )

    def sample_transfers(self, nodes: UInt32Array, seed: int) -> TransferSample:
        """Return the sampled transfers of `nodes`."""
        outgoing, incoming = (self.select_transfers(nodes, each, seed) for each in DIRECTIONS)
        sample = TransferSample(
            np.column_stack([outgoing.offsets, incoming.offsets + len(outgoing.transfers)]),
            encode_transfers([outgoing.transfers, incoming.transfers], self.scale),
            np.concatenate([outgoing.transfers.dst, incoming.transfers.src]),
        )
        sort_by_time(sample)
        return sample

    def select_transfers(
        self, nodes: UInt32Array, direction: Direction, seed: int
    ) -> Neighborhoods:
        """Return the sampled transfers of `nodes` in one `direction`, unencoded."""
        if self.cutoff is None:
            return select_transfers(self.graph, nodes, direction, seed)
        return select_transfers_until(self.graph, nodes, direction, seed, self.cutoff)


def sort_distinct(*arrays: UInt32Array) -> UInt32Array:
    """Return the union of `arrays`, ascending. `np.unique` hashes, which is slower here."""
    nodes = np.sort(np.concatenate(arrays))
    return nodes[np.diff(nodes, prepend=-1) > 0]


@compile_kernel
def sample_nodes(
    tables: TransferTables, nodes: UInt32Array, seed: int, additions: Additions
) -> TransferSample:
    """Return what `TransferSampler.sample_transfers` does without a cutoff, in one kernel.

    `nodes` may repeat, and one that the graph lacks has no stored transfer.
    """
    offsets, end = np.empty((len(nodes) + 1, 2), np.int64), 0
    codes = np.empty(2 * FANOUT * len(nodes), np.uint32)
    partners, keys = np.empty_like(codes), np.zeros(len(nodes), np.uint64)
    degrees, hubs = np.empty(len(nodes), np.uint32), np.empty(len(nodes), np.int64)
    for side in range(2):
        segments, removal, scan_cache = tables.adjacencies[side]
        ranges, removed_ranges = find_ranges(nodes, segments), find_ranges(nodes, removal)
        stored_degrees = sum_ranges(ranges, removed_ranges)
        hub_count = 0
        for index, node in enumerate(nodes):
            is_added = len(additions.partners) > 0 and additions.partners[index, side] != NO_NODE
            degrees[index] = stored_degrees[index] + is_added
            if degrees[index] > FANOUT:
                keys[index], hubs[hub_count] = tables.node_keys[node], index
                hub_count += 1
        bounds, positions = select_positions(degrees, keys, seed)
        if hub_count:
            newest = find_newest(nodes[hubs[:hub_count]], segments, removal, scan_cache)
            for rank, hub in enumerate(hubs[:hub_count]):
                is_added = degrees[hub] > stored_degrees[hub]
                if is_added and additions.timestamps[hub] >= newest.times[rank, -1]:
                    newest.positions[rank, -1] = -1
            replace_positions(bounds[hubs[:hub_count]], newest, positions)
        stored_bounds, count = bounds.copy(), len(positions)
        for index in range(len(additions.partners)):  # Removes the positions of the additions.
            size = bounds[index + 1] - bounds[index] - (degrees[index] - stored_degrees[index])
            stored_bounds[index + 1] = stored_bounds[index] + size
            for lane in range(size):
                positions[stored_bounds[index] + lane] = positions[bounds[index] + lane]
        rows = positions[: stored_bounds[-1]]
        convert_positions(stored_bounds, ranges, removed_ranges, segments, removal, rows)
        amounts, times = np.full(count, np.nan, np.float32), np.full(count, np.nan)
        others = partners[end : end + count]
        gather_rows(rows, tables.partners[side][0], tables.partners[side][1], others)
        gather_rows(rows, tables.amounts[0], tables.amounts[1], amounts)
        gather_rows(rows, tables.timestamps[0], tables.timestamps[1], times)
        for index in range(len(additions.partners) - 1, -1, -1):  # Inserts the additions.
            for target in range(bounds[index + 1] - 1, bounds[index] - 1, -1):
                source = target - bounds[index] + stored_bounds[index]
                if source < stored_bounds[index + 1]:
                    others[target], amounts[target] = others[source], amounts[source]
                    times[target] = times[source]
                else:
                    others[target] = additions.partners[index, side]
                    amounts[target] = additions.amounts[index]
                    times[target] = additions.timestamps[index]
        encode_columns(amounts, times, tables.scale, codes[end:])
        for index, bound in enumerate(bounds):
            offsets[index, side] = end + bound
        end += count
    sample = TransferSample(offsets, codes[:end], partners[:end])
    sort_by_time(sample)
    return sample


@compile_kernel
def slice_sample(sample: TransferSample, start: int, stop: int) -> TransferSample:
    """Return the sample of the nodes from index `start` to `stop`."""
    return TransferSample(sample.offsets[start : stop + 1], sample.codes, sample.partners)


@compile_inline_kernel
def get_transfer_range(sample: TransferSample, segment: int) -> tuple[int, int]:
    """Return the start and the number of the transfers of `segment`, numbered as in `Edges`."""
    start = sample.offsets[segment >> 1, segment & 1]
    return start, sample.offsets[(segment >> 1) + 1, segment & 1] - start


@compile_kernel
def sort_by_time(sample: TransferSample) -> None:
    """Sort each segment, stably. Files are usually in time order already."""
    for segment in range(2 * len(sample.offsets) - 2):
        start, count = get_transfer_range(sample, segment)
        codes = load(sample.codes, start, count)
        times = codes >> AMOUNT_BIT_COUNT
        next_times = load(sample.codes, start + 1, count - 1) >> AMOUNT_BIT_COUNT
        if count_true_lanes((next_times < times) & (get_lane_indices() < count - 1)):
            partners = load(sample.partners, start, count)
            keys = times * FANOUT + get_lane_indices()
            for lane in range(count):
                rank = count_true_lanes((keys < keys[lane]) & (get_lane_indices() < count))
                sample.codes[start + rank] = codes[lane]
                sample.partners[start + rank] = partners[lane]


@compile_kernel
def merge_partners(sample: TransferSample) -> Edges:
    """Return the edges of `sample`."""
    offsets = np.empty(2 * len(sample.offsets) - 1, np.int64)
    first, last = sample.offsets[0], sample.offsets[-1]
    distinct = np.empty(last[0] - first[0] + last[1] - first[1], np.uint32)
    offsets[0] = edge_count = 0
    for segment in range(len(offsets) - 1):
        start, count = get_transfer_range(sample, segment)
        if count > SHORT_LANE_COUNT:
            edge_count = _append_distinct(
                sample, start, count, get_lane_indices(), distinct, edge_count
            )
        else:
            edge_count = _append_distinct(
                sample, start, count, get_short_lane_indices(), distinct, edge_count
            )
        offsets[segment + 1] = edge_count
    return Edges(offsets, distinct[:edge_count])


@compile_inline_kernel
def _append_distinct(
    sample: TransferSample, start: int, count: int, lanes: Vector, distinct: UInt32Array, end: int
) -> int:
    """Write the distinct partners of `count` transfers to `distinct[end:]`; return the new end."""
    partners = load_like(sample.partners, np.uint64(start), count, lanes)
    for lane in range(count):
        distinct[np.uint64(end)] = partner = sample.partners[np.uint64(start + lane)]
        end += find_true_lane(partners == partner) == lane
    return end
