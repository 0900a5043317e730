"""Blobs and segments across the replicas: majority writes, and reads that repair."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from functools import partial
from typing import TypeVar

from fedspectra.coordinator.health import HealthMonitor
from fedspectra.coordinator.rounds.records import Batch
from fedspectra.coordinator.storage.disk import DiskStore, is_intact_segment
from fedspectra.coordinator.storage.totals import read_totals_file
from fedspectra.detection.reconciliation.records import is_intact_file
from fedspectra.protocol.base import Buffer, Digest, compute_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from fedspectra.protocol.wire import VersionHeader, decode_message
from fedspectra.transport import ConnectionPool

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

_MAX_HEADER_COUNT = 1000
_HEDGE_DELAY = 0.4
_HEDGE_BYTES_PER_SECOND = 8 << 20
_DEMOTION_PERIOD = 2.0
_MAX_PENDING_WRITES = 12
_PEER_TIMEOUT = 2 * INACTIVITY_TIMEOUT


class BlobNotFoundError(StorageError):
    """Every replica answered, and none has an intact copy."""


class ReplicatedStore:
    """This replica's disk and its peers'."""

    def __init__(
        self,
        disk: DiskStore,
        pools: Mapping[str, ConnectionPool],
        health: HealthMonitor,
    ) -> None:
        self.disk = disk
        self._pools = pools
        self._health = health
        self._required_peer_count = (len(pools) + 1) // 2
        self._demoted_until = dict.fromkeys(pools, 0.0)
        self._write_counts = dict.fromkeys(pools, 0)
        self._requests: set[asyncio.Task[object]] = set()

    async def store_segment(self, name: str, parts: Sequence[Buffer]) -> None:
        """Make a segment durable on this replica and on just enough peers for a majority.

        The first peer is the aggregator, which needs every segment. Background repair adds the
        other copies only if the round lasts, which saves a third of the traffic in quick rounds.
        """
        await asyncio.gather(
            asyncio.to_thread(self.disk.write_segment, name, parts),
            self._replicate(
                lambda peer: self._send_file(peer, f"/peer/segments/{name}", parts),
                self._required_peer_count,
                _HEDGE_DELAY + sum(map(len, parts)) / _HEDGE_BYTES_PER_SECOND,
            ),
        )

    async def store_blobs(self, blobs: Mapping[Digest, bytes]) -> None:
        """Send `blobs` to the replicas, and return once a majority, with this one, has them."""
        await self._store_files("blobs", blobs, self.disk.write_blob)

    async def store_totals_files(self, contents: Mapping[str, bytes]) -> None:
        """Like `store_blobs`, for the private files of reconciliation."""
        await self._store_files("totals", contents, self.disk.write_totals_file)

    async def read_totals_file(self, name: str) -> bytes:
        """Return a private file. If the local copy is missing or damaged, repair it first."""
        content = await asyncio.to_thread(read_totals_file, self.disk.totals_directory, name)
        if content is None:
            content = await self._fetch_file(f"/peer/totals/{name}", partial(is_intact_file, name))
            await asyncio.to_thread(self.disk.write_totals_file, name, [content])
        return content

    async def _store_files(
        self, kind: str, contents: Mapping[str, bytes], write: Callable[[str, list[bytes]], None]
    ) -> None:
        async def send_files(peer: str) -> bool:
            requests = [
                self._send_file(peer, f"/peer/{kind}/{key}", [contents[key]]) for key in contents
            ]
            return all(await asyncio.gather(*requests))

        # An unresponsive peer fetches the files itself later, so that requests do not pile up.
        responsive_count = sum(
            map(self._is_responsive, filter(self._health.is_healthy, self._pools))
        )
        await asyncio.gather(
            self._replicate(
                send_files, max(responsive_count, self._required_peer_count), _HEDGE_DELAY
            ),
            *(asyncio.to_thread(write, key, [contents[key]]) for key in contents),
        )

    async def read_blob(self, digest: Digest) -> bytes:
        """Return a blob, from a peer if the local copy is missing or damaged."""
        if (content := await asyncio.to_thread(self.disk.read_blob, digest)) is not None:
            return content
        content = await self._fetch_blob(digest)
        # A full disk must not stop reads. Background repair writes the blob later.
        with contextlib.suppress(StorageError):
            await asyncio.to_thread(self.disk.write_blob, digest, [content])
        return content

    async def read_headers(self, digest: Digest, max_count: int) -> list[bytes]:
        """Return a version header and some of its ancestors, newest first, in one read.

        Following a year of headers one at a time would take 100,000 round trips to a peer.
        """
        count = min(max_count, _MAX_HEADER_COUNT)
        if headers := await asyncio.to_thread(self.disk.read_headers, digest, count):
            return headers
        content = await self._fetch_file(
            f"/peer/headers/{digest}/{count}", lambda lines: _is_header_chain(digest, lines)
        )
        return content.split(b"\n")

    async def repair_blob(self, digest: Digest) -> int:
        """Ensure that this replica has an intact copy of a blob, and return its size."""
        if (content := await asyncio.to_thread(self.disk.read_blob, digest)) is None:
            content = await self._fetch_blob(digest)
            await asyncio.to_thread(self.disk.write_blob, digest, [content])
        return len(content)

    async def repair_segment(self, batch: Batch) -> None:
        """Ensure that this replica has an intact copy of the segment of `batch`."""
        content = await asyncio.to_thread(self.disk.read_segment, batch.segment)
        if content is None or not await asyncio.to_thread(is_intact_segment, batch, content):
            content = await self._fetch_file(
                f"/peer/segments/{batch.segment}", lambda data: is_intact_segment(batch, data)
            )
            await asyncio.to_thread(self.disk.write_segment, batch.segment, [content])

    async def close(self) -> None:
        """Cancel the requests in progress and close the connections."""
        for request in self._requests:
            request.cancel()
        await asyncio.gather(*self._requests, return_exceptions=True)
        for pool in self._pools.values():
            await pool.close()

    async def _replicate(
        self,
        send: Callable[[str], Coroutine[object, object, bool]],
        initial_count: int,
        hedge_delay: float,
    ) -> None:
        """Send to `initial_count` peers, and to one more whenever one fails or is slow."""
        spare_peers = self._order_peers()
        pending: dict[asyncio.Task[bool], str] = {}
        confirmed_count, start_count = 0, initial_count
        while confirmed_count < self._required_peer_count:
            for peer in spare_peers[:start_count]:
                pending[self._start_request(send(peer))] = peer
            del spare_peers[:start_count]
            if not pending:
                raise UnavailableError(
                    f"{confirmed_count} peers stored the data, but a majority needs "
                    f"{self._required_peer_count}"
                )
            done, _ = await asyncio.wait(
                pending, timeout=hedge_delay, return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                self._demote_peers(*pending.values())
            results = [request.result() for request in done]
            confirmed_count += sum(results)
            start_count = results.count(False) if done else len(pending)
            pending = {request: peer for request, peer in pending.items() if request not in done}

    async def _send_file(self, peer: str, path: str, parts: Sequence[Buffer]) -> bool:
        self._write_counts[peer] += 1
        try:
            response = await self._pools[peer].send_request(
                "PUT", path, parts, inactivity_timeout=_PEER_TIMEOUT
            )
        except OSError as error:
            logger.debug("PUT %s failed at %s: %r", path, peer, error)
        else:
            if response.status == 204:
                return True
        finally:
            self._write_counts[peer] -= 1
        self._demote_peers(peer)
        return False

    async def _fetch_blob(self, digest: Digest) -> bytes:
        path = f"/peer/blobs/{digest}"
        return await self._fetch_file(path, lambda content: compute_digest(content) == digest)

    async def _fetch_file(self, path: str, is_intact: Callable[[bytes], bool]) -> bytes:
        """Return the first intact copy, asking one more peer whenever one fails or is slow."""

        async def request_copy(peer: str) -> bytes | None:
            try:
                response = await self._pools[peer].send_request(
                    "GET", path, inactivity_timeout=_PEER_TIMEOUT
                )
            except OSError:
                self._demote_peers(peer)
                return None
            if response.status == 200 and await asyncio.to_thread(is_intact, response.body):
                return response.body
            if response.status in (200, 404):
                unanswered_peers.discard(peer)
            return None

        spare_peers = self._order_peers()
        unanswered_peers = set(spare_peers)
        pending: set[asyncio.Task[bytes | None]] = set()
        while spare_peers or pending:
            if spare_peers:
                pending.add(self._start_request(request_copy(spare_peers.pop(0))))
            done, pending = await asyncio.wait(
                pending, timeout=_HEDGE_DELAY, return_when=asyncio.FIRST_COMPLETED
            )
            for request in done:
                if (content := request.result()) is not None:
                    return content
        if unanswered_peers:
            raise UnavailableError(f"{path}: no answer from {', '.join(sorted(unanswered_peers))}")
        raise BlobNotFoundError(f"{path.removeprefix('/peer/')}: no replica has an intact copy")

    def _start_request(self, request: Coroutine[object, object, Result]) -> asyncio.Task[Result]:
        """Run `request` to its end, even if the caller has enough answers before that."""
        task = asyncio.create_task(request)
        self._requests.add(task)
        task.add_done_callback(self._requests.discard)
        return task

    def _order_peers(self) -> list[str]:
        # A slow peer still comes before one whose heartbeats have stopped.
        return sorted(
            self._health.rank_peers(),
            key=lambda peer: (not self._health.is_healthy(peer), not self._is_responsive(peer)),
        )

    def _is_responsive(self, peer: str) -> bool:
        is_demoted = self._demoted_until[peer] > time.monotonic()
        return not is_demoted and self._write_counts[peer] < _MAX_PENDING_WRITES

    def _demote_peers(self, *peers: str) -> None:
        self._demoted_until |= dict.fromkeys(peers, time.monotonic() + _DEMOTION_PERIOD)


def _is_header_chain(digest: Digest | None, lines: bytes) -> bool:
    for content in lines.split(b"\n"):
        if compute_digest(content) != digest:
            return False
        digest = decode_message(content, VersionHeader).parent_header_digest
    return True
