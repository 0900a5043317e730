"""The AUPRC that the cap on a bank's size costs, where one bank has most of the accounts."""

import argparse
import json

import numpy as np
import polars as pl
from sklearn.metrics import average_precision_score

from benchmarks.quality.federation import Federation, predict_fraud
from fedspectra.graph.build import build_graph
from fedspectra.protocol.model import ModelSpec
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium


def generate_banks(bank_count: int, account_count: int, seed: int) -> list:
    settings = GenerationSettings(
        bank_count=bank_count,
        min_account_count=account_count,
        size_ratio=1,
        snapshot_count=1,
        faults=FaultSettings(corrupted_share=0),
        seed=seed,
    )
    return list(generate_consortium(settings))


def measure_share(banks: list, max_size_share: float, round_count: int, seed: int) -> dict:
    """Return the first bank's weight, and the AUPRC on its withheld labels and on the others'."""
    graphs = [
        build_graph(each.snapshots[0].accounts, each.snapshots[0].transfers) for each in banks
    ]
    model = ModelSpec(feature_names=graphs[0].feature_names)
    federation = Federation(model, "fidelity", seed, max_size_share=max_size_share)
    federation.ingest_snapshots(graphs)
    federation.run_rounds(round_count)
    large, *small = (
        bank.labels.with_columns(
            score=predict_fraud(graph, federation.averaged_parameters, model)
        ).filter("withheld")
        for bank, graph in zip(banks, graphs, strict=True)
    )
    return {"large_weight": federation.contributors[0].weight} | {
        name: average_precision_score(table["label"], table["score"])
        for name, table in (("large_auprc", large), ("small_auprc", pl.concat(small)))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    seeds, round_count = ([100], 3) if parser.parse_args().quick else ([100, 101, 102], 40)
    results = {share: [] for share in (0.2, 1.0)}
    for seed in seeds:
        banks = generate_banks(2, 100_000, seed)[:1] + generate_banks(7, 2000, seed + 100)
        for share, runs in results.items():
            figures = measure_share(banks, share, round_count, seed)
            runs.append({name: float(np.round(value, 3)) for name, value in figures.items()})
    print(json.dumps(results))


if __name__ == "__main__":
    main()
