"""Turns files and data frames into canonical frames."""

import dataclasses
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from fedspectra.kernels.threads import get_thread_count
from fedspectra.tables.chunks import iter_chunks
from fedspectra.tables.columns import Header
from fedspectra.tables.context import FileContext
from fedspectra.tables.conversion import Converter
from fedspectra.tables.declarations import list_version_columns
from fedspectra.tables.feature_types import infer_feature_names
from fedspectra.tables.formats import SharedFormats
from fedspectra.tables.listing import list_parts
from fedspectra.tables.order_options import VersionColumn
from fedspectra.tables.parts import Part
from fedspectra.tables.read_ahead import ReadAhead
from fedspectra.tables.source import (
    ACCOUNT_ROLES,
    CONTROL_TOTAL_ROLES,
    EXACT_CODE_COLUMN,
    TRANSFER_ROLES,
    WRITTEN_ID_COLUMNS,
    BankSource,
    Location,
    TableOptions,
)
from fedspectra.tables.table import Table


def iter_account_parts(paths: Iterable[Path], options: TableOptions) -> Iterator[pl.DataFrame]:
    """Return `iter_account_batches` of the files at `paths`."""
    return iter_account_batches(list_parts(tuple(paths), options), options)


def iter_account_batches(parts: Sequence[Part], options: TableOptions) -> Iterator[pl.DataFrame]:
    """Yield bounded batches of accounts. Every part must have the features of the first."""
    return _iter_frames(create_accounts_table(parts, options))


def create_table(name: str, parts: Sequence[Part], options: TableOptions) -> Table:
    """Return the table that is the field `name` of `BankSource`, as the client reads it."""
    if name == "control_totals":
        return Table(parts, CONTROL_TOTAL_ROLES, options)
    if name == "transfers":
        return Table(parts, TRANSFER_ROLES, options)
    version_columns = list_version_columns(options, name, parts)
    if name == "accounts":
        table = create_accounts_table(parts, options, version_columns)
        return dataclasses.replace(table, keeps_deletions=options.account_updates)
    return Table(
        parts,
        ACCOUNT_ROLES,
        create_label_options(options),
        may_be_empty=True,
        version_columns=version_columns,
        keeps_deletions=True,
    )


def create_accounts_table(
    parts: Sequence[Part],
    options: TableOptions,
    version_columns: Mapping[str, VersionColumn] | None = None,
) -> Table:
    """Return the table with the features of `options`, or else of the first part that has rows."""
    has_labels_table = isinstance(options, BankSource) and options.labels is not None
    optional_roles = ("label", "labelled_at") if has_labels_table else ()
    table = Table(
        parts,
        ACCOUNT_ROLES,
        options,
        optional_roles=optional_roles,
        version_columns=version_columns or {},
    )
    if options.features is None and (features := infer_feature_names(table)) is not None:
        return dataclasses.replace(
            table, options=replace(options, features=features), has_inferred_features=True
        )
    return table


def iter_transfers(location: Location, options: TableOptions) -> Iterator[pl.DataFrame]:
    """Yield the transfers at `location` in row order, in bounded batches (at least one).

    Commit nothing before the iterator is exhausted: its last step checks that no file was
    modified while it was read.
    """
    return _iter_frames(Table(list_parts(location, options), TRANSFER_ROLES, options))


def read_accounts(path: Path, options: TableOptions) -> pl.DataFrame:
    """Return the accounts of one file."""
    return _concatenate_batches(iter_account_parts([path], options))


def read_labels(path: Path, options: TableOptions) -> pl.DataFrame:
    """Return the `account_id` and `label` columns of one file."""
    return read_accounts(path, create_label_options(options))


def create_label_options(options: TableOptions) -> TableOptions:
    """Return the options under which a labels table is an accounts table without features."""
    columns = {"label": "label"} | options.columns
    return replace(options, columns=columns, features=(), account_updates=True)


def read_tables(source: BankSource) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Return all accounts and all transfers of `source` in memory."""
    accounts = iter_account_batches(list_parts(source.accounts, source), source)
    return (
        _concatenate_batches(accounts),
        _concatenate_batches(iter_transfers(source.transfers, source)),
    )


def convert_accounts(frame: pl.DataFrame, options: TableOptions) -> pl.DataFrame:
    """Return the canonical form of an accounts frame, by the rules for a file."""
    return _convert_frame(frame, ACCOUNT_ROLES, FileContext("accounts", options))


def convert_transfers(frame: pl.DataFrame, options: TableOptions) -> pl.DataFrame:
    """Return the canonical form of a transfers frame, by the rules for a file."""
    return _convert_frame(frame, TRANSFER_ROLES, FileContext("transfers", options))


def _convert_frame(frame: pl.DataFrame, roles: Sequence[str], context: FileContext) -> pl.DataFrame:
    converter = Converter(Header(context.origin, frame.columns), roles, context.options)
    return converter.convert_batch(frame[converter.columns], context)


def _iter_frames(table: Table) -> Iterator[pl.DataFrame]:
    streams, formats = [iter_chunks(part, table) for part in table.parts], SharedFormats()
    with (
        ThreadPoolExecutor(get_thread_count(), "reader") as pool,
        ReadAhead(streams, pool) as chunks,
    ):
        for part in table.parts:
            for chunk in chunks.iter_next_stream():
                if len(chunk.frame):
                    formats.add_file(part.name, chunk.formats)
                yield chunk.frame.drop(
                    *WRITTEN_ID_COLUMNS.values(), EXACT_CODE_COLUMN, strict=False
                )
            part.check_unchanged()


def _concatenate_batches(batches: Iterable[pl.DataFrame]) -> pl.DataFrame:
    frames = list(batches)
    frames = [frame for frame in frames if frame.height] or frames[:1]
    # Only id columns can differ in type, and String is the one type that holds every id.
    names = [name for name, _ in {field for frame in frames for field in frame.schema.items()}]
    mixed = pl.selectors.by_name({n for n in names if names.count(n) > 1}, require_all=False)
    return pl.concat((frame.cast({mixed: pl.String}) for frame in frames), how="diagonal")
