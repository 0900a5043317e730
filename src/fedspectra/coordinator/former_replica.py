"""What the process of a removed or moved replica does with the banks' data."""

import asyncio
import logging
import sys
from collections.abc import Callable

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.protocol.errors import StorageError

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 1.0


async def delete_private_files(
    config: ReplicaConfig, disk: DiskStore, has_served: Callable[[], bool]
) -> None:
    """Delete every update and totals file once this process has left for good, until cancelled.

    Its own chain no longer advances, so they would never expire. The remaining replicas have the
    files by then. A joining process has no listed key either, but has not served.
    """
    key_digest, store = config.read_key_digest(), config.configuration
    while True:
        await asyncio.sleep(_POLL_INTERVAL)
        refused_digests = (
            store.get_refused_server_digests() if has_served() else store.get_revoked_digests()
        )
        if config.address not in config.replicas and key_digest in refused_digests:
            try:
                await asyncio.to_thread(disk.delete_segments, sys.maxsize)
                await asyncio.to_thread(disk.delete_totals_files)
            except (OSError, StorageError) as error:
                logger.warning("deleting the updates and totals will be repeated: %s", error)
