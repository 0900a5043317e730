"""Lists the files of a Delta table's current version, with their deleted rows and column names."""

import math
import os
import re
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from operator import attrgetter, itemgetter
from typing import Any, NamedTuple
from urllib.parse import unquote

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet
from msgspec.structs import replace

from fedspectra.protocol.errors import InputError
from fedspectra.tables.parts import Part, Partition, Projection
from fedspectra.tables.sources.directories import Directory, RefusedPart
from fedspectra.tables.urls import normalize_file_uri

_COMMIT_NAME = re.compile(r"\d{20}\.json")
_CHECKPOINT_NAME = re.compile(r"\d{20}\.checkpoint\.parquet")
_TOMBSTONE_RETENTION_SECONDS = 6 * 86_400
"""A day less than Delta's default, because the times come from several clocks."""
_REQUEST_THREAD_COUNT = 16
_MISSING_FILE = (
    "the Delta table's log lists this file, but it is missing. Copy the whole table again, or "
    "repair the log with FSCK REPAIR TABLE."
)


class _DataFile(NamedTuple):
    path: str
    """Relative to the table, or else an absolute path or a URL."""
    size: int
    logged_at: int
    """Its `modificationTime` in the log, in Unix milliseconds."""
    columns: Partition
    projection: Projection | None
    has_default_retention: bool
    """Whether the table keeps its tombstones for `_TOMBSTONE_RETENTION_SECONDS`."""


class _Origin(NamedTuple):
    """The fields of a `Part` that depend on the commit that added it."""

    sequence: int
    is_rewrite: bool = False
    is_compaction: bool = False


class _FileAction(msgspec.Struct, rename="camel"):
    path: str
    modification_time: int = 0
    data_change: bool = True


class _Action(msgspec.Struct):
    add: _FileAction | None = None
    remove: _FileAction | None = None


def list_delta_parts(
    directory: Directory, log: Directory, partition: Partition, subpath: str = ""
) -> list[Part]:
    """Return the files in `directory`, oldest first, with their columns after those of `partition`.

    `log` is the table's `_delta_log`. `directory` is at `subpath` in the table, such as
    "year=2026/", which names values of the first partition columns.
    """
    depth, log_files = subpath.count("/"), log.list_entries().files
    logs = frozenset(log_files.values())
    data_files = _read_snapshot(directory.list_ancestors()[depth].name, logs)
    commits = _read_commits(logs)
    parts = []
    for file in data_files:
        if not file.path.startswith(subpath):
            continue
        is_absolute = file.path.startswith("/") or "://" in file.path
        name = file.path if is_absolute else f"{directory.name}/{file.path.removeprefix(subpath)}"
        if (part := directory.describe_file(name, file.size)).size < 0:
            part = RefusedPart(part.name, file.size, part.revision, message=_MISSING_FILE)
        if (origin := commits.get(file.path)) is None:  # Its commit has been cleaned up.
            is_append = file.has_default_retention and file.logged_at > _find_append_start(logs)
            origin = _Origin(file.logged_at, is_rewrite=not is_append)
        part = replace(part, partition=partition + file.columns[depth:], **origin._asdict())
        parts.append(part.with_projection(file.projection))
    return parts


@lru_cache(maxsize=8)
def _read_snapshot(table_name: str, log_files: frozenset[Part]) -> list[_DataFile]:
    """Return the files of the latest version that `log_files` have, oldest first."""
    from deltalake import DeltaTable  # The import takes 0.1 s, and few tables need it.
    from deltalake.exceptions import DeltaError
    from deltalake.schema import PrimitiveType

    names = (part.name.rpartition("/")[2] for part in log_files)
    version = max((int(name[:20]) for name in names if _COMMIT_NAME.fullmatch(name)), default=None)
    has_plain_endpoint = os.environ.get("AWS_ENDPOINT_URL", "").startswith("http://")
    try:
        table = DeltaTable(
            table_name, version, {"allow_http": "true"} if has_plain_endpoint else None
        )
        metadata, actions = table.metadata(), pa.table(table.get_add_actions())
        has_vectors = "deletion_vector" in actions.column_names
        deleted_rows = _read_deleted_rows(table) if has_vectors else {}
        # A nested column can be neither a role nor a feature.
        fields = [field for field in table.schema().fields if isinstance(field.type, PrimitiveType)]
    except (DeltaError, pa.ArrowException) as error:
        raise InputError(
            f"{table_name}: invalid Delta table ({error}). Export it again."
        ) from error
    fields = [field for field in fields if field.name not in metadata.partition_columns]
    mapping = None
    if (mode := metadata.configuration.get("delta.columnMapping.mode", "none").lower()) != "none":
        key = f"delta.columnMapping.{'id' if mode == 'id' else 'physicalName'}"
        mapping = tuple((field.metadata.get(key, field.name), field.name) for field in fields)
    # A column that was added after a file was written is null in that file.
    null_columns = tuple((field.name, None) for field in fields)
    files = []
    actions = actions.drop_columns([*{"min", "max", "null_count"} & {*actions.column_names}])
    for action in sorted(actions.to_pylist(), key=itemgetter("modification_time", "path")):
        path, rows = _decode_path(action["path"]), b""
        if action.get("deletion_vector"):
            rows = deleted_rows[path if path in deleted_rows else f"{table_name}/{path}"]
        values = ((name, action["partition"][name]) for name in metadata.partition_columns)
        columns = tuple((name, None if value is None else str(value)) for name, value in values)
        projection = Projection(mapping, rows) if mapping or rows else None
        files.append(
            _DataFile(
                path,
                action["size_bytes"],
                action["modification_time"],
                columns + null_columns,
                projection,
                "delta.deletedFileRetentionDuration" not in metadata.configuration,
            )
        )
    return files


def _read_deleted_rows(table: Any) -> dict[str, bytes]:
    """Return `Projection.deleted_rows` by the absolute path or URL of each file that has any."""
    return {
        _decode_path(uri.as_py()): np.flatnonzero(~mask.values.to_numpy(False)).tobytes()
        for batch in map(pa.record_batch, table.deletion_vectors())
        for uri, mask in zip(batch["filepath"], batch["selection_vector"], strict=True)
    }


@lru_cache(maxsize=8)
def _read_commits(log_files: frozenset[Part]) -> dict[str, _Origin]:
    """Return the origin of each path that one of `log_files` adds.

    DELETE, UPDATE, MERGE and OPTIMIZE remove files in the commit that adds their replacements. The
    removal of all files that the log shows counts as part of the next commit that adds any.
    """
    commits = sorted(
        (p for p in log_files if _COMMIT_NAME.fullmatch(p.relative_name)), key=attrgetter("name")
    )
    positions: dict[str, _Origin] = {}
    sequence, live_paths, is_emptied = 0, set[str](), False
    with ThreadPoolExecutor(_REQUEST_THREAD_COUNT) as pool:
        map_commits = pool.map if commits and commits[0].is_remote else map
        for added, removed_paths in map_commits(_read_commit, commits):
            is_rewrite = is_emptied or bool(removed_paths)
            live_paths -= removed_paths
            live_paths.update(added)
            is_emptied = is_rewrite and not live_paths
            # Unlike the version, the logged time of a file outlasts the cleanup of its commit.
            sequence = max([sequence + 1, *(each.modification_time for each in added.values())])
            # A deletion vector adds a file again, which keeps its first commit.
            for path, action in added.items():
                positions.setdefault(path, _Origin(sequence, is_rewrite, not action.data_change))
    return positions


@lru_cache(maxsize=8)
def _find_append_start(log_files: frozenset[Part]) -> float:
    """Return the Unix milliseconds since which all cleaned-up commits were appends, or infinity.

    A checkpoint does not say how a file was added, but it has a tombstone for each recently
    removed one.
    """
    files = {part.relative_name: part for part in log_files}
    first = min((int(name[:20]) for name in files if _COMMIT_NAME.fullmatch(name)), default=None)
    names = [name for name in files if _CHECKPOINT_NAME.fullmatch(name)]
    if first is None or not (names := [name for name in names if int(name[:20]) >= first - 1]):
        return math.inf
    checkpoint = files[min(names)]
    try:
        file = pyarrow.parquet.ParquetFile(checkpoint.open())
        actions = file.read(["remove.path", "sidecar.path"], use_threads=False).flatten()
    except pa.ArrowInvalid:
        return math.inf
    if "remove.path" not in actions.column_names or any(
        column.null_count < len(column) for column in actions.columns
    ):
        return math.inf
    return 1000 * (checkpoint.read_write_time() - _TOMBSTONE_RETENTION_SECONDS)


@lru_cache(maxsize=1 << 16)
def _read_commit(commit: Part) -> tuple[dict[str, _FileAction], set[str]]:
    """Return the files that `commit` adds by their paths, and the paths that it removes."""
    try:
        actions = msgspec.json.Decoder(_Action).decode_lines(commit.open().read())
    except msgspec.DecodeError as error:
        raise InputError(f"{commit.name}: invalid Delta log ({error}). Copy it again.") from error
    added = {_decode_path(each.add.path): each.add for each in actions if each.add}
    return added, {_decode_path(each.remove.path) for each in actions if each.remove}


def _decode_path(uri: str) -> str:
    return unquote(normalize_file_uri(uri))
