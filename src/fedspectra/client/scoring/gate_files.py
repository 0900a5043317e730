"""The stored state of the bank's gate, which all of its processes share.

    gate/selected-V-R      empty: version V has passed, and a rollback has withdrawn all before R
    gate/accepted.bin      version V, unless the disk was full
    gate/lowest-loss.bin   the two versions that a new one is compared with
    gate/most-alerts.bin
    gate/pinned.bin        the version that the pin in the bank's directives names

V and R are in a file name because a full disk still allows a rename. On a read-only disk they are
in a `MarkerLock`. The other files are copies of the consortium's versions, so they can be
downloaded again, and an erasure need not delete them.
"""

import fcntl
import logging
import os
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from fedspectra.client.model_cache import load_model_version, save_model_version
from fedspectra.client.scoring.marker_lock import (
    MarkerLock,
    list_marker_files,
    read_marker_lock,
    write_marker_file,
)
from fedspectra.client.standby import directives
from fedspectra.client.standby.pin_lock import read_announced_pin
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.files import create_directory, read_file_revision, sync_directory
from fedspectra.system.locks import keep_state_owner

logger = logging.getLogger(__name__)

ACCEPTED, PINNED = "accepted.bin", "pinned.bin"
REFERENCES = ("lowest-loss.bin", "most-alerts.bin")
_MARKER_PREFIX = "selected"


class SelectionError(UnavailableError):
    """The selected version cannot score, and no other version may."""


class Marker(NamedTuple):
    """The number of the accepted version, and the latest rollback that the gate has applied."""

    version: int
    rollback_version: int


class Revision(NamedTuple):
    """Values that change with the pinned version and with the accepted one."""

    pinned: object
    accepted: object


class GateFiles:
    """The gate's files in `state_directory`. Each thread needs its own instance.

    A version that cannot be written stays in this instance, until `save_pending` succeeds.
    """

    def __init__(self, state_directory: Path) -> None:
        self._state_directory, self._directory = state_directory, state_directory / "gate"
        self._cache: dict[str, tuple[object, ModelVersion]] = {}
        self.pending: dict[str, ModelVersion] = {}
        self._marker_lock: MarkerLock | None = None
        self._unwritten_marker: Marker | None = None
        """The latest that any process has announced. It outlasts that process."""
        self._announced_pin = directives.Pin()
        """Likewise."""

    @contextmanager
    def lock_files(self, *, is_shared: bool = False) -> Iterator[None]:
        """Exclude writers, and unless `is_shared` readers too. It needs no space on the disk."""
        with ExitStack() as stack:
            if not is_shared:
                with suppress(OSError):  # The writes then fail, and report the cause.
                    stack.enter_context(keep_state_owner(self._directory, self._state_directory))
                    create_directory(self._directory, 0o700)
            with suppress(FileNotFoundError):
                stack.callback(os.close, descriptor := os.open(self._directory, os.O_RDONLY))
                fcntl.flock(descriptor, fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX)
            yield

    def read_revision(self) -> Revision:
        """Return values that change with the pin and with the accepted version."""
        pin_paths = self._state_directory / directives.FILE_NAME, self._directory / PINNED
        accepted = read_file_revision(self._directory / ACCEPTED), self.read_marker()
        return Revision(
            (*map(read_file_revision, pin_paths), self._update_announced_pin()), accepted
        )

    def read_marker(self) -> Marker | None:
        """Return the marker, or None if no version has passed since release 0.5."""
        markers = [*filter(None, [self._unwritten_marker])]
        if announced := read_marker_lock(self._directory):
            markers.append(Marker(*announced))
        self._unwritten_marker = max(markers, default=None)
        markers += (Marker(*each) for each in list_marker_files(self._directory, _MARKER_PREFIX))
        return max(markers, default=None)

    def note_rollback(self, version: int) -> None:
        """Make `read_marker` of this instance withdraw all versions before `version`."""
        marker = Marker(version, version)
        self._unwritten_marker = max(marker, self._unwritten_marker or marker)

    def read_pin(self) -> directives.Pin:
        """Return the latest pin. If the directives have lost it, `PINNED` still has it."""
        pin = self._update_announced_pin()
        with suppress(StorageError, OSError):
            recorded = directives.load_directives(self._state_directory).pin
            pin = max(recorded, pin, key=lambda each: each.changed_at)
        if pin.changed_at:
            return pin
        if not self.has_file(PINNED):
            return directives.Pin()
        if pinned := self.load_version(PINNED):
            return directives.Pin(version=pinned.version)
        raise SelectionError(
            f"{self._directory / PINNED} is damaged, so the pinned version is unknown. Run "
            "`fedspectra pin-version` or `fedspectra unpin-version`."
        )

    def has_file(self, name: str) -> bool:
        """Return whether the file `name` exists, even if it is damaged."""
        return (self._directory / name).exists()

    def load_version(self, name: str) -> ModelVersion | None:
        """Return the version in the file `name`, or None if that is absent or damaged."""
        revision, stored = read_file_revision(self._directory / name), None
        if name in self._cache and self._cache[name][0] == revision:
            stored = self._cache[name][1]
        elif stored := load_model_version(self._directory, name):
            self._cache[name] = revision, stored
        pending = self.pending.get(name)
        if pending and (name == PINNED or stored is None or stored.version < pending.version):
            return pending
        self.pending.pop(name, None)
        return stored

    def load_accepted(self) -> ModelVersion | None:
        """Return the latest version that has passed and of which the bank has an intact copy."""
        accepted, marker = self.load_version(ACCEPTED), self.read_marker()
        if marker and (accepted is None or accepted.version < marker.version):
            accepted = self.find_version(marker.version) or accepted
        references = filter(None, map(self.load_version, () if accepted else REFERENCES))
        return accepted or max(references, key=lambda each: each.version, default=None)

    def find_version(self, version: int) -> ModelVersion | None:
        """Return any intact copy of `version` in the state directory."""
        for name in (PINNED, ACCEPTED, *REFERENCES):
            if (stored := self.load_version(name)) and stored.version == version:
                return stored
        saved = load_model_version(self._state_directory)
        return saved if saved and saved.version == version else None

    def save_version(self, model_version: ModelVersion, names: Iterable[str]) -> None:
        """Make `model_version` the content of the files `names`. The caller holds the lock."""
        model_version = replace(model_version, entry=None)
        self.pending |= dict.fromkeys(names := [*names], model_version)
        try:
            for name in names:
                self._write_pending(name)
        except OSError as error:  # A bank with a full disk still needs its scores.
            logger.warning("Cannot store version %d: %s", model_version.version, error)

    def save_pending(self) -> None:
        """Write the `pending` versions, or raise `OSError`. The caller holds the lock."""
        for name, model_version in [*self.pending.items()]:
            # Another process may have made a later selection since.
            if name == PINNED:
                is_current = model_version.version == self.read_pin().version
            else:
                is_current = self.load_version(name) is model_version
            if is_current:
                self._write_pending(name)
            self.pending.pop(name, None)
        if self._marker_lock and (marker := self.read_marker()):
            self.write_marker(marker)

    def delete_pinned(self) -> None:
        """Delete `PINNED`. The caller holds the lock."""
        self.pending.pop(PINNED, None)
        with suppress(FileNotFoundError):
            (self._directory / PINNED).unlink()
            sync_directory(self._directory)

    def write_marker(self, marker: Marker) -> None:
        """Replace the marker, or log why that fails. The caller holds the lock."""
        try:
            write_marker_file(self._directory, _MARKER_PREFIX, marker)
            self._marker_lock = self._unwritten_marker = None
        except OSError as error:
            logger.warning("Cannot record that version %d has passed: %s", marker.version, error)
            with suppress(OSError):
                self._marker_lock = MarkerLock(self._directory, *marker)

    def _update_announced_pin(self) -> directives.Pin:
        pins = self._announced_pin, read_announced_pin(self._state_directory)
        self._announced_pin = max(pins, key=lambda each: each.changed_at)
        return self._announced_pin

    def _write_pending(self, name: str) -> None:
        save_model_version(self._directory, self.pending[name], name)
        self._cache[name] = read_file_revision(self._directory / name), self.pending.pop(name)
