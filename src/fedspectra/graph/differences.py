"""Finds the nodes whose own data differs between two graph versions."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Int64Array, UInt32Array, UInt64Array
from fedspectra.graph.index.node_set import NodeSet, list_distinct_nodes
from fedspectra.graph.transfers import Column, TransferPart, Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.hashing import MIX_INCREMENT, mix_bits
from fedspectra.kernels.threads import run_in_parallel

_CHUNK_SIZE = 1 << 20
_COLUMNS: tuple[Column, ...] = ("amount", "timestamp")
_NO_ROWS = np.empty(0, np.uint32)


class _OwnRows(NamedTuple):
    """The transfers of `graph` that another graph version may lack."""

    graph: Graph
    ranges: list[range]
    """Of rows, which include hidden ones."""
    visible_rows: list[UInt32Array]

    def iter_transfers(self, columns: tuple[Column, ...]) -> Iterator[Transfers]:
        for rows in self.ranges:
            for start in rows[::_CHUNK_SIZE]:
                stop = min(start + _CHUNK_SIZE, rows.stop)
                chunk = self.graph.slice_transfers(start, stop, columns)
                if len(hidden := _list_hidden_offsets(self.graph, start, stop - start)):
                    chunk = chunk.select_rows(np.delete(np.arange(len(chunk)), hidden))
                yield chunk
        added = np.arange(self.graph.snapshot_row_count, self.graph.row_count, dtype=np.uint32)
        for indices in (*self.visible_rows, added):
            for start in range(0, len(indices), _CHUNK_SIZE):
                yield self.graph.read_transfers(indices[start : start + _CHUNK_SIZE], columns)


def has_same_node_indices(graph: Graph, earlier: Graph) -> bool:
    """Return whether each node of `earlier` has the same index in `graph`."""
    keys, earlier_keys = graph.node_keys, earlier.node_keys

    def compare_chunk(start: int, stop: int) -> bool:
        return np.array_equal(keys[start:stop], earlier_keys[start:stop])

    return len(keys) >= len(earlier_keys) and (
        keys.ctypes.data == earlier_keys.ctypes.data  # Appended snapshots share one mapping.
        or all(run_in_parallel(compare_chunk, len(earlier_keys), chunk_size=_CHUNK_SIZE))
    )


def list_other_parts(graph: Graph, digests: Iterable[str]) -> list[TransferPart]:
    """Return the transfer parts of `graph` that remain if each of `digests` removes one."""
    counts, parts = Counter(digests), []
    for part in graph.transfer_parts:
        counts[part.digest] -= 1  # A replayed file has the digest of its original.
        if counts[part.digest] < 0:
            parts.append(part)
    return parts


def find_changed_nodes(graph: Graph, earlier: Graph) -> UInt32Array:
    """Return the ascending nodes of `graph` that are new, or differ from those of `earlier`.

    A node differs if it has gained or lost a transfer, also through an overlay, if one of its
    transfers has another amount or time, or if its account does by `find_changed_accounts`. Only
    the parts that are not in both graphs are read.
    """
    has_same_indices = has_same_node_indices(graph, earlier)
    convert_nodes = partial(_convert_nodes, graph, has_same_indices)
    if changes := graph.list_changed_transfers(earlier):
        changed = [
            np.require(n, requirements="W") for each in changes for n in (each.src, each.dst)
        ]
    else:
        changed = [_compare_transfers(graph, earlier, convert_nodes)]
    changed += _list_changed_account_nodes(graph, earlier, convert_nodes)
    if has_same_indices:
        changed.append(np.arange(earlier.node_count, graph.node_count, dtype=np.uint32))
    nodes = list_distinct_nodes(changed, graph.node_count + 1)
    return nodes[nodes < graph.node_count]


def _convert_nodes(
    graph: Graph, has_same_indices: bool, nodes: UInt32Array, source: Graph
) -> UInt32Array:
    """Return the indices in `graph` of the `nodes` of `source`. A missing one is the count."""
    if has_same_indices or source is graph:
        return np.require(nodes, requirements="W")
    found = graph.find_nodes(source.node_keys[nodes]).view(np.uint32)
    return np.minimum(found, np.uint32(graph.node_count))


def _list_changed_account_nodes(
    graph: Graph, earlier: Graph, convert_nodes: Callable[[UInt32Array, Graph], UInt32Array]
) -> list[UInt32Array]:
    changed = [
        graph.account_nodes[find_changed_accounts(graph, earlier)],
        # Unlike another unlabelled account, an undecided one never counts as legitimate.
        np.setxor1d(
            graph.account_nodes[graph.undecided_accounts],
            convert_nodes(earlier.account_nodes[earlier.undecided_accounts], earlier),
        ),
    ]
    if graph.storage.layout.accounts.nodes.name != earlier.storage.layout.accounts.nodes.name:
        nodes = convert_nodes(earlier.account_nodes, earlier)
        changed.append(nodes[graph.account_rows.take(nodes, mode="clip") < 0])
    return changed


def find_changed_accounts(graph: Graph, earlier: Graph) -> Int64Array:
    """Return the rows of the accounts of `graph` that are new, or have another label or features.

    An appended accounts part costs time in proportion to its size. Any other change of the accounts
    or the labels table costs a pass over what it may have changed.
    """
    layout, earlier_layout = graph.storage.layout, earlier.storage.layout
    accounts, earlier_accounts = layout.accounts, earlier_layout.accounts
    has_same_rows = accounts.nodes.name == earlier_accounts.nodes.name
    has_same_features = accounts.features.name == earlier_accounts.features.name
    if graph.feature_names != earlier.feature_names:
        return np.arange(graph.account_count)
    labels, earlier_labels = graph.labels, earlier.labels
    if has_same_rows and has_same_features:
        changed = [np.arange(earlier.account_count, graph.account_count)]
        if accounts.updates:
            count = earlier_accounts.updates.rows.length if earlier_accounts.updates else 0
            changed.append(graph.storage.arrays[accounts.updates.rows][count:])
        is_relabelled = (layout.labels, accounts.order) != (
            earlier_layout.labels,
            earlier_accounts.order,
        )
        if is_relabelled and labels is not earlier_labels:
            changed.append(np.flatnonzero(labels[: len(earlier_labels)] != earlier_labels))
        return np.unique(np.concatenate(changed))

    def compare_accounts(start: int, stop: int) -> Int64Array:
        rows = earlier.storage.find_accounts(graph.node_keys[graph.account_nodes[start:stop]])
        is_changed = (rows < 0) | (labels[start:stop] != earlier_labels[rows])
        # Bits are compared, so that NaN equals NaN.
        features, earlier_features = graph.features[start:stop], earlier.features[rows]
        is_changed |= (features.view(np.uint32) != earlier_features.view(np.uint32)).any(axis=1)
        return start + np.flatnonzero(is_changed)

    earlier.storage.find_accounts(graph.node_keys[:0].copy())  # Builds the indexes on one thread.
    return np.concatenate(
        run_in_parallel(compare_accounts, graph.account_count, chunk_size=1 << 14)
    )


def _compare_transfers(
    graph: Graph, earlier: Graph, convert_nodes: Callable[[UInt32Array, Graph], UInt32Array]
) -> UInt32Array:
    """Return the nodes whose transfers have different checksums, numbered by `convert_nodes`."""
    sides = _separate_rows(graph, earlier)
    endpoints = (
        convert_nodes(nodes, side.graph)
        for side in sides
        for chunk in side.iter_transfers(())
        for nodes in (chunk.src, chunk.dst)
    )
    candidates = NodeSet.from_arrays(endpoints, graph.node_count + 1)
    checksums = np.zeros((2, len(candidates)), np.uint32)
    for side, sums in zip(sides, checksums, strict=True):
        for chunk in side.iter_transfers(_COLUMNS):
            hashes = _hash_transfers(chunk, side.graph.node_keys)
            for nodes in (chunk.src, chunk.dst):
                np.add.at(sums, candidates.find_indices(convert_nodes(nodes, side.graph)), hashes)
    return candidates.list_nodes(0, len(candidates)).compress(checksums[0] != checksums[1])


def _separate_rows(graph: Graph, earlier: Graph) -> tuple[_OwnRows, _OwnRows]:
    """Return the rows of `graph` and of `earlier` that are not visible in a part of both."""
    own, other = _OwnRows(graph, [], []), _OwnRows(earlier, [], [])
    unmatched: defaultdict[str, list[TransferPart]] = defaultdict(list)
    for part in reversed(earlier.transfer_parts):
        unmatched[part.digest].append(part)
    runs: list[tuple[int, int, int]] = [(0, 0, 0)]  # Both graphs' first rows, and the row count.
    for part in graph.transfer_parts:
        if not unmatched[part.digest]:
            own.ranges.append(range(part.start, part.stop))
            continue
        match, (start, earlier_start, count) = unmatched[part.digest].pop(), runs[-1]
        if (part.start, match.start) == (start + count, earlier_start + count):
            runs[-1] = start, earlier_start, part.stop - start
        else:
            runs.append((part.start, match.start, part.stop - part.start))
    other.ranges.extend(
        range(each.start, each.stop) for parts in unmatched.values() for each in parts
    )
    for start, earlier_start, count in runs:
        hidden = _list_hidden_offsets(graph, start, count)
        earlier_hidden = _list_hidden_offsets(earlier, earlier_start, count)
        if not np.array_equal(hidden, earlier_hidden):
            shown = np.setdiff1d(earlier_hidden, hidden, assume_unique=True)
            own.visible_rows.append(shown + np.uint32(start))
            shown = np.setdiff1d(hidden, earlier_hidden, assume_unique=True)
            other.visible_rows.append(shown + np.uint32(earlier_start))
    return own, other


def _list_hidden_offsets(graph: Graph, start: int, count: int) -> UInt32Array:
    """Return the hidden ones among `count` rows from `start`, relative to `start`."""
    rows = graph.overlay.removed_rows if graph.overlay else _NO_ROWS
    first, last = rows.searchsorted(np.array([start, start + count], np.uint32))
    return rows[first:last] - np.uint32(start)


def _hash_transfers(transfers: Transfers, node_keys: UInt64Array) -> UInt32Array:
    """Return a hash of each transfer's ids, amount and timestamp."""
    values = np.zeros(len(transfers), np.uint64)
    if transfers.amount is not None:
        values += transfers.amount.view(np.uint32) * np.uint64(MIX_INCREMENT)
    if transfers.timestamp is not None:
        values += transfers.timestamp.view(np.uint64)
    src, dst = view_read_only(transfers.src), view_read_only(transfers.dst)
    return _mix_endpoints(src, dst, values, view_read_only(node_keys))


@compile_kernel
def _mix_endpoints(
    src: UInt32Array, dst: UInt32Array, values: UInt64Array, keys: UInt64Array
) -> UInt32Array:
    hashes = np.empty(len(values), np.uint32)
    for row, value in enumerate(values):
        hashes[row] = mix_bits(mix_bits(keys[src[row]] + value) + keys[dst[row]])
    return hashes
