"""Statistics of the rows that a snapshot appended, which whole-graph figures would dilute."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import NEW_PREFIX, Signature
from fedspectra.signature.continuity import measure_silenced
from fedspectra.signature.coverage import measure_id_gaps
from fedspectra.signature.degrees import measure_caps
from fedspectra.signature.grouping import find_members
from fedspectra.signature.redundancy import measure_double_pairs
from fedspectra.signature.sampling import (
    SAMPLE_ROW_COUNT,
    choose_nodes,
    draw_sender_sample,
)
from fedspectra.signature.summary import (
    MIN_ROW_COUNT,
    merge_concurrently,
    score_rows,
    summarize_rows,
)

COMPARED_NODE_COUNT = 1 << 19


def measure_appended(graph: Graph) -> Signature:
    """Return the `new.` statistics; none if the snapshot changed only accounts or labels."""
    chunks = [chunk for chunk in graph.iter_transfers(graph.new_row_start, ()) if len(chunk)]
    if not chunks:
        return {}
    rows, src, dst = (
        np.concatenate([getattr(chunk, name) for chunk in chunks]) for name in ("row", "src", "dst")
    )
    scores = {"growth": math.log(len(rows) / max(graph.transfer_count - len(rows), 1))}
    senders, out_degrees = np.unique_counts(src)
    # The rows of fewer senders describe individuals.
    if len(senders) >= MIN_ROW_COUNT:
        spaced_rows = rows[:: len(rows) // SAMPLE_ROW_COUNT + 1]
        scores |= merge_concurrently(
            lambda: _measure_new_rows(graph, senders),
            lambda: _measure_silenced_senders(graph, senders, out_degrees),
            lambda: measure_caps(len(rows), out_degrees, np.unique_counts(dst).counts),
            lambda: measure_id_gaps(graph.read_transfers(spaced_rows, ["transfer_key"]), len(rows)),
        )
    return {NEW_PREFIX + name: value for name, value in scores.items()}


def _measure_new_rows(graph: Graph, senders: NDArray[np.uint32]) -> Signature:
    sample = draw_sender_sample(graph, senders)
    is_new = sample.transfers.row >= graph.new_row_start
    if np.count_nonzero(is_new) < MIN_ROW_COUNT:
        return {}
    scores = summarize_rows(sample, score_rows(sample, graph.new_row_start), is_new)
    return scores | measure_double_pairs(np.bincount(sample.contents.index[is_new]))


def _measure_silenced_senders(
    graph: Graph, senders: NDArray[np.uint32], out_degrees: NDArray[np.intp]
) -> Signature:
    """Compare the appended `out_degrees` of `senders` with a sample of nodes' earlier degrees."""
    nodes = choose_nodes(graph, COMPARED_NODE_COUNT / graph.node_count)
    is_compared = find_members(senders, nodes)
    degrees = np.zeros(len(nodes), np.intp)
    degrees[nodes.searchsorted(senders[is_compared])] = out_degrees[is_compared]
    return measure_silenced(degrees, graph.out_degree[nodes] - degrees)
