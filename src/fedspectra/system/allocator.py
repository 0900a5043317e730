"""The process-wide settings of `malloc` for a client and for a replica."""

import ctypes
import gc
import platform
from collections.abc import Iterator
from contextlib import contextmanager

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_MAX_MMAP_THRESHOLD = 1 << 25
_M_ARENA_MAX = -8


def share_malloc_arena() -> None:
    """Make glibc serve all later threads from one arena. Call it before threads start.

    By default each thread keeps the free memory of its own largest temporary arrays, which is a
    third of a client's memory at 4M accounts (journal/graph-kernels.md), and makes a replica's
    memory grow in steps until every thread has had such an array (journal/fault-harness.md).
    """
    _call_glibc("mallopt", _M_ARENA_MAX, 1)


@contextmanager
def freeze_imported_objects() -> Iterator[None]:
    """Hide the objects that exist at the end of the block from the garbage collector.

    It would otherwise traverse those of PyTorch during the imports, and for a second at exit.
    """
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


@contextmanager
def retain_freed_memory() -> Iterator[None]:
    """Make glibc reuse freed memory inside the block, and return it to the system afterwards.

    Otherwise each chunk of a long pass faults its temporary arrays in again.
    """
    disable_heap_trimming(_MAX_MMAP_THRESHOLD)
    try:
        yield
    finally:
        # Both thresholds now have the values that glibc's own adjustment reaches.
        _call_glibc("mallopt", _M_TRIM_THRESHOLD, 2 * _MAX_MMAP_THRESHOLD)
        release_free_memory()


def disable_heap_trimming(max_block_bytes: int) -> None:
    """Make glibc keep freed blocks of up to `max_block_bytes`, until `release_free_memory`."""
    _call_glibc("mallopt", _M_MMAP_THRESHOLD, max_block_bytes)
    _call_glibc("mallopt", _M_TRIM_THRESHOLD, 2**31 - 1)


def release_free_memory() -> None:
    """Return all free pages to the system. `free` returns only those at the top of the heap."""
    _call_glibc("malloc_trim", 0)


def _call_glibc(function_name: str, *arguments: int) -> None:
    if platform.libc_ver()[0] == "glibc":
        getattr(ctypes.CDLL(None), function_name)(*arguments)
