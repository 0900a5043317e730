"""The rows that a bank should look at first. They never leave the bank."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.signature.affinity import score_foreign_rows
from fedspectra.graph.signature.redundancy import score_redundancy
from fedspectra.graph.signature.sampling import sample_graph
from fedspectra.graph.version import Graph

INSPECTED_ROW_COUNT = 1 << 22


def find_suspect_rows(graph: Graph) -> dict[str, NDArray[np.uint32]]:
    """Return, by reason, the ascending row indices of suspect transfers.

    A large graph is sampled, so its rows are examples and not a complete list.
    """
    sample = sample_graph(graph, INSPECTED_ROW_COUNT)
    scores = score_redundancy(sample)
    scores["foreign_rows"] = score_foreign_rows(sample)
    return {
        name: np.sort(sample.transfers.row[scores[name] == 1])
        for name in ("repeated_ids", "identical_rows", "near_copies", "foreign_rows")
        if name in scores
    }
