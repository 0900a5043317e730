"""Blobs and segments across the replicas: majority writes, and reads that recover."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from weakref import WeakValueDictionary

from fedspectra.coordinator.rounds.records import Batch
from fedspectra.coordinator.storage.disk import DiskStore, is_intact_segment
from fedspectra.coordinator.storage.peers import BlobNotFoundError as BlobNotFoundError
from fedspectra.coordinator.storage.peers import PeerFiles
from fedspectra.coordinator.work import TOKEN_CONSUMER
from fedspectra.protocol.base import Buffer, Digest, compute_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.pack_format import VersionRange, is_intact_pack
from fedspectra.protocol.wire import VersionHeader, decode_message

PACK_LIST_PATH = "/peer/packs"
_MAX_HEADER_COUNT = 1000
_TYPICAL_BLOB_BYTES = 2 << 20
_CONCURRENT_SEGMENT_RECOVERIES = 6
_CONCURRENT_PACK_RECOVERIES = 4
_CONCURRENT_LIMITED_READS = 4
_TYPICAL_PACK_BYTES = 64 << 20


class LostSegmentError(BlobNotFoundError):
    """No replica has an intact copy of `segment`."""

    def __init__(self, segment: str, message: str) -> None:
        super().__init__(message)
        self.segment = segment


class ReplicatedStore:
    """This replica's disk and its peers'."""

    def __init__(self, disk: DiskStore, peers: PeerFiles) -> None:
        self.disk = disk
        self.peers = peers
        self._recovery_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._segment_recoveries = asyncio.Semaphore(_CONCURRENT_SEGMENT_RECOVERIES)
        self._limited_reads = asyncio.Semaphore(_CONCURRENT_LIMITED_READS)
        self._pack_recoveries = asyncio.Semaphore(_CONCURRENT_PACK_RECOVERIES)

    async def store_segment(self, name: str, parts: Sequence[Buffer]) -> None:
        """Make a segment durable on this replica and on just enough peers for a majority.

        The first peer is the aggregator, which needs every segment. Background recover adds the
        other copies only if the round lasts, which saves a third of the traffic in quick rounds.
        After a failure no record may name the segment, because its copies are deleted.
        """
        path = f"/peer/segments/{name}"
        outcomes = await asyncio.gather(
            asyncio.to_thread(self.disk.write_segment, name, parts),
            self.peers.send_files({path: parts}, is_version=False),
            return_exceptions=True,
        )
        if error := next(filter(None, outcomes), None):
            self.peers.delete_file(path)
            await asyncio.to_thread(self.disk.delete_segment, name)
            raise error

    async def confirm_segment(self, name: str, parts: Sequence[Buffer]) -> None:
        """Renew the peers' acknowledgements of a segment that `store_segment` has stored."""
        files = {f"/peer/segments/{name}": parts}
        await self.peers.send_files(files, is_version=False, is_repeat=True)

    async def store_blobs(self, blobs: Mapping[Digest, bytes], is_repeat: bool = False) -> None:
        """Send `blobs` to the replicas, and return once a majority, with this one, has them.

        `is_repeat` says that the peers probably have the larger ones already.
        """
        await self._store_files("blobs", blobs, self.disk.write_blob, is_repeat)

    async def read_blob(self, digest: Digest, must_store: bool = False) -> bytes:
        """Return a blob, from a peer if the local copy is missing or damaged.

        A full disk does not stop reads: a failure to store the copy counts only with `must_store`.
        """

        def write_copy(parts: Sequence[Buffer]) -> None:
            with contextlib.nullcontext() if must_store else contextlib.suppress(StorageError):
                self.disk.write_blob(digest, parts)

        return await self._read_file(
            f"/peer/blobs/{digest}",
            partial(self.disk.read_blob, digest),
            lambda content: compute_digest(content) == digest,
            write_copy,
        )

    async def read_headers(self, digest: Digest, max_count: int) -> list[bytes]:
        """Return a version header and some of its ancestors, newest first, in one read.

        Following a year of headers one at a time would take 100,000 round trips to a peer.
        """
        count = min(max_count, _MAX_HEADER_COUNT)
        content = await self._read_file(
            f"/peer/headers/{digest}/{count}",
            lambda: b"\n".join(self.disk.read_headers(digest, count)) or None,
            partial(_is_header_chain, digest),
            write_copy=None,
        )
        return content.split(b"\n")

    async def fetch_pack_ranges(self) -> dict[Digest, VersionRange]:
        """Return the packs of the first peer that lists any, or none. Release 0.4 lists none."""
        with contextlib.suppress(BlobNotFoundError, UnavailableError):
            content = await self.peers.fetch_file(PACK_LIST_PATH, _TYPICAL_BLOB_BYTES, bool)
            return decode_message(content, dict[Digest, VersionRange])
        return {}

    async def recover_pack(self, name: Digest) -> None:
        """Copy the pack `name` from a peer to this replica."""
        # The concurrent transfers share the link, so each takes as long as all of them together.
        shared_bytes = _CONCURRENT_PACK_RECOVERIES * _TYPICAL_PACK_BYTES
        async with self._pack_recoveries:
            path, is_intact = f"/peer/packs/{name}", partial(is_intact_pack, name)
            content = await self.peers.fetch_file(path, shared_bytes, is_intact)
            await asyncio.to_thread(self.disk.write_pack, name, [content])

    async def recover_segment(self, batch: Batch) -> None:
        """Ensure that this replica has an intact copy of the segment of `batch`."""

        def read_copy() -> bytes | None:
            content = self.disk.read_segment(batch.segment)
            return content if content and is_intact_segment(batch, content) else None

        async with self._segment_recoveries:
            try:
                await self._read_file(
                    f"/peer/segments/{batch.segment}",
                    read_copy,
                    partial(is_intact_segment, batch),
                    partial(self.disk.write_segment, batch.segment),
                    sum(stored.length for stored in batch.updates),
                )
            except BlobNotFoundError as error:
                raise LostSegmentError(batch.segment, str(error)) from error

    async def _store_files(
        self,
        kind: str,
        contents: Mapping[str, bytes],
        write: Callable[[str, list[bytes]], None],
        is_repeat: bool,
    ) -> None:
        files = {f"/peer/{kind}/{name}": [content] for name, content in contents.items()}
        await asyncio.gather(
            self.peers.send_files(files, is_version=True, is_repeat=is_repeat),
            *(asyncio.to_thread(write, name, [content]) for name, content in contents.items()),
        )

    async def _read_file(
        self,
        path: str,
        read_copy: Callable[[], bytes | None],
        is_intact: Callable[[bytes], bool],
        write_copy: Callable[[Sequence[Buffer]], None] | None,
        expected_bytes: int = _TYPICAL_BLOB_BYTES,
    ) -> bytes:
        """Return `read_copy()`, or else fetch the peers' file at `path` and write it.

        If the local file cannot be read, it may be intact, so the error is not `BlobNotFoundError`.
        """
        # The banks' requests take few of the threads, each of which may hold a large file.
        slot = self._limited_reads if TOKEN_CONSUMER.get() else contextlib.nullcontext()
        with contextlib.suppress(StorageError):
            async with slot:
                if (content := await asyncio.to_thread(read_copy)) is not None:
                    return content
        async with self._recovery_locks.setdefault(path, asyncio.Lock()):
            await self.peers.wait_for_file(path)
            read_error = None
            try:
                if (content := await asyncio.to_thread(read_copy)) is not None:
                    return content
            except StorageError as error:
                read_error = error
            try:
                is_lost = path.rpartition("/")[2] in self.disk.lost_names
                content = await self.peers.fetch_file(path, expected_bytes, is_intact, is_lost)
            except BlobNotFoundError as error:
                raise read_error or error from None
            if write_copy:
                await asyncio.to_thread(write_copy, [content])
            return content


def _is_header_chain(digest: Digest | None, lines: bytes) -> bool:
    for content in lines.split(b"\n"):
        if compute_digest(content) != digest:
            return False
        digest = decode_message(content, VersionHeader).parent_header_digest
    return True
