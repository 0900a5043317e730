"""Compaction of etcd's history by revision count, so that its size is independent of the load.

Both of etcd's automatic modes run on a timer, and its file never shrinks, so with them the file
follows the highest write rate so far. See journal/etcd-compaction.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from fedspectra.coordinator.etcd.gateway import EtcdCompactedError, EtcdError, EtcdGateway

logger = logging.getLogger(__name__)

RETAINED_REVISIONS = 4000
"""A revision stays readable until at least this many later ones are committed."""
COMPACTION_STEP = 500
_POLL_INTERVAL = 0.1


def compute_compaction_revision(revision: int) -> int:
    """Return the oldest revision that is certain to be readable while `revision` is the latest."""
    return (revision - RETAINED_REVISIONS) // COMPACTION_STEP * COMPACTION_STEP


async def compact_history(gateway: EtcdGateway, get_revision: Callable[[], int]) -> None:
    """Compact the cluster up to each multiple of `COMPACTION_STEP`, until cancelled.

    Every replica does this, so none is needed for it. etcd rejects all but the first request.
    """
    compacted_revision = 0
    while True:
        await asyncio.sleep(_POLL_INTERVAL)
        revision = compute_compaction_revision(get_revision())
        if revision <= compacted_revision:
            continue
        try:
            with contextlib.suppress(EtcdCompactedError):
                await gateway.call("kv/compaction", {"revision": revision})
            compacted_revision = revision
        except EtcdError as error:
            logger.debug("repeating the compaction of revision %d: %s", revision, error)
