"""Refuses conflicting rows whose order neither a saved history nor their files' times give."""

import re
from collections.abc import Mapping, Sequence

import numpy as np
import polars as pl

from fedspectra.graph.ingest.changes import IngestedPart
from fedspectra.protocol.errors import InputError
from fedspectra.tables.delta_rewrites import find_rewritten_files
from fedspectra.tables.listing import compute_sort_key

_COPY_SECONDS = 60
"""Files whose modification times are this close may have got them from one copy."""
_ADVICE = "one row per account, or give the labels table a labelled_at column."


def check_known_order(
    rows: pl.DataFrame, parts: Sequence[IngestedPart], stored: Sequence[IngestedPart]
) -> None:
    """Raise `InputError` if the last of an id's conflicting, undated rows may not be its newest.

    Args:
        rows: The `key`, `row_hash` and `is_dated` of each row of `parts`, in their order.
        stored: The parts of the latest snapshot, whose order an earlier ingest has accepted.
    """
    indices = np.arange(len(parts)).repeat([part.row_count for part in parts])
    rows = rows.select("key", "row_hash", "is_dated", part=indices)
    rows = rows.filter(pl.col("key").is_duplicated())
    rows = rows.filter(pl.col("row_hash").n_unique().over("key") > 1)
    last_rows = rows.unique("key", keep="last", maintain_order=True).filter(~pl.col("is_dated"))
    if len(last_rows):
        _reject_delta_rewrites(last_rows, parts)
        _reject_copied_files(rows, last_rows, parts, stored)


def reject_undecided_rows(conflicts: pl.DataFrame, paths: Mapping[int, str]) -> None:
    """Raise `InputError` if there are `conflicts`, each with a `key`, `path_hash` and `rival`."""
    if len(conflicts):
        path, rival = (paths[conflicts[name][0]] for name in ("path_hash", "rival"))
        raise InputError(
            f"{path}: {conflicts['key'].n_unique():,} ids have conflicting rows whose order is "
            f"unknown. This file repeats rows that {rival} has replaced, and can be a new export "
            "or an edited or merged copy of an earlier one. If it is a copy, give it a "
            "modification time before that file's. Otherwise delete the outdated rows, keep "
            + _ADVICE
        )


def _reject_delta_rewrites(last_rows: pl.DataFrame, parts: Sequence[IngestedPart]) -> None:
    paths = {*find_rewritten_files([part.path for part in parts])}
    is_rewritten = pl.Series([part.path in paths for part in parts])
    if len(conflicts := last_rows.filter(is_rewritten.gather(last_rows["part"]))):
        raise InputError(
            f"{parts[conflicts['part'][0]].path}: {len(conflicts):,} ids have conflicting rows, "
            "whose order is unknown because the Delta table has rewritten their files. Keep "
            + _ADVICE
        )


def _reject_copied_files(
    rows: pl.DataFrame,
    last_rows: pl.DataFrame,
    parts: Sequence[IngestedPart],
    stored: Sequence[IngestedPart],
) -> None:
    """Refuse files with nearly equal times if the numbers in their paths give another last row."""
    stored_times = {part.path: part.modified_ns for part in stored}
    files = pl.DataFrame(
        {
            "part": range(len(parts)),
            "pattern": [re.sub(r"\d+", "0", part.path) for part in parts],
            "sort_key": [compute_sort_key(part.path) for part in parts],
            "modified_ns": [part.modified_ns for part in parts],
            "is_stored": [stored_times.get(part.path) == part.modified_ns for part in parts],
        }
    )
    rows, last_rows = (
        each.join(files, "part", maintain_order="left") for each in (rows, last_rows)
    )
    rows = rows.join(last_rows, ["key", "pattern"], suffix="_last", maintain_order="left")
    delay = pl.col("modified_ns_last") - pl.col("modified_ns")
    rows = rows.filter(
        delay.is_between(0, _COPY_SECONDS * 10**9),
        pl.col("sort_key") > pl.col("sort_key_last"),
        ~(pl.col("is_stored") & pl.col("is_stored_last")),
    )
    rows = rows.sort("sort_key", maintain_order=True).unique("key", keep="last")
    if len(conflicts := rows.filter(pl.col("row_hash") != pl.col("row_hash_last")).sort("key")):
        first, last = (parts[conflicts[name][0]].path for name in ("part", "part_last"))
        raise InputError(
            f"{last}: {len(conflicts):,} ids have conflicting rows whose order is unknown. This "
            f"file precedes {first} by its name, but was modified up to {_COPY_SECONDS} s after "
            "it, as by a copy without modification times. Restore those times or "
            f"state/row-order, touch the files in their order, keep {_ADVICE}"
        )
