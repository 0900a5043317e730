"""A memory control group below this process's own, which needs the right to create one."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def create_memory_group(limit_gib: float | None) -> Iterator[list[str]]:
    """Yield the words that make a command run in `limit_gib`, including its page cache."""
    if limit_gib is None:
        yield []
        return
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    controller, file_name = (
        ("memory", "memory.limit_in_bytes") if "memory" in groups else ("", "memory.max")
    )
    parent = Path("/sys/fs/cgroup", controller, groups[controller].lstrip("/"))
    (directory := parent / f"fedspectra-{os.getpid()}").mkdir()
    try:
        (directory / file_name).write_text(str(int(limit_gib * 2**30)))
        yield ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(directory / "cgroup.procs")]
    finally:
        directory.rmdir()
