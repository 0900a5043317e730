"""The client's steps, which run in threads and are reported in its health and its metrics."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

from polars.exceptions import PanicException

from fedspectra.client.health import Health
from fedspectra.client.metrics import ClientMetrics
from fedspectra.protocol.errors import FedspectraError, unwrap_exception_group

logger = logging.getLogger(__name__)

T = TypeVar("T")

_RESTART_DELAY = 5.0
"""Seconds until a failed loop starts again, and until it then counts as recovered."""


class StepRunner:
    """Runs at most one instance of each named step. `task_group` owns the background steps."""

    def __init__(
        self,
        health: Health,
        metrics: ClientMetrics,
        handle_failure: Callable[[str, FedspectraError | OSError], None],
    ) -> None:
        self.task_group = asyncio.TaskGroup()
        self._health, self._metrics, self._handle_failure = health, metrics, handle_failure
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def run_step(self, step: str, function: Callable[[], T]) -> T | None:
        """Return the result of `function`, or None after passing its error to `handle_failure`."""
        self._health.step_start_times[step] = time.time()
        try:
            with self._metrics.step_seconds.labels(step).time():
                result = await asyncio.to_thread(function)
        except (Exception, PanicException) as error:  # A custom network can raise any type.
            self._report_failure(step, error)
            return None
        finally:
            del self._health.step_start_times[step]
        self._health.step_errors.pop(step, None)
        return result

    async def run_loop(self, step: str, function: Callable[[], Awaitable[NoReturn]]) -> NoReturn:
        """Await `function`, and start it again after each error, which is reported as a step's."""
        while True:
            recovery = asyncio.get_running_loop().call_later(
                _RESTART_DELAY, self._health.step_errors.pop, step, None
            )
            try:
                with unwrap_exception_group():
                    await function()
            except Exception as error:
                self._report_failure(step, error)
            finally:
                recovery.cancel()
            await asyncio.sleep(_RESTART_DELAY)

    async def retry_step(self, step: str, function: Callable[[], Awaitable[T]]) -> T:
        """Return the first result of `function`. Each error before it is reported as a step's."""
        while True:
            try:
                result = await function()
            except (Exception, PanicException) as error:
                self._report_failure(step, error)
                await asyncio.sleep(_RESTART_DELAY)
            else:
                self._health.step_errors.pop(step, None)
                return result

    def call_step(self, step: str, function: Callable[[T], None], argument: T) -> None:
        """Call `function` in this thread, and report its error as a step's."""
        try:
            function(argument)
        except (Exception, PanicException) as error:
            self._report_failure(step, error)
        else:
            self._health.step_errors.pop(step, None)

    def start_step(self, step: str, function: Callable[[], None], after: str | None = None) -> None:
        """Run `function` in the background once the step `after` is done, unless `step` runs."""

        async def run_in_order() -> None:
            if after:
                await self.wait_for_step(after)
            await self.run_step(step, function)

        if step not in self._tasks or self._tasks[step].done():
            self._tasks[step] = self.task_group.create_task(run_in_order())

    async def wait_for_step(self, step: str, timeout: float | None = None) -> bool:
        """Return whether the background `step` is done within `timeout` seconds."""
        if step not in self._tasks:
            return True
        done, _ = await asyncio.wait([self._tasks[step]], timeout=timeout)
        return bool(done)

    def _report_failure(self, step: str, cause: BaseException) -> None:
        self._metrics.step_failures.labels(step).inc()
        if isinstance(cause, FedspectraError | OSError):
            error = cause
        else:
            error = FedspectraError(f"{type(cause).__name__}: {cause}")
            error.__cause__ = cause
        # A step that fails on every poll is reported only when its error changes.
        if self._health.step_errors.get(step) != str(error):
            self._health.step_errors[step] = str(error)
            if error is not cause:
                logger.error("Unexpected error in the step %s", step, exc_info=cause)
            self._handle_failure(step, error)
