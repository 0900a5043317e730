"""Reads a replica's blobs from its disk, as docs/storage.md describes them."""

import contextlib
import zipfile
from pathlib import Path

import msgspec

from tests.faults.history import compute_digest


def list_stored_digests(data_directory: Path) -> set[str]:
    """Return the digests of the intact single files, and those in the indexes of the packs.

    The replica may be running. It deletes a single file only after it has written the pack.
    """
    digests = set()
    for path in data_directory.glob("blobs/*"):
        with contextlib.suppress(FileNotFoundError):
            digests.add(compute_digest(path.read_bytes()))
    for path in data_directory.glob("packs/*"):
        with (
            contextlib.suppress(FileNotFoundError, zipfile.BadZipFile),
            zipfile.ZipFile(path) as pack,
        ):
            for frame in msgspec.msgpack.decode(pack.read("index"))["frames"]:
                digests.update(frame["digests"].hex(" ", 32).split())
    return digests
