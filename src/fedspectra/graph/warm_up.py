"""Compilation of the graph kernels ahead of their first use."""

import numpy as np
import polars as pl
import pyarrow as pa

from fedspectra.graph.build import build_graph
from fedspectra.graph.gather import gather_values
from fedspectra.graph.index.node_table import NodeTable
from fedspectra.graph.storage.checksums import compute_checksum
from fedspectra.graph.tables.csv_blocks import split_blocks
from fedspectra.graph.transfers import Overlay


def compile_graph_kernels() -> None:
    """Fill Numba's disk cache, so that processes started afterwards load instead of compiling."""
    accounts = pl.DataFrame({"account_id": ["a", "b"], "feature": [0.0, 1.0]})
    graph = build_graph(accounts, pl.DataFrame({"src": ["a", "b"], "dst": ["b", "a"]}))
    graph = graph.with_overlay(Overlay(np.array([0], np.uint32)))
    graph.sample_transfers(graph.account_nodes, "outgoing", fanout=1, seed=0)
    NodeTable.from_distinct_keys(graph.node_keys).reserve(100)
    list(split_blocks(pa.BufferReader(b"a\n"), ",", block_size=4))
    compute_checksum(graph.node_keys)
    gather_values(graph.out_degree, graph.account_nodes)
