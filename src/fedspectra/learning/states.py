"""Vectors of all nodes during inference, at one byte per value.

A node's record is a row of 32-bit words: its tags, its float32 scale, then its int8 codes. Tags are
integers that a reader needs together with the vector.
"""

import os
import sys
import threading
from typing import BinaryIO

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from fedspectra.graph.compute import PREFETCH_BURST, compile_kernel, prefetch_burst, run_in_parallel
from fedspectra.graph.gather import allocate_records

_WORD_SIZE = 4
_MIN_RELEASED_BYTES = 1 << 30
_RELEASE_INTERVAL = 1 << 20
"""In nodes. A release visits every cached page of the file."""

Floats = NDArray[np.float32]
Words = NDArray[np.uint32]


def encode_records(states: Floats, tags: Words) -> Words:
    """Return one record per row. Each value is within 0.4% of the row's largest value."""
    records = np.empty((len(states), _count_words(states.shape[1], tags.shape[1])), np.uint32)
    _quantize_rows(np.ascontiguousarray(states), np.ascontiguousarray(tags), records)
    return records


def _count_words(width: int, tag_count: int) -> int:
    return tag_count + 1 + -(-width // _WORD_SIZE)


class StateTable:
    """Records in memory, for random access. Most fit one cache line."""

    def __init__(self, node_count: int, width: int, tag_count: int) -> None:
        self._width, self._tag_count = width, tag_count
        self._records = allocate_records(node_count, _count_words(width, tag_count))

    def write_records(self, start: int, records: Words) -> None:
        """Store the leading `width` values of `records`, for the consecutive nodes from `start`."""
        word_count = _count_words(self._width, self._tag_count)
        self._records[start : start + len(records), :word_count] = records[:, :word_count]

    def read_states(self, nodes: Words) -> tuple[Tensor, Words]:
        """Return the states and the tags of `nodes`."""
        states, tags = _gather_rows(self._records, nodes, self._width, self._tag_count)
        return torch.from_numpy(states), tags

    def average_states(self, nodes: Words, offsets: NDArray[np.int64]) -> tuple[Floats, Words]:
        """Return the mean state of each segment of `nodes`, and the tags of `nodes`.

        A node whose first tag is negative as an int32 does not count.
        """
        return _average_rows(self._records, nodes, offsets, self._width, self._tag_count)


class StateFile:
    """Records in an empty `file`, for sequential access. Its methods may run in several threads.

    They are dropped from the page cache once they are on disk or read, so that they do not
    displace the graph store.
    """

    def __init__(self, file: BinaryIO, node_count: int, width: int, tag_count: int) -> None:
        self._file, self._lock = file, threading.Lock()
        self._node_count, self._width, self._tag_count = node_count, width, tag_count
        self._word_count = _count_words(width, tag_count)

    def write_states(self, start: int, states: Tensor, tags: Words) -> None:
        """Store `states` and `tags` for the consecutive nodes from `start`."""
        records = encode_records(states.numpy(), tags)
        with self._lock:
            self._file.seek(start * self._word_count * _WORD_SIZE)
            self._file.write(records.data)
        if start % _RELEASE_INTERVAL < len(records):
            self._release_pages(0, self._node_count)

    def read_states(self, nodes: Words) -> tuple[Tensor, Words]:
        """Return the states and the tags of ascending `nodes`. It reads their whole range."""
        records = self._read_records(int(nodes[0]), int(nodes[-1]) + 1)
        states, tags = _gather_rows(records, nodes - nodes[0], self._width, self._tag_count)
        return torch.from_numpy(states), tags

    def load_table(self, width: int | None) -> StateTable:
        """Return the tags and the leading `width` values of all nodes; all values if it is None."""
        table = StateTable(self._node_count, width or self._width, self._tag_count)
        run_in_parallel(
            lambda start, stop: table.write_records(start, self._read_records(start, stop)),
            self._node_count,
            chunk_size=1 << 17,
        )
        return table

    def _read_records(self, start: int, stop: int) -> Words:
        records = np.empty((stop - start, self._word_count), np.uint32)
        with self._lock:
            self._file.seek(start * self._word_count * _WORD_SIZE)
            self._file.readinto(records.data)  # type: ignore[attr-defined]
        self._release_pages(start, stop)
        return records

    def _release_pages(self, start: int, stop: int) -> None:
        """Start writing the dirty pages of these records, and drop the clean ones."""
        record_size = self._word_count * _WORD_SIZE
        if sys.platform == "linux" and self._node_count * record_size >= _MIN_RELEASED_BYTES:
            offset, length = start * record_size, (stop - start) * record_size
            os.posix_fadvise(self._file.fileno(), offset, length, os.POSIX_FADV_DONTNEED)


@compile_kernel
def _quantize_rows(states: Floats, tags: Words, records: Words) -> None:
    tag_count = tags.shape[1]
    # Non-negative floats order like their bits, and an integer maximum vectorizes.
    bits, scales, codes = states.view(np.int32), records.view(np.float32), records.view(np.int8)
    first_code = np.uint64(_WORD_SIZE * (tag_count + 1))
    for index in range(len(states)):
        for column in range(tag_count):
            records[index, column] = tags[index, column]
        largest_bits = np.int32(0)
        for column in range(states.shape[1]):
            largest_bits = max(largest_bits, np.int32(bits[index, column] & 0x7FFFFFFF))
        scale = np.int32(largest_bits).view(np.float32) / np.float32(127) + np.float32(1e-30)
        scales[index, tag_count] = scale
        for column in range(states.shape[1]):
            code = np.int32(states[index, column] / scale + np.float32(128.5)) - 128
            codes[index, first_code + np.uint64(column)] = code


@compile_kernel
def _gather_rows(records: Words, nodes: Words, width: int, tag_count: int) -> tuple[Floats, Words]:
    states = np.empty((len(nodes), width), np.float32)
    tags = np.empty((len(nodes), tag_count), np.uint32)
    scales, codes = records.view(np.float32), records.view(np.int8)
    first_code = np.uint64(_WORD_SIZE * (tag_count + 1))
    for index in range(len(nodes)):
        if index % PREFETCH_BURST == 0:
            prefetch_burst(records, nodes, index)
        node = nodes[index]
        for column in range(tag_count):
            tags[index, column] = records[node, column]
        scale = scales[node, tag_count]
        for column in range(width):
            states[index, column] = np.float32(codes[node, first_code + np.uint64(column)]) * scale
    return states, tags


@compile_kernel
def _average_rows(
    records: Words, nodes: Words, offsets: NDArray[np.int64], width: int, tag_count: int
) -> tuple[Floats, Words]:
    means = np.zeros((len(offsets) - 1, width), np.float32)
    tags = np.empty((len(nodes), tag_count), np.uint32)
    scales, codes = records.view(np.float32), records.view(np.int8)
    first_code = np.uint64(_WORD_SIZE * (tag_count + 1))
    for segment in range(len(means)):
        node_count = 0
        for index in range(offsets[segment], offsets[segment + 1]):
            if index % PREFETCH_BURST == 0:
                prefetch_burst(records, nodes, index)
            node = nodes[index]
            for column in range(tag_count):
                tags[index, column] = records[node, column]
            is_counted = np.int32(records[node, 0]) >= 0
            node_count += int(is_counted)
            scale = scales[node, tag_count] * np.float32(is_counted)
            for column in range(width):
                code = codes[node, first_code + np.uint64(column)]
                means[segment, column] += np.float32(code) * scale
        for column in range(width):
            means[segment, column] /= np.float32(max(node_count, 1))
    return means, tags
