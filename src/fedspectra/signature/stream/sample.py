"""A consistent sample of a large bank's rows, and keys that identify rows across snapshots."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.transfers import ALL_COLUMNS, ROUTING_COLUMNS, Column, Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.hashing import mix_bits
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.tables.keys import mix_codes

ID_BLOCK_BITS = 10
"""Transfer ids are sampled in blocks, so that the gaps between consecutive ids remain."""
_COLUMNS = ALL_COLUMNS + ROUTING_COLUMNS


@dataclass(frozen=True)
class Sample:
    """The union of two samples, in row order."""

    transfers: Transfers
    has_sampled_pair: NDArray[np.bool_]
    """All rows of a sampled pair are included, so a row's copies and earlier rows are too."""
    has_sampled_id: NDArray[np.bool_]

    def select_rows(self, is_selected: NDArray[np.bool_]) -> "Sample":
        """Return the rows for which `is_selected` holds."""
        if is_selected.all():
            return self
        flags = self.has_sampled_pair[is_selected], self.has_sampled_id[is_selected]
        return Sample(self.transfers.select_rows(is_selected), *flags)


def read_sample(graph: Graph, rows: NDArray[np.uint32], stride: int) -> Sample:
    """Return the `rows` that an earlier `draw_sample` with `stride` has selected."""
    transfers = graph.read_transfers(rows, _COLUMNS)
    flags = _flag_transfers(graph, transfers, stride)
    return Sample(transfers, flags & 1 > 0, (flags & 2 > 0) | (stride == 1))


def draw_sample(
    graph: Graph, start: int, stop: int, stride: int, columns: Sequence[Column] = _COLUMNS
) -> Sample:
    """Sample one in `stride` pairs and id blocks of the rows `start:stop`."""
    if stride == 1 or start == stop:
        is_sampled = np.ones(stop - start, np.bool_)
        return Sample(graph.slice_transfers(start, stop, columns), is_sampled, is_sampled)

    def select_chunk(first: int, last: int) -> tuple[NDArray[np.uint32], NDArray[np.uint8]]:
        chunk = graph.slice_transfers(start + first, start + last, ("transfer_key",))
        flags = _flag_transfers(graph, chunk, stride)
        selected = np.flatnonzero(flags)
        return chunk.row[selected], flags[selected]

    chunks = run_in_parallel(select_chunk, stop - start, chunk_size=1 << 20)
    rows, flags = (np.concatenate(column) for column in zip(*chunks, strict=True))
    del chunks
    return Sample(graph.read_transfers(rows, columns), flags & 1 > 0, flags & 2 > 0)


def hash_columns(keys: UInt64Array, *columns: NDArray[Any] | None) -> UInt64Array:
    """Return well-mixed `keys` combined, in order, with the bits of each column that is present."""
    for column in columns:
        if column is not None:
            keys = mix_codes(keys * np.uint64(3) + column.view(f"u{column.itemsize}"))
    return keys


def hash_payments(graph: Graph, transfers: Transfers) -> UInt64Array:
    """Return a key of each row's sender, receiver and amount."""
    senders, receivers = graph.node_keys[transfers.src], graph.node_keys[transfers.dst]
    return hash_columns(senders, receivers, transfers.amount)


def _flag_transfers(graph: Graph, transfers: Transfers, stride: int) -> NDArray[np.uint8]:
    ids = np.empty(0, np.uint64) if transfers.transfer_key is None else transfers.transfer_key
    columns: list[NDArray[Any]] = [graph.node_keys, transfers.src, transfers.dst, ids]
    return _flag_rows(np.uint64(2**32 // stride), *map(view_read_only, columns))


@compile_kernel
def _flag_rows(
    limit: np.uint64,
    node_keys: NDArray[np.uint64],
    src: NDArray[np.uint32],
    dst: NDArray[np.uint32],
    ids: NDArray[np.uint64],
) -> NDArray[np.uint8]:
    """Return, per row, 1 if its pair's 32-bit hash is below `limit`, plus 2 if its id's is."""
    flags = np.empty(len(src), np.uint8)
    for row in range(len(src)):
        pair_key = node_keys[src[row]] + (node_keys[dst[row]] >> np.uint64(20))
        flags[row] = pair_key & np.uint64(2**32 - 1) < limit
    for row in range(len(ids)):
        flags[row] += 2 * (mix_bits(ids[row] >> np.uint64(ID_BLOCK_BITS)) >> np.uint64(32) < limit)
    return flags
