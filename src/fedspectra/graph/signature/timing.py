"""When rows happen: hubs that stop early, and appends that are small for their time of the week."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.gather import gather_values
from fedspectra.graph.signature.coverage import find_plausible_times, infer_hour
from fedspectra.graph.signature.grouping import Floats
from fedspectra.graph.signature.summary import MIN_ROW_COUNT
from fedspectra.graph.transfers import Direction, Transfers
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import Signature

HUB_COUNTS = (3, 9, 27)
HUB_ROW_COUNT = 64
MAX_START_RANK = 0.15
"""A hub whose first row comes later is new, or pays in batches."""
CLOCK_ROW_COUNT = 1 << 12
HISTORY_ROW_COUNT = 1 << 16
MIN_COMPARED_ROWS = 300
"""A sampled interval is widened until it has about this many rows."""
MAX_DAY_COUNT = 28
BATCH_MULTIPLE = 4


def measure_stopped_hubs(graph: Graph) -> Signature:
    """Return the share of the window in which the busiest nodes have no row, as after a limit."""
    if "timestamp" not in graph.columns:
        return {}
    clock = np.sort(_read_clock(_read_spaced_rows(graph, graph.snapshot_row_count, CLOCK_ROW_COUNT)))
    largest = 0.0
    directions: list[tuple[Direction, NDArray[np.uint32]]]
    directions = [("outgoing", graph.out_degree), ("incoming", graph.in_degree)]
    for direction, degrees in directions:
        for nodes in _find_hubs(graph, degrees):
            found = graph.sample_transfers(nodes, direction, HUB_ROW_COUNT, 0, ["timestamp"])
            hubs = np.split(_read_clock(found.transfers), found.offsets[1:-1])
            pauses = [_measure_pause(np.sort(times), clock) for times in hubs]
            for count in (each for each in HUB_COUNTS if each <= len(nodes)):
                largest = max(largest, float(np.median(pauses[:count])))
    return {"stopped_hubs": largest}


def measure_append_rate(graph: Graph, times: Floats, row_count: int) -> Signature:
    """Compare `row_count` appended rows with the same time of earlier weeks, or else days.

    `times` are the timestamps of a sample of those rows.
    """
    old_times = _read_clock(_read_spaced_rows(graph, graph.new_row_start, HISTORY_ROW_COUNT))
    scale = graph.new_row_start / len(old_times)
    new_scale = row_count / len(times)
    old_times, times = _remove_batches(old_times), _remove_batches(times)
    if len(old_times) < MIN_ROW_COUNT or len(np.unique(times)) < MIN_ROW_COUNT:
        return {}
    # Late rows are older than the interval that the append covers.
    start, end = max(old_times[-1], times[0]) if scale > 1 else old_times[-1], times[-1]
    span, day = old_times[-1] - old_times[0], 24 * infer_hour(end)
    padding = max(MIN_COMPARED_ROWS * span / len(old_times) - (end - start), 0) / 2 * (scale > 1)
    day_count = min(int((start - old_times[0]) / day + 0.01), MAX_DAY_COUNT)
    days = np.arange(7, day_count + 1, 7) if day_count >= 7 else np.arange(1, day_count + 1)
    days = days[days * day >= end - start + padding]
    if end <= start or not len(days):
        return {}
    starts = np.maximum(start - padding - days * day, old_times[0])
    ends = np.maximum(end + padding - days * day, starts + (end - start) / 2)
    counts = old_times.searchsorted(ends, "right") - old_times.searchsorted(starts, "right")
    # The lower median, because one of two weeks can have a payday.
    index = np.argsort(counts, kind="stable")[(len(days) - 1) // 2]
    expected = (counts[index] + 1) * scale * (end - start) / (ends[index] - starts[index])
    return {
        "rate": math.log(len(times) * new_scale / expected),
        "rate.error": math.sqrt(1 / expected + 1 / (counts[index] + 1)),
    }


def _remove_batches(times: Floats) -> Floats:
    """Return the plausible `times` in order, without those that a payroll or the like shares."""
    values, counts = np.unique_counts(times[find_plausible_times(times)])
    is_kept = counts <= BATCH_MULTIPLE * counts.sum() / max(len(counts), 1)
    return np.repeat(values[is_kept], counts[is_kept])


def _find_hubs(graph: Graph, degrees: NDArray[np.uint32]) -> list[NDArray[np.intp]]:
    """Return the busiest nodes and the busiest accounts, each in descending order."""
    hubs = []
    for is_own in (False, True):
        values = gather_values(degrees, graph.account_nodes) if is_own else degrees
        # Evenly spaced values give a lower limit that few nodes reach, without a large sort.
        spaced = np.sort(values[:: len(values) // CLOCK_ROW_COUNT + 1])[-HUB_COUNTS[-1] :]
        nodes = np.flatnonzero(values >= max(spaced.min(initial=2**32 - 1), MIN_ROW_COUNT // 2))
        nodes = graph.account_nodes[nodes].astype(np.intp) if is_own else nodes
        order = np.lexsort((graph.node_keys[nodes], degrees[nodes]))
        hubs.append(nodes[order[::-1][: HUB_COUNTS[-1]]])
    return [nodes for nodes in hubs if len(nodes)]


def _measure_pause(times: Floats, clock: Floats) -> float:
    """Return by how much a node's longest pause exceeds its next, as a share of all rows."""
    starts, ends = (clock.searchsorted(times, side) / len(clock) for side in ("right", "left"))
    pauses = np.sort(np.append(ends[1:], 1) - starts)
    return float(pauses[-1] - max(pauses[-2], 0)) if ends[0] <= MAX_START_RANK else 0.0


def _read_spaced_rows(graph: Graph, stop: int, count: int) -> Transfers:
    return graph.read_transfers(np.arange(0, stop, stop // count + 1), ["timestamp"])


def _read_clock(transfers: Transfers) -> Floats:
    """Return the timestamps or, without that column, the row indices."""
    return transfers.row.astype(np.float64) if transfers.timestamp is None else transfers.timestamp
