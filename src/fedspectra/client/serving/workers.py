"""The processes of `fedspectra serve`, over which the kernel spreads the connections.

The first process is a worker too. It starts the others once it has loaded the bank's state, so that
they find the epoch fitted and the kernels compiled, and it replaces any that exits.
"""

import asyncio
import gc
import logging
import multiprocessing
import os
import sys
import threading
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from multiprocessing.connection import Connection
from typing import NamedTuple, NoReturn

from fedspectra.client.config import ClientConfig
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.client.serving.server import ScoreServer
from fedspectra.client.serving.state import StateFollower
from fedspectra.kernels.threads import get_thread_count
from fedspectra.protocol.errors import unwrap_exception_group
from fedspectra.system.event_loop import run_event_loop

logger = logging.getLogger(__name__)

_MAX_DEFAULT_WORKER_COUNT = 6
_RESTART_DELAY = 1.0
_GIL_SWITCH_INTERVAL = 0.0002
"""With Python's 5 ms, a thread that loads a new state delays each system call of a request."""


class _WorkerArguments(NamedTuple):
    config: ClientConfig
    metrics: SharedMetrics
    token: bytes
    initialize_process: Callable[[], None]


async def run_workers(
    config: ClientConfig,
    initialize_process: Callable[[], None],
    serve_commands: Callable[[StateFollower], Awaitable[None]],
) -> None:
    """Serve until cancelled. Each new process first calls the picklable `initialize_process`.

    This process also runs `serve_commands`, once it has a state.
    """
    default_count = min(max(3 * get_thread_count() // 4, 1), _MAX_DEFAULT_WORKER_COUNT)
    worker_count = (config.serving.workers if config.serving else None) or default_count
    server = ScoreServer(config, metrics := SharedMetrics(worker_count))
    arguments = _WorkerArguments(config, metrics, server.token, initialize_process)
    server.check_address()
    # Otherwise a caller that waits for /readyz would open all its connections to this process.
    server.is_starting = True
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    with unwrap_exception_group():
        async with server.accept_connections(), asyncio.TaskGroup() as tasks:
            tasks.create_task(server.follow_state())
            await server.has_state.wait()
            gc.freeze()
            events = [asyncio.Event() for _ in range(1, worker_count)]
            for index, is_listening in enumerate(events, 1):
                tasks.create_task(_supervise_worker(arguments, index, is_listening))
            for is_listening in events:
                await is_listening.wait()
            server.is_starting = False
            logger.info(
                "Serving scores on %s with %d workers", server.settings.listen, worker_count
            )
            await serve_commands(server.follower)


async def _supervise_worker(
    arguments: _WorkerArguments, index: int, is_listening: asyncio.Event
) -> NoReturn:
    context = multiprocessing.get_context("spawn")
    while True:
        connection, other_end = context.Pipe()
        process = context.Process(target=_run_worker, args=(arguments, index, other_end))
        with closing(connection):
            with closing(other_end):
                await asyncio.to_thread(process.start)
            await _wait_until_readable(connection.fileno())
            with suppress(EOFError):
                connection.recv_bytes()
                is_listening.set()
            await _wait_until_readable(process.sentinel)
        await asyncio.to_thread(process.join)
        arguments.metrics.record_failure("worker")
        logger.error("Worker %d exited with status %s; replacing it", process.pid, process.exitcode)
        await asyncio.sleep(_RESTART_DELAY)


async def _wait_until_readable(descriptor: int) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)


def _run_worker(arguments: _WorkerArguments, index: int, connection: Connection) -> None:
    """Serve until the first process closes `connection`, as the kernel does if it is killed."""

    def exit_with_parent() -> None:
        connection.poll(None)
        os._exit(0)

    async def serve_requests() -> None:
        server = ScoreServer(arguments.config, arguments.metrics, arguments.token)
        following = asyncio.create_task(server.follow_state())
        await server.has_state.wait()
        gc.freeze()  # A full collection of the imported objects takes over 100 ms.
        async with server.accept_connections():
            logger.info("Worker %d is listening", os.getpid())
            connection.send_bytes(b"")
            await following

    threading.Thread(target=exit_with_parent, daemon=True).start()
    arguments.initialize_process()
    arguments.metrics.worker_index = index
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    run_event_loop(serve_requests())
