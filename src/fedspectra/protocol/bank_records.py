"""What the replicas keep for each bank outside the rounds."""

from contextlib import suppress
from pathlib import Path

from fedspectra.protocol.base import ClientId, Digest, Message, compute_digest

CERTIFICATE_PATH = "/v1/certificate"
DIRECTIVES_PATH = "/v1/directives"
"""Opaque bytes, through which a bank's two clients tell each other of erasures and pins."""
MAX_DIRECTIVES_BYTES = 1 << 20
DIRECTIVES_DIRECTORY = "directives"


class DirectivesRecord(Message, frozen=True, array_like=True):
    """Names the file with a bank's latest directives."""

    digest: Digest
    stored_at: int = 0
    """Unix time in nanoseconds, or later, because it grows with each write."""
    change_count: int = 0


def locate_directives(directory: Path, bank: ClientId, digest: Digest) -> Path:
    """Return the file's path in the data directory or backup `directory`."""
    return directory / DIRECTIVES_DIRECTORY / bank / digest


def read_directives(path: Path) -> bytes | None:
    """Return the file at a result of `locate_directives`, or None if it is missing or damaged."""
    with suppress(FileNotFoundError):
        if compute_digest(content := path.read_bytes()) == path.name:
            return content
    return None
