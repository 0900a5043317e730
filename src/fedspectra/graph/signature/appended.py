"""Statistics of the rows that a snapshot appended, which whole-graph figures would dilute."""

import math

import numpy as np

from fedspectra.graph.signature.continuity import measure_silenced
from fedspectra.graph.signature.coverage import measure_id_gaps
from fedspectra.graph.signature.degrees import measure_caps
from fedspectra.graph.signature.redundancy import measure_double_pairs
from fedspectra.graph.signature.sampling import (
    SAMPLE_ROW_COUNT,
    choose_nodes,
    draw_sender_sample,
)
from fedspectra.graph.signature.summary import MIN_ROW_COUNT, score_rows, summarize_rows
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import NEW_PREFIX, Signature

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
        scores |= measure_caps(len(rows), out_degrees, np.unique_counts(dst).counts)
        spaced_rows = rows[:: len(rows) // SAMPLE_ROW_COUNT + 1]
        scores |= measure_id_gaps(graph.read_transfers(spaced_rows, ["transfer_key"]), len(rows))

        nodes = choose_nodes(graph, COMPARED_NODE_COUNT / graph.node_count)
        indices = np.minimum(np.searchsorted(senders, nodes), len(senders) - 1)
        degrees = out_degrees[indices] * (senders[indices] == nodes)
        scores |= measure_silenced(degrees, graph.out_degree[nodes] - degrees)

        sample = draw_sender_sample(graph, senders)
        is_new = sample.transfers.row >= graph.new_row_start
        if np.count_nonzero(is_new) >= MIN_ROW_COUNT:
            scores |= summarize_rows(sample, score_rows(sample, graph.new_row_start), is_new)
            scores |= measure_double_pairs(np.bincount(sample.contents.index[is_new]))
    return {NEW_PREFIX + name: value for name, value in scores.items()}
