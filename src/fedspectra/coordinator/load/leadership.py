"""Moving etcd's leadership off a slow replica, because every write passes through the leader."""

import asyncio
import contextlib
import logging
from typing import NoReturn

from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.etcd.member import EtcdMember
from fedspectra.coordinator.health import HealthMonitor

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.1
_TRANSFER_TIMEOUT = 0.8
_RETRY_DELAY = 0.3
"""etcd drops writes during a transfer, so attempts must not follow each other directly."""


async def transfer_leadership_while_slow(member: EtcdMember, health: HealthMonitor) -> NoReturn:
    """Whenever `member` leads while its replica is slow or leaving, make a healthy peer lead."""
    while True:
        await asyncio.sleep(_POLL_INTERVAL)
        slowness = health.load.slowness
        is_slow = slowness.cause and slowness.is_lasting and not health.load.is_disk_bound()
        if not (member.is_leader and (is_slow or health.is_leaving())):
            continue
        successor = next(filter(health.is_healthy, health.rank_peers()), None)
        # The change of the leader aborts this request too.
        with contextlib.suppress(EtcdError, TimeoutError):
            for each in (await member.gateway.call("cluster/member/list", {}))["members"]:
                if successor and each.get("name") == successor:
                    request = {"targetID": each["ID"]}
                    logger.info("transferring etcd's leadership to %s", successor)
                    async with asyncio.timeout(_TRANSFER_TIMEOUT):
                        await member.gateway.call("maintenance/transfer-leadership", request)
        await asyncio.sleep(_RETRY_DELAY)
