"""Takes the vote from a replica that stays silent, so that the others can restart without it.

Of the remaining 2 or 4 voters, two quorums share two members, so one rolled-back disk cannot hide a
write. etcd cannot turn a voter into a learner, so the member is removed. Its replica then joins as
after the loss of its disk. journal/demotion.md has the alternatives and the costs.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from functools import partial

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd import membership
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway, EtcdUnavailableError
from fedspectra.coordinator.etcd.member_rule import find_absent_name, plan_demotion
from fedspectra.coordinator.etcd.peers import PeerClient
from fedspectra.coordinator.etcd.status import Demotion, MemberStatus
from fedspectra.coordinator.etcd.storage import MemberStorage

logger = logging.getLogger(__name__)

_PROBE_COUNT = 20
"""How often each peer is asked during `ReplicaConfig.demotion_timeout`."""


class Demoter:
    """Removes a silent replica's member, and keeps the `Demotion` in this member's state."""

    def __init__(
        self, config: ReplicaConfig, gateway: EtcdGateway, storage: MemberStorage, peers: PeerClient
    ) -> None:
        self.demoted_name: str | None = None
        """The replica without a member, once a majority has the record that a restart needs."""
        self._config = config
        self._gateway = gateway
        self._storage = storage
        self._peers = peers
        self._recorded_names: list[str] = []
        """The name in each peer's `Demotion`, as of the latest probe."""
        self._record_lock = asyncio.Lock()
        """A record that was decided before a learner joined is written before its deletion."""

    async def run(self, is_enabled: Callable[[], bool]) -> None:
        """Run beside a verified member, until cancelled."""
        silent_since: dict[str, float] = {}
        while True:
            await asyncio.sleep(self._config.demotion_timeout / _PROBE_COUNT)
            if is_enabled():
                with contextlib.suppress(EtcdError):
                    await self._remove_silent_member(silent_since)
                with contextlib.suppress(EtcdError, OSError):
                    await self._update_record()

    async def delete_record(self) -> None:
        """Delete the `Demotion` durably. None is written again while etcd has a learner."""
        async with self._record_lock:
            self._storage.update_state(demotion=None)

    async def _remove_silent_member(self, silent_since: dict[str, float]) -> None:
        """Probe the peers, and update in `silent_since` the time of each one's first failure."""
        config, statuses = self._config, await self._peers.call_peers("status", MemberStatus)
        following_names = {name for name, status in statuses.items() if status.has_leader}
        if following_names and len(statuses) < len(config.peers):  # Only one link may be cut.
            relay = min(following_names)
            statuses |= await self._peers.call_peer(relay, "peer-statuses", dict[str, MemberStatus])
        demotions = (status.demotion for name, status in statuses.items() if name != config.name)
        self._recorded_names = [each.name for each in demotions if each]
        now, silent_names = time.monotonic(), {p.name for p in config.peers} - statuses.keys()
        for name in silent_since.keys() - silent_names:
            del silent_since[name]
        names = [
            name
            for name in sorted(silent_names)
            if now - silent_since.setdefault(name, now) >= config.demotion_timeout
        ]
        select_member = partial(
            plan_demotion,
            configuration=config.configuration.current,
            silent_names=names,
            following_names={config.name, *following_names},
        )
        await membership.remove_selected_member(
            self._gateway, select_member if names else None, config.majority
        )

    async def _update_record(self) -> None:
        gateway, configuration = self._gateway, self._config.configuration.current
        async with self._record_lock:
            members = await membership.list_applied_members(gateway)
            recorded = self._storage.read_state().demotion
            name = find_absent_name(members, configuration)
            record_count = [recorded and recorded.name, *self._recorded_names].count(name)
            is_shown = name == self.demoted_name or record_count >= self._config.majority
            self.demoted_name = name if is_shown else None
            if name and not (recorded and recorded.name == name):
                position = await membership.commit_position(gateway)
                if await membership.list_members(gateway) != members:
                    raise EtcdUnavailableError("the members have changed")
                self._storage.update_state(demotion=Demotion(name, position))
                logger.warning("%s has no vote until it has caught up again", name)
            elif sum(not member.is_learner for member in members) >= len(configuration.replicas):
                self._storage.update_state(demotion=None)
