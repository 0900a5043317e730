"""Keeps a step of the machine's clock from counting as a silence of the feed."""

import logging
import secrets
import threading
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedspectra.client.known_header import read_version_time
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.evidence import Deadlines
from fedspectra.system.files import write_atomically
from fedspectra.system.records import load_disposable_json

logger = logging.getLogger(__name__)

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_MIN_STEP_SECONDS = 900
"""A smaller step is within the default `allowed_lateness`."""


class _Record(msgspec.Struct, frozen=True):
    """The steps since the feed got `deadlines`, and the wall clock's offsets after them."""

    boot_id: str
    monotonic_offset: float
    version_offset: float | None = None
    """From the time that the replicas had signed in the latest version."""
    deadlines: Deadlines | None = None
    step_sum: float = 0.0


class ClockSteps:
    """Finds the steps of the wall clock, also those while the client was stopped.

    It compares that clock with the monotonic one, and across a reboot with the replicas'.
    """

    def __init__(self, state_directory: Path) -> None:
        self._state_directory, self._path = state_directory, state_directory / "clock-steps.json"
        self._lock = threading.Lock()
        try:
            self._boot_id = _BOOT_ID_PATH.read_text()
        except OSError:  # Each start then counts as a reboot.
            self._boot_id = secrets.token_hex()
        stored = load_disposable_json(self._path, _Record)
        self._record = stored or _Record(self._boot_id, time.time() - time.monotonic())

    def measure_steps(self, deadlines: Deadlines | None) -> float:
        """Return the seconds by which the clock has stepped forward since the feed got `deadlines`.

        Call this before each ingest too, since that computes deadlines on the present clock.
        """
        with self._lock:
            earlier, offset = self._record, time.time() - time.monotonic()
            step_sum = earlier.step_sum if deadlines == earlier.deadlines else 0.0
            if earlier.boot_id == self._boot_id:
                if abs(step := offset - earlier.monotonic_offset) >= _MIN_STEP_SECONDS:
                    step_sum += step
            elif deadlines == earlier.deadlines:
                return step_sum + self._estimate_step(earlier.version_offset)
            self._record = replace(earlier, boot_id=self._boot_id, monotonic_offset=offset)
            if (deadlines, step_sum) != (earlier.deadlines, earlier.step_sum):
                version_offset = self._measure_version_offset()
                self._record = _Record(self._boot_id, offset, version_offset, deadlines, step_sum)
                try:
                    write_atomically(self._path, msgspec.json.encode(self._record))
                except (FedspectraError, OSError) as error:
                    logger.warning("Cannot save the clock's offset in %s: %s", self._path, error)
            return step_sum

    def _estimate_step(self, earlier_offset: float | None) -> float:
        """Return the forward step since the version offset was `earlier_offset`.

        An offset includes the age of its version, so a fall can also be the end of a stall.
        """
        if earlier_offset is None or (offset := self._measure_version_offset()) is None:
            return 0.0
        return step if (step := offset - earlier_offset) >= _MIN_STEP_SECONDS else 0.0

    def _measure_version_offset(self) -> float | None:
        version_time = read_version_time(self._state_directory)
        return None if version_time is None else time.time() - version_time
