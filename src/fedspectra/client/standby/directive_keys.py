"""The keys under which a bank has encrypted its directives.

The replicas keep the directives under the previous key when the kit gets a new private key, so the
state and its backups keep every such key. None of them reveals a private key.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from fedspectra.pki.keys import derive_secret
from fedspectra.system.files import create_directory, write_atomically

FILE_NAME = "directive-keys"
_KEY_BYTES = 32


def derive_directive_key(kit_directory: Path) -> bytes:
    """Return the key that belongs to the current private key in `kit_directory`."""
    return derive_secret(kit_directory, "directives")


def load_directive_keys(state_directory: Path) -> list[bytes]:
    """Return the recorded keys. A damaged one decrypts nothing."""
    content = b""
    with suppress(OSError):
        content = (state_directory / FILE_NAME).read_bytes()
    ends = range(_KEY_BYTES, len(content) + 1, _KEY_BYTES)
    return [content[end - _KEY_BYTES : end] for end in ends]


def record_directive_keys(state_directory: Path, keys: Iterable[bytes]) -> None:
    """Add `keys` to the recorded ones."""
    stored = load_directive_keys(state_directory)
    if added := [key for key in keys if key not in stored]:
        create_directory(state_directory, 0o700)
        write_atomically(state_directory / FILE_NAME, b"".join(stored + added))
