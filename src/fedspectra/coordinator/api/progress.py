"""Interim replies, which let a client tell a working replica from a silent one."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from http import HTTPStatus

from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT, PROGRESS_INTERVAL
from fedspectra.protocol.wire import read_inactivity_timeout

_TICK_INTERVAL = 0.05
"""Short, because one burst of interim replies to all banks would overflow a slow link's queue."""


class _Progress:
    """A request in progress, which `task` handles."""

    __slots__ = ("failure", "interval", "request", "task", "tick")

    def __init__(self, request: Request, task: asyncio.Task[object]) -> None:
        self.request, self.task = request, task
        timeout = read_inactivity_timeout(request.headers)
        self.interval = PROGRESS_INTERVAL * timeout / INACTIVITY_TIMEOUT
        """Between two checks, each with an interim reply. It is a share of the client's timeout."""
        self.tick = 0
        self.failure: UnavailableError | None = None


class ProgressReporter:
    """One timer for all requests in progress, which visits only those whose check is due.

    `check_availability` raises `UnavailableError` if a request must move to another replica.
    """

    def __init__(self, check_availability: Callable[[Request], None]) -> None:
        self._check_availability = check_availability
        self._schedule: defaultdict[int, set[_Progress]] = defaultdict(set)
        """By the time of the next check, in multiples of `_TICK_INTERVAL`."""

    async def await_response(self, request: Request, response: Awaitable[Response]) -> Response:
        """Report progress to the sender of `request` until `response` is complete.

        If `check_availability` raises meanwhile, so does this call.
        """
        task = asyncio.current_task()
        assert task is not None
        self._schedule_check(progress := _Progress(request, task), time.monotonic())
        try:
            return await response
        except asyncio.CancelledError:
            if progress.failure and task.cancelling() == 1:
                raise progress.failure from None
            raise
        except TimeoutError:
            raise UnavailableError("the request timed out") from None
        finally:
            if progress.failure:
                task.uncancel()
            else:
                self._schedule[progress.tick].remove(progress)

    async def run(self) -> None:
        """Send interim replies, and end the requests that must move, until cancelled."""
        while True:
            await asyncio.sleep(_TICK_INTERVAL)
            now = time.monotonic()
            for tick in [each for each in self._schedule if each * _TICK_INTERVAL <= now]:
                for progress in self._schedule.pop(tick):
                    self._report_progress(progress, now)

    def _schedule_check(self, progress: _Progress, now: float) -> None:
        progress.tick = int((now + progress.interval) / _TICK_INTERVAL)
        self._schedule[progress.tick].add(progress)

    def _report_progress(self, progress: _Progress, now: float) -> None:
        try:
            self._check_availability(request := progress.request)
        except UnavailableError as error:
            progress.failure = error
            progress.task.cancel()
        else:
            self._schedule_check(progress, now)
        if request.headers.get("Prefer") == "processing":
            request.send_interim_reply(HTTPStatus.PROCESSING)
