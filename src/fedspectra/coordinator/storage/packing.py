"""Moving old versions from single files into packs.

Only a pack's index says which versions it has. Two replicas' packs of one name can differ.
"""

import asyncio
import bisect
import logging
from collections.abc import Iterable, Mapping

from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.pack_format import (
    FRAME_BYTES,
    PackWriter,
    VersionRange,
    encode_frame,
    is_intact_pack,
)
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)

MAX_PACK_VERSION_COUNT = 128
"""A pack ends before each multiple of this version number, so the replicas' packs stay alike."""
PACK_BYTES = 64 << 20
"""A pack also ends once its blobs have this size, because it is built and sent in memory."""
UNPACKED_VERSION_COUNT = 32
"""The latest versions, which rounds and late banks read, stay in single files."""
_INTERVAL = 1.0
_RETRY_DELAY = 30.0


def locate_packs(chain: VersionChain, ranges: Mapping[Digest, VersionRange]) -> dict[Digest, slice]:
    """Return the part of `chain.versions` in each of the packs `ranges` that belongs to `chain`."""
    return {
        name: slice(bisect.bisect_left(chain.versions, first), bisect.bisect(chain.versions, last))
        for name, (first, last) in ranges.items()
        if chain.find_header_digest(last) == name
    }


def list_unpacked_indices(indices: range, packs: Iterable[slice]) -> list[int]:
    """Return the `indices` that are in none of `packs`, in increasing order."""
    result, start = list[int](), indices.start
    for pack in sorted(packs, key=lambda pack: pack.start):
        result += range(start, min(pack.start, indices.stop))
        start = max(start, pack.stop)
    return [*result, *range(start, indices.stop)]


class Packer:
    """Packs each old version that is in no intact pack of this replica."""

    def __init__(self, store: ReplicatedStore, chain: VersionChain) -> None:
        self._store = store
        self._chain = chain
        self._version_sizes: dict[int, int | None] = {}
        """The bytes of each version that awaits its pack, or None if one of its blobs is lost."""

    async def run(self) -> None:
        """Pack until cancelled."""
        disk, packed_counts = self._store.disk, None
        while True:
            try:
                # A crash or a failure may have come between writing a pack and deleting its files.
                await asyncio.to_thread(disk.delete_packed_blobs)
                while True:
                    counts = len(self._chain.versions), disk.packs.damage_count
                    if counts != packed_counts:
                        await self._write_missing_packs()
                        packed_counts = counts
                    await asyncio.sleep(_INTERVAL)
            except (StorageError, UnavailableError) as error:
                logger.warning("packing old versions will be repeated: %s", error)
                await asyncio.sleep(_RETRY_DELAY)

    async def _write_missing_packs(self) -> None:
        chain, packs = self._chain, self._store.disk.packs
        packed = locate_packs(chain, packs.list_intact_packs()).values()
        old_count = len(chain.versions) - UNPACKED_VERSION_COUNT
        indices = list_unpacked_indices(range(len(chain.versions)), packed)
        unpacked_indices, versions, byte_count = set(indices), [], 0
        for index in indices[: bisect.bisect_left(indices, old_count)]:
            if (size := await self._measure_version(version := chain.versions[index])) is not None:
                versions.append(version)
                byte_count += size
            if versions and (
                size is None
                or byte_count >= PACK_BYTES
                or (version + 1) % MAX_PACK_VERSION_COUNT == 0
                or index + 1 not in unpacked_indices
                or chain.versions[index + 1] in chain.gap_ends
                or chain.get_header_digest(index) in packs.damaged_names
            ):
                await self._write_pack(versions)
                versions, byte_count = [], 0

    async def _measure_version(self, version: int) -> int | None:
        if version not in self._version_sizes:
            try:
                digests = (await self._chain.read_header(version)).blob_digests
                sizes = [len(await self._store.read_blob(digest)) for digest in digests]
                self._version_sizes[version] = sum(sizes)
            except BlobNotFoundError as error:
                self._version_sizes[version] = None
                logger.error("version %d stays unpacked: %s", version, error)
        return self._version_sizes[version]

    async def _write_pack(self, versions: list[int]) -> None:
        for version in versions:  # After a failure, a blob may have been lost.
            del self._version_sizes[version]
        contents = [await self._chain.read_header_content(version) for version in versions]
        headers = {compute_digest(each): decode_message(each, VersionHeader) for each in contents}
        name, groups, disk = compute_digest(contents[-1]), group_blobs(headers), self._store.disk
        await asyncio.to_thread(disk.write_pack, name, [await self._encode_pack(headers, groups)])
        for digests in groups:
            await asyncio.to_thread(disk.delete_packed_blobs, digests)

    async def _encode_pack(
        self, headers: dict[Digest, VersionHeader], groups: list[list[Digest]]
    ) -> bytes:
        name, writer = [*headers][-1], PackWriter()
        for digests in groups:
            await self._add_frames(writer, digests)
        content = await asyncio.to_thread(writer.finish_pack, headers)
        if not await asyncio.to_thread(is_intact_pack, name, content):
            raise StorageError(f"the new pack {name} does not return the blobs that it was given")
        return content

    async def _add_frames(self, writer: PackWriter, digests: list[Digest]) -> None:
        blobs = {}
        for digest in digests:
            blobs[digest] = await self._store.read_blob(digest)
            if digest == digests[-1] or sum(map(len, blobs.values())) >= FRAME_BYTES:
                await asyncio.to_thread(lambda: writer.add_frame(*encode_frame(blobs)))
                blobs.clear()


def group_blobs(headers: dict[Digest, VersionHeader]) -> list[list[Digest]]:
    """Return the distinct blobs of `headers` by kind, since like blobs compress well together."""
    rows = [
        (digest, each.manifest_digest, each.detector_state_digest, each.model_digest)
        for digest, each in headers.items()
    ]
    optimizer_states = filter(None, (each.optimizer_state_digest for each in headers.values()))
    return [list(dict.fromkeys(kind)) for kind in (*zip(*rows, strict=True), optimizer_states)]
