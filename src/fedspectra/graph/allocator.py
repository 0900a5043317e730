"""The process-wide settings of `malloc` that suit the graph kernels' threads."""

import ctypes
import platform

_M_ARENA_MAX = -8


def share_malloc_arena() -> None:
    """Make glibc serve all later threads from one arena. Call it before threads start.

    By default each thread keeps the free memory of its own largest temporary arrays, which is a
    third of a client's memory at 4M accounts (journal/graph-kernels.md).
    """
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)
