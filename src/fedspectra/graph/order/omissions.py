"""Finds the ids that a later delivery omits, although it repeats most rows of an earlier one.

If the deliveries are snapshots, such an id has no row any more. If they are changes, it keeps its
row. A delivery is one version of a series, or else the parts that arrived in one ingest.
"""

import polars as pl

from fedspectra.graph.order.entries import equals_next

_MIN_REPEATED_COUNT = 3
_MIN_REPEATED_SHARE = 1 / 3
"""The smallest share of its rows that a repeated delivery has in common with the later one."""


def number_deliveries(parts: pl.DataFrame) -> pl.DataFrame:
    """Return the `part`, `chain`, `delivery` and delivery `size` of the `parts` that can omit ids.

    The deliveries of a chain are numbered in their order. `parts` is as for `resolve_entries`.
    A part is in one chain for each order that it can have: by version, by arrival if its series
    can have reused a name, and by the number after its date.
    """
    is_declared = (pl.col("mode") == "changes") | (
        (pl.col("mode") == "snapshot") & pl.col("column").is_not_null()
    )
    parts = parts.filter(~is_declared.fill_null(False), is_upper_bound=False)
    arrival, first_arrival = pl.col("part_arrival"), pl.col("first_arrival")
    is_undated = pl.col("is_counter") | pl.col("series").is_null()
    is_reused = pl.col("may_follow_restart") | (is_undated & (arrival > first_arrival))
    reused = parts.filter(is_reused.any().over("series"))
    # A rotation rewrites all files in one ingest, and gives the newest rows to the oldest name.
    rotation = pl.struct(arrival, -first_arrival.cast(pl.Int64)).rank("dense")
    orders = [
        (parts, ["series"], pl.coalesce("rank", "part_arrival")),
        (reused.drop_nulls("series"), ["series"], arrival),
        (reused, ["series"], first_arrival),
        (reused, ["series"], rotation),
        (parts.drop_nulls("suffix"), ["family", "rank"], pl.col("suffix")),
    ]
    parts = pl.concat(
        members.with_columns(
            chain=pl.struct("priority", "mode", *group).rank("dense") * len(orders) + index,
            position=position,
        )
        for index, (members, group, position) in enumerate(orders)
    )
    parts = parts.with_columns(delivery=pl.struct("chain", "position").rank("dense"))
    parts = parts.filter(pl.col("delivery").n_unique().over("chain") > 1)
    return parts.select("part", "chain", "delivery", size=pl.sum("id_count").over("delivery"))


def find_omissions(entries: pl.DataFrame, deliveries: pl.DataFrame) -> pl.DataFrame | None:
    """Return the `key`, `part` and omitting `rival` part of each of the `entries` that is omitted.

    The result is None if no delivery repeats another. That takes equal rows for over half of their
    mean size. `deliveries` is the result of `number_deliveries`.
    """
    if deliveries.is_empty():
        return None
    rows = entries.select("key", "row_hash", "part", "is_last").join(
        deliveries.drop("size"), "part"
    )
    last_rows = rows.filter("is_last").sort("key", "delivery")
    pairs = (
        last_rows.with_columns(later=pl.col("delivery").shift(-1), rival=pl.col("part").shift(-1))
        .filter(equals_next("row_hash", "chain") & ~equals_next("delivery"))
        .group_by("delivery", "later")
        .agg(pl.min("rival"), repeated_count=pl.len().cast(pl.Int64))
    )
    sizes = deliveries.select("delivery", "size").unique()
    pairs = pairs.join(sizes, "delivery").join(sizes, left_on="later", right_on="delivery")
    pairs = pairs.filter(
        pl.col("repeated_count") >= _MIN_REPEATED_COUNT,
        4 * pl.col("repeated_count") > pl.col("size") + pl.col("size_right"),
    )
    if pairs.is_empty():
        return None
    rivals = pairs.sort("later").unique("delivery", keep="first").select("delivery", "rival")
    # A copy of some of a delivery's parts omits nothing from the others.
    last_rows = last_rows.with_columns(is_repeated=equals_next("row_hash", "chain"))
    omitted = last_rows.filter(
        ~equals_next("key", "chain"),
        pl.mean("is_repeated").over("part", "chain") > _MIN_REPEATED_SHARE,
    )
    omitted = omitted.join(rivals, "delivery")
    omitted = rows.join(omitted.select("key", "chain", "rival"), ["key", "chain"])
    return omitted.select("key", "part", "rival").unique()
