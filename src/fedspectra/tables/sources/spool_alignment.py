"""Finds the records of a topic's backup that its spool lacks, and their positions in the spool."""

from collections.abc import Iterator
from itertools import pairwise

import polars as pl

from fedspectra.tables.columns import normalize_name
from fedspectra.tables.sources.spool import POSITION_COLUMNS, OffsetRanges, Spool
from fedspectra.tables.text import NON_SCALAR_PREFIX

_POSITION_TYPES = {"partition": pl.Int64, "offset": pl.Int64, "time": pl.Int64, "digest": pl.UInt64}
_MAX_EXACT_FLOAT = 2**53


class RowAlignment:
    """Pairs each record of `saved` with the same record of `present`, if that has it.

    A row is the `row` of a `part`. Parts are numbered through `present`, and then through `saved`.
    One without a readable row is represented by a null `row`.
    """

    def __init__(self, present: Spool, saved: Spool) -> None:
        has_digests = all(
            POSITION_COLUMNS[3] in spool.list_columns(name)
            for spool in (present, saved)
            for name in spool.record.parts.keys() - spool.list_damaged_names()
        )
        self._present = _list_rows(present, 0, has_digests=has_digests)
        self._saved = _list_rows(saved, len(present.record.parts), has_digests=has_digests)
        known, rows = (each.drop_nulls("row") for each in (self._present, self._saved))
        by_offset = _pair_rows(known, rows, ["partition", "offset", "hash"])
        # A mirror has other offsets, and release 0.4 has stored none.
        is_paired = pl.col("index").is_in
        by_content = _pair_rows(
            _select_overlap(known, ~is_paired(by_offset["anchor"].implode()), rows, saved),
            _select_overlap(rows, ~is_paired(by_offset["index"].implode()), known, present),
            ["hash"],
        )
        known = known.select("partition", "offset", "time", "index", anchor="index")
        rows = rows.select(known.columns[:-1]).join(
            pl.concat([by_offset, by_content]), "index", "left", maintain_order="left"
        )
        self.missing = rows.filter(pl.col("anchor").is_null())
        """The rows that only `saved` has."""
        by_position = pl.concat([known, self.missing]).sort("partition", "offset")
        self.is_one_log = (
            len(by_offset) > 0
            and by_position["offset"].null_count() == len(by_content) == 0
            and all(map(_has_ascending_offsets, (known, rows, by_position)))
        )
        """Whether the offsets of both spools are known to be comparable."""
        # By offset, every row of `present` is a neighbour. Otherwise only the paired ones are.
        self._sequence = by_position if self.is_one_log else rows

    def count_missing_rows(self, ranges: OffsetRanges) -> int:
        """Return the number of `missing` rows in `ranges`."""
        bounds = pl.DataFrame(
            [(index, *each) for index, each in ranges.items()],
            dict.fromkeys(("partition", "start", "stop"), pl.Int64),
            orient="row",
        )
        is_inside = pl.col("offset").is_between("start", "stop", closed="left")
        return len(self.missing.join(bounds, "partition").filter(is_inside))

    def is_present_part(self, rows: pl.DataFrame) -> bool:
        """Return whether `rows`, one of `iter_parts`, are all rows of a part of `present`."""
        parts, number = self._present["part"], rows["part"][0]
        start, stop = parts.search_sorted(number, "left"), parts.search_sorted(number, "right")
        return rows["part"].equals(parts[start:stop])

    def iter_parts(self) -> Iterator[pl.DataFrame]:
        """Yield all rows in their order, in at most as many parts as both spools have."""
        rows, missing = pl.concat([self._present, self._saved]), self._locate_missing_rows()
        present = self._present.select("index", position=2 * pl.col("index") + 1)
        missing = missing.with_columns(pl.col("index") + len(present)).cast(present.schema)
        indices = pl.concat([present, missing]).sort("position", "index")["index"]
        is_first = rows["part"][indices].is_first_distinct()
        starts = (is_first | rows["row"][indices].shift().is_null()).arg_true().to_list()
        for start, stop in pairwise([*starts, len(indices)]):
            yield rows[indices[start:stop]]

    def _locate_missing_rows(self) -> pl.DataFrame:
        """Return each missing row's `index`, and twice that of its successor as its `position`.

        It stays between its neighbours in its partition, because their order decides between an
        account's records. Within those bounds, its time decides.
        """
        anchor, times = pl.col("anchor"), self._present["time"].cum_max()
        lower = (anchor + 1).fill_null(0).cum_max()
        upper = anchor.fill_null(len(times)).cum_min(reverse=True)
        by_time = pl.lit(times).search_sorted(pl.col("time"), "left") * anchor.is_null()
        position = pl.min_horizontal(pl.max_horizontal(by_time.cum_max(), lower), upper)
        return pl.concat(
            rows.select("index", position=2 * position).filter(rows["anchor"].is_null())
            for _, rows in self._sequence.group_by("partition")
        )


def _list_rows(spool: Spool, first_part: int, *, has_digests: bool) -> pl.DataFrame:
    """Return the `index`, `part`, `row`, position and `hash` of each row of `spool`.

    A row without a time has the first `time` of its part.
    """
    frames, damaged_names = [], spool.list_damaged_names()
    for number, (name, part) in enumerate(spool.record.parts.items(), first_part):
        rows = pl.DataFrame()
        if name not in damaged_names:
            rows = spool.read_part(name, [*POSITION_COLUMNS] if has_digests else None)
        columns = {
            key: rows.get_column(column, default=pl.Series(dtype=dtype).clear(len(rows)))
            for column, (key, dtype) in zip(POSITION_COLUMNS, _POSITION_TYPES.items(), strict=True)
        }
        hashes = columns["digest"] if has_digests else _hash_cells(rows)
        frame = pl.DataFrame(columns | {"hash": hashes}).with_row_index("row")
        frames.append(
            (frame if len(frame) else frame.clear(1)).with_columns(
                part=pl.lit(number, pl.UInt32),
                time=pl.col("time").fill_null(part.min_cursor),
            )
        )
    return pl.concat(frames).with_columns(index=pl.int_range(pl.len(), dtype=pl.UInt32))


def _hash_cells(rows: pl.DataFrame) -> pl.Series:
    """Return a hash of each row that does not depend on the other records of its part.

    Those determine the columns, and their order, spelling and types.
    """
    hashes = pl.zeros(len(rows), pl.UInt64, eager=True)
    for column in rows.drop(POSITION_COLUMNS, strict=False):
        text = column.cast(pl.String)
        # Release 0.4 has written objects and arrays with other spaces, and without the prefix.
        text = text.str.replace(rf"(?s)^{NON_SCALAR_PREFIX}?([{{\[]).*", "${1}")
        numbers = text.cast(pl.Float64, strict=False)
        text = numbers.cast(pl.String).zip_with(
            (numbers.abs() < _MAX_EXACT_FLOAT).fill_null(False), text
        )
        hashes ^= (f"{normalize_name(column.name)}\0" + text).hash() * text.is_not_null()
    return hashes


def _select_overlap(
    rows: pl.DataFrame, is_unpaired: pl.Expr, other_rows: pl.DataFrame, other: Spool
) -> pl.DataFrame:
    """Return the unpaired `rows` up to the end of `other`. A later one only repeats a value."""
    is_earlier = pl.col("time") <= max(part.max_cursor for part in other.record.parts.values())
    if other_rows["offset"].has_nulls():  # A time in the future was limited to that of each read.
        ends = pl.col("partition").replace_strict(other.record.topic.offsets, default=0)
        is_earlier |= pl.col("offset") < ends
    return rows.select("index", "hash").filter(rows.select(is_earlier & is_unpaired).to_series())


def _pair_rows(known: pl.DataFrame, saved: pl.DataFrame, keys: list[str]) -> pl.DataFrame:
    """Return the `index` of each row of `saved`, and of its equal by `keys` as its `anchor`.

    The last copies are paired, because a broker deletes the first ones.
    """
    key, number = pl.col("key"), pl.int_range(pl.len())
    copy = number - (number * key.ne_missing(key.shift())).cum_max()
    left, right = (
        rows.select(*keys, "index")
        .drop_nulls()
        .select("index", key=pl.struct(keys).hash())
        .sort("key", "index", descending=True)
        .select("index", key=key + copy.cast(pl.UInt64))
        for rows in (known, saved)
    )
    return left.join(right, "key").select(index="index_right", anchor="index")


def _has_ascending_offsets(rows: pl.DataFrame) -> bool:
    return rows.filter(pl.col("offset").diff().over("partition") <= 0).is_empty()
