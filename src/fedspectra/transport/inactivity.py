"""A timeout on the time since the last received byte.

A machine that loses power sends no TCP reset, and a fixed request timeout cannot tell it from a
long poll or a large upload. Replicas therefore send `102 Processing` while they work. aiohttp's
`sock_read` timeout does not fit: it starts only after the request body is sent, and an interim
reply cancels it.
"""

import asyncio
import time
from contextvars import ContextVar
from typing import cast

import aiohttp
from aiohttp.connector import Connection

_CONNECT_FACTOR = 2
"""Connecting takes several round trips, and an abandoned handshake adds to a replica's load."""
_RECHECK_DELAY = 0.05
_CURRENT_TIMER: ContextVar["InactivityTimer"] = ContextVar("inactivity_timer")


class InactivityTimer:
    """Expires `deadline` when the request in its block receives nothing for `timeout` seconds.

    The session's `response_class` must be `TimedResponse`. Connecting may take twice as long. If
    the block fails, its connection is aborted, so that it does not go on sending the request.
    """

    def __init__(self, deadline: asyncio.Timeout, timeout: float) -> None:
        self._deadline = deadline
        self._timeout = timeout
        self._monitor: _ActivityMonitor | None = None

    def __enter__(self) -> None:
        self._token = _CURRENT_TIMER.set(self)
        self._connect_by = time.monotonic() + _CONNECT_FACTOR * self._timeout
        self._schedule_check(self._timeout, is_recheck=False)

    def __exit__(self, error_type: object, *_: object) -> None:
        self._handle.cancel()
        _CURRENT_TIMER.reset(self._token)
        del self._handle  # Its context refers to this timer, which would be a reference cycle.
        if error_type and self._monitor:
            self._monitor.abort_connection()

    def watch_connection(self, transport: asyncio.Transport) -> None:
        """Restart the timer now, and whenever `transport` receives data."""
        if not isinstance(monitor := transport.get_protocol(), _ActivityMonitor):
            transport.set_protocol(monitor := _ActivityMonitor(transport))
        monitor.active_at, self._monitor = time.monotonic(), monitor

    def _schedule_check(self, delay: float, is_recheck: bool) -> None:
        loop = asyncio.get_running_loop()
        self._handle = loop.call_later(max(delay, _RECHECK_DELAY), self._check_activity, is_recheck)

    def _check_activity(self, is_recheck: bool) -> None:
        monitor = self._monitor
        expires_at = monitor.active_at + self._timeout if monitor else self._connect_by
        remaining = expires_at - time.monotonic()
        if remaining <= 0 and is_recheck:
            self._deadline.reschedule(0)
        else:
            # If this process was the one that stalled, unread bytes are waiting in the socket.
            # The recheck lets the event loop read them first.
            self._schedule_check(remaining, is_recheck=remaining <= 0)


class TimedResponse(aiohttp.ClientResponse):
    """Passes its connection to the `InactivityTimer` of the current task."""

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        if connection.transport and not connection.transport.is_closing():
            _CURRENT_TIMER.get().watch_connection(connection.transport)
        return await super().start(connection)


class _ActivityMonitor(asyncio.Protocol):
    """Forwards a connection's events to aiohttp, and records when data last arrived."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self.active_at = 0.0
        self._transport: asyncio.Transport | None = transport
        self._protocol = cast(asyncio.Protocol, transport.get_protocol())

    def abort_connection(self) -> None:
        if self._transport:
            self._transport.abort()

    def data_received(self, data: bytes) -> None:
        self.active_at = time.monotonic()
        self._protocol.data_received(data)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def connection_lost(self, exception: Exception | None) -> None:
        self._transport = None
        self._protocol.connection_lost(exception)
