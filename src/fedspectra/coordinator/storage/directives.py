"""The files `directives/BANK/DIGEST`, which hold each bank's opaque record. Every function blocks.

etcd has only the latest digest of each bank, because it retains thousands of revisions.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fedspectra.coordinator.storage.disk import DIGEST_PATTERN, read_file
from fedspectra.protocol.base import Buffer, Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.system.files import create_directory, write_atomically

KEPT_FILE_COUNT = 3
"""Per bank. Those before the latest cover the writes whose digest etcd has not recorded yet."""


def write_directives(directory: Path, digest: Digest, parts: Sequence[Buffer]) -> None:
    """Store the concatenation of `parts` durably in a bank's `directory`, and delete old files."""
    try:
        create_directory(directory, 0o700)
        write_atomically(directory / digest, b"".join(parts))
    except OSError as error:
        raise StorageError(f"{directory / digest}: cannot write: {error}") from error
    with suppress(FileNotFoundError):  # A concurrent call is deleting them.
        paths = (path for path in directory.iterdir() if re.fullmatch(DIGEST_PATTERN, path.name))
        for path in sorted(paths, key=lambda path: path.stat().st_mtime_ns)[:-KEPT_FILE_COUNT]:
            if path.name != digest:
                path.unlink()


def read_directives(directory: Path, digest: Digest) -> bytes | None:
    """Return the file `digest` in a bank's `directory`, or None if it is missing or damaged."""
    content = read_file(directory / digest)
    return content if content is not None and compute_digest(content) == digest else None
