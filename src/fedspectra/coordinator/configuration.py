"""How a replica learns the signed configuration from its peers, and saves it outside etcd."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.pki import layout
from fedspectra.pki.authority import read_certificate
from fedspectra.pki.identity import get_identity
from fedspectra.protocol.configuration import SignedConfiguration
from fedspectra.protocol.errors import ConfigurationError, StorageError

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.25
_READY_POLL_PERIOD = 8
"""A ready replica polls only for what a client has given to a peer after a restore."""
_EXIT_DELAY = 1.0
"""Lets a replica whose key is revoked save that, and answer the operator who revoked it."""


class ConfigurationFollower:
    """Keeps `config.configuration` current and durable, also while etcd is stopped."""

    def __init__(self, config: ReplicaConfig) -> None:
        self._store = config.configuration
        self._kit_directory = config.kit_directory
        self._pools = config.create_peer_pools()
        self._saved: SignedConfiguration | None = None
        self._save_lock = asyncio.Lock()

    async def save_configuration(self) -> None:
        """Return once the current configuration is durable, or raise StorageError."""
        async with self._save_lock:
            if (signed := self._store.signed) != self._saved:
                try:
                    await asyncio.to_thread(self._store.write_file)
                except OSError as error:
                    raise StorageError(f"the configuration was not saved: {error}") from error
                self._saved = signed

    async def run(self, is_ready: Callable[[], bool]) -> None:
        """Run until cancelled. While `is_ready()`, etcd delivers each change first."""
        requests: dict[str, asyncio.Task[None]] = {}
        async with contextlib.aclosing(self._pools), asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exit_on_revocation())
            for index in itertools.count():
                is_due = not is_ready() or index % _READY_POLL_PERIOD == 0
                for name, pool in self._pools.items() if is_due else ():
                    if name not in requests or requests[name].done():
                        requests[name] = tasks.create_task(self._store.fetch_record(pool))
                await asyncio.sleep(_POLL_INTERVAL)
                try:
                    await self.save_configuration()
                except StorageError as error:
                    logger.warning("%s", error)

    async def _exit_on_revocation(self) -> None:
        identity = get_identity(read_certificate(self._kit_directory / layout.CERTIFICATE))
        while identity.key_digest not in self._store.get_revoked_digests():
            await asyncio.sleep(_POLL_INTERVAL)
        await asyncio.sleep(_EXIT_DELAY)
        raise ConfigurationError(
            f"the key in {self._kit_directory} is revoked: the operator has replaced it, or has "
            f"removed replica {identity.name!r}. `fedspectra audit` says which."
        )
