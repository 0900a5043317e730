"""The rows that a bank should look at first. They never leave the bank."""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_concurrently
from fedspectra.signature.affinity import score_foreign_rows
from fedspectra.signature.mixture import score_mixtures
from fedspectra.signature.redundancy import score_redundancy
from fedspectra.signature.sampling import Sample, choose_nodes, draw_graph_sample
from fedspectra.signature.summary import MIN_ROW_COUNT

Rows = dict[str, NDArray[np.uint32]]

INSPECTED_ROW_COUNT = 1 << 22
MIN_PHANTOM_SHARE = 0.15
"""Healthy graphs have unlikely pairs too, but rarely so many."""
UNLIKELY_SCORE = -3
"""A row with this `account_affinity` is less plausible than nine in ten uniform pairs."""
_MIN_Z_SCORE = 4
_GROUP_ROW_COUNT = 1 << 18
_WRONG_ROW_REASONS = ("repeated_ids", "identical_rows", "near_copies", "foreign_rows")


def find_suspect_rows(graph: Graph) -> Rows:
    """Return, by reason, the ascending row indices of suspect transfers.

    A large graph is sampled, so its rows are examples and not a complete list.
    """
    nodes = choose_nodes(graph, INSPECTED_ROW_COUNT / max(graph.transfer_count, 1))
    senders = nodes[graph.out_degree[nodes] <= INSPECTED_ROW_COUNT]
    # Copies share their sender, so groups of senders are independent, and each fits the cache.
    group_count = int(graph.out_degree[senders].sum()) // _GROUP_ROW_COUNT + 1
    groups = [senders[index::group_count] for index in range(group_count)]
    results = run_concurrently(
        partial(_find_unlikely_pairs, graph),
        *(partial(_find_wrong_rows, graph, group) for group in groups),
    )
    return {
        name: np.sort(np.concatenate([rows[name] for rows in results if name in rows]))
        for name in (*_WRONG_ROW_REASONS, "unlikely_pairs")
        if any(name in rows for rows in results)
    }


def _find_wrong_rows(graph: Graph, senders: NDArray[np.intp]) -> Rows:
    sample = Sample(graph, graph.gather_transfers(senders, "outgoing").transfers)
    scores = score_redundancy(sample)
    scores["foreign_rows"] = score_foreign_rows(sample)
    rows = sample.transfers.row
    return {name: rows[scores[name] == 1] for name in _WRONG_ROW_REASONS if name in scores}


def _find_unlikely_pairs(graph: Graph) -> Rows:
    sample = draw_graph_sample(graph)
    if len(sample.transfers) < MIN_ROW_COUNT:
        return {}
    scores = score_mixtures(sample, 0).get("account_affinity")
    if scores is None:
        return {}
    standard_error = np.nanstd(scores) / np.sqrt(np.isfinite(scores).sum())
    if 1 - np.nanmean(scores) < max(MIN_PHANTOM_SHARE, _MIN_Z_SCORE * standard_error):
        return {}
    return {"unlikely_pairs": sample.transfers.row[scores <= UNLIKELY_SCORE]}
