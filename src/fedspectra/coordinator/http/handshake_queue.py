"""Spreads a burst of TLS handshakes over iterations of the event loop.

One iteration with 1,000 handshakes would delay every interim reply beyond its client's timeout.
Those clients would connect again, and so prolong the burst.
"""

import asyncio
import select
import socket
import time
from collections import OrderedDict, deque
from collections.abc import Callable

MAX_HANDSHAKES_PER_ITERATION = 16
_MIN_SECONDS_PER_HANDSHAKE = 0.012
"""A batch has one handshake for so much time in the previous iteration, or for twice their cost,
so handshakes get half of a busy loop, and leave the iterations of an otherwise idle one short.
A replica needs hundreds of iterations to catch up."""


class HandshakeQueue:
    """Admits connections round-robin by address, so that one address cannot delay the others.

    Admission does not wait for earlier handshakes to end, so a stalled one blocks no other.
    `get_cost` returns the measured seconds of a handshake, which a starved CPU multiplies.
    """

    def __init__(self, get_cost: Callable[[], float]) -> None:
        self._get_cost = get_cost
        self._waiters: OrderedDict[str, deque[tuple[socket.socket, asyncio.Future[bool]]]]
        self._waiters = OrderedDict()

    async def wait_for_admission(self, connection: socket.socket, address: str) -> bool:
        """Return True when the handshake may begin, or False if `connection` has ended by then."""
        loop = asyncio.get_running_loop()
        if not self._waiters:
            loop.call_soon(self._admit_batch, time.monotonic())
        future: asyncio.Future[bool] = loop.create_future()
        self._waiters.setdefault(address, deque()).append((connection, future))
        return await future

    def _admit_batch(self, scheduled_at: float) -> None:
        spacing = max(_MIN_SECONDS_PER_HANDSHAKE, 2 * self._get_cost())
        due_count = int((time.monotonic() - scheduled_at) / spacing)
        batch_size = min(max(due_count, 1), MAX_HANDSHAKES_PER_ITERATION)
        admitted_count = 0
        while self._waiters and admitted_count < batch_size:
            address, waiters = self._waiters.popitem(last=False)
            connection, future = waiters.popleft()
            if waiters:
                self._waiters[address] = waiters
            if not future.cancelled():
                future.set_result(is_open := _is_connection_open(connection))
                admitted_count += is_open
        if self._waiters:
            asyncio.get_running_loop().call_soon(self._admit_batch, time.monotonic())


def _is_connection_open(connection: socket.socket) -> bool:
    """Unlike a read, `POLLRDHUP` detects the end of the stream behind an unread ClientHello."""
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return not poller.poll(0)
