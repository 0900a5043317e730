"""Append-only arrays, in memory or in memory-mapped files."""

import secrets
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import DTypeLike, NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.storage.checksums import CHECKSUM_MODULUS, read_checksum
from fedspectra.graph.storage.layout import ArrayReference
from fedspectra.graph.storage.mappings import FileMappings, map_private_copy
from fedspectra.graph.storage.writer import ArrayWriter
from fedspectra.kernels.threads import get_thread_count
from fedspectra.protocol.errors import StorageError
from fedspectra.system.files import is_media_error, sync_directory

Arrays = Mapping[ArrayReference, NDArray[Any]]

# A process may have only 65,530 mappings, which thousands of small graphs would use up.
_MIN_MAPPED_BYTES = 1 << 20
_SHARED_BLOCK_BYTES = 1 << 21
"""A multiple of every page size."""
_SYNC_THREAD_COUNT = 16


class ArrayStorage(ABC):
    """Creates, extends and loads one-dimensional arrays."""

    def create_array(self, role: str, dtype: DTypeLike) -> ArrayReference:
        """Return a reference to a new, empty array whose name starts with `role`."""
        return ArrayReference(f"{role}-{secrets.token_hex(8)}", np.dtype(dtype).str, 0)

    def save_array(self, role: str, values: NDArray[Any]) -> ArrayReference:
        """Return a reference to a new array that holds `values`."""
        return self.append_values(self.create_array(role, values.dtype), values)

    @contextmanager
    def fill_array(self, role: str, length: int) -> Iterator[tuple[ArrayReference, UInt32Array]]:
        """Yield a new array and its words, all of which the caller writes, in any order."""
        array = self.create_array(role, np.uint32)
        with self._fill_words(array, length) as words:
            yield ArrayReference(array.name, array.dtype, length), words

    def append_values(self, array: ArrayReference, values: NDArray[Any]) -> ArrayReference:
        """Return a reference to `array` followed by the flattened `values`."""
        values = np.ascontiguousarray(values, array.dtype).reshape(-1)
        if len(values):
            self._write_values(array, values)
        return ArrayReference(array.name, array.dtype, array.length + len(values), array.base)

    def load_array(self, array: ArrayReference) -> NDArray[Any]:
        return self._read_values(array) if array.length else np.empty(0, array.dtype)

    def load_private_copy(self, array: ArrayReference) -> NDArray[Any]:
        """Return the values of `array`, which the caller may modify without storing them."""
        return self.load_array(array).copy()

    def fork_array(self, role: str, array: ArrayReference, length: int) -> ArrayReference:
        """Return a reference to a new array that holds the first `length` values of `array`."""
        return self.save_array(role, self.load_array(array)[:length])

    @abstractmethod
    def _fill_words(
        self, array: ArrayReference, length: int
    ) -> AbstractContextManager[UInt32Array]: ...

    @abstractmethod
    def _write_values(self, array: ArrayReference, values: NDArray[Any]) -> None: ...

    @abstractmethod
    def _read_values(self, array: ArrayReference) -> NDArray[Any]: ...


class MemoryStorage(ArrayStorage):
    """Arrays of one graph that is built in memory, on top of the `inherited` ones."""

    def __init__(self, inherited: Arrays) -> None:
        self._chunks = defaultdict(list, {key.name: [value] for key, value in inherited.items()})

    def _fill_words(
        self, array: ArrayReference, length: int
    ) -> AbstractContextManager[UInt32Array]:
        self._chunks[array.name].append(words := np.empty(length, np.uint32))
        return nullcontext(words)

    def _write_values(self, array: ArrayReference, values: NDArray[Any]) -> None:
        self._chunks[array.name].append(np.require(values, requirements="W"))

    def _read_values(self, array: ArrayReference) -> NDArray[Any]:
        chunks = self._chunks[array.name]
        if len(chunks) > 1:
            chunks[:] = [np.concatenate(chunks)]
        return chunks[0][: array.length]


class FileStorage(ArrayStorage):
    """One file of raw values per array. The caller must not modify values after appending them."""

    def __init__(self, directory: Path, mappings: FileMappings) -> None:
        self.directory = directory
        self._mappings = mappings
        self.pool = ThreadPoolExecutor(get_thread_count(), "ingest")
        """Runs the writes. The readers share it, as more threads than cores wait for the GIL."""
        self._sync_pool = ThreadPoolExecutor(_SYNC_THREAD_COUNT, "sync")
        self._writers: dict[str, ArrayWriter] = {}
        self._forks: dict[str, tuple[str, int]] = {}
        """For each forked array, its original and the checksum of that one's unshared values."""

    def load_private_copy(self, array: ArrayReference) -> NDArray[Any]:
        """Only the pages that the caller modifies are copied."""
        values = self.load_array(array)
        if values.nbytes < _MIN_MAPPED_BYTES:
            return values
        return map_private_copy(self.directory / array.name, values.nbytes).view(array.dtype)

    def fork_array(self, role: str, array: ArrayReference, length: int) -> ArrayReference:
        """Whole blocks are shared with one earlier file, so that at most one has unused values."""
        values, fork = self.load_array(array), self.create_array(role, array.dtype)
        base, block_length = array.base or array, _SHARED_BLOCK_BYTES // values.itemsize
        shared_length = min(base.length, max(length - 1, 0)) // block_length * block_length
        self._forks[fork.name] = array.name, read_checksum(values, shared_length)
        if shared_length:
            fork = replace(fork, length=shared_length, base=replace(base, length=shared_length))
        return self.append_values(fork, values[shared_length:length])

    def start_sync(self) -> None:
        """Start making durable what has been written, so that `sync_writes` has less to do."""
        for writer in self._writers.values():
            writer.start_sync()

    def sync_writes(self) -> None:
        """Make everything that was written through this object durable."""
        self.start_sync()
        sync_directory(self.directory)
        for writer in self._writers.values():
            writer.finish_sync()

    def close_files(self, *, discard: bool) -> None:
        """End the writes. With `discard`, free the space of everything that was written."""
        self.pool.shutdown(cancel_futures=True)
        self._sync_pool.shutdown()
        with ExitStack() as stack:
            for writer in self._writers.values():
                stack.callback(writer.close_file)
                if discard:
                    stack.callback(writer.discard_values)

    def extend_checksums(self, checksums: Mapping[str, int]) -> dict[str, int]:
        """Return the arrays' `checksums` with the synced writes of this object added."""
        extended = dict(checksums)
        for name, (original, unshared_checksum) in self._forks.items():
            extended[name] = (checksums[original] - unshared_checksum) % CHECKSUM_MODULUS
        for name, writer in self._writers.items():
            extended[name] = (extended.get(name, 0) + writer.checksum) % CHECKSUM_MODULUS
        return extended

    def _get_writer(self, array: ArrayReference) -> ArrayWriter:
        if array.name not in self._writers:
            path, offset = (
                self.directory / array.name,
                array.length * np.dtype(array.dtype).itemsize,
            )
            self._writers[array.name] = ArrayWriter(path, offset, self.pool, self._sync_pool)
        return self._writers[array.name]

    def _fill_words(
        self, array: ArrayReference, length: int
    ) -> AbstractContextManager[UInt32Array]:
        return self._get_writer(array).fill_words(length)

    def _write_values(self, array: ArrayReference, values: NDArray[Any]) -> None:
        self._get_writer(array).append_values(values)

    def _read_values(self, array: ArrayReference) -> NDArray[Any]:
        if writer := self._writers.get(array.name):
            writer.wait_until_written()
        path, byte_count = self._locate_values(array)
        try:
            if byte_count < _MIN_MAPPED_BYTES and not array.base:
                with path.open("rb") as file:  # `np.fromfile` would hide a read error.
                    return np.frombuffer(bytearray(file.read(byte_count)), array.dtype)
            base = self._locate_values(array.base) if array.base else None
            return self._mappings.map_prefix(path, byte_count, base).view(array.dtype)
        except OSError as error:
            if is_media_error(error):
                raise create_damage_error(path, f"is unreadable ({error.strerror})") from error
            raise

    def _locate_values(self, array: ArrayReference) -> tuple[Path, int]:
        """Return the path and byte count of `array`, or raise if its file lacks those bytes."""
        path = self.directory / array.name
        byte_count = array.length * np.dtype(array.dtype).itemsize
        if not path.is_file() or path.stat().st_size < byte_count:
            raise create_damage_error(path, f"is missing or shorter than {byte_count} bytes")
        return path, byte_count


class ArrayVerifier:
    """Checks stored arrays, and reads each byte only once although snapshots share them."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._prefixes: dict[str, tuple[int, int]] = {}
        """The length and the checksum of the longest verified prefix of each array."""

    def verify_arrays(self, arrays: Arrays, checksums: Mapping[str, int]) -> None:
        """Raise `StorageError` unless each array has its checksum."""
        progress = ProgressLog(
            "Verifying stored bytes", sum(values.nbytes for values in arrays.values())
        )
        for array, values in arrays.items():
            length, checksum = self._prefixes.get(array.name, (0, 0))
            if array.length < length:
                continue
            checksum = (checksum + read_checksum(values, length)) % CHECKSUM_MODULUS
            if checksum != checksums.get(array.name, 0):
                raise create_damage_error(
                    self._directory / array.name, "does not match its checksum"
                )
            self._prefixes[array.name] = (array.length, checksum)
            progress.add_items(values.nbytes)

    def accept_arrays(self, arrays: Iterable[ArrayReference], checksums: Mapping[str, int]) -> None:
        """Trust `arrays`, which this process has just written, and forget all others."""
        self._prefixes = {array.name: (array.length, checksums[array.name]) for array in arrays}


class DamagedStoreError(StorageError):
    """A file of a graph store is unusable, so the store must be rebuilt."""


def create_damage_error(path: Path, problem: str) -> StorageError:
    """Return the error for an unusable file in a subdirectory of a graph store."""
    return DamagedStoreError(
        f"{path} {problem}. Delete {path.parent.parent} to rebuild the graph store from the "
        "source files."
    )
