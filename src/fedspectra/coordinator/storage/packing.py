"""Moving old versions from single files into packs."""

import asyncio
import bisect
import itertools
import logging
from collections.abc import Iterable

from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.pack_format import (
    FRAME_BYTES,
    FrameIndex,
    encode_frame,
    encode_pack,
    is_intact_pack,
)
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)

MAX_PACK_VERSION_COUNT = 128
_MAX_PACK_MODEL_BYTES = 32 << 20
"""A pack of large models has fewer versions, because it is built and sent in memory."""
UNPACKED_VERSION_COUNT = 32
"""The latest versions, which rounds and late banks read, stay in single files."""
_INTERVAL = 1.0
_RETRY_DELAY = 30.0


def list_pack_ranges(chain: VersionChain) -> dict[Digest, slice]:
    """Return the range of `chain.versions` of each pack that is due, by the pack's name.

    The ranges are the same at every replica, because the size of the model never changes.
    Versions that are lost in a gap still count, so that the later packs keep their ranges.
    """
    length = min(max(_MAX_PACK_MODEL_BYTES // len(chain.latest.model), 1), MAX_PACK_VERSION_COUNT)
    versions, ranges, lost_count = chain.versions, {}, 0
    starts = sorted({0, *(bisect.bisect_left(versions, version) for version in chain.gap_ends)})
    for start, stop in itertools.pairwise([*starts, len(versions)]):
        lost_count += versions[start] - (versions[start - 1] + 1 if start else 0)
        first_end = start + -(start + lost_count) % length + length
        for end in range(first_end, min(stop, len(versions) - UNPACKED_VERSION_COUNT) + 1, length):
            ranges[chain.get_header_digest(end - 1)] = slice(end - length, end)
    return ranges


class Packer:
    """Writes each pack that this replica lacks or has found damaged."""

    def __init__(self, store: ReplicatedStore, chain: VersionChain) -> None:
        self._store = store
        self._chain = chain
        self._incomplete_names: set[Digest] = set()

    async def run(self) -> None:
        """Pack until cancelled."""
        disk = self._store.disk
        while True:
            try:
                # A crash or a failure may have come between writing a pack and deleting its files.
                await asyncio.to_thread(disk.delete_packed_blobs)
                while True:
                    await self._write_missing_packs()
                    await asyncio.sleep(_INTERVAL)
            except (StorageError, UnavailableError) as error:
                logger.warning("packing old versions will be repeated: %s", error)
                await asyncio.sleep(_RETRY_DELAY)

    async def _write_missing_packs(self) -> None:
        for name, indices in list_pack_ranges(self._chain).items():
            if name in self._store.disk.packs.intact_names or name in self._incomplete_names:
                continue
            versions = self._chain.versions[indices]
            try:
                await self._write_pack(name, versions)
            except BlobNotFoundError as error:
                self._incomplete_names.add(name)
                logger.error(
                    "versions %d to %d stay unpacked: %s", versions[0], versions[-1], error
                )

    async def _write_pack(self, name: Digest, versions: Iterable[int]) -> None:
        contents = [await self._chain.read_header_content(version) for version in versions]
        headers = {compute_digest(each): decode_message(each, VersionHeader) for each in contents}
        groups = group_blobs(headers)
        frames = [frame for digests in groups for frame in await self._encode_frames(digests)]
        content = await asyncio.to_thread(encode_pack, headers, frames)
        if not await asyncio.to_thread(is_intact_pack, name, content):
            raise StorageError(f"the new pack {name} does not return the blobs that it was given")
        await asyncio.to_thread(self._store.disk.write_pack, name, [content])
        for digests in groups:
            await asyncio.to_thread(self._store.disk.delete_packed_blobs, digests)

    async def _encode_frames(self, digests: list[Digest]) -> list[tuple[FrameIndex, bytes]]:
        frames, blobs = [], {}
        for digest in digests:
            blobs[digest] = await self._store.read_blob(digest)
            if digest == digests[-1] or sum(map(len, blobs.values())) >= FRAME_BYTES:
                frames.append(await asyncio.to_thread(encode_frame, blobs))
                blobs = {}
        return frames


def group_blobs(headers: dict[Digest, VersionHeader]) -> list[list[Digest]]:
    """Return the distinct blobs of `headers` by kind, since like blobs compress well together."""
    rows = [
        (digest, each.manifest_digest, each.detector_state_digest, each.model_digest)
        for digest, each in headers.items()
    ]
    optimizer_states = filter(None, (each.optimizer_state_digest for each in headers.values()))
    return [list(dict.fromkeys(kind)) for kind in (*zip(*rows, strict=True), optimizer_states)]
