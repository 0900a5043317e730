"""Reads ranges of a PostgreSQL table or view in one snapshot."""

import re
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime, timedelta
from typing import NamedTuple

import polars as pl
import psycopg
import xxhash
from psycopg import sql

from fedspectra.protocol.errors import InputError
from fedspectra.tables.text import format_typed_numbers

_BATCH_BYTES = 1 << 26
_MAX_DECIMAL_PRECISION = 38
_INTEGER_TYPES = ("int2", "int4", "int8")
_TIME_FORMATS = {"timestamp": "%F %T%.f", "timestamptz": "%F %T%.f+00"}
_COLUMN_TYPES = dict.fromkeys(_INTEGER_TYPES, pl.Int64) | {
    "float4": pl.Float64,
    "float8": pl.Float64,
}


class CursorRange(NamedTuple):
    """The cursor values above `after`, up to and including `last`. None is unbounded."""

    after: int | None = None
    last: int | None = None


class PostgresTable:
    """The relation `name`, which may have a schema. A time `cursor` counts Unix microseconds."""

    def __init__(self, connection: psycopg.Connection, name: str, cursor: str | None) -> None:
        self._connection, self._cursor = connection, cursor
        self._relation = sql.Identifier(*name.split("."))
        connection.execute(
            "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL TimeZone = UTC; "
            "SET LOCAL DateStyle = ISO; SET LOCAL lock_timeout = '30s'"
        )
        self._lock_relation()
        result = connection.execute(sql.SQL("SELECT * FROM {} LIMIT 0").format(self._relation))
        displays = {column.name: column.type_display for column in result.description or ()}
        self.column_types = {name: each.partition("(")[0] for name, each in displays.items()}
        self.numeric_types = {
            name: _select_numeric_type(each)
            for name, each in displays.items()
            if self.column_types[name] == "numeric" and not each.endswith("]")
        }
        """The type in which each column of PostgreSQL's `numeric` is spooled."""
        if cursor and self.column_types.get(cursor) not in (*_INTEGER_TYPES, *_TIME_FORMATS):
            raise InputError(
                f'the cursor "{cursor}" is not an integer or timestamp column of {name}.'
            )

    def _lock_relation(self) -> None:
        """Wait for a TRUNCATE or a rewrite, after which an earlier snapshot would have no rows.

        LOCK takes no snapshot. It is refused for a materialized view, whose refresh is visible to
        all snapshots, for a foreign table, and to a role that has only grants on the columns.
        """
        refusals = (psycopg.errors.WrongObjectType, psycopg.errors.InsufficientPrivilege)
        with suppress(*refusals), self._connection.transaction():
            query = sql.SQL("LOCK TABLE {} IN ACCESS SHARE MODE").format(self._relation)
            self._connection.execute(query)

    def describe_storage(self) -> str:
        """Return a digest that changes if a table behind the relation is replaced or truncated."""
        rows = self._connection.execute(
            "SELECT DISTINCT database, relation, pg_relation_filenode(relation) FROM pg_locks "
            "JOIN pg_class ON pg_class.oid = relation WHERE pid = pg_backend_pid() AND relkind IN "
            "('r', 'm') AND relnamespace <> 'pg_catalog'::regnamespace ORDER BY relation"
        )
        return xxhash.xxh3_64_hexdigest(repr(rows.fetchall()).encode())

    def iter_rows(self, selected: CursorRange, column: str | None = None) -> Iterator[pl.DataFrame]:
        """Yield the `selected` rows in the order of the cursor, in at least one bounded batch.

        They have only `column`, if it is given.
        """
        names = [column] if column else [*self.column_types]
        order = (
            sql.SQL("ORDER BY {}").format(sql.Identifier(self._cursor))
            if self._cursor
            else sql.SQL("")
        )
        query = sql.SQL("COPY (SELECT {} {} {}) TO STDOUT (FORMAT csv)")
        columns, content = sql.Identifier(column) if column else sql.SQL("*"), bytearray()
        with self._connection.cursor().copy(
            query.format(columns, self._format_range(selected), order)
        ) as rows:
            for row in rows:
                if len(content) >= _BATCH_BYTES:
                    yield self._parse_rows(content, names)
                    content.clear()
                content += row
        yield self._parse_rows(content, names)

    def count_rows(self, selected: CursorRange) -> int:
        query = sql.SQL("SELECT count(*) {}").format(self._format_range(selected))
        return int(self._connection.execute(query).fetchall()[0][0])

    def reject_null_cursors(self) -> None:
        """Raise `InputError` if a row has no cursor value, because no range would have it."""
        query = sql.SQL("SELECT FROM {} WHERE {} IS NULL LIMIT 1")
        if self._connection.execute(
            query.format(self._relation, sql.Identifier(self._cursor or ""))
        ).rowcount:
            raise InputError(
                f'the cursor "{self._cursor}" is null in a row. Choose another column.'
            )

    def _format_range(self, selected: CursorRange) -> sql.Composed:
        clause = sql.SQL("FROM {} WHERE true").format(self._relation)
        for condition, bound in zip((" AND {} > {}", " AND {} <= {}"), selected, strict=True):
            if self._cursor and bound is not None:
                is_time = self.column_types[self._cursor] in _TIME_FORMATS
                value = (
                    str(datetime(1970, 1, 1) + timedelta(microseconds=bound)) if is_time else bound
                )
                clause += sql.SQL(condition).format(sql.Identifier(self._cursor), value)
        return clause

    def convert_numeric_columns(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return `rows` with the text of their numeric columns in the `numeric_types`."""
        columns = rows.to_dict()
        for name, dtype in self.numeric_types.items():
            if name in columns:
                values = columns[name].alias("")
                is_text = dtype == pl.String
                values = (
                    format_typed_numbers(values) if is_text else values.cast(dtype, strict=False)
                )
                columns[name] = values
        return pl.DataFrame(columns)

    def _parse_rows(self, content: bytearray, names: list[str]) -> pl.DataFrame:
        kinds = [self.column_types[name] for name in names]
        schema = pl.Schema({str(i): _COLUMN_TYPES.get(k, pl.String) for i, k in enumerate(kinds)})
        rows = schema.to_frame()
        if content:  # Without a first line, Polars takes a value such as "x^" for zlib's signature.
            rows = pl.read_csv(b"-\n" + content, has_header=False, schema=schema, skip_lines=1)
        rows = rows.with_columns(
            pl.nth(index).str.to_datetime(_TIME_FORMATS[kind], time_unit="us", strict=False)
            for index, kind in enumerate(kinds)
            if kind in _TIME_FORMATS
        )
        rows.columns = names
        if self._cursor and rows[self._cursor].has_nulls():
            raise InputError(f'the cursor "{self._cursor}" is infinite in a row. Correct the row.')
        return self.convert_numeric_columns(rows)


def _select_numeric_type(display: str) -> pl.DataType:
    """Return Decimal for a type such as "numeric(12,3)", and String if no Decimal holds it."""
    if match := re.fullmatch(r"numeric\((\d+)(?:,(\d+))?\)", display):
        precision, scale = int(match[1]), int(match[2] or 0)
        if scale <= precision <= _MAX_DECIMAL_PRECISION:
            return pl.Decimal(_MAX_DECIMAL_PRECISION, scale)
    return pl.String()
