"""A bank's labels: the held-out split, and class-balanced samples of them."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, run_in_parallel
from fedspectra.graph.version import Graph
from fedspectra.protocol.errors import InputError

HELD_OUT_PERCENT = 10

AccountRows = NDArray[np.int64]


def resolve_labels(graph: Graph, class_count: int) -> NDArray[np.int16]:
    """Return the label of each account, or -1.

    A bank that labels only its fraud cases leaves legitimate accounts empty, so in a binary task
    without any label 0, empty labels count as 0.
    """
    labels = np.asarray(graph.labels)
    largest_label = labels.max(initial=-1)
    if largest_label >= class_count:
        row = int(labels.argmax())
        raise InputError(
            f"account {graph.read_account_ids()[row]!r} has label {largest_label}, but the model's "
            f"class_count is {class_count}. Use labels 0 to {class_count - 1}, or an empty cell."
        )
    if class_count == 2 and largest_label == 1 and not (labels == 0).any():
        return np.maximum(labels, 0)
    return labels


def count_labels(labels: NDArray[np.int16], class_count: int) -> NDArray[np.int64]:
    """Return the number of accounts of each class."""
    return np.array([np.count_nonzero(labels == label) for label in range(class_count)])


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


def draw_balanced_sample(
    class_rows: Sequence[AccountRows], size: int, generator: np.random.Generator
) -> BalancedSample:
    """Draw at most `size` distinct rows, as evenly across the classes as their sizes allow.

    No row is repeated: copies of a bank's few fraud cases would add variance and no information.
    """
    chosen = []
    inclusion_rates = np.ones(len(class_rows), np.float32)
    remaining = max(size, len(class_rows))
    for rank, label in enumerate(np.argsort([len(rows) for rows in class_rows], kind="stable")):
        rows = class_rows[label]
        count = min(len(rows), remaining // (len(class_rows) - rank))
        chosen.append(generator.choice(rows, count, replace=False))
        remaining -= count
        if count < len(rows):
            inclusion_rates[label] = count / len(rows)
    return BalancedSample(np.concatenate(chosen), inclusion_rates)
