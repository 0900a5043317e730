"""The two kinds of small files in a bank's state: irreplaceable records, and disposable files.

A record is a JSON object whose first member is the checksum of the others. It is stored twice, as
NAME and NAME.copy, so that damage to one file costs nothing.
"""

import logging
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from fedspectra.system.files import add_path_to_errors, is_media_error, write_atomically

logger = logging.getLogger(__name__)

T = TypeVar("T")

_UPGRADE_PREFIX = "upgraded-"
_PREFIX = b'{"checksum":"%s",'
_PREFIX_LENGTH = len(_PREFIX % xxhash.xxh3_64_hexdigest(b"").encode())


class DamagedRecordError(ValueError):
    """A record has files, and none of them is valid."""


def create_store_id(*, is_upgrade: bool = False) -> str:
    """Return the random id of a new store, or of one that release 0.4 wrote without an id."""
    return _UPGRADE_PREFIX * is_upgrade + secrets.token_hex(8)


def is_same_store(store_id: str, earlier_id: str) -> bool:
    """Return whether the store `store_id` can have had `earlier_id`, which may be empty."""
    return store_id == earlier_id or (not earlier_id and store_id.startswith(_UPGRADE_PREFIX))


def list_record_paths(path: Path) -> tuple[Path, Path]:
    """Return the two files of the record at `path`."""
    return path, path.with_name(f"{path.name}.copy")


def write_record(path: Path, record: msgspec.Struct) -> None:
    """Replace both files of the record at `path` durably."""
    content = _add_checksum(msgspec.json.encode(record))
    for each in list_record_paths(path):
        write_atomically(each, content)


def read_record(path: Path, record_type: type[T]) -> T | None:
    """Return the record at `path`, or None if it has no file. Raise `DamagedRecordError`."""
    causes = []
    for each in list_record_paths(path):
        try:
            if (content := read_stored_file(each)) is None:
                continue
            if content.startswith(_PREFIX[:13]):  # Release 0.4 wrote no checksum.
                if content != _add_checksum(members := b"{" + content[_PREFIX_LENGTH:]):
                    raise ValueError("checksum mismatch")
                content = members
            return msgspec.json.decode(content, type=record_type)
        except ValueError as error:
            causes.append(f"{each} is damaged: {error}")
    if causes:
        raise DamagedRecordError(causes[0])
    return None


def has_equal_copies(path: Path) -> bool:
    """Return whether the record at `path` is stored twice. Otherwise it should be written again."""
    try:
        first, second = map(read_stored_file, list_record_paths(path))
    except ValueError:
        return False
    return first == second


def read_stored_file(path: Path) -> bytes | None:
    """Return the content of `path`, or None if it is absent. Raise `ValueError` for a bad sector.

    Any other `OSError` may be transient, so it does not count as damage.
    """
    try:
        with add_path_to_errors(path):
            return path.read_bytes()
    except FileNotFoundError:
        return None
    except OSError as error:
        if is_media_error(error):
            raise ValueError(error.strerror) from error
        raise


def load_disposable_file(path: Path, decode: Callable[[bytes], T]) -> T | None:
    """Return the decoded content of `path`, or None if it is absent, unreadable or invalid.

    `decode` raises `ValueError` for invalid content.
    """
    try:
        return decode(path.read_bytes())
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        logger.warning("%s is damaged (%s); continuing without it", path, error)
        return None


def load_disposable_json(path: Path, record_type: type[T]) -> T | None:
    """Return `load_disposable_file` of a JSON file."""
    return load_disposable_file(path, msgspec.json.Decoder(record_type).decode)


def _add_checksum(content: bytes) -> bytes:
    return _PREFIX % xxhash.xxh3_64_hexdigest(content).encode() + content[1:]
