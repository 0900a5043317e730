"""Append-only arrays, in memory or in memory-mapped files."""

import mmap
import os
import secrets
import sys
from abc import ABC, abstractmethod
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedspectra.graph.storage.checksums import CHECKSUM_MODULUS, compute_checksum
from fedspectra.graph.storage.layout import ArrayReference
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.files import sync_directory

Arrays = Mapping[ArrayReference, NDArray[Any]]

# A mapping holds a file descriptor, which hundreds of small graphs in one process cannot afford.
_MIN_MAPPED_BYTES = 1 << 20
_MIN_BACKGROUND_BYTES = 1 << 20
_MAX_PENDING_BYTES = 1 << 27
_MIN_EARLY_SYNC_BYTES = 1 << 25
_WRITER_COUNT = 12


class ArrayStorage(ABC):
    """Creates, extends and loads one-dimensional arrays."""

    def create_array(self, role: str, dtype: DTypeLike) -> ArrayReference:
        """Return a reference to a new, empty array whose name starts with `role`."""
        return ArrayReference(f"{role}-{secrets.token_hex(8)}", np.dtype(dtype).str, 0)

    def save_array(self, role: str, values: NDArray[Any]) -> ArrayReference:
        """Return a reference to a new array that holds `values`."""
        return self.append_values(self.create_array(role, values.dtype), values)

    def append_values(self, array: ArrayReference, values: NDArray[Any]) -> ArrayReference:
        """Return a reference to `array` followed by the flattened `values`."""
        values = np.ascontiguousarray(values, array.dtype).reshape(-1)
        if len(values):
            self._write_values(array, values)
        return ArrayReference(array.name, array.dtype, array.length + len(values))

    def load_array(self, array: ArrayReference) -> NDArray[Any]:
        return self._read_values(array) if array.length else np.empty(0, array.dtype)

    @abstractmethod
    def _write_values(self, array: ArrayReference, values: NDArray[Any]) -> None: ...

    @abstractmethod
    def _read_values(self, array: ArrayReference) -> NDArray[Any]: ...


class MemoryStorage(ArrayStorage):
    """Arrays of one graph that is built in memory, on top of the `inherited` ones."""

    def __init__(self, inherited: Arrays) -> None:
        self._chunks = defaultdict(list, {key.name: [value] for key, value in inherited.items()})

    def _write_values(self, array: ArrayReference, values: NDArray[Any]) -> None:
        self._chunks[array.name].append(np.require(values, requirements="W"))

    def _read_values(self, array: ArrayReference) -> NDArray[Any]:
        chunks = self._chunks[array.name]
        if len(chunks) > 1:
            chunks[:] = [np.concatenate(chunks)]
        return chunks[0][: array.length]


class FileStorage(ArrayStorage):
    """One file of raw values per array.

    Copying into the page cache is the slowest step of an ingest, so large writes run in other
    threads. The caller must not modify values after appending them.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._original_sizes: dict[Path, int] = {}
        self._pool = ThreadPoolExecutor(_WRITER_COUNT, "writer")
        self._writes: deque[tuple[Path, Future[None], int]] = deque()
        self._checksum_terms: list[tuple[str, int]] = []
        self._syncs: dict[Path, Future[None]] = {}

    def sync_writes(self) -> None:
        """Make everything that was written through this object durable."""
        for future in (*(write for _, write, _ in self._writes), *self._syncs.values()):
            future.result()
        list(self._pool.map(_sync_file, self._original_sizes))
        self._pool.shutdown()
        sync_directory(self.directory)

    def extend_checksums(self, checksums: Mapping[str, int]) -> dict[str, int]:
        """Return the arrays' `checksums` with the synced writes of this object added."""
        extended = dict(checksums)
        for name, term in self._checksum_terms:
            extended[name] = (extended.get(name, 0) + term) % CHECKSUM_MODULUS
        return extended

    def discard_writes(self) -> None:
        """Free the space of everything that was written through this object."""
        self._pool.shutdown(cancel_futures=True)
        for path, size in self._original_sizes.items():
            if size:
                os.truncate(path, size)
            else:
                path.unlink(missing_ok=True)

    def _write_values(self, array: ArrayReference, values: NDArray[Any]) -> None:
        path = self.directory / array.name
        offset = array.length * values.itemsize
        self._original_sizes.setdefault(path, offset)

        def write_values() -> None:
            self._checksum_terms.append((array.name, compute_checksum(values, array.length)))
            _write_bytes(path, offset, values.data)

        if values.nbytes < _MIN_BACKGROUND_BYTES:
            write_values()
            return
        while sum(size for _, _, size in self._writes) > _MAX_PENDING_BYTES:
            self._writes.popleft()[1].result()
        write = self._pool.submit(write_values)
        self._writes.append((path, write, values.nbytes))
        # Keep the disk busy from the start, so that the final fsync has little left to do.
        if offset >= _MIN_EARLY_SYNC_BYTES and (
            path not in self._syncs or self._syncs[path].done()
        ):
            if path in self._syncs:
                self._syncs[path].result()
            self._syncs[path] = self._pool.submit(_sync_file, path)

    def _read_values(self, array: ArrayReference) -> NDArray[Any]:
        path = self.directory / array.name
        for written_path, write, _ in self._writes:
            if written_path == path:
                write.result()
        byte_count = array.length * np.dtype(array.dtype).itemsize
        if not path.is_file() or path.stat().st_size < byte_count:
            raise create_damage_error(path, f"is missing or shorter than {byte_count} bytes")
        if byte_count < _MIN_MAPPED_BYTES:
            return np.fromfile(path, array.dtype, array.length)
        # A copy-on-write mapping protects the file and has the same Numba type as an ordinary
        # array. A read-only one would make Numba compile each kernel a second time.
        with path.open("rb") as file:
            mapping = mmap.mmap(file.fileno(), byte_count, access=mmap.ACCESS_COPY)
        if sys.platform == "linux":
            with suppress(OSError):  # The kernel may be built without huge pages.
                mapping.madvise(mmap.MADV_HUGEPAGE)
        return np.frombuffer(mapping, array.dtype)


class ArrayVerifier:
    """Checks stored arrays, and reads each byte only once although snapshots share them."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._prefixes: dict[str, tuple[int, int]] = {}
        """The length and the checksum of the longest verified prefix of each array."""

    def verify_arrays(self, arrays: Arrays, checksums: Mapping[str, int]) -> None:
        """Raise `StorageError` unless each array has its checksum."""
        for array, values in arrays.items():
            length, checksum = self._prefixes.get(array.name, (0, 0))
            if array.length < length:
                continue
            checksum = (checksum + compute_checksum(values[length:], length)) % CHECKSUM_MODULUS
            if checksum != checksums.get(array.name, 0):
                raise create_damage_error(
                    self._directory / array.name, "does not match its checksum"
                )
            self._prefixes[array.name] = (array.length, checksum)

    def accept_arrays(self, arrays: Iterable[ArrayReference], checksums: Mapping[str, int]) -> None:
        """Trust `arrays`, which this process has just written, and forget all others."""
        self._prefixes = {array.name: (array.length, checksums[array.name]) for array in arrays}


def _write_bytes(path: Path, offset: int, content: memoryview) -> None:
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        # Any bytes past the offset are left from an ingest that was killed.
        file.seek(offset)
        file.write(content)


def _sync_file(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())


def create_damage_error(path: Path, problem: str) -> StorageError:
    """Return the error for an unusable file in a subdirectory of a graph store."""
    return StorageError(
        f"{path} {problem}. Delete {path.parent.parent} to rebuild the graph store from the "
        "source files."
    )
