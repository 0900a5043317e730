"""The erasures and the pin that a bank has ordered, on either of its machines."""

import fcntl
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import UInt64Array
from fedspectra.client.config import ClientConfig
from fedspectra.client.examples import open_example_store
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.protocol.errors import StorageError
from fedspectra.system.files import create_directory, write_atomically
from fedspectra.tables.listing import erase_spooled_rows

FILE_NAME = "directives.json"
_ERASURE_LIFETIME = 366 * 86_400


class Erasure(msgspec.Struct, frozen=True, order=True, array_like=True):
    """One `erase` command: its Unix time, and the uint64 keys of its ids under each matching."""

    erased_at: float
    keys: bytes
    loose_keys: bytes


class Pin(msgspec.Struct, frozen=True, array_like=True):
    """The latest `pin-version` or, without a `version`, `unpin-version`."""

    changed_at: float = 0.0
    version: int | None = None
    accepted_version: int | None = None
    """The version of the latest pin that has ended. It passes the gate of both clients."""


class Directives(msgspec.Struct, frozen=True, kw_only=True):
    """Merging is commutative and idempotent, so copies converge in any order of exchange."""

    erasures: tuple[Erasure, ...] = ()
    """Oldest first."""
    pin: Pin = Pin()
    is_shared: bool = False
    """The bank has a standby or a backup. Until then, nothing is sent to the coordinators."""
    has_standby: bool = False
    conflict_count: int = 0
    """Rises when the primary's update is refused for another's, which makes a standby yield."""

    def merge_directives(self, other: "Directives") -> "Directives":
        """Return the union with `other`, without the erasures of over a year ago."""
        oldest = time.time() - _ERASURE_LIFETIME
        erasures = {each for each in self.erasures + other.erasures if each.erased_at > oldest}
        return Directives(
            erasures=tuple(sorted(erasures)),
            pin=max(self.pin, other.pin, key=lambda pin: pin.changed_at),
            is_shared=self.is_shared or other.is_shared,
            has_standby=self.has_standby or other.has_standby,
            conflict_count=max(self.conflict_count, other.conflict_count),
        )


def load_directives(state_directory: Path) -> Directives:
    """Return the directives that have been applied to `state_directory`."""
    try:
        return msgspec.json.decode((state_directory / FILE_NAME).read_bytes(), type=Directives)
    except FileNotFoundError:
        return Directives()
    except ValueError as error:
        raise StorageError(
            f"{state_directory / FILE_NAME} is damaged: {error}. Delete it, and repeat the "
            "erasures since the last backup."
        ) from error


def update_directives(
    state_directory: Path, update: Callable[[Directives], Directives]
) -> Directives:
    """Merge the result of `update` into the stored directives durably, and return them."""
    create_directory(state_directory, 0o700)
    with (state_directory / "directives.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        stored = load_directives(state_directory)
        if (merged := stored.merge_directives(update(stored))) != stored:
            write_atomically(state_directory / FILE_NAME, msgspec.json.encode(merged))
        return merged


def record_pin(state_directory: Path, version: int | None) -> None:
    """Record that `version` is pinned. It follows every known pin, whatever the clocks say."""

    def set_pin(stored: Directives) -> Directives:
        changed_at, pin = max(time.time(), stored.pin.changed_at + 1e-3), stored.pin
        is_ended = version is None and pin.version is not None
        accepted_version = pin.version if is_ended else pin.accepted_version
        return replace(stored, pin=Pin(changed_at, version, accepted_version))

    update_directives(state_directory, set_pin)


def create_erasure(keys: UInt64Array, loose_keys: UInt64Array) -> Erasure:
    """Return the erasure of these account keys, ordered now."""
    return Erasure(time.time(), keys.tobytes(), loose_keys.tobytes())


def apply_erasures(config: ClientConfig, erasures: Iterable[Erasure]) -> tuple[int, dict[str, int]]:
    """Apply and record the nonempty `erasures`.

    Return the number of deleted examples, and that of deleted rows by the URL of each spool.
    """
    erasures, directory = tuple(erasures), config.state_directory
    keys = np.frombuffer(bytearray().join(each.keys for each in erasures), np.uint64)
    loose_keys = np.frombuffer(bytearray().join(each.loose_keys for each in erasures), np.uint64)
    example_count = open_example_store(directory).erase_accounts(keys, loose_keys)
    row_counts = erase_spooled_rows(config.source, keys)
    if directory.is_dir():
        EpochStore(directory).erase_epochs()
        update_directives(directory, lambda _: Directives(erasures=erasures))
    return example_count, {str(url): count for url, count in row_counts.items()}
