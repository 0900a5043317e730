"""Consortia in one process, with the product's detector, in which one bank's updates are faulty."""

import copy
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from sklearn.metrics import average_precision_score

from benchmarks.quality.consortia import Case, load_banks
from benchmarks.quality.federation import Federation
from benchmarks.quality.late_labels.patterns import keep_pattern
from benchmarks.quality.late_labels.timeline import generate_product_timelines
from fedspectra.client.averaging import average_parameters, list_averaged_versions
from fedspectra.learning.epoch import fit_epoch
from fedspectra.learning.examples import Examples, advance_examples
from fedspectra.protocol.manifest import summarize_validation
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.update import ModelVersion

UPDATE_FAULTS = ("reversed", "reversed_x10", "random", "random_x100", "x10")
_PATTERN_DAYS = 77, 105


class Consortium(Federation):
    """Banks of `dataset`, largest first. It is `late` for the product's generator with late labels.

    There the first bank alone has a new fraud pattern, from `deliver_new_pattern` on.
    """

    def __init__(
        self, dataset: str, bank_count: int, seed: int, data_directory: Path | None
    ) -> None:
        self.fault: str | None = None
        self._auprcs: tuple[float, ...] = ()
        self._first_averaged_version = 0
        self.faulty_index = seed % bank_count
        if dataset == "late":
            timelines = generate_product_timelines(
                126, bank_count=bank_count, min_account_count=1000, size_ratio=10, seed=seed
            )
            timelines.sort(key=lambda each: -len(each.accounts))
            self._timelines = [
                keep_pattern(each, _PATTERN_DAYS[0], _PATTERN_DAYS[1] * (index == 0))
                for index, each in enumerate(timelines)
            ]
            graphs = [each.build_snapshot(42) for each in self._timelines]
        else:
            banks = load_banks(Case(dataset, bank_count=bank_count), seed, data_directory)
            banks.sort(key=lambda each: -len(each.true_labels))
            graphs = [each.graphs[-1] for each in banks]
            self._outcomes = [
                np.where(each.graphs[-1].labels < 0, each.true_labels, -1) for each in banks
            ]
        super().__init__(ModelSpec(feature_names=graphs[0].feature_names), "fidelity", seed)
        self.graphs = graphs
        if dataset == "late":
            self.examples = [
                advance_examples(Examples(), each, None, self._policy.model) for each in graphs
            ]
            self._replay_days(range(49, _PATTERN_DAYS[0] + 1, 7))
        self.ingest_snapshots(self.graphs)

    def create_branch(self, **training: float) -> "Consortium":
        """Return a copy that continues independently, with other `training` settings if any."""
        branch = copy.copy(self)
        branch._generator, branch._versions = copy.deepcopy(self._generator), [*self._versions]
        branch._policy = replace(self._policy, training=replace(self._policy.training, **training))
        if training:  # `set-policy` ends the mean of the recent versions.
            branch._first_averaged_version = self._version
        return branch

    def run_rounds(self, round_count: int) -> None:
        for _ in range(round_count):
            super().run_rounds(1)
            self._auprcs += (summarize_validation(self.contributors).auprc or 0.0,)

    def deliver_new_pattern(self) -> None:
        """Give the banks four more weeks at once. Their published signatures stay as they are."""
        self._replay_days(range(_PATTERN_DAYS[0] + 7, _PATTERN_DAYS[1] + 1, 7))
        self._graphs = self.graphs

    def alter_delta(self, index: int, delta: np.ndarray) -> np.ndarray:
        if self.fault in (None, "absent") or index != self.faulty_index:
            return delta
        if self.fault.startswith("random"):
            random = np.random.default_rng(self._version)
            delta = random.standard_normal(len(delta), np.float32) * delta.std()
        return (
            delta * (-1 if "reversed" in self.fault else 1) * int(self.fault.partition("x")[2] or 1)
        )

    def get_version(self) -> ModelVersion:
        """Return the latest version, as a bank that averages versions has it."""
        first = self._first_averaged_version
        versions = [each for each in list_averaged_versions(self._version) if each >= first]
        averaged = average_parameters([self._versions[each] for each in versions])
        auprcs = tuple(filter(None, (self._auprcs[each - 1] for each in versions if each > first)))
        return ModelVersion(
            self._version,
            self._policy,
            self.parameters,
            None,
            averaged_parameters=averaged,
            published_auprcs=auprcs,
        )

    def list_update_alarms(self) -> list[int]:
        """Return the indices of the banks with an open incident of their updates."""
        return [
            index
            for index, each in enumerate(self.contributors)
            if each.diagnosis and any(name.endswith("_update") for name in each.diagnosis.evidence)
        ]

    def measure_auprc(self, excluded_index: int) -> float:
        """Return the pooled AUPRC of the other banks' first `predict`, on unlabelled accounts."""
        pairs = []
        for index, (graph, outcomes) in enumerate(zip(self.graphs, self._outcomes, strict=True)):
            if index != excluded_index:
                examples, rows = (
                    self.examples[index] if self.examples else None,
                    np.flatnonzero(outcomes >= 0),
                )
                predictor = fit_epoch(graph, examples, self.get_version()).create_predictor(
                    graph, examples
                )
                pairs.append([outcomes[rows], predictor.predict_probabilities(rows)[:, 1]])
        return float(average_precision_score(*np.hstack(pairs)))

    def _merge_deltas(self, deltas: Sequence[np.ndarray]) -> np.ndarray:
        if self.fault != "absent":
            return super()._merge_deltas(deltas)
        deltas = [each * (index != self.faulty_index) for index, each in enumerate(deltas)]
        return super()._merge_deltas(deltas) / (1 - self.contributors[self.faulty_index].weight)

    def _replay_days(self, days: range) -> None:
        for day in days:
            graphs = [each.build_snapshot(day) for each in self._timelines]
            arguments = zip(self.examples, graphs, self.graphs, strict=True)
            self.examples, self.graphs = (
                [advance_examples(*each, self._policy.model) for each in arguments],
                graphs,
            )
        self._outcomes = [each.get_later_labels(days[-1], 21) for each in self._timelines]
