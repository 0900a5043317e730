"""The digest of version 0's header, which has its commit time and so identifies a history.

Releases before 0.3 gave every history of the same kits one cluster id, and no history id.
"""

import logging
from pathlib import Path

import msgspec

from fedspectra.coordinator.etcd.status import MemberData
from fedspectra.coordinator.etcd.storage import MemberStorage
from fedspectra.coordinator.etcd.wal import list_head_digests
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.protocol.base import Digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)


def read_identified_data(
    storage: MemberStorage, data_directory: Path, restored_root: Digest | None = None
) -> MemberData:
    """Return `storage.read_data()`, with the `root_digest` that `data_directory` proves.

    If it proves none, that is `restored_root`, the header of a version 0 that is being restored.
    """
    data = storage.read_data()
    state = data.state
    has_identity = state.epoch or state.cluster_token or state.root_digest
    if has_identity or not data.log or data.is_damaged or state.is_joining:
        return data
    digest = _find_root_digest(DiskStore(data_directory), list_head_digests(storage.wal_directory))
    return data._replace(state=msgspec.structs.replace(state, root_digest=digest or restored_root))


def record_root_digest(storage: MemberStorage, data_directory: Path) -> None:
    """Add `root_digest` to the state of the stopped member, unless the disk fails."""
    try:
        if digest := read_identified_data(storage, data_directory).state.root_digest:
            storage.update_state(root_digest=digest)
    except (OSError, StorageError) as error:
        logger.warning("cannot record the digest of version 0's header: %s", error)


def _find_root_digest(disk: DiskStore, head_digests: list[Digest]) -> Digest | None:
    """Return the root of the latest of `head_digests` whose headers are all on `disk`.

    The files alone may belong to several histories. A head of version 0 proves nothing, because
    the WAL also has the proposals that lost.
    """
    visited_digests: set[Digest] = set()
    for head_digest in reversed(head_digests):
        digest = head_digest
        while digest not in visited_digests and (content := disk.read_blob(digest)):
            visited_digests.add(digest)
            if parent_digest := decode_message(content, VersionHeader).parent_header_digest:
                digest = parent_digest
            elif digest != head_digest:
                return digest
    return None
