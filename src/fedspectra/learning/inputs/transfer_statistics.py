"""Statistics of a transfer sample, per node and per edge, scaled to about unit range.

A vector holds the transfers or the edges of one segment. Comparing it with one transfer at a time
needs no branch that depends on the data.
"""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array
from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.simd import Vector, broadcast_like, load_like, store, where
from fedspectra.learning.inputs.approximations import approximate_log2, encode_count
from fedspectra.learning.inputs.sampling import Edges, TransferSample, get_transfer_range
from fedspectra.learning.inputs.selection import (
    FANOUT,
    SHORT_LANE_COUNT,
    get_lane_indices,
    get_short_lane_indices,
)
from fedspectra.learning.inputs.transfer_codes import AMOUNT_BIT_COUNT, decode_amounts, decode_times

SEGMENT_STATISTIC_COUNT = 25
NODE_STATISTIC_COUNT = 2 * SEGMENT_STATISTIC_COUNT
EDGE_STATISTIC_COUNT = 12
DEGREE_COLUMN, PARTNER_COLUMN = 0, 6
"""Among a segment's statistics, the node's degree and the first of four about its partners."""
_AMOUNT_SCALE = np.float32(0.4)
_BURST_DURATION = np.float32(0.03)


class _Transfers(NamedTuple):
    """One lane per transfer of a segment. The three proximities are 0 in the other lanes.

    The counterpart of an outgoing transfer is the latest incoming one before it, and conversely:
    together they show pass-through.
    """

    amounts: Vector
    times: Vector
    gaps: Vector
    """The proximity in time to the nearest transfer of the same direction."""
    delays: Vector
    """The proximity in time to the counterpart."""
    matches: Vector
    """The proximity in amount to the counterpart."""


@compile_inline_kernel
def _encode_proximity(distance: Vector) -> Vector:
    """Return a logarithmic scale that is 0 from `distance` 1 upward and 2 at `distance` 0."""
    return simd.minimum(approximate_log2(simd.absolute(distance) + 2.0**-12), 0) * (-1 / 6)


@compile_inline_kernel
def _compare_transfers(
    sample: TransferSample, segment: int, partners: Vector, lanes: Vector
) -> tuple[_Transfers, Vector]:
    """Return the transfers of a non-empty `segment`, and which `partners` are reciprocal."""
    start, count = get_transfer_range(sample, segment)
    codes = load_like(sample.codes, start, count, lanes)
    amounts, times = decode_amounts(codes), decode_times(codes)
    next_times = decode_times(load_like(sample.codes, start + 1, count - 1, lanes))
    previous_times = simd.shift_lanes(times, -2.0)
    gaps = simd.minimum(times - previous_times, where(lanes < count - 1, next_times - times, 1))

    # With time reversed for incoming transfers, the counterpart is the last one that is not later.
    other_start, other_count = get_transfer_range(sample, segment ^ 1)
    step = 1 - 2 * (segment & 1)
    index = other_start + (other_count - 1) * (segment & 1)
    ticks = (codes >> AMOUNT_BIT_COUNT) * step
    has_counterpart = (
        (ticks >= (sample.codes[index] >> AMOUNT_BIT_COUNT) * step) & (lanes < count)
        if other_count
        else lanes < 0
    )
    counterparts, is_reciprocal = broadcast_like(0, lanes), broadcast_like(0, lanes)
    for _ in range(other_count):
        code = sample.codes[np.uint64(index)]
        counterparts = where(ticks >= (code >> AMOUNT_BIT_COUNT) * step, code, counterparts)
        is_reciprocal = where(partners == sample.partners[np.uint64(index)], 1, is_reciprocal)
        index += step
    transfers = _Transfers(
        amounts * _AMOUNT_SCALE,
        times,
        where(lanes < count, _encode_proximity(gaps), 0),
        where(has_counterpart, _encode_proximity(times - decode_times(counterparts)), 0),
        where(
            has_counterpart, _encode_proximity((amounts - decode_amounts(counterparts)) * 0.25), 0
        ),
    )
    return transfers, is_reciprocal


@compile_inline_kernel
def _compute_moments(values: Vector, count: int, lanes: Vector) -> tuple[np.float32, np.float32]:
    """Return the mean and the standard deviation of the first `count` lanes."""
    is_used, share = lanes < count, np.float32(1) / np.float32(count)
    mean = simd.reduce_sum(where(is_used, values, 0)) * share
    deviations = where(is_used, values - mean, 0)
    return mean, np.sqrt(simd.reduce_sum(deviations * deviations) * share)


@compile_kernel
def summarize_nodes(sample: TransferSample, edges: Edges, output: Float32Array) -> None:
    """Write each node's statistics to the last `NODE_STATISTIC_COUNT` columns of zeroed `output`.

    The columns at `DEGREE_COLUMN` and `PARTNER_COLUMN` are left to `write_node_inputs`.
    """
    for segment in range(len(edges.offsets) - 1):
        _, count = get_transfer_range(sample, segment)
        if count > SHORT_LANE_COUNT:
            _summarize_segment(sample, edges, segment, get_lane_indices(), output)
        elif count:
            _summarize_segment(sample, edges, segment, get_short_lane_indices(), output)


@compile_inline_kernel
def _summarize_segment(
    sample: TransferSample, edges: Edges, segment: int, lanes: Vector, output: Float32Array
) -> None:
    start, count = get_transfer_range(sample, segment)
    one = np.float32(1)
    edge_count = edges.offsets[segment + 1] - edges.offsets[segment]
    partners = load_like(edges.partners, edges.offsets[segment], edge_count, lanes)
    transfers, is_reciprocal = _compare_transfers(sample, segment, partners, lanes)
    amounts, times, gaps, delays, matches = transfers
    repeat_counts, burst_sizes = broadcast_like(0, lanes), broadcast_like(0, lanes)
    for lane in range(count):
        index = np.uint64(start + lane)
        repeat_counts = where(partners == sample.partners[index], repeat_counts + 1, repeat_counts)
        is_in_burst = (lanes > lane) & (
            times <= decode_times(sample.codes[index]) + _BURST_DURATION
        )
        burst_sizes = where(is_in_burst, burst_sizes + 1, burst_sizes)

    is_transfer, is_edge = lanes < count, lanes < edge_count
    per_edge, per_transfer = one / np.float32(edge_count), one / np.float32(count)
    one_off_count = simd.count_true_lanes(is_edge & (repeat_counts == 1))
    reciprocal_count = simd.count_true_lanes(is_edge & (is_reciprocal == 1))
    mean_amount, amount_deviation = _compute_moments(amounts, count, lanes)
    mean_time, time_deviation = _compute_moments(times, count, lanes)
    statistics = (
        np.float32(0),
        encode_count(edge_count),
        np.float32(edge_count) * per_transfer,
        np.float32(one_off_count) * per_edge,
        np.float32(simd.reduce_max(where(is_edge, repeat_counts, 0))) * per_transfer,
        np.float32(reciprocal_count) * per_edge,
        np.float32(0),
        np.float32(0),
        np.float32(0),
        np.float32(0),
        mean_amount,
        amount_deviation,
        simd.reduce_min(where(is_transfer, amounts, mean_amount)),
        simd.reduce_max(where(is_transfer, amounts, mean_amount)),
        encode_count(one_off_count),
        simd.reduce_sum(matches) * per_transfer,
        simd.reduce_max(matches),
        np.float32(2) * mean_time - one,
        np.float32(4) * time_deviation,
        decode_times(sample.codes[start + count - 1]) - times[0],
        encode_count(simd.reduce_max(where(is_transfer, burst_sizes, 0))),
        simd.reduce_sum(gaps) * per_transfer,
        simd.reduce_max(gaps),
        simd.reduce_sum(delays) * per_transfer,
        simd.reduce_max(delays),
    )
    first_column = get_segment_column(output, segment)
    for column in range(SEGMENT_STATISTIC_COUNT):
        output[np.uint64(segment >> 1), np.uint64(first_column + column)] = statistics[column]


@compile_inline_kernel
def get_segment_column(output: Float32Array, segment: int) -> int:
    """Return the first column of the statistics of `segment`."""
    return int(output.shape[1] - (2 - (segment & 1)) * SEGMENT_STATISTIC_COUNT)


@compile_kernel
def summarize_edges(sample: TransferSample, edges: Edges, output: Float32Array) -> None:
    """Write the first `EDGE_STATISTIC_COUNT` rows of `output`, which has a column per edge.

    It overwrites up to `FANOUT` more columns.
    """
    values = np.empty((5, FANOUT), np.float32)
    for segment in range(len(edges.offsets) - 1):
        _, count = get_transfer_range(sample, segment)
        if count > SHORT_LANE_COUNT:
            _summarize_partners(sample, edges, segment, get_lane_indices(), values, output)
        elif count:
            _summarize_partners(sample, edges, segment, get_short_lane_indices(), values, output)


@compile_inline_kernel
def _summarize_partners(
    sample: TransferSample,
    edges: Edges,
    segment: int,
    lanes: Vector,
    values: Float32Array,
    output: Float32Array,
) -> None:
    start, count = get_transfer_range(sample, segment)
    edge = edges.offsets[segment]
    partners = load_like(edges.partners, edge, edges.offsets[segment + 1] - edge, lanes)
    transfers, is_reciprocal = _compare_transfers(sample, segment, partners, lanes)
    for field, vector in enumerate(transfers):
        store(values, (field, 0), vector)
    repeat_counts = amounts = gaps = delays = matches = broadcast_like(0.0, lanes)
    max_amounts = last_times = broadcast_like(-np.inf, lanes)
    first_times = broadcast_like(np.inf, lanes)
    for lane in range(count):
        is_own = partners == sample.partners[np.uint64(start + lane)]
        amount, time = values[0, lane], values[1, lane]
        repeat_counts = where(is_own, repeat_counts + 1, repeat_counts)
        max_amounts = where(is_own, simd.maximum(max_amounts, amount), max_amounts)
        first_times = where(is_own, simd.minimum(first_times, time), first_times)
        last_times = where(is_own, time, last_times)
        amounts = where(is_own, amounts + amount, amounts)
        gaps = where(is_own, gaps + values[2, lane], gaps)
        delays = where(is_own, delays + values[3, lane], delays)
        matches = where(is_own, matches + values[4, lane], matches)
    shares = 1 / repeat_counts
    mean_amount, _ = _compute_moments(transfers.amounts, count, lanes)
    statistics = (
        max_amounts,
        2 * first_times - 1,
        last_times - first_times,
        amounts * shares,
        gaps * shares,
        delays * shares,
        matches * shares,
        simd.absolute(amounts * shares - mean_amount),
        encode_count(repeat_counts - 1),
        simd.to_float(repeat_counts == 1),
        simd.to_float(is_reciprocal),
        broadcast_like(1.0 - 2 * (segment & 1), lanes),
    )
    for row in range(EDGE_STATISTIC_COUNT):
        store(output, (row, edge), statistics[row])
