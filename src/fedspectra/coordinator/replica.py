"""Running one coordinator replica."""

import asyncio
import contextlib
import gc
import signal
from concurrent.futures import ThreadPoolExecutor

import uvloop
from aiohttp import web

from fedspectra.coordinator.api.application import create_application
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.node import Node
from fedspectra.pki.tls import create_server_context
from fedspectra.protocol.errors import ConfigurationError, FedspectraError

_THREAD_COUNT = 32
"""Most threads wait for fsync, so their number does not depend on the core count."""
_COLLECTION_THRESHOLD = 100_000
"""Above the objects of a round's requests, which reference counting frees. At Python's default
of 700, the cycle collector traverses every waiting request several times per round."""
_CONNECTION_BACKLOG = 4096
_SHUTDOWN_TIMEOUT = 0.1


def serve_replica(config: ReplicaConfig) -> None:
    """Run one replica in this process until SIGINT or SIGTERM."""

    async def run_until_signal() -> None:
        task = asyncio.create_task(run_replica(config))
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    uvloop.run(run_until_signal())


async def run_replica(config: ReplicaConfig) -> None:
    """Serve as one replica, with its etcd member, until cancelled."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    await serve_node(Node(config))


async def serve_node(node: Node) -> None:
    """Run `node` and its HTTPS server until cancelled."""
    runner = web.AppRunner(
        create_application(node),
        access_log=None,
        handler_cancellation=True,
        auto_decompress=False,
        shutdown_timeout=_SHUTDOWN_TIMEOUT,
    )
    await runner.setup()
    try:
        await _listen(runner, node.config)
        await node.run()
    except ExceptionGroup as group:
        raise _find_expected_error(group) or group from None
    finally:
        await runner.cleanup()


async def _listen(runner: web.AppRunner, config: ReplicaConfig) -> None:
    host, port = config.listen_host, config.address.port
    context = create_server_context(config.kit_directory)
    try:
        await web.TCPSite(
            runner, host, port, ssl_context=context, backlog=_CONNECTION_BACKLOG
        ).start()
    except OSError as error:
        raise ConfigurationError(
            f"{config.name} cannot listen on {host}:{port}: {error}"
        ) from error


def _find_expected_error(error: BaseException) -> FedspectraError | None:
    while isinstance(error, ExceptionGroup) and len(error.exceptions) == 1:
        error = error.exceptions[0]
    return error if isinstance(error, FedspectraError) else None
