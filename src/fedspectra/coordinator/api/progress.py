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
    deadline: asyncio.Timeout
    check_availability: Callable[[], None]
    failure: str | None = None
    skips_tick: bool = True
    """A request is reported at every second tick, so a quick one is never reported."""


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
        progress = self._pending[request] = _Progress(asyncio.timeout(None), check_availability)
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
            await asyncio.sleep(PROGRESS_INTERVAL / 2)
            for request, progress in self._pending.items():
                if progress.failure is None:
                    _report_progress(request, progress)


def _report_progress(request: Request, progress: _Progress) -> None:
    try:
        progress.check_availability()
    except UnavailableError as error:
        progress.failure = str(error)
        progress.deadline.reschedule(0)
    if not progress.skips_tick and request.headers.get("Prefer") == "processing":
        request.send_interim_reply(HTTPStatus.PROCESSING)
    progress.skips_tick = not progress.skips_tick
