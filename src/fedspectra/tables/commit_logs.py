"""Reads the logs in which Spark records which files of a directory belong to the table."""

from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path
from urllib.parse import unquote

import msgspec

from fedspectra.protocol.errors import IncompleteFileError


class _SinkEntry(msgspec.Struct):
    path: str


class _Commit(msgspec.Struct):
    removed: tuple[str, ...] = ()


def read_streamed_names(log_directory: Path) -> set[str]:
    """Return the committed file names in a Structured Streaming `_spark_metadata` directory.

    A retried batch leaves the files of its failed attempt beside them.
    """
    logs = [path for path in log_directory.iterdir() if path.stem.isdecimal()]
    names: set[str] = set()
    for path in sorted(logs, key=lambda path: -int(path.stem)):
        entries = path.read_bytes().partition(b"\n")[2]  # The first line is the format's version.
        try:
            for entry in msgspec.json.Decoder(_SinkEntry).decode_lines(entries):
                names.add(unquote(entry.path.rpartition("/")[2]))
        except msgspec.DecodeError as error:
            raise _create_log_error(path, error) from error
        if path.suffix == ".compact":  # It includes all earlier batches.
            break
    return names


def read_removed_names(directory: str, names: Sequence[str]) -> set[str]:
    """Return the file names that the Databricks `_committed_*` files among `names` overwrote."""
    commits = (name for name in names if name.startswith("_committed_"))
    return {removed for name in commits for removed in _read_commit(directory, name).removed}


@lru_cache(maxsize=1 << 16)
def _read_commit(directory: str, name: str) -> _Commit:
    path = Path(directory, name)
    try:
        return msgspec.json.decode(path.read_bytes() or b"{}", type=_Commit)
    except msgspec.DecodeError as error:
        raise _create_log_error(path, error) from error


def _create_log_error(path: Path, error: Exception) -> IncompleteFileError:
    return IncompleteFileError(f"{path}: invalid Spark commit log ({error}). Copy it again.")
