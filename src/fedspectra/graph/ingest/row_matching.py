"""Finds the rows of a table that earlier ingests have read, in the same or in another file.

`rows` are the table's present rows, numbered by `row`. `earlier` are the saved ones, oldest first
and numbered by `position`. `files` is the result of `describe_files` for the paths of both.
"""

import time
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import PurePath

import polars as pl

from fedspectra.graph.ingest.changes import IngestedPart
from fedspectra.graph.ingest.exports import EXTENSION, find_exports

REWRITE_SECONDS = 3600
"""The longest time between the removal of a row and its return, in either order."""
_MIN_MOVED_SHARE = 0.1
"""New files with a smaller share of a replaced file's rows are corrections, not its remainder."""
_ID_IN_FILE = ("id_hash", "path_hash")


def describe_files(paths: Mapping[int, str]) -> pl.DataFrame:
    """Return the `path` and a hash of the `directory` of each `path_hash`."""
    rows = [(key, path, str(PurePath(path).parent)) for key, path in paths.items()]
    schema = {"path_hash": pl.UInt64, "path": pl.String, "directory": pl.String}
    return pl.DataFrame(rows, schema, orient="row").with_columns(pl.col("directory").hash())


def follow_renames(
    earlier: pl.DataFrame,
    files: pl.DataFrame,
    parts: Sequence[IngestedPart],
    stored: Sequence[IngestedPart],
) -> pl.DataFrame:
    """Return `earlier` with the present paths of the `stored` files that are renamed in `parts`.

    A rename keeps the size and the modification time. The rows that it overwrites are dropped.
    """
    hashes = dict(files.select("path", "path_hash").rows())
    sources, targets = _index_by_metadata(stored), _index_by_metadata(parts)
    known = {*earlier["path_hash"].unique()}
    renames = {
        hashes[path]: hashes[targets[key]]
        for key, path in sources.items()
        if targets.get(key, path) != path and hashes.get(path) in known
    }
    if not renames:
        return earlier
    overwritten = pl.Series([*{*renames.values()} - {*renames}], dtype=pl.UInt64)
    earlier = earlier.filter(~pl.col("path_hash").is_in(overwritten.implode()))
    old, new = (pl.Series([*each], dtype=pl.UInt64) for each in (renames, renames.values()))
    return earlier.with_columns(pl.col("path_hash").replace(old, new))


def remove_copies(rows: pl.DataFrame, earlier: pl.DataFrame, files: pl.DataFrame) -> pl.DataFrame:
    """Return `earlier` without the rows that prove to be copies from files that are now deleted.

    A job that overwrites a directory, or merges files, can write before it deletes. A copy is
    recognized only by the ingest that first misses one of its sources.
    """
    is_recent = pl.col("modified_ns") > int((time.time() - REWRITE_SECONDS) * 1e9)
    deleted = earlier.filter(~_has_path_of(rows))
    recent = earlier.filter(is_recent, ~pl.col("is_moved"), _has_path_of(rows))
    if deleted.is_empty() or recent.is_empty():
        return earlier
    copies = [_find_overwrites(rows, recent, deleted, files), _find_unions(recent, deleted)]
    earlier = earlier.filter(~pl.col("position").is_in(pl.concat(copies).implode()))
    return earlier.with_columns(position=pl.int_range(pl.len(), dtype=pl.UInt32))


def match_rows(rows: pl.DataFrame, earlier: pl.DataFrame, files: pl.DataFrame) -> pl.DataFrame:
    """Return `rows` with the `position` of the earlier row that each continues, or else null.

    An earlier row has at most one match, if possible in its own file. So a value that a new part
    repeats is a new row, unless its earlier row has left its file. `is_moved` is whether a row
    first arrived in another file. The rows of a new export have no match.
    """
    present = rows.select("row", "row_hash", *_ID_IN_FILE)
    saved = earlier.select("position", "row_hash", "path_hash", "is_moved", "vanished_at")
    # A row of a file that has just been deleted takes precedence over an equal vanished one.
    deleted = saved.filter(~_has_path_of(rows), vanished_at=0)["row_hash"].implode()
    saved = saved.filter((pl.col("vanished_at") == 0) | ~pl.col("row_hash").is_in(deleted))
    own = _match_own_rows(present, saved.drop("vanished_at"))
    changed = present.join(own, "row", "anti")["path_hash"].unique().to_list()
    paths = dict(files.select("path_hash", "path").rows())
    appended = _find_appended_files(present, saved, own)
    exports = find_exports(rows, earlier, changed, appended, paths)
    is_appended = pl.col("path_hash").is_in(pl.Series([*appended], dtype=pl.UInt64).implode())
    is_export = pl.col("path_hash").is_in(pl.Series(exports, dtype=pl.UInt64).implode())
    present, own = present.filter(~is_export), own.filter(~is_export)
    # A row that left a file in an earlier ingest has moved only if that file has no rows.
    saved = saved.filter((pl.col("vanished_at") == 0) | ~_has_path_of(rows))
    moved = _match_moved_rows(
        present.join(own, "row", "anti", maintain_order="left"),
        saved.join(own, "position", "anti", maintain_order="left"),
        files.with_columns(is_appended=is_appended),
        rows,
        earlier,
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
    if repeated.is_empty():
        return rows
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
    # A file that took the other rows of a deleted one has superseded those that it has changed.
    changed = rows.filter(pl.col("position").is_null(), _has_path_of(rows.filter("is_moved")))
    vanished = vanished.filter(
        _has_path_of(rows) | ~pl.col("id_hash").is_in(changed["id_hash"].implode())
    )
    rows = rows.filter(_has_path_of(vanished))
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


def _find_appended_files(rows: pl.DataFrame, earlier: pl.DataFrame, own: pl.DataFrame) -> set[int]:
    """Return the files that still have all of their `earlier` rows, followed by new ones."""
    lost = earlier.filter(vanished_at=0).join(own, "position", "anti").select("path_hash")
    last_kept = own.group_by("path_hash").agg(kept=pl.col("row").max())
    first_new = rows.join(own, "row", "anti").group_by("path_hash").agg(new=pl.col("row").min())
    files = last_kept.join(first_new, "path_hash").join(lost, "path_hash", "anti")
    return {*files.filter(pl.col("kept") < pl.col("new"))["path_hash"]}


def _find_overwrites(
    rows: pl.DataFrame, recent: pl.DataFrame, deleted: pl.DataFrame, files: pl.DataFrame
) -> pl.Series:
    """Return the positions of the `recent` rows of files that mostly copy their directory's."""
    directories = files.select("path_hash", "directory")
    deleted = deleted.join(directories, "path_hash")
    directories = directories.join(deleted.filter(vanished_at=0), "directory", "semi")
    originals = deleted.group_by("row_hash", "directory").agg(original=pl.col("position").min())
    copies = recent.join(directories, "path_hash").join(
        originals, ["row_hash", "directory"], "left"
    )
    is_copy = (pl.col("original") < pl.col("position")).fill_null(False)
    copies = copies.filter(is_copy, is_copy.mean().over("path_hash") > 0.5)
    overlapping = _find_overlapping_directories(rows, directories.join(copies, "directory", "semi"))
    return copies.filter(~pl.col("directory").is_in(overlapping.implode()))["position"]


def _find_unions(recent: pl.DataFrame, deleted: pl.DataFrame) -> pl.Series:
    """Return the positions of the `recent` rows of files that unite several `deleted` ones."""
    if deleted["path_hash"].n_unique() < 2:
        return recent["position"].clear()
    deleted = deleted.select(
        "row_hash",
        "vanished_at",
        source="path_hash",
        original="position",
        source_count=pl.len().over("path_hash"),
    )
    copies = recent.select("row_hash", "path_hash", "position", count=pl.len().over("path_hash"))
    is_known = pl.col("row_hash").is_in(deleted["row_hash"].implode())
    copies = copies.filter(~_has_path_of(copies.filter(~is_known)))
    copies = copies.unique(["row_hash", "path_hash"], keep="last").join(deleted, "row_hash")
    copies = copies.filter(pl.col("original") < pl.col("position"))
    pairs = copies.group_by("path_hash", "source", "count", "source_count").agg(
        pl.len(), pl.col("vanished_at").min()
    )
    pairs = pairs.filter(pl.col("len") == pl.col("source_count"))
    is_union = (pl.col("len").sum() == pl.col("count")) & (pl.len() > 1)
    is_union &= pl.col("vanished_at").min() == 0
    return recent.join(pairs.filter(is_union.over("path_hash")), "path_hash", "semi")["position"]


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
    rows: pl.DataFrame,
    earlier: pl.DataFrame,
    files: pl.DataFrame,
    all_rows: pl.DataFrame,
    all_earlier: pl.DataFrame,
) -> pl.DataFrame:
    """Return the `rows` that a copy or a compaction has taken from the `earlier` ones.

    A compaction moves most of a file. A few equal rows in a new part are a repeated decision.
    `all_rows` and `all_earlier` include the rows that have stayed in their files.
    """
    earlier = earlier.reverse().rename({"path_hash": "source"})
    moved = _join_repeats(_sort_copies_first(rows, earlier, all_rows), earlier, ["row_hash"])
    pairs = moved.group_by("path_hash", "source").agg(
        count=pl.len(), has_vanished=pl.col("vanished_at").max() > 0
    )
    pairs = pairs.join(all_rows.group_by("path_hash").len("target_count"), "path_hash")
    pairs = pairs.join(all_earlier.group_by(source="path_hash").len("source_count"), "source")
    pairs = pairs.join(files, "path_hash").join(
        files, left_on="source", right_on="path_hash", suffix="_source"
    )
    pairs = pairs.with_columns(
        is_source_moved=2 * pl.col("count").sum().over("source") > pl.col("source_count"),
        is_target_moved=2 * pl.col("count").sum().over("path_hash") > pl.col("target_count"),
    )
    is_source_moved, is_target_moved = pl.col("is_source_moved"), pl.col("is_target_moved")
    # The rows of an earlier deletion need more evidence, since a retention job deletes files too.
    is_overwritten = pl.col("directory") == pl.col("directory_source")
    doubtful = pairs.filter("has_vanished", is_target_moved, ~is_source_moved, is_overwritten)
    overlapping = _find_overlapping_directories(all_rows, files.join(doubtful, "directory", "semi"))
    is_overwritten &= ~pl.col("directory").is_in(overlapping.implode())
    is_correction = pl.col("count").sum().over("source") < _MIN_MOVED_SHARE * pl.col("source_count")
    is_moved = (
        pl.when("has_vanished")
        .then(is_target_moved & (is_source_moved | is_overwritten))
        .otherwise((is_target_moved & ~is_correction) | is_source_moved)
    )
    shifted = _select_shard_pairs(pairs.filter(~is_moved), all_rows, all_earlier)
    shifted = moved.join(shifted, ["path_hash", "source"], "semi")
    moved = moved.join(pairs.filter(is_moved), ["path_hash", "source"], "semi")
    # A copied row can have matched an equal row that another file has lost, instead of its source.
    matched = pl.concat([moved, shifted])
    sources = earlier.join(pairs.filter(is_moved), "source", "semi", maintain_order="left")
    rematched = _join_repeats(
        rows.join(matched, "row", "anti", maintain_order="left"),
        sources.join(matched, "position", "anti", maintain_order="left"),
        ["row_hash"],
    )
    copies = pairs.filter(is_source_moved, is_target_moved)
    moved = pl.concat([moved, rematched.join(copies, ["path_hash", "source"], "semi")])
    has_source = pl.col("source").is_in(all_rows["path_hash"].unique().implode())
    appended = moved.join(pairs.filter("is_appended", has_source), ["path_hash", "source"], "semi")
    moved, shifted = pl.concat([moved, shifted]), pl.concat([appended, shifted])
    # A row that follows a new row of its id in one file is a later decision, not a shifted row.
    new_rows = rows.join(shifted, _ID_IN_FILE, "semi").join(moved, "row", "anti")
    decisions = shifted.join(new_rows, _ID_IN_FILE).filter(pl.col("row_right") < pl.col("row"))
    return moved.join(decisions, "row", "anti").with_columns(is_moved=True)


def _sort_copies_first(
    rows: pl.DataFrame, earlier: pl.DataFrame, all_rows: pl.DataFrame
) -> pl.DataFrame:
    """Return `rows`, starting with the files that have mostly `earlier` rows.

    Otherwise a new part or a changed value that repeats a row takes the position of its copy.
    """
    counts = rows.join(earlier, "row_hash", "semi").group_by("path_hash").len("copied_count")
    counts = counts.join(all_rows.group_by("path_hash").len(), "path_hash")
    copies = counts.filter(2 * pl.col("copied_count") > pl.col("len"))
    return rows.sort(~_has_path_of(copies), maintain_order=True)


def _select_shard_pairs(
    pairs: pl.DataFrame, rows: pl.DataFrame, earlier: pl.DataFrame
) -> pl.DataFrame:
    """Return the `pairs` of files that are still in `rows`, and had disjoint ids in `earlier`.

    They are rewritten shards, whose boundary can shift by any number of rows.
    """
    pairs = pairs.filter(pl.col("source").is_in(rows["path_hash"].unique().implode()))
    if pairs.is_empty():
        return pairs
    # A row that leaves a list of fraud labels for a file with an unrelated name is a decision.
    alerts = rows.filter(pl.col("is_fraud").all().over("path_hash"))["path_hash"].unique()
    # So is one that is appended to a later file: a shifted row would be at that file's start.
    is_decision = ~_have_shard_names() | (pl.col("is_appended") & _has_later_name())
    decisions = pairs.filter(is_decision, pl.col("source").is_in(alerts.implode()))
    pairs = pairs.join(decisions, ["path_hash", "source"], "anti")
    ids = earlier.filter(vanished_at=0).select("id_hash", "path_hash")
    targets = ids.filter(_has_path_of(pairs)).unique()
    sources = ids.rename({"path_hash": "source"}).join(pairs, "source", "semi").unique()
    overlaps = targets.join(sources, "id_hash")
    return pairs.filter(_has_path_of(targets)).join(overlaps, ["path_hash", "source"], "anti")


def _have_shard_names() -> pl.Expr:
    """Return whether `path` and `path_source` can be the names of two shards of one export.

    Without their extensions, they differ only in digits and in the last character (`xaa`, `xab`),
    or only in numbers and the separators before them (`fraud`, `fraud-1`).
    """
    target, source = (
        pl.col(name).str.replace(rf"{EXTENSION.pattern}|\.\w{{1,3}}$", "")
        for name in ("path", "path_source")
    )
    return pl.any_horizontal(
        target.str.replace_all(pattern, "") == source.str.replace_all(pattern, "")
        for pattern in (r"\d+|[^/]$", r"[-_. ]?\d+")
    )


def _has_later_name() -> pl.Expr:
    """Return whether `path` has the length of `path_source`, and sorts after it."""
    target, source = pl.col("path"), pl.col("path_source")
    return (target.str.len_bytes() == source.str.len_bytes()) & (target > source)


def _find_overlapping_directories(rows: pl.DataFrame, files: pl.DataFrame) -> pl.Series:
    """Return each `directory` in which several of `files` have `rows` of one id.

    Those files are successive deliveries, and not the output of one job.
    """
    ids = rows.select("key", "path_hash").join(files.select("path_hash", "directory"), "path_hash")
    ids = ids.unique(["key", "path_hash"])
    return ids.filter(pl.struct("key", "directory").is_duplicated())["directory"].unique()


def _index_by_metadata(parts: Sequence[IngestedPart]) -> dict[tuple[int, int], str]:
    """Return the paths of `parts` by their size and modification time, where those are unique."""
    counts = Counter((part.size, part.modified_ns) for part in parts)
    paths = {(part.size, part.modified_ns): part.path for part in parts}
    return {key: path for key, path in paths.items() if counts[key] == 1}


def _has_path_of(rows: pl.DataFrame) -> pl.Expr:
    return pl.col("path_hash").is_in(rows["path_hash"].unique().implode())


def _join_repeats(rows: pl.DataFrame, earlier: pl.DataFrame, names: list[str]) -> pl.DataFrame:
    left, right = (_number_repeats(each, names) for each in (rows, earlier))
    return left.join(right, [*names, "repeat"])


def _number_repeats(rows: pl.DataFrame, names: list[str]) -> pl.DataFrame:
    """Return `rows` with `repeat`, the number of earlier rows that are equal in `names`."""
    rows, index = rows.sort(names, maintain_order=True), pl.int_range(pl.len())
    is_first = pl.any_horizontal(pl.col(name).ne_missing(pl.col(name).shift()) for name in names)
    return rows.with_columns(repeat=index - (index * is_first).cum_max())
