"""The memory that this process may use, including the page cache."""

import os
from contextlib import suppress
from pathlib import Path

_MEMBERSHIP_PATH = Path("/proc/self/cgroup")
_GROUP_DIRECTORY = Path("/sys/fs/cgroup")


def read_memory_limit() -> int:
    """Return the machine's memory in bytes, or the lowest limit of the process's control groups."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    lines = _MEMBERSHIP_PATH.read_text().splitlines() if _MEMBERSHIP_PATH.exists() else []
    for _, controllers, name in (line.split(":", 2) for line in lines):
        if controllers not in ("", "memory"):  # Version 2 of control groups has no name here.
            continue
        file_names = ("memory.limit_in_bytes",) if controllers else ("memory.max", "memory.high")
        group = Path(name.lstrip("/"))
        for directory in (group, *group.parents):
            for file_name in file_names:
                with suppress(OSError, ValueError):  # No limit is "max".
                    path = _GROUP_DIRECTORY / controllers / directory / file_name
                    limits.append(int(path.read_text()))
    return min(limits)
