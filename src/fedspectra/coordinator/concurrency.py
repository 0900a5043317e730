"""Small asyncio building blocks."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable


class Signal:
    """Wakes every task that is waiting for something to change."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout: float | None = None) -> None:
        """Return at the next notification, or after `timeout` seconds."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await self._event.wait()

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            await self._event.wait()


class GradualSignal:
    """Like `Signal`, for so many waiters that one iteration of the event loop would stall it."""

    _BATCH_LENGTH = 128

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}

    async def notify(self) -> None:
        """Wake the current waiters in arrival order, one batch per iteration."""
        for number, waiter in enumerate([*self._waiters], 1):
            if not waiter.done():
                waiter.set_result(None)
            if not number % self._BATCH_LENGTH:
                await asyncio.sleep(0)

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            self._waiters[waiter := asyncio.get_running_loop().create_future()] = None
            try:
                await waiter
            finally:
                del self._waiters[waiter]


class CoalescedCall:
    """Serves all concurrent callers with one call that starts after each of them arrived."""

    def __init__(self, function: Callable[[], Awaitable[object]]) -> None:
        self._function = function
        self._started_count = 0
        self._finished_count = 0
        self._requested = asyncio.Event()
        self._finished = Signal()

    async def __call__(self) -> None:
        required_count = self._started_count + 1
        self._requested.set()
        await self._finished.wait_until(lambda: self._finished_count >= required_count)

    async def run(self) -> None:
        """Make the calls, until cancelled."""
        while True:
            await self._requested.wait()
            self._requested.clear()
            self._started_count += 1
            await self._function()
            self._finished_count = self._started_count
            self._finished.notify()


class MemoryBudget:
    """Admits requests in arrival order while their bodies fit in `capacity` bytes."""

    def __init__(self, capacity: int) -> None:
        self._free_bytes = capacity
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()

    @contextlib.asynccontextmanager
    async def reserve(self, byte_count: int) -> AsyncIterator[None]:
        granted = asyncio.get_running_loop().create_future()
        self._waiters.append((byte_count, granted))
        self._grant_waiters()
        try:
            await granted
            yield
        finally:
            if not granted.cancelled():
                self._free_bytes += byte_count
            self._grant_waiters()

    def _grant_waiters(self) -> None:
        while self._waiters:
            byte_count, granted = self._waiters[0]
            if not granted.cancelled():
                if byte_count > self._free_bytes:
                    return
                self._free_bytes -= byte_count
                granted.set_result(None)
            self._waiters.popleft()
