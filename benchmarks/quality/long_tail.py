"""The large banks' AUPRC when 24 times as many tiny banks join, most of them without labels."""

import argparse
import json

import numpy as np
import polars as pl
from msgspec.structs import replace
from sklearn.metrics import average_precision_score

from benchmarks.detection.generators import economy
from benchmarks.quality.consortia import Case, load_banks
from benchmarks.quality.federation import Federation, predict_fraud
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ModelSpec

_LARGE_COUNT, _TINY_COUNT, _COPY_COUNT = 8, 24, 8
"""Each tiny bank trains once, and contributes that update under `_COPY_COUNT` names."""
_LARGE_SIZE_FACTOR, _TINY_SIZE_FACTOR = 2500, 6
"""Of the enrolled account counts, so that the tail has about 30% of the weight, as it would."""


class LongTailFederation(Federation):
    """Its first `_LARGE_COUNT` graphs are of large banks, and the others repeat the tiny ones."""

    def _train_bank(self, index: int) -> tuple[Contribution, np.ndarray]:
        if index == 0:
            self._results: dict[int, tuple[Contribution, np.ndarray]] = {}
        graph = self._graphs[index]
        if id(graph) not in self._results:
            self._results[id(graph)] = super()._train_bank(index)
        contribution, delta = self._results[id(graph)]
        count = graph.account_count * (
            _LARGE_SIZE_FACTOR if index < _LARGE_COUNT else _TINY_SIZE_FACTOR
        )
        # The scores of graphs of such different sizes are not the subject here.
        return replace(
            contribution,
            client_id=f"{index:04}",
            account_count=count,
            scores={"degree_laplacian": 1.0},
        ), delta


def generate_tiny_banks(labelled_share: float, seed: int) -> list[Graph]:
    settings = economy.Settings(
        seed=seed + 1000,
        bank_count=_TINY_COUNT,
        snapshot_count=1,
        account_count_range=(150, 800),
        corrupted_fraction=0,
    )
    graphs = []
    for index, plan in enumerate(economy.plan_consortium(settings)):
        snapshot = next(iter(economy.generate_snapshots(plan)))
        labels = pl.when(index < labelled_share * _TINY_COUNT).then("label")
        graphs.append(build_graph(snapshot.accounts.with_columns(label=labels), snapshot.transfers))
    return graphs


def measure_tail(labelled_share: float | None, seed: int, round_count: int) -> dict[str, float]:
    """Return figures of the large banks beside a tail with `labelled_share`, or alone if None."""
    banks = load_banks(Case("economy", bank_count=_LARGE_COUNT), seed, None)
    large = [each.graphs[-1] for each in banks]
    tiny = [] if labelled_share is None else generate_tiny_banks(labelled_share, seed)
    model = ModelSpec(feature_names=large[0].feature_names)
    # The same cap on a bank's share as 400 large banks would meet: none.
    federation = LongTailFederation(model, "fidelity", seed, max_size_share=1.0)
    federation.ingest_snapshots(large + tiny)
    federation._graphs = large + tiny * _COPY_COUNT
    federation.run_rounds(round_count)
    pairs = [
        np.stack([bank.true_labels, predict_fraud(graph, federation.averaged_parameters, model)])[
            :, graph.labels < 0
        ]
        for bank, graph in zip(banks, large, strict=True)
    ]
    entries = federation.contributors
    return {
        "auprc": round(average_precision_score(*np.hstack(pairs)), 4),
        "weight": round(sum(each.weight for each in entries[:_LARGE_COUNT]), 3),
        "clip_factor": round(
            float(np.mean([each.clip_factor for each in entries[:_LARGE_COUNT]])), 3
        ),
        "flagged_count": sum(each.flagged for each in entries),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="one round")
    parser.add_argument("--seed", type=int, default=20)
    options = parser.parse_args()
    round_count = 1 if options.quick else 40
    cases = {"alone": None, "quarter_labelled": 0.25, "all_labelled": 1.0}
    print(
        json.dumps(
            {name: measure_tail(share, options.seed, round_count) for name, share in cases.items()}
        )
    )


if __name__ == "__main__":
    main()
