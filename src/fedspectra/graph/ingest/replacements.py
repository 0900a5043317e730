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


def classify_replacement(
    added: pl.DataFrame, replaced: pl.DataFrame, rows: pl.DataFrame, earlier: pl.DataFrame
) -> Literal["export", "compaction"] | None:
    """Return what the files of `added` are together, or None if only each file's peers can tell.

    Args:
        added: The rows of the new files, a subset of the table's present `rows`.
        replaced: The rows of the files that they replace, a subset of the saved `earlier` rows.
    """
    sources = _select_sources(replaced)
    if sources.is_empty() or added["key"].n_unique() < UNIQUE_SHARE * len(added):
        return None
    new_rows = added.join(replaced, "row_hash", "anti")
    has_changed_values = not new_rows.join(sources, "id_hash", "semi").is_empty()
    duration = _measure_delivery_seconds(sources, earlier)
    if added["path_hash"].n_unique() < sources["path_hash"].n_unique():
        if has_changed_values:  # A compaction can include a correction that no ingest has read.
            return "export" if duration < _MIN_PART_INTERVAL_SECONDS else None
        is_incremental = duration > _MAX_EXPORT_SECONDS or _has_only_alerts(added, rows)
        return "compaction" if is_incremental else None
    if new_rows.is_empty():
        is_export = len(added) == len(sources) and 2 * len(added) > len(rows)
    else:
        is_export = has_changed_values or len(added) >= MAJORITY_SHARE * len(rows)
    return "export" if is_export and duration <= _MAX_EXPORT_SECONDS else None


def _select_sources(replaced: pl.DataFrame) -> pl.DataFrame:
    """Return the rows of the last-deleted files, except files whose ids are mostly in others."""
    vanished_at = pl.col("vanished_at").replace(0, pl.UInt32.max())
    latest = replaced.filter(vanished_at == vanished_at.max())
    latest = latest.with_columns(is_repeated=pl.col("id_hash").is_duplicated())
    return latest.filter(pl.col("is_repeated").mean().over("path_hash") < 0.5)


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
