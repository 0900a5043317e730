"""Reading of many small transfer parts as one batch.

The conversion of a batch has a fixed cost of some milliseconds, which is more than the cost of the
rows of a 5-minute part. A group whose parts are not all alike is read part by part instead.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from fedspectra.graph.index.node_table import NodeTable
from fedspectra.graph.ingest.batches import TransferBatch, convert_transfer_batch
from fedspectra.graph.row_summary import classify_times
from fedspectra.protocol.errors import InputError
from fedspectra.tables import Part
from fedspectra.tables.chunks import Chunk
from fedspectra.tables.row_kinds import MIN_NEGATIVE_SHARE, reject_double_entries
from fedspectra.tables.table import OpenPart, Table

_MIN_PART_COUNT = 64
_MAX_GROUP_PART_COUNT = 64
_MAX_GROUP_BYTES = 1 << 23


def group_parts(parts: Sequence[Part]) -> Iterator[list[Part]]:
    """Yield `parts` in order: each by itself if there are few, else the small ones in groups."""
    group: list[Part] = []
    for part in parts:
        if group and not (len(parts) >= _MIN_PART_COUNT and _can_join(group, part)):
            yield group
            group = []
        group.append(part)
    if group:
        yield group


def read_group(
    parts: Sequence[Part], table: Table, nodes: NodeTable
) -> tuple[Chunk, TransferBatch]:
    """Return all rows of `parts`, or raise `InputError` if a part by itself might give others."""
    first = OpenPart(table, parts[0])
    frame, row_counts = first.read_together(parts)
    batch = convert_transfer_batch(frame, parts[0].name, nodes, row_counts)
    time_kinds = {classify_times([summary]) for summary in batch.summaries} - {None}
    if "step" in time_kinds and len(time_kinds) > 1:
        raise InputError(f"{parts[0].name}: the following parts have another kind of time.")
    is_negative = batch.optional_columns.get("amount", np.empty(0)) < 0
    if is_negative.any():
        for stop, count in zip(np.cumsum(row_counts), row_counts, strict=True):
            if np.count_nonzero(is_negative[stop - count : stop]) > MIN_NEGATIVE_SHARE * count:
                reject_double_entries(frame.slice(stop - count, count), first.context)
    return Chunk(frame, first.context.formats, first.context.exact_ids), batch


def _can_join(group: Sequence[Part], part: Part) -> bool:
    return (
        len(group) < _MAX_GROUP_PART_COUNT
        and min(group[0].size, part.size) > 0
        and sum(other.size for other in group) + part.size <= _MAX_GROUP_BYTES
        and dict(group[0].partition).keys() == dict(part.partition).keys()
    )
