"""Samples the transfers of a batch of nodes, and merges them into one edge per partner."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, mix_bits
from fedspectra.graph.transfers import Column, Direction
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.approximations import approximate_log2

FANOUT = 32
DIRECTIONS: tuple[Direction, ...] = ("outgoing", "incoming")
_COLUMNS: tuple[Column, ...] = ("amount", "timestamp")
_CALIBRATION_ACCOUNT_COUNT = 1024
_HASH_TABLE_SIZE = 512


class TransferSample(NamedTuple):
    """At most `FANOUT` transfers of each node in each direction.

    Segment `2 * i` holds the outgoing transfers of the i-th node and segment `2 * i + 1` its
    incoming ones, in time order. An edge is a distinct partner within a segment.
    """

    transfer_offsets: NDArray[np.int64]
    amounts: NDArray[np.float32]
    """log2 of the amount over the bank's median amount; 0 if missing."""
    times: NDArray[np.float32]
    """Position in the bank's time window, from 0 to 1; 0.5 if missing."""
    transfer_edges: NDArray[np.uint32]
    edge_offsets: NDArray[np.int64]
    partners: NDArray[np.uint32]
    repeat_counts: NDArray[np.uint8]
    is_reciprocal: NDArray[np.bool_]


NodeAttributes = NDArray[np.uint32]
"""[node, attribute]: the values that the statistics of a sample need."""
ACCOUNT_ROW, LABEL, DEGREES, ATTRIBUTE_COUNT = 0, 1, 2, 4
"""The account row and the label are int32, and -1 if absent. Each direction has a degree."""


class TransferSampler:
    """Samples one graph version. A node's sample depends on `seed`, and not on its batch."""

    def __init__(self, graph: Graph, seed: int) -> None:
        self._graph = graph
        self._seed = seed
        stride = max(graph.account_count // _CALIBRATION_ACCOUNT_COUNT, 1)
        batches = self._sample_directions(graph.account_nodes[::stride], seed=0)
        amounts = np.concatenate([batch.amounts for batch in batches])
        timestamps = np.concatenate([batch.timestamps for batch in batches])
        amounts = np.abs(amounts[np.isfinite(amounts) & (amounts != 0)])
        timestamps = timestamps[np.isfinite(timestamps)]
        self.median_amount = float(np.median(amounts)) if len(amounts) else 1.0
        # Quantiles, because one placeholder date such as 1970 would stretch the window.
        start, end = np.quantile(timestamps, [0.01, 0.99]) if len(timestamps) else (0.0, 0.0)
        self._window = (float(start), float(end - start) or 1.0)

    def read_batch(self, nodes: NDArray[np.uint32], phantom_rate: float) -> "SampledBatch":
        """Return the transfers of `nodes`, with `phantom_rate` invented transfers per real one.

        One large batch is faster than many small ones, and reads each page of the store once.
        """
        batches = self._sample_directions(nodes, self._seed)
        if phantom_rate > 0:
            batches = [_add_phantoms(batch, phantom_rate, self._seed) for batch in batches]
        return SampledBatch(batches, self.median_amount, self._window)

    def _sample_directions(self, nodes: NDArray[np.uint32], seed: int) -> list["_RawTransfers"]:
        batches = []
        for direction in DIRECTIONS:
            sample = self._graph.sample_transfers(
                np.ascontiguousarray(nodes), direction, FANOUT, seed, _COLUMNS
            )
            transfers = sample.transfers
            count = len(transfers)
            amounts, timestamps = transfers.amount, transfers.timestamp
            batches.append(
                _RawTransfers(
                    sample.offsets,
                    transfers.dst if direction == "outgoing" else transfers.src,
                    np.full(count, np.nan, np.float32) if amounts is None else amounts,
                    np.full(count, np.nan) if timestamps is None else timestamps,
                )
            )
        return batches


class _RawTransfers(NamedTuple):
    offsets: NDArray[np.int64]
    partners: NDArray[np.uint32]
    amounts: NDArray[np.float32]
    timestamps: NDArray[np.float64]


@dataclass(frozen=True)
class SampledBatch:
    """The sampled transfers of many nodes, as they were read."""

    directions: list[_RawTransfers]
    median_amount: float
    window: tuple[float, float]

    def create_sample(self, start: int, stop: int) -> TransferSample:
        """Return the sample of the nodes from index `start` to `stop`."""
        outgoing, incoming = (
            raw._replace(offsets=raw.offsets[start : stop + 1]) for raw in self.directions
        )
        offsets, partners, amounts, times = _interleave_directions(
            outgoing, incoming, self.median_amount, *self.window
        )
        return TransferSample(offsets, amounts, times, *_merge_partners(offsets, partners))


@compile_kernel
def _add_phantoms(raw: _RawTransfers, rate: float, seed: int) -> _RawTransfers:
    """Give each node copies of random transfers of the batch, which preserves their marginals."""
    count = len(raw.partners)
    offsets = np.zeros_like(raw.offsets)
    indices = np.empty(2 * count, np.int64)
    state = mix_bits(np.uint64(seed))
    end = 0
    for node_index in range(len(offsets) - 1):
        for index in range(raw.offsets[node_index], raw.offsets[node_index + 1]):
            bits = mix_bits(state + np.uint64(index))
            indices[end] = index
            indices[end + 1] = np.int64(bits & np.uint64(0xFFFFFFFF)) * count >> 32
            end += 2 if bits < rate * 2.0**64 else 1
        offsets[node_index + 1] = end
    indices = indices[:end]
    return _RawTransfers(
        offsets, raw.partners[indices], raw.amounts[indices], raw.timestamps[indices]
    )


@compile_kernel
def _interleave_directions(
    outgoing: _RawTransfers,
    incoming: _RawTransfers,
    median_amount: float,
    window_start: float,
    window_length: float,
) -> tuple[NDArray[np.int64], NDArray[np.uint32], NDArray[np.float32], NDArray[np.float32]]:
    offsets = np.zeros(2 * len(outgoing.offsets) - 1, np.int64)
    offsets[0::2] = outgoing.offsets + incoming.offsets
    offsets[1::2] = outgoing.offsets[1:] + incoming.offsets[:-1]
    offsets -= offsets[0]
    transfer_count = offsets[-1]
    partners = np.empty(transfer_count, np.uint32)
    amounts = np.empty(transfer_count, np.float32)
    times = np.empty(transfer_count, np.float32)
    for direction, raw in enumerate((outgoing, incoming)):
        for node_index in range(len(raw.offsets) - 1):
            start = end = offsets[2 * node_index + direction]
            for index in range(raw.offsets[node_index], raw.offsets[node_index + 1]):
                time = (raw.timestamps[index] - window_start) / window_length
                time = np.float32(min(max(time, -0.25), 1.25) if np.isfinite(time) else 0.5)
                ratio = abs(raw.amounts[index]) / median_amount
                ratio = min(max(ratio, 2.0**-12), 2.0**20) if np.isfinite(ratio) else 1.0
                # Insertion sort: files are usually in time order already.
                position = end
                while position > start and times[position - 1] > time:
                    times[position] = times[position - 1]
                    amounts[position] = amounts[position - 1]
                    partners[position] = partners[position - 1]
                    position -= 1
                times[position] = time
                amounts[position] = approximate_log2(ratio)
                partners[position] = raw.partners[index]
                end += 1
    return offsets, partners, amounts, times


@compile_kernel
def _merge_partners(
    offsets: NDArray[np.int64], transfer_partners: NDArray[np.uint32]
) -> tuple[
    NDArray[np.uint32], NDArray[np.int64], NDArray[np.uint32], NDArray[np.uint8], NDArray[np.bool_]
]:
    transfer_edges = np.empty(len(transfer_partners), np.uint32)
    edge_offsets = np.zeros(len(offsets), np.int64)
    partners = np.empty(len(transfer_partners), np.uint32)
    repeat_counts = np.zeros(len(transfer_partners), np.uint8)
    is_reciprocal = np.zeros(len(transfer_partners), np.bool_)
    # An entry below the current node's first edge is stale, so the table is never cleared.
    table = np.full(_HASH_TABLE_SIZE, -1, np.int64)
    edge_count = 0
    for segment in range(len(offsets) - 1):
        node_start = edge_offsets[segment - segment % 2]
        for index in range(offsets[segment], offsets[segment + 1]):
            partner = transfer_partners[index]
            slot = (np.int64(partner) * 0x61C88647 >> 16) & (_HASH_TABLE_SIZE - 1)
            while table[slot] >= node_start and partners[table[slot]] != partner:
                slot = (slot + 1) & (_HASH_TABLE_SIZE - 1)
            edge = table[slot]
            if edge < edge_offsets[segment]:
                if edge >= node_start:
                    is_reciprocal[edge] = is_reciprocal[edge_count] = True
                edge = table[slot] = edge_count
                partners[edge] = partner
                edge_count += 1
            transfer_edges[index] = edge
            repeat_counts[edge] += 1
        edge_offsets[segment + 1] = edge_count
    return (
        transfer_edges,
        edge_offsets,
        partners[:edge_count],
        repeat_counts[:edge_count],
        is_reciprocal[:edge_count],
    )
