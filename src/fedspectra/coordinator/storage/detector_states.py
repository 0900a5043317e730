"""Recomputing a detector state that no replica has, from the manifests and an earlier state."""

import asyncio
import contextlib
import logging

from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.wire import VersionHeader, decode_message
from fedspectra.weighting.verification import recompute_round

logger = logging.getLogger(__name__)

MAX_ANCESTOR_COUNT = 16
"""Bounds the search for an intact state, which each scrub of a lost one repeats."""


async def recover_detector_state(store: ReplicatedStore, header: VersionHeader) -> bool:
    """Store the detector state of `header` on this replica, and return whether that was possible.

    A result counts only if it has the header's digest, which earlier weighting rules may not give.
    """
    if await asyncio.to_thread(store.disk.read_blob, header.detector_state_digest) is not None:
        return True
    try:
        state, steps = await _find_intact_ancestor(store, header)
        for parent_version, child in reversed(steps):
            manifest = await store.read_blob(child.manifest_digest)
            result = await asyncio.to_thread(_compute_state, manifest, parent_version, state)
            if result is None or compute_digest(result) != child.detector_state_digest:
                return False
            state = result
            await asyncio.to_thread(store.disk.write_blob, child.detector_state_digest, [state])
            logger.warning("recomputed the lost detector state of version %d", child.version)
    except BlobNotFoundError:
        return False
    return True


async def _find_intact_ancestor(
    store: ReplicatedStore, header: VersionHeader
) -> tuple[bytes, list[tuple[int, VersionHeader]]]:
    """Return the latest intact state before that of `header`, or raise `BlobNotFoundError`.

    The list has each later version that changed the state, newest first, as (the number of its
    parent, its header).
    """
    steps = []
    for _ in range(MAX_ANCESTOR_COUNT):
        if header.parent_header_digest is None:
            break
        parent = decode_message(await store.read_blob(header.parent_header_digest), VersionHeader)
        if parent.detector_state_digest != header.detector_state_digest:
            steps.append((parent.version, header))
            with contextlib.suppress(BlobNotFoundError):
                return await store.read_blob(parent.detector_state_digest), steps
        header = parent
    raise BlobNotFoundError(f"no replica has the detector state of version {header.version}")


def _compute_state(manifest: bytes, parent_version: int, parent_state: bytes) -> bytes | None:
    with contextlib.suppress(FedspectraError, ArithmeticError, ValueError):
        decoded = decode_message(manifest, Manifest)
        return recompute_round(decoded, parent_version, parent_state).state
    return None
