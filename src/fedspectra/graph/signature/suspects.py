"""The rows that a bank should look at first. They never leave the bank."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.affinity import score_foreign_rows
from fedspectra.graph.signature.mixture import score_mixtures
from fedspectra.graph.signature.redundancy import score_redundancy
from fedspectra.graph.signature.sampling import draw_graph_sample, sample_graph
from fedspectra.graph.signature.summary import MIN_ROW_COUNT, merge_concurrently
from fedspectra.graph.version import Graph

Rows = dict[str, NDArray[np.uint32]]

INSPECTED_ROW_COUNT = 1 << 22
MIN_PHANTOM_SHARE = 0.15
"""Healthy graphs have unlikely pairs too, but rarely so many."""
UNLIKELY_SCORE = -3
"""A row with this `account_affinity` is less plausible than nine in ten uniform pairs."""


def find_suspect_rows(graph: Graph) -> Rows:
    """Return, by reason, the ascending row indices of suspect transfers.

    A large graph is sampled, so its rows are examples and not a complete list.
    """
    return merge_concurrently(lambda: _find_wrong_rows(graph), lambda: _find_unlikely_pairs(graph))


def _find_wrong_rows(graph: Graph) -> Rows:
    sample = sample_graph(graph, INSPECTED_ROW_COUNT)
    scores = score_redundancy(sample)
    scores["foreign_rows"] = score_foreign_rows(sample)
    return {
        name: np.sort(sample.transfers.row[scores[name] == 1])
        for name in ("repeated_ids", "identical_rows", "near_copies", "foreign_rows")
        if name in scores
    }


def _find_unlikely_pairs(graph: Graph) -> Rows:
    sample = draw_graph_sample(graph)
    if len(sample.transfers) < MIN_ROW_COUNT:
        return {}
    scores = score_mixtures(sample, 0).get("account_affinity")
    if scores is None or 1 - np.nanmean(scores) < MIN_PHANTOM_SHARE:
        return {}
    return {"unlikely_pairs": np.sort(sample.transfers.row[scores <= UNLIKELY_SCORE])}
