"""Running one coordinator replica."""

import asyncio
import contextlib
import gc
import resource
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

from fedspectra.coordinator.api.application import Application
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.former_replica import delete_private_files
from fedspectra.coordinator.http.server import serve_requests
from fedspectra.coordinator.incidents.notifier import Notifier
from fedspectra.coordinator.listening import Endpoint
from fedspectra.coordinator.probes import serve_probes
from fedspectra.coordinator.replica import Replica
from fedspectra.pki.tls import create_server_context
from fedspectra.protocol.errors import ConfigurationError, FedspectraError
from fedspectra.system.allocator import (
    disable_heap_trimming,
    release_free_memory,
    share_malloc_arena,
)
from fedspectra.system.event_loop import run_event_loop
from fedspectra.system.path_interning import disable_path_interning

_THREAD_COUNT = 32
"""Most threads wait for fsync, so their number does not depend on the core count."""
_COLLECTION_THRESHOLD = 100_000
"""Above the objects of a round's requests, which reference counting frees. At Python's default
of 700, the cycle collector traverses every waiting request several times per round."""
_COLLECTION_INTERVAL = 60.0
"""The traceback of a failed request is a reference cycle of a few objects that can hold megabytes
of payload, so the threshold alone does not bound the memory."""
_MAX_HEAP_BLOCK_BYTES = 1200 << 10
"""Reusing TLS buffers and bodies saves page faults. Larger blocks would fragment the heap."""
_DESCRIPTOR_LIMIT = 1 << 16


def serve_replica(config: ReplicaConfig) -> None:
    """Run one replica in this process until SIGINT or SIGTERM."""

    async def run_until_signal() -> None:
        task = asyncio.create_task(run_replica(config))
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    run_event_loop(run_until_signal())


async def run_replica(config: ReplicaConfig) -> None:
    """Serve as one replica, with its etcd member, until cancelled."""
    share_malloc_arena()
    disable_path_interning()
    disable_heap_trimming(_MAX_HEAP_BLOCK_BYTES)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    # Each bank keeps a connection open, and the usual soft limit is 1,024 descriptors.
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, _DESCRIPTOR_LIMIT), hard_limit))
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    _collect_garbage_periodically()
    await serve_https(Replica(config))


async def serve_https(replica: Replica) -> None:
    """Run `replica` and its HTTPS server until cancelled."""
    application = Application(replica)
    context = create_server_context(replica.config.kit_directory)
    try:
        with _open_listener(replica.config, replica.config.get_listen_address()) as listener:
            async with asyncio.TaskGroup() as tasks:
                if address := replica.config.probe_address:
                    probe_listener = _open_listener(replica.config, address)
                    tasks.create_task(serve_probes(probe_listener, replica))
                tasks.create_task(serve_requests(listener, context, application.handle_request))
                tasks.create_task(application.progress.run())
                tasks.create_task(replica.run())
                tasks.create_task(
                    delete_private_files(
                        replica.config, replica.store.disk, lambda: replica.is_caught_up
                    )
                )
                if replica.config.webhook_url:
                    tasks.create_task(Notifier(replica, replica.config.webhook_url).run())
    except ExceptionGroup as group:
        raise _find_expected_error(group) or group from None


def _collect_garbage_periodically() -> None:
    gc.collect()
    release_free_memory()
    asyncio.get_running_loop().call_later(_COLLECTION_INTERVAL, _collect_garbage_periodically)


def _open_listener(config: ReplicaConfig, address: Endpoint) -> socket.socket:
    host, port = address
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family)
    except OSError as error:
        raise ConfigurationError(
            f"{config.name} cannot listen on {host}:{port}: {error}"
        ) from error


def _find_expected_error(error: BaseException) -> FedspectraError | None:
    while isinstance(error, ExceptionGroup) and len(error.exceptions) == 1:
        error = error.exceptions[0]
    return error if isinstance(error, FedspectraError) else None
