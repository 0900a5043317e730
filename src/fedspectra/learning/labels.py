"""A bank's labels: the held-out split, and class-balanced samples of them."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.bank_labels import read_bank_labels
from fedspectra.learning.label_log import has_transfers

HELD_OUT_PERCENT = 10

AccountRows = NDArray[np.int64]


def resolve_labels(graph: Graph, class_count: int) -> NDArray[np.int16]:
    """Return each account's label, or -1, for comparing versions of the same snapshot.

    It includes implied labels. In a graph with time, it omits fraud accounts without transfers.
    """
    labels = read_bank_labels(graph, class_count)
    rows = np.flatnonzero(labels.inputs != labels.targets)
    resolved = labels.inputs.copy()
    resolved[rows[~has_transfers(graph, rows)]] = -1
    return resolved


def count_other_labels(
    class_counts: NDArray[np.number], labels: NDArray[np.integer]
) -> NDArray[np.float32]:
    """Return [label, class]: `class_counts` without an account's own, for each of `labels`."""
    is_own_label = labels[:, None] == np.arange(len(class_counts))
    return np.asarray(np.maximum(class_counts - is_own_label, 0), np.float32)


def group_labelled_accounts(
    graph: Graph, labels: NDArray[np.int16], class_count: int
) -> tuple[list[AccountRows], list[AccountRows]]:
    """Return the account rows of each class for training, and the held-out ones.

    The split is by the hash of the account id, so it is the same in every snapshot.
    """

    def group_chunk(start: int, stop: int) -> list[AccountRows]:
        rows = start + np.flatnonzero(labels[start:stop] >= 0)
        rows, ends = _sort_into_groups(
            rows, labels, graph.account_nodes, graph.node_keys, class_count
        )
        return np.split(rows, ends[:-1])

    chunks = run_in_parallel(group_chunk, max(len(labels), 1), chunk_size=1 << 19)
    groups = [np.concatenate(parts) for parts in zip(*chunks, strict=True)]
    return groups[:class_count], groups[class_count:]


@compile_kernel
def _sort_into_groups(
    rows: AccountRows,
    labels: NDArray[np.int16],
    account_nodes: NDArray[np.uint32],
    node_keys: NDArray[np.uint64],
    class_count: int,
) -> tuple[AccountRows, NDArray[np.int64]]:
    groups = np.empty(len(rows), np.int32)
    positions = np.zeros(2 * class_count + 1, np.int64)
    for index, row in enumerate(rows):
        is_held_out = node_keys[account_nodes[row]] % np.uint64(100) < HELD_OUT_PERCENT
        groups[index] = labels[row] + is_held_out * class_count
        positions[groups[index] + 1] += 1
    for index in range(1, len(positions)):
        positions[index] += positions[index - 1]
    sorted_rows = np.empty_like(rows)
    for index, group in enumerate(groups):
        sorted_rows[positions[group]] = rows[index]
        positions[group] += 1
    return sorted_rows, positions[:-1]


@dataclass(frozen=True)
class BalancedSample:
    """Account rows, and the probability with which each class was included."""

    rows: AccountRows
    inclusion_rates: NDArray[np.float32]


def allocate_sample(class_sizes: Sequence[int], size: int, minority_size: int) -> NDArray[np.int64]:
    """Return class counts that sum to at most `size`, as even as `class_sizes` allow.

    Every class but the largest gets at most `minority_size`.
    """
    counts, remaining = np.zeros(len(class_sizes), np.int64), max(size, len(class_sizes))
    for rank, label in enumerate(np.argsort(class_sizes, kind="stable")):
        class_count = len(class_sizes) - rank
        limit = remaining if class_count == 1 else min(remaining // class_count, minority_size)
        counts[label] = min(class_sizes[label], limit)
        remaining -= counts[label]
    return counts


def draw_balanced_sample(
    class_rows: Sequence[AccountRows],
    size: int,
    generator: np.random.Generator,
    minority_size: int | None = None,
) -> BalancedSample:
    """Draw distinct rows of each class, as many as `allocate_sample` gives it.

    No row is repeated: copies of a bank's few fraud cases would add variance and no information.
    """
    sizes = [len(rows) for rows in class_rows]
    counts = allocate_sample(sizes, size, minority_size or size)
    chosen = [
        generator.choice(rows, count, replace=False)
        for rows, count in zip(class_rows, counts, strict=True)
    ]
    inclusion_rates = np.maximum(counts, 1) / np.maximum(sizes, 1)
    return BalancedSample(np.concatenate(chosen), inclusion_rates.astype(np.float32))
