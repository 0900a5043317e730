"""Selects each id's row from its entries, or finds that they conflict.

An entry is a *candidate* unless another one of its id supersedes it by priority, version or row
number. If the candidates disagree, a value wins that was new to the id when it arrived, provided
that no other candidate has arrived since: a copy cannot introduce a value. All else is a conflict.
So is a winner whose name and arrival disagree, unless the name's order is certain.
"""

from typing import NamedTuple

import polars as pl

from fedspectra.graph.order.entries import INHERITED_ARRIVAL, equals_next, is_among
from fedspectra.graph.order.omissions import find_omissions, number_deliveries

CONFLICT_SCHEMA = pl.Schema(
    {
        "key": pl.UInt64,
        "part": pl.UInt32,  # It has the row that the id keeps.
        "rival": pl.UInt32,  # It has another value, or omits the id.
        "is_omitted": pl.Boolean,
        "is_undecided": pl.Boolean,  # No part has a stored value that the id could keep.
    }
)


class Resolution(NamedTuple):
    entries: pl.DataFrame
    """The given entries, sorted by key, with their new `introduced` and selection."""
    conflicts: pl.DataFrame
    has_repeated_delivery: bool
    """Whether a delivery repeats another, so that a part can affect ids that it does not have."""


def resolve_entries(entries: pl.DataFrame, parts: pl.DataFrame) -> Resolution:
    """Select a row for each id, except for those that the latest snapshot lacks.

    Args:
        entries: All present entries of some ids, with their previous selection.
        parts: For each `part`, the fields of `PartOrder` (`column`, `series`, `family` and
            `suffix` as numbers, and `version` as its `rank`), `first_arrival`, `is_rewrite`,
            `id_count`, and the latest arrival of its rows as `part_arrival`.
    """
    entries = entries.sort("key")
    eligible = _apply_declarations(entries, parts)
    disputed_keys = eligible.filter(equals_next("key") & ~equals_next("row_hash"))["key"]
    disputed = eligible.filter(is_among("key", disputed_keys)).join(parts.drop("readings"), "part")
    candidates = _remove_superseded(disputed)
    candidates = candidates.with_columns(pl.col("introduced").fill_null(pl.col("arrival")))
    winners, disagreements = _compare_candidates(candidates)
    conflicts = [disagreements, _find_inherited_conflicts(disputed, winners)]
    conflicts += _find_name_conflicts(disputed, winners, parts)
    is_winner = ~is_among("key", disputed_keys) | is_among("row_hash", winners["row_hash"])
    selected = eligible.select("key", "row_hash", "part").filter(is_winner)
    omissions = find_omissions(eligible, number_deliveries(parts))
    if omissions is not None:
        rows = selected.join(omissions, "key", "semi").join(omissions, ["key", "part"], "left")
        rows = rows.filter(pl.col("rival").is_not_null().all().over("key"))
        conflicts.append(rows.sort("part", descending=True).with_columns(is_omitted=True))
    kept = _keep_stored_values(conflicts, eligible)
    hashes = pl.concat([selected.join(kept, "key", "anti")["row_hash"], kept["row_hash"]])
    entries = entries.with_columns(is_selected=is_among("row_hash", hashes))
    is_candidate = pl.col("is_selected") | is_among("row_hash", candidates["row_hash"])
    entries = entries.with_columns(
        pl.col("introduced").fill_null(pl.col("arrival") * is_candidate),
        is_stored=pl.col("is_selected") & ~is_among("key", kept.filter("is_undecided")["key"]),
    )
    return Resolution(entries, kept.select(CONFLICT_SCHEMA.names()), omissions is not None)


def _apply_declarations(entries: pl.DataFrame, parts: pl.DataFrame) -> pl.DataFrame:
    """Return `entries` without the old snapshots of a version column, and the lower priorities."""
    snapshots = parts.filter(pl.col("column").is_not_null(), mode="snapshot")
    for group in snapshots.partition_by("column", "priority") * ("version" in entries.columns):
        is_in_group = is_among("part", group["part"])
        is_old = is_in_group & (pl.col("version") < pl.col("version").filter(is_in_group).max())
        entries = entries.filter(~is_old.fill_null(False))
    if parts["priority"].n_unique() > 1:
        priority = pl.col("part").replace_strict(parts["part"], parts["priority"])
        entries = entries.with_columns(priority=priority)
        entries = _keep_latest(entries, "priority", "key").drop("priority")
    return entries


def _remove_superseded(entries: pl.DataFrame) -> pl.DataFrame:
    """Return the candidates among `entries`, which have the columns of their parts."""
    if "version" in entries.columns:
        entries = _keep_latest(entries, "version", "key", "column")
    if "labelled_at" in entries.columns:
        entries = entries.with_columns(time=pl.when(~pl.col("is_declared")).then("labelled_at"))
        entries = _keep_latest(entries, "time", "key")
    # A default version dates the delivery of a file, but not a later edit of it.
    latest_rank = (pl.col("rank") * ~pl.col("is_upper_bound")).max().over("key", "series")
    entries = entries.with_columns(is_latest=pl.col("rank") >= latest_rank)
    latest_arrival = (pl.col("arrival") * pl.col("is_latest")).max().over("key", "series")
    is_later_edit = pl.col("is_edited") & ~pl.col("is_declared")
    is_later_edit &= pl.col("arrival") >= latest_arrival
    entries = entries.filter(pl.col("is_latest").fill_null(True) | is_later_edit)
    # A number after a date can be a shard's, so it orders only the rows that arrived in its order.
    group = "key", "family", "rank"
    has_last_suffix = pl.col("suffix") == pl.max("suffix").over(group)
    entries = entries.with_columns(has_last_suffix=has_last_suffix)
    suffix_arrival = (pl.col("first_arrival") * pl.col("has_last_suffix")).max().over(group)
    is_earlier = pl.max_horizontal("arrival", "first_arrival") < suffix_arrival
    entries = entries.remove(~pl.col("has_last_suffix") & is_earlier)
    # A merge of several parts can put their rows in any order.
    may_be_merged = pl.col("may_be_merged") & pl.col("series").is_null()
    may_be_merged |= pl.col("is_rewrite") & ~pl.col("is_declared")
    latest_row = pl.when(~may_be_merged).then("row").otherwise(0)
    entries = entries.with_columns(latest_row=latest_row)
    return entries.filter(pl.col("row") >= pl.max("latest_row").over("key", "part"))


def _keep_latest(entries: pl.DataFrame, name: str, *group: str) -> pl.DataFrame:
    """Return the `entries` whose column `name` is null, or the maximum of their `group`."""
    return entries.filter((pl.col(name) == pl.max(name).over(group)).fill_null(True))


def _compare_candidates(candidates: pl.DataFrame) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return each id's most recently introduced candidate, and those that a `rival` can follow."""
    candidates = candidates.sort("key", "introduced", "arrival", "part", "row")
    winners = candidates.filter(~equals_next("key"))
    rivals = candidates.filter(equals_next("key"))
    pairs = winners.join(rivals.select("key", "value", "introduced", "arrival", "part"), "key")
    introduced, rival_arrival = pl.col("introduced"), pl.col("arrival_right")
    pairs = pairs.filter(
        pl.col("value") != pl.col("value_right"),
        (introduced == pl.col("introduced_right"))
        | ((introduced <= rival_arrival) & (rival_arrival != INHERITED_ARRIVAL)),
    )
    # A new value applies although a known one arrives in the same ingest, and may follow it.
    is_new = (introduced > pl.col("introduced_right")) & (introduced == rival_arrival)
    pairs = pairs.sort("arrival_right", "part_right", descending=True)
    return winners, pairs.select(
        "key", "row_hash", "part", rival="part_right", is_new=is_new.all().over("key")
    )


def _find_inherited_conflicts(entries: pl.DataFrame, winners: pl.DataFrame) -> pl.DataFrame:
    """Return the stored `entries` that only a default order, and no arrival, would replace."""
    is_inherited = pl.col("arrival") == INHERITED_ARRIVAL
    stored = entries.filter(is_inherited, "is_stored")
    stored = stored.filter(~is_among("key", entries.filter(~is_inherited)["key"]))
    pairs = stored.join(winners.filter(~pl.col("is_declared")), "key")
    pairs = pairs.filter(pl.col("value") != pl.col("value_right"))
    return pairs.select("key", "row_hash", "part", rival="part_right")


def _find_name_conflicts(
    entries: pl.DataFrame, winners: pl.DataFrame, parts: pl.DataFrame
) -> list[pl.DataFrame]:
    """Return the `winners` that are older than a rival in `entries` by name or else by arrival."""
    if "labelled_at" in entries.columns:
        entries = _keep_latest(entries, "labelled_at", "key")
    pairs = winners.join(entries.filter("is_last"), ["key", "family"]).filter(
        pl.col("value") != pl.col("value_right"), pl.col("part") != pl.col("part_right")
    )
    # A version has superseded the rival, but its name can have been reused after the winner.
    arrival, rival_arrival = pl.col("arrival"), pl.col("arrival_right")
    is_overwritten = pl.col("is_counter") & (pl.col("part_arrival") > pl.col("first_arrival"))
    overwritten_at = (pl.col("part_arrival") * is_overwritten).max().over("series", "rank")
    pairs = pairs.join(parts.select(part_right="part", overwritten_at=overwritten_at), "part_right")
    is_rewritten = rival_arrival > pl.col("first_arrival_right")
    is_rewritten |= pl.col("overwritten_at") > arrival  # Also in another shard of its version.
    is_rewritten &= (rival_arrival > arrival) & ~pl.col("is_restored_right")
    is_restarted = pl.col("may_follow_restart_right") & ~pl.col("may_follow_restart")
    # The winner's own arrival can be that of a copy in place, so it is only an upper bound.
    is_restarted &= rival_arrival >= pl.max_horizontal("introduced", "first_arrival")
    reused = pairs.filter(pl.col("rank_right") != pl.col("rank"), is_rewritten | is_restarted)
    # A new file has won by its arrival, but its name can mean that it is late.
    readings = parts.select("part", "readings")
    late = (
        pairs.filter(arrival == pl.col("first_arrival"))
        .join(readings, "part")
        .join(readings, left_on="part_right", right_on="part")
        .explode("readings", "readings_right")
        .filter(pl.col("readings") < pl.col("readings_right"))
    )
    return [
        each.sort("arrival_right", "part_right", descending=True).select(
            "key", "row_hash", "part", rival="part_right", is_new=is_applied
        )
        for each, is_applied in ((late, False), (reused, True))
    ]


def _keep_stored_values(conflicts: list[pl.DataFrame], entries: pl.DataFrame) -> pl.DataFrame:
    """Return each id's first of `conflicts`, with the `row_hash` of any stored one of `entries`."""
    empty, is_new = pl.DataFrame(schema=CONFLICT_SCHEMA), pl.col("is_new").fill_null(False)
    rows = pl.concat([empty, *conflicts], how="diagonal").unique("key", keep="first")
    stored = entries.filter("is_stored", is_among("key", rows.filter(~is_new)["key"])).group_by(
        "key"
    )
    rows = rows.join(stored.agg(stored_hash=pl.first("row_hash"), parts="part"), "key", "left")
    is_swapped = pl.col("parts").list.contains(pl.col("rival")) & ~pl.col("parts").list.contains(
        pl.col("part")
    )
    return rows.with_columns(
        pl.col("is_omitted").fill_null(False),
        part=pl.when(is_swapped).then("rival").otherwise("part"),
        rival=pl.when(is_swapped).then("part").otherwise("rival"),
        row_hash=pl.coalesce("stored_hash", "row_hash"),
        is_undecided=pl.col("stored_hash").is_null() & ~is_new,
    ).sort("key")
