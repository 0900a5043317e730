"""The erasures and the pin that a bank has ordered, on either of its machines."""

import fcntl
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedspectra.protocol.bank_records import MAX_DIRECTIVES_BYTES
from fedspectra.system.files import create_directory
from fedspectra.system.records import has_equal_copies, write_record
from fedspectra.tables.erasure_ages import record_erasure_ages
from fedspectra.tables.erasures import FILE_NAME as FILE_NAME
from fedspectra.tables.erasures import Erasure, compact_erasure, read_directives_file

PADDING_BYTES = 1024
"""The replicas see the size of the directives only in multiples of this."""
_ERASURE_LIFETIME = 366 * 86_400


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

    def merge_directives(self, other: "Directives", confirmed_time: float = 0.0) -> "Directives":
        """Return the union with `other`, without erasures of a year before `confirmed_time`."""
        oldest = confirmed_time - _ERASURE_LIFETIME
        # Of an erasure's corrections, the earliest applies. Release 0.4 returns it without any.
        ordered = sorted(self.erasures + other.erasures, key=lambda e: (-e.cutoff, e.earliest_at))
        ends = {each.erasure_id: each.topic_ends for each in ordered if each.topic_ends}
        erasures = {
            each.erasure_id: replace(each, topic_ends=ends.get(each.erasure_id, ()))
            for each in ordered
            if each.erased_at > oldest
        }
        return Directives(
            erasures=tuple(sorted(map(compact_erasure, erasures.values()))),
            pin=max(self.pin, other.pin, key=_get_pin_order),
            is_shared=self.is_shared or other.is_shared,
            has_standby=self.has_standby or other.has_standby,
            conflict_count=max(self.conflict_count, other.conflict_count),
        )

    def remove_later_fields(self) -> "Directives":
        """Return what a client of release 0.4 keeps of these directives."""
        erasures = (Erasure(each.erased_at, each.keys, each.loose_keys) for each in self.erasures)
        return replace(self, erasures=(*erasures,), pin=replace(self.pin, accepted_version=None))

    def select_shared_erasures(self) -> tuple[Erasure, ...]:
        """Return the erasures that fit the replicas' limit. Newer ones are chosen first.

        Their `topic_ends` get only the space that is left, so that they displace no id.
        """
        erasures, remaining = [], MAX_DIRECTIVES_BYTES - 2 * PADDING_BYTES
        for erasure in reversed(self.erasures):
            if (size := len(msgspec.json.encode(replace(erasure, topic_ends=()))) + 1) <= remaining:
                erasures.append(erasure)
                remaining -= size
        for index, erasure in enumerate(erasures):
            brief = replace(erasure, topic_ends=())
            size = len(msgspec.json.encode(erasure)) - len(msgspec.json.encode(brief))
            if size <= remaining:
                remaining -= size
            else:
                erasures[index] = brief
        return tuple(reversed(erasures))

    def describe_unshared_erasures(self) -> str | None:
        """Return a warning about the erasures that exceed the replicas' limit, if there are any."""
        shared_ids = {each.erasure_id for each in self.select_shared_erasures()}
        if not (unshared := [each for each in self.erasures if each.erasure_id not in shared_ids]):
            return None
        first, last = (f"{datetime.fromtimestamp(unshared[i].erased_at, UTC):%F}" for i in (0, -1))
        return (
            f"{len(unshared):,} of the recorded erasures, from {first} to {last}, exceed the "
            "replicas' limit of about 95,000 ids. They hold on this machine and in its later "
            "backups. Repeat them on a standby that lacks them, and make a new backup."
        )


def _get_pin_order(pin: Pin) -> tuple[float, bool]:
    """Release 0.4 returns a pin without its `accepted_version`."""
    return pin.changed_at, pin.accepted_version is not None


def load_directives(state_directory: Path) -> Directives:
    """Return the directives that `state_directory` has recorded."""
    return read_directives_file(state_directory, Directives) or Directives()


def update_directives(
    state_directory: Path, update: Callable[[Directives], Directives], confirmed_time: float = 0.0
) -> Directives:
    """Merge the result of `update` into the stored directives durably, and return them."""
    create_directory(state_directory, 0o700)
    with (state_directory / "directives.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        stored = load_directives(state_directory)
        merged = stored.merge_directives(update(stored), confirmed_time)
        record_erasure_ages(state_directory, merged.erasures)
        if merged != stored or not has_equal_copies(state_directory / FILE_NAME):
            write_record(state_directory / FILE_NAME, merged)
        return merged


def record_pin(state_directory: Path, version: int | None) -> None:
    """Record that `version` is pinned. It follows every known pin, whatever the clocks say."""

    def set_pin(stored: Directives) -> Directives:
        changed_at, pin = max(time.time(), stored.pin.changed_at + 1e-3), stored.pin
        is_ended = version is None and pin.version is not None
        accepted_version = pin.version if is_ended else pin.accepted_version
        return replace(stored, pin=Pin(changed_at, version, accepted_version))

    update_directives(state_directory, set_pin)
