"""Rounds of healthy banks in one process, with the product's examples, training and server step."""

from collections.abc import Iterable, Sequence

import numpy as np

from benchmarks.quality.late_labels.timeline import BankTimeline
from fedspectra.coordinator.pipeline.aggregation import apply_step
from fedspectra.graph.version import Graph
from fedspectra.learning import (
    adapt_parameters,
    create_initial_parameters,
    predict_scores,
    train_update,
)
from fedspectra.learning.examples import Examples, advance_examples
from fedspectra.protocol.model import ModelSpec, TrainingSpec, ValidationMetrics
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.tensors import TensorLayout, Tensors, decode_tensors, encode_tensors


class Consortium:
    def __init__(self, graphs: Sequence[Graph], seed: int) -> None:
        self.model, self.training = ModelSpec(feature_names=graphs[0].feature_names), TrainingSpec()
        self.graphs: Sequence[Graph] = [None] * len(graphs)
        self.examples = [Examples()] * len(graphs)
        self.validations: list[ValidationMetrics] = []
        self._generator = np.random.default_rng(seed)
        self._content = encode_tensors(create_initial_parameters(self.model, seed))
        self._momentum: bytes | None = None
        self.ingest_snapshots(graphs)

    def ingest_snapshots(self, graphs: Sequence[Graph]) -> None:
        """Give each bank its next snapshot."""
        arguments = zip(self.examples, graphs, self.graphs, strict=True)
        self.examples = [advance_examples(*each, self.model) for each in arguments]
        self.graphs = graphs

    def replay_days(
        self, timelines: Sequence[BankTimeline], days: Iterable[float], **options: bool
    ) -> None:
        """Ingest the snapshot of each of `days`. `options` are those of `export_tables`."""
        for day in days:
            self.ingest_snapshots([each.build_snapshot(day, **options) for each in timelines])

    @property
    def parameters(self) -> Tensors:
        return decode_tensors(self._content)

    def compute_weights(self) -> np.ndarray:
        sizes = np.array([graph.account_count for graph in self.graphs])
        return sizes / sizes.sum()

    def run_rounds(self, round_count: int) -> None:
        layout = TensorLayout.from_model(self._content)
        for _ in range(round_count):
            arguments = (decode_tensors(self._content), self.model, self.training)
            results = [
                train_update(graph, *arguments, int(self._generator.integers(2**31)), examples)
                for graph, examples in zip(self.graphs, self.examples, strict=True)
            ]
            deltas = np.stack([layout.get_values(encode_tensors(each.delta)) for each in results])
            self.norms = norms = np.linalg.norm(deltas, axis=1)
            clip_factors = np.minimum(WeightingPolicy().clip_multiple * np.median(norms) / norms, 1)
            step = (self.compute_weights() * clip_factors) @ deltas
            self._content, self._momentum = apply_step(
                self._content, self._momentum, step, self.training
            )
            self.validations = [each.validation for each in results]

    def predict_fraud(self, index: int, *, is_adapted: bool = True) -> np.ndarray:
        """Return the scores of bank `index`. `predict` gives the adapted ones."""
        graph, examples = self.graphs[index], self.examples[index]
        parameters = decode_tensors(self._content)
        if is_adapted:
            parameters = adapt_parameters(graph, parameters, self.model, self.training, examples)
        return predict_scores(graph, parameters, self.model, examples=examples)[:, 1]
