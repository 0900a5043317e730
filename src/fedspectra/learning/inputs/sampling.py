"""Samples the transfers of a batch of nodes, and merges them into one edge per partner."""

from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, Float64Array, UInt32Array, UInt64Array
from fedspectra.graph.index.content_sample import AdjacencyTables, sample_by_content
from fedspectra.graph.index.ranking import NO_ROW, find_displaced
from fedspectra.graph.transfers import Column, Direction, Neighborhoods
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel, view_read_only
from fedspectra.kernels.gather import gather_rows
from fedspectra.kernels.simd import (
    Vector,
    count_true_lanes,
    find_true_lane,
    load_like,
    reduce_sum,
    store,
    where,
)
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.inputs.selection import (
    FANOUT,
    SHORT_LANE_COUNT,
    get_lane_indices,
    get_short_lane_indices,
    load,
)
from fedspectra.learning.inputs.transfer_codes import (
    COLUMNS,
    TransferScale,
    encode_columns,
    encode_transfers,
    estimate_scale,
)

DIRECTIONS: tuple[Direction, ...] = ("outgoing", "incoming")
NO_NODE = 0xFFFFFFFF
_MIN_INT32 = -(2**31)
_CALIBRATION_ACCOUNT_COUNT = 1024
_CHUNK_NODE_COUNT, _CHUNK_HUB_COUNT = 1 << 12, 16
_MIN_HUB_DEGREE = 4096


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
    """For each sampled node, a transfer that is not stored but counts as one of the graph's."""

    partners: UInt32Array
    """[node, direction], or `NO_NODE` if the node gets no transfer in that direction."""
    partner_keys: UInt64Array
    """[node, direction]."""
    amounts: Float32Array
    """NaN if the graph has no such column, like `timestamps`."""
    timestamps: Float64Array


NO_ADDITIONS = Additions(
    np.empty((0, 2), np.uint32), np.empty((0, 2), np.uint64), np.empty(0, np.float32), np.empty(0)
)


def estimate_transfer_scale(graph: Graph, cutoff: float | None = None) -> TransferScale:
    """Return the scale of the transfers of `graph` whose timestamp is not after `cutoff`."""
    nodes = graph.account_nodes[:: max(graph.account_count // _CALIBRATION_ACCOUNT_COUNT, 1)]
    sampler = TransferSampler(graph, estimate_scale([graph.slice_transfers(0, 0)]), cutoff)
    return estimate_scale([sampler.select_transfers(nodes, each).transfers for each in DIRECTIONS])


class TransferSampler:
    """Samples one graph version. A node's sample depends only on the content of its transfers.

    It encodes transfers relative to `scale`, and ignores those whose timestamp is after `cutoff`.
    """

    def __init__(self, graph: Graph, scale: TransferScale, cutoff: float | None = None) -> None:
        self.graph, self.scale, self.cutoff = graph, scale, cutoff

    @cached_property
    def _adjacencies(self) -> dict[Direction, AdjacencyTables]:
        graph = self.graph
        if self.cutoff is None:
            return {each: graph.get_adjacency_tables(each) for each in DIRECTIONS}
        return {each: graph.create_adjacency_tables(each) for each in DIRECTIONS}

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

    def sample_hubs(self) -> None:
        """Fill the caches of the nodes whose first sample may read thousands of rows."""
        for direction, degrees in zip(
            DIRECTIONS, (self.graph.out_degree, self.graph.in_degree), strict=True
        ):
            hubs = np.flatnonzero(degrees >= _MIN_HUB_DEGREE).astype(np.uint32)
            self._sample_rows(hubs, direction, _CHUNK_HUB_COUNT)

    def sample_transfers(self, nodes: UInt32Array) -> TransferSample:
        """Return the sampled transfers of `nodes`."""
        outgoing, incoming = (self.select_transfers(nodes, each) for each in DIRECTIONS)
        sample = TransferSample(
            np.column_stack([outgoing.offsets, incoming.offsets + len(outgoing.transfers)]),
            encode_transfers([outgoing.transfers, incoming.transfers], self.scale),
            np.concatenate([outgoing.transfers.dst, incoming.transfers.src]),
        )
        sort_by_time(sample, view_read_only(self.graph.node_keys))
        return sample

    def select_transfers(self, nodes: UInt32Array, direction: Direction) -> Neighborhoods:
        """Return the sampled transfers of `nodes` in one `direction`, unencoded and unsorted."""
        graph, nodes = self.graph, np.require(nodes, np.uint32, ["C", "W"])
        counts, rows = self._sample_rows(nodes, direction, _CHUNK_NODE_COUNT)
        offsets, owners = np.append(0, counts.cumsum()), nodes.repeat(counts)
        if self.cutoff is None or not graph.has_column("timestamp"):
            return Neighborhoods(offsets, graph.read_owned_rows(rows, owners, direction, COLUMNS))
        is_row = rows != NO_ROW
        transfers = graph.read_owned_rows(rows * is_row, owners, direction, COLUMNS)
        assert transfers.timestamp is not None
        indices = np.flatnonzero(is_row & ~(transfers.timestamp > self.cutoff))
        return Neighborhoods(indices.searchsorted(offsets), transfers.select_rows(indices))

    def _sample_rows(
        self, nodes: UInt32Array, direction: Direction, chunk_size: int
    ) -> tuple[NDArray[np.int64], UInt32Array]:
        """Return the rows of `sample_by_content`, after the number of them for each of `nodes`."""
        tables = self._adjacencies[direction], view_read_only(self.graph.node_keys)
        cutoff = np.inf if self.cutoff is None else float(self.cutoff)

        def sample_chunk(start: int, stop: int) -> tuple[NDArray[np.int64], UInt32Array]:
            offsets, rows = sample_by_content(nodes[start:stop], *tables, cutoff)
            return np.diff(offsets), rows

        chunks = run_in_parallel(sample_chunk, len(nodes) or 1, chunk_size=chunk_size)
        counts, rows = map(np.concatenate, zip(*chunks, strict=True))
        return counts, rows


def sort_distinct(*arrays: UInt32Array) -> UInt32Array:
    """Return the union of `arrays`, ascending. `np.unique` hashes, which is slower here."""
    nodes = np.sort(np.concatenate(arrays))
    return nodes[np.diff(nodes, prepend=-1) > 0]


@compile_kernel
def sample_nodes(
    tables: TransferTables, nodes: UInt32Array, additions: Additions
) -> TransferSample:
    """Return what `TransferSampler.sample_transfers` does without a cutoff, in one kernel.

    `nodes` may repeat, and one that the graph lacks has no stored transfer.
    """
    offsets, end = np.empty((len(nodes) + 1, 2), np.int64), 0
    codes = np.empty(2 * FANOUT * len(nodes), np.uint32)
    partners = np.empty_like(codes)
    for side in range(2):
        bounds, rows = sample_by_content(nodes, tables.adjacencies[side], tables.node_keys, np.inf)
        if len(additions.partners):
            bounds, rows, targets = _reserve_additions(bounds, rows, additions.partners[:, side])
        amounts, times = np.full(len(rows), np.nan, np.float32), np.full(len(rows), np.nan)
        others = partners[end : end + len(rows)]
        gather_rows(rows, tables.partners[side][0], tables.partners[side][1], others)
        gather_rows(rows, tables.amounts[0], tables.amounts[1], amounts)
        gather_rows(rows, tables.timestamps[0], tables.timestamps[1], times)
        for index in range(len(additions.partners)):
            if additions.partners[index, side] == NO_NODE:
                continue
            target, amount, time = (
                targets[index],
                additions.amounts[index],
                additions.timestamps[index],
            )
            if target == bounds[index + 1]:
                own = slice(bounds[index], target)
                target = bounds[index] + find_displaced(
                    tables.node_keys[nodes[index]],
                    np.append(tables.node_keys[others[own]], additions.partner_keys[index, side]),
                    np.append(amounts[own], amount),
                    np.append(times[own], time),
                )
            if target < bounds[index + 1]:
                others[target] = additions.partners[index, side]
                amounts[target], times[target] = amount, time
        encode_columns(amounts, times, tables.scale, codes[end:])
        for index, bound in enumerate(bounds):
            offsets[index, side] = end + bound
        end += len(rows)
    sample = TransferSample(offsets, codes[:end], partners[:end])
    sort_by_time(sample, tables.node_keys)
    return sample


@compile_kernel
def _reserve_additions(
    offsets: NDArray[np.int64], rows: UInt32Array, partners: UInt32Array
) -> tuple[NDArray[np.int64], UInt32Array, NDArray[np.int64]]:
    """Append row 0 to each sample that has one of `partners` and is not full.

    Return the new offsets and rows, and where each node's stored rows end in those.
    """
    bounds, ends = np.zeros_like(offsets), np.empty(len(partners), np.int64)
    extended = np.zeros(len(rows) + len(partners), np.uint32)
    for index, partner in enumerate(partners):
        count = offsets[index + 1] - offsets[index]
        store(extended, bounds[index], load(rows, offsets[index], count), count)
        ends[index] = bounds[index] + count
        bounds[index + 1] = ends[index] + (partner != NO_NODE and count < FANOUT)
    return bounds, extended[: bounds[-1]], ends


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
def sort_by_time(sample: TransferSample, node_keys: UInt64Array) -> None:
    """Sort each segment by time, then by amount, then by the partner's key.

    A partner beyond `node_keys` is last. Files are usually in time order already.
    """
    lanes, keys = get_lane_indices(), np.zeros(FANOUT, np.uint32)
    for segment in range(2 * len(sample.offsets) - 2):
        start, count = get_transfer_range(sample, segment)
        codes = load(sample.codes, start, count) + _MIN_INT32  # Vectors compare as signed.
        next_codes = load(sample.codes, start + 1, count - 1) + _MIN_INT32
        if count_true_lanes((next_codes <= codes) & (lanes < count - 1)) == 0:
            continue
        partners, is_used = load(sample.partners, start, count), lanes < count
        for lane in range(count):
            keys[lane] = count_true_lanes((codes < codes[lane]) & is_used)
        ranks = load(keys, 0)
        if reduce_sum(where(is_used, ranks, 0)) < count * (count - 1) // 2:  # Codes are equal.
            for lane in range(count):
                partner = sample.partners[start + lane]
                key = node_keys[partner] if partner < len(node_keys) else ~np.uint64(0)
                keys[lane] = np.int64(keys[lane]) << 26 | np.int64(key >> np.uint64(38))
            ranks = load(keys, 0)
            for lane in range(count):
                is_before = (ranks < ranks[lane]) | ((ranks == ranks[lane]) & (lanes < lane))
                keys[lane] = count_true_lanes(is_before & is_used)
        for lane in range(count):
            sample.codes[start + keys[lane]] = codes[lane] - _MIN_INT32
            sample.partners[start + keys[lane]] = partners[lane]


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
