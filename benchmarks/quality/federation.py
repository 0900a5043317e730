"""Federated rounds in one process, with the product's training, weighting and aggregation."""

from collections.abc import Sequence

import numpy as np

from fedspectra.client.averaging import average_parameters, list_averaged_versions
from fedspectra.coordinator.pipeline.aggregation import apply_step, sum_updates
from fedspectra.graph.version import Graph
from fedspectra.learning import (
    adapt_parameters,
    create_initial_parameters,
    predict_scores,
    train_update,
)
from fedspectra.learning.examples import Examples
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy, WeightingPolicy
from fedspectra.protocol.tensors import (
    TensorLayout,
    Tensors,
    decode_tensors,
    encode_tensors,
    round_delta,
)
from fedspectra.signature import compute_signature
from fedspectra.signature.compute import VolumeOrigin
from fedspectra.signature.degrees import compute_degree_laplacian
from fedspectra.weighting import create_initial_state, weigh_round
from fedspectra.weighting.direction import REFERENCE_DISTANCE, DirectionMeter, create_reference


def predict_fraud(graph: Graph, parameters: Tensors, model: ModelSpec) -> np.ndarray:
    """Return the scores that `predict` gives: those of the model after adaptation to `graph`."""
    adapted = adapt_parameters(graph, parameters, model, TrainingSpec())
    return predict_scores(graph, adapted, model)[:, 1]


class Federation:
    """Every bank reports in every round, and none repairs its graph.

    `rule` is a value of `--aggregation`, and `settings` are those of `WeightingPolicy`.
    """

    def __init__(
        self,
        model: ModelSpec,
        rule: str,
        seed: int,
        training: TrainingSpec | None = None,
        **settings: float,
    ) -> None:
        weighting = WeightingPolicy(aggregation=rule, **settings)
        self._policy = Policy(model=model, training=training or TrainingSpec(), weighting=weighting)
        self._generator = np.random.default_rng(seed)
        self._model = encode_tensors(create_initial_parameters(model, seed))
        self._layout = TensorLayout.from_model(self._model)
        self._optimizer_state: bytes | None = None
        self._detector_state = create_initial_state()
        self._version, self._versions = 0, [self.parameters]
        self._graphs: Sequence[Graph] = ()
        self.examples: Sequence[Examples] = ()
        """Of each bank, if they are not captured from its graph alone."""
        self.contributors: tuple[Contributor, ...] = ()

    @property
    def parameters(self) -> Tensors:
        return decode_tensors(self._model)

    @property
    def averaged_parameters(self) -> Tensors:
        """The mean of the recent versions, which `predict` uses."""
        return average_parameters(
            [self._versions[each] for each in list_averaged_versions(self._version)]
        )

    def ingest_snapshots(self, graphs: Sequence[Graph]) -> None:
        """Give each bank its next snapshot."""
        previous = self._graphs or [None] * len(graphs)
        self._signatures = [
            compute_signature(graph, earlier, volume_origin=VolumeOrigin(0.0, 0))
            | {
                "degree_laplacian": float(
                    f"{compute_degree_laplacian(graph, includes_hubs=True):.3g}"
                )
            }
            for graph, earlier in zip(graphs, previous, strict=True)
        ]
        self._graphs = graphs

    def run_rounds(self, round_count: int) -> None:
        for _ in range(round_count):
            earlier = encode_tensors(self._versions[max(self._version - REFERENCE_DISTANCE, 0)])
            reference = create_reference(self._model, earlier, self._policy.training)
            self._meter = reference and DirectionMeter(reference)
            contributions, deltas = zip(
                *map(self._train_bank, range(len(self._graphs))), strict=True
            )
            weights = weigh_round(contributions, self._detector_state, self._policy, self._version)
            self.contributors, self._detector_state = weights.contributors, weights.state
            self._model, self._optimizer_state = apply_step(
                self._model,
                self._optimizer_state,
                self._merge_deltas(deltas),
                self._policy.training,
            )
            self._version += 1
            self._versions.append(self.parameters)

    def alter_delta(self, index: int, delta: np.ndarray) -> np.ndarray:
        """Return what the bank `index` sends for its trained `delta`."""
        return delta

    def _merge_deltas(self, deltas: Sequence[np.ndarray]) -> np.ndarray:
        value_count = self._layout.value_count
        coefficients = {
            each.client_id: each.weight * each.clip_factor for each in self.contributors
        }
        return sum_updates(coefficients, lambda client_id: deltas[int(client_id)], value_count)

    def _train_bank(self, index: int) -> tuple[Contribution, np.ndarray]:
        graph, policy = self._graphs[index], self._policy
        seed = int(self._generator.integers(2**31))
        examples = self.examples[index] if self.examples else None
        result = train_update(graph, self.parameters, policy.model, policy.training, seed, examples)
        delta = self.alter_delta(
            index, self._layout.get_values(encode_tensors(round_delta(result.delta)))
        )
        contribution = Contribution(
            client_id=f"{index:04}",
            update_id="",
            update_digest="",
            base_version=self._version,
            graph_version=graph.version,
            account_count=graph.account_count,
            snapshot=graph.snapshot,
            snapshot_id=graph.snapshot_id,
            scores=self._signatures[index],
            repaired_scores=None,
            update_norm=float(np.linalg.norm(delta)),
            validation=result.validation,
            direction=self._meter and self._meter.measure_update(self._layout.encode_values(delta)),
        )
        return contribution, delta
