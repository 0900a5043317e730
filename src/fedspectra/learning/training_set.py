"""What a bank trains on: its current graph under static labels, and its stored examples."""

from collections.abc import Iterator
from functools import cached_property

import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import read_bank_labels
from fedspectra.learning.batch import Batch
from fedspectra.learning.examples.history import Examples, advance_examples
from fedspectra.learning.examples.stratum import StoredStratum
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.faults import FaultRates
from fedspectra.learning.inputs.subgraphs import sample_subgraph
from fedspectra.learning.label_log import LabelLog, update_label_log
from fedspectra.learning.labels import (
    BalancedSample,
    count_other_labels,
    draw_balanced_sample,
    group_labelled_accounts,
)
from fedspectra.protocol.model import ModelSpec, TrainingSpec

_VALIDATION_MINORITY_SIZE = 256
_VALIDATION_SIZE_FACTOR = 24
_VALIDATION_SIZE_RANGE = (512, 4096)


class TrainingSet:
    """Draws from both strata, in proportion to the fraud accounts that each has.

    Without `examples`, they are captured from the history within `graph`.
    """

    def __init__(
        self, graph: Graph, model: ModelSpec, hop_count: int, examples: Examples | None
    ) -> None:
        if examples is None:
            examples = Examples(update_label_log(LabelLog(), graph, None, model.class_count))
            if examples.log.entries["is_late"].any():
                examples = advance_examples(Examples(), graph, None, model)
        self._labels = read_bank_labels(graph, model.class_count, examples.log)
        self._hop_count = hop_count
        self.builder = InputBuilder(graph, model, labels=self._labels.inputs)
        self._stored: StoredStratum | None = None
        if examples.segments and examples.log.window:
            self._stored = StoredStratum(examples, graph, self._labels, model, hop_count)
        stored_count = self._stored.fraud_count if self._stored else 0.0
        counts = self._labels.target_counts
        self.class_counts = counts + self._labels.pending_counts
        """The accounts of each class, with the fraud that awaits its label."""
        self.minority_count = float(counts.sum() - counts.max()) + stored_count
        """The labelled accounts outside the largest class."""
        # Without an example of its late fraud, the bank would teach that there is none.
        self._is_usable = bool(self.minority_count or not self._labels.pending_counts.any())
        self._stored_share = stored_count / max(self.minority_count, 1e-9)

    def draw_steps(
        self, training: TrainingSpec, generator: np.random.Generator, phantom_rate: float = 0.0
    ) -> Iterator[list[Batch]]:
        """Yield the non-empty batches of each local step. Without usable labels there is none."""
        if not self._is_usable:
            return
        seed = int(generator.integers(2**31))
        stored_size = round(self._stored_share * training.batch_size)
        strata, step_count = [], training.local_steps
        if size := training.batch_size - stored_size:
            samples = [
                draw_balanced_sample(self._class_rows[0], size, generator)
                for _ in range(step_count)
            ]
            builder = self.builder.with_fault(FaultRates(join_phantom=phantom_rate), seed=seed)
            strata.append(self._build_batches(builder, samples))
        if self._stored and stored_size:
            strata.append(self._stored.draw_training_batches(step_count, stored_size, generator))
        for step in zip(*strata, strict=True):
            if batches := [batch for batch in step if len(batch.labels)]:
                yield batches

    def draw_validation_batch(self) -> Batch:
        """Return held-out accounts of the larger stratum, the same ones in each round."""
        counts = self.class_counts
        # With too few legitimate accounts, none outranks any fraud, which inflates the AUPRC.
        imbalance = counts.sum() / max(counts.sum() - counts.max(), 1)
        size = int(np.clip(_VALIDATION_SIZE_FACTOR * imbalance, *_VALIDATION_SIZE_RANGE))
        if self._stored and self._stored_share > 0.5:
            return self._stored.draw_validation_batch(size, _VALIDATION_MINORITY_SIZE)
        generator = np.random.default_rng(0)
        class_rows = [rows if self._is_usable else rows[:0] for rows in self._class_rows[1]]
        sample = draw_balanced_sample(class_rows, size, generator, _VALIDATION_MINORITY_SIZE)
        return next(self._build_batches(self.builder, [sample]))

    @cached_property
    def _class_rows(self) -> tuple[list[UInt32Array], list[UInt32Array]]:
        graph, class_count = self.builder.graph, self.builder.shape.class_count
        return group_labelled_accounts(graph, self._labels.targets, class_count)

    def _build_batches(
        self, builder: InputBuilder, samples: list[BalancedSample]
    ) -> Iterator[Batch]:
        """Yield a batch per sample. They overlap heavily, so their inputs are built together."""
        rows = np.unique(np.concatenate([sample.rows for sample in samples]))
        subgraph = sample_subgraph(builder, rows, self._hop_count)
        for sample in samples:
            labels = self._labels.targets[sample.rows]
            yield Batch(
                subgraph.select_accounts(rows.searchsorted(sample.rows)),
                labels,
                count_other_labels(self._labels.target_counts, labels),
                sample.inclusion_rates,
            )
