"""Live scores from cached partner states: `python -m benchmarks.alternatives.cached_states`.

Only the endpoints of a new part are encoded again; their partners keep the states of the previous
snapshot. That is faster than exact inference, but its scores differ from those of `predict`
(journal/live-scores.md).
"""

import argparse
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.bank_scale.cluster import POLICY
from benchmarks.bank_scale.dataset import Dataset
from benchmarks.bank_scale.processes import print_result
from benchmarks.live_scores.feed import PART_ROW_COUNT
from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import Overlay
from fedspectra.graph.version import Graph
from fedspectra.learning import create_initial_parameters, layerwise, train_update
from fedspectra.learning.hop_states import HopStates
from fedspectra.learning.inference import Predictor
from fedspectra.learning.node_set import NodeSet
from fedspectra.tables import BankSource


def encode_nodes(predictor: Predictor, sources: NodeSet, targets: NodeSet) -> HopStates:
    states = HopStates(predictor.network.source_size, ExitStack(), None, sources, targets)
    layerwise._encode_nodes(predictor.network, predictor.builder, states)
    states.load_sources()
    return states


def compare_designs(graph: Graph) -> dict:
    """Return both designs' CPU time for the last part of `graph`, and how their scores differ."""
    parameters = create_initial_parameters(POLICY.model, seed=0)
    for seed in range(20):
        delta = train_update(graph, parameters, POLICY.model, POLICY.training, seed).delta
        parameters = {name: values + delta[name] for name, values in parameters.items()}
    part = graph.slice_transfers(graph.row_count - PART_ROW_COUNT, graph.row_count)
    targets = NodeSet.from_arrays([part.src, part.dst], graph.node_count)
    nodes, predictor = (
        targets.list_nodes(0, len(targets)),
        Predictor(graph, parameters, POLICY.model),
    )
    earlier = Predictor(graph.with_overlay(Overlay(part.row)), parameters, POLICY.model)
    predictor.compute_logits(np.arange(1))  # Loads the kernels.

    times = [time.process_time()]
    exact = layerwise.compute_network_logits(predictor.network, predictor.builder, nodes, None)
    times.append(time.process_time())
    cache = encode_nodes(earlier, NodeSet.from_count(graph.node_count), targets)
    times.append(time.process_time())
    states, logits = encode_nodes(predictor, targets, targets), np.empty_like(exact)
    cache.source_records[nodes] = states.source_records
    states.sources, states.source_records = cache.sources, cache.source_records
    visit = partial(layerwise._write_logits, predictor.network, predictor.builder, states, logits)
    layerwise._visit_nodes("Scoring accounts", visit, predictor.builder, targets)
    times.append(time.process_time())

    errors = np.abs(np.diff(logits - exact))
    return {
        "cpu_s": dict(zip(("exact", "filling_the_cache", "cached"), np.diff(times), strict=True)),
        "log_odds_error_median_p99_max": np.quantile(errors, [0.5, 0.99, 1]).tolist(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="400,000 accounts instead of 4M")
    account_count = 400_000 if parser.parse_args().quick else 4_000_000
    with tempfile.TemporaryDirectory() as name:
        Dataset(Path(name), account_count).write_window()
        source = BankSource(accounts=Path(name, "accounts"), transfers=Path(name, "transfers"))
        print_result(compare_designs(GraphStore(Path(name, "store")).ingest(source)))


if __name__ == "__main__":
    main()
