"""Simulates an ingest fault in sampled transfers, at a cost that depends only on the sample.

A drop or a uniform phantom is decided by a hash of the transfer, so both of its endpoints see it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array, Int64Array, UInt32Array, UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel, view_read_only
from fedspectra.kernels.hashing import mix_bits
from fedspectra.learning.inputs.sampling import TransferSample, TransferSampler, sort_by_time
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.inputs.transfer_codes import COLUMNS, encode_transfers, get_first_code

_POOL_ROW_COUNT = 1 << 13
_SHIFT_COUNT = 64
"""The most uniform phantoms per node and direction."""


class FaultRates(NamedTuple):
    """The affected transfers per true transfer."""

    drop: float = 0.0
    join_phantom: float = 0.0
    """Phantoms that pair the endpoints of two transfers, so that a busy node gets more."""
    uniform_phantom: float = 0.0
    """Phantoms between uniformly random nodes."""


class FaultSimulation(NamedTuple):
    """One draw of a fault in one graph version."""

    rates: FaultRates
    seed: np.uint64
    code_range: tuple[int, int]
    """The codes of the transfers in the fault's period."""
    account_rows: NDArray[np.int32]
    node_keys: UInt64Array
    degrees: tuple[UInt32Array, UInt32Array]
    pool: UInt32Array
    """[direction, transfer, (code, partner)]: transfers of the period, those of accounts first."""
    account_pool_sizes: Int64Array
    shifts: Int64Array
    """A uniform phantom leads from node `i` to node `i + shift`, modulo the node count."""
    shift_probabilities: Float64Array
    """[the sender is external, the receiver is external]: that such a phantom exists."""
    uniform_phantoms_per_node: float


def draw_simulation(
    graph: Graph,
    sampler: TransferSampler,
    rates: FaultRates,
    seed: int,
    period: tuple[float, float],
) -> FaultSimulation:
    """Return a fault with `rates` during `period`, where the window of `sampler` is 0 to 1."""
    generator = np.random.default_rng(seed)
    rows = generator.choice(graph.row_count, min(graph.row_count, _POOL_ROW_COUNT), replace=False)
    transfers = graph.read_transfers(np.sort(rows), COLUMNS)
    codes, (start, stop) = encode_transfers([transfers], sampler.scale), map(get_first_code, period)
    is_inside = (codes >= start) & (codes < stop)
    if sampler.cutoff is not None and transfers.timestamp is not None:
        is_inside &= ~(transfers.timestamp > sampler.cutoff)
    codes, endpoints = codes[is_inside], np.stack([transfers.src, transfers.dst])[:, is_inside]
    is_external = graph.account_rows[endpoints] < 0
    order = is_external.argsort(axis=1, kind="stable")
    row_counts = np.bincount(2 * is_external[0] + is_external[1], minlength=4).reshape(2, 2)
    phantom_counts = rates.uniform_phantom * row_counts * graph.row_count / max(len(rows), 1)
    node_counts = np.array([graph.account_count, graph.node_count - graph.account_count]) + 1e-9
    return FaultSimulation(
        FaultRates(*map(float, rates)),
        generator.integers(2**64, dtype=np.uint64),
        (start, stop),
        graph.account_rows,
        view_read_only(graph.node_keys),
        (graph.out_degree, graph.in_degree),
        np.stack([codes[order], np.take_along_axis(endpoints[::-1], order, 1)], axis=2),
        np.sum(~is_external, axis=1),
        generator.integers(max(graph.node_count, 1), size=_SHIFT_COUNT),
        phantom_counts * graph.node_count / (_SHIFT_COUNT * np.outer(node_counts, node_counts)),
        float(phantom_counts.sum() / node_counts.sum()),
    )


@compile_kernel
def simulate_fault(
    fault: FaultSimulation, nodes: UInt32Array, sample: TransferSample
) -> TransferSample:
    """Return `sample`, which was drawn for `nodes`, as it would be with `fault`."""
    offsets, end = np.empty_like(sample.offsets), 0
    records = np.empty((2, 2 * FANOUT * (len(nodes) + 1) + _SHIFT_COUNT), np.uint32)
    for direction in range(2):
        offsets[0, direction] = end
        for index, node in enumerate(nodes):
            real = slice(sample.offsets[index, direction], sample.offsets[index + 1, direction])
            stop = _write_transfers(
                fault, node, direction, sample.codes[real], sample.partners[real], records, end
            )
            stop = _write_uniform_phantoms(fault, node, direction, records, stop)
            # Reservoir sampling keeps a uniform sample of at most `FANOUT` transfers.
            for count in range(FANOUT, stop - end):
                slot = int(_draw_share(fault.seed, node, -count) * (count + 1))
                if slot < FANOUT:
                    records[:, end + slot] = records[0, end + count], records[1, end + count]
            offsets[index + 1, direction] = end = min(stop, end + FANOUT)
    faulty = TransferSample(offsets, records[0, :end], records[1, :end])
    sort_by_time(faulty, fault.node_keys)
    return faulty


@compile_kernel
def _write_transfers(
    fault: FaultSimulation,
    node: int,
    direction: int,
    codes: UInt32Array,
    partners: UInt32Array,
    records: UInt32Array,
    end: int,
) -> int:
    """Append the kept transfers of `node` and its join phantoms to `records[:, :end]`.

    `records` has a row of codes and a row of partners. Return the new `end`.
    """
    pool, size = fault.pool[direction], fault.account_pool_sizes[direction]
    pool = pool[:size] if fault.account_rows[node] >= 0 else pool[size:]
    for code, partner in zip(codes, partners):  # noqa: B905 (Numba has no `strict`)
        is_inside = fault.code_range[0] <= code < fault.code_range[1]
        if not is_inside or _draw_share(fault.seed, code, node + partner) >= fault.rates.drop:
            records[0, end], records[1, end], end = code, partner, end + 1
        share = _draw_share(~fault.seed, code + partner, 2 * node + direction)
        if is_inside and len(pool) and share < fault.rates.join_phantom:
            phantom = pool[int(share / fault.rates.join_phantom * len(pool))]
            records[0, end], records[1, end], end = phantom[0], phantom[1], end + 1
    return end


@compile_kernel
def _write_uniform_phantoms(
    fault: FaultSimulation, node: int, direction: int, records: UInt32Array, end: int
) -> int:
    """Append the uniform phantoms of `node` to `records[:, :end]`, and return the new `end`."""
    codes, account_rows = fault.pool[0, :, 0], fault.account_rows
    # Only a part of a hub's transfers is sampled, and so only that part of its phantoms.
    factor = max(fault.degrees[direction][node] / FANOUT, 1)
    for index in range(_SHIFT_COUNT * (fault.rates.uniform_phantom > 0)):
        partner = (node + (1 - 2 * direction) * fault.shifts[index]) % len(account_rows)
        sender, receiver = (partner, node + 0) if direction else (node + 0, partner)
        probability = fault.shift_probabilities[
            int(account_rows[sender] < 0), int(account_rows[receiver] < 0)
        ]
        share = _draw_share(fault.seed, sender, index)
        if share * factor < probability:
            code = codes[int(share / probability * len(codes))]
            records[0, end], records[1, end], end = code, partner, end + 1
    return end


@compile_inline_kernel
def _draw_share(seed: np.uint64, first_key: int, second_key: int) -> float:
    """Return a uniform number in [0, 1) that depends only on the arguments."""
    bits = mix_bits(mix_bits(seed + np.uint64(first_key)) + np.uint64(second_key))
    return float(bits >> np.uint64(12)) * 2.0**-52
