"""Finds the rows of a table that earlier ingests have read, in the same or in another file.

`rows` are the table's present rows, numbered by `row`. `earlier` are the saved ones, oldest first
and numbered by `position`. `files` is the result of `describe_files` for the paths of both.
"""

import re
import time
from collections.abc import Mapping
from pathlib import PurePath

import polars as pl

from fedspectra.tables.listing import compute_sort_key

REWRITE_SECONDS = 3600
"""The longest time between the removal of a row and its return, in either order."""
_GENERATED_NAME = re.compile(r"(?<=/)[^/]*[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}[^/]*$")
"""A file name with the UUID of a write, whose numbers say nothing about the order of delivery."""
_ID_IN_FILE = ("id_hash", "path_hash")


def describe_files(paths: Mapping[int, str]) -> pl.DataFrame:
    """Return the `directory`, the `pattern` without numbers and the `sort_key` by `path_hash`."""
    names = [_GENERATED_NAME.sub("", path) for path in paths.values()]
    columns = {
        "directory": [str(PurePath(path).parent) for path in paths.values()],
        "pattern": [re.sub(r"\d+", "0", name) for name in names],
        "sort_key": [*map(compute_sort_key, names)],
    }
    files = pl.DataFrame(columns, dict.fromkeys(columns, pl.String))
    return files.select(pl.all().rank("dense"), path_hash=pl.Series([*paths], dtype=pl.UInt64))


def remove_copies(rows: pl.DataFrame, earlier: pl.DataFrame, files: pl.DataFrame) -> pl.DataFrame:
    """Return `earlier` without the rows that prove to be copies from files that are now deleted.

    A job that overwrites a directory can write the new files before it deletes the old ones. Ids
    in several of a directory's files show that it has deliveries, and was not overwritten.
    """
    directories = files.select("path_hash", "directory")
    deleted = earlier.join(rows, "path_hash", "anti").join(directories, "path_hash")
    directories = directories.join(deleted, "directory", "semi")
    is_recent = pl.col("modified_ns") > int((time.time() - REWRITE_SECONDS) * 1e9)
    recent = earlier.filter(is_recent, ~pl.col("is_moved")).join(directories, "path_hash")
    recent = recent.join(rows, "path_hash", "semi")
    originals = deleted.group_by("row_hash", "directory").agg(original=pl.col("position").min())
    copies = recent.join(originals, ["row_hash", "directory"], "left")
    is_copy = (pl.col("original") < pl.col("position")).fill_null(False)
    copies = copies.filter(is_copy, is_copy.mean().over("path_hash") > 0.5)
    if copies.is_empty():
        return earlier
    ids = rows.select("key", "path_hash").unique().join(directories, "path_hash")
    overlapping = ids.filter(pl.struct("key", "directory").is_duplicated())
    copies = copies.join(overlapping, "directory", "anti")
    earlier = earlier.join(copies, "position", "anti", maintain_order="left")
    return earlier.with_columns(position=pl.int_range(pl.len(), dtype=pl.UInt32))


def match_rows(rows: pl.DataFrame, earlier: pl.DataFrame, files: pl.DataFrame) -> pl.DataFrame:
    """Return `rows` with the `position` of the earlier row that each continues, or else null.

    An earlier row has at most one match, if possible in its own file. So a value that a new part
    repeats is a new row, unless its earlier row has left its file. `is_moved` is whether a row
    first arrived in another file.
    """
    present = rows.select("row", "row_hash", *_ID_IN_FILE)
    saved = earlier.select("position", "row_hash", "path_hash", "is_moved", "vanished_at")
    own = _match_own_rows(present, saved.drop("vanished_at"))
    # A row that left a file in an earlier ingest has moved only if that file has no rows.
    has_file = pl.col("path_hash").is_in(present["path_hash"].unique().implode())
    saved = saved.filter((pl.col("vanished_at") == 0) | ~has_file)
    moved = _match_moved_rows(
        present.join(own, "row", "anti", maintain_order="left"),
        saved.join(own, "position", "anti", maintain_order="left"),
        files,
    )
    matches = pl.concat(each.select("row", "position", "is_moved") for each in (own, moved))
    rows = rows.drop("is_moved").join(matches, "row", "left", maintain_order="left")
    return rows.with_columns(pl.col("is_moved").fill_null(False))


def follow_file_order(rows: pl.DataFrame) -> pl.DataFrame:
    """Return the matched `rows` with positions that ascend among an id's rows of one file.

    Moved rows keep theirs, since a compaction can sort them. A new row that an earlier one follows
    shares the position of that one.
    """
    repeated = rows.filter(~pl.col("is_moved"), pl.struct(_ID_IN_FILE).is_duplicated())
    matched = repeated.drop_nulls("position").with_columns(
        pl.col("position").sort().over("key", "path_hash")
    )
    repeated = repeated.update(matched.select("row", "position"), on="row").sort("row")
    position = pl.col("position").backward_fill().over("key", "path_hash")
    return rows.update(repeated.select("row", position), on="row")


def select_vanished(rows: pl.DataFrame, earlier: pl.DataFrame) -> pl.DataFrame:
    """Return the `earlier` rows that match none of `rows`, and that a rewrite may yet restore.

    Their file has no rows or mostly earlier ones, and no row that supersedes them.
    """
    vanished = earlier.join(rows, "position", "anti")
    rows = rows.join(vanished, "path_hash", "semi", maintain_order="left")
    # The last row of a truncated file can be incomplete, and so look like a changed value.
    truncated = vanished.group_by("path_hash").len().filter(pl.col("len") > 1)
    last_rows = rows.unique("path_hash", keep="last").join(truncated, "path_hash", "semi")
    rows = rows.join(last_rows.filter(pl.col("position").is_null()), "row", "anti")
    files = rows.group_by("path_hash").agg(new_share=pl.col("position").is_null().mean())
    vanished = vanished.join(files.filter(pl.col("new_share") > 0.5), "path_hash", "anti")
    latest = rows.group_by(_ID_IN_FILE).agg(latest=pl.col("position").fill_null(len(earlier)).max())
    vanished = vanished.join(latest, _ID_IN_FILE, "left")
    vanished = vanished.filter((pl.col("position") > pl.col("latest")).fill_null(True))
    now = pl.lit(int(time.time()), pl.UInt32)
    return vanished.drop("latest").with_columns(pl.col("vanished_at").replace(0, now))


def _match_own_rows(rows: pl.DataFrame, earlier: pl.DataFrame) -> pl.DataFrame:
    """Return the `rows` that their own file has had, with their `earlier` rows.

    Of equal earlier rows, the newest remain, unless only the oldest fit the order of an id's rows.
    """
    names = ["row_hash", "path_hash"]
    newest = _join_repeats(rows, earlier.reverse(), names)
    is_repeated = newest.select(pl.struct(_ID_IN_FILE).is_duplicated()).to_series()
    if not is_repeated.any():
        return newest
    repeated = newest.filter(is_repeated).sort("row")
    repeated = repeated.with_columns(pl.col("position", "is_moved").sort_by("position").over(names))
    rows = rows.join(repeated, _ID_IN_FILE, "semi", maintain_order="left")
    oldest = _join_repeats(rows, earlier.join(rows, names, "semi", maintain_order="left"), names)
    is_ordered = (pl.col("position") == pl.col("position").cum_max()).all().over(_ID_IN_FILE)
    oldest = oldest.sort("row").filter(is_ordered).join(repeated.filter(is_ordered), "row", "anti")
    return pl.concat([newest.filter(~is_repeated), repeated.join(oldest, "row", "anti"), oldest])


def _match_moved_rows(
    rows: pl.DataFrame, earlier: pl.DataFrame, files: pl.DataFrame
) -> pl.DataFrame:
    """Return the `rows` that a copy or a compaction has taken from the `earlier` ones."""
    moved = _join_repeats(
        rows.with_columns(target_count=pl.len().over("path_hash")),
        earlier.reverse()
        .rename({"path_hash": "source"})
        .with_columns(source_count=pl.len().over("source")),
        ["row_hash"],
    )
    # A compaction moves most of a file. A few equal rows in a new part are a repeated decision.
    has_source_moved = 2 * pl.len().over("source") > pl.col("source_count")
    pairs = moved.filter(has_source_moved).select("path_hash", "source").unique()
    moved = moved.filter(
        has_source_moved | (2 * pl.len().over("path_hash") > pl.col("target_count"))
    )
    # A file that replaces one delivery under a higher number is the next export.
    pairs = pairs.join(files, "path_hash").join(
        files, left_on="source", right_on="path_hash", suffix="_source"
    )
    source_key = pl.col("sort_key_source")
    is_later = (pl.col("pattern") == pl.col("pattern_source")) & (pl.col("sort_key") > source_key)
    exports = pairs.filter(is_later, source_key.n_unique().over("path_hash") == 1)
    return moved.join(exports, "path_hash", "anti").with_columns(is_moved=True)


def _join_repeats(rows: pl.DataFrame, earlier: pl.DataFrame, names: list[str]) -> pl.DataFrame:
    left, right = (_number_repeats(each, names) for each in (rows, earlier))
    return left.join(right, [*names, "repeat"])


def _number_repeats(rows: pl.DataFrame, names: list[str]) -> pl.DataFrame:
    """Return `rows` with `repeat`, the number of earlier rows that are equal in `names`."""
    rows, index = rows.sort(names, maintain_order=True), pl.int_range(pl.len())
    is_first = pl.any_horizontal(pl.col(name).ne_missing(pl.col(name).shift()) for name in names)
    return rows.with_columns(repeat=index - (index * is_first).cum_max())
