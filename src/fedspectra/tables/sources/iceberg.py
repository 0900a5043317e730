"""An Iceberg table, whose current snapshot comes from its catalog."""

import threading
from bisect import bisect_left
from concurrent.futures import Future, wait
from functools import lru_cache
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestEntry, ManifestFile
from pyiceberg.table import Table
from pyiceberg.table.snapshots import Operation, ancestors_of
from pyiceberg.transforms import IdentityTransform
from pyiceberg.utils.config import Config

from fedspectra.protocol.errors import InputError
from fedspectra.tables.parts import Listing, Part, Projection
from fedspectra.tables.sources.files import stat_part
from fedspectra.tables.sources.objects import ObjectDirectory
from fedspectra.tables.urls import Url, list_secrets, normalize_file_uri

_CATALOG_TIMEOUT = 30.0
_MAX_COMMIT_TIME = 1 << 44  # In Unix milliseconds.


class _DataFile(NamedTuple):
    path: str
    size: int
    sequence: int
    snapshot_id: int | None
    partition_values: dict[int, str]
    """Those of its identity partitions, by field id."""


_manifests: dict[Url, dict[str, list[_DataFile]]] = {}
"""The files of each manifest in a table's latest listing. A manifest is immutable."""


class IcebergSource:
    """`url` is iceberg://CATALOG/NAMESPACE.TABLE, with catalog properties as parameters."""

    def __init__(self, url: Url) -> None:
        address, self._properties = url.split_query()
        self._url = url
        self._catalog_name, _, self._table_name = address.partition("/")
        if "@" in address or "." not in self._table_name:
            raise InputError(f"{url}: invalid URL. Write iceberg://CATALOG/NAMESPACE.TABLE.")

    def list_parts(self) -> Listing:
        try:
            table = self._load_table()
            files = self._list_files(table)
        except InputError:
            raise
        except Exception as error:  # Each kind of catalog raises the errors of its own client.
            cause = self._url.redact_text(
                str(error).strip(), secrets=self._list_configured_secrets()
            )
            cause = cause.partition("\n")[0]
            raise InputError(
                f"{self._url}: cannot read the table ({type(error).__name__}: {cause})."
            ) from None
        # A nested column can be neither a role nor a feature.
        fields = [field for field in table.schema().fields if field.field_type.is_primitive]
        is_mapped_by_name = self._is_mapped_by_name(table)
        projection = Projection(
            tuple((each.name if is_mapped_by_name else each.field_id, each.name) for each in fields)
        )
        defaults = {
            f.field_id: str(f.initial_default) for f in fields if f.initial_default is not None
        }
        operations = {
            snapshot.snapshot_id: snapshot.summary.operation
            for snapshot in table.snapshots()
            if snapshot.summary is not None
        }
        append_ids, parts = _find_appends(table), []
        for file, sequence in zip(files, _compute_sequences(table, files), strict=True):
            # Only an imported file can lack the columns of its partition.
            values = defaults | file.partition_values if is_mapped_by_name else defaults
            operation = None if file.snapshot_id is None else operations.get(file.snapshot_id)
            part = replace(
                self._describe_file(file),
                partition=tuple((field.name, values.get(field.field_id)) for field in fields),
                relative_name=file.path.rpartition("/")[2],
                sequence=sequence,
                is_rewrite=file.snapshot_id not in append_ids,
                is_compaction=operation == Operation.REPLACE,
            )
            parts.append(part.with_projection(projection))
        return Listing(parts)

    def _load_table(self) -> Table:
        """Ask the catalog on a thread that can be abandoned, as PyIceberg sets no timeout."""
        result: Future[Table] = Future()

        def load_table() -> None:
            try:
                catalog = _open_catalog(self._catalog_name, **self._properties)
                result.set_result(catalog.load_table(self._table_name))
            except BaseException as error:
                result.set_exception(error)

        threading.Thread(target=load_table, name="catalog", daemon=True).start()
        if not wait([result], _CATALOG_TIMEOUT).done:
            _open_catalog.cache_clear()  # The next attempt gets new connections.
            raise TimeoutError(f"the catalog has not answered for {_CATALOG_TIMEOUT:g} s")
        return result.result()

    def _list_configured_secrets(self) -> list[str]:
        """Return the secrets among the catalog's properties in PyIceberg's file and variables."""
        try:
            return list_secrets(Config().get_catalog_config(self._catalog_name) or {})
        except Exception:  # `load_catalog` has then not read them either.
            return []

    def _list_files(self, table: Table) -> list[_DataFile]:
        """Return the files of the current snapshot of `table`, oldest first."""
        snapshot, known = table.current_snapshot(), _manifests.get(self._url, {})
        _manifests[self._url] = manifests = {
            each.manifest_path: known.get(each.manifest_path) or self._read_manifest(table, each)
            for each in (snapshot.manifests(table.io) if snapshot else ())
        }
        files = (file for files in manifests.values() for file in files)
        return sorted(files, key=attrgetter("sequence", "path"))

    def _read_manifest(self, table: Table, manifest: ManifestFile) -> list[_DataFile]:
        types = {field.field_id: field.field_type for field in table.schema().fields}
        identities = [
            (index, field)
            for index, field in enumerate(table.specs()[manifest.partition_spec_id].fields)
            if isinstance(field.transform, IdentityTransform) and field.source_id in types
        ]
        files = []
        for entry in manifest.fetch_manifest_entry(table.io):
            self._check_entry(entry)
            file = entry.data_file
            values = {
                field.source_id: field.transform.to_human_string(types[field.source_id], value)
                for index, field in identities
                if (value := file.partition[index]) is not None
            }
            path, sequence = normalize_file_uri(file.file_path), entry.sequence_number or 0
            files.append(
                _DataFile(path, file.file_size_in_bytes, sequence, entry.snapshot_id, values)
            )
        return files

    def _check_entry(self, entry: ManifestEntry) -> None:
        if entry.data_file.content != DataFileContent.DATA:
            raise InputError(
                f"{self._url}: the table has delete files. Set write.delete.mode, "
                "write.update.mode and write.merge.mode to copy-on-write, and rewrite its files."
            )
        if entry.data_file.file_format != FileFormat.PARQUET:
            raise InputError(
                f"{self._url}: {entry.data_file.file_path} is not a Parquet file. Set "
                "write.format.default to parquet, and rewrite the table's files."
            )

    def _is_mapped_by_name(self, table: Table) -> bool:
        """Return whether `table` can have imported files, which lack field ids."""
        if table.name_mapping() is None:
            return False
        pairs = {(f.field_id, f.name) for schema in table.schemas().values() for f in schema.fields}
        if any(len({*column}) < len(pairs) for column in zip(*pairs, strict=True)):
            raise InputError(
                f"{self._url}: the table has imported files and a renamed or replaced column. "
                "Rewrite its files, and remove the property schema.name-mapping.default."
            )
        return True

    def _describe_file(self, file: _DataFile) -> Part:
        if file.path.startswith("s3://"):
            return ObjectDirectory(file.path).describe_file(file.path, file.size)
        if (part := stat_part(file.path)).size < 0:
            raise InputError(f"{self._url}: {file.path} is missing, or neither local nor in S3.")
        return part


def _compute_sequences(table: Table, files: list[_DataFile]) -> list[int]:
    """Return a number for each of `files` that ascends with its commit.

    Format version 1 has the sequence number 0 for all, so its files get their snapshot's time,
    unless that has expired. Those from after an upgrade of the format follow them.
    """
    if all(file.sequence for file in files):
        return [file.sequence for file in files]
    times, time_ms = dict[int | None, int](), 0
    for snapshot in reversed([*ancestors_of(table.current_snapshot(), table.metadata)]):
        times[snapshot.snapshot_id] = time_ms = max(time_ms + 1, snapshot.timestamp_ms)
    return [
        _MAX_COMMIT_TIME + file.sequence if file.sequence else times.get(file.snapshot_id, 0)
        for file in files
    ]


def _find_appends(table: Table) -> set[int]:
    """Return the ids of the snapshots whose transactions are known to have removed no rows.

    PyIceberg overwrites with a deletion and an append in one transaction. Only the metadata log
    shows whether a snapshot was published without its child. The deletion of all rows counts as
    part of the next transaction.
    """
    snapshots = sorted(table.snapshots(), key=attrgetter("sequence_number", "timestamp_ms"))
    by_id = {each.snapshot_id: each for each in snapshots}
    published_times = sorted(each.timestamp_ms for each in table.metadata.metadata_log)
    append_ids: set[int] = set()
    for snapshot in snapshots:
        if not snapshot.summary or snapshot.summary.operation != Operation.APPEND:
            continue
        if parent := by_id.get(snapshot.parent_snapshot_id or 0):
            start, stop = (bisect_left(published_times, s.timestamp_ms) for s in (parent, snapshot))
            is_append = start < stop or parent.snapshot_id in append_ids
            if not start and parent.summary:  # The log may have lost the parent's entry.
                is_append |= parent.summary.operation in (Operation.APPEND, Operation.REPLACE)
            if parent.summary and parent.summary["deleted-records"]:
                is_append &= parent.summary["total-records"] != "0"
        else:  # A parent that has expired may have been a deletion.
            is_append = not snapshot.parent_snapshot_id and (snapshot.sequence_number or 0) <= 1
        if is_append:
            append_ids.add(snapshot.snapshot_id)
    return append_ids


@lru_cache(maxsize=8)
def _open_catalog(name: str, /, **properties: str) -> Catalog:
    return load_catalog(name, **properties)
