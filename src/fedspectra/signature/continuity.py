"""What a snapshot has kept of the one before it."""

import math

import numpy as np

from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import Signature
from fedspectra.signature.coverage import find_plausible_times
from fedspectra.signature.grouping import group_rows
from fedspectra.signature.sampling import SAMPLE_ROW_COUNT, choose_nodes, hash_pairs
from fedspectra.signature.summary import MIN_ROW_COUNT

MAX_SENDER_SHARE = 1 / 16
"""A sender with a larger share of the sample's budget is not compared."""


def compare_windows(graph: Graph, previous: Graph) -> Signature:
    """Return the statistics that compare the full window `graph` with `previous`."""
    share = SAMPLE_ROW_COUNT / max(graph.transfer_count, previous.transfer_count)
    keys = np.union1d(*(each.node_keys[choose_nodes(each, share)] for each in (graph, previous)))
    nodes, previous_nodes = graph.find_nodes(keys), previous.find_nodes(keys)
    degrees = np.where(nodes >= 0, graph.out_degree[nodes], 0)
    previous_degrees = np.where(previous_nodes >= 0, previous.out_degree[previous_nodes], 0)
    is_small = np.maximum(degrees, previous_degrees) <= SAMPLE_ROW_COUNT * MAX_SENDER_SHARE
    rows, previous_rows = (
        graph.gather_transfers(
            nodes[is_small & (degrees > 0)], "outgoing", ["timestamp"]
        ).transfers,
        previous.gather_transfers(
            previous_nodes[is_small & (previous_degrees > 0)], "outgoing", ["timestamp"]
        ).transfers,
    )
    overlap = _restrict_to_overlap(rows, previous_rows)
    rows, previous_rows = overlap or (rows, previous_rows)
    if min(len(rows), len(previous_rows)) < MIN_ROW_COUNT:
        return {}
    pair_keys = hash_pairs(graph, rows.src, rows.dst)
    pairs = group_rows(
        np.append(pair_keys, hash_pairs(previous, previous_rows.src, previous_rows.dst))
    )
    counts = np.bincount(pairs.index[: len(rows)], minlength=len(pairs.sizes))
    previous_counts = pairs.sizes - counts
    retention = math.log((np.minimum(counts, previous_counts).sum() + 1) / (len(previous_rows) + 1))
    persistence = math.log((counts[previous_counts > 0].sum() + 1) / (len(rows) + 1))
    if overlap:
        return {"lost_rows": -retention, "late_rows": -persistence}
    return {"pair_retention": retention, "pair_persistence": persistence}


def _restrict_to_overlap(
    rows: Transfers, previous_rows: Transfers
) -> tuple[Transfers, Transfers] | None:
    """Return the rows of the time range that both windows cover, or None if it is short."""
    if rows.timestamp is None or previous_rows.timestamp is None:
        return None
    times, previous_times = rows.timestamp, previous_rows.timestamp
    plausible = [each[find_plausible_times(each)] for each in (times, previous_times)]
    start = max(each.min(initial=np.inf) for each in plausible)
    end = min(each.max(initial=-np.inf) for each in plausible)
    # With dates, the first and the last day can be incomplete.
    is_shared, was_shared = ((each > start) & (each < end) for each in (times, previous_times))
    if np.count_nonzero(is_shared) < len(rows) / 10:
        return None
    return rows.select_rows(is_shared), previous_rows.select_rows(was_shared)
