"""Asks Linux to run a process's threads as soon as they wake."""

import ctypes
import os
import platform
import struct
import sys

_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}
"""The number of the system call, for which glibc has a function only from version 2.41."""
_ATTRIBUTES = struct.Struct("=IIQiIQQQ")
"""Size, policy, flags, niceness, priority, runtime, deadline and period."""
_TIME_SLICE_NANOSECONDS = 300_000


def shorten_time_slice() -> None:
    """Give this thread, and those that it starts, a shorter time slice than the default of 3 ms.

    From Linux 6.12, such a thread preempts others when it wakes, and otherwise waits for the end of
    their slice. It needs no privilege, and gets no larger share of the CPU. A failure is ignored.
    """
    number = _SCHED_SETATTR.get(platform.machine())
    if sys.platform == "linux" and number and os.sched_getscheduler(0) == os.SCHED_OTHER:
        values = (os.SCHED_OTHER, 0, os.nice(0), 0, _TIME_SLICE_NANOSECONDS, 0, 0)
        ctypes.CDLL(None).syscall(number, 0, _ATTRIBUTES.pack(_ATTRIBUTES.size, *values), 0)
