"""Temporary tables of inference that are too large for anonymous memory."""

import os
import sys
import threading
from typing import BinaryIO

import numpy as np

from fedspectra.arrays import UInt32Array
from fedspectra.kernels.gather import allocate_records
from fedspectra.kernels.threads import run_in_parallel

_WORD_SIZE = 4
_MIN_RELEASED_BYTES = 1 << 30
_RELEASE_INTERVAL_BYTES = 1 << 27
"""A release visits every cached page of its range."""


class RecordFile:
    """`record_count` equally long rows of words in an empty `file`, for use from several threads.

    A large file's pages are dropped from the page cache once they are on disk
    or read, so that they do not displace the graph store.
    """

    def __init__(self, file: BinaryIO, record_count: int) -> None:
        self._descriptor, self._record_count = file.fileno(), record_count
        self._file, self._lock, self._word_count = file, threading.Lock(), 0

    def write_records(self, start: int, records: UInt32Array) -> None:
        """Store contiguous `records` from index `start`."""
        self._word_count = records.shape[1]
        offset = self._get_offset(start)
        with self._lock:  # The kernel serializes the writes of a file too, but waits busily.
            self._file.seek(offset)
            self._file.write(records.data)
            self._file.flush()
        if offset % _RELEASE_INTERVAL_BYTES < records.nbytes:
            self._release_pages(0, start)

    def read_records(self, start: int, stop: int) -> UInt32Array:
        """Return the records from index `start` to `stop`."""
        records = np.empty((stop - start, self._word_count), np.uint32)
        self._read_into(start, stop, records)
        return records

    def load_records(self) -> UInt32Array:
        """Return all records in anonymous memory. They must be whole cache lines."""
        records = allocate_records(self._record_count, self._word_count)
        run_in_parallel(
            lambda start, stop: self._read_into(start, stop, records[start:stop]), len(records)
        )
        return records

    def _get_offset(self, index: int) -> int:
        return index * self._word_count * _WORD_SIZE

    def _read_into(self, start: int, stop: int, records: UInt32Array) -> None:
        if os.preadv(self._descriptor, [records.data], self._get_offset(start)) < records.nbytes:
            raise OSError(f"a temporary file of inference lacks records {start} to {stop}")
        self._release_pages(start, stop)

    def _release_pages(self, start: int, stop: int) -> None:
        """Start writing the dirty pages of these records, and drop the clean ones."""
        is_large = self._get_offset(self._record_count) >= _MIN_RELEASED_BYTES
        if sys.platform == "linux" and is_large:
            offset, length = self._get_offset(start), self._get_offset(stop - start)
            os.posix_fadvise(self._descriptor, offset, length, os.POSIX_FADV_DONTNEED)
