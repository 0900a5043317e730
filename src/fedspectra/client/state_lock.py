"""Exclusive ownership of a bank's state directory."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedspectra.protocol.files import try_lock_file


@contextmanager
def try_lock_state(state_directory: Path) -> Iterator[bool]:
    """Yield whether this caller owns `state_directory`. The lock ends with its process."""
    state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (state_directory / "client.lock").open("a") as file:
        yield try_lock_file(file.fileno())
