"""Keeps the records of erased customers out of a topic's spool."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.arrays import BoolArray
from fedspectra.tables.erasures import Erasure, list_erasure_times
from fedspectra.tables.sources.spool import POSITION_COLUMNS, Spool
from fedspectra.tables.sources.spooled_table import IdReader


def find_erased_rows(
    rows: pl.DataFrame, times: pl.Series, reader: IdReader, erasures: Sequence[Erasure]
) -> BoolArray:
    """Return whether each of `rows` has an id that was erased after its time in milliseconds."""
    seconds, is_erased = times.to_numpy() / 1000, np.zeros(len(rows), np.bool_)
    later = [each for each in erasures if each.cutoff >= seconds.min(initial=np.inf)]
    keys, erased_at = list_erasure_times(later, is_loose=reader.options.id_matching == "loose")
    for row_keys, has_id in reader.iter_keys(rows) if len(keys) else ():
        indices = keys.searchsorted(row_keys).clip(max=len(keys) - 1)
        is_erased |= has_id & (keys[indices] == row_keys) & (seconds <= erased_at[indices])
    return is_erased


def erase_rows(
    spool: Spool, reader: IdReader, erasures: Sequence[Erasure]
) -> tuple[int, list[Path]]:
    """Delete the rows that `erasures` cover. Return their number, and the damaged parts."""
    erased_count, damaged_paths = 0, []
    damaged_names, latest = spool.list_damaged_names(), max(each.cutoff for each in erasures)
    for name, part in spool.record.parts.items():
        if part.min_cursor / 1000 > latest:
            continue
        if name in damaged_names:
            damaged_paths.append(spool.directory / name)
            continue
        rows = spool.read_part(name)
        times = rows.get_column(
            POSITION_COLUMNS[2], default=pl.Series([part.min_cursor] * len(rows))
        )
        if (is_erased := find_erased_rows(rows, times, reader, erasures)).any():
            spool.write_part(name, rows.filter(~is_erased))
            erased_count += int(is_erased.sum())
    return erased_count, damaged_paths
