"""Keeps the records of erased customers out of a topic's spool.

An erasure covers the offsets before its `TopicEnd`. In another log, or without one, it covers the
times up to its cutoff.
"""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.arrays import BoolArray
from fedspectra.tables.erasures import Erasure, TopicEnd, list_erasure_times
from fedspectra.tables.json_records import group_aliases, merge_columns
from fedspectra.tables.sources.spool import POSITION_COLUMNS, PartOffsets, Spool, SpoolRecord
from fedspectra.tables.sources.spooled_table import IdReader


def get_topic_end(erasure: Erasure, record: SpoolRecord) -> TopicEnd | None:
    """Return where the topic of the spool `record` ended at `erasure`, if that is recorded."""
    return next((each for each in erasure.topic_ends if each.identity == record.identity), None)


class ErasureFilter:
    """Finds the rows that `erasures` cover, in the spool that has `record`."""

    def __init__(self, erasures: Sequence[Erasure], record: SpoolRecord, reader: IdReader) -> None:
        self._erasures, self._reader, self._aliases = erasures, reader, record.topic.key_aliases
        self._end_offsets = {
            each: end.offsets
            for each in erasures
            if (end := get_topic_end(each, record))
            if record.topic.erasure_matches.get(each.erasure_id)
        }

    def select_erasures(self, min_time: float, offsets: PartOffsets | None) -> list[Erasure]:
        """Return those that can cover a row with `offsets`, from `min_time` in milliseconds on.

        Rows without `offsets` are not from the present log.
        """
        ranges, selected = offsets.unpack_ranges() if offsets else {}, []
        for each in self._erasures:
            if offsets and (ends := self._end_offsets.get(each)):
                if any(i < len(ends) and start < ends[i] for i, (start, _) in ranges.items()):
                    selected.append(each)
            elif min_time / 1000 <= each.cutoff:
                selected.append(each)
        return selected

    def find_rows(
        self, rows: pl.DataFrame, times: pl.Series, offsets: PartOffsets | None
    ) -> BoolArray:
        """Return whether each of `rows`, with its one of `times` in milliseconds, is erased."""
        is_erased = np.zeros(len(rows), np.bool_)
        if not len(rows) or not (erasures := self.select_erasures(times.to_numpy().min(), offsets)):
            return is_erased
        is_loose = self._reader.options.id_matching == "loose"
        all_keys, _ = list_erasure_times(erasures, is_loose=is_loose)
        rows = merge_columns(rows, group_aliases(rows.columns, self._aliases))
        for row_keys, has_id in self._reader.iter_keys(rows):
            indices = np.flatnonzero(has_id & np.isin(row_keys, all_keys))
            for each in erasures if len(indices) else ():
                keys, _ = list_erasure_times([each], is_loose=is_loose)
                found = indices[np.isin(row_keys[indices], keys)]
                if offsets and (ends := self._end_offsets.get(each)):
                    partitions, positions = (
                        rows[n].to_numpy()[found] for n in POSITION_COLUMNS[:2]
                    )
                    is_erased[found] |= positions < np.take([*ends, 0], partitions, mode="clip")
                else:
                    is_erased[found] |= times.to_numpy()[found] / 1000 <= each.cutoff
        return is_erased


def erase_rows(
    spool: Spool, reader: IdReader, erasures: Sequence[Erasure]
) -> tuple[int, list[Path]]:
    """Delete the rows that `erasures` cover. Return their number, and the damaged parts."""
    erased_count, damaged_paths, damaged_names = 0, [], spool.list_damaged_names()
    erased = ErasureFilter(erasures, spool.record, reader)
    for name, part in spool.record.parts.items():
        offsets = spool.record.topic.part_offsets.get(name)
        if not erased.select_erasures(part.min_cursor, offsets):
            continue
        if name in damaged_names:
            damaged_paths.append(spool.directory / name)
            continue
        rows = spool.read_part(name)
        times = rows.get_column(
            POSITION_COLUMNS[2], default=pl.Series([part.min_cursor] * len(rows))
        )
        if (is_erased := erased.find_rows(rows, times, offsets)).any():
            spool.write_part(name, rows.filter(~is_erased))
            erased_count += int(is_erased.sum())
    return erased_count, damaged_paths
