"""Finds the rows that cross the boundary of two shards whose rewrites different ingests read."""

from collections.abc import Mapping

import polars as pl

from fedspectra.graph.ingest.file_series import compute_series_name
from fedspectra.graph.ingest.row_matching import REWRITE_SECONDS
from fedspectra.tables.listing import compute_sort_key

_PAIR = ("path_hash", "source")


def match_shifted_rows(
    rows: pl.DataFrame, earlier: pl.DataFrame, paths: Mapping[int, str]
) -> pl.DataFrame:
    """Return the matched `rows`, with the `position` that each shifted row had in its source shard.

    Such a row was added at the start of the shard after its source or at the end of the one before,
    within `REWRITE_SECONDS` of the rewrite that removed it from the source.
    """
    sources = rows.group_by(source="path_hash").agg(rewritten_ns=pl.first("modified_ns"))
    lost = earlier.join(rows, "position", "anti")
    lost = lost.select("row_hash", source="path_hash", original="position").join(sources, "source")
    candidates = rows.join(lost, "row_hash", "semi")
    if candidates.is_empty():
        return rows
    shifted = _select_boundary_rows(rows.join(candidates, "path_hash", "semi"), earlier)
    shifted = shifted.join(lost, "row_hash").filter(
        (pl.col("original") < pl.col("position")).fill_null(True),
        (pl.col("rewritten_ns") - pl.col("added_ns")).abs() <= REWRITE_SECONDS * 10**9,
    )
    neighbours = _list_neighbours({file: paths[file] for file in sources["source"]})
    shifted = shifted.join(neighbours, [*_PAIR, "is_at_start"], "semi")
    # In its source, the row was outside the range of the remaining rows of its delivery.
    kept = earlier.join(rows, ["position", "path_hash"], "semi")
    ranges = kept.group_by(source="path_hash", delivered_ns="modified_ns").agg(
        first_kept=pl.min("position"), last_kept=pl.max("position")
    )
    shifted = shifted.with_columns(delivered_ns=earlier["modified_ns"].gather(shifted["original"]))
    shifted = shifted.join(ranges, ["source", "delivered_ns"], "left")
    is_inner = pl.col("original").is_between("first_kept", "last_kept")
    shifted = shifted.filter(~is_inner.fill_null(False))
    # Shards share no id, unlike successive exports or reviews.
    keys = rows.select("key", "path_hash")
    overlaps = keys.join(shifted, "path_hash", "semi").join(
        keys.rename({"path_hash": "source"}).join(shifted, "source", "semi"), "key"
    )
    shifted = shifted.join(overlaps, _PAIR, "anti")
    shifted = shifted.filter(pl.col("row").is_unique(), pl.col("original").is_unique())
    return rows.update(shifted.select("row", position="original", is_moved=True), on="row")


def _select_boundary_rows(rows: pl.DataFrame, earlier: pl.DataFrame) -> pl.DataFrame:
    """Return the `rows` that precede or follow all of the older half of a file with unique ids.

    `added_ns` is the time of a row's first delivery, and `is_at_start` whether it precedes them.
    """
    added_ns = earlier["modified_ns"].gather(rows["position"]).fill_null(rows["modified_ns"])
    rows = rows.with_columns(added_ns=added_ns)
    older = pl.col("row").filter(pl.col("added_ns") <= pl.col("added_ns").sort().get(pl.len() // 2))
    files = rows.group_by("path_hash").agg(
        first=older.min(), last=older.max(), has_unique_ids=pl.col("key").is_unique().all()
    )
    rows = rows.join(files.filter("has_unique_ids"), "path_hash")
    rows = rows.filter(~pl.col("row").is_between("first", "last"))
    return rows.with_columns(is_at_start=pl.col("row") < pl.col("first"))


def _list_neighbours(paths: Mapping[int, str]) -> pl.DataFrame:
    """Return the consecutive files of each series. `is_at_start` is whether `source` is first."""
    previous: dict[str, int] = {}
    pairs = []
    for file in sorted(paths, key=lambda file: compute_sort_key(paths[file])):
        if (series := compute_series_name(paths[file])) in previous:
            pairs += [(file, previous[series], True), (previous[series], file, False)]
        previous[series] = file
    schema = {"path_hash": pl.UInt64, "source": pl.UInt64, "is_at_start": pl.Boolean}
    return pl.DataFrame(pairs, schema, orient="row")
