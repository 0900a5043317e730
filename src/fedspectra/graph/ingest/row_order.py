"""The order of rows that replace each other: those of the labels table, and account updates.

A row has the modification time of the file in which it was first read. Rewriting, copying or
compacting a file changes that file's time, so the times of the rows are kept in a directory:

    TABLE.npz                       the rows of the latest full read in order, and a generation
    TABLE-GENERATION-SNAPSHOT.npz   the rows that a later snapshot appended
    TABLE.vanished                  an empty file, while TABLE.npz has vanished rows

For an hour, the first keeps the rows that have vanished from a file that may be being rewritten.

A row is identified by a hash of its id and values. Nothing else in the graph store refers to these
files, so they can outlive it.
"""

import io
import logging
import secrets
import time
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
import xxhash
from numpy.typing import NDArray

from fedspectra.arrays import Int64Array, UInt64Array
from fedspectra.graph.ingest.batches import AccountBatch, LabelBatch
from fedspectra.graph.ingest.changes import IngestedPart, TableName
from fedspectra.graph.ingest.order_checks import check_known_order
from fedspectra.graph.ingest.row_matching import (
    REWRITE_SECONDS,
    describe_files,
    follow_file_order,
    follow_renames,
    match_rows,
    remove_copies,
    select_vanished,
)
from fedspectra.graph.ingest.shard_boundaries import match_shifted_rows
from fedspectra.graph.key_aliases import resolve_aliases, select_aliases
from fedspectra.protocol.errors import InputError
from fedspectra.system.files import create_directory, replace_atomically
from fedspectra.tables.keys import mix_codes

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
_COLUMNS = ("row_hash", "id_hash", "path_hash", "modified_ns", "vanished_at", "is_moved")
_TYPES = (pl.UInt64, pl.UInt32, pl.UInt64, pl.Int64, pl.UInt32, pl.Boolean)
"""`vanished_at` is the Unix time from which the row's file has lacked it, or else 0.
`is_moved` is whether the row was first read in another file.
"""


class RowHistory:
    """Orders the rows that one ingest reads of `table`, by what earlier ingests have saved."""

    def __init__(self, directory: Path, table: TableName) -> None:
        self._directory, self._table = directory, table
        self._path = directory / f"{table}.npz"
        self._marker_path = directory / f"{table}.vanished"
        self._batches: list[pl.DataFrame] = []
        self._aliases: list[pl.DataFrame] = []
        """The hashes of the recorded rows that had another key under another `id_matching`."""
        self.loose_aliases: list[UInt64Array] = []
        """The exact and the loose keys of the saved rows, if `id_matching` is no longer loose."""
        self._rows: pl.DataFrame | None = None
        self._is_append = False
        self._paths: dict[int, str] = {}
        """By `path_hash`, those of the recorded and the loaded rows."""

    def exists(self) -> bool:
        return self._path.exists()

    def has_vanished_file(self) -> bool:
        """Return whether a file has recently lost all of its rows, which a new one may have."""
        if not self._marker_path.exists():
            return False
        return bool(_read_arrays(self._path, ("has_vanished_file",)).get("has_vanished_file"))

    def add_batch(self, batch: LabelBatch) -> None:
        """Record the next rows that are read."""
        is_dated = np.isfinite(batch.get_label_times()) & (self._table == "labels")
        columns = {"key": batch.keys, "row_hash": _hash_rows(batch), "is_dated": is_dated}
        columns["is_fraud"] = batch.labels > 0
        id_hashes = mix_codes(batch.keys).astype(np.uint32)
        self._batches.append(rows := pl.DataFrame(columns | {"id_hash": id_hashes}))
        tables = self.loose_aliases or ([] if batch.aliases is None else [batch.aliases[:, ::-1]])
        if any(map(len, tables)):
            keys = resolve_aliases(batch.keys, select_aliases(np.concatenate(tables), batch.keys))
            earlier_hashes = pl.Series(_hash_rows(replace(batch, keys=keys)))
            self._aliases.append(rows.select("row_hash", "id_hash", earlier_hash=earlier_hashes))

    def append_rows(self, kept: Sequence[IngestedPart], added: Sequence[IngestedPart]) -> None:
        """Put the recorded rows, those of the parts `added`, after all earlier ones."""
        if self._batches:
            self._rows, self._is_append = self._list_rows(kept, added), True

    def order_rows(
        self, parts: Sequence[IngestedPart], stored: Sequence[IngestedPart], *, is_held: bool
    ) -> Int64Array | None:
        """Return the rank of each recorded row of the whole table, or None for their own order.

        `stored` are the table's parts in the latest snapshot. If `is_held`, the rows are copies
        from it, and start no history if their order is unknown.
        """
        if not self._batches:
            self._rows = pl.DataFrame(schema=dict(zip(_COLUMNS, _TYPES, strict=True)))
            return None
        rows, earlier = self._list_rows((), parts).with_row_index("row"), self._load_rows()
        if earlier is None:
            try:
                check_known_order(rows, parts, stored)
            except InputError:
                if is_held:
                    return None
                raise
            self._rows = rows.select(_COLUMNS)
        else:
            files = describe_files(self._paths)
            if self._aliases:
                earlier = _resolve_hashes(earlier, pl.concat(self._aliases))
            earlier = follow_renames(earlier, files, parts, stored)
            earlier = remove_copies(rows, earlier.with_row_index("position"), files)
            rows = match_rows(rows, earlier, files)
            vanished = select_vanished(rows, earlier)
            rows = match_shifted_rows(rows, earlier, self._paths)
            vanished, rows = vanished.join(rows, "position", "anti"), follow_file_order(rows)
            earlier_ns = earlier["modified_ns"].gather(rows["position"])
            rows = rows.with_columns(pl.min_horizontal("modified_ns", earlier_ns.alias("earlier")))
            merged = pl.concat([rows, vanished], how="diagonal")
            merged = merged.sort("modified_ns", "position", "row", nulls_last=True)
            self._rows, rows = merged.select(_COLUMNS), merged.drop_nulls("row")
        return None if rows["row"].is_sorted() else rows["row"].arg_sort().cast(int).to_numpy()

    def save_rows(self, snapshot: int) -> None:
        """Store the result of `append_rows` or `order_rows`, before `snapshot` is published."""
        if self._rows is None:
            return
        if not self._is_append:
            self._write_base(self._rows)
        elif base := _read_arrays(self._path, ("generation",)):
            name = f"{self._table}-{base['generation']}-{snapshot:010}.npz"
            _write_arrays(self._directory / name, self._export_rows(self._rows))
        else:
            self._path.unlink(missing_ok=True)  # The next ingest reads the whole table.

    def delete_rows(self) -> None:
        """Delete the history of a table that no longer has rows that replace each other."""
        self._delete_files(f"{self._table}*")

    def delete_expired_rows(self) -> None:
        """Delete the vanished rows once they no longer apply, since their ids may be erased."""
        marker = self._marker_path
        is_due = marker.exists() and marker.stat().st_mtime < time.time() - REWRITE_SECONDS
        if is_due and (rows := self._load_rows()) is not None:
            self._write_base(rows)
        elif is_due:
            self.delete_rows()

    def _write_base(self, rows: pl.DataFrame) -> None:
        """Replace all of the table's files with a new generation that has `rows`."""
        create_directory(self._directory, 0o700)
        arrays = self._export_rows(rows)
        files = rows.group_by("path_hash").agg(is_empty=pl.col("vanished_at").min() > 0)
        arrays["has_vanished_file"] = np.array(files["is_empty"].any())
        if has_vanished_rows := arrays["vanished_at"].any():
            self._marker_path.touch()
        _write_arrays(self._path, arrays | {"generation": np.array(secrets.token_hex(8))})
        self._delete_files(f"{self._table}-*")
        if not has_vanished_rows:
            self._marker_path.unlink(missing_ok=True)

    def _export_rows(self, rows: pl.DataFrame) -> dict[str, NDArray[Any]]:
        paths = np.array([self._paths[each] for each in rows["path_hash"].unique()], np.str_)
        return {name: rows[name].to_numpy() for name in _COLUMNS} | {"paths": paths}

    def _delete_files(self, pattern: str) -> None:
        for path in (*self._directory.glob(pattern), *self._directory.glob(".*.tmp")):
            path.unlink()

    def _list_rows(
        self, kept: Sequence[IngestedPart], added: Sequence[IngestedPart]
    ) -> pl.DataFrame:
        # The files of several locations are not in the order of their times.
        times = np.maximum.accumulate([part.modified_ns for part in (*kept, *added)])[len(kept) :]
        hashes = np.array([_hash_text(part.path) for part in added], np.uint64)
        self._paths |= {_hash_text(part.path): part.path for part in added}
        counts = [part.row_count for part in added]
        return pl.concat(self._batches).with_columns(
            path_hash=hashes.repeat(counts),
            modified_ns=times.repeat(counts),
            vanished_at=pl.lit(0, pl.UInt32),
            is_moved=False,
        )

    def _load_rows(self) -> pl.DataFrame | None:
        """Return the saved rows in order, or None if there are none or a file is damaged."""
        names = (*_COLUMNS, "paths")
        if not self.exists() or not (base := _read_arrays(self._path, (*names, "generation"))):
            return None
        paths = sorted(self._directory.glob(f"{self._table}-{base.pop('generation')}-*.npz"))
        groups = [base, *(_read_arrays(path, names) for path in paths)]
        if not all(groups):
            return None
        self._paths |= {
            _hash_text(path): path for each in groups for path in each.pop("paths").tolist()
        }
        is_expired = pl.col("vanished_at").is_between(1, time.time() - REWRITE_SECONDS)
        return pl.concat(map(pl.DataFrame, groups)).filter(~is_expired)


def _resolve_hashes(earlier: pl.DataFrame, aliases: pl.DataFrame) -> pl.DataFrame:
    """Return `earlier` with the present hashes of each row that has an `earlier_hash`."""
    earlier = earlier.with_columns(earlier_hash="row_hash")
    return earlier.update(aliases.unique("earlier_hash"), on="earlier_hash").drop("earlier_hash")


def _hash_rows(batch: LabelBatch) -> UInt64Array:
    """Return a hash of each row's id and values, which does not depend on the columns' order."""
    times = np.nan_to_num(batch.get_label_times(), nan=np.inf)
    hashes = mix_codes(mix_codes(batch.keys ^ times.view(np.uint64)) + batch.labels.view(np.uint16))
    if isinstance(batch, AccountBatch):
        for name, values in zip(batch.feature_names, batch.features.T, strict=True):
            words = np.where(np.isnan(values), np.float32(np.inf), values).view(np.uint32)
            hashes += words * np.uint64(_hash_text(name) | 1)
    return hashes


def _hash_text(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode(errors="surrogateescape"))


def _read_arrays(path: Path, names: Sequence[str]) -> dict[str, NDArray[Any]]:
    """Return the arrays `names`, or warn and return none if the file is missing or damaged."""
    # An error of the file system may be transient, so it must not count as damage.
    content = io.BytesIO(path.read_bytes() if path.exists() else b"")
    try:
        archive = np.load(content)
        if (version := int(archive["format_version"])) != FORMAT_VERSION:
            raise ValueError(f"format version is {version}, expected {FORMAT_VERSION}")
        return {name: archive[name] for name in names}
    except MemoryError:
        raise
    except Exception as error:  # Damaged ZIP and NPY headers raise many types.
        logger.warning("%s is damaged, so modification times order the rows: %s", path, error)
        return {}


def _write_arrays(path: Path, arrays: Mapping[str, Any]) -> None:
    with replace_atomically(path) as temporary_path, temporary_path.open("wb") as file:
        np.savez(file, format_version=FORMAT_VERSION, **arrays)
