"""Compilation of the graph kernels ahead of their first use."""

import tempfile
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.graph.index.node_table import NodeTable
from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import Overlay
from fedspectra.kernels.gather import gather_values
from fedspectra.tables import BankSource


def compile_graph_kernels() -> None:
    """Fill Numba's disk cache, so that processes started afterwards load instead of compiling."""
    with tempfile.TemporaryDirectory() as name:
        accounts, transfers = Path(name, "accounts"), Path(name, "transfers")
        pl.DataFrame({"account_id": ["a", "b"], "label": 0, "x": 0.5}).write_parquet(accounts)
        pl.DataFrame({"src": ["a", "b"], "dst": "a", "amount": 1, "timestamp": 1}).write_csv(
            transfers
        )
        source = BankSource(accounts=accounts, transfers=transfers, settle_seconds=0)
        graph = GraphStore(Path(name, "store")).ingest(source)
    assert graph is not None
    graph = graph.with_overlay(Overlay(np.array([0], np.uint32)))
    graph.sample_transfers(graph.account_nodes, "outgoing", fanout=1, seed=0)
    graph.with_overlay(Overlay(np.array([1], np.uint32))).inherit_indexes(graph)
    NodeTable.from_distinct_keys(graph.node_keys).reserve(100)
    graph.find_nodes(graph.node_keys)
    gather_values(graph.out_degree, graph.account_nodes)
