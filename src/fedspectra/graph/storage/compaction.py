"""Compaction of a snapshot's transfers, while later snapshots are ingested."""

import numpy as np
from msgspec.structs import replace

from fedspectra.graph.ingest.capacity import check_free_space
from fedspectra.graph.storage.arrays import ArrayVerifier, FileStorage
from fedspectra.graph.storage.layout import ArrayReference, TransfersLayout
from fedspectra.graph.storage.records import SnapshotRecord
from fedspectra.graph.storage.segments import expire_rows, index_new_rows

_MERGE_RATIO = 4
"""A segment is merged with its successors once they have 1 / `_MERGE_RATIO` of its rows."""
_MAX_EXPIRED_SHARE = 0.25
_INDEX_BYTES_PER_ROW = 10


class Compaction:
    """New, durable arrays for the transfers of `record`, with few segments and few expired rows."""

    def __init__(self, storage: FileStorage, record: SnapshotRecord) -> None:
        self._storage, self._verifier = storage, ArrayVerifier(storage.directory)
        self._base = base = record.layout.transfers
        check_free_space(storage.directory, estimate_compaction_bytes(base), "compaction")
        if _has_excess_expired_rows(base):
            columns = {
                name: storage.create_array(name, array.dtype)
                for name, array in base.columns.items()
            }
            transfers = TransfersLayout(self._copy_rows(record, base.expired_count, columns), 0, ())
        else:
            transfers = replace(base, segments=base.segments[: _count_stable_segments(base)])
        self._transfers = index_new_rows(storage, transfers, record.layout.node_keys.length)
        storage.sync_writes()

    def apply_to_record(self, record: SnapshotRecord) -> SnapshotRecord | None:
        """Return the same or a later `record` compacted, or None if a full window came between."""
        base, compacted, latest = self._base, self._transfers, record.layout.transfers
        if latest.columns["src"].name != base.columns["src"].name:
            return None
        base_stop, shift = base.columns["src"].length, base.expired_count - compacted.expired_count
        columns = self._copy_rows(record, base_stop, compacted.columns) if shift else latest.columns
        appended = (
            replace(segment, start=segment.start - shift, stop=segment.stop - shift)
            for segment in latest.segments
            if segment.start >= base_stop
        )
        transfers = replace(compacted, columns=columns, segments=(*compacted.segments, *appended))
        transfers = expire_rows(transfers, latest.expired_count - base.expired_count)
        return replace(record, layout=replace(record.layout, transfers=transfers))

    def _copy_rows(
        self, record: SnapshotRecord, start: int, targets: dict[str, ArrayReference]
    ) -> dict[str, ArrayReference]:
        """Return `targets` followed by the stored rows of `record` from `start`."""
        columns = record.layout.transfers.columns
        arrays = {array: self._storage.load_array(array) for array in columns.values()}
        copies = {
            name: self._storage.append_values(targets[name], arrays[array][start:])
            for name, array in columns.items()
        }
        # The copy would give a valid checksum to damage since the store was opened.
        self._verifier.verify_arrays(arrays, record.checksums)
        return copies


def estimate_compaction_bytes(transfers: TransfersLayout) -> int:
    """Return about how many bytes a compaction writes: 0 if no compaction is due."""
    if _has_excess_expired_rows(transfers):
        row_bytes = sum(np.dtype(array.dtype).itemsize for array in transfers.columns.values())
        return max(1, transfers.row_count * (row_bytes + _INDEX_BYTES_PER_ROW))
    merged = transfers.segments[_count_stable_segments(transfers) :]
    return sum(segment.stop - segment.start for segment in merged) * _INDEX_BYTES_PER_ROW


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
