"""Classifies replaced files of corrections by their series.

A series is the files whose paths differ only in numbers and UUIDs. The shards of a list of
overrides share no id and are replaced together. Successive reviews share some ids, and accumulate.
"""

import re
from collections.abc import Collection, Mapping
from pathlib import PurePath
from typing import Literal

import polars as pl

from fedspectra.graph.ingest.replacements import (
    COMPLETE_SHARE,
    MAJORITY_SHARE,
    is_single_delivery,
)

_MIN_EXPORT_RATIO = 4
"""The smallest ratio between the row counts of an export and of a file that corrects it."""
_IDENTIFIER = re.compile(
    r"(?i)[-_. ]?([\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}|[\da-f]{16,}|\d[\da-f]*(?![a-z])|\d+)"
)
_DATE = re.compile(r"(?<!\d)(20\d\d(([-_./]|/\w+=)\d\d?){1,2}|(\d\d?[-_.]){2}20\d\d)(?!\d)")
"""A date with separators, such as `2027-02-17`, `17.02.2027` or `year=2027/month=2`."""

_Kind = Literal["export", "copy"]


def compute_series_name(name: str) -> str:
    """Return the path `name` without its numbers and UUIDs."""
    return _IDENTIFIER.sub("", name)


def classify_series(
    rows: pl.DataFrame,
    earlier: pl.DataFrame,
    changed: Collection[int],
    exports: Collection[int],
    names: Mapping[int, str],
) -> dict[int, _Kind]:
    """Return the kinds that the series of the new files decide, by `path_hash`.

    Args:
        rows: The table's present rows.
        earlier: The saved rows, oldest first.
        changed: The files that have gained rows.
        exports: Those of `changed` that are new exports by their rows.
        names: The path of each file, without its extension.
    """
    if earlier.filter(~_has_file(rows["path_hash"].unique())).is_empty():
        return {}
    table = _Table(rows, earlier, changed, exports, names)
    kinds: dict[int, _Kind] = {}
    for series in table.list_replaced_series():
        kinds |= table.classify_corrections(series)
    return kinds


class _Table:
    """The arguments of `classify_series`, with the index of each row's `series`."""

    def __init__(
        self,
        rows: pl.DataFrame,
        earlier: pl.DataFrame,
        changed: Collection[int],
        exports: Collection[int],
        names: Mapping[int, str],
    ) -> None:
        patterns = pl.Series([*map(compute_series_name, names.values())])
        indices = patterns.rank("dense")
        series = pl.col("path_hash").replace_strict(pl.Series([*names], dtype=pl.UInt64), indices)
        self._rows, self._earlier = (each.with_columns(series=series) for each in (rows, earlier))
        self._added = self._rows.filter(~_has_file(earlier["path_hash"].unique()))
        self._deleted = self._earlier.filter(~_has_file(rows["path_hash"].unique()))
        self._changed, self._exports, self._names = changed, exports, names
        self._patterns = dict(zip(indices, patterns, strict=True))

    def list_replaced_series(self) -> list[int]:
        """Return the series with added and deleted files whose ids are mostly in other series."""
        replaced = {*self._added["series"].unique()} & {*self._deleted["series"].unique()}
        counts = dict(self._rows["series"].value_counts().rows())
        if not (replaced := {each for each in replaced if 2 * counts[each] < len(self._rows)}):
            return []
        rows = self._rows.select("key", "series")
        rows = rows.join(rows.filter(pl.col("series").is_in(replaced)), "key", "semi").unique()
        rows = rows.with_columns(is_shared=pl.col("key").is_duplicated())
        shares = dict(rows.group_by("series").agg(pl.mean("is_shared")).rows())
        return sorted(each for each in replaced if shares[each] >= MAJORITY_SHARE)

    def classify_corrections(self, series: int) -> dict[int, _Kind]:
        """Return the kinds of the new files of `series`, and of an export that they accompany."""
        rows, added = self._rows.filter(series=series), self._added.filter(series=series)
        if self._is_next_version(added):
            return dict.fromkeys(added["path_hash"].unique(), "export")
        if rows["key"].is_duplicated().any():
            return dict.fromkeys(self._find_copied_reviews(series), "copy")
        deleted = self._deleted.filter(series=series)
        vanished_at = pl.col("vanished_at").replace(0, pl.UInt32.max())
        deleted = deleted.filter(vanished_at == vanished_at.max())
        # Lists that were deleted within one second have the same `vanished_at`.
        deleted = deleted.unique("id_hash", keep="last", maintain_order=True)
        if len(added) < len(rows) or not is_single_delivery(deleted, self._earlier):
            return {}
        export = _select_largest_series(self._rows)
        if (
            len(export) < _MIN_EXPORT_RATIO * len(added)
            or _compute_share(added, export, "key") < MAJORITY_SHARE
            or _compute_share(deleted, added) <= 0.5
            or export.select(pl.max("modified_ns")).item() > added["modified_ns"].min()
        ):
            return {}
        if _compute_share(deleted, added) == 1 and self._has_merged_delta(export, added):
            return dict.fromkeys(pl.concat([export, added])["path_hash"].unique(), "export")
        if self._contradicts_correction(added, deleted, export):
            # The rows of an older list are saved only if `deleted` was itself reissued.
            older = self._deleted.filter(series=series).join(deleted, "path_hash", "anti")
            is_recurring = _compute_share(deleted, older) > 0.5
            is_reissued = is_recurring and self._is_edited_with_export(added, deleted, export)
        else:
            is_reissued = self._follows_new_export(added, deleted, export)
            is_reissued |= self._is_edited_with_export(added, deleted, export)
        return dict.fromkeys(added["path_hash"].unique(), "export") if is_reissued else {}

    def _is_next_version(self, added: pl.DataFrame) -> bool:
        """Return whether `added` follows a new export, and repeats a list that is still kept."""
        earlier = self._earlier.filter(series=added["series"][0], vanished_at=0)
        kept = earlier.join(self._deleted, "path_hash", "anti")
        previous = kept.unique("id_hash", keep="last").join(added, "id_hash", "semi")
        deleted = self._deleted.filter(series=added["series"][0])
        if (
            previous.is_empty()
            or added["key"].is_duplicated().any()
            or min(_compute_share(kept, added), _compute_share(deleted, kept)) <= 0.5
        ):
            return False
        export = _select_largest_series(self._rows)
        return (
            export.select(pl.max("modified_ns")).item() <= added["modified_ns"].min()
            and self._follows_new_export(added, previous, export)
            and not self._contradicts_correction(added, previous, export)
        )

    def _find_copied_reviews(self, series: int) -> list[int]:
        """Return the files that only copy deleted ones, if `series` has successive reviews."""
        earlier = self._earlier.filter(series=series, vanished_at=0)
        known = self._rows.filter(series=series).join(earlier, "row_hash", "semi")
        deleted = self._deleted.filter(series=series, vanished_at=0)
        added = self._added.filter(series=series)
        edited = added.join(deleted, "row_hash", "anti")
        known = known.join(edited, "path_hash", "anti").sort("row")
        known = known.unique(["key", "path_hash"], keep="last").with_columns(
            is_shared=pl.col("key").is_duplicated(), is_equal=pl.col("row_hash").is_duplicated()
        )
        if not 0 < known["is_shared"].sum() < MAJORITY_SHARE * len(known):
            return []
        # A file that the rest of its series repeats can be the next version of a cumulative list.
        is_repeated = (pl.mean("is_shared") >= COMPLETE_SHARE) & (pl.mean("is_equal") > 0.5)
        copies = known.filter(~is_repeated.over("path_hash")).join(added, "path_hash", "semi")
        sources = deleted.select("row_hash", source="path_hash", count=pl.len().over("path_hash"))
        pairs = copies.join(sources, "row_hash").group_by("path_hash", "source", "count").len()
        return pairs.filter(2 * pl.col("len") > pl.col("count"))["path_hash"].unique().to_list()

    def _has_merged_delta(self, export: pl.DataFrame, overrides: pl.DataFrame) -> bool:
        """Return whether `export` replaces an earlier export and a later file of another series."""
        deleted = self._deleted.filter(pl.col("series") != overrides["series"][0], vanished_at=0)
        if (
            deleted.is_empty()
            or {*self._added["path_hash"].unique()}
            != {*export["path_hash"].unique(), *overrides["path_hash"].unique()}
            or export["is_fraud"].all()
            or export["key"].is_duplicated().any()
        ):
            return False
        previous = _select_largest_series(deleted)
        series = previous["series"][0]
        if series != export["series"][0] and previous["path_hash"].n_unique() == 1:
            return False
        # The names of shards can also differ in their last character, as `xaa` and `xab` do.
        prefix = self._patterns[series][:-1]
        shards = [index for index, pattern in self._patterns.items() if pattern[:-1] == prefix]
        deltas = deleted.filter(
            ~pl.col("series").is_in(shards), pl.col("position") > previous["position"].max()
        )
        deltas = deltas.join(deltas.join(export, "row_hash", "anti"), "path_hash", "anti")
        return (
            not deltas.join(previous, "id_hash", "anti").is_empty()
            and _compute_share(export, previous, "id_hash") >= MAJORITY_SHARE
            and is_single_delivery(previous, self._earlier)
        )

    def _contradicts_correction(
        self, added: pl.DataFrame, deleted: pl.DataFrame, export: pl.DataFrame
    ) -> bool:
        """Return whether `added` contradicts a row after `deleted` that is not in `export`."""
        others = self._rows.filter(pl.col("series") != export["series"][0])
        older = self._earlier.filter(pl.col("position") < deleted["position"].min())
        others = others.join(added, "key", "semi").join(added, "row_hash", "anti")
        return not others.join(older, ["path_hash", "row_hash"], "anti").is_empty()

    def _follows_new_export(
        self, added: pl.DataFrame, deleted: pl.DataFrame, export: pl.DataFrame
    ) -> bool:
        """Return whether files of `export` with the date or number of `added` supersede `deleted`.

        That is the first number in which the paths of `added` and `deleted` differ.
        """
        old, new = (
            min(map(self._list_numbers, each["path_hash"].unique())) for each in (deleted, added)
        )
        pairs = enumerate(zip(old, new, strict=False), 1)
        count = next((index for index, (first, second) in pairs if first != second), 0)
        files = [
            file
            for file in export["path_hash"].unique()
            if count and self._list_numbers(file)[:count] == new[:count]
        ]
        is_later = pl.col("position") > deleted["position"].max()
        later = self._earlier.filter(is_later, series=export["series"][0])
        if _compute_share(deleted, later.filter(~_has_file(files)), "id_hash") >= COMPLETE_SHARE:
            return False  # An earlier export has superseded `deleted`, which was not reissued.
        new_rows = [later.filter(~pl.col("is_moved")), export.filter(_has_file(self._exports))]
        ids = pl.concat(each.filter(_has_file(files)).select("id_hash") for each in new_rows)
        is_superseded = _compute_share(deleted, ids, "id_hash") >= COMPLETE_SHARE
        return is_superseded and len(ids) >= _MIN_EXPORT_RATIO * len(deleted)

    def _is_edited_with_export(
        self, added: pl.DataFrame, deleted: pl.DataFrame, export: pl.DataFrame
    ) -> bool:
        """Return whether `export` is overwritten, and `added` edits `deleted` without merging."""
        overwritten = self._earlier.filter(_has_file(self._changed), series=export["series"][0])
        files = pl.concat([added, export])["path_hash"].unique()
        if len({PurePath(self._names[file]).parent for file in files}) > 1:
            return False  # A directory whose files are replaced is an overwritten partition.
        if overwritten.is_empty() or len(deleted) < MAJORITY_SHARE * len(added):
            return False
        new_rows = added.join(deleted, "row_hash", "anti")
        if len(new_rows.join(deleted, "id_hash", "semi")):
            return True
        copies = added.join(deleted, "row_hash", "semi")
        is_merged = copies["path_hash"].n_unique() < deleted["path_hash"].n_unique()
        return not is_merged and len(new_rows.join(copies, "path_hash", "semi")) > 0

    def _list_numbers(self, file: int) -> list[str]:
        """Return the numbers in the path of `file`. A date is one number."""
        name = _DATE.sub(lambda date: re.sub(r"\D", "", date[0]), self._names[file])
        return re.findall(r"\d+", name)


def _select_largest_series(rows: pl.DataFrame) -> pl.DataFrame:
    return rows.filter(series=rows["series"].mode().min())


def _compute_share(rows: pl.DataFrame, others: pl.DataFrame, name: str = "row_hash") -> float:
    """Return the share of `rows` whose value in the column `name` is also in `others`."""
    return len(rows.join(others, name, "semi")) / len(rows)


def _has_file(files: Collection[int] | pl.Series) -> pl.Expr:
    return pl.col("path_hash").is_in(pl.Series([*files], dtype=pl.UInt64).implode())
