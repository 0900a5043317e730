"""The switch from the previous release's rules and formats, during a rolling upgrade.

While the head has the previous format version, only replicas of the previous release seal and
commit, and this replica writes nothing that they cannot read.
"""

import asyncio
import logging
import time
from collections.abc import Sequence

import msgspec

from fedspectra.coordinator.rounds.records import HEAD_FORMAT_VERSION
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.protocol.errors import UnavailableError

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.25
_SILENCE_TIMEOUT = 5.0
"""A replica of the previous release counts as stopped after this long without a heartbeat."""
UPGRADE_REASON = (
    "The replicas are being upgraded: this release takes over once a majority runs it and no "
    "replica of the previous release is running."
)


def check_upgraded(state: RoundState) -> None:
    """Raise `UnavailableError` if a replica of the previous release may still read `state`."""
    if not state.is_upgraded:
        raise UnavailableError(UPGRADE_REASON)


async def complete_upgrade(metadata: MetadataStore, replica_names: Sequence[str]) -> None:
    """Return once the head has this release's format version, which the previous one refuses."""
    old_revisions: dict[str, int] = {}
    old_seen_at = time.monotonic()
    while not metadata.view.state.is_upgraded:
        releases = await metadata.read_heartbeats()
        revisions = {name: each.revision for name, each in releases.items() if not each.release}
        if revisions != old_revisions:
            old_revisions, old_seen_at = revisions, time.monotonic()
        upgraded_count = len(releases) - len(revisions)
        is_silent = time.monotonic() - old_seen_at > _SILENCE_TIMEOUT
        if upgraded_count == len(replica_names) or (
            is_silent and 2 * upgraded_count > len(replica_names)
        ):
            basis = metadata.view
            head = msgspec.structs.replace(basis.state.head, format_version=HEAD_FORMAT_VERSION)
            await metadata.commit_version(basis, head)
            logger.info("switching to this release's rules after version %d", basis.state.version)
        await asyncio.sleep(_POLL_INTERVAL)
