"""The parts of a database's or a topic's spool, without the rows that an ingest would refuse.

A spooled part keeps all its rows. The malformed ones are hidden by its `Projection`, so they return
at their own position once the options fit them.
"""

import shutil
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property
from itertools import takewhile

import msgspec
import numpy as np
import polars as pl
import xxhash
import zstandard
from msgspec.structs import replace

from fedspectra.arrays import BoolArray, UInt64Array
from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import Header, normalize_name
from fedspectra.tables.context import FileContext, Formats
from fedspectra.tables.declarations import get_declarations
from fedspectra.tables.identifiers import convert_account_ids
from fedspectra.tables.json_records import group_aliases, merge_columns
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.parts import Listing, Part, Projection, SkippedFile
from fedspectra.tables.reader import create_table
from fedspectra.tables.routing import qualify_ids
from fedspectra.tables.source import BankSource, TableOptions, encode_options
from fedspectra.tables.sources.directories import RefusedPart
from fedspectra.tables.sources.malformed_rows import check_rows
from fedspectra.tables.sources.renamed_keys import count_keys, find_renamed_keys
from fedspectra.tables.sources.spool import (
    POSITION_COLUMNS,
    PartCheck,
    Spool,
    get_spool_directory,
    lock_spool,
)
from fedspectra.tables.sources.spool_parts import DamagedPart
from fedspectra.tables.table import Table
from fedspectra.tables.urls import Url

_VOTING_ROW_COUNT = 1000
"""The table's first parts with so many rows determine its currency, and not one stray record."""
_MIN_REPORTED_ROW_COUNT = 10
"""So many malformed rows in the latest parts, if they are most of each, are a fault of the feed."""
_ID_ROLES = {
    "accounts": {"account_id": "account_bank"},
    "labels": {"account_id": "account_bank"},
    "transfers": {"src": "src_bank", "dst": "dst_bank"},
}


@contextmanager
def lock_source_spool(url: Url, name: str, selection: object) -> Iterator[Spool]:
    """Yield the spool of the source that has the public `name`, and all settings in `selection`.

    The first source to use the directory of `name` keeps it, also if release 0.4 has filled it.
    """
    identity, root = compute_identity(selection), url.spool_directory
    for each in (identity,) if get_spool_directory(root, identity).exists() else (name, identity):
        with lock_spool(root, each) as spool:
            if spool.record.identity in ("", identity):
                if not spool.record.identity:  # Another source may have written the rows.
                    spool.record.identity, spool.record.updated_at = identity, 0
                yield spool
                return


def copy_source_spool(url: Url, name: str, selection: object) -> None:
    """Start the temporary spool of `url` as a copy of that in `url.copied_directory`, if any."""
    for each in (name, compute_identity(selection)):
        original, copy = (get_spool_directory(root, each) for root in (url.copied_directory, None))
        if original.exists() and not copy.exists():
            with lock_spool(url.copied_directory, each):
                shutil.copytree(original, copy)
            with lock_spool(None, each) as spool:
                if not spool.record_error:
                    spool.record.updated_at = 0
                    spool.commit()


def compute_identity(selection: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(selection, order="deterministic"))


class IdReader:
    """Finds the account ids in rows, valid or not, of `url`, or of any table without `url`."""

    def __init__(self, url: Url | None, options: TableOptions) -> None:
        self.options = options
        names = _list_table_names(url, options) if url else _ID_ROLES
        self._roles = {
            role: bank for name in names for role, bank in _ID_ROLES.get(name, {}).items()
        }

    def iter_keys(self, rows: pl.DataFrame) -> Iterator[tuple[UInt64Array, BoolArray]]:
        """Yield the keys of each column of ids, and whether each of `rows` has an id there."""
        header, columns = Header("the spool", rows.columns), self.options.columns
        for role, bank_role in self._roles.items():
            for column in header.list_spellings(columns.get(role, role)):
                ids = _convert_valid_ids(rows[column], FileContext(header.origin, self.options))
                if columns.get("account_bank"):
                    banks = pl.repeat(None, len(rows), dtype=pl.String, eager=True)
                    for bank_column in header.list_spellings(columns[bank_role]):
                        banks = banks.fill_null(rows[bank_column].cast(pl.String))
                    ids = qualify_ids(ids, banks)
                yield compute_node_keys(ids), ids.is_not_null().to_numpy()


def _list_table_names(url: Url, options: TableOptions) -> list[str]:
    if isinstance(options, BankSource):
        return [
            name for name in (*_ID_ROLES, "control_totals") if url in options.list_locations(name)
        ]
    return ["transfers"]


class SpooledTable:
    """The rows of `url` in `spool`, which the tables of `options` that have this URL read."""

    def __init__(self, url: Url, name: str, options: TableOptions, spool: Spool) -> None:
        self._name, self._options, self._spool = name, options, spool
        self._is_topic = url.scheme == "kafka"
        self._table_names = _list_table_names(url, options)
        self._aliases = tuple(sorted(spool.record.topic.key_aliases.items()))

    def list_parts(self) -> Listing:
        """Check the new and changed parts, and return all that have valid rows."""
        checks = self._update_checks()
        parts = []
        for part in self._parts:
            if (check := checks.get(part.relative_name)) is None:
                parts.append(part)
            elif check.malformed_count < max(check.row_count, 1):
                parts.append(part.with_projection(_create_projection(check, self._aliases)))
        parts += self._report_renamed_keys([*checks.values()])
        faulty = [check for check in checks.values() if check.malformed_count]
        if not faulty:
            return Listing(parts)
        noun = "records" if self._is_topic else "rows"
        subject = f"{sum(check.malformed_count for check in faulty):,} {noun} of {self._name}"
        reason = f"malformed, such as {faulty[-1].error}"
        latest = takewhile(lambda c: 2 * c.malformed_count > c.row_count, reversed(checks.values()))
        if sum(check.malformed_count for check in latest) >= _MIN_REPORTED_ROW_COUNT:
            message = f"most of the latest {noun} of {self._name} are {reason}"
            parts.append(RefusedPart(str(self._spool.directory), 1, subject, message=message))
        return Listing(parts, [SkippedFile(subject, reason)])

    def _report_renamed_keys(self, checks: Sequence[PartCheck]) -> list[Part]:
        counts = [check.key_counts for check in checks if check.key_counts]
        if not (keys := find_renamed_keys(counts, {*map(normalize_name, self._options.ignore)})):
            return []
        details = "; ".join(
            f'{key.record_count:,} have "{key.new_name}" in place of "{key.name}"' for key in keys
        )
        pairs = ",".join(f"{key.new_name}:{key.name}" for key in keys)
        message = (
            f"the latest records of {self._name} are read with an empty column: {details}. The "
            f"spool has their values. To read them, add renamed_keys={pairs} to the URL. If the "
            "new key has another meaning, add it to the option `ignore`."
        )
        name = str(self._spool.directory / "keys")
        return [RefusedPart(name, 1, details, message=message)]

    @cached_property
    def _parts(self) -> list[Part]:
        parts = self._spool.list_parts()
        if not self._is_topic:
            return parts
        return [replace(p, sequence=Spool.get_part_number(p), has_records=True) for p in parts]

    @cached_property
    def _tables(self) -> list[Table]:
        """The tables as an ingest would open them, if it were to read the malformed rows too."""
        parts = [self._hide_positions(part) for part in self._parts]
        return [create_table(name, parts, self._options) for name in self._table_names]

    def _hide_positions(self, part: Part) -> Part:
        projection = Projection(hidden_columns=POSITION_COLUMNS, aliases=self._aliases)
        return part.with_projection(projection if self._is_topic else None)

    def _update_checks(self) -> dict[str, PartCheck]:
        """Return the check of each intact part, and store those that have changed."""
        record, checks = self._spool.record, {}
        settings = self._encode_settings()
        parts = {p.relative_name: p for p in self._parts if not isinstance(p, DamagedPart)}
        for name, part in parts.items():
            key = xxhash.xxh3_64_hexdigest(settings + _describe_content(part).encode())
            check = record.checks.get(name)
            if not check or check.key != key or check.retry_after not in (None, record.part_count):
                check = replace(self._check_part(part, {}), key=key)
            checks[name] = check
        table_formats = _elect_formats([*checks.values()])
        for name, check in checks.items():
            required = {
                n: table_formats[n] for n, v in check.formats.items() if v != table_formats[n]
            }
            if required != check.required_formats:
                updated = self._check_part(parts[name], required)
                checks[name] = replace(
                    updated, key=check.key, formats=check.formats, votes=check.votes
                )
        if checks != record.checks:
            record.checks = checks
            self._spool.commit()
        return checks

    def _encode_settings(self) -> bytes:
        options = self._options
        if "accounts" not in self._table_names:
            options = replace(options, features=None)
        orders = [get_declarations(options, name) for name in self._table_names]
        return msgspec.json.encode(
            [encode_options(options), orders, self._table_names, self._aliases]
        )

    def _check_part(self, part: Part, required_formats: Formats) -> PartCheck:
        rows = self._spool.read_part(part.relative_name)
        is_malformed, error, retry_after = np.zeros(len(rows), np.bool_), "", None
        formats: dict[str, str] = {}
        used_names: set[str] = set()
        for table in self._tables:
            try:
                result = check_rows(table, self._hide_positions(part), required_formats)
            except InputError:  # The ingest reports it, unless later parts add what is missing.
                retry_after = self._spool.record.part_count
                continue
            is_malformed |= result.is_malformed
            used_names.update(map(normalize_name, result.columns))
            formats, error = {**result.formats, **formats}, result.error or error
            if result.is_provisional:
                retry_after = self._spool.record.part_count
        hidden, key_counts = [*POSITION_COLUMNS] if self._is_topic else [], None
        valid = rows.filter(~is_malformed) if is_malformed.any() else rows
        if self._is_topic and used_names:
            merged = merge_columns(valid, group_aliases(valid.columns, dict(self._aliases)))
            key_counts = count_keys(merged.drop(hidden, strict=False), used_names)
        if malformed_count := int(is_malformed.sum()):
            error = self._describe_error(error.removeprefix(f"{part.name}: "), rows, is_malformed)
            if self._is_topic:  # The keys of a stray record are no columns of the table.
                hidden += [c.name for c in rows if c.count() and not valid[c.name].count()]
        return PartCheck(
            row_count=len(rows),
            malformed_count=malformed_count,
            mask=zstandard.compress(np.packbits(is_malformed).tobytes())
            if malformed_count
            else b"",
            hidden_columns=tuple(dict.fromkeys(hidden)),
            error=error,
            formats=formats,
            votes=len(rows) - malformed_count,
            required_formats=dict(required_formats),
            retry_after=retry_after,
            key_counts=key_counts,
        )

    def _describe_error(self, error: str, rows: pl.DataFrame, is_malformed: BoolArray) -> str:
        if POSITION_COLUMNS[0] not in rows.columns:
            return error
        latest = rows.filter(is_malformed).select(POSITION_COLUMNS[:2]).tail(10).rows()
        offsets = ", ".join(
            f"partition {partition} offset {offset}" for partition, offset in latest
        )
        return f"{error} The latest are at {offsets}"


def _describe_content(part: Part) -> str:
    """Return the revision of a spooled `part` without the inode's time, which a copy changes."""
    return part.revision.rpartition(":")[0]


def _create_projection(check: PartCheck, aliases: tuple[tuple[str, str], ...]) -> Projection | None:
    deleted_rows = b""
    if check.malformed_count:
        is_malformed = np.unpackbits(np.frombuffer(zstandard.decompress(check.mask), np.uint8))
        deleted_rows = np.flatnonzero(is_malformed).tobytes()
    projection = Projection(None, deleted_rows, check.hidden_columns, aliases)
    return None if projection == Projection() else projection


def _elect_formats(checks: Sequence[PartCheck]) -> dict[str, str]:
    """Return the value of each format that most of its first `_VOTING_ROW_COUNT` rows have."""
    votes: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for check in checks:
        for name, value in check.formats.items():
            if votes[name].total() < _VOTING_ROW_COUNT:
                votes[name][value] += check.votes
    return {name: counts.most_common(1)[0][0] for name, counts in votes.items()}


def _convert_valid_ids(values: pl.Series, context: FileContext) -> pl.Series:
    """Return `convert_account_ids` of `values`, with null for each that is no id."""
    while True:
        context.rejected_rows = None
        with suppress(InputError):
            return convert_account_ids(values, context)
        if context.rejected_rows is None:
            return values.clear(len(values)).cast(pl.String)
        values = values.clone().scatter(context.rejected_rows, None)
