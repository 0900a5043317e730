"""The replica's end of its HTTP workers, which take TLS, HTTP and validation off its event loop.

A worker has no state and decides nothing: the replica's handler answers every request, and orders
every interim reply. So a paused replica is silent, and a lost worker only costs its connections.
"""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from fedspectra.coordinator.http.channel import Channel, Kind
from fedspectra.coordinator.http.dispatcher import Dispatcher
from fedspectra.coordinator.http.messages import (
    RequestHandler,
)
from fedspectra.protocol.wire import RELEASE

logger = logging.getLogger(__name__)

BANKS_PER_WORKER = 500
"""A smaller consortium gains less from a worker than the second process adds to each request."""
MAX_WORKER_COUNT = 6
_RESERVED_CORE_COUNT = 2
_BANKS_PER_HANDSHAKE = 2
"""Estimates the number of banks from the waiting handshakes, until the replica has read it."""
_SIZE_CHECK_INTERVAL = 0.2
_RESTART_DELAY = 5.0
_PING_INTERVAL = 0.5
_MAX_MISSED_PING_COUNT = 30
"""Counted in pings, not seconds, so that a pause of the whole replica ends no worker."""
_SEND_TIMEOUT = 5.0
_SEND_RETRY_DELAY = 0.1


class WorkerPool:
    """Runs one worker per `BANKS_PER_WORKER` of `get_bank_count()`, as far as there are cores."""

    def __init__(
        self, kit_directory: Path, handle_request: RequestHandler, get_bank_count: Callable[[], int]
    ) -> None:
        self._kit_directory = kit_directory
        self._handle_request = handle_request
        self._get_bank_count = get_bank_count
        spare_core_count = len(os.sched_getaffinity(0)) - _RESERVED_CORE_COUNT
        self._max_count = min(max(spare_core_count, 1), MAX_WORKER_COUNT)
        self._target_count = 0
        self._inboxes: deque[socket.socket] = deque()
        """For each running worker, the socket on which it receives connections."""
        self._send_lock = asyncio.Lock()

    def is_needed(self, handshake_count: int) -> bool:
        """Return whether workers should get new connections, of which `handshake_count` wait."""
        bank_count = max(self._get_bank_count(), _BANKS_PER_HANDSHAKE * handshake_count)
        count = min(bank_count // BANKS_PER_WORKER, self._max_count)
        self._target_count = max(self._target_count, count)
        return self._target_count > 0

    async def send_connection(self, connection: socket.socket) -> bool:
        """Give `connection` to the next worker and close it here, or return False if none can."""
        deadline = time.monotonic() + _SEND_TIMEOUT
        async with self._send_lock:
            while time.monotonic() < deadline:
                for _ in range(len(self._inboxes)):
                    self._inboxes.rotate()
                    with contextlib.suppress(OSError):  # A starting worker's inbox can be full.
                        socket.send_fds(self._inboxes[0], [b"\0"], [connection.fileno()])
                        connection.close()
                        return True
                await asyncio.sleep(_SEND_RETRY_DELAY)
        return False

    async def run(self) -> None:
        """Start the workers that are needed, and replace those that end, until cancelled."""
        started_count = 0
        async with asyncio.TaskGroup() as tasks:
            while True:
                self.is_needed(0)
                for _ in range(started_count, started_count := self._target_count):
                    tasks.create_task(self._supervise_worker())
                await asyncio.sleep(_SIZE_CHECK_INTERVAL)

    async def _supervise_worker(self) -> NoReturn:
        while True:
            try:
                cause = f"exit status {await self._run_worker()}"
            except OSError as error:
                cause = str(error)
            logger.warning("an HTTP worker has ended (%s), and will be replaced", cause)
            await asyncio.sleep(_RESTART_DELAY)

    async def _run_worker(self) -> int:
        """Return the exit status of one worker process, after answering all its requests."""
        with contextlib.ExitStack() as stack:
            end, worker_end = map(stack.enter_context, socket.socketpair())
            inbox, worker_inbox = map(
                stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET)
            )
            descriptors = worker_end.fileno(), worker_inbox.fileno()
            arguments = map(str, (RELEASE, self._kit_directory, *descriptors))
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", f"{__package__}.worker", *arguments],
                stdin=subprocess.DEVNULL,
                pass_fds=descriptors,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            worker_end.close()
            worker_inbox.close()
            inbox.setblocking(False)
            dispatcher = Dispatcher(channel := Channel(), self._handle_request)
            stack.callback(dispatcher.cancel_requests)
            await channel.connect(end.dup(), dispatcher.apply_message)
            stack.callback(channel.close)
            self._inboxes.append(inbox)
            stack.callback(self._inboxes.remove, inbox)
            stack.callback(asyncio.create_task(_close_when_silent(channel)).cancel)
            await channel.wait_closed()
        return process.returncode


async def _close_when_silent(channel: Channel) -> None:
    """Close `channel` once its worker hangs, which then replaces that worker."""
    missed_count = 0
    while missed_count < _MAX_MISSED_PING_COUNT:
        frame_count = channel.received_frame_count
        channel.send_message(Kind.PING, -1)
        await asyncio.sleep(_PING_INTERVAL)
        missed_count = missed_count + 1 if channel.received_frame_count == frame_count else 0
    logger.warning("an HTTP worker has not answered %d pings", missed_count)
    channel.close()
