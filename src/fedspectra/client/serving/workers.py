"""The processes of `fedspectra serve`.

The first process holds the bank's state and the scoring threads. It starts the HTTP workers, over
which the kernel spreads the connections, and replaces any that exits. A single worker runs in it.
"""

import asyncio
import copy
import gc
import logging
import multiprocessing
import os
import sys
import threading
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack, closing, suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, NoReturn

from fedspectra.client.serving.channels import Channels
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.client.serving.server import ScoreServer, read_token
from fedspectra.client.serving.settings import ServingSettings
from fedspectra.kernels.threads import get_thread_count
from fedspectra.protocol.errors import ConfigurationError, unwrap_exception_group
from fedspectra.system.event_loop import run_event_loop
from fedspectra.tables import TableOptions

if TYPE_CHECKING:
    from fedspectra.client.config import ClientConfig
    from fedspectra.client.serving.state import StateFollower

logger = logging.getLogger(__name__)

_MAX_DEFAULT_WORKER_COUNT = 3
_RESTART_DELAY = 1.0
_GIL_SWITCH_INTERVAL = 0.0002
"""With Python's 5 ms, a thread that loads or normalizes delays each system call of a request."""


class _WorkerArguments(NamedTuple):
    """Those of `ScoreServer`."""

    settings: ServingSettings
    options: TableOptions
    token: bytes
    channels: Channels
    metrics: SharedMetrics


async def run_workers(
    config: "ClientConfig",
    initialize_process: Callable[[], None],
    serve_commands: "Callable[[StateFollower], Coroutine[None, None, None]]",
) -> None:
    """Serve until cancelled. Each new process first calls the picklable `initialize_process`.

    This process also runs `serve_commands`, whose socket exists before the server is ready.
    """
    # The workers import this module, and need no PyTorch.
    from fedspectra.client.serving.loading import StateLoader

    if (settings := config.serving) is None:
        raise ConfigurationError(
            "the bank's TOML file has no [serving] table. Add one with "
            'token_file = "PATH", a file that holds the bearer token.'
        )
    count = settings.workers or min(max(get_thread_count() // 2, 1), _MAX_DEFAULT_WORKER_COUNT)
    token, channels = read_token(Path(settings.token_file)), Channels(count)
    arguments = _WorkerArguments(settings, config.source, token, channels, SharedMetrics(count + 1))
    (server := ScoreServer(*arguments)).check_settings()
    (metrics := copy.copy(arguments.metrics)).worker_index = count
    loader = StateLoader(config, channels, metrics)
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    with unwrap_exception_group():
        async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            tasks.create_task(serve_commands(loader.follower))
            if count == 1:
                await stack.enter_async_context(server.accept_connections())
            events = [asyncio.Event() for _ in range(count if count > 1 else 0)]
            for index, is_listening in enumerate(events):
                tasks.create_task(
                    _supervise_worker(arguments, index, initialize_process, is_listening, metrics)
                )
            # Otherwise a caller that waits for /readyz would open all its connections to one.
            for is_listening in events:
                await is_listening.wait()
            tasks.create_task(loader.follow_state())
            await loader.has_state.wait()
            gc.freeze()  # A full collection of the imported objects takes over 100 ms.
            logger.info("Serving scores on %s with %d workers", settings.listen, count)


async def _supervise_worker(
    arguments: _WorkerArguments,
    index: int,
    initialize_process: Callable[[], None],
    is_listening: asyncio.Event,
    metrics: SharedMetrics,
) -> NoReturn:
    context = multiprocessing.get_context("spawn")
    while True:
        connection, other_end = context.Pipe()
        process = context.Process(
            target=_run_worker, args=(arguments, index, initialize_process, other_end)
        )
        with closing(connection):
            with closing(other_end):
                await asyncio.to_thread(process.start)
            await _wait_until_readable(connection.fileno())
            with suppress(EOFError):
                connection.recv_bytes()
                is_listening.set()
            await _wait_until_readable(process.sentinel)
        await asyncio.to_thread(process.join)
        metrics.record_failure("worker")
        logger.error("Worker %d exited with status %s; replacing it", process.pid, process.exitcode)
        await asyncio.sleep(_RESTART_DELAY)


async def _wait_until_readable(descriptor: int) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)


def _run_worker(
    arguments: _WorkerArguments,
    index: int,
    initialize_process: Callable[[], None],
    connection: Connection,
) -> None:
    """Serve until the first process closes `connection`, as the kernel does if it is killed."""

    def exit_with_parent() -> None:
        connection.poll(None)
        os._exit(0)

    async def serve_requests() -> None:
        async with ScoreServer(*arguments).accept_connections():
            gc.freeze()
            logger.info("Worker %d is listening", os.getpid())
            connection.send_bytes(b"")
            await asyncio.Event().wait()

    threading.Thread(target=exit_with_parent, daemon=True).start()
    initialize_process()
    arguments.metrics.worker_index = index
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
    run_event_loop(serve_requests())
