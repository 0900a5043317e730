"""A connector that continues a handshake after the request that began it has timed out.

A busy replica queues handshakes, and cannot send an interim reply before them. A client that closed
such a connection would return to the end of that queue, and so prolong the burst.
"""

import asyncio
import time
from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from fedspectra.protocol.limits import MAX_INACTIVITY_TIMEOUT


class ResumingConnector(aiohttp.TCPConnector):
    """Serves one host. The next request takes over a cancelled one's attempt to connect, unless
    that is older than `MAX_INACTIVITY_TIMEOUT`, which bounds the wait for a replaced host."""

    _attempt: tuple[asyncio.Task[ResponseHandler], float] | None = None
    """The attempt for which no request waits, and its start on the clock of `time.monotonic`."""

    async def close(self, *, abort_ssl: bool = False) -> None:
        attempt = self._attempt
        self._discard_attempt()
        await super().close(abort_ssl=abort_ssl)
        if attempt:
            await asyncio.wait([attempt[0]])

    async def _create_connection(self, *arguments: Any, **options: Any) -> ResponseHandler:
        if not (self._attempt and _is_usable(*self._attempt)):
            self._discard_attempt()
        task, started_at = self._attempt or (
            asyncio.create_task(super()._create_connection(*arguments, **options)),
            time.monotonic(),
        )
        self._attempt = None
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            self._discard_attempt()
            self._attempt = task, started_at
            if self.closed:
                self._discard_attempt()
            raise

    def _discard_attempt(self) -> None:
        if self._attempt:
            task, self._attempt = self._attempt[0], None
            task.cancel()
            task.add_done_callback(_close_result)


def _is_usable(task: asyncio.Task[ResponseHandler], started_at: float) -> bool:
    if time.monotonic() - started_at > MAX_INACTIVITY_TIMEOUT:
        return False
    return not task.done() or (not task.exception() and task.result().is_connected())


def _close_result(task: asyncio.Task[ResponseHandler]) -> None:
    if not (task.cancelled() or task.exception()):
        task.result().abort()
