"""Interim replies, which let a client tell a working replica from a silent one."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from http import HTTPStatus

from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT, PROGRESS_INTERVAL
from fedspectra.protocol.wire import read_inactivity_timeout

_TICK_INTERVAL = 0.05
"""Short, because one burst of interim replies to all banks would overflow a slow link's queue."""


@dataclass(slots=True)
class _Progress:
    deadline: asyncio.Timeout
    check_availability: Callable[[], None]
    interval: float
    """Between two checks, each with an interim reply. It is a share of the client's timeout."""
    check_at: float
    failure: str | None = None


class ProgressReporter:
    """One timer for all requests in progress."""

    def __init__(self) -> None:
        self._pending: dict[Request, _Progress] = {}

    async def await_response(
        self,
        request: Request,
        response: Awaitable[Response],
        check_availability: Callable[[], None],
    ) -> Response:
        """Report progress to the sender of `request` until `response` is complete.

        If `check_availability` raises `UnavailableError` meanwhile, so does this call.
        """
        interval = PROGRESS_INTERVAL * read_inactivity_timeout(request.headers) / INACTIVITY_TIMEOUT
        progress = self._pending[request] = _Progress(
            asyncio.timeout(None), check_availability, interval, time.monotonic() + interval
        )
        try:
            async with progress.deadline:
                return await response
        except TimeoutError:
            raise UnavailableError(progress.failure or "the request timed out") from None
        finally:
            del self._pending[request]

    async def run(self) -> None:
        """Send interim replies, and end the requests that must move, until cancelled."""
        while True:
            await asyncio.sleep(_TICK_INTERVAL)
            now = time.monotonic()
            for request, progress in self._pending.items():
                if progress.check_at < now + _TICK_INTERVAL and progress.failure is None:
                    _report_progress(request, progress, now)


def _report_progress(request: Request, progress: _Progress, now: float) -> None:
    progress.check_at = now + progress.interval
    try:
        progress.check_availability()
    except UnavailableError as error:
        progress.failure = str(error)
        progress.deadline.reschedule(0)
    if request.headers.get("Prefer") == "processing":
        request.send_interim_reply(HTTPStatus.PROCESSING)
