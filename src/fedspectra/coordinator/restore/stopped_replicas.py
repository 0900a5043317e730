"""The check that no replica runs during a restore."""

import asyncio
import ssl

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.kit import ReplicaAddress

_CONNECT_TIMEOUT = 2.0
_HANDSHAKE_TIMEOUT = 5.0
_DISCARD_HANDSHAKE_TIMEOUT = 75.0
"""Longer than common load balancers wait for a silent backend before they close a connection."""


async def check_replicas_are_stopped(config: ReplicaConfig, discard_later_data: bool) -> None:
    """Raise `ConfigurationError` if a replica's address answers a TLS handshake.

    A load balancer accepts a connection for a stopped replica, but cannot answer. Neither can a
    paused replica, whose later commits cancel the restore unless `discard_later_data` is set. So
    with that option, an address that keeps the connection open counts as running too.
    """
    context = create_client_context(config.kit_directory)
    probes = (_is_running(each, context, discard_later_data) for each in config.replicas)
    for replica, is_running in zip(config.replicas, await asyncio.gather(*probes), strict=True):
        if is_running:
            raise ConfigurationError(
                f"replica {replica.name} is listening at {replica.url}. Stop every replica before "
                "a restore, because a restore makes them discard their etcd data."
            )


async def _is_running(
    replica: ReplicaAddress, context: ssl.SSLContext, discard_later_data: bool
) -> bool:
    host, port = replica.peer_endpoint
    try:
        async with asyncio.timeout(_CONNECT_TIMEOUT):
            _, writer = await asyncio.open_connection(host, port)
    except OSError:
        return False
    transport = writer.transport
    timeout = _DISCARD_HANDSHAKE_TIMEOUT if discard_later_data else _HANDSHAKE_TIMEOUT
    try:
        async with asyncio.timeout(timeout):
            await writer.start_tls(context, server_hostname=host, ssl_handshake_timeout=2 * timeout)
    except TimeoutError:
        return discard_later_data
    except OSError as error:
        # A server with an expired certificate is running too.
        return isinstance(error, ssl.SSLCertVerificationError)
    else:
        writer.transport.abort()
        return True
    finally:
        transport.abort()
