"""Mini-batches of stored examples, under the labels that are known now."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array, Int64Array, UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import BankLabels
from fedspectra.learning.batch import Batch
from fedspectra.learning.examples.conversion import convert_subgraph
from fedspectra.learning.examples.eviction import find_touched_examples
from fedspectra.learning.examples.history import Examples
from fedspectra.learning.examples.segment import restore_inputs
from fedspectra.learning.inputs.subgraphs import Subgraph, concatenate_subgraphs
from fedspectra.learning.label_log import find_account_rows
from fedspectra.learning.labels import HELD_OUT_PERCENT, allocate_sample
from fedspectra.protocol.model import ModelSpec

_OUTDATED_WINDOW_SHARE = 0.2
_MIN_WINDOW_SHARE = 0.1
_RECENT_DELAY_SHARE = 1 / 3
"""A label of this age, as a share of the label delay, has half the weight of a new one."""


class StoredStratum:
    """Labels and sampling weights of `examples`, which has a segment and a window.

    A case is an example that ends within the label delay before its account's fraud label, and
    shows a transfer. A control is an example of an account that counts as legitimate.
    The batches have the inputs of `model`, whose network has `hop_count` hops.
    """

    def __init__(
        self,
        examples: Examples,
        graph: Graph,
        bank_labels: BankLabels,
        model: ModelSpec,
        hop_count: int,
    ) -> None:
        log, self._segments = examples.log, examples.segments
        self._model, self._hop_count = model, hop_count
        assert log.window is not None
        table = np.concatenate([segment.examples for segment in self._segments])
        entries, rows = log.find_entries(table["key"]), find_account_rows(graph, table["key"])
        is_valid = ~_find_invalid_examples(examples, graph.read_undecided_keys())
        is_valid &= entries["label"] < model.class_count
        ages = log.window.end - table["cutoff"]
        self._labels, self._is_held_out = entries["label"], table["key"] % 100 < HELD_OUT_PERCENT
        self._class_counts = (bank_labels.target_counts + bank_labels.pending_counts).clip(min=1)
        _, self._captures = np.unique(table["cutoff"], return_inverse=True)
        is_unknown = (rows >= 0) & (bank_labels.inputs[rows] < 0)
        self._is_control = is_valid & (self._labels == 0) & ~is_unknown
        # The remaining delay of a fraud that awaits its label has about a triangular density.
        self._maturities = 1 - (1 - (ages / log.label_delay).clip(0, 1)) ** 2

        lead_times = (entries["time"] - table["cutoff"]) / log.label_delay
        # Until the window has moved on, the current graph shows a static label's example.
        has_moved = log.window.start - table["start"] > _OUTDATED_WINDOW_SHARE * log.window.length
        is_outdated = has_moved | ~entries["is_static"]
        is_due = np.where(entries["is_late"], lead_times > 0, (lead_times >= 0) & is_outdated)
        self._cases = cases = np.flatnonzero(
            is_valid & (self._labels > 0) & is_due & (lead_times < 1) & (table["activity"] > 0)
        )
        # The longer before its label an example ends, the less likely the fraud had begun.
        weights = 1 - lead_times[cases]
        window_shares = (table["cutoff"] - table["start"])[cases] / log.window.length
        # journal/late-labels.md has the tuning of the exponents.
        self._validation_weights = weights**3 * window_shares.clip(_MIN_WINDOW_SHARE, 1) ** 4
        _, accounts = np.unique(table["key"][cases], return_inverse=True)
        weights = weights / np.bincount(accounts, weights).clip(min=1)[accounts]
        self.fraud_count = float(weights.sum())
        """About the number of fraud accounts that have a case."""
        # New labels weigh more, so that a new pattern is learned soon. Old ones fade only slowly.
        label_ages = (log.window.end - entries["time"][cases]).clip(min=0) / log.label_delay
        self._training_weights = weights / (1 + label_ages / _RECENT_DELAY_SHARE)

    def draw_training_batches(
        self, batch_count: int, size: int, generator: np.random.Generator
    ) -> Iterator[Batch]:
        """Yield `batch_count` class-balanced batches of at most `size` examples."""
        weights = self._add_controls(self._training_weights) * ~self._is_held_out
        return self._draw_batches(weights, batch_count, size, size, generator)

    def draw_validation_batch(self, size: int, minority_size: int) -> Batch:
        """Return at most `size` held-out examples, and `minority_size` of a smaller class.

        It prefers cases whose fraud had surely begun, since no model can find the others, and
        cases that show a whole window, as every scored account does.
        """
        weights = self._add_controls(self._validation_weights) * self._is_held_out
        return next(self._draw_batches(weights, 1, size, minority_size, np.random.default_rng(0)))

    def _add_controls(self, case_weights: Float64Array) -> Float64Array:
        """Return the weight of every example, given those of the cases.

        Controls come from each capture in proportion to its cases, so no capture predicts fraud.
        """
        weights = np.zeros(len(self._labels))
        weights[self._cases] = case_weights
        control_counts = np.bincount(self._captures, self._is_control).clip(min=1)
        control_weights = (np.bincount(self._captures, weights) / control_counts)[self._captures]
        control_weights += self._maturities / control_counts.max()
        return np.where(self._is_control, control_weights, weights)

    def _draw_batches(
        self,
        weights: Float64Array,
        batch_count: int,
        size: int,
        minority_size: int,
        generator: np.random.Generator,
    ) -> Iterator[Batch]:
        """Yield batches with a stratified sample of each class, in proportion to `weights`."""
        labels = range(len(self._class_counts))
        classes = [np.flatnonzero((weights > 0) & (self._labels == label)) for label in labels]
        shares = [weights[indices] / weights[indices].sum() for indices in classes]
        effective_sizes = [round(1 / (each @ each)) if len(each) else 0 for each in shares]
        counts, columns = allocate_sample(effective_sizes, size, minority_size), []
        for indices, each, count in zip(classes, shares, counts, strict=True):
            points = (np.arange(count) + generator.random((batch_count, count))) / count
            columns.append(indices[each[:-1].cumsum().searchsorted(points)])
        distinct = np.unique(samples := np.hstack(columns))
        codes = self._read_subgraph(distinct)
        for step in range(batch_count):
            indices = samples[step, :]
            yield Batch(
                codes.select_accounts(distinct.searchsorted(indices)).convert_inputs(
                    restore_inputs
                ),
                self._labels[indices],
                self._class_counts[None],
                counts.clip(min=1e-3) / self._class_counts,
                self._maturities[indices],
            )

    def _read_subgraph(self, indices: Int64Array) -> Subgraph:
        """Return the subgraph of the examples at the ascending `indices`."""
        starts = np.cumsum([0, *(len(each.examples) for each in self._segments[:-1])])
        parts = np.split(indices, indices.searchsorted(starts[1:]))
        return concatenate_subgraphs(
            [
                convert_subgraph(
                    segment.subgraph.select_accounts(part - start),
                    segment.model,
                    self._model,
                    self._hop_count,
                )
                for segment, part, start in zip(self._segments, parts, starts, strict=True)
            ]
        )


def _find_invalid_examples(examples: Examples, undecided_keys: UInt64Array) -> NDArray[np.bool_]:
    """Return whether each example shows a retracted label, or an incident touches it.

    An example is also invalid if `undecided_keys` has its account or a fraud label that it shows.
    """
    retracted = examples.log.entries["key"][examples.log.entries["label"] == 0]
    corrected_periods = examples.origin.corrected_periods if examples.origin else None
    is_invalid = np.concatenate(
        [
            each.find_examples_showing(np.append(retracted, undecided_keys))
            | np.isin(each.examples["key"], undecided_keys)
            | find_touched_examples(each, examples.incidents, corrected_periods)
            for each in examples.segments
        ]
    )
    cutoffs = np.concatenate([each.examples["cutoff"] for each in examples.segments])
    for start, end in examples.faulty_cutoffs:
        is_invalid |= (cutoffs >= start) & (cutoffs <= end)
    return is_invalid
