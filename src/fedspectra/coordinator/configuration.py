"""How a replica learns the signed configuration from its peers, and saves it outside etcd."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.protocol.configuration import SignedConfiguration
from fedspectra.protocol.errors import StorageError

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.25


class ConfigurationFollower:
    """Keeps `config.configuration` current and durable, also while etcd is stopped."""

    def __init__(self, config: ReplicaConfig) -> None:
        self._store = config.configuration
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
        """Run until cancelled. While `is_ready()`, etcd delivers each change instead."""
        requests: dict[str, asyncio.Task[None]] = {}
        async with contextlib.aclosing(self._pools), asyncio.TaskGroup() as tasks:
            while True:
                for name, pool in () if is_ready() else self._pools.items():
                    if name not in requests or requests[name].done():
                        requests[name] = tasks.create_task(self._store.fetch_record(pool))
                await asyncio.sleep(_POLL_INTERVAL)
                try:
                    await self.save_configuration()
                except StorageError as error:
                    logger.warning("%s", error)
