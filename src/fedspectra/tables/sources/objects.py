"""A table in an S3-compatible object store."""

import math
import os
import threading
import time
from collections import OrderedDict
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import lru_cache

import pyarrow as pa
from pyarrow import dataset, fs

from fedspectra.protocol.errors import IncompleteFileError, InputError
from fedspectra.tables.parts import Listing, Part, RequestError
from fedspectra.tables.source import TableOptions
from fedspectra.tables.sources.directories import Directory, Entries
from fedspectra.tables.sources.selection import list_directory
from fedspectra.tables.urls import Url

_SCHEME = "s3://"
_TIMEOUT = 10.0
_MAX_DOWNLOADED_BYTES = 1 << 25
"""A smaller object is fetched with one request, and a larger one in ranges."""
_MAX_CACHED_BYTES = 3 << 26
_DOWNLOAD_THREAD_COUNT = 16
_LOGGED_REVISION = "logged"


class ObjectSource:
    """The object at `url`, or the part files below that prefix."""

    def __init__(self, url: Url, options: TableOptions) -> None:
        if "?" in url.remainder or {*":@"} & {*url.remainder.partition("/")[0]}:
            raise InputError(
                f"{url}: an s3:// URL takes no credentials and no parameters. Set "
                "AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION or AWS_ENDPOINT_URL."
            )
        self._name, self._options = _SCHEME + url.remainder.rstrip("/"), options

    def list_parts(self) -> Listing:
        try:
            if (info := _stat_object(self._name)).is_file:
                return Listing([_describe_object(info)])
            return list_directory(ObjectDirectory(self._name), self._options)
        except FileNotFoundError as error:
            raise InputError(f"{self._name}: no object has this prefix. Check the URL.") from error
        except (OSError, pa.ArrowException) as error:
            raise InputError(f"{self._name}: cannot list the objects ({error}).") from error


class ObjectDirectory:
    """The `Directory` at the URL `name`. `entries` are given if a parent's listing had them."""

    def __init__(self, name: str, entries: Entries | None = None) -> None:
        self.name, self._entries = name, entries

    def list_entries(self, limit: int | None = None) -> Entries:
        if self._entries is None:
            path, root = (
                self.name.removeprefix(_SCHEME),
                ObjectDirectory(self.name, Entries({}, {})),
            )
            for info in _get_file_system().get_file_info(fs.FileSelector(path, recursive=True)):
                if info.is_file:
                    _add_file(root, info.path[len(path) + 1 :], _describe_object(info))
            self._entries = root.list_entries()
        return self._entries

    def find_directory(self, name: str) -> Directory | None:
        if self._entries is not None:
            return self._entries.directories.get(name)
        is_directory = _stat_object(f"{self.name}/{name}").type == fs.FileType.Directory
        return ObjectDirectory(f"{self.name}/{name}") if is_directory else None

    def list_ancestors(self) -> list[Directory]:
        depths = range(1, self.name.removeprefix(_SCHEME).count("/") + 1)
        return [self, *(ObjectDirectory(self.name.rsplit("/", depth)[0]) for depth in depths)]

    def describe_file(self, name: str, size: int) -> Part:
        return ObjectPart(name, size, _LOGGED_REVISION)

    def get_write_time(self, part: Part) -> int:
        return int(part.revision.rpartition(":")[2])


class ObjectPart(Part, frozen=True):
    """An object, whose revision is its size and time, or `_LOGGED_REVISION` if it is immutable."""

    @property
    def is_remote(self) -> bool:
        return True

    def read_write_time(self) -> float:
        revision = self.revision.partition("+")[0]
        if revision == _LOGGED_REVISION:
            return float((_stat_object(self.name).mtime_ns or math.inf) / 1e9)
        return float(revision.rpartition(":")[2])

    def open(self) -> pa.NativeFile:
        if self.size > _MAX_DOWNLOADED_BYTES:
            return self._open_object()
        try:
            return pa.BufferReader(_downloads.start_download(self).result())
        except (OSError, InputError):
            _downloads.discard_download(self)
            raise

    def exists(self) -> bool:
        try:
            return bool(_stat_object(self.name).is_file)
        except OSError:
            return True

    def check_unchanged(self) -> None:
        if self.size > _MAX_DOWNLOADED_BYTES:  # A download has its own check.
            self._check_revision()

    def advise_cache(self, *, is_needed: bool) -> None:
        if not is_needed:
            _downloads.discard_download(self)
        elif self.size <= _MAX_DOWNLOADED_BYTES:
            _downloads.start_download(self)

    def download_content(self) -> pa.Buffer:
        """Return the bytes of this revision."""
        content = self._open_object().read_buffer()
        self._check_revision()
        return content

    def _open_object(self) -> pa.NativeFile:
        if not self.revision.startswith(_LOGGED_REVISION):
            # A replacement of the same size within the same second would have the same revision.
            remaining_seconds = int(self.revision.rpartition(":")[2]) + 1 - time.time()
            time.sleep(min(max(remaining_seconds, 0), 1))
        with self._translate_errors():
            # With the size, opening needs no HEAD request. A fragment opens any format's bytes.
            path, parquet = self.name.removeprefix(_SCHEME), dataset.ParquetFileFormat()
            return parquet.make_fragment(path, _get_file_system(), file_size=self.size).open()

    def _check_revision(self) -> None:
        with self._translate_errors():
            info = _stat_object(self.name)
            if not info.is_file:
                raise FileNotFoundError("the object is missing")
        if not self.revision.startswith((_LOGGED_REVISION, _describe_object(info).revision)):
            raise IncompleteFileError(f"{self.name}: the object was replaced while it was read.")

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            error_type = InputError if isinstance(error, FileNotFoundError) else RequestError
            raise error_type(f"{self.name}: cannot read the object ({error}).") from error


class _DownloadCache:
    """The most recently requested small objects, because a reader opens a part several times."""

    def __init__(self) -> None:
        self._downloads: OrderedDict[ObjectPart, Future[pa.Buffer]] = OrderedDict()
        self._byte_count = 0
        self._lock = threading.Lock()
        self._pool = ThreadPoolExecutor(_DOWNLOAD_THREAD_COUNT, "download")

    def start_download(self, part: ObjectPart) -> Future[pa.Buffer]:
        with self._lock:
            if part not in self._downloads:
                self._downloads[part] = self._pool.submit(part.download_content)
                self._byte_count += part.size
            self._downloads.move_to_end(part)
            while self._byte_count > _MAX_CACHED_BYTES:
                self._byte_count -= self._downloads.popitem(last=False)[0].size
            return self._downloads[part]

    def discard_download(self, part: ObjectPart) -> None:
        with self._lock:
            if self._downloads.pop(part, None):
                self._byte_count -= part.size


_downloads = _DownloadCache()


def _add_file(directory: Directory, relative_name: str, part: Part) -> None:
    *directory_names, file_name = relative_name.split("/")
    for name in directory_names:
        children = directory.list_entries().directories
        if name not in children:
            children[name] = ObjectDirectory(f"{directory.name}/{name}", Entries({}, {}))
        directory = children[name]
    directory.list_entries().files[file_name] = part


def _describe_object(info: fs.FileInfo) -> ObjectPart:
    # A listing can have milliseconds, but the reply to a HEAD request has whole seconds.
    revision = f"{info.size}:{info.mtime_ns // 10**9}"
    return ObjectPart(_SCHEME + info.path, info.size, revision, relative_name=info.base_name)


def _stat_object(name: str) -> fs.FileInfo:
    return _get_file_system().get_file_info(name.removeprefix(_SCHEME))


def _get_file_system() -> fs.FileSystem:
    return _connect(os.environ.get("AWS_ENDPOINT_URL"))


@lru_cache(maxsize=1)
def _connect(endpoint: str | None) -> fs.FileSystem:
    return fs.S3FileSystem(
        endpoint_override=endpoint, connect_timeout=_TIMEOUT, request_timeout=_TIMEOUT
    )
