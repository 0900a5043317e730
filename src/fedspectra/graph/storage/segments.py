"""Adjacency segments of the transfer log: indexing of appended rows, expiry and truncation."""

from msgspec.structs import replace

from fedspectra.arrays import UInt32Array
from fedspectra.graph.index.newest import compute_max_times
from fedspectra.graph.index.row_index import sort_rows
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.storage.arrays import ArrayStorage
from fedspectra.graph.storage.layout import IndexLayout, SegmentLayout, TransfersLayout
from fedspectra.graph.storage.snapshot import ENDPOINT_COLUMNS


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
    segment = SegmentLayout(start, stop, indexes)
    if times := transfers.columns.get("timestamp"):
        max_times = compute_max_times(storage.load_array(times)[start:])
        segment = replace(segment, max_times=storage.save_array("max_times", max_times))
    return replace(transfers, segments=(*transfers.segments, segment))


def expire_rows(transfers: TransfersLayout, row_count: int) -> TransfersLayout:
    """Return `transfers` without its oldest `row_count` rows."""
    expired_count = transfers.expired_count + row_count
    segments = tuple(segment for segment in transfers.segments if segment.stop > expired_count)
    return replace(transfers, expired_count=expired_count, segments=segments)


def truncate_rows(
    storage: ArrayStorage, transfers: TransfersLayout, row_count: int
) -> TransfersLayout:
    """Return `transfers` without its newest `row_count` rows, and without their segments."""
    stop = transfers.columns["src"].length - row_count
    return replace(
        transfers,
        columns={
            name: storage.fork_array(name, array, stop) for name, array in transfers.columns.items()
        },
        segments=tuple(segment for segment in transfers.segments if segment.stop <= stop),
    )


def _write_index(
    storage: ArrayStorage, name: str, endpoints: UInt32Array, node_count: int
) -> IndexLayout:
    with storage.fill_array(f"{name}_rows", len(endpoints)) as (rows, words):
        nodes, offsets = sort_rows(endpoints, node_count, words)
    return IndexLayout(
        None if nodes is None else storage.save_array(f"{name}_nodes", nodes),
        storage.save_array(f"{name}_offsets", offsets),
        rows,
    )
