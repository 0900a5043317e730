"""Appends to one array's file in the background."""

import os
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.storage.checksums import compute_checksum

_HUGE_PAGE_BYTES = 1 << 21
_WRITE_BYTES = 2 * _HUGE_PAGE_BYTES
_MAX_PENDING_BYTES = 1 << 25
_SYNC_INTERVAL_BYTES = 1 << 24


class ArrayWriter:
    """Writes values from byte `offset` of `path`. Any later bytes are from a killed process.

    Copying into the page cache is the slowest step of an ingest. The kernel serializes the writes
    to a file, so one thread writes and another keeps the disk busy with fsync. Writes end at
    multiples of the huge page size, which lets the page cache hold the file in huge pages.
    """

    def __init__(self, path: Path, offset: int) -> None:
        self.checksum = 0
        """What the written values add to the array's checksum."""
        self._path = path
        self._original_size = self._submitted_size = self._size = self._synced_size = offset
        self._buffered: list[NDArray[Any]] = []
        self._writer, self._syncer = (ThreadPoolExecutor(1, name) for name in ("write", "sync"))
        self._writes: deque[tuple[Future[None], int]] = deque()
        self._sync: Future[None] | None = None

    def append_values(self, values: NDArray[Any]) -> None:
        """Append the contiguous vector `values`, and block if the writes have fallen behind."""
        while self._writes and self._size - self._writes[0][1] > _MAX_PENDING_BYTES:
            self._writes.popleft()[0].result()
        while len(values):
            count = (_WRITE_BYTES - self._size % _WRITE_BYTES) // values.itemsize
            head, values = values[:count], values[count:]
            self._buffered.append(head)
            self._size += head.nbytes
            if self._size % _WRITE_BYTES == 0:
                write = self._writer.submit(self._write_pieces, *self._take_buffered())
                self._writes.append((write, self._size))

    def wait_until_written(self) -> None:
        """Return once the file has all appended values."""
        while self._writes:
            self._writes.popleft()[0].result()
        if self._buffered:
            self._write_pieces(*self._take_buffered())

    def start_sync(self) -> None:
        """Start making the written values durable. `close_file` waits for that."""
        if self._sync:
            self._sync.result()
        self._sync = self._syncer.submit(_sync_file, self._path)

    def close_file(self) -> None:
        """Wait for the last `start_sync`, and end the threads."""
        if self._sync:
            self._sync.result()
        self._writer.shutdown()
        self._syncer.shutdown()

    def discard_values(self) -> None:
        """Return the file to its original size."""
        self._writer.shutdown(cancel_futures=True)
        self._syncer.shutdown(cancel_futures=True)
        if self._original_size:
            os.truncate(self._path, self._original_size)
        else:
            self._path.unlink(missing_ok=True)

    def _take_buffered(self) -> tuple[int, list[NDArray[Any]]]:
        offset, pieces = self._submitted_size, self._buffered
        self._submitted_size, self._buffered = self._size, []
        return offset, pieces

    def _write_pieces(self, offset: int, pieces: list[NDArray[Any]]) -> None:
        values = pieces[0] if len(pieces) == 1 else np.concatenate(pieces)
        self.checksum += compute_checksum(values, offset // values.itemsize)
        with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.seek(offset)
            file.write(values.data)
        is_due = offset - self._synced_size >= _SYNC_INTERVAL_BYTES
        if is_due and (self._sync is None or self._sync.done()):
            self._synced_size = offset
            self.start_sync()


def _sync_file(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())
