"""Stages outside a round: `python -m benchmarks.bank_scale.stages CONFIG background|rooflines`."""

import sys
from functools import partial
from pathlib import Path

import numpy as np
import torch

from benchmarks.bank_scale import rooflines
from benchmarks.bank_scale.cluster import POLICY
from benchmarks.bank_scale.processes import emit_event
from benchmarks.bank_scale.rooflines import time_call
from benchmarks.repair.scale import time_repair
from fedspectra.client.config import ClientConfig, load_client_config
from fedspectra.graph.index.row_index import build_row_index
from fedspectra.graph.store import GraphStore
from fedspectra.kernels.gather import gather_values
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning import adapt_parameters, predict_scores, train_update
from fedspectra.protocol.tensors import Tensors, decode_tensors
from fedspectra.signature import compute_signature
from fedspectra.system.allocator import share_malloc_arena
from fedspectra.system.locks import lock_whole_graph_work
from fedspectra.tables import list_parts
from fedspectra.tables.chunks import iter_chunks
from fedspectra.tables.rows import extract_account_rows, extract_transfer_rows
from fedspectra.tables.source import ACCOUNT_ROLES, TRANSFER_ROLES
from fedspectra.tables.table import Table

PHANTOM_SHARE = 0.1


def measure_background(store: GraphStore, parameters: Tensors) -> None:
    """Time the signature of a newly opened graph, then inference, then an applied repair."""
    graph = store.get_latest()

    def score_accounts() -> None:
        with lock_whole_graph_work(store.directory.parent):
            adapted = adapt_parameters(graph, parameters, POLICY.model, POLICY.training)
            predict_scores(graph, adapted, POLICY.model, store.directory.parent)

    stages = {
        "signature": lambda: compute_signature(graph),
        "inference": score_accounts,
        "repair": lambda: time_repair(store, None, parameters),
    }
    for name, stage in stages.items():
        emit_event(name, seconds=time_call(stage))


def measure_rooflines(config: ClientConfig, store: GraphStore, parameters: Tensors) -> None:
    graph, source = store.get_latest(), config.source
    accounts = Table(list_parts(source.accounts), ACCOUNT_ROLES, source)
    transfers = Table(list_parts(source.transfers), TRANSFER_ROLES, source)
    parts = [(part, table) for table in (accounts, transfers) for part in table.parts]
    sampled_counts: list[int] = []

    def decode_part(index: int, _: int) -> int:
        part, table = parts[index]
        extract_rows = extract_account_rows if table is accounts else extract_transfer_rows
        return sum(len(extract_rows(read().frame, part.name)) for read in iter_chunks(part, table))

    def sample_chunk(start: int, stop: int) -> None:
        nodes = np.arange(start, stop, dtype=np.uint32)
        for direction in ("outgoing", "incoming"):
            sampled_counts.append(len(graph.sample_transfers(nodes, direction, 32, 0).transfers))

    def build_adjacency() -> None:
        for name in ("src", "dst"):
            build_row_index(graph.storage.columns[name], graph.node_count)

    graph.find_nodes(graph.node_keys[:1])
    id_mapping_seconds = sum(
        time_call(partial(graph.find_nodes, gather_values(graph.node_keys, nodes)))
        for chunk in graph.iter_transfers(columns=())
        for nodes in (chunk.src, chunk.dst)
    )
    stages = {
        "decode": lambda: run_in_parallel(decode_part, len(parts), chunk_size=1),
        "adjacency": build_adjacency,
        "sampling": lambda: run_in_parallel(sample_chunk, graph.node_count, chunk_size=4096),
        "training": lambda: train_update(graph, parameters, POLICY.model, POLICY.training, 0),
    }
    measured = {name: time_call(stage) for name, stage in stages.items()}
    machine = rooflines.measure_machine(config.state_directory)
    bounds = rooflines.compute_bounds(
        machine,
        node_count=graph.node_count,
        transfer_count=graph.transfer_count,
        sampled_count=sum(sampled_counts),
        store_bytes=sum(array.nbytes for array in graph.storage.arrays.values()),
        parameter_count=sum(tensor.size for tensor in parameters.values()),
        trained_account_count=POLICY.training.local_steps * POLICY.training.batch_size,
    )
    bounds["decode"] = rooflines.measure_raw_decode([part.path for part, _ in parts])
    measured["id_mapping"] = id_mapping_seconds
    emit_event("rooflines", machine=machine, bound_s=bounds, measured_s=measured)


def main() -> None:
    share_malloc_arena()
    torch.set_num_threads(1)
    config_path = Path(sys.argv[1])
    config = load_client_config(config_path)
    store = GraphStore(config.state_directory / "graphs")
    parameters = decode_tensors((config_path.parent / "model.safetensors").read_bytes())
    if sys.argv[2] == "background":
        measure_background(store, parameters)
    else:
        measure_rooflines(config, store, parameters)


if __name__ == "__main__":
    main()
