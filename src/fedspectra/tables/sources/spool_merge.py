"""Adds to a spool the rows that only its backup has."""

import os
from typing import Any

import polars as pl

from fedspectra.system.records import create_store_id
from fedspectra.tables.json_records import create_frame
from fedspectra.tables.sources.key_aliases import remove_conflicting_keys
from fedspectra.tables.sources.spool import POSITION_COLUMNS, PartOffsets, Spool, SpooledPart
from fedspectra.tables.sources.spool_alignment import RowAlignment


def merge_spools(present: Spool, saved: Spool) -> None:
    """Make `present` have every record that either spool has intact, once. `saved` is consumed.

    If `present` has lost its record, it becomes `saved`.
    """
    if saved.record_error:
        return
    if present.record_error or not present.record.parts:
        for name in saved.record.parts.keys() - saved.list_damaged_names():
            (saved.directory / name).replace(present.directory / name)
        present.record, present.record_error = saved.record, None
        present.record.spool_id = create_store_id()  # Its next parts differ from the original's.
        present.commit()
        return
    if not (saved.record.topic.offsets and saved.record.parts):  # A database is read again.
        return
    parts, saved_parts = present.record.parts, saved.record.parts
    intact_names = saved_parts.keys() - saved.list_damaged_names()
    for name in intact_names.intersection(present.list_damaged_names()):
        if parts[name] == saved_parts[name]:
            present.write_part(name, saved.read_part(name))
    # A copy of a disk has the same id, but other parts.
    is_continued = all(parts.get(name, part) == part for name, part in saved_parts.items())
    is_continued &= present.record.spool_id == saved.record.spool_id != ""
    if not is_continued or saved.record.part_count > present.record.part_count:
        if len((alignment := RowAlignment(present, saved)).missing):
            _replace_parts(present, saved, alignment)
        _advance_offsets(present, saved)
        role_keys = present.record.topic.role_keys
        for role, keys in saved.record.topic.role_keys.items():  # Its records can have any of them.
            own_keys = role_keys.get(role, [])
            role_keys[role] = [key for key in keys if key not in own_keys] + own_keys
        remove_conflicting_keys(present, present.record.parts.keys() - present.list_damaged_names())
    present.record.updated_at = 0
    present.commit()


def _replace_parts(present: Spool, saved: Spool, alignment: RowAlignment) -> None:
    """Give `present` the rows of `alignment` under new names, so that a kill changes nothing."""
    record, parts, offsets = present.record, {}, present.record.topic.part_offsets
    sources = [(spool, name) for spool in (present, saved) for name in spool.record.parts]
    record.part_count = max(record.part_count, saved.record.part_count)
    for selected in alignment.iter_parts():
        name, source_name = present.allocate_part_name(), sources[selected["part"][0]][1]
        (present.directory / name).unlink(missing_ok=True)
        if alignment.is_present_part(selected):
            if not _is_replaced(present, source_name, selected, alignment):
                if (present.directory / source_name).exists():
                    os.link(present.directory / source_name, present.directory / name)
                parts[name] = record.parts[source_name]
                if source_name in offsets:
                    offsets[name] = offsets[source_name]
            continue
        present.write_part(name, _gather_rows(sources, selected))
        used = [sources[index] for index in selected["part"].unique()]
        # A row's time can be the replacement of a future timestamp, which must not expire it.
        max_time = max(spool.record.parts[each].max_cursor for spool, each in used)
        parts[name] = SpooledPart(selected.select(pl.min("time")).item(), max_time)
        if all(
            each in spool.record.topic.part_offsets and (spool is present or alignment.is_one_log)
            for spool, each in used
        ):
            offsets[name] = PartOffsets.describe_positions(selected)
    record.parts, record.spool_id = parts, create_store_id()


def _is_replaced(
    present: Spool, name: str, selected: pl.DataFrame, alignment: RowAlignment
) -> bool:
    """Return whether the part `name` has no readable row, and the backup adds all its records.

    If it adds only some, the part loses its offsets, so that the topic does not repeat those.
    """
    offsets = present.record.topic.part_offsets
    if selected["row"][0] is not None or name not in offsets:
        return False
    if not (added_count := alignment.count_missing_rows(offsets[name].unpack_ranges())):
        return False
    return added_count == offsets.pop(name).record_count


def _gather_rows(sources: list[tuple[Spool, str]], selected: pl.DataFrame) -> pl.DataFrame:
    """Return the rows that the `part` and `row` of `selected` denote in `sources`."""
    frames: dict[int, pl.DataFrame] = {
        index: spool.read_part(name)[rows["row"]]
        for (index,), rows in selected.group_by("part")
        for spool, name in [sources[index]]
    }
    if len(frames) == 1:
        return frames.popitem()[1]
    # The spelling and the type of a column depend on the other records of its part.
    values = {
        index: rows.drop(POSITION_COLUMNS, strict=False).iter_rows(named=True)
        for index, rows in frames.items()
    }
    records: list[dict[str, Any]] = [
        {key: value for key, value in next(values[index]).items() if value is not None}
        for index in selected["part"]
    ]
    positions = selected["partition", "offset", "time", "digest"]
    positions.columns = [*POSITION_COLUMNS]
    return create_frame(records).with_columns(each for each in positions if not each.has_nulls())


def _advance_offsets(present: Spool, saved: Spool) -> None:
    """Continue each partition after the records of both spools."""
    state, saved_state = present.record.topic, saved.record.topic
    for partition, offset in saved_state.offsets.items():
        if offset > state.offsets.get(partition, -1):
            state.offsets[partition] = offset
            state.last_records.pop(partition, None)
            if last_record := saved_state.last_records.get(partition):
                state.last_records[partition] = last_record
