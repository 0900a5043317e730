"""Turns files and data frames into canonical frames."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Protocol

import msgspec
import polars as pl

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.tables.columns import Header, get_required_names
from fedspectra.graph.tables.context import FileContext, is_text
from fedspectra.graph.tables.features import convert_features, plan_features, select_feature_columns
from fedspectra.graph.tables.identifiers import convert_ids, reject_total_row
from fedspectra.graph.tables.numbers import convert_labels, convert_numbers, learn_decimal_separator
from fedspectra.graph.tables.parquet_file import PARQUET_MAGIC, ParquetFile
from fedspectra.graph.tables.parts import check_unchanged, list_parts, stat_part, wait_until_settled
from fedspectra.graph.tables.source import ACCOUNT_ROLES, TRANSFER_ROLES, BankSource, TableOptions
from fedspectra.graph.tables.timestamps import convert_timestamps
from fedspectra.protocol.errors import InputError

_FORMAT_SAMPLE_SIZE = 1000
_MIN_PARALLEL_ROW_COUNT = 1 << 15


class _Table(Protocol):
    names: list[str]

    @property
    def separator(self) -> str | None: ...

    def iter_batches(self, columns: Sequence[str]) -> Iterator[pl.DataFrame]: ...


class _FrameTable:
    separator = None

    def __init__(self, frame: pl.DataFrame) -> None:
        self._frame = frame
        self.names = frame.columns

    def iter_batches(self, columns: Sequence[str]) -> Iterator[pl.DataFrame]:
        yield self._frame[list(columns)]


def iter_account_parts(paths: Iterable[Path], options: TableOptions) -> Iterator[pl.DataFrame]:
    """Yield bounded batches of accounts. Every file must have the features of the first."""
    for path in paths:
        for batch in _iter_file(path, ACCOUNT_ROLES, options):
            if options.features is None and batch.height:
                options = msgspec.structs.replace(options, features=tuple(batch.columns[2:]))
            yield batch


def iter_transfers(path: Path, options: TableOptions) -> Iterator[pl.DataFrame]:
    """Yield one file's transfers in row order, in bounded batches (at least one).

    Commit nothing before the iterator is exhausted: its last step checks that the file was not
    modified while it was read.
    """
    return _iter_file(path, TRANSFER_ROLES, options)


def iter_transfer_parts(paths: Iterable[Path], options: TableOptions) -> Iterator[pl.DataFrame]:
    """Yield the transfers of several files. Every file must have the columns of the first."""
    first_path, first_columns = None, None
    for path in paths:
        for batch in iter_transfers(path, options):
            if first_columns is None:
                first_path, first_columns = path, batch.columns
            if batch.columns != first_columns:
                raise InputError(
                    f"{path}: the file has the columns {', '.join(batch.columns)} but "
                    f"{first_path} has {', '.join(first_columns)}. Give all parts the same columns."
                )
            yield batch


def read_accounts(path: Path, options: TableOptions) -> pl.DataFrame:
    """Return the accounts of one file."""
    return _concatenate_batches(iter_account_parts([path], options))


def read_labels(path: Path, options: TableOptions) -> pl.DataFrame:
    """Return the `account_id` and `label` columns of one file."""
    columns = {"label": "label"} | options.columns
    return read_accounts(path, msgspec.structs.replace(options, columns=columns, features=()))


def read_tables(source: BankSource) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return all accounts and all transfers of `source` in memory."""
    account_paths = [part.path for part in list_parts(source.accounts)]
    transfer_paths = [part.path for part in list_parts(source.transfers)]
    return (
        _concatenate_batches(iter_account_parts(account_paths, source)),
        _concatenate_batches(iter_transfer_parts(transfer_paths, source)),
    )


def convert_accounts(frame: pl.DataFrame, options: TableOptions) -> pl.DataFrame:
    """Return the canonical form of an accounts frame, by the rules for a file."""
    return next(_convert_accounts(_FrameTable(frame), FileContext("accounts", options)))


def convert_transfers(frame: pl.DataFrame, options: TableOptions) -> pl.DataFrame:
    """Return the canonical form of a transfers frame, by the rules for a file."""
    return next(_convert_transfers(_FrameTable(frame), FileContext("transfers", options)))


def _iter_file(path: Path, roles: Sequence[str], options: TableOptions) -> Iterator[pl.DataFrame]:
    part = stat_part(path)
    convert = _convert_accounts if roles == ACCOUNT_ROLES else _convert_transfers
    try:
        table: _Table
        with path.open("rb") as file:
            is_parquet = file.read(len(PARQUET_MAGIC)) == PARQUET_MAGIC
        if is_parquet:
            table = ParquetFile(path)
        else:
            # PyArrow costs 0.1 s and 30 MB, which a bank with only Parquet files does not pay.
            from fedspectra.graph.tables.csv_file import CsvFile

            wait_until_settled(part, options.settle_seconds)
            table = CsvFile(path, get_required_names(roles, options), options.encoding)
        yield from convert(table, FileContext(str(path), options, table.separator))
    except OSError as error:
        raise InputError(f"{path}: cannot read the file ({error}).") from error
    except InputError:
        # A concurrent write is the cause of whatever else was found.
        check_unchanged(part)
        raise
    check_unchanged(part)


def _convert_accounts(table: _Table, context: FileContext) -> Iterator[pl.DataFrame]:
    header = Header(context.origin, table.names)
    roles = header.resolve_roles(ACCOUNT_ROLES, context.options)
    feature_columns = select_feature_columns(header, roles.values(), context.options)
    features = None
    for batch in table.iter_batches(list(dict.fromkeys([*roles.values(), *feature_columns]))):
        if features is None:
            features = plan_features(header, feature_columns, batch, context.options)
            _learn_formats(batch, feature_columns, context)
        reject_total_row(batch[roles["account_id"]], context)
        if "label" in roles:
            labels = convert_labels(batch[roles["label"]], context)
        else:
            labels = pl.repeat(None, batch.height, dtype=pl.Int16, eager=True)
        ids = convert_ids(batch[roles["account_id"]], context)
        values = convert_features(batch, features, context)
        yield pl.DataFrame([ids.alias("account_id"), labels.alias("label"), *values])
        context.row_offset += batch.height


def _convert_transfers(table: _Table, context: FileContext) -> Iterator[pl.DataFrame]:
    roles = Header(context.origin, table.names).resolve_roles(TRANSFER_ROLES, context.options)
    for batch in table.iter_batches(list(roles.values())):
        if context.row_offset == 0 and "amount" in roles:
            _learn_formats(batch, [roles["amount"]], context)
        # Polars converts one column on one thread. A small batch is a single chunk.
        chunk_size = 1 if batch.height >= _MIN_PARALLEL_ROW_COUNT else len(roles)
        columns = [(role, batch[column]) for role, column in roles.items()]
        chunks = run_in_parallel(
            _convert_roles, len(roles), columns, context, chunk_size=chunk_size
        )
        yield pl.DataFrame([column for chunk in chunks for column in chunk])
        context.row_offset += batch.height


def _convert_roles(
    start: int, stop: int, columns: list[tuple[str, pl.Series]], context: FileContext
) -> list[pl.Series]:
    converted = []
    for role, values in columns[start:stop]:
        if role == "amount":
            values = convert_numbers(values, context, pl.Float32())
        elif role == "timestamp":
            values = convert_timestamps(values, context)
        else:
            values = convert_ids(values, context, nullable=role == "transfer_id")
        converted.append(values.alias(role))
    return converted


def _learn_formats(batch: pl.DataFrame, columns: list[str], context: FileContext) -> None:
    """Let an unambiguous column determine the decimal separator for the others."""
    for column in columns:
        if is_text(batch[column]):
            learn_decimal_separator(batch[column].head(_FORMAT_SAMPLE_SIZE), context)


def _concatenate_batches(batches: Iterable[pl.DataFrame]) -> pl.DataFrame:
    frames = list(batches)
    frames = [frame for frame in frames if frame.height] or frames[:1]
    # Only id columns can differ in type, and String is the one type that holds every id.
    mixed = [name for name in frames[0].columns if len({f[name].dtype for f in frames}) > 1]
    return pl.concat(frame.cast(dict.fromkeys(mixed, pl.String)) for frame in frames)
