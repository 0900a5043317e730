"""Which releases a replica works with, and the switch to its own rules after an upgrade.

While the head has an earlier format version, only the replicas of release 0.4 accept changes, seal
and commit. This replica stores their files and serves their versions.
"""

import asyncio
import logging
import re
import time

from fedspectra.coordinator.http.messages import Request
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.wire import (
    RELEASE,
    RejectedError,
)
from fedspectra.transport.configuration import ConfigurationStore

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.25
_SILENCE_TIMEOUT = 5.0
"""A replica of an earlier release counts as stopped after this long without a heartbeat."""
_EARLIER_RELEASE_PATTERN = re.compile(r"0\.[123]\..*")
_EARLIER_FORMAT_PATTERN = re.compile(r"0\.[1234]\..*")
"""The releases that cannot read a head of `HEAD_FORMAT_VERSION`."""
_FIRST_RELEASE_HEADERS = [("Prefer", "processing"), ("Content-Length", "0")]
"""Release 0.1 sends no User-Agent. These follow `Host` in each of its requests without a body."""
UPGRADE_REASON = (
    "The replicas are being upgraded: this release takes over once a majority runs it and no "
    "replica of an earlier release is running."
)


def check_sender_release(request: Request) -> None:
    """Raise `RejectedError` if `request` is from release 0.1 or 0.2, or a replica of 0.3."""
    if request.path == "/etcd/status":
        return  # Such a replica ignores a refused status, but logs the refusal of its next request.
    if "User-Agent" in request.headers:
        is_retired = (request.release or "").startswith("0.2.") or (
            request.identity.role == "replica" and is_earlier_release(request.release)
        )
    else:
        headers = list(request.headers.items())[1:3]
        is_retired = request.identity.role == "replica" or headers == _FIRST_RELEASE_HEADERS
    if is_retired:
        raise RejectedError("forbidden", describe_retired_release(request.identity.name))


def is_earlier_release(release: str | None) -> bool:
    """Return whether `release` is known to be 0.3 or earlier."""
    return bool(release and _EARLIER_RELEASE_PATTERN.fullmatch(release))


def describe_retired_release(name: str) -> str:
    """Return the error message about the party `name`, which runs a retired release."""
    return (
        f"{name} runs fedspectra 0.3 or earlier, which cannot work with release {RELEASE}. Stop "
        f"it, install release {RELEASE}, and start it on the same directories"
    )


def check_upgraded(state: RoundState) -> None:
    """Raise `UnavailableError` if a replica of an earlier release may still read `state`."""
    if not state.is_upgraded:
        raise UnavailableError(UPGRADE_REASON)


async def complete_upgrade(metadata: MetadataStore, configuration: ConfigurationStore) -> None:
    """Return once the head has this release's format version, which the earlier ones refuse."""
    old_revisions: dict[str, int] = {}
    old_seen_at = time.monotonic()
    while not metadata.view.state.is_upgraded:
        heartbeats = await metadata.read_heartbeats()
        # A replica of release 0.4 may change the replicas meanwhile.
        basis, names = metadata.view, configuration.current.names
        revisions = {
            name: heartbeat.revision
            for name, heartbeat in heartbeats.items()
            if _EARLIER_FORMAT_PATTERN.fullmatch(heartbeat.release)
        }
        if revisions != old_revisions:
            old_revisions, old_seen_at = revisions, time.monotonic()
        upgraded_count = sum(name in heartbeats and name not in revisions for name in names)
        is_silent = time.monotonic() - old_seen_at > _SILENCE_TIMEOUT
        if upgraded_count == len(names) or (is_silent and 2 * upgraded_count > len(names)):
            await metadata.upgrade_head()
            logger.info("switching to this release's rules after version %d", basis.state.version)
        await asyncio.sleep(_POLL_INTERVAL)
