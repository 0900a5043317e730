"""Reading a few of the banks' connections per iteration of the event loop.

The event loop serves every readable socket before it runs anything that they wake. After a commit
it would therefore read hundreds of updates, then validate them all, and only then start on the
disk, the peers and etcd. In small groups those stages overlap. journal/round-latency.md has the
measurements.
"""

import asyncio
import select
from collections.abc import Callable

_SOCKETS_PER_ITERATION = 8


class BoundedPoller:
    """A `Poller` inside the event loop. epoll serves the ready sockets in rotation."""

    def __init__(self) -> None:
        self._callbacks: dict[int, Callable[[], object]] = {}
        self._epoll = select.epoll()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._epoll, self._run_callbacks)

    def add_reader(self, descriptor: int, callback: Callable[[], object], /) -> None:
        self._epoll.register(descriptor, select.EPOLLIN)
        self._callbacks[descriptor] = callback

    def remove_reader(self, descriptor: int, /) -> None:
        if self._callbacks.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def close(self) -> None:
        self._callbacks.clear()
        self._loop.remove_reader(self._epoll)
        self._epoll.close()

    def _run_callbacks(self) -> None:
        for descriptor, _ in self._epoll.poll(0, _SOCKETS_PER_ITERATION):
            if callback := self._callbacks.get(descriptor):
                callback()
