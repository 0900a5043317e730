"""Exclusive ownership of a bank's state directory."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def try_lock_state(state_directory: Path) -> Iterator[bool]:
    """Yield whether this caller owns `state_directory`. The lock ends with its process."""
    state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (state_directory / "client.lock").open("a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            is_owner = False
        else:
            is_owner = True
        yield is_owner
