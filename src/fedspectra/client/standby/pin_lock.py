"""Tells the bank's other processes of a pin that a full or read-only disk cannot store."""

from pathlib import Path

from fedspectra.client.scoring.marker_lock import MarkerLock, read_marker_lock
from fedspectra.client.standby.directives import Pin

_TICKS_PER_SECOND = 10_000
"""Two pins are at least 10 ticks apart. Rounding down lets the stored pin take precedence."""


def announce_pin(state_directory: Path, pin: Pin) -> MarkerLock:
    """Make `read_announced_pin` return `pin` in every process, while the result exists."""
    version = pin.accepted_version if pin.version is None else pin.version
    number = 0 if version is None else 2 * (version + 1) + (pin.version is not None)
    return MarkerLock(state_directory, int(pin.changed_at * _TICKS_PER_SECOND) - 1, number)


def read_announced_pin(state_directory: Path) -> Pin:
    """Return the pin of `announce_pin`, or else one that precedes all others."""
    ticks, number = read_marker_lock(state_directory) or (0, 0)
    version, changed_at = number // 2 - 1 if number else None, ticks / _TICKS_PER_SECOND
    return Pin(changed_at, version) if number % 2 else Pin(changed_at, None, version)
