"""Rebuilding a version header that no replica has, from its manifest and its parent's digest."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Iterator, Sequence

import msgspec
from msgspec.structs import replace

from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.manifest import Manifest, summarize_validation
from fedspectra.protocol.policy import encode_bank_policy
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)

MAX_REBUILT_HEADER_COUNT = 256
"""Bounds the search for an intact ancestor. Fewer versions than this are in single files."""
_MAX_HEADER_BYTES = 4096
_MAX_CANDIDATE_COUNT = 256


async def recover_parent_header(store: ReplicatedStore, child: VersionHeader) -> bool:
    """Store the header of the parent of `child` on this replica, and return whether that worked.

    The manifests form a hash chain of their own, which leads to the latest ancestor whose header is
    on this disk. The rebuilt headers count only if the last has `child.parent_header_digest`.
    """
    try:
        ancestor_digest, headers = await _derive_missing_headers(store, child)
    except BlobNotFoundError:
        return False
    ancestor = ancestor_digest and decode_message(
        await store.read_blob(ancestor_digest), VersionHeader
    )
    candidates = _iterate_linked_headers(headers[::-1], ancestor_digest, ancestor or None, child)
    contents = next((each for each in candidates if child.parent_header_digest in each), None)
    if contents is None:
        return False
    for header, (digest, content) in zip(reversed(headers), contents.items(), strict=True):
        await asyncio.to_thread(store.disk.write_blob, digest, [content])
        logger.warning("rebuilt the lost header of version %d", header.version)
    return True


def _iterate_linked_headers(
    headers: Sequence[VersionHeader],
    ancestor_digest: Digest | None,
    ancestor: VersionHeader | None,
    child: VersionHeader,
) -> Iterator[dict[Digest, bytes]]:
    """Yield each possible content of `headers`, which lead from `ancestor` to `child`.

    A manifest does not say whether its restore began a new cluster, which a skip to the floor does
    not. So there is one result for each subset of the restores.
    """
    choices = [(True, False) if header.origin == "restore" else (False,) for header in headers]
    for flags in itertools.islice(itertools.product(*choices), _MAX_CANDIDATE_COUNT):
        contents, digest, previous = {}, ancestor_digest, ancestor
        for header, begins_cluster in zip(headers, flags, strict=True):
            if begins_cluster:
                header = replace(header, restore_version=header.version, bridges=child.bridges)
            elif previous:
                header = replace(
                    header, restore_version=previous.restore_version, bridges=previous.bridges
                )
            previous = replace(header, parent_header_digest=digest)
            content = msgspec.json.encode(previous)
            contents[digest := compute_digest(content)] = content
        yield contents


async def _derive_missing_headers(
    store: ReplicatedStore, child: VersionHeader
) -> tuple[Digest | None, list[VersionHeader]]:
    """Return the digest of the latest local header before the parent of `child`, and those between.

    The digest is None if there is no such header. The list is newest first, and its headers have no
    `parent_header_digest`. Raise `BlobNotFoundError` if one of the manifests is lost.
    """
    manifest = await _read_manifest(store, child.manifest_digest)
    headers: list[VersionHeader] = []
    header_digests = None
    while (digest := manifest.parent_digest) and len(headers) < MAX_REBUILT_HEADER_COUNT:
        manifest = await _read_manifest(store, digest)
        headers.append(_derive_header(manifest, digest))
        if header_digests is None:
            header_digests = await asyncio.to_thread(_index_local_headers, store.disk)
        if manifest.parent_digest and manifest.parent_digest in header_digests:
            return header_digests[manifest.parent_digest], headers
    return None, headers


async def _read_manifest(store: ReplicatedStore, digest: Digest) -> Manifest:
    return await asyncio.to_thread(decode_message, await store.read_blob(digest), Manifest)


def _derive_header(manifest: Manifest, manifest_digest: Digest) -> VersionHeader:
    """Return the header that `create_publication` gives `manifest`, without a parent."""
    return VersionHeader(
        version=manifest.version,
        round=manifest.round,
        origin=manifest.origin,
        parent_header_digest=None,
        manifest_digest=manifest_digest,
        model_digest=manifest.model_digest,
        detector_state_digest=manifest.detector_state_digest,
        optimizer_state_digest=manifest.optimizer_state_digest,
        policy_digest=compute_digest(encode_bank_policy(manifest.policy)),
        committed_at=manifest.committed_at,
        contributor_count=len(manifest.contributors),
        flagged_count=sum(contributor.flagged for contributor in manifest.contributors),
        validation=summarize_validation(manifest.contributors),
        lineage=manifest.lineage,
    )


def _index_local_headers(disk: DiskStore) -> dict[Digest, Digest]:
    """Return the digest of each single header and each pack's last, by its `manifest_digest`."""
    try:
        candidates = [*disk.list_blobs(_MAX_HEADER_BYTES), *disk.packs.intact_names]
    except OSError as error:
        raise StorageError(f"cannot list the version headers: {error}") from error
    header_digests = {}
    for digest in candidates:
        with contextlib.suppress(ValueError, msgspec.DecodeError, StorageError):
            header = msgspec.json.decode(disk.read_blob(digest) or b"", type=VersionHeader)
            header_digests[header.manifest_digest] = digest
    return header_digests
