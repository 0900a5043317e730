"""Refusing an edited list of replicas, with which a replica would miscount its majority."""

import asyncio
import contextlib

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.etcd.member_rule import PLACEHOLDER_URL
from fedspectra.coordinator.etcd.membership import list_members
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.protocol.configuration import CONFIGURATION_PATH, Configuration, SignedConfiguration
from fedspectra.protocol.errors import ConfigurationError, ProtocolError
from fedspectra.protocol.kit import KIT_FILE, ReplicaAddress
from fedspectra.protocol.wire import decode_reply
from fedspectra.transport import ConnectionPool

_PEER_TIMEOUT = 0.5
"""A silent peer delays the start by this much."""


async def check_kit_replicas(
    config: ReplicaConfig, gateway: EtcdGateway, metadata: MetadataStore
) -> None:
    """Raise `ConfigurationError` if etcd's members or most kits contradict this replica's kit.

    A signed configuration supersedes the kit's list, which then does not matter.
    """
    async with contextlib.aclosing(config.create_peer_pools()) as pools:
        peer_lists = await asyncio.gather(*map(_fetch_kit_replicas, pools.values()))
    member_urls = {member.peer_url for member in await list_members(gateway)} - {PLACEHOLDER_URL}
    await metadata.write_barrier()  # Delivers the configuration that added any of the members.
    difference_count = sum(replicas not in (None, config.replicas) for replicas in peer_lists)
    if not config.configuration.signed.signature and (
        difference_count >= config.majority
        or member_urls - {replica.peer_url for replica in config.replicas}
    ):
        raise ConfigurationError(
            f"{config.kit_directory / KIT_FILE} lists other replicas or addresses than the "
            "consortium has. Undo the edit, and use `fedspectra add-replica`, `move-replica` or "
            "`remove-replica`."
        )


async def _fetch_kit_replicas(pool: ConnectionPool) -> tuple[ReplicaAddress, ...] | None:
    """Return the list in the kit of the replica behind `pool`, or None if that is unknown."""
    with contextlib.suppress(OSError, ProtocolError):
        reply = await pool.send_request("GET", CONFIGURATION_PATH, inactivity_timeout=_PEER_TIMEOUT)
        if not (record := decode_reply(reply.body, SignedConfiguration)).signature:
            return decode_reply(record.configuration, Configuration).replicas
    return None
