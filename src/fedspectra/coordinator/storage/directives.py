"""The files `directives/BANK/DIGEST`, which hold each bank's opaque record. Every function blocks.

etcd has only the latest digest of each bank, because it retains thousands of revisions.
"""

import re
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

from fedspectra.coordinator.storage.disk import DIGEST_PATTERN
from fedspectra.protocol.base import Buffer, Digest
from fedspectra.protocol.errors import StorageError
from fedspectra.system.files import create_directory, write_atomically

KEPT_FILE_COUNT = 3
"""Per bank, unless more are needed. Earlier ones serve a restore whose checkpoint lags."""


def write_directives(
    path: Path, parts: Sequence[Buffer], needed_digests: Collection[Digest] = ()
) -> None:
    """Store the concatenation of `parts` durably at a result of `locate_directives`.

    Delete the bank's old files, but not `needed_digests`.
    """
    try:
        create_directory(path.parent, 0o700)
        write_atomically(path, b"".join(parts))
    except OSError as error:
        raise StorageError(f"{path}: cannot write: {error}") from error
    with suppress(FileNotFoundError):
        kept_names = {path.name, *needed_digests}
        paths = (each for each in path.parent.iterdir() if re.fullmatch(DIGEST_PATTERN, each.name))
        ordered = sorted(paths, key=lambda each: (each.name in kept_names, each.stat().st_mtime_ns))
        for old_path in ordered[:-KEPT_FILE_COUNT]:
            if old_path.name not in kept_names:
                old_path.unlink()
