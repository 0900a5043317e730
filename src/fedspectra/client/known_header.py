"""The bank's durable copy of the latest signed header, with which it can prove a loss."""

import logging
from pathlib import Path

import msgspec

from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.wire import SignedHeader, VersionHeader, decode_reply
from fedspectra.system.files import create_directory, write_atomically

logger = logging.getLogger(__name__)

_FILE_NAME = "known-header"


def save_known_header(state_directory: Path, signed_header: SignedHeader) -> None:
    """Replace the header in `state_directory` durably. A failure is logged, and stops no round."""
    content = msgspec.json.encode(signed_header)
    try:
        if not state_directory.exists():
            create_directory(state_directory)
        checksum = compute_digest(content).encode()
        write_atomically(state_directory / _FILE_NAME, checksum + b"\n" + content)
    except OSError as error:
        logger.warning("cannot save the latest version's header in %s: %s", state_directory, error)


def load_known_header(state_directory: Path) -> SignedHeader | None:
    """Return the header in `state_directory`, or None if it is absent, unreadable or damaged."""
    path = state_directory / _FILE_NAME
    try:
        checksum, _, content = path.read_bytes().partition(b"\n")
    except OSError as error:
        if not isinstance(error, FileNotFoundError):
            logger.warning("%s: %s; continuing without the header", path, error)
        return None
    if checksum != compute_digest(content).encode():
        logger.warning("%s: checksum mismatch; continuing without the header", path)
        return None
    return decode_reply(content, SignedHeader)


def read_version_time(state_directory: Path) -> float | None:
    """Return the Unix time that the replicas have signed in the header, if there is one.

    It is a second opinion for the bank's clock, which alone must let nothing expire.
    """
    signed = load_known_header(state_directory)
    return decode_reply(signed.header, VersionHeader).committed_at if signed else None
