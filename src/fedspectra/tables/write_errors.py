"""The error of a table that cannot be written."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import polars as pl

from fedspectra.protocol.errors import StorageError


@contextmanager
def translate_write_errors(path: Path, description: str) -> Iterator[None]:
    """Raise `StorageError` if the block fails to write the table `description` to `path`."""
    try:
        yield
    except (OSError, pl.exceptions.ComputeError) as error:  # The Parquet writer wraps an OSError.
        raise StorageError(
            f"{path}: cannot write {description} ({error}). "
            "Check the disk's free space and permissions."
        ) from error
