"""Which replicas are working. This steers timeouts and preferences, never a safety decision."""

import asyncio
import time
from collections.abc import Callable, Sequence

import msgspec

from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.protocol.base import Message

_HEARTBEAT_INTERVAL = 0.25
_MISSED_HEARTBEAT_LIMIT = 5
"""Counted in heartbeats, not seconds, so that a stall of this process accuses no other."""


class Heartbeat(Message, frozen=True):
    """What a replica says about itself."""

    can_aggregate: bool
    version: int | None


class HealthMonitor:
    """Exchanges heartbeats through etcd, so that each one also proves contact with a majority."""

    def __init__(
        self,
        name: str,
        replica_names: Sequence[str],
        metadata: MetadataStore,
        create_heartbeat: Callable[[], Heartbeat],
    ) -> None:
        self.has_majority = False
        self.heartbeats: dict[str, Heartbeat] = {}
        self._name = name
        self._replica_names = replica_names
        self._metadata = metadata
        self._create_heartbeat = create_heartbeat
        self._revisions: dict[str, int] = {}
        self._missed_counts: dict[str, int] = {}

    def is_healthy(self, name: str) -> bool:
        """Return whether the replica has recently said that it is ready."""
        missed_count = self._missed_counts.get(name, _MISSED_HEARTBEAT_LIMIT)
        return missed_count < _MISSED_HEARTBEAT_LIMIT and self.heartbeats[name].can_aggregate

    def is_degraded(self) -> bool:
        return not all(map(self.is_healthy, self._replica_names))

    def rank_replicas(self) -> list[str]:
        """Return the replicas in the order in which they take on the aggregation."""
        return sorted(self._replica_names, key=lambda name: not self.is_healthy(name))

    def rank_peers(self) -> list[str]:
        """Return the other replicas in the order in which this one asks them to store a copy.

        The aggregator needs every segment. The order of the rest starts after this replica, which
        spreads the copies.
        """
        index, aggregator = self._replica_names.index(self._name), self.rank_replicas()[0]
        peers = [*self._replica_names[index + 1 :], *self._replica_names[:index]]
        return sorted(peers, key=lambda name: name != aggregator)

    async def run(self) -> None:
        """Send heartbeats and track the majority, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange_heartbeats())
            tasks.create_task(self._track_majority())

    async def _exchange_heartbeats(self) -> None:
        while True:
            started_at = time.monotonic()
            content = msgspec.json.encode(self._create_heartbeat())
            items = await self._metadata.exchange_heartbeats(self._name, content)
            for name, item in items.items():
                is_new = item.mod_revision != self._revisions.get(name)
                self._missed_counts[name] = 0 if is_new else self._missed_counts[name] + 1
                self._revisions[name] = item.mod_revision
                self.heartbeats[name] = msgspec.json.decode(item.value, type=Heartbeat)
            self.has_majority = True
            await asyncio.sleep(max(started_at + _HEARTBEAT_INTERVAL - time.monotonic(), 0.05))

    async def _track_majority(self) -> None:
        success_count, missed_count = 0, 0
        while True:
            await asyncio.sleep(_HEARTBEAT_INTERVAL)
            missed_count = 0 if self._metadata.success_count > success_count else missed_count + 1
            success_count = self._metadata.success_count
            if missed_count >= _MISSED_HEARTBEAT_LIMIT:
                self.has_majority = False
