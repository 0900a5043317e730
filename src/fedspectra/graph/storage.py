"""Append-only arrays, in memory or in memory-mapped files."""

import mmap
import os
import secrets
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedspectra.graph.layout import ArrayReference
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.files import sync_directory

Arrays = Mapping[ArrayReference, NDArray[Any]]

# A mapping holds a file descriptor, which hundreds of small graphs in one process cannot afford.
_MIN_MAPPED_BYTES = 1 << 20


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
    """One file of raw values per array."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._original_sizes: dict[Path, int] = {}

    def sync_writes(self) -> None:
        """Make everything that was written through this object durable."""
        for path in self._original_sizes:
            with path.open("rb") as file:
                os.fsync(file.fileno())
        sync_directory(self.directory)

    def discard_writes(self) -> None:
        """Free the space of everything that was written through this object."""
        for path, size in self._original_sizes.items():
            if size:
                os.truncate(path, size)
            else:
                path.unlink(missing_ok=True)

    def _write_values(self, array: ArrayReference, values: NDArray[Any]) -> None:
        path = self.directory / array.name
        offset = array.length * values.itemsize
        self._original_sizes.setdefault(path, offset)
        with path.open("r+b" if offset else "wb") as file:
            # Any bytes past the offset are left from an ingest that was killed.
            file.seek(offset)
            file.write(values.data)

    def _read_values(self, array: ArrayReference) -> NDArray[Any]:
        path = self.directory / array.name
        byte_count = array.length * np.dtype(array.dtype).itemsize
        if not path.is_file() or path.stat().st_size < byte_count:
            raise create_damage_error(path, f"is missing or shorter than {byte_count} bytes")
        if byte_count < _MIN_MAPPED_BYTES:
            return np.fromfile(path, array.dtype, array.length)
        # A copy-on-write mapping protects the file and has the same Numba type as an ordinary
        # array. A read-only one would make Numba compile each kernel a second time.
        with path.open("rb") as file:
            mapping = mmap.mmap(file.fileno(), byte_count, access=mmap.ACCESS_COPY)
        return np.frombuffer(mapping, array.dtype)


def create_damage_error(path: Path, problem: str) -> StorageError:
    """Return the error for an unusable file in a subdirectory of a graph store."""
    return StorageError(
        f"{path} {problem}. Delete {path.parent.parent} to rebuild the graph store from the "
        "source files."
    )
