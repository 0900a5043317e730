"""The AUPRC with and without a long tail of tiny banks, of which every second has no labels."""

import argparse
import json

import numpy as np
import polars as pl
from sklearn.metrics import average_precision_score

from benchmarks.quality.federation import Federation, predict_fraud
from benchmarks.quality.size_cap import generate_banks
from fedspectra.graph.build import build_graph
from fedspectra.protocol.model import ModelSpec

LARGE_BANK_COUNT, LARGE_ACCOUNT_COUNT = 3, 60_000
TINY_BANK_COUNT, TINY_ACCOUNT_COUNT = 36, 300
"""The tail has 6% of the accounts, 46% of their square roots, and the median bank."""


def measure_quality(seed: int, has_tail: bool, round_count: int) -> dict[str, float]:
    """Return the AUPRC on the withheld labels of both groups, and the large banks' influence."""
    banks = generate_banks(LARGE_BANK_COUNT, LARGE_ACCOUNT_COUNT, seed)
    banks += generate_banks(TINY_BANK_COUNT, TINY_ACCOUNT_COUNT, seed + 100)
    graphs = []
    for index, bank in enumerate(banks):
        accounts = bank.snapshots[0].accounts
        if index >= LARGE_BANK_COUNT and index % 2:
            accounts = accounts.with_columns(label=pl.when(False).then("label"))
        graphs.append(build_graph(accounts, bank.snapshots[0].transfers))
    model = ModelSpec(feature_names=graphs[0].feature_names)
    # Among 400 large banks, none reaches the cap.
    federation = Federation(model, "fidelity", seed, max_size_share=1.0)
    federation.ingest_snapshots(graphs if has_tail else graphs[:LARGE_BANK_COUNT])
    federation.run_rounds(round_count)
    tables = [
        bank.labels.with_columns(
            score=predict_fraud(graph, federation.averaged_parameters, model)
        ).filter("withheld")
        for bank, graph in zip(banks, graphs, strict=True)
    ]
    groups = {"large_auprc": tables[:LARGE_BANK_COUNT], "tiny_auprc": tables[LARGE_BANK_COUNT:]}
    large = federation.contributors[:LARGE_BANK_COUNT]
    figures = {
        name: average_precision_score(*pl.concat(group).select("label", "score"))
        for name, group in groups.items()
    } | {
        "large_weight": sum(each.weight for each in large),
        "large_clip_factor": np.mean([each.clip_factor for each in large]),
        "flagged_count": sum(each.flagged for each in federation.contributors),
    }
    return {name: round(float(value), 3) for name, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--seeds", type=int, nargs="+", default=[100, 101, 102])
    parser.add_argument("--rounds", type=int, default=100)
    options = parser.parse_args()
    seeds, round_count = (
        (options.seeds[:1], 2) if options.quick else (options.seeds, options.rounds)
    )
    results = {
        name: [measure_quality(seed, name == "with_tail", round_count) for seed in seeds]
        for name in ("without_tail", "with_tail")
    }
    print(json.dumps(results))


if __name__ == "__main__":
    main()
