"""Applies a stored repair to a graph that was built from the same transfers in memory."""

import numpy as np
import polars as pl

from fedspectra.graph.permutations import hash_transfers
from fedspectra.graph.transfers import ALL_COLUMNS
from fedspectra.graph.version import Graph
from fedspectra.repair.changes import Change, apply_changes


def project_repair(repaired: Graph, graph: Graph) -> Graph:
    """Return `graph` with the overlay of `repaired`, whose rows are matched by their values.

    Of several equal rows, the n-th is hidden if `repaired` hides the n-th. Rows are added only if
    both graphs have the same rows.
    """
    if repaired.overlay is None or graph.overlay is not None:
        return graph
    columns = [name for name in ALL_COLUMNS if repaired.has_column(name) and graph.has_column(name)]
    stored, own = hash_transfers(repaired, columns), hash_transfers(graph, columns)
    is_same = stored["hash"].sort().equals(own["hash"].sort())
    hidden = stored[repaired.overlay.removed_rows]
    stored, own = (
        rows.join(hidden, "hash", "semi", maintain_order="left").with_columns(
            repeat=pl.int_range(pl.len()).over("hash")
        )
        for rows in (stored, own)
    )
    own = own.join(stored.join(hidden, "row", "semi"), ["hash", "repeat"], "semi")
    changes = [Change("copy", own["row"].to_numpy(writable=True))]
    if is_same:
        added_rows = np.arange(repaired.snapshot_row_count, repaired.row_count, dtype=np.uint32)
        changes.append(Change("restored", added_rows))
    return apply_changes(graph, changes, repaired)
