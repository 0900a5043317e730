"""The ways in which a disk damages one file. Each is a context manager that takes its path."""

import builtins
import errno
import io
import os
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch


@contextmanager
def delete_file(path):
    path.unlink()
    yield


@contextmanager
def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)
    yield


@contextmanager
def flip_bit(path):
    if content := bytearray(path.read_bytes()):
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    yield


@contextmanager
def fail_reads(path):
    """Python's reads of the file raise EIO, as on a bad sector, until it is replaced."""
    real_open, pinned = io.open, os.open(path, os.O_RDONLY)  # Keeps its inode from being reused.
    path.write_bytes(path.read_bytes())  # A new revision, as if no process had read it yet.

    def open_file(file, mode="r", *arguments, **options):
        is_read = isinstance(file, str | Path) and "r" in mode and Path(file).exists()
        if is_read and os.path.samestat(Path(file).stat(), os.fstat(pinned)):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return real_open(file, mode, *arguments, **options)

    try:
        with patch.object(io, "open", open_file), patch.object(builtins, "open", open_file):
            yield
    finally:
        os.close(pinned)


DAMAGES = delete_file, truncate_file, flip_bit, fail_reads
