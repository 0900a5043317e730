"""Records the traffic of the real client transport, and loses or duplicates some of it."""

import asyncio
import contextlib
import contextvars
import random

from fedspectra.transport import ConnectionPool, Response
from tests.faults.failpoints import replace_function
from tests.faults.history import HistoryWriter
from tests.faults.recorder import UPDATES_PATH, send_recorded_request

CURRENT_CLIENT: contextvars.ContextVar[str] = contextvars.ContextVar("client")
MAX_DUPLICATE_DELAY = 4.0


class ClientNetwork:
    """Takes the place of `ConnectionPool.send_request` in this process."""

    def __init__(self, history: HistoryWriter) -> None:
        self._history = history
        self._pools: dict[str, set[ConnectionPool]] = {}
        self._duplicates: set[asyncio.Task] = set()
        self.impair_requests()
        replace_function(
            "fedspectra.transport:ConnectionPool.send_request",
            lambda _: lambda *arguments, **options: self._send_request(*arguments, **options),
        )

    def impair_requests(
        self, probability: float = 0.0, unreachable_ports: tuple[int, ...] = ()
    ) -> None:
        """Lose a reply, and duplicate an update, each with `probability`."""
        self._probability, self._unreachable_ports = probability, unreachable_ports

    async def _send_request(
        self, pool, method, path, *arguments, inactivity_timeout, **options
    ) -> Response:
        client = CURRENT_CLIENT.get()
        pools = self._pools.setdefault(client, set())
        pools.add(pool)

        async def send_to(target: ConnectionPool) -> Response:
            return await send_recorded_request(
                self._history,
                client,
                target,
                method,
                path,
                *arguments,
                inactivity_timeout=inactivity_timeout,
                **options,
            )

        async def send_duplicate() -> None:
            await asyncio.sleep(random.random() ** 4 * MAX_DUPLICATE_DELAY)
            with contextlib.suppress(OSError):
                await send_to(random.choice(list(pools)))

        if pool.port in self._unreachable_ports:
            await asyncio.sleep(inactivity_timeout)
            raise TimeoutError("injected partition")
        if path == UPDATES_PATH and random.random() < self._probability:
            self._duplicates.add(task := asyncio.create_task(send_duplicate()))
            task.add_done_callback(self._duplicates.discard)
        response = await send_to(pool)
        if random.random() < self._probability:
            raise ConnectionResetError("injected loss of the reply")
        return response
