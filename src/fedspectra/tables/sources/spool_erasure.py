"""Keeps the records of erased customers out of a topic's spool.

An erasure covers the offsets before its `TopicEnd`. Where the present log has only bounds for that,
or none, it covers the times up to its cutoff.
"""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl
from numpy.typing import ArrayLike

from fedspectra.arrays import BoolArray
from fedspectra.tables.erasures import EndBounds, Erasure, TopicEnd, list_erasure_times
from fedspectra.tables.json_records import group_aliases, merge_columns
from fedspectra.tables.sources.spool import POSITION_COLUMNS, PartOffsets, Spool, SpoolRecord
from fedspectra.tables.sources.spooled_table import IdReader


def get_topic_end(erasure: Erasure, record: SpoolRecord) -> TopicEnd | None:
    """Return where the topic of the spool `record` ended at `erasure`, if that is recorded."""
    return next((each for each in erasure.topic_ends if each.identity == record.identity), None)


class _Coverage(NamedTuple):
    """Which records of its ids an erasure covers in one log. Times are Unix seconds."""

    bounds: EndBounds
    cutoff: float
    """For the records between the `bounds`."""
    later_cutoff: float
    """For the records after them, where a mirror can repeat earlier ones."""

    def find_records(
        self, partitions: ArrayLike, offsets: ArrayLike, times: ArrayLike
    ) -> BoolArray:
        """Return whether it covers each record. `times` are in milliseconds."""
        indices = np.asarray(partitions).tolist()
        lower = np.array([self.bounds.lower.get(index, 0) for index in indices])
        upper = np.array([self.bounds.upper.get(index, math.inf) for index in indices])
        cutoffs = np.where(np.less(offsets, upper), self.cutoff, self.later_cutoff)
        is_covered: BoolArray = np.less(offsets, lower) | (np.divide(times, 1000) <= cutoffs)
        return is_covered


def _get_coverage(erasure: Erasure, record: SpoolRecord) -> _Coverage | None:
    """Return what `erasure` covers in the log of the spool `record`, if any offset is known."""
    match = record.topic.erasure_matches.get(erasure.erasure_id)
    if not match or not (end := get_topic_end(erasure, record)):
        return None
    if match is True:
        return _Coverage(EndBounds(dict(enumerate(end.offsets)), {}), -math.inf, -math.inf)
    end_time = max(last.time for _, last in end.last_records) / 1000
    return _Coverage(match, erasure.cutoff, min(erasure.cutoff, end_time))


class ErasureFilter:
    """Finds the rows that `erasures` cover, in the spool that has `record`."""

    def __init__(self, erasures: Sequence[Erasure], record: SpoolRecord, reader: IdReader) -> None:
        self._erasures, self._reader, self._aliases = erasures, reader, record.topic.key_aliases
        self._coverages = {each: _get_coverage(each, record) for each in erasures}

    def select_erasures(self, min_time: float, offsets: PartOffsets | None) -> list[Erasure]:
        """Return those that can cover a row with `offsets`, from `min_time` in milliseconds on.

        Rows without `offsets` are not from the present log.
        """
        ranges, selected = offsets.unpack_ranges() if offsets else {}, []
        starts = [start for start, _ in ranges.values()]
        for each in self._erasures:
            if offsets and (coverage := self._coverages[each]):
                if coverage.find_records([*ranges], starts, min_time).any():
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
                if offsets and (coverage := self._coverages[each]):
                    columns = (*rows[POSITION_COLUMNS[:2]], times)
                    is_erased[found] |= coverage.find_records(
                        *(c.to_numpy()[found] for c in columns)
                    )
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
