"""The files `directives/BANK/DIGEST`, which hold each bank's opaque record. Every function blocks.

etcd has only the latest digest of each bank, because it retains thousands of revisions.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fedspectra.coordinator.storage.disk import DIGEST_PATTERN
from fedspectra.protocol.base import Buffer, Digest
from fedspectra.protocol.errors import StorageError
from fedspectra.system.files import create_directory, write_atomically

KEPT_FILE_COUNT = 3
"""Per bank. Those before the latest cover the writes whose digest etcd has not recorded yet."""


def write_directives(path: Path, parts: Sequence[Buffer], recorded_digest: Digest | None) -> None:
    """Store the concatenation of `parts` durably at a result of `locate_directives`.

    Delete the bank's old files, but not `recorded_digest`, which failed writes do not replace.
    """
    try:
        create_directory(path.parent, 0o700)
        write_atomically(path, b"".join(parts))
    except OSError as error:
        raise StorageError(f"{path}: cannot write: {error}") from error
    with suppress(FileNotFoundError):  # A concurrent call is deleting them.
        kept_names = {path.name, recorded_digest}
        paths = (each for each in path.parent.iterdir() if re.fullmatch(DIGEST_PATTERN, each.name))
        ordered = sorted(paths, key=lambda each: (each.name in kept_names, each.stat().st_mtime_ns))
        for old_path in ordered[:-KEPT_FILE_COUNT]:
            old_path.unlink()
