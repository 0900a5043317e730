"""Adds to a spool the rows that only its backup has."""

import heapq
import os

import polars as pl

from fedspectra.system.records import create_store_id
from fedspectra.tables.sources.spool import POSITION_COLUMNS, Spool, SpooledPart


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
    if not saved.record.topic.offsets:  # The rows of a database are read again.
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
        _add_missing_rows(present, saved, [name for name in saved_parts if name in intact_names])
        _advance_offsets(present, saved)
    present.record.updated_at = 0
    present.commit()


def _add_missing_rows(present: Spool, saved: Spool, saved_names: list[str]) -> None:
    """Add the rows of `saved_names` that `present` lacks, by their time.

    Each spool's own order stays, because it decides between an account's records.
    """
    record = present.record
    known_names = [*(record.parts.keys() - present.list_damaged_names())]
    has_positions = all(
        {*POSITION_COLUMNS} <= {*spool.list_columns(name)}
        for spool, names in ((present, known_names), (saved, saved_names))
        for name in names
    )
    known = _list_rows(present, known_names, has_positions=has_positions)
    rows = _list_rows(saved, saved_names, has_positions=has_positions)
    missing = rows.join(known, ["hash", "copy"], "anti").partition_by("part", as_dict=True)
    if not missing:
        return
    parts, record.parts = [(part.min_cursor, name, part) for name, part in record.parts.items()], {}
    record.part_count = max(record.part_count, saved.record.part_count)
    added: list[tuple[int, str, SpooledPart]] = []
    for name in (name for name in saved_names if (name,) in missing):
        rows, part = saved.read_part(name)[missing[name,]["row"].sort()], saved.record.parts[name]
        present.write_part(f"saved-{name}", rows)
        times = rows.get_column(POSITION_COLUMNS[2], default=pl.Series([part.min_cursor]))
        added.append((times[0], f"saved-{name}", part))
    for _, name, part in heapq.merge(added, parts, key=lambda each: each[0]):
        new_name = present.allocate_part_name()
        (present.directory / new_name).unlink(missing_ok=True)
        if (present.directory / name).exists():
            os.link(present.directory / name, present.directory / new_name)
        record.parts[new_name] = part
        if offsets := record.topic.part_offsets.get(name):
            record.topic.part_offsets[new_name] = offsets
    record.spool_id = create_store_id()


def _list_rows(spool: Spool, names: list[str], *, has_positions: bool) -> pl.DataFrame:
    """Return the `part`, `row` and `hash` of each row, and its number among equal rows, `copy`.

    The hash depends neither on the order of the columns nor on empty ones.
    """
    frames = [pl.DataFrame(schema={"row": pl.UInt32, "hash": pl.UInt64, "part": pl.String})]
    for name in names:
        rows = spool.read_part(name)
        ignored = POSITION_COLUMNS[2:] if has_positions else POSITION_COLUMNS
        hashes = (
            (f"{column}\0" + pl.nth(index).cast(pl.String)).pipe(_hash_cells)
            for index, column in enumerate(rows.columns)
            if column not in ignored
        )
        hashed = rows.select(hash=pl.reduce(lambda first, second: first ^ second, [*hashes]))
        frames.append(hashed.with_row_index("row").with_columns(part=pl.lit(name)))
    return pl.concat(frames).with_columns(copy=pl.int_range(pl.len()).over("hash"))


def _hash_cells(cells: pl.Expr) -> pl.Expr:
    return pl.when(cells.is_not_null()).then(cells.hash()).otherwise(pl.lit(0, pl.UInt64))


def _advance_offsets(present: Spool, saved: Spool) -> None:
    """Continue each partition after the records of both spools."""
    state, saved_state = present.record.topic, saved.record.topic
    for partition, offset in saved_state.offsets.items():
        if offset > state.offsets.get(partition, -1):
            state.offsets[partition] = offset
            state.last_records.pop(partition, None)
            if last_record := saved_state.last_records.get(partition):
                state.last_records[partition] = last_record
