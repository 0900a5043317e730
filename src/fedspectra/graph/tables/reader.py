"""Turns files and data frames into canonical frames."""

from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import polars as pl

from fedspectra.graph.compute import get_thread_count
from fedspectra.graph.tables.chunks import iter_chunks
from fedspectra.graph.tables.columns import Header
from fedspectra.graph.tables.context import FileContext
from fedspectra.graph.tables.conversion import Converter
from fedspectra.graph.tables.parts import check_unchanged, list_parts, stat_part
from fedspectra.graph.tables.read_ahead import ReadAhead
from fedspectra.graph.tables.source import ACCOUNT_ROLES, TRANSFER_ROLES, BankSource, TableOptions
from fedspectra.protocol.errors import InputError


def iter_account_parts(paths: Iterable[Path], options: TableOptions) -> Iterator[pl.DataFrame]:
    """Yield bounded batches of accounts. Every file must have the features of the first."""
    for path in paths:
        for batch in _iter_file(path, ACCOUNT_ROLES, options):
            if options.features is None and batch.height:
                options = msgspec.structs.replace(
                    options, features=tuple(batch.select(pl.col(pl.Float32)).columns)
                )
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
    return read_accounts(path, create_label_options(options))


def create_label_options(options: TableOptions) -> TableOptions:
    """Return the options under which a labels table is an accounts table without features."""
    columns = {"label": "label"} | options.columns
    return msgspec.structs.replace(options, columns=columns, features=())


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
    return _convert_frame(frame, ACCOUNT_ROLES, FileContext("accounts", options))


def convert_transfers(frame: pl.DataFrame, options: TableOptions) -> pl.DataFrame:
    """Return the canonical form of a transfers frame, by the rules for a file."""
    return _convert_frame(frame, TRANSFER_ROLES, FileContext("transfers", options))


def _convert_frame(frame: pl.DataFrame, roles: Sequence[str], context: FileContext) -> pl.DataFrame:
    converter = Converter(Header(context.origin, frame.columns), roles, context.options)
    return converter.convert_batch(frame[converter.columns], context)


def _iter_file(path: Path, roles: Sequence[str], options: TableOptions) -> Iterator[pl.DataFrame]:
    part = stat_part(path)
    chunks = iter_chunks(part, roles, options, Converter.convert_batch)
    with (
        ThreadPoolExecutor(get_thread_count(), "reader") as pool,
        ReadAhead([chunks], pool) as frames,
    ):
        yield from frames.iter_next_stream()
    check_unchanged(part)


def _concatenate_batches(batches: Iterable[pl.DataFrame]) -> pl.DataFrame:
    frames = list(batches)
    frames = [frame for frame in frames if frame.height] or frames[:1]
    # Only id columns can differ in type, and String is the one type that holds every id.
    mixed = [name for name in frames[0].columns if len({f[name].dtype for f in frames}) > 1]
    return pl.concat(frame.cast(dict.fromkeys(mixed, pl.String)) for frame in frames)
