"""Statistics of a transfer sample, per node and per edge, scaled to about unit range."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel
from fedspectra.learning.inputs.approximations import approximate_log2
from fedspectra.learning.inputs.sampling import ACCOUNT_ROW, DEGREES, NodeAttributes, TransferSample

_PARTNER_STATISTIC_COUNT = 10
_AMOUNT_STATISTIC_COUNT = 7
_TIME_STATISTIC_COUNT = 8
_SEGMENT_STATISTIC_COUNT = (
    _PARTNER_STATISTIC_COUNT + _AMOUNT_STATISTIC_COUNT + _TIME_STATISTIC_COUNT
)
NODE_STATISTIC_COUNT = 2 * _SEGMENT_STATISTIC_COUNT
EDGE_STATISTIC_COUNT = 12
_AMOUNT_SCALE = 0.4
_BURST_DURATION = 0.03

Floats = NDArray[np.float32]


@compile_kernel
def encode_count(count: float) -> float:
    """Return a logarithm of `count` that is 0 at 0 and 1 at 7."""
    return float(approximate_log2(1 + count)) * (1 / 3)


@compile_kernel
def _encode_proximity(distance: float) -> float:
    """Return a logarithmic scale that is 0 from `distance` 1 upward and 2 at `distance` 0."""
    return max(-float(approximate_log2(distance + 2.0**-12)), 0.0) * (1 / 6)


@compile_kernel
def compare_transfers(sample: TransferSample) -> Floats:
    """Return how each transfer relates to the node's other transfers, as [transfer, 3].

    The columns are its proximity in time to the nearest transfer of the same direction, and its
    proximity in time and in amount to its counterpart. The counterpart of an outgoing transfer
    is the latest incoming one before it, and conversely: together they show pass-through.
    """
    offsets, times, amounts = sample.transfer_offsets, sample.times, sample.amounts
    output = np.zeros((len(times), 3), np.float32)
    for segment in range(len(offsets) - 1):
        for index in range(offsets[segment] + 1, offsets[segment + 1]):
            proximity = _encode_proximity(times[index] - times[index - 1])
            output[index, 0] = proximity
            output[index - 1, 0] = max(output[index - 1, 0], proximity)
    for segment in range(0, len(offsets) - 1, 2):
        start, middle, end = offsets[segment], offsets[segment + 1], offsets[segment + 2]
        sent, received = start, middle
        while sent < middle:
            if received < end and times[received] <= times[sent]:
                index, counterpart = received, sent
                received += 1
            else:
                index, counterpart = sent, received - 1
                sent += 1
                if received == middle:
                    continue
            output[index, 1] = _encode_proximity(abs(times[index] - times[counterpart]))
            output[index, 2] = _encode_proximity(abs(amounts[index] - amounts[counterpart]) / 4)
    return output


@compile_kernel
def summarize_nodes(
    sample: TransferSample, nodes: NodeAttributes, partners: NodeAttributes, output: Floats
) -> None:
    """Write each node's statistics to the last `NODE_STATISTIC_COUNT` columns of zeroed `output`.

    `partners` has a row per edge.
    """
    comparisons = compare_transfers(sample)
    offsets, amounts, times = sample.transfer_offsets, sample.amounts, sample.times
    edge_offsets, repeat_counts = sample.edge_offsets, sample.repeat_counts
    is_reciprocal = sample.is_reciprocal
    for segment in range(len(offsets) - 1):
        start, end = offsets[segment], offsets[segment + 1]
        if start == end:
            continue
        node, direction = segment // 2, segment % 2
        transfer_count, degree = end - start, nodes[node, DEGREES + direction]
        edge_count = edge_offsets[segment + 1] - edge_offsets[segment]

        one_off_count = reciprocal_count = external_count = max_repeat_count = 0
        out_degree_sum = in_degree_sum = 0.0
        max_partner_degree = 0
        for edge in range(edge_offsets[segment], edge_offsets[segment + 1]):
            one_off_count += repeat_counts[edge] == 1
            reciprocal_count += is_reciprocal[edge]
            external_count += int(np.int32(partners[edge, ACCOUNT_ROW]) < 0)
            max_repeat_count = max(max_repeat_count, repeat_counts[edge])
            out_degree_sum += encode_count(partners[edge, DEGREES])
            in_degree_sum += encode_count(partners[edge, DEGREES + 1])
            max_partner_degree = max(max_partner_degree, partners[edge, DEGREES + 1 - direction])

        amount_sum = amount_square_sum = time_sum = time_square_sum = 0.0
        gap_sum = delay_sum = match_sum = max_gap = max_delay = max_match = 0.0
        min_amount = max_amount = amounts[start]
        burst_start, burst_size = start, 0
        for index in range(start, end):
            amount, time = amounts[index], times[index]
            amount_sum += amount
            amount_square_sum += amount * amount
            min_amount, max_amount = min(min_amount, amount), max(max_amount, amount)
            time_sum += time
            time_square_sum += time * time
            gap, delay, match = comparisons[index, 0], comparisons[index, 1], comparisons[index, 2]
            gap_sum, delay_sum, match_sum = gap_sum + gap, delay_sum + delay, match_sum + match
            max_gap, max_delay = max(max_gap, gap), max(max_delay, delay)
            max_match = max(max_match, match)
            while time - times[burst_start] > _BURST_DURATION:
                burst_start += 1
            burst_size = max(burst_size, index - burst_start)

        per_edge, per_transfer = 1 / edge_count, 1 / transfer_count
        mean_amount, mean_time = amount_sum * per_transfer, time_sum * per_transfer
        amount_variance = max(amount_square_sum * per_transfer - mean_amount**2, 0.0)
        time_variance = max(time_square_sum * per_transfer - mean_time**2, 0.0)
        statistics = (
            encode_count(degree),
            encode_count(edge_count),
            edge_count * per_transfer,
            one_off_count * per_edge,
            max_repeat_count * per_transfer,
            reciprocal_count * per_edge,
            external_count * per_edge,
            out_degree_sum * per_edge - 1,
            in_degree_sum * per_edge - 1,
            encode_count(max_partner_degree) - 1,
            mean_amount * _AMOUNT_SCALE,
            np.sqrt(amount_variance) * _AMOUNT_SCALE,
            min_amount * _AMOUNT_SCALE,
            max_amount * _AMOUNT_SCALE,
            encode_count(one_off_count),
            match_sum * per_transfer,
            max_match,
            2 * mean_time - 1,
            4 * np.sqrt(time_variance),
            np.float64(times[end - 1] - times[start]),
            encode_count(burst_size),
            gap_sum * per_transfer,
            max_gap,
            delay_sum * per_transfer,
            max_delay,
        )
        first_column = output.shape[1] - (2 - direction) * _SEGMENT_STATISTIC_COUNT
        for column in range(_SEGMENT_STATISTIC_COUNT):
            output[node, first_column + column] = statistics[column]


@compile_kernel
def summarize_edges(sample: TransferSample, output: Floats) -> None:
    """Write `EDGE_STATISTIC_COUNT` statistics per edge to zeroed `output`."""
    comparisons = compare_transfers(sample)
    offsets, amounts, times = sample.transfer_offsets, sample.amounts, sample.times
    edge_offsets, repeat_counts = sample.edge_offsets, sample.repeat_counts
    transfer_edges, is_reciprocal = sample.transfer_edges, sample.is_reciprocal
    for segment in range(len(offsets) - 1):
        next_edge = edge_offsets[segment]
        amount_sum = 0.0
        for index in range(offsets[segment], offsets[segment + 1]):
            edge = transfer_edges[index]
            amount, time = amounts[index] * _AMOUNT_SCALE, times[index]
            share = 1 / repeat_counts[edge]
            if edge == next_edge:  # Edges are numbered in the order of their first transfer.
                next_edge += 1
                output[edge, 0] = amount
                output[edge, 1] = 2 * time - 1
            amount_sum += amount
            output[edge, 0] = max(output[edge, 0], amount)
            output[edge, 2] = time - (output[edge, 1] + 1) / 2
            output[edge, 3] += amount * share
            for column in range(3):
                output[edge, 4 + column] += comparisons[index, column] * share
        for edge in range(edge_offsets[segment], edge_offsets[segment + 1]):
            mean_amount = amount_sum / (offsets[segment + 1] - offsets[segment])
            output[edge, 7] = abs(output[edge, 3] - mean_amount)
            output[edge, 8] = encode_count(repeat_counts[edge] - 1)
            output[edge, 9] = repeat_counts[edge] == 1
            output[edge, 10] = is_reciprocal[edge]
            output[edge, 11] = 1 - 2 * (segment % 2)
