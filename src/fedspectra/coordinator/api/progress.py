"""Interim replies, which let a client tell a working replica from a silent one."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from http import HTTPStatus

from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import PROGRESS_INTERVAL


@dataclass(slots=True)
class _Progress:
    timeout: asyncio.Timeout | None
    """None if the request needs no majority."""
    skips_tick: bool = True
    """A request is reported at every second tick, so a quick one is never reported."""


class ProgressReporter:
    """One timer for all requests in progress."""

    def __init__(self, is_ready: Callable[[], bool]) -> None:
        self._is_ready = is_ready
        self._pending: dict[Request, _Progress] = {}

    async def await_response(
        self, request: Request, response: Awaitable[Response], needs_majority: bool
    ) -> Response:
        """Report progress to the sender of `request` until `response` is complete."""
        try:
            async with asyncio.timeout(None) as timeout:
                self._pending[request] = _Progress(timeout if needs_majority else None)
                return await response
        except TimeoutError:
            raise UnavailableError("the replica lost contact with a majority") from None
        finally:
            del self._pending[request]

    async def run(self) -> None:
        """Send interim replies, and end the requests that cannot finish, until cancelled."""
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL / 2)
            self._report_progress()

    def _report_progress(self) -> None:
        is_ready = self._is_ready()
        for request, progress in self._pending.items():
            if progress.timeout and not is_ready:
                if not progress.timeout.expired():
                    progress.timeout.reschedule(0)
            elif not progress.skips_tick and request.headers.get("prefer") == "processing":
                request.send_interim_reply(HTTPStatus.PROCESSING)
            progress.skips_tick = not progress.skips_tick
