"""The least time in which this machine could score a part's accounts exactly."""

import timeit
from pathlib import Path

import numpy as np
import polars as pl
import torch

from benchmarks.bank_scale.cluster import POLICY
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.kernels.gather import gather_values
from fedspectra.kernels.threads import get_thread_count, run_in_parallel
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.sampling import merge_partners, sort_distinct
from fedspectra.tables.keys import compute_node_keys

_SAMPLING_STEP = 64


def compute_roofline(state_directory: Path, account_ids: pl.Series) -> dict[str, float]:
    """Return the work of scoring `account_ids`, and the seconds that memory and arithmetic need."""
    graph = ScoredGraphs(state_directory).current.graph
    builder = InputBuilder(graph, POLICY.model, labels=graph.labels)
    targets = graph.find_nodes(compute_node_keys(account_ids)).astype(np.uint32)
    nodes = sort_distinct(targets, builder.sample_edges(targets).partners)
    sample = builder.sample_transfers(nodes[::_SAMPLING_STEP].copy())
    transfer_count = _SAMPLING_STEP * len(sample.partners)
    edge_count = _SAMPLING_STEP * len(merge_partners(sample).partners)
    # A transfer has three columns. A partner has its account row, features, label and two degrees.
    access_count = 3 * transfer_count + 5 * edge_count
    hidden_size = builder.shape.hidden_size
    operation_count = len(nodes) * hidden_size * (2 * builder.shape.node_input_size + hidden_size)
    access_rate, operation_rate = _measure_machine()
    return {
        "hidden_rows": graph.row_count - graph.transfer_count,
        "accounts_nodes_transfers_edges": [len(targets), len(nodes), transfer_count, edge_count],
        "random_accesses_per_s": access_rate,
        "memory_bound_s": access_count / access_rate,
        "arithmetic_bound_s": operation_count / operation_rate,
    }


def _measure_machine() -> tuple[float, float]:
    """Return the random accesses and the float32 operations per second of all cores together."""
    table, matrix = np.ones(1 << 28, np.uint32), torch.ones(1024, 1024)
    indices = np.random.default_rng(0).integers(len(table), size=1 << 25, dtype=np.uint32)
    product_count = 4 * get_thread_count()
    torch.set_num_threads(1)
    gather_seconds, product_seconds = (
        min(timeit.repeat(function, number=1, repeat=3))
        for function in (
            lambda: gather_values(table, indices),
            lambda: run_in_parallel(lambda *_: matrix @ matrix, product_count, chunk_size=1),
        )
    )
    return len(indices) / gather_seconds, product_count * 2 * 1024**3 / product_seconds
