"""A bank's labels: the held-out split, and class-balanced samples of them."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Int64Array, UInt32Array, UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.bank_labels import read_bank_labels
from fedspectra.learning.label_log import has_transfers

HELD_OUT_PERCENT = 10
_CHUNK_SIZE = 1 << 19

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
) -> tuple[list[UInt32Array], list[UInt32Array]]:
    """Return the ascending account rows of each class for training, and the held-out ones.

    The split is by the hash of the account id, so it is the same in every snapshot.
    """
    is_held_out = np.empty(len(labels), np.bool_)
    arguments = (view_read_only(labels), is_held_out, class_count)
    keys = (view_read_only(graph.account_nodes), view_read_only(graph.node_keys))
    counts = np.array(
        run_in_parallel(_count_groups, len(labels), *arguments, *keys, chunk_size=_CHUNK_SIZE),
        np.int64,
    ).reshape(-1, 2 * class_count)
    starts = (counts.T.cumsum().reshape(counts.T.shape).T - counts).copy()
    rows = np.empty(counts.sum(), np.uint32)

    def write_chunk(start: int, stop: int) -> None:
        _write_groups(start, stop, *arguments, starts[start // _CHUNK_SIZE], rows)

    run_in_parallel(write_chunk, len(labels), chunk_size=_CHUNK_SIZE)
    groups = np.split(rows, counts.sum(axis=0).cumsum()[:-1])
    return groups[:class_count], groups[class_count:]


@compile_kernel
def _count_groups(
    start: int,
    stop: int,
    labels: NDArray[np.int16],
    is_held_out: BoolArray,
    class_count: int,
    account_nodes: UInt32Array,
    node_keys: UInt64Array,
) -> Int64Array:
    """Fill `is_held_out` for the labelled rows `start:stop`, and return each group's count."""
    counts = np.zeros(2 * class_count, np.int64)
    for row in range(start, stop):
        if labels[row] >= 0:
            is_held_out[row] = node_keys[account_nodes[row]] % np.uint64(100) < HELD_OUT_PERCENT
            counts[labels[row] + is_held_out[row] * class_count] += 1
    return counts


@compile_kernel
def _write_groups(
    start: int,
    stop: int,
    labels: NDArray[np.int16],
    is_held_out: BoolArray,
    class_count: int,
    positions: Int64Array,
    rows: UInt32Array,
) -> None:
    """Write the labelled rows `start:stop` to `rows`, and advance each group's `positions`."""
    for row in range(start, stop):
        if labels[row] >= 0:
            group = labels[row] + is_held_out[row] * class_count
            rows[positions[group]] = row
            positions[group] += 1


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
    class_rows: Sequence[UInt32Array],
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
    return BalancedSample(
        np.concatenate(chosen, dtype=np.int64), inclusion_rates.astype(np.float32)
    )
