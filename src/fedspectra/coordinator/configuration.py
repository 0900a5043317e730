"""How a replica learns the signed configuration from its peers, and saves it outside etcd."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.kit_revocations import record_configuration
from fedspectra.protocol.errors import ConfigurationError

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.25
_READY_POLL_DIVISOR = 8
"""A ready replica learns each change from etcd. It polls for what a client has given to a peer
after a restore, and for a peer with an empty disk, whose kit may name no current replica."""
_KIT_RETRY_DELAY = 5.0
_EXIT_DELAY = 1.0
"""Lets a replica whose key is revoked save that, and answer the operator who revoked it."""


async def follow_configuration(config: ReplicaConfig, is_ready: Callable[[], bool]) -> None:
    """Keep `config.configuration` current and durable until cancelled, also without etcd."""
    store, pools = config.configuration, config.create_peer_pools(allows_new_keys=True)
    requests: dict[str, asyncio.Task[None]] = {}
    async with contextlib.aclosing(pools), asyncio.TaskGroup() as tasks:
        tasks.create_task(_exit_on_revocation(config))
        tasks.create_task(_record_in_kit(config))
        for poll_count in itertools.count():
            if not is_ready() or poll_count % _READY_POLL_DIVISOR == 0:
                for name, pool in pools.items():
                    if name not in requests or requests[name].done():
                        requests[name] = tasks.create_task(store.fetch_record(pool))
            await asyncio.sleep(_POLL_INTERVAL)
            if store.saved_sequence < store.current.sequence:
                try:
                    await asyncio.to_thread(store.write_file)
                except OSError as error:
                    logger.warning("saving the configuration will be repeated: %s", error)


async def _record_in_kit(config: ReplicaConfig) -> None:
    """Record each signed configuration in the kit, for a restore after the loss of every disk."""
    recorded = failed = None
    while True:
        if (signed := config.configuration.signed).signature and signed != recorded:
            try:
                await asyncio.to_thread(record_configuration, config, signed)
                recorded = signed
            except OSError as error:
                if signed != failed:  # A read-only kit fails at each attempt.
                    logger.warning("cannot record the configuration in the kit: %s. Back up", error)
                failed = signed
                await asyncio.sleep(_KIT_RETRY_DELAY)
        await asyncio.sleep(_POLL_INTERVAL)


async def _exit_on_revocation(config: ReplicaConfig) -> None:
    """Free the address for the kit that replaces this one.

    A removed or moved replica keeps running, and tells the banks that were offline of the change.
    """
    key_digest, store = config.read_key_digest(), config.configuration
    while not (key_digest in store.get_revoked_digests() and config.address in config.replicas):
        await asyncio.sleep(_POLL_INTERVAL)
    await asyncio.sleep(_EXIT_DELAY)
    raise ConfigurationError(
        f"the key in {config.kit_directory} is revoked, because the operator has replaced it. "
        f"Start {config.name} with its new kit."
    )
