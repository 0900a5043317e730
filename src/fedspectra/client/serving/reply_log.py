"""The file `serving.log_file`, to which all workers append, and from which an erasure deletes.

A writer holds a shared lock. An erasure replaces the file, under an exclusive one.
"""

import fcntl
import os
import re
import shutil
import stat
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import IO

import msgspec
import numpy as np
import polars as pl

from fedspectra.arrays import UInt64Array
from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.client.serving.schema import qualify_endpoint
from fedspectra.protocol.errors import InputError
from fedspectra.system.files import sync_directory
from fedspectra.tables import TableOptions
from fedspectra.tables.erasures import Erasure, list_erasure_times
from fedspectra.tables.keys import compute_node_keys

_ID = re.compile(rb'"(src|dst|account_id|src_bank|dst_bank)":("(?:[^"\\]|\\.)*"|-?\d+)')
"""It also finds the ids in a line that a crash has cut short."""
_BATCH_BYTES = 1 << 24


def append_line(path: Path, line: bytes) -> None:
    """Append all of `line` or nothing. Opening `path` each time lets it be rotated."""
    while True:
        with open(path, "ab", buffering=0, opener=partial(os.open, mode=0o600)) as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            if (status := os.fstat(file.fileno())).st_nlink == 0 and stat.S_ISREG(status.st_mode):
                continue  # An erasure has replaced it.
            written_count = 0
            try:
                while written_count < len(line):
                    written_count += file.write(line[written_count:])
            except OSError:
                if written_count and os.fstat(file.fileno()).st_size == file.tell():
                    file.truncate(file.tell() - written_count)
                raise
            return


def erase_logged_accounts(path: Path, erasures: Sequence[Erasure], options: TableOptions) -> None:
    """Delete what was logged about the accounts of `erasures` before their erasure.

    Writers wait only while the last lines are copied. A pipe or a device is left alone.
    """
    if not (path := path.resolve()).is_file():
        return
    copy_lines = partial(_copy_lines, erasures=erasures, options=options)
    prefix = f".{path.name}.erasure-"
    for leftover in path.parent.iterdir():
        if leftover.name.startswith(prefix):
            leftover.unlink()
    with (
        path.open("rb") as source,
        tempfile.NamedTemporaryFile(dir=path.parent, prefix=prefix) as target,
    ):
        is_changed = copy_lines(source, target.file, os.fstat(source.fileno()).st_size)
        fcntl.flock(source, fcntl.LOCK_EX)
        status = os.fstat(source.fileno())
        if not (copy_lines(source, target.file, status.st_size, is_final=True) or is_changed):
            return
        if not os.path.samestat(status, path.stat()) or status.st_size < source.tell():
            raise OSError(f"{path} was rotated during the erasure")
        shutil.copymode(path, target.name)
        with suppress(PermissionError):
            os.chown(target.name, status.st_uid, status.st_gid)
        os.link(target.name, link := f"{target.name}.link")
        Path(link).replace(path)
    sync_directory(path.parent)


def _copy_lines(
    source: IO[bytes],
    target: IO[bytes],
    size: int,
    erasures: Sequence[Erasure],
    options: TableOptions,
    *,
    is_final: bool = False,
) -> bool:
    """Copy about `size` bytes of `source` durably. Return whether `erasures` changed any line."""
    keys, times = list_erasure_times(erasures, is_loose=options.id_matching == "loose")
    is_changed, has_banks = False, bool(options.columns.get("account_bank"))
    while source.tell() < size and (lines := source.readlines(_BATCH_BYTES)):
        if not (is_final or lines[-1].endswith(b"\n")):  # It is still being written.
            size = source.seek(-len(lines.pop()), os.SEEK_CUR)
        line_ids = [_find_ids(line, has_banks=has_banks) for line in lines]
        ids = pl.Series([*{each for found in line_ids for each in found}], dtype=pl.String)
        erased_at: dict[str, float] = {}
        for candidates in _compute_keys(ids, options):
            for index in np.flatnonzero(np.isin(candidates, keys)).tolist():
                erased_at[ids[index]] = times[keys.searchsorted(candidates[index])]
        remaining = [*map(partial(_remove_ids, erased_at=erased_at), lines, line_ids)]
        is_changed |= remaining != lines
        target.writelines(remaining)
    target.flush()
    os.fsync(target.fileno())
    return is_changed


def _find_ids(line: bytes, *, has_banks: bool) -> list[str]:
    """Return the ids in `line`. If `has_banks`, a payment's have their bank codes."""
    fields = []
    for key, text in _ID.findall(line):
        with suppress(ValueError):
            fields.append((key, msgspec.json.decode(text)))
    banks = dict(fields) if has_banks else {}
    return [
        str(qualify_endpoint(value, banks.get(key + b"_bank")))
        for key, value in fields
        if not key.endswith(b"_bank")
    ]


def _compute_keys(ids: pl.Series, options: TableOptions) -> tuple[UInt64Array, UInt64Array]:
    """Return `compute_requested_keys`. An id that `options` now refuse keeps its written key."""
    try:
        return compute_requested_keys(ids, options)
    except InputError:
        written_keys = compute_node_keys(ids.str.strip_chars())
        if len(ids) <= 1:
            return written_keys, written_keys
    halves = ids[: len(ids) // 2], ids[len(ids) // 2 :]
    return written_keys, np.concatenate([_compute_keys(each, options)[1] for each in halves])


def _remove_ids(line: bytes, line_ids: list[str], erased_at: dict[str, float]) -> bytes:
    """Return nothing in place of a line about an erased account, except for its other accounts."""
    if not (ids := erased_at.keys() & line_ids):
        return line
    try:
        entry = msgspec.json.decode(line)
        scored_at = datetime.fromisoformat(entry["reply"]["scored_at"]).timestamp()
    except (ValueError, KeyError, TypeError):
        return b""
    if not (ids := {each for each in ids if not erased_at[each] < scored_at <= time.time()}):
        return line
    scores = [
        each for each in entry["reply"].get("scores", ()) if str(each["account_id"]) not in ids
    ]
    if entry["payment"] or not scores:
        return b""
    entry["reply"]["scores"] = scores
    return msgspec.json.encode(entry) + b"\n"
