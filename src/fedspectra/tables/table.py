"""A table's part files: how each is opened, and the formats that they share."""

import heapq
import itertools
import os
import re
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache, partial
from itertools import accumulate, islice

import msgspec
import numpy as np
import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import Header, get_required_names, normalize_name
from fedspectra.tables.compression import has_content
from fedspectra.tables.context import (
    ASSUMED_PREFIX,
    PARTITION_FORMAT,
    AmbiguityError,
    Decoder,
    FileContext,
    Formats,
    TableProbe,
    ValueTest,
)
from fedspectra.tables.conversion import Converter
from fedspectra.tables.csv_file import CsvFile
from fedspectra.tables.features import list_feature_columns
from fedspectra.tables.json_file import JsonFile, has_explicit_nulls, is_json
from fedspectra.tables.marker_columns import MARK_WORD
from fedspectra.tables.order_options import VersionColumn
from fedspectra.tables.parquet_file import ParquetFile, is_parquet
from fedspectra.tables.parts import Part, RequestError
from fedspectra.tables.source import PARTIAL_ROLES, REQUIRED_ROLES, TableOptions, encode_options
from fedspectra.tables.text import normalize_value

_PROBED_PART_COUNT = 32
_PROBED_BATCH_COUNT = 16
PROBE_FORMATS = {"decimal_separator": {"."}, "date_order": {"day-first"}}
"""Arbitrary values, so that one ambiguous column does not hide what the next one determines."""
_RELATED_PART_COUNT = 4
_DISTINCT_VALUE_LIMIT = 20_000


@dataclass(frozen=True)
class Table(TableProbe):
    parts: Sequence[Part]
    roles: tuple[str, ...]
    options: TableOptions
    may_be_empty: bool = False
    optional_roles: tuple[str, ...] = ()
    """The roles whose mapped columns may be absent, because another table has them."""
    listed_at: float = field(default_factory=time.monotonic)
    debit_parts: Sequence[Part] = ()
    """The `parts` in which an earlier ingest has found `DEBITS_FORMAT`."""
    sibling: "Table | None" = None
    """The other table that has labels."""
    version_columns: Mapping[str, VersionColumn] = field(default_factory=dict)
    """By `Part.key`, the column that the part's frames have as `VERSION_COLUMN`."""
    keeps_deletions: bool = False
    """Whether deleted rows are marked in `DELETED_COLUMN`. Otherwise they are dropped."""
    has_inferred_features: bool = False
    _found_values: dict[tuple[str, ValueTest], bool] = field(default_factory=dict, init=False)
    _lock: threading.Lock = field(default_factory=threading.Lock, init=False)

    @cached_property
    def skips_empty_files(self) -> bool:
        """Whether a file without content is a part without rows. Otherwise it is unfinished."""
        return self.may_be_empty or any(map(has_content, self.parts))

    def find_formats(self, name: str) -> Set[str]:
        values = {formats[name] for formats in self._sampled_formats if name in formats}
        if not values and name in PROBE_FORMATS:
            return {formats[name] for formats in self._all_formats if name in formats}
        return values

    def has_value(self, column: str, test: ValueTest) -> bool:
        with self._lock:
            if (column, test) not in self._found_values:
                results = (self._test_part(part, column, test) for part in self.parts)
                self._found_values[column, test] = any(results)
            return self._found_values[column, test]

    def iter_related_batches(
        self, origin: str, column: str, test: ValueTest
    ) -> Iterator[tuple[pl.Series, pl.DataFrame]]:
        nearest = self._find_nearest_parts(origin, self.parts, 2 * _RELATED_PART_COUNT)
        related = (part for part in nearest if self._test_part(part, column, test))
        return self._iter_batches(islice(related, _RELATED_PART_COUNT), column)

    def iter_stored_debits(self, origin: str, column: str) -> Iterator[pl.DataFrame]:
        if others := [part for part in self.debit_parts if part.name != origin]:
            nearest = self._find_nearest_parts(origin, others, _RELATED_PART_COUNT)
            yield from (rows for _, rows in self._iter_batches(nearest, column))

    def has_sibling_value(self, column: str, test: ValueTest) -> bool:
        return self.sibling is not None and self.sibling.has_value(column, test)

    def _find_nearest_parts(self, origin: str, parts: Sequence[Part], count: int) -> list[Part]:
        """Return the `count` of `parts` whose names, and then ages, are nearest to `origin`'s."""
        # Each part's number of successors in its directory.
        counters: defaultdict[str, Iterator[int]] = defaultdict(itertools.count)
        ranks = {p.name: next(counters[p.name.rpartition("/")[0]]) for p in reversed(self.parts)}
        own_name = _remove_marks(origin)

        def measure_distance(part: Part) -> tuple[int, int]:
            prefix = os.path.commonprefix([own_name, _remove_marks(part.name)])  # noqa: RUF071
            return -len(prefix), abs(ranks[part.name] - ranks[origin])

        return heapq.nsmallest(count, parts, key=measure_distance)

    def _iter_batches(
        self, parts: Iterable[Part], column: str
    ) -> Iterator[tuple[pl.Series, pl.DataFrame]]:
        """Yield `column` and the canonical rows of each batch of `parts`, up to an invalid one."""
        for part in parts:
            with suppress(InputError), translate_read_errors(part):
                opened = OpenPart(self, part)
                context = replace(opened.context, table=_FixedFormats(self.find_formats))
                name = opened.header.require_column(column, "")
                for decode in opened.iter_decoders():
                    batch = decode(context)
                    yield batch[name], opened.converter.convert_batch(batch, context)

    @cached_property
    def _headers(self) -> list[dict[str, str]]:
        """The distinct headers of the readable parts with a required column, by normalized name."""
        headers: dict[tuple[str, ...], None] = {}
        for part in self.parts:
            with _skip_invalid_part(part):
                headers[_read_column_names(part, self._settings)] = None
        required = get_required_names(self.roles, self.options)
        normalized = ({normalize_name(name): name for name in names} for names in headers)
        return [header for header in normalized if not required.isdisjoint(header)]

    @cached_property
    def _used_names(self) -> set[str]:
        """The normalized names of the roles that all parts must have, and of the features."""
        roles = (role for role in self.roles if role not in PARTIAL_ROLES)
        names = [self.options.columns.get(role, role) for role in roles]
        return {*map(normalize_name, [*names, *list_feature_columns(self.options)])}

    def list_omitted_names(self, part: Part, names: Sequence[str]) -> list[str]:
        """Return the table's columns that the JSON objects of `part`, which has `names`, omit.

        Most writers omit a key whose value is null. A file may instead have renamed a column, if
        it has an unused key that no part has beside that column. Its reader then reports the
        column as missing, except for a topic's records, which cannot be corrected.
        A part that is opened without its table's `parts` omits all columns that it must have.
        """
        own_names, omitted = {*map(normalize_name, names)}, dict[str, str]()
        if not self.parts:
            roles = [r for r in self.roles if r in REQUIRED_ROLES or self.options.columns.get(r)]
            required = [self.options.columns.get(r, r) for r in roles if r not in PARTIAL_ROLES]
            required += list_feature_columns(self.options)
            return [name for name in required if normalize_name(name) not in own_names]
        for header in self._headers:
            omitted = {key: name for key, name in header.items() if key not in own_names} | omitted
        if not part.has_records:
            optional = (self.options.columns.get(role, role) for role in PARTIAL_ROLES)
            unused = own_names - self._used_names - {*map(normalize_name, optional)}
            for key in self._used_names & omitted.keys():
                is_renamed = unused.difference(*(each for each in self._headers if key in each))
                if is_renamed or self._requires_all_keys:
                    del omitted[key]
        return [*omitted.values()]

    @cached_property
    def _requires_all_keys(self) -> bool:
        """Whether a file without a column is partial, and no withdrawal of that column."""
        if "account_id" not in self.roles or not self.options.account_updates:
            return False
        for part in self.parts:
            with _skip_invalid_part(part):
                if self.may_be_empty or has_explicit_nulls(part):  # Only labels may be empty.
                    return True
        return False

    @cached_property
    def partial_roles(self) -> tuple[str, ...]:
        """The mapped roles that a part may lack, because another part of the table has them."""
        mapped = tuple(role for role in PARTIAL_ROLES if self.options.columns.get(role))
        table = replace(self, parts=(), optional_roles=self.optional_roles + mapped)
        found: set[str] = set()
        for part in [*self.parts[-1:], *sample_parts(self.parts, _PROBED_PART_COUNT)]:
            with suppress(InputError):
                found.update(OpenPart(table, part).converter.roles)
        return tuple(role for role in mapped if role in found)

    @cached_property
    def _sampled_formats(self) -> list[Formats]:
        return [*map(self._probe_part, sample_parts(self.parts, _PROBED_PART_COUNT))]

    @cached_property
    def _all_formats(self) -> list[Formats]:
        return [*map(self._probe_part, self.parts)]

    @cached_property
    def _settings(self) -> "_Settings":
        return _Settings(
            self.roles, encode_options(self.options), self.optional_roles, self.listed_at
        )

    def _probe_part(self, part: Part) -> Formats:
        return _probe_formats(part, self._settings)

    def _test_part(self, part: Part, column: str, test: ValueTest) -> bool:
        return _test_values(part, self._settings, column, test)


def sample_parts(parts: Sequence[Part], count: int) -> list[Part]:
    """Return up to `count` of `parts`. They span the window, and change little when it slides."""
    return heapq.nsmallest(count, parts, key=lambda part: zlib.crc32(part.name.encode()))


class OpenPart:
    """A part file of `table` whose header has been read and matched to the roles."""

    def __init__(self, table: Table, part: Part) -> None:
        options = table.options
        self._listed_at = table.listed_at
        with translate_read_errors(part):
            self._file = _open_file(part, table.roles, options, table.listed_at)
            stored_names = {*map(normalize_name, self._file.names)}
            self._partition = {
                name: value
                for name, value in part.partition
                if normalize_name(name) not in stored_names
            }
            if has_records := part.has_records or isinstance(self._file, JsonFile):
                names = [*self._file.names, *self._partition]
                self._partition |= dict.fromkeys(table.list_omitted_names(part, names))
            self.header = header = Header(part.name, [*self._file.names, *self._partition])
            optional_roles = table.optional_roles
            for role in {*PARTIAL_ROLES} & {*table.roles} - {*optional_roles}:
                if (name := options.columns.get(role)) and not header.find_column(name):
                    optional_roles += table.partial_roles
            self.converter = Converter(
                header,
                table.roles,
                options,
                optional_roles,
                table.version_columns.get(part.key),
                table.keeps_deletions,
            )
        self.context = FileContext(part.name, options, self._file.separator, table, has_records)
        """The context of the first batch."""
        if part.partition:
            self.context.set_format(PARTITION_FORMAT, part.hash_partition_names())

    def iter_decoders(self, names: Sequence[str] = ()) -> Iterator[Decoder]:
        """Yield the decoders of `names` or the converter's columns in row order, at least one."""
        columns = [name for name in names or self.converter.columns if name not in self._partition]
        columns = columns or self._file.names[:1]  # It gives the row count.
        for decode in self._file.iter_decoders(columns):
            yield partial(self._add_partition_columns, decode) if self._partition else decode

    def read_together(self, parts: Sequence[Part]) -> tuple[pl.DataFrame, list[int]]:
        """Return one canonical frame of `parts`, of which this is the first, and their row counts.

        Raise `InputError` if a part is invalid, or differs from this one in its layout or formats.
        """
        columns = [name for name in self.converter.columns if name not in self._partition]
        with translate_read_errors(parts[0]):
            for part in parts if isinstance(self._file, CsvFile) else ():
                part.wait_until_settled(self.context.options.settle_seconds, self._listed_at)
            frame, row_counts = self._file.read_together(parts, columns, self.context)
        for name in self._partition.keys() & self.converter.columns:
            values = pl.Series(name, [dict(part.partition).get(name) for part in parts], pl.String)
            frame = frame.with_columns(values.gather(np.arange(len(parts)).repeat(row_counts)))
        for part in parts:
            part.check_unchanged()
        last_rows = [stop - 1 for stop in accumulate(row_counts)]
        rows = self.converter.convert_batch(frame, self.context)
        if len(rows) < len(frame) or self.converter.may_end_in_total(frame, last_rows):
            raise InputError(f"{parts[0].name}: the parts have deleted rows or total rows.")
        return rows, row_counts

    def _add_partition_columns(self, decode: Decoder, context: FileContext) -> pl.DataFrame:
        columns = (pl.lit(value, pl.String).alias(name) for name, value in self._partition.items())
        return decode(context).with_columns(columns)


def _open_file(
    part: Part, roles: Sequence[str], options: TableOptions, listed_at: float
) -> ParquetFile | CsvFile | JsonFile:
    if is_parquet(file := part.open()):
        return ParquetFile(part, file)
    part.wait_until_settled(options.settle_seconds, listed_at)
    if is_json(part):
        return JsonFile(part)
    return CsvFile(part, get_required_names(roles, options), options)


@contextmanager
def translate_read_errors(part: Part) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"{part.name}: cannot read the file ({error}).") from error
    except InputError:
        # A concurrent write is the cause of whatever else was found.
        part.check_unchanged()
        raise


@contextmanager
def _skip_invalid_part(part: Part) -> Iterator[None]:
    """Suppress an error that the table's reader reports, but not that of a failed request."""
    try:
        with translate_read_errors(part):
            yield
    except InputError as error:
        if isinstance(error, RequestError):
            raise


@dataclass(frozen=True)
class _Settings:
    """The cache key of a table: what determines how each of its parts is read."""

    roles: tuple[str, ...]
    options: str
    optional_roles: tuple[str, ...]
    listed_at: float = field(compare=False)

    def decode_options(self) -> TableOptions:
        return msgspec.json.decode(self.options, type=TableOptions)

    def open_part(self, part: Part) -> OpenPart:
        optional_roles = self.optional_roles + PARTIAL_ROLES
        table = Table((), self.roles, self.decode_options(), False, optional_roles, self.listed_at)
        return OpenPart(table, part)


class _FixedFormats(TableProbe):
    """The probe of a batch that is itself read as a probe, which must not start another."""

    def __init__(self, get_formats: Callable[[str], Set[str] | None]) -> None:
        self._get_formats = get_formats

    def find_formats(self, name: str) -> Set[str]:
        return self._get_formats(name) or frozenset()


@lru_cache(maxsize=1 << 16)
def _read_column_names(part: Part, settings: _Settings) -> tuple[str, ...]:
    with translate_read_errors(part):
        file = _open_file(part, settings.roles, settings.decode_options(), settings.listed_at)
    return (*file.names, *(name for name, _ in part.partition))


@lru_cache(maxsize=1 << 16)
def _probe_formats(part: Part, settings: _Settings) -> Formats:
    """Return the formats that the first batches of `part` determine, up to an invalid one."""
    formats: Formats = {}
    with _skip_invalid_part(part):
        opened = settings.open_part(part)
        for decode in islice(opened.iter_decoders(), _PROBED_BATCH_COUNT):
            context = replace(opened.context, table=_FixedFormats(PROBE_FORMATS.get))
            with suppress(AmbiguityError):
                opened.converter.convert_batch(decode(context), context)
            formats = {**context.formats, **formats}
            if all(n in formats or ASSUMED_PREFIX + n not in formats for n in PROBE_FORMATS):
                break
    return formats


@lru_cache(maxsize=1 << 16)
def _test_values(part: Part, settings: _Settings, column: str, test: ValueTest) -> bool:
    """Return whether a cell of `column` in `part` passes `test`, and False for an invalid part."""
    with suppress(pl.exceptions.PolarsError), _skip_invalid_part(part):
        opened = settings.open_part(part)
        name = opened.header.require_column(column, "")
        for decode in opened.iter_decoders([name]):
            values = decode(opened.context)[name].drop_nulls().unique(maintain_order=True)
            text = values.head(_DISTINCT_VALUE_LIMIT).cast(pl.String)
            if any(test(normalize_value(value)) for value in text):
                return True
    return False


@lru_cache(maxsize=1 << 17)
def _remove_marks(name: str) -> str:
    """Return the path `name` without words such as "debit", and without the UUID of a write."""
    return re.sub(rf"(?i)(?<![a-z])({MARK_WORD})s?(?![a-z])|[0-9a-f-]{{32,}}", "", name)
