"""Entries: a table's rows without their content, with what the client knows of their arrival.

An entry stands for the equal rows of one id in one part. Arrivals are numbers of ingests.
"""

from collections.abc import Collection

import numpy as np
import polars as pl
import xxhash

from fedspectra.arrays import UInt64Array
from fedspectra.graph.ingest.batches import AccountBatch, LabelBatch
from fedspectra.tables.keys import mix_codes

INHERITED_ARRIVAL = 1
"""The arrival of the rows that were read before their history began, as by an earlier release."""

SCHEMA = pl.Schema(
    {
        "key": pl.UInt64,
        "row_hash": pl.UInt64,  # Of the id, the value and `labelled_at`.
        "value": pl.UInt32,  # The label, or a hash of it and the features.
        "is_deletion": pl.Boolean,
        "part": pl.UInt32,
        "row": pl.UInt32,  # The index in the part of the last of the rows.
        "row_count": pl.UInt32,
        # No later row of the part has this id. If the row has vanished: it was then selected.
        "is_last": pl.Boolean,
        "arrival": pl.UInt32,  # When the part last gained this row.
        # When the id first had this `row_hash`, or 0 if a later version already superseded it then.
        # It is null until the ingest that brings it has resolved the id.
        "introduced": pl.UInt32,
        "may_be_merged": pl.Boolean,  # It can be a copy that a merge has put out of order.
        "is_edited": pl.Boolean,  # It arrived in a part that already had the id.
        "is_restored": pl.Boolean,  # Its part had just lost it, as during a rewrite in place.
        "is_selected": pl.Boolean,  # The snapshot has the content of this `row_hash`,
        "is_stored": pl.Boolean,  # and not merely in place of an undecided value.
        "vanished_at": pl.UInt32,  # The Unix time since which no part has the row, or 0.
    }
)
"""Entries also have `labelled_at`, and the declared column as `version`, if a part has these."""
_MIN_VANISHED_LIMIT = 1 << 20
_MAX_REWRITE_SECONDS = 3600
IS_PRESENT = pl.col("vanished_at") == 0


def create_empty_entries() -> pl.DataFrame:
    return pl.DataFrame(schema=SCHEMA)


def is_among(name: str, values: pl.Series | Collection[int]) -> pl.Expr:
    """Return whether the entries' column `name` has one of `values`."""
    values = values if isinstance(values, pl.Series) else pl.Series([*values], dtype=SCHEMA[name])
    return pl.col(name).is_in(values.implode())


def equals_next(*names: str) -> pl.Expr:
    """Return whether the next row has the same values in the columns `names`."""
    return pl.all_horizontal(pl.col(each) == pl.col(each).shift(-1) for each in names).fill_null(
        False
    )


def describe_rows(batch: LabelBatch) -> pl.DataFrame:
    """Return the columns of `SCHEMA` up to `is_deletion` for each row of `batch`."""
    labels, features = batch.labels.view(np.uint16), _hash_features(batch)
    is_deletion = np.zeros(batch.row_count, np.bool_)
    if batch.is_deletion is not None:
        is_deletion = batch.is_deletion
        labels, features = labels * ~is_deletion, np.where(is_deletion, np.uint64(1), features)
    times = np.nan_to_num(batch.get_label_times(), nan=np.inf).view(np.uint64)
    rows = pl.DataFrame(
        {
            "key": batch.keys,
            "row_hash": mix_codes(mix_codes(batch.keys ^ times) + labels) + features,
            "value": mix_codes(features).astype(np.uint32) + labels,
            "is_deletion": is_deletion,
        }
    )
    if batch.label_times is not None:
        rows = rows.with_columns(labelled_at=pl.Series(batch.label_times, nan_to_null=True))
    return rows if batch.versions is None else rows.with_columns(version=batch.versions)


def _hash_features(batch: LabelBatch) -> UInt64Array:
    """Return a hash of each row's features, which does not depend on the columns' order."""
    hashes = np.zeros(batch.row_count, np.uint64)
    if isinstance(batch, AccountBatch):
        for name, values in zip(batch.feature_names, batch.features.T, strict=True):
            words = np.where(np.isnan(values), np.float32(np.inf), values).view(np.uint32)
            hashes += words * np.uint64(hash_text(name) | 1)
    return hashes


def hash_text(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode(errors="surrogateescape"))


def collapse_rows(rows: pl.DataFrame) -> pl.DataFrame:
    """Return the entries, up to column `is_last`, of `rows` that have a `part` and `row`."""
    rows = rows.sort("key", maintain_order=True)
    is_repeated = equals_next("key", "part") | equals_next("key", "part").shift(fill_value=False)
    repeated = rows.filter(is_repeated).with_columns(
        row_count=pl.len().over("row_hash", "part").cast(pl.UInt32),
        is_last=(pl.col("row_hash") == pl.col("row_hash").last()).over("key", "part"),
    )
    if "version" in rows.columns:
        repeated = repeated.sort("version", maintain_order=True)
    return pl.concat(
        [
            rows.filter(~is_repeated).with_columns(row_count=pl.lit(1, pl.UInt32), is_last=True),
            repeated.unique(["row_hash", "part"], keep="last"),
        ]
    )


def add_arrivals(
    entries: pl.DataFrame, earlier: pl.DataFrame, arrival: int, now: int
) -> pl.DataFrame:
    """Complete the `entries` of `collapse_rows`, which the ingest number `arrival` has read.

    `earlier` has at least the saved entries of their ids. `now` is the Unix time.
    """
    replaced = earlier.filter(IS_PRESENT, is_among("part", entries["part"].unique()))
    matches = replaced.select(
        "row_hash",
        "part",
        "arrival",
        "may_be_merged",
        "is_edited",
        "is_restored",
        old_count="row_count",
        was_last="is_last",
    )
    known_ids = replaced.filter("is_last").select("key", "part", had_id=True).unique()
    lost = earlier.filter(~IS_PRESENT, pl.col("vanished_at") > now - _MAX_REWRITE_SECONDS)
    values = earlier.select(
        "row_hash",
        "introduced",
        "is_selected",
        "is_stored",
        known_count=pl.col("row_count") * IS_PRESENT,
    )
    has_several_parts = equals_next("key") & ~equals_next("part")
    spread_keys = earlier.select("key", "part", "may_be_merged").sort("key")
    spread_keys = spread_keys.filter(has_several_parts | pl.col("may_be_merged"))
    is_unchanged = (pl.col("row_count") <= pl.col("old_count")) & (
        pl.col("was_last") | ~pl.col("is_last")
    )
    is_reordered = pl.col("had_id").is_null() & pl.col("is_last") & ~pl.col("is_stored")
    is_reordered &= pl.col("row_count") <= pl.col("known_count")
    may_be_merged = pl.col("introduced").is_not_null() & (
        is_among("key", spread_keys["key"]) | is_reordered
    )
    return (
        entries.join(matches, ["row_hash", "part"], "left")
        .join(lost.select("row_hash", "part", was_lost=True), ["row_hash", "part"], "left")
        .join(known_ids, ["key", "part"], "left")
        .join(values.group_by("row_hash").max(), "row_hash", "left")
        .with_columns(
            pl.col("is_selected", "is_stored").fill_null(False),
            arrival=pl.when(is_unchanged).then("arrival").otherwise(pl.lit(arrival, pl.UInt32)),
            may_be_merged=pl.when(is_unchanged).then("may_be_merged").otherwise(may_be_merged),
            is_edited=pl.when(is_unchanged).then("is_edited").otherwise("had_id").fill_null(False),
            is_restored=pl.coalesce(pl.when(is_unchanged).then("is_restored"), "was_lost", False),
            vanished_at=pl.lit(0, pl.UInt32),
        )
        .drop("old_count", "was_last", "had_id", "was_lost", "known_count")
    )


def renew_overwritten_exports(
    entries: pl.DataFrame, earlier: pl.DataFrame, arrival: int, reused_parts: Collection[int]
) -> pl.DataFrame:
    """Return all of a table's `entries`, with `arrival` for those that a new export may repeat.

    A row that stays in its file normally keeps its arrival, so it does not contest a correction.
    Where exports take turns under reused names, it can be the newest row. That is possible if the
    id is also in another *export*, a part that mostly repeats rows, and its own part either has
    gained and lost rows, or is an export among the rewritten `reused_parts`.
    """
    if entries["part"].min() == entries["part"].max():
        return entries
    grown = earlier.filter(
        IS_PRESENT, is_among("part", entries.filter(arrival=arrival)["part"].unique())
    )
    present = entries.filter(is_among("part", grown["part"].unique()))
    overwritten_parts = grown.join(present, ["row_hash", "part"], "anti")["part"].unique()
    if overwritten_parts.is_empty() and not reused_parts:
        return entries
    rows = entries.select("key", "part", is_repeated=pl.col("row_hash").is_duplicated())
    is_export = (pl.mean("is_repeated").over("part") > 0.5) & entries["is_last"]
    rows = rows.with_columns(is_export=is_export)
    has_other_export = rows.select(pl.sum("is_export").over("key") > pl.col("is_export"))
    is_reused = is_among("part", reused_parts) & rows["is_export"]
    is_renewed = (is_among("part", overwritten_parts) | is_reused) & has_other_export.to_series()
    return entries.with_columns(arrival=pl.when(is_renewed).then(arrival).otherwise("arrival"))


def find_reloads(
    entries: pl.DataFrame, earlier: pl.DataFrame, appends: Collection[int], now: int
) -> set[int]:
    """Return the new parts among `appends` that load deleted rows again, and would revert an id.

    A table's log shows that as a deletion and an append. Most rows of such a part have just been
    deleted. Among them is an id's current row, which is no correction, and the last row of an id,
    which another one had superseded.

    Args:
        entries: Those of `appends`, and all other present entries of their ids.
        earlier: The saved entries of those ids.
    """
    appended, selected = entries.filter(is_among("part", appends)), earlier.filter("is_selected")
    earlier, entries = (each.join(appended, "row_hash", "semi") for each in (earlier, entries))
    earlier = earlier.filter(IS_PRESENT | (pl.col("vanished_at") > now - _MAX_REWRITE_SECONDS))
    was_selected = pl.when(IS_PRESENT).then("is_selected").otherwise("is_last")
    count = pl.col("row_count").cast(pl.Int64)
    changes = [
        earlier.select("row_hash", count, was_selected=was_selected),
        entries.select("row_hash", -count, was_selected=False),
    ]
    # The appends have no more copies of these rows than the table has lost.
    reloaded = (
        pl.concat(changes).group_by("row_hash").agg(pl.sum("row_count"), pl.any("was_selected"))
    )
    reloaded = reloaded.filter(count >= 0)
    rows = appended.join(reloaded.drop("row_count"), "row_hash", "left").sort("key", "part", "row")
    was_selected = pl.col("was_selected")
    is_current = is_among("row_hash", selected["row_hash"])
    is_current |= was_selected & ~is_among("key", selected["key"])
    is_lost = was_selected.is_not_null()
    is_reload = ((is_lost.mean() > 0.5) & (is_lost & is_current).any()).over("part")
    reverted = rows.filter(is_reload, ~equals_next("key"), ~was_selected)
    return {*reverted["part"].unique()}


def select_vanished(earlier: pl.DataFrame, present: pl.DataFrame, now: int) -> pl.DataFrame:
    """Return one of the `earlier` entries for each `row_hash` that is not `present` at time `now`.

    These tell a restored copy from a new value. Only the latest are returned: as many as there are
    `present` entries, and at least `_MIN_VANISHED_LIMIT`.
    """
    vanished = earlier.join(present, "row_hash", "anti").with_columns(
        pl.col("vanished_at").replace(0, now),
        is_last=pl.when(IS_PRESENT).then("is_selected").otherwise("is_last"),
        is_selected=False,
        is_stored=False,
    )
    if len(vanished) > (limit := max(len(present), _MIN_VANISHED_LIMIT)):
        vanished = vanished.top_k(limit, by="vanished_at")
    is_first = vanished["row_hash"].is_first_distinct()
    copies = vanished.filter(~is_first).group_by("row_hash").agg(pl.sum("row_count"))
    copy_count = pl.col("row_hash").replace_strict(*copies, default=0, return_dtype=pl.UInt32)
    return vanished.filter(is_first).with_columns(pl.col("row_count") + copy_count)


def rehash_entries(earlier: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
    """Return `earlier` with the keys and hashes that other input options give to the same rows.

    `rows` are from unchanged files, so their `part` and `row` identify the earlier entries.
    """
    new_columns = "key", "row_hash", "value"
    earlier = earlier.with_row_index().with_columns(old_hash="row_hash")
    mapping = earlier.filter(IS_PRESENT).drop(new_columns)
    mapping = mapping.join(rows.select("part", "row", *new_columns), ["part", "row"])
    latest = mapping.sort("arrival").unique("old_hash", keep="last")
    earlier = earlier.update(latest.select("old_hash", *new_columns), on="old_hash")
    # Equal rows can differ in a new feature. They then conflict, and the latest applies meanwhile.
    mapping = mapping.with_columns(pl.col("is_stored") & is_among("row_hash", latest["row_hash"]))
    earlier = earlier.update(mapping.select("index", "is_stored", *new_columns), on="index")
    earlier = earlier.drop("index", "old_hash")
    earlier = earlier.with_columns(pl.sum("row_count").over("row_hash", "part"))
    return earlier.sort("is_stored", "row").unique(["row_hash", "part"], keep="last")
