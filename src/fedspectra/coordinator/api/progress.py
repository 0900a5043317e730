"""Interim replies, which let a client tell a working replica from a silent one."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from aiohttp import web
from aiohttp.typedefs import Handler

from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import PROGRESS_INTERVAL

_INTERIM_REPLY = b"HTTP/1.1 102 Processing\r\n\r\n"


@dataclass(slots=True, eq=False)
class _PendingRequest:
    transport: asyncio.Transport | None
    """None if the client did not ask for interim replies."""
    timeout: asyncio.Timeout | None
    """None if the request needs no majority."""
    skips_tick: bool = True
    """A request is reported at every second tick, so a quick one is never reported."""


class ProgressReporter:
    """One timer for all requests in progress."""

    def __init__(self, is_ready: Callable[[], bool]) -> None:
        self._is_ready = is_ready
        self._pending: set[_PendingRequest] = set()

    async def call_handler(
        self, handler: Handler, request: web.Request, needs_majority: bool
    ) -> web.StreamResponse:
        """Run a handler that returns its whole response, so that no interim reply can split it."""
        transport = request.transport if request.headers.get("Prefer") == "processing" else None
        timeout = asyncio.timeout(None)
        pending = _PendingRequest(transport, timeout if needs_majority else None)
        try:
            async with timeout:
                self._pending.add(pending)
                return await handler(request)
        except TimeoutError:
            raise UnavailableError("the replica lost contact with a majority") from None
        finally:
            self._pending.discard(pending)

    async def run(self) -> None:
        """Send interim replies, and end the requests that cannot finish, until cancelled."""
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL / 2)
            self._report_progress()

    def _report_progress(self) -> None:
        is_ready = self._is_ready()
        for pending in self._pending:
            if pending.timeout and not is_ready:
                if not pending.timeout.expired():
                    pending.timeout.reschedule(0)
            elif (
                not pending.skips_tick and pending.transport and not pending.transport.is_closing()
            ):
                pending.transport.write(_INTERIM_REPLY)
            pending.skips_tick = not pending.skips_tick
