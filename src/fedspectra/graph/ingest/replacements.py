"""Classifies all files that replace others under new names in one ingest, as one delivery.

One shard alone can equal a copy of a deleted file although another shard changes a value, and one
output of a compaction can have parts of many sources, as a shard does.
"""

from typing import Literal

import polars as pl

MAJORITY_SHARE = 0.75
UNIQUE_SHARE = 0.95
"""The smallest ratio of ids to rows in an export."""
COMPLETE_SHARE = 0.95
"""Nearly all: of the ids that an export's peers have, or of the rows that an edit leaves."""
_MAX_EXPORT_SECONDS = 3600
"""The longest time between the shards of one export."""
_MIN_PART_INTERVAL_SECONDS = 60
"""Files that are written within a shorter time are shards rather than successive parts."""

_Kind = Literal["export", "copy"]


def classify_replacement(
    added: pl.DataFrame,
    exported: pl.DataFrame,
    rewritten: pl.DataFrame,
    replaced: pl.DataFrame,
    rows: pl.DataFrame,
    earlier: pl.DataFrame,
) -> dict[int, _Kind]:
    """Return the kind of the files of `added` by `path_hash`, except where only peers can tell.

    Args:
        added: The rows of the new files, a subset of the table's present `rows`.
        exported: The rows of the files that are exports when each is classified alone.
        rewritten: The rows of the changed files that have the name of a replaced one.
        replaced: The rows of the files that `added` replaces, a subset of the saved `earlier` rows.
    """
    shards, deleted = _select_replacing_rows(added, replaced), _select_last_deleted(replaced)
    sources = _remove_repeated_files(deleted)
    if sources.is_empty() or shards.is_empty():
        return {}
    others = added.join(shards, "path_hash", "anti")
    reviews = deleted.join(sources, "path_hash", "anti")
    # `replaced` comes from samples, which can miss a shard that passes few rows to its neighbour.
    unsampled = earlier.filter(vanished_at=0).join(rows, "path_hash", "anti")
    unsampled = unsampled.join(replaced, "path_hash", "anti")
    unsampled = _select_shard_rows(unsampled, shards, sources, rewritten, earlier)
    is_rewrite = (
        shards.join(sources, "row_hash", "anti").join(unsampled, "row_hash", "anti").is_empty()
        and 2 * len(reviews.join(others, "row_hash", "semi")) > len(reviews)
        and not _has_kept_export(shards, rows.join(added, "path_hash", "anti"))
    )
    kind: _Kind | None = "copy"
    if not is_rewrite:
        kind = _classify_shards(shards, sources, rewritten, replaced, rows, earlier)
    kinds = dict.fromkeys(shards["path_hash"].unique(), kind) if kind else {}
    exported = shards if kind == "export" else shards.join(exported, "path_hash", "semi")
    if kind != "copy" and len(exported):
        # A file that follows an export cannot keep a position before it.
        later = others.filter(pl.col("modified_ns") >= exported["modified_ns"].min())
        for file in later.join(exported, "id_hash", "semi")["path_hash"].unique():
            kinds[file] = "export"
    return kinds


def is_single_delivery(sources: pl.DataFrame, earlier: pl.DataFrame) -> bool:
    """Return whether the files of `sources` are consecutive in `earlier`, within a minute."""
    return _measure_delivery_seconds(sources, earlier) < _MIN_PART_INTERVAL_SECONDS


def exclude_delta_rows(rows: pl.DataFrame, shards: pl.DataFrame) -> pl.DataFrame:
    """Return `rows` without those delivered over a minute plus the span of `shards` after them."""
    first_ns, last_ns = shards.select(pl.min("modified_ns"), last=pl.max("modified_ns")).row(0)
    max_delay_ns = last_ns - first_ns + _MIN_PART_INTERVAL_SECONDS * 10**9
    return rows.filter(pl.col("modified_ns") <= last_ns + max_delay_ns)


def _select_shard_rows(
    deleted: pl.DataFrame,
    added: pl.DataFrame,
    sources: pl.DataFrame,
    rewritten: pl.DataFrame,
    earlier: pl.DataFrame,
) -> pl.DataFrame:
    """Return the `deleted` rows of further shards of `sources`, without those of delta files.

    A shard has no id of `sources`. It was delivered with them, or has rows that `rewritten` has.
    If `added` has no more rows than `sources`, as when an erasure empties the last shard, the
    delivery may last a minute plus twice the time span of `sources`, up to an hour.
    """
    deleted = deleted.join(sources, "id_hash", "anti")
    duration = _measure_delivery_seconds(pl.concat([sources[deleted.columns], deleted]), earlier)
    max_seconds: float = _MIN_PART_INTERVAL_SECONDS
    if len(added) <= len(sources):
        max_seconds += 2 * _measure_delivery_seconds(sources, earlier)
    if duration < min(max_seconds, _MAX_EXPORT_SECONDS):
        return deleted
    return deleted.join(deleted.join(rewritten, "row_hash", "semi"), "path_hash", "semi")


def _has_kept_export(shards: pl.DataFrame, kept: pl.DataFrame) -> bool:
    """Return whether the `kept` rows have most of the ids of `shards`."""
    return len(shards.join(kept, "id_hash", "semi")) >= MAJORITY_SHARE * len(shards)


def _select_replacing_rows(added: pl.DataFrame, replaced: pl.DataFrame) -> pl.DataFrame:
    """Return the rows of `added` without the files that only arrive beside the replacement.

    Such a file, as a new review, has no id of the last-deleted files of `replaced`, or mostly those
    that another added file has too. The result is empty if the other files repeat too many ids, or
    have at most half of the rows, as when several exports arrive together.
    """
    known = added.join(_select_last_deleted(replaced), "id_hash", "semi")
    files = _remove_repeated_files(known.select("path_hash", "id_hash").unique())
    rows = added.join(files, "path_hash", "semi")
    is_unique = rows["key"].n_unique() >= UNIQUE_SHARE * len(rows)
    return rows if is_unique and 2 * len(rows) > len(added) else rows.clear()


def _classify_shards(
    added: pl.DataFrame,
    sources: pl.DataFrame,
    rewritten: pl.DataFrame,
    replaced: pl.DataFrame,
    rows: pl.DataFrame,
    earlier: pl.DataFrame,
) -> _Kind | None:
    """Return what the files of `added` are together, given the `sources` among `replaced`."""
    adopted = _select_adopted_rows(added, sources, rewritten, replaced)
    rewritten = rewritten.join(adopted, "row_hash", "anti")
    new_rows = added.join(replaced, "row_hash", "anti")
    # A compaction that includes a correction which no ingest has read also has the earlier row.
    lost_rows = sources.join(added, "row_hash", "anti")
    kept = earlier.join(rows, ["path_hash", "row_hash"], "semi")
    if not _has_reissued_overrides(added, sources, rewritten, replaced, kept):
        lost_rows = lost_rows.join(rewritten, "row_hash", "anti").join(adopted, "id_hash", "anti")
    duration = _measure_delivery_seconds(sources, earlier)
    if not new_rows.join(lost_rows, "id_hash", "semi").is_empty():
        return "export" if duration <= _MAX_EXPORT_SECONDS else None
    source_count = sources["path_hash"].n_unique()
    if added["path_hash"].n_unique() < source_count:
        is_incremental = duration > _MAX_EXPORT_SECONDS or _has_only_alerts(added, rows)
        return "copy" if is_incremental else None
    if duration > _MAX_EXPORT_SECONDS:
        return "copy" if _has_only_alerts(added, rows) else None
    has_most_rows = 2 * len(added) > len(rows)
    if new_rows.is_empty():
        return "export" if has_most_rows and len(added) == len(sources) else None
    is_sharded = source_count > 1 and duration < _MIN_PART_INTERVAL_SECONDS
    if is_sharded and has_most_rows and not _has_only_alerts(added, rows):
        return "export"
    return "export" if len(added) >= MAJORITY_SHARE * len(rows) else None


def _select_adopted_rows(
    added: pl.DataFrame, sources: pl.DataFrame, rewritten: pl.DataFrame, replaced: pl.DataFrame
) -> pl.DataFrame:
    """Return the rows of new reviews in `added` that the export `rewritten` has gained too.

    A new review has no row of the `replaced` files other than `sources`.
    """
    copies = added.join(replaced.join(sources, "path_hash", "anti"), "row_hash", "semi")
    new_rows = added.join(copies, "path_hash", "anti").join(replaced, "row_hash", "anti")
    return new_rows.join(rewritten, "row_hash", "semi") if len(copies) else added.clear()


def _has_reissued_overrides(
    added: pl.DataFrame,
    sources: pl.DataFrame,
    rewritten: pl.DataFrame,
    replaced: pl.DataFrame,
    kept: pl.DataFrame,
) -> bool:
    """Return whether `added` has new overrides of the export `rewritten`, not copies of reviews.

    That holds if `rewritten` has a new row for an id of `added`, or if a file of `added` has a new
    row and mostly rows of the `replaced` files other than `sources`. A row of `rewritten` is not
    new if it is among `kept`, the earlier rows that are still in their files.
    """
    new_rows = rewritten.join(replaced, "row_hash", "anti").join(kept, "row_hash", "anti")
    if len(new_rows.join(added, "id_hash", "semi")):
        return True
    overrides = replaced.join(sources, "path_hash", "anti")["row_hash"].implode()
    edited = added.join(added.join(replaced, "row_hash", "anti"), "path_hash", "semi")
    repeated_share = pl.col("row_hash").is_in(overrides).mean().over("path_hash")
    return not edited.filter(repeated_share > 0.5).is_empty()


def _select_last_deleted(replaced: pl.DataFrame) -> pl.DataFrame:
    vanished_at = pl.col("vanished_at").replace(0, pl.UInt32.max())
    return replaced.filter(vanished_at == vanished_at.max())


def _remove_repeated_files(rows: pl.DataFrame) -> pl.DataFrame:
    """Return `rows` without the files in which at least half of the rows have a repeated id."""
    rows = rows.with_columns(is_repeated=pl.col("id_hash").is_duplicated())
    return rows.filter(pl.col("is_repeated").mean().over("path_hash") < 0.5)


def _measure_delivery_seconds(sources: pl.DataFrame, earlier: pl.DataFrame) -> float:
    """Return the time span of the files of `sources`, or inf if another file is between them."""
    files = sources.group_by("path_hash").agg(
        pl.col("position", "modified_ns").sort().get(pl.len() // 2)
    )
    between = earlier.filter(pl.col("position").is_between(*files["position"].sort()[[0, -1]]))
    if not between.filter(vanished_at=0).join(files, "path_hash", "anti").is_empty():
        return float("inf")
    return float(files.select(pl.max("modified_ns") - pl.min("modified_ns")).item()) / 1e9


def _has_only_alerts(added: pl.DataFrame, rows: pl.DataFrame) -> bool:
    """Return whether `added` has only fraud labels, and no other export of that kind is in `rows`.

    The exports of one job are alike, so files that clear some of these accounts are reviews.
    """
    if not added["is_fraud"].all():
        return False
    others = rows.join(added, "path_hash", "anti")
    repeated = added.join(others.filter(pl.col("is_fraud").all().over("path_hash")), "key", "semi")
    return len(repeated) < COMPLETE_SHARE * len(added)
