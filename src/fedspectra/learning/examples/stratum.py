"""Mini-batches of stored examples, under the labels that are known now."""

from collections.abc import Iterator

import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import BankLabels
from fedspectra.learning.batch import Batch
from fedspectra.learning.examples.eviction import find_touched_examples
from fedspectra.learning.examples.history import Examples
from fedspectra.learning.examples.segment import restore_inputs
from fedspectra.learning.inputs.subgraphs import Indices, Subgraph, concatenate_subgraphs
from fedspectra.learning.label_log import CLOSURE_WINDOW_SHARE, find_account_rows
from fedspectra.learning.labels import HELD_OUT_PERCENT

_RECENT_DELAY_SHARE = 1 / 3
"""A label of this age, as a share of the label delay, has half the weight of a new one."""


class StoredStratum:
    """Labels and sampling weights of `examples`, which has a segment and a window."""

    def __init__(self, examples: Examples, graph: Graph, bank_labels: BankLabels) -> None:
        log, self._segments = examples.log, examples.segments
        assert log.window is not None
        table = np.concatenate([segment.examples for segment in self._segments])
        entries, rows = log.find_entries(table["key"]), find_account_rows(graph, table["key"])
        self._labels = entries["label"]
        self._is_held_out = table["key"] % 100 < HELD_OUT_PERCENT
        ages = log.window.end - table["cutoff"]
        # The remaining delay of a fraud that awaits its label has about a triangular density.
        self._maturities = 1 - (1 - (ages / log.label_delay).clip(0, 1)) ** 2
        retracted = log.entries["key"][log.entries["label"] == 0]
        is_valid = ~np.concatenate(
            [
                each.find_examples_showing(retracted)
                | find_touched_examples(each, examples.incidents)
                for each in self._segments
            ]
        )

        # The longer before its label an example ends, the less likely the fraud had begun.
        lead_times = (entries["time"] - table["cutoff"]) / log.label_delay
        is_before_label = np.where(
            entries["is_late"],
            lead_times > 0,
            (lead_times >= 0) & (ages > CLOSURE_WINDOW_SHARE * log.window.length),
        )
        is_case = is_valid & (self._labels > 0) & is_before_label & (lead_times < 1)
        is_case &= table["activity"] > 0
        weights = np.where(is_case, 1 - lead_times, 0)
        _, accounts = np.unique(table["key"][is_case], return_inverse=True)
        weights[is_case] /= np.bincount(accounts, weights[is_case]).clip(min=1)[accounts]
        self.fraud_count = float(weights.sum())
        """About the number of fraud accounts that have an example."""
        # New labels weigh more, so that a new pattern is learned soon. Old ones fade only slowly.
        label_ages = (log.window.end - entries["time"][is_case]).clip(min=0) / log.label_delay
        weights[is_case] /= 1 + label_ages / _RECENT_DELAY_SHARE

        # Controls come from each capture in proportion to its cases, so no capture predicts fraud.
        is_unknown = (rows >= 0) & (bank_labels.inputs[rows] < 0)
        is_control = is_valid & (self._labels == 0) & ~is_unknown
        _, captures = np.unique(table["cutoff"], return_inverse=True)
        control_counts = np.bincount(captures, is_control).clip(min=1)
        control_weights = (np.bincount(captures, weights) / control_counts)[captures]
        control_weights += self._maturities / control_counts.max()
        self._weights = np.where(is_control, control_weights, weights)

        self._class_counts = bank_labels.target_counts + bank_labels.pending_counts
        self._class_counts = self._class_counts.clip(min=1)

    def draw_batches(
        self, batch_count: int, size: int, generator: np.random.Generator, *, is_held_out: bool
    ) -> Iterator[Batch]:
        """Yield `batch_count` batches of at most about `size` training or held-out examples."""
        is_eligible = (self._is_held_out == is_held_out) & (self._weights > 0)
        classes = [
            np.flatnonzero(is_eligible & (self._labels == label))
            for label in range(len(self._class_counts))
        ]
        samples = [self._draw_sample(classes, size, generator) for _ in range(batch_count)]
        distinct = np.unique(np.concatenate(samples))
        subgraph = self._read_subgraph(distinct)
        for indices in samples:
            labels = self._labels[indices]
            counts = np.bincount(labels, minlength=len(classes)).clip(min=1e-3)
            codes = subgraph.select_accounts(distinct.searchsorted(indices))
            yield Batch(
                codes.convert_inputs(restore_inputs),
                labels,
                self._class_counts[None],
                counts / self._class_counts,
                self._maturities[indices],
            )

    def _draw_sample(
        self, classes: list[Indices], size: int, generator: np.random.Generator
    ) -> Indices:
        """Return a systematic sample by weight, as evenly across `classes` as they allow."""
        chosen, remaining = [np.empty(0, np.int64)], max(size, len(classes))
        for rank, indices in enumerate(sorted(classes, key=len)):
            if len(indices):
                weights = self._weights[indices]
                bounds = weights.cumsum()
                effective_count = round(bounds[-1] ** 2 / (weights @ weights))
                count = min(effective_count, remaining // (len(classes) - rank))
                points = (np.arange(count) + generator.random(count)) * (bounds[-1] / count)
                chosen.append(indices[bounds[:-1].searchsorted(points)])
                remaining -= count
        return np.concatenate(chosen)

    def _read_subgraph(self, indices: Indices) -> Subgraph:
        """Return the subgraph of the examples at the ascending `indices`."""
        starts = np.cumsum([0, *(len(each.examples) for each in self._segments[:-1])])
        parts = np.split(indices, indices.searchsorted(starts[1:]))
        return concatenate_subgraphs(
            [
                segment.subgraph.select_accounts(part - start)
                for segment, part, start in zip(self._segments, parts, starts, strict=True)
            ]
        )
