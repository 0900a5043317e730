"""Selects the accounts of the next shards of a pass."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Int64Array, UInt32Array, UInt64Array
from fedspectra.client.scoring.directory import SHARD_BIT_COUNT, SHARD_COUNT
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning.labels import AccountRows

_SHARD_SHIFT = 64 - SHARD_BIT_COUNT


def list_shard_batches(
    graph: Graph, start: int, stop: int, batch_size: int, row_count: int
) -> list[tuple[AccountRows, int]]:
    """Return the batches of about `row_count` accounts from position `start`, at most to `stop`.

    A batch is the rows of about `batch_size` accounts, and the number of shards that they fill.
    """
    step = min(max(batch_size * SHARD_COUNT // graph.account_count, 1), SHARD_COUNT)
    shard_count = min(stop - start, max(row_count // batch_size, 1) * step)
    first_key = np.uint64(start % SHARD_COUNT << _SHARD_SHIFT)
    max_distance = np.uint64((shard_count << _SHARD_SHIFT) - 1)

    sizes = np.diff([*range(0, shard_count, step), shard_count]).tolist()
    tables = view_read_only(graph.node_keys), view_read_only(graph.account_rows)
    chunks = run_in_parallel(
        _select_accounts, graph.node_count, *tables, first_key, max_distance, chunk_size=1 << 20
    )
    rows, shards = map(np.concatenate, zip(*chunks, strict=True))
    if len(sizes) == 1:
        return [(rows, shard_count)]
    batches = (shards // step).astype(np.uint16)  # NumPy sorts this type by radix.
    stops = np.bincount(batches, minlength=len(sizes)).cumsum()
    return [*zip(np.split(rows[batches.argsort(kind="stable")], stops[:-1]), sizes, strict=True)]


@compile_kernel
def _select_accounts(
    start: int,
    stop: int,
    node_keys: UInt64Array,
    account_rows: NDArray[np.int32],
    first_key: np.uint64,
    max_distance: np.uint64,
) -> tuple[Int64Array, UInt32Array]:
    """Return the rows and the relative shards of the accounts whose key follows `first_key`."""
    nodes, count = np.empty(stop - start, np.uint32), np.uint64(0)
    for node in range(np.uint64(start), np.uint64(stop)):
        nodes[count] = node
        count += np.uint64(node_keys[node] - first_key <= max_distance)
    nodes = nodes[:count][account_rows[nodes[:count]] >= 0]
    shards = (node_keys[nodes] - first_key) >> np.uint64(_SHARD_SHIFT)
    return account_rows[nodes].astype(np.int64), shards.astype(np.uint32)
