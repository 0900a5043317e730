"""Appends to one array's file in the background."""

import mmap
import os
import sys
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Executor, Future
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.storage.checksums import compute_checksum, read_checksum
from fedspectra.graph.storage.mappings import map_file
from fedspectra.kernels.threads import run_in_parallel

_BLOCK_BYTES = 1 << 21
"""A multiple of the huge page size, so that the page cache holds the file in huge pages."""
_MAX_WINDOW_BLOCK_COUNT = 32
_MAX_PENDING_BLOCK_COUNT = 6
_SYNC_INTERVAL_BYTES = 1 << 24
_MIN_BACKGROUND_BYTES = 1 << 19
_NO_WINDOW = np.empty(0, np.uint8)


class ArrayWriter:
    """Writes values from byte `offset` of `path`. Any later bytes are from a killed process.

    Filling the page cache is the slowest step of an ingest, so the threads of `pool` write the
    blocks, and one of `sync_pool` keeps the disk busy with fsync.
    """

    def __init__(self, path: Path, offset: int, pool: Executor, sync_pool: Executor) -> None:
        self.checksum = 0
        """What the written values add to the array's checksum."""
        self._path = path
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._pool, self._sync_pool = pool, sync_pool
        self._original_size = self._submitted_size = self._size = self._synced_size = offset
        self._pieces: list[NDArray[Any]] = []
        self._window_offset, self._window = offset, _NO_WINDOW
        self._writes: deque[Future[int]] = deque()
        self._sync: Future[None] | None = None

    def append_values(self, values: NDArray[Any]) -> None:
        """Append the contiguous vector `values`, and block while the writes are far behind."""
        while len(values):
            count = (_BLOCK_BYTES - self._size % _BLOCK_BYTES) // values.itemsize
            self._pieces.append(values[:count])
            self._size += self._pieces[-1].nbytes
            values = values[count:]
            if self._size % _BLOCK_BYTES == 0:
                self._submit_block()
                self._wait_for_writes(_MAX_PENDING_BLOCK_COUNT)
                is_due = self._size - self._synced_size >= _SYNC_INTERVAL_BYTES
                if is_due and (self._sync is None or self._sync.done()):
                    self.start_sync()

    @contextmanager
    def fill_words(self, word_count: int) -> Iterator[NDArray[np.uint32]]:
        """Yield the whole content of a new file, for the caller to write."""
        if not _can_map(4 * word_count):
            yield (words := np.empty(word_count, np.uint32))
            self.append_values(words)
            return
        words = self._map_range(0, 4 * word_count).view(np.uint32)
        run_in_parallel(self._load_pages, words.nbytes, chunk_size=4 * _BLOCK_BYTES)
        yield words
        self._submitted_size = self._size = words.nbytes
        self.start_sync()
        self.checksum = read_checksum(words, 0)

    def wait_until_written(self) -> None:
        """Return once the file has all appended values."""
        self._submit_block()
        self._wait_for_writes(0)

    def start_sync(self) -> None:
        """Start making all appended values durable. `finish_sync` waits for that."""
        self._submit_block()
        if self._synced_size == self._size:
            return
        # The kernel reports a failed write only once, so no result may be lost.
        steps: list[Future[Any]] = [*self._writes, self._sync] if self._sync else [*self._writes]

        def sync_file() -> None:
            for step in steps:
                step.result()
            os.fsync(self._descriptor)

        self._sync, self._synced_size = self._sync_pool.submit(sync_file), self._size

    def finish_sync(self) -> None:
        self._wait_for_writes(0)
        if self._sync:
            self._sync.result()
        if len(self._window):
            self._window = _NO_WINDOW
            os.ftruncate(self._descriptor, self._size)

    def discard_values(self) -> None:
        """Return the file to its original size. The caller has shut the pools down."""
        if self._original_size:
            os.ftruncate(self._descriptor, self._original_size)
        else:
            self._path.unlink(missing_ok=True)

    def close_file(self) -> None:
        """The caller has shut the pools down."""
        self._window = _NO_WINDOW
        os.close(self._descriptor)

    def _submit_block(self) -> None:
        offset, pieces = self._submitted_size, self._pieces
        self._submitted_size, self._pieces = self._size, []
        if _can_map(self._size - offset):
            if self._size > self._window_offset + len(self._window):
                # A kill leaves the rest of the window allocated, so it grows with the file.
                block_count = min(offset // _BLOCK_BYTES // 4 + 1, _MAX_WINDOW_BLOCK_COUNT)
                self._window = self._map_range(offset, block_count * _BLOCK_BYTES)
                self._window_offset = offset
            target = self._window[offset - self._window_offset :][:_BLOCK_BYTES]
            self._writes.append(self._pool.submit(_copy_pieces, target, offset, pieces))
        elif self._size - offset >= _MIN_BACKGROUND_BYTES:
            self._writes.append(self._pool.submit(_write_pieces, self._descriptor, offset, pieces))
        elif pieces:
            self.checksum += _write_pieces(self._descriptor, offset, pieces)

    def _map_range(self, offset: int, size: int) -> NDArray[np.uint8]:
        # A full disk must fail the allocation, because it would make a page fault end the process.
        os.posix_fallocate(self._descriptor, offset, size)
        # Linux gives up huge pages after 100 faults that miss the cache through one open file.
        with self._path.open("r+b", buffering=0) as file:
            return map_file(file.fileno(), offset, size, mmap.MAP_SHARED)

    def _load_pages(self, start: int, stop: int) -> None:
        """Bring the bytes `start:stop` into the page cache, in huge pages."""
        self._map_range(start, stop - start)[:: mmap.PAGESIZE].max()

    def _wait_for_writes(self, pending_count: int) -> None:
        while len(self._writes) > pending_count:
            self.checksum += self._writes.popleft().result()


def _can_map(byte_count: int) -> bool:
    """The kernel serializes the `write` calls of a file, but not the page faults of a mapping."""
    return sys.platform == "linux" and byte_count >= _BLOCK_BYTES


def _copy_pieces(target: NDArray[np.uint8], offset: int, pieces: list[NDArray[Any]]) -> int:
    values = np.concatenate(pieces, out=target.view(pieces[0].dtype))
    return compute_checksum(values, offset // values.itemsize)


def _write_pieces(descriptor: int, offset: int, pieces: list[NDArray[Any]]) -> int:
    values, written_size = np.concatenate(pieces), 0
    while written_size < values.nbytes:
        remainder = values.view(np.uint8)[written_size:]
        written_size += os.pwrite(descriptor, remainder.data, offset + written_size)
    return compute_checksum(values, offset // values.itemsize)
