"""Appends to one array's file in the background."""

import mmap
import os
import sys
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.storage.checksums import compute_checksum

_BLOCK_BYTES = 1 << 22
"""A multiple of the huge page size, so that the page cache holds the file in huge pages."""
_MAX_PENDING_BLOCK_COUNT = 6
_SYNC_INTERVAL_BYTES = 1 << 24


class ArrayWriter:
    """Writes values from byte `offset` of `path`. Any later bytes are from a killed process.

    Filling the page cache is the slowest step of an ingest, so the threads of `pool` write the
    blocks, and one more thread keeps the disk busy with fsync.
    """

    def __init__(self, path: Path, offset: int, pool: ThreadPoolExecutor) -> None:
        self.checksum = 0
        """What the written values add to the array's checksum."""
        self._path = path
        self._pool = pool
        self._original_size = self._submitted_size = self._size = self._synced_size = offset
        self._pieces: list[NDArray[Any]] = []
        self._writes: deque[Future[int]] = deque()
        self._syncer = ThreadPoolExecutor(1, "sync")
        self._sync: Future[None] | None = None

    def append_values(self, values: NDArray[Any]) -> None:
        """Append the contiguous vector `values`, and block while the writes are far behind."""
        while len(values):
            count = (_BLOCK_BYTES - self._size % _BLOCK_BYTES) // values.itemsize
            self._pieces.append(values[:count])
            self._size += self._pieces[-1].nbytes
            values = values[count:]
            if self._size % _BLOCK_BYTES == 0:
                self._writes.append(
                    self._pool.submit(_write_block, self._path, *self._take_pieces())
                )
                self._wait_for_writes(_MAX_PENDING_BLOCK_COUNT)
                is_due = self._size - self._synced_size >= _SYNC_INTERVAL_BYTES
                if is_due and (self._sync is None or self._sync.done()):
                    self.start_sync()

    def wait_until_written(self) -> None:
        """Return once the file has all appended values."""
        self._wait_for_writes(0)
        if self._pieces:
            self.checksum += _write_block(self._path, *self._take_pieces())

    def start_sync(self) -> None:
        """Start making the written values durable. `finish_sync` waits for that."""
        if self._sync:
            self._sync.result()
        self._synced_size = self._size
        self._sync = self._syncer.submit(_sync_file, self._path)

    def finish_sync(self) -> None:
        self._syncer.shutdown()
        if self._sync:
            self._sync.result()

    def discard_values(self) -> None:
        """Return the file to its original size. The caller has shut the pool down."""
        self._syncer.shutdown()
        if self._original_size:
            os.truncate(self._path, self._original_size)
        else:
            self._path.unlink(missing_ok=True)

    def _take_pieces(self) -> tuple[int, list[NDArray[Any]]]:
        offset, pieces = self._submitted_size, self._pieces
        self._submitted_size, self._pieces = self._size, []
        return offset, pieces

    def _wait_for_writes(self, pending_count: int) -> None:
        while len(self._writes) > pending_count:
            self.checksum += self._writes.popleft().result()


def _write_block(path: Path, offset: int, pieces: list[NDArray[Any]]) -> int:
    """Write `pieces` at `offset`, and return what they add to the checksum."""
    with _open_file(path) as file:
        if sys.platform == "linux" and sum(piece.nbytes for piece in pieces) == _BLOCK_BYTES:
            # The kernel serializes the `write` calls of a file, but not its page faults. A full
            # disk must fail the allocation, because it would make a page fault end the process.
            os.posix_fallocate(file.fileno(), offset, _BLOCK_BYTES)
            mapping = mmap.mmap(file.fileno(), _BLOCK_BYTES, offset=offset)
            mapping.madvise(mmap.MADV_RANDOM)
            request_huge_pages(mapping)
            values = np.concatenate(pieces, out=np.frombuffer(mapping, pieces[0].dtype))
        else:
            values = np.concatenate(pieces)
            file.seek(offset)
            file.write(values.data)
    return compute_checksum(values, offset // values.itemsize)


def request_huge_pages(mapping: mmap.mmap) -> None:
    """Have the kernel load and map the file of `mapping` in huge pages, where it can."""
    if sys.platform == "linux":
        with suppress(OSError):  # The kernel may be built without huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE)


def _sync_file(path: Path) -> None:
    with _open_file(path) as file:
        os.fsync(file.fileno())


def _open_file(path: Path) -> BinaryIO:
    return os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b")
