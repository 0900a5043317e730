"""Running one coordinator replica."""

import asyncio
import contextlib
import signal
import socket

from fedspectra.coordinator.api.application import Application
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.former_replica import delete_private_files
from fedspectra.coordinator.http.server import serve_requests
from fedspectra.coordinator.http.worker_pool import WorkerPool
from fedspectra.coordinator.incidents.notifier import Notifier
from fedspectra.coordinator.listening import Endpoint
from fedspectra.coordinator.probes import serve_probes
from fedspectra.coordinator.process_settings import configure_server_process
from fedspectra.coordinator.replica import Replica
from fedspectra.pki.tls import create_server_context
from fedspectra.protocol.errors import ConfigurationError, FedspectraError
from fedspectra.system.event_loop import run_event_loop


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
    configure_server_process()
    await serve_https(Replica(config))


async def serve_https(replica: Replica) -> None:
    """Run `replica` and its HTTPS server until cancelled."""
    application = Application(replica)
    kit_directory, handle_request = replica.config.kit_directory, application.handle_request
    context = create_server_context(kit_directory)
    workers = WorkerPool(kit_directory, handle_request, lambda: replica.load.bank_count)
    try:
        with _open_listener(replica.config, replica.config.get_listen_address()) as listener:
            async with asyncio.TaskGroup() as tasks:
                if address := replica.config.probe_address:
                    probe_listener = _open_listener(replica.config, address)
                    tasks.create_task(serve_probes(probe_listener, replica))
                tasks.create_task(serve_requests(listener, context, handle_request, workers))
                tasks.create_task(workers.run())
                tasks.create_task(application.progress.run())
                tasks.create_task(application.replies.run())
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
