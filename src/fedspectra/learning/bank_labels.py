"""What a bank's labels say about its current graph."""

import logging
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array, UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.hashing import mix_bits
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.label_log import LabelLog, find_account_rows, update_label_log

logger = logging.getLogger(__name__)

MEAN_DELAY_SHARE = 2 / 3
"""The mean time from a fraud to its label, as a share of the longest usual one."""
_PLAUSIBLE_FRAUD_SHARES = (0.05, 0.25)
_PARTIAL_COVERAGES = (0.01, 0.3)
"""Below, labels 0 are only a few cleared alerts. Above, they represent the bank."""

_reported_invalid_labels: set[tuple[int, int]] = set()

Labels = NDArray[np.int16]


@dataclass(frozen=True)
class BankLabels:
    """Labels by account row, with -1 for unknown."""

    inputs: Labels
    """What the network sees of an account's partners."""
    targets: Labels
    """What the current graph may be trained on: `inputs` without fraud that it need not show."""
    target_counts: NDArray[np.int64]
    """The number of `targets` of each class."""
    pending_counts: NDArray[np.float64]
    """How `target_counts` are expected to change once all fraud so far is labelled. Sums to 0."""
    implied_share: float
    """The share of the unlabelled accounts that `inputs` and `targets` show as legitimate."""

    @property
    def class_counts(self) -> NDArray[np.float64]:
        """The accounts of each class, with the fraud that awaits its label."""
        return self.target_counts + self.pending_counts


def read_bank_labels(
    graph: Graph, class_count: int, log: LabelLog | None = None, implied_share: float | None = None
) -> BankLabels:
    """Return the labels of `graph`. Without its `log`, only `labelled_at` dates a label.

    By default, `implied_share` follows from the declared `empty_labels`, or else from the numbers
    of labels.
    """
    log = log or update_label_log(LabelLog(), graph, None, class_count)
    log = replace(log, entries=log.entries[log.entries["label"] < class_count])
    entries = log.entries[(log.entries["label"] > 0) & (log.window is not None)]
    pending_counts = _estimate_pending_counts(log, class_count)
    inputs = _remove_invalid_labels(graph, class_count)
    hidden_rows = find_account_rows(graph, entries["key"][~entries["is_static"]])
    hidden_rows = hidden_rows[hidden_rows >= 0]
    hidden_counts = count_labels(inputs[hidden_rows], class_count)
    counts = count_labels(inputs, class_count)
    if implied_share is None and graph.options.empty_labels:
        # Without any fraud label, a bank would otherwise teach the model that fraud does not exist.
        has_fraud = counts[1:].any() or len(entries) > 0
        implied_share = float(graph.options.empty_labels == "legitimate" and has_fraud)
    share, unlabelled_count = implied_share or 0.0, len(inputs) - counts.sum()
    if implied_share is None and class_count == 2 and (counts[1] or len(entries)):
        static_count = counts[1] - hidden_counts[1]
        late_share = pending_counts[1] / max(pending_counts[1] + static_count, 1e-9)
        share = max(compute_implied_share(counts[0], static_count, unlabelled_count), late_share**2)
    if share and unlabelled_count:
        inputs = inputs.copy()
        arguments = (
            share,
            view_read_only(graph.account_nodes),
            view_read_only(graph.node_keys),
            inputs,
        )
        counts[0] += sum(
            run_in_parallel(_imply_labels, len(inputs), *arguments, chunk_size=1 << 20)
        )
        counts[0] -= np.count_nonzero(inputs[graph.undecided_accounts] == 0)
        inputs[graph.undecided_accounts] = -1
    targets = inputs
    if len(hidden_rows):
        targets = inputs.copy()
        targets[hidden_rows] = -1
    pending_counts *= counts[0] / max(len(inputs) - counts[1:].sum(), 2 * pending_counts.sum(), 1)
    pending_counts[0] = -pending_counts.sum()
    return BankLabels(inputs, targets, counts - hidden_counts, pending_counts, float(share))


def hide_later_labels(
    graph: Graph, labels: BankLabels, log: LabelLog, cutoff: float, generator: np.random.Generator
) -> Labels:
    """Return `labels.inputs`, where fraud that `log` dates after `cutoff` looks legitimate."""
    inputs = labels.inputs
    rows = find_account_rows(graph, log.entries["key"][log.entries["time"] > cutoff])
    rows = rows[(rows >= 0) & (inputs[rows] > 0)]
    if len(rows):
        coverage = labels.target_counts[0] / max(np.count_nonzero(inputs <= 0), 1)
        inputs = inputs.copy()
        inputs[rows] = np.where(generator.random(len(rows)) < coverage, 0, -1)
    return inputs


def compute_implied_share(legitimate_count: int, fraud_count: int, unlabelled_count: int) -> float:
    """Return the share of a two-class bank's unlabelled accounts that count as legitimate.

    It is 1 where only fraud is labelled. It falls continuously to 0 as the labels become a
    plausible sample of the bank: they are rarely fraud, or they cover much of it.
    """
    if legitimate_count == 0:
        return 1.0
    fraud_share = fraud_count / (fraud_count + legitimate_count)
    coverage = legitimate_count / (legitimate_count + unlabelled_count)
    implausibility = np.interp(fraud_share, _PLAUSIBLE_FRAUD_SHARES, (0, 1))
    return float(implausibility * np.interp(coverage, _PARTIAL_COVERAGES, (1, 0)))


def count_labels(labels: Labels, class_count: int) -> NDArray[np.int64]:
    """Return the number of `labels` of each class."""

    def count_chunk(start: int, stop: int) -> list[np.intp]:
        return [np.count_nonzero(labels[start:stop] == label) for label in range(class_count)]

    return np.asarray(np.sum(run_in_parallel(count_chunk, len(labels) or 1, chunk_size=1 << 20), 0))


def _estimate_pending_counts(log: LabelLog, class_count: int) -> NDArray[np.float64]:
    """Return the fraud of each class that awaits its label: the label rate times the mean delay."""
    late = log.entries[log.entries["is_late"] & (log.entries["label"] > 0)]
    if log.window is None or len(late) == 0:
        return np.zeros(class_count)
    ages, mean_delay = log.window.end - late["time"], MEAN_DELAY_SHARE * log.label_delay
    # The period reaches back at least to the latest label, so that the rate is never 0.
    period = min(ages.max(), max(2 * log.label_delay, ages.min()))
    counts = np.bincount(late["label"][ages <= period], minlength=class_count)
    return np.asarray(counts * mean_delay / max(period, mean_delay))


def _remove_invalid_labels(graph: Graph, class_count: int) -> Labels:
    """Return the labels of `graph`, with -1 in place of those from `class_count` up."""
    labels = np.asarray(graph.labels)
    if labels.max(initial=-1) < class_count:
        return labels
    row, is_invalid = int(labels.argmax()), labels >= class_count
    key, count = int(graph.node_keys[graph.account_nodes[row]]), int(np.count_nonzero(is_invalid))
    if (key, count) not in _reported_invalid_labels:
        _reported_invalid_labels.add((key, count))
        logger.warning(
            "Ignoring %d of the labels: account %r has label %d, but the model's class_count is "
            "%d. Use a smaller label, or an empty cell.",
            count,
            graph.read_account_ids()[row],
            labels[row],
            class_count,
        )
    return np.where(is_invalid, np.int16(-1), labels)


@compile_kernel
def _imply_labels(
    start: int,
    stop: int,
    share: float,
    account_nodes: UInt32Array,
    node_keys: UInt64Array,
    labels: Labels,
) -> int:
    """Set `share` of the unknown `labels[start:stop]` to 0, and return their number."""
    count = 0
    for row in range(start, stop):
        # A larger share selects a superset.
        rank = np.int64(mix_bits(node_keys[account_nodes[row]]) >> np.uint64(32))
        is_implied = (labels[row] < 0) & (rank < share * 2.0**32)
        labels[row] += is_implied
        count += is_implied
    return count
