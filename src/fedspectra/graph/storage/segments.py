"""Adjacency segments of the transfer log: indexing of appended rows, and compaction."""

import numpy as np
from msgspec.structs import replace

from fedspectra.graph.index.row_index import Words, sort_rows
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.storage.arrays import ArrayStorage
from fedspectra.graph.storage.layout import IndexLayout, SegmentLayout, TransfersLayout
from fedspectra.graph.storage.snapshot import ENDPOINT_COLUMNS

_MERGE_RATIO = 4
"""A segment is merged with its successors once they have 1 / `_MERGE_RATIO` of its rows."""
_MAX_EXPIRED_SHARE = 0.25
_INDEX_BYTES_PER_ROW = 10


def index_new_rows(
    storage: ArrayStorage, transfers: TransfersLayout, node_count: int
) -> TransfersLayout:
    """Return `transfers` with one more segment, for the rows that no segment covers."""
    start = transfers.segments[-1].stop if transfers.segments else transfers.expired_count
    stop = transfers.columns["src"].length
    if start == stop:
        return transfers
    indexes = {}
    progress = ProgressLog("Indexing transfer endpoints", len(ENDPOINT_COLUMNS) * (stop - start))
    for direction, name in ENDPOINT_COLUMNS.items():
        endpoints = storage.load_array(transfers.columns[name])[start:]
        indexes[direction] = _write_index(storage, name, endpoints, node_count)
        progress.add_items(len(endpoints))
    return replace(transfers, segments=(*transfers.segments, SegmentLayout(start, stop, indexes)))


def estimate_compaction_bytes(transfers: TransfersLayout) -> int:
    """Return about how many bytes `compact_transfers` writes: 0 if no compaction is due."""
    if _has_excess_expired_rows(transfers):
        row_bytes = sum(np.dtype(array.dtype).itemsize for array in transfers.columns.values())
        return max(1, transfers.row_count * (row_bytes + _INDEX_BYTES_PER_ROW))
    merged = transfers.segments[_count_stable_segments(transfers) :]
    return sum(segment.stop - segment.start for segment in merged) * _INDEX_BYTES_PER_ROW


def compact_transfers(
    storage: ArrayStorage, transfers: TransfersLayout, node_count: int
) -> TransfersLayout:
    """Return the same rows with few segments and few expired rows. No array is modified."""
    if _has_excess_expired_rows(transfers):
        columns = {
            name: storage.save_array(name, storage.load_array(array)[transfers.expired_count :])
            for name, array in transfers.columns.items()
        }
        return index_new_rows(storage, TransfersLayout(columns, 0, ()), node_count)
    segments = transfers.segments[: _count_stable_segments(transfers)]
    return index_new_rows(storage, replace(transfers, segments=segments), node_count)


def _write_index(
    storage: ArrayStorage, name: str, endpoints: Words, node_count: int
) -> IndexLayout:
    with storage.fill_array(f"{name}_rows", len(endpoints)) as (rows, words):
        nodes, offsets = sort_rows(endpoints, node_count, words)
    return IndexLayout(
        None if nodes is None else storage.save_array(f"{name}_nodes", nodes),
        storage.save_array(f"{name}_offsets", offsets),
        rows,
    )


def _count_stable_segments(transfers: TransfersLayout) -> int:
    """Count the leading segments that are each much larger than all later ones together.

    Sizes then fall geometrically, so the number of segments and the number of times that a row is
    indexed are both logarithmic in the number of rows.
    """
    stop = transfers.columns["src"].length
    for index, segment in enumerate(transfers.segments):
        if (stop - segment.stop) * _MERGE_RATIO >= segment.stop - segment.start:
            return index
    return len(transfers.segments)


def _has_excess_expired_rows(transfers: TransfersLayout) -> bool:
    return transfers.expired_count > _MAX_EXPIRED_SHARE * transfers.columns["src"].length
