"""Tells the bank's other processes of a pin that a full or read-only disk cannot store."""

from contextlib import suppress
from pathlib import Path

from fedspectra.client.scoring.marker_lock import (
    MarkerLock,
    list_marker_files,
    read_marker_lock,
    write_marker_file,
)
from fedspectra.client.standby.directives import Pin

_MARKER_PREFIX = "pin"
_NO_PIN = (0, 0)
_TICKS_PER_SECOND = 10_000
"""Two pins are at least 10 ticks apart. Rounding down lets the stored pin take precedence."""


def announce_pin(state_directory: Path, pin: Pin) -> MarkerLock:
    """Make `read_announced_pin` return `pin` in every process.

    On a read-only disk, that lasts only while the result exists.
    """
    version = pin.accepted_version if pin.version is None else pin.version
    number = 0 if version is None else 2 * (version + 1) + (pin.version is not None)
    numbers = int(pin.changed_at * _TICKS_PER_SECOND) - 1, number
    with suppress(OSError):
        write_marker_file(state_directory, _MARKER_PREFIX, numbers)
    return MarkerLock(state_directory, *numbers)


def reset_pin_marker(state_directory: Path, stored: Pin) -> None:
    """Leave a marker without a pin for `announce_pin` to rename, unless it has a later pin than
    `stored`. A full disk may refuse a new file."""
    is_reset = list_marker_files(state_directory, _MARKER_PREFIX) == [_NO_PIN]
    if not is_reset and read_announced_pin(state_directory).changed_at <= stored.changed_at:
        with suppress(OSError):
            write_marker_file(state_directory, _MARKER_PREFIX, _NO_PIN)


def read_announced_pin(state_directory: Path) -> Pin:
    """Return the pin of `announce_pin`, or else one that precedes all others."""
    locked = read_marker_lock(state_directory) or _NO_PIN
    ticks, number = max([locked, *list_marker_files(state_directory, _MARKER_PREFIX)])
    version, changed_at = number // 2 - 1 if number else None, ticks / _TICKS_PER_SECOND
    return Pin(changed_at, version) if number % 2 else Pin(changed_at, None, version)
