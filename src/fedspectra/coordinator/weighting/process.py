"""The replica's end of the weighting process."""

import asyncio
import contextlib
import os
import sys
from asyncio.subprocess import PIPE, Process
from pathlib import Path
from types import NoneType
from typing import Self, TypeVar

import msgspec

from fedspectra.coordinator.rounds.records import Seal
from fedspectra.coordinator.weighting import messages
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.wire import RELEASE
from fedspectra.weighting.direction import DirectionReference

Reply = TypeVar("Reply")

_REQUEST_TIMEOUT = 120.0
_ACTIVITY_INTERVAL = 0.5
_MAX_IDLE_SAMPLE_COUNT = 8
"""Counted in samples, not seconds, so that a pause of the whole replica ends no request."""
_EXIT_TIMEOUT = 2.0
_READ_BUFFER_BYTES = 8 << 20
_MALLOC_SETTINGS = {
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
}
"""By default glibc returns NumPy's temporary arrays to the kernel, and the page faults of the next
ones take a quarter of the weighting's time."""


class WeightingProcess:
    """A child process that serves one request at a time, and is replaced after any failure."""

    def __init__(self, segment_directory: Path) -> None:
        self._command = [
            sys.executable,
            "-P",
            "-m",
            __package__,
            str(segment_directory),
            RELEASE,
        ]
        self._process: Process | None = None
        self._max_idle_count = _MAX_IDLE_SAMPLE_COUNT

    async def __aenter__(self) -> Self:
        # A standby starts it too, so that a takeover does not wait for the imports.
        self._process = await self._start_process()
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._stop_process()

    async def start_round(self, start: messages.StartRound) -> None:
        """Prepare a round. After any failure, this must be the next request."""
        await self._send_request(start, NoneType)

    async def add_updates(
        self, updates: list[messages.PendingUpdate], references: dict[int, DirectionReference]
    ) -> set[str]:
        """Read and score `updates`, or return the missing or damaged segments among them."""
        return await self._send_request(messages.AddUpdates(updates, references), set[str])

    async def weigh_updates(self, seal: Seal, rollback_version: int) -> dict[ClientId, float]:
        """Return the coefficient of each added update in the sum: weight x clip factor."""
        request = messages.WeighUpdates(seal, rollback_version)
        return await self._send_request(request, dict[ClientId, float])

    async def encode_weights(self) -> messages.EncodedWeights:
        """Return the rest of the result of `weigh_updates`, which ends the round."""
        weights = await self._send_request(messages.EncodeWeights(), messages.EncodedWeights)
        self._max_idle_count = _MAX_IDLE_SAMPLE_COUNT
        return weights

    async def _send_request(self, request: messages.Request, reply_type: type[Reply]) -> Reply:
        try:
            process = self._process = self._process or await self._start_process()
            assert process.stdin and process.stdout
            async with asyncio.timeout(_REQUEST_TIMEOUT) as deadline:
                watchdog = asyncio.create_task(self._expire_when_idle(process.pid, deadline))
                try:
                    if not process.stdin.is_closing():
                        process.stdin.writelines(messages.encode_frame(request))
                    prefix = await process.stdout.readexactly(messages.LENGTH_PREFIX.size)
                    [length] = messages.LENGTH_PREFIX.unpack(prefix)
                    content = await process.stdout.readexactly(length)
                finally:
                    watchdog.cancel()
        except TimeoutError:
            await self._stop_process()
            raise UnavailableError(
                f"the weighting process did not answer {type(request).__name__}, and was replaced"
            ) from None
        except (EOFError, OSError) as error:
            cause = await self._stop_process() or repr(error)
            raise UnavailableError(f"the weighting process failed: {cause}") from error
        except asyncio.CancelledError:
            await self._stop_process()  # The next request would get this one's reply.
            raise
        return msgspec.msgpack.decode(content, type=reply_type)

    async def _expire_when_idle(self, pid: int, deadline: asyncio.Timeout) -> None:
        """Expire `deadline` once the process stops running, as when it is paused or blocked."""
        previous_counters, idle_count = b"", 0
        with contextlib.suppress(OSError):
            while idle_count < self._max_idle_count:
                await asyncio.sleep(_ACTIVITY_INTERVAL)
                counters = Path(f"/proc/{pid}/stat").read_bytes()  # CPU time and page faults.
                idle_count = idle_count + 1 if counters == previous_counters else 0
                previous_counters = counters
            self._max_idle_count *= 2  # A very slow disk must still complete the round.
            if not deadline.expired():
                deadline.reschedule(0)

    async def _start_process(self) -> Process:
        return await asyncio.create_subprocess_exec(
            *self._command,
            env=os.environ | _MALLOC_SETTINGS | {"OPENBLAS_NUM_THREADS": "1"},  # It forks.
            stdin=PIPE,
            stdout=PIPE,
            stderr=PIPE,
            limit=_READ_BUFFER_BYTES,
        )

    async def _stop_process(self) -> str:
        """Return the last line of its error output."""
        if (process := self._process) is None:
            return ""
        self._process = None
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        output = b""
        with contextlib.suppress(TimeoutError):  # A process that waits for a hung disk cannot exit.
            async with asyncio.timeout(_EXIT_TIMEOUT):
                _, output = await process.communicate()
        return output.decode(errors="replace").strip().rpartition("\n")[2]
