"""The switch from an earlier release's rules and formats, during a rolling upgrade.

While the head has an earlier format version, only replicas of that format's release seal and
commit, and this replica writes nothing that they cannot read.
"""

import asyncio
import logging
import time

import msgspec

from fedspectra.coordinator.rounds.records import EARLIER_HEAD_FORMAT_VERSIONS, HEAD_FORMAT_VERSION
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.protocol.errors import UnavailableError
from fedspectra.transport.configuration import ConfigurationStore

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.25
_SILENCE_TIMEOUT = 5.0
"""A replica of an earlier release counts as stopped after this long without a heartbeat."""
UPGRADE_REASON = (
    "The replicas are being upgraded: this release takes over once a majority runs it and no "
    "replica of an earlier release is running."
)


def check_upgraded(state: RoundState) -> None:
    """Raise `UnavailableError` if a replica of an earlier release may still read `state`."""
    if not state.is_upgraded:
        raise UnavailableError(UPGRADE_REASON)


def check_release_supported(state: RoundState, release: str | None) -> None:
    """Raise `UnavailableError` if the replicas that commit may be older than a bank's `release`."""
    if state.head.format_version < EARLIER_HEAD_FORMAT_VERSIONS.get(release, HEAD_FORMAT_VERSION):
        raise UnavailableError(UPGRADE_REASON)


async def complete_upgrade(metadata: MetadataStore, configuration: ConfigurationStore) -> None:
    """Return once the head has this release's format version, which the earlier ones refuse."""
    old_revisions: dict[str, int] = {}
    old_seen_at = time.monotonic()
    while not metadata.view.state.is_upgraded:
        heartbeats = await metadata.read_heartbeats()
        # A replica of release 0.2 may change the replicas meanwhile.
        basis, names = metadata.view, configuration.current.names
        revisions = {
            name: heartbeat.revision
            for name, heartbeat in heartbeats.items()
            if heartbeat.release in EARLIER_HEAD_FORMAT_VERSIONS
        }
        if revisions != old_revisions:
            old_revisions, old_seen_at = revisions, time.monotonic()
        upgraded_count = sum(name in heartbeats and name not in revisions for name in names)
        is_silent = time.monotonic() - old_seen_at > _SILENCE_TIMEOUT
        if upgraded_count == len(names) or (is_silent and 2 * upgraded_count > len(names)):
            head = msgspec.structs.replace(basis.state.head, format_version=HEAD_FORMAT_VERSION)
            await metadata.commit_version(basis, head)
            logger.info("switching to this release's rules after version %d", basis.state.version)
        await asyncio.sleep(_POLL_INTERVAL)
