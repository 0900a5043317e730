"""The process-wide settings of `malloc` for a client and for a replica."""

import ctypes
import platform

_M_ARENA_MAX = -8


def share_malloc_arena() -> None:
    """Make glibc serve all later threads from one arena. Call it before threads start.

    By default each thread keeps the free memory of its own largest temporary arrays, which is a
    third of a client's memory at 4M accounts (journal/graph-kernels.md), and makes a replica's
    memory grow in steps until every thread has had such an array (journal/fault-harness.md).
    """
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)
