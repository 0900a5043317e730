"""What a ready replica does by itself when the replicas change."""

import asyncio
import contextlib
import logging

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.etcd.member import EtcdMember
from fedspectra.coordinator.etcd.member_rule import PLACEHOLDER_URL
from fedspectra.coordinator.etcd.membership import list_members, remove_members
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.coordinator.storage.recovery import Recovery
from fedspectra.protocol.errors import StorageError, UnavailableError

logger = logging.getLogger(__name__)

_RETRY_DELAY = 1.0


class ChangeFollower:
    """Runs `recovery` in the background, and catches up at once in each phase of a change."""

    def __init__(
        self,
        config: ReplicaConfig,
        member: EtcdMember,
        metadata: MetadataStore,
        recovery: Recovery,
    ) -> None:
        self.synchronized_sequence = 0
        """The replica has every file that was committed before this configuration."""
        self._config = config
        self._member = member
        self._metadata = metadata
        self._recovery = recovery

    async def run(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._remove_former_members())
            while True:
                background = tasks.create_task(self._recovery.run())
                if self._has_new_phase():  # The background deletion may free the space for a retry.
                    await asyncio.sleep(_RETRY_DELAY)
                await self._metadata.changed.wait_until(self._has_new_phase)
                background.cancel()
                await asyncio.wait([background])
                try:
                    await self._copy_committed_files()
                except (StorageError, UnavailableError) as error:
                    logger.warning("copying the files for a change will be repeated: %s", error)

    def _has_new_phase(self) -> bool:
        current = self._config.configuration.current
        return current.change is not None and current.sequence > self.synchronized_sequence

    async def _copy_committed_files(self) -> None:
        sequence = self._config.configuration.current.sequence
        await self._metadata.write_barrier()
        await self._recovery.catch_up()
        self.synchronized_sequence = sequence

    async def _remove_former_members(self) -> None:
        """Remove the etcd members that joined a restore under an outdated configuration."""
        store, gateway, checked_sequence = self._config.configuration, self._member.gateway, 0
        while True:
            await asyncio.sleep(_RETRY_DELAY)
            if self._member.is_leader and store.current.sequence > checked_sequence:
                with contextlib.suppress(EtcdError):
                    members = await list_members(gateway)
                    await self._metadata.write_barrier()  # `current` is then newer than `members`.
                    current = store.current
                    urls = {m.peer_url for m in members} - {r.peer_url for r in current.replicas}
                    if urls - {PLACEHOLDER_URL}:
                        await remove_members(gateway, members, urls, self._config.majority)
                    checked_sequence = current.sequence
