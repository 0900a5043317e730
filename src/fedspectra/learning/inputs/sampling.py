"""Samples the transfers of a batch of nodes, and merges them into one edge per partner."""

import copy
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.transfers import Direction, Neighborhoods
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.hashing import mix_bits
from fedspectra.kernels.memory import prefetch
from fedspectra.kernels.simd import (
    LANE_COUNT,
    count_bits,
    get_lane_indices,
    load,
    pack_mask,
)
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.inputs.cutoff import sample_until
from fedspectra.learning.inputs.transfer_codes import (
    AMOUNT_BIT_COUNT,
    COLUMNS,
    TransferRecords,
    encode_transfers,
    estimate_scale,
)
from fedspectra.learning.record_file import RecordFile

FANOUT = 32
"""Sampled transfers per node and direction. Trained models depend on this value."""
assert FANOUT <= LANE_COUNT, "the kernels hold the transfers of one direction in one vector"
DIRECTIONS: tuple[Direction, ...] = ("outgoing", "incoming")
_CALIBRATION_ACCOUNT_COUNT = 1024
_ESTIMATION_NODE_COUNT = 1 << 16
_PREFETCH_DISTANCE = 96
_TABLE_CHUNK_SIZE = 1 << 19
"""In rows. A chunk is a multiple of the huge page size, so the file is cached in huge pages."""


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


class TransferSampler:
    """Samples one graph version. A node's sample depends on the seed, and not on its batch.

    With a `cutoff`, it ignores the transfers whose timestamp is later.
    """

    def __init__(self, graph: Graph, cutoff: float | None = None) -> None:
        self._graph, self.cutoff = graph, cutoff
        self._table: TransferRecords | None = None
        nodes = graph.account_nodes[:: max(graph.account_count // _CALIBRATION_ACCOUNT_COUNT, 1)]
        self.scale = estimate_scale(
            [self._sample_direction(nodes, each, 0).transfers for each in DIRECTIONS]
        )

    def with_table(self, file: RecordFile) -> "TransferSampler":
        """Return a sampler for passes over all nodes, which first encodes all rows into `file`.

        That is skipped where it costs more than it saves: if hubs have most of the rows, so that
        few are sampled, or if a transfer has only its endpoints.
        """
        step = self._graph.node_count // _ESTIMATION_NODE_COUNT + 1
        degrees = np.stack([self._graph.out_degree[::step], self._graph.in_degree[::step]])
        sampled_count = step * int(np.minimum(degrees, FANOUT).sum())
        if sampled_count <= self._graph.row_count or set(COLUMNS).isdisjoint(self._graph.columns):
            return self

        def write_records(start: int, stop: int) -> None:
            if stop <= self._graph.snapshot_row_count:
                transfers = self._graph.slice_transfers(start, stop, COLUMNS)
            else:
                transfers = self._graph.read_transfers(np.arange(start, stop), COLUMNS)
            file.write_records(start, encode_transfers(transfers, self.scale))
            progress.add_items(stop - start)

        sampler, progress = (
            copy.copy(self),
            ProgressLog("Encoding transfers", self._graph.row_count),
        )
        run_in_parallel(write_records, self._graph.row_count, chunk_size=_TABLE_CHUNK_SIZE)
        sampler._table = file.map_records()
        return sampler

    def sample_transfers(
        self, nodes: UInt32Array, seed: int, phantom_rate: float
    ) -> TransferSample:
        """Return the transfers of `nodes`, with `phantom_rate` invented transfers per real one."""
        sample = _collect_sample(*(self._select_records(nodes, each, seed) for each in DIRECTIONS))
        if phantom_rate > 0:
            sample = _add_phantoms(sample, phantom_rate, seed)
        _sort_by_time(sample)
        return sample

    def _sample_direction(
        self, nodes: UInt32Array, direction: Direction, seed: int
    ) -> Neighborhoods:
        if self.cutoff is None:
            return self._graph.sample_transfers(nodes, direction, FANOUT, seed, COLUMNS)
        return sample_until(self._graph, nodes, direction, FANOUT, seed, self.cutoff)

    def _select_records(self, nodes: UInt32Array, direction: Direction, seed: int) -> "_Selection":
        if self._table is not None:
            return _Selection(*self._graph.sample_rows(nodes, direction, FANOUT, seed), self._table)
        found = self._sample_direction(nodes, direction, seed)
        records = encode_transfers(found.transfers, self.scale)
        owners = found.transfers.src if direction == "outgoing" else found.transfers.dst
        return _Selection(found.offsets, np.arange(len(records), dtype=np.uint32), owners, records)


def sort_distinct(*arrays: UInt32Array) -> UInt32Array:
    """Return the union of `arrays`, ascending. `np.unique` hashes, which is slower here."""
    nodes = np.sort(np.concatenate(arrays))
    return nodes[np.diff(nodes, prepend=-1) > 0]


class _Selection(NamedTuple):
    """The transfers `records[indices]` of one direction, and the sampled node of each."""

    offsets: NDArray[np.int64]
    indices: NDArray[np.uint32]
    owners: UInt32Array
    records: TransferRecords


@compile_kernel
def _collect_sample(outgoing: _Selection, incoming: _Selection) -> TransferSample:
    offsets = np.empty((len(outgoing.offsets), 2), np.int64)
    count, start = len(outgoing.indices) + len(incoming.indices), 0
    codes, partners = np.empty(count, np.uint32), np.empty(count, np.uint32)
    for direction, selection in enumerate((outgoing, incoming)):
        for index, offset in enumerate(selection.offsets):
            offsets[index, direction] = start + offset
        records = selection.records.reshape(-1).view(np.uint64)
        indices, owners = selection.indices, selection.owners
        own_codes, own_partners = codes[start:], partners[start:]
        for index in range(len(indices)):
            prefetch(records, indices[min(index + _PREFETCH_DISTANCE, len(indices) - 1)])
            record = records[indices[index]]
            own_codes[index], own_partners[index] = record, record >> np.uint64(32) ^ owners[index]
        start += len(indices)
    return TransferSample(offsets, codes, partners)


@compile_kernel
def _add_phantoms(sample: TransferSample, rate: float, seed: int) -> TransferSample:
    """Give each node copies of random transfers of the batch, which preserves their marginals."""
    offsets = np.empty_like(sample.offsets)
    codes, partners = (
        np.empty(2 * len(sample.codes), np.uint32),
        np.empty(2 * len(sample.codes), np.uint32),
    )
    state, end = mix_bits(np.uint64(seed)), 0
    for direction in range(2):
        real = sample.offsets[:, direction]
        offsets[0, direction] = end
        for node in range(len(real) - 1):
            count = 0
            for index in range(real[node], real[node + 1]):
                bits = mix_bits(state + np.uint64(index))
                copied = real[0] + (
                    np.int64(bits & np.uint64(0xFFFFFFFF)) * (real[-1] - real[0]) >> 32
                )
                for is_phantom in range(1 + (bits < rate * 2.0**64)):
                    # Reservoir sampling keeps a uniform sample of at most `FANOUT` transfers.
                    bits = mix_bits(bits)
                    slot = (
                        count
                        if count < FANOUT
                        else np.int64(bits >> np.uint64(32)) * (count + 1) >> 32
                    )
                    if slot < FANOUT:
                        codes[end + slot] = sample.codes[copied if is_phantom else index]
                        partners[end + slot] = sample.partners[copied if is_phantom else index]
                    count += 1
            end += min(count, FANOUT)
            offsets[node + 1, direction] = end
    return TransferSample(offsets, codes[:end], partners[:end])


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
def _sort_by_time(sample: TransferSample) -> None:
    """Sort each segment, stably. Files are usually in time order already."""
    for segment in range(2 * len(sample.offsets) - 2):
        start, count = get_transfer_range(sample, segment)
        codes = load(sample.codes, start, count)
        times = codes >> AMOUNT_BIT_COUNT
        next_times = load(sample.codes, start + 1, count - 1) >> AMOUNT_BIT_COUNT
        if pack_mask((next_times < times) & (get_lane_indices() < count - 1)):
            partners = load(sample.partners, start, count)
            keys = times * LANE_COUNT + get_lane_indices()
            for lane in range(count):
                rank = count_bits(pack_mask((keys < keys[lane]) & (get_lane_indices() < count)))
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
        partners = load(sample.partners, start, count)
        for lane in range(count):
            partner = sample.partners[np.uint64(start + lane)]
            distinct[np.uint64(edge_count)] = partner
            edge_count += pack_mask(partners == partner) & ((1 << lane) - 1) == 0
        offsets[segment + 1] = edge_count
    return Edges(offsets, distinct[:edge_count])
