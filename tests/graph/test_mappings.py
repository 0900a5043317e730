"""Mapped files and their page cache."""

import os
import sys

import numpy as np
import pytest

from fedspectra.graph.storage.mappings import FileMappings, evict_pages, is_resident

VALUES = np.arange(1 << 22, dtype=np.uint32)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux evicts pages")
def test_evicted_pages_are_not_resident_and_are_read_again(tmp_path):
    with (tmp_path / "array").open("wb", buffering=0) as file:
        file.write(VALUES.data)
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    mapped = FileMappings().map_prefix(tmp_path / "array", VALUES.nbytes).view(np.uint32)
    if is_resident(mapped):
        pytest.skip("the temporary directory is in memory")
    assert np.array_equal(mapped, VALUES)
    assert is_resident(mapped)
    head, tail = np.split(mapped, 2)
    evict_pages(head)
    assert (is_resident(head), is_resident(tail)) == (False, True)
    assert np.array_equal(mapped, VALUES)


@pytest.mark.parametrize("length", [0, 5, len(VALUES)])
def test_eviction_keeps_the_content_of_anonymous_memory(length):
    values = VALUES[:length].copy()
    assert is_resident(values)
    evict_pages(values)
    assert np.array_equal(values, VALUES[:length])


def test_array_larger_than_the_memory_can_be_mapped(tmp_path):
    size = 4 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with (tmp_path / "array").open("wb") as file:
        file.truncate(size)
    assert FileMappings().map_prefix(tmp_path / "array", size)[-1] == 0
    (tmp_path / "array").unlink()
