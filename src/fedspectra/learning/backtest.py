"""Ranks a bank's held-out accounts as of a cutoff, to compare with the labels that came later."""

from pathlib import Path

import numpy as np
import torch

from fedspectra.arrays import Float32Array
from fedspectra.graph.transfers import Overlay
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import hide_later_labels, read_bank_labels
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.label_log import LabelLog, find_account_rows
from fedspectra.learning.labels import HELD_OUT_PERCENT
from fedspectra.learning.layerwise import compute_network_logits
from fedspectra.learning.model import instantiate_model
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

_DEFAULT_DAY_COUNT = 14


class Backtest:
    """The held-out accounts without a fraud label at `cutoff`, and whether each got one later.

    No model trains on those accounts. `cutoff` is `day_count` days before the end of the window of
    `log`: by default 14, or half of a shorter window. It is None if no label has a known time; the
    test is then of the held-out labels on the current graph.
    """

    def __init__(
        self, graph: Graph, model: ModelSpec, log: LabelLog, day_count: float | None
    ) -> None:
        self._model, labels = model, read_bank_labels(graph, model.class_count, log)
        self._class_counts = labels.target_counts + labels.pending_counts
        self.cutoff = _select_cutoff(log, day_count)
        inputs, is_fraud = labels.inputs, labels.targets > 0
        is_candidate = labels.targets >= 0
        if self.cutoff is not None:
            inputs = hide_later_labels(graph, labels, log, self.cutoff, np.random.default_rng(0))
            later = log.entries[log.entries["is_late"] & (log.entries["time"] > self.cutoff)]
            rows = find_account_rows(graph, later["key"][later["label"] > 0])
            is_fraud = np.zeros(graph.account_count, np.bool_)
            is_fraud[rows[rows >= 0]] = True
            is_candidate = is_fraud | (labels.inputs <= 0)
            graph = _hide_later_transfers(graph, self.cutoff)
        is_tested = is_candidate & (graph.node_keys[graph.account_nodes] % 100 < HELD_OUT_PERCENT)
        self.is_fraud, self._nodes = is_fraud[is_tested], graph.account_nodes[is_tested]
        self._builder = InputBuilder(graph, model, labels=inputs)

    def compute_log_odds(self, parameters: Tensors, directory: Path | None) -> Float32Array:
        """Return each tested account's log-odds of fraud. Temporary files go to `directory`."""
        module = instantiate_model(self._model, parameters)
        logits = compute_network_logits([module.network], self._builder, self._nodes, directory)[0]
        logits += module.compute_offsets(torch.from_numpy(self._class_counts)).detach().numpy()
        return np.asarray(np.logaddexp.reduce(logits[:, 1:], axis=1) - logits[:, 0])


def _select_cutoff(log: LabelLog, day_count: float | None) -> float | None:
    if (window := log.window) is None or not log.entries["is_late"].any():
        return None
    if day_count is None:
        return window.end - min(window.convert_days(_DEFAULT_DAY_COUNT), window.length / 2)
    if window.convert_days(day_count) >= window.length:
        raise InputError(
            f"the transfers span {window.length / window.convert_days(1):.1f} days, so none "
            f"precedes a cutoff {day_count:g} days ago. Use fewer days."
        )
    return window.end - window.convert_days(day_count)


def _hide_later_transfers(graph: Graph, cutoff: float) -> Graph:
    """Return the snapshot of `graph` without its hidden rows and those dated after `cutoff`."""
    is_hidden = graph.get_column("timestamp") > cutoff
    if graph.overlay:
        is_hidden[graph.overlay.removed_rows] = True
    return graph.with_overlay(Overlay(np.flatnonzero(is_hidden).astype(np.uint32)))
