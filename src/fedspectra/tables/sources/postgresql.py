"""A PostgreSQL table or view, mirrored in a spool.

A cursor alone would lose the rows of a transaction that commits after one with higher values. So it
only finds new rows quickly. The ranges below it are compared with the spool, as multisets of rows.
"""

import time
from bisect import bisect_left, bisect_right
from contextlib import AbstractContextManager
from pathlib import Path

import polars as pl
import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from pyarrow.parquet import read_metadata

from fedspectra.protocol.errors import InputError, locate_input_errors
from fedspectra.tables.columns import Header
from fedspectra.tables.parts import Listing
from fedspectra.tables.source import TableOptions
from fedspectra.tables.sources.postgresql_table import CursorRange, PostgresTable
from fedspectra.tables.sources.spool import Spool
from fedspectra.tables.sources.spool_parts import date_after_part, read_column_bounds
from fedspectra.tables.sources.spooled_table import SpooledTable, lock_source_spool
from fedspectra.tables.urls import Url

_RECENT_RANGE_COUNT = 3
"""The newest ranges, whose cursor values every update compares."""
_CONNECTION_DEFAULTS = {
    "connect_timeout": "10",
    "keepalives_idle": "30",
    "tcp_user_timeout": "60000",
}
_SELECTING_PARAMETERS = frozenset(
    {
        "host",
        "hostaddr",
        "port",
        "dbname",
        "service",
        "servicefile",
        "options",
        "user",
        "table",
        "cursor",
    }
)
"""Those that can change the rows. The user has a search path and policies of row security."""


class PostgresSource:
    """`url` is libpq's, plus `table`, `cursor`, `interval_seconds` and `refresh_seconds`."""

    def __init__(self, url: Url, options: TableOptions) -> None:
        self._url, self._options = url, options
        address, parameters = url.split_query()
        self._table_name, self._cursor = parameters.pop("table", ""), parameters.pop("cursor", "")
        self._name = f"{url}, table {self._table_name}"
        credentials = address.rpartition("@")[0]
        try:
            self._interval = float(parameters.pop("interval_seconds", 300))
            self._refresh_period = float(parameters.pop("refresh_seconds", 3600))
            # An @ after the first ? can end a password that has a ?.
            is_ambiguous = {*"@/"} & {*credentials} or url.remainder.count("@") > address.count("@")
            is_ambiguous = is_ambiguous or "=" in self._table_name + self._cursor  # A ; for an &.
            if not self._table_name or is_ambiguous or not self._refresh_period > 0:
                raise ValueError
            parameters = _CONNECTION_DEFAULTS | parameters | {"client_encoding": "UTF8"}
            self._conninfo = make_conninfo(f"postgresql://{address}", **parameters)
            settings = conninfo_to_dict(self._conninfo) | {
                "table": self._table_name,
                "cursor": self._cursor,
            }
        except (ValueError, psycopg.Error):  # Their messages can quote the password.
            raise InputError(
                f"{url}: invalid URL. Write postgresql://USER@HOST/DATABASE?table=NAME, with "
                "cursor, interval_seconds, refresh_seconds or libpq's parameters after each &. "
                "Percent-encode punctuation in a user name, a password or a parameter."
            ) from None
        self._selection = {
            name: str(value) for name, value in settings.items() if name in _SELECTING_PARAMETERS
        }

    def locate_spool(self) -> Path:
        with self._lock_spool() as spool:
            return spool.directory

    def _lock_spool(self) -> AbstractContextManager[Spool]:
        return lock_source_spool(self._url, f"{self._name} {self._cursor}", self._selection)

    def list_parts(self) -> Listing:
        try:
            with self._lock_spool() as spool:
                if spool.is_damaged:
                    spool.clear_parts()
                if not 0 <= time.time() - spool.record.updated_at < self._interval:
                    self._update_spool(spool)
                return SpooledTable(self._url, self._name, self._options, spool).list_parts()
        except (psycopg.Error, OSError) as error:
            cause = str(error).strip().partition("\n")[0]
            connection = getattr(error, "pgconn", None)  # Its user can come from a service file.
            secrets = [connection.user.decode(errors="replace")] if connection else []
            cause = self._url.redact_text(cause, ("table", "cursor"), secrets)
            raise InputError(f"{self._name}: cannot read the table ({cause}).") from None

    def _update_spool(self, spool: Spool) -> None:
        started_at = time.time()
        with psycopg.connect(self._conninfo) as connection, locate_input_errors(self._name):
            table = PostgresTable(connection, self._table_name, self._cursor)
            _update_schema(table, spool)
            if self._cursor:
                share = abs(started_at - spool.record.updated_at) / self._refresh_period
                if (storage := table.describe_storage()) != spool.record.storage:
                    spool.record.storage, share = storage, 1  # Any range can have other rows.
                mirror, earlier_names = _Mirror(table, spool, self._cursor), {*spool.record.parts}
                mirror.update_ranges(share)
                header = Header(self._name, [*table.column_types])
                time_name = self._options.columns.get("timestamp", "timestamp")
                for column in header.list_spellings(time_name):
                    mirror.remove_replaced_rows(earlier_names, column)
            else:
                _replace_rows(table, spool)
        spool.record.updated_at = started_at
        spool.commit()


def _update_schema(table: PostgresTable, spool: Spool) -> None:
    """Forget the parts of `spool` if they have other columns than `table`."""
    schema = repr(table.column_types | table.numeric_types)
    if schema != spool.record.schema == repr(table.column_types):  # 0.4 spooled numeric as text.
        for name in spool.record.parts:
            spool.write_part(name, table.convert_numeric_columns(spool.read_part(name)))
        spool.record.schema = schema
    elif schema != spool.record.schema:
        spool.clear_parts(schema)


def _replace_rows(table: PostgresTable, spool: Spool) -> None:
    """Replace the parts of `spool` with all rows of `table`, unless they are the same rows."""
    previous_parts, spool.record.parts, digest = spool.record.parts, {}, 0
    for rows in table.iter_rows(CursorRange()):
        spool.add_part(rows)
        digest = (digest + int(rows.hash_rows().to_numpy().sum())) % 2**63
    if digest == spool.record.digest:
        spool.record.parts = previous_parts
    elif previous_parts and _has_only_lost_rows(spool, [*previous_parts]):  # That is no delivery.
        for name in spool.record.parts:
            date_after_part(spool.directory / name, spool.directory / max(previous_parts))
    spool.record.digest = digest


def _has_only_lost_rows(spool: Spool, previous_names: list[str]) -> bool:
    """Return whether the parts `previous_names` have all rows of the present parts of `spool`."""
    paths = ([spool.directory / n for n in names] for names in (spool.record.parts, previous_names))
    count, previous_count = (sum(read_metadata(path).num_rows for path in each) for each in paths)
    if count >= previous_count:
        return False
    current, previous = (
        _number_hashes(pl.concat(_hash_rows(spool.read_part(name)) for name in names))
        for names in (spool.record.parts, previous_names)
    )
    return current.join(previous, ["hash", "copy"], "anti").is_empty()


class _Mirror:
    """Makes `spool` equal to `table`, by ranges of the column `cursor`."""

    def __init__(self, table: PostgresTable, spool: Spool, cursor: str) -> None:
        self._table, self._spool, self._record = table, spool, spool.record
        self._cursor_name = cursor
        self._cursor = pl.selectors.by_name(cursor).to_physical()

    def update_ranges(self, compared_share: float) -> None:
        """Compare the next `compared_share` of the ranges and the newest, then add the new rows."""
        self._table.reject_null_cursors()
        record, boundaries = self._record, self._record.boundaries
        ranges = [*map(CursorRange, [None, *boundaries], boundaries)]
        start = (
            0
            if record.compared_cursor is None
            else bisect_right(boundaries, record.compared_cursor)
        )
        due_count, record.due_share = divmod(record.due_share + len(ranges) * compared_share, 1)
        for selected in (ranges[start:] + ranges[:start])[: int(due_count)]:
            self._compare_range(selected)
            record.compared_cursor = selected.last
        for selected in ranges[-_RECENT_RANGE_COUNT:]:
            stored = self._read_range(selected, [self._cursor_name])
            current = _hash_rows(pl.concat(self._table.iter_rows(selected, self._cursor_name)))
            hashes = pl.concat([current["hash"].clear(), *(each["hash"] for each in stored)])
            if not hashes.sort().equals(current["hash"].sort()):
                self._compare_range(selected)
        for rows in self._table.iter_rows(CursorRange(max(boundaries, default=None))):
            if len(rows):
                boundaries.append(self._add_rows(rows))
            elif not record.parts:
                self._spool.add_part(rows)

    def remove_replaced_rows(self, earlier_names: set[str], time_column: str) -> None:
        """Compare each range that has lost rows, and has a `time_column` value of an added row.

        A row that was deleted and inserted again has a new cursor value, so it would be spooled
        twice until the refresh. A window's expired rows are left to the refresh, because their
        removal would rewrite a part at each update.

        Args:
            earlier_names: The parts from before `update_ranges`.
        """
        spool, parts, boundaries = self._spool, self._record.parts, self._record.boundaries
        bounds = {
            name: read_column_bounds(spool.directory / name, time_column)
            for name in (earlier_names & parts.keys() if parts.keys() - earlier_names else ())
        }
        indices: set[int] = set()
        for added_name in parts.keys() - earlier_names if bounds else ():
            times = spool.read_part(added_name, [time_column]).to_series()
            times = times.drop_nulls().unique().sort()
            for name, each in [*bounds.items()]:
                if each and bisect_left(times, each[0]) == bisect_right(times, each[1]):
                    continue
                if spool.read_part(name, [time_column]).to_series().is_in(times.implode()).any():
                    first = bisect_left(boundaries, parts[name].min_cursor)
                    last = bisect_left(boundaries, parts[name].max_cursor)
                    indices.update(range(first, last + 1))
                    del bounds[name]
        ranges = map(CursorRange, [None, *boundaries], boundaries)
        for selected in [each for index, each in enumerate(ranges) if index in indices]:
            spooled_count = sum(map(len, self._read_range(selected, [self._cursor_name])))
            if self._table.count_rows(selected) != spooled_count:
                self._compare_range(selected)

    def _compare_range(self, selected: CursorRange) -> None:
        """Add the `selected` rows that the spool lacks as a part, and remove the deleted ones."""
        current = pl.concat(self._table.iter_rows(selected))
        current_keys, missing = _number_hashes(_hash_rows(current)), current
        if frames := self._read_range(selected):
            stored = _number_hashes(pl.concat(frames))
            missing = current[current_keys.join(stored, ["hash", "copy"], "anti")["row"].sort()]
            gone = stored.join(current_keys, ["hash", "copy"], "anti")
            for (name,), rows in gone.group_by("part"):
                kept = self._spool.read_part(name).remove(
                    pl.row_index().is_in(rows["row"].implode())
                )
                if len(kept):
                    self._spool.write_part(name, kept)
                else:
                    del self._record.parts[name]
        if len(missing):
            self._add_rows(missing)
        if current.is_empty() and selected.last in self._record.boundaries:
            self._record.boundaries.remove(selected.last)  # The next range covers it.

    def _read_range(
        self, selected: CursorRange, columns: list[str] | None = None
    ) -> list[pl.DataFrame]:
        """Return the `part`, `row` and `hash` of `columns` of each spooled row in `selected`."""
        first = -(2**63) if selected.after is None else selected.after + 1
        last = 2**63 - 1 if selected.last is None else selected.last
        return [
            _hash_rows(rows).with_columns(part=pl.lit(name)).filter(is_selected)
            for name, part in self._record.parts.items()
            if part.min_cursor <= last and first <= part.max_cursor
            for rows in [self._spool.read_part(name, columns)]
            for is_selected in rows.select(self._cursor.is_between(first, last))
        ]

    def _add_rows(self, rows: pl.DataFrame) -> int:
        """Add `rows` as a part, and return their highest cursor value."""
        first, last = rows.select(first=self._cursor.min(), last=self._cursor.max()).row(0)
        self._spool.add_part(rows, first, last)
        return int(last)


def _hash_rows(rows: pl.DataFrame) -> pl.DataFrame:
    return rows.hash_rows().to_frame("hash").with_row_index("row")


def _number_hashes(hashes: pl.DataFrame) -> pl.DataFrame:
    """Add `copy`, which distinguishes identical rows. Duplicates must reach the detector."""
    return hashes.with_columns(copy=pl.int_range(pl.len()).over("hash"))
