"""Sending files to the other replicas and fetching files from them, around slow or lost ones."""

import asyncio
import contextlib
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine, Iterator, Mapping, Sequence
from typing import NoReturn, TypeVar

import zstandard

from fedspectra.coordinator.health import HealthMonitor
from fedspectra.coordinator.peer_pools import PeerPools
from fedspectra.coordinator.storage.disk import compute_checksum
from fedspectra.protocol.base import Buffer
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from fedspectra.transport import Response
from fedspectra.transport.pool import get_refresh_interval

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

LOST_HEADER = "Fedspectra-Lost"
"""Marks a 404 for a committed file that every replica lacked at an earlier search."""

_HEDGE_DELAY = 0.4
_HEDGE_BYTES_PER_SECOND = 8 << 20
_POLL_INTERVAL = 0.02
_DEMOTION_PERIOD = 2.0
_MAX_PENDING_REQUESTS = 16


class BlobNotFoundError(StorageError):
    """No replica has an intact copy. All of them answered so, now or at an earlier search."""


class PeerFiles:
    """The peers' files, by the path of their endpoint."""

    def __init__(self, pools: PeerPools, health: HealthMonitor) -> None:
        self._pools = pools
        self._health = health
        self._demoted_until: defaultdict[str, float] = defaultdict(float)
        self._request_counts: Counter[str] = Counter()
        self._senders: dict[str, str] = {}
        self._tasks: set[asyncio.Task[object]] = set()

    async def send_files(
        self, files: Mapping[str, Sequence[Buffer]], is_version: bool, is_repeat: bool = False
    ) -> None:
        """Return once enough peers have stored `files` to form a majority with this replica.

        With `is_version`, the other responsive peers receive them too, compressed if the link is
        limited. The rest fetch them later, so that requests do not pile up. With `is_repeat`, a
        peer that still has a file confirms it, so that only the missing ones cross the link.
        """
        load, compressed = self._health.load, {}
        checksums = await asyncio.to_thread(_compute_checksums, files) if is_repeat else {}
        if is_version and load.needs_admission():
            compressed = await asyncio.to_thread(_compress_files, files)

        async def send_file(peer: str, path: str) -> Response | None:
            if is_repeat:
                response = await self._send_request(peer, "POST", f"{path}/{checksums[path]}")
                if response is None or response.status == 204:
                    return response
            if compressed:
                return await self._send_request(peer, "PUT", f"{path}.zst", compressed[path])
            return await self._send_request(peer, "PUT", path, files[path])

        async def send_to_peer(peer: str) -> bool | None:
            responses = await asyncio.gather(*(send_file(peer, path) for path in files))
            return all(each and each.status == 204 for each in responses) or None

        # The copy on a leaving replica does not count, also if that is this replica.
        configuration = self._health.configuration.current
        peers = [peer for peer in self._order_peers() if peer != configuration.leaving_name]
        required_count = configuration.copy_count - (not self._health.is_leaving())
        responsive = filter(self._is_responsive, filter(self._health.is_healthy, peers))
        initial_count = max(len(list(responsive)) if is_version else 0, required_count)
        byte_count = sum(len(part) for parts in files.values() for part in parts)
        results = await self._ask_peers(
            peers, send_to_peer, initial_count, required_count, byte_count
        )
        if len(results) < required_count:
            raise UnavailableError(
                f"{len(results)} peers stored the data, but a majority needs {required_count}"
            )

    async def fetch_file(
        self,
        path: str,
        expected_bytes: int,
        is_intact: Callable[[bytes], bool],
        is_lost: bool = False,
    ) -> bytes:
        """Return the first intact copy. Raise `BlobNotFoundError` only if every peer lacks one.

        A silent peer counts as lacking it if `is_lost`, or if another peer has recorded the loss.
        """
        unanswered_peers = set(self._pools)

        async def request_copy(peer: str) -> bytes | None:
            nonlocal is_lost
            if response := await self._send_request(peer, "GET", path):
                is_lost |= LOST_HEADER in response.headers
                if response.status == 200 and await asyncio.to_thread(is_intact, response.body):
                    return response.body
                if response.status in (200, 404):
                    unanswered_peers.discard(peer)
            return None

        if copies := await self._ask_peers(self._order_peers(), request_copy, 1, 1, expected_bytes):
            return copies[0]
        if unanswered_peers and not is_lost:
            raise UnavailableError(f"{path}: no answer from {', '.join(sorted(unanswered_peers))}")
        raise BlobNotFoundError(f"{path.removeprefix('/peer/')}: no replica has an intact copy")

    async def request_write(self, peer: str, path: str) -> bool:
        """Return whether `peer` confirms a POST of `path`. A cancellation keeps the connection."""
        if peer not in self._pools or self._request_counts[peer] >= _MAX_PENDING_REQUESTS:
            return False
        response = await asyncio.shield(self._start_task(self._send_request(peer, "POST", path)))
        return response is not None and response.status == 204

    def delete_file(self, path: str) -> None:
        """Ask every peer, in the background, to delete the file at `path` if it has one."""
        for peer in self._pools:
            self._start_task(self._send_request(peer, "DELETE", path))

    @contextlib.contextmanager
    def expect_file(self, path: str, sender: str) -> Iterator[None]:
        """Note that the peer `sender` is sending the file at `path` during the block."""
        self._senders[path] = sender
        try:
            with self._health.load.track_copy():
                yield
        finally:
            self._senders.pop(path, None)

    async def wait_for_file(self, path: str) -> None:
        """Wait while a live peer is sending the file at `path`, which saves fetching it too."""
        links = self._health.load.links
        while (sender := self._senders.get(path, "")) in links and not links[sender].is_silent():
            await asyncio.sleep(_POLL_INTERVAL)

    async def keep_connections(self) -> NoReturn:
        """Keep the connections to distant peers open between the rounds, until cancelled."""
        load = self._health.load
        while True:
            await asyncio.sleep(get_refresh_interval())
            for peer, link in load.links.items():
                if link.report and not (link.is_local() or load.is_transferring()):
                    self._start_task(self._pools[peer].refresh_connections("/healthz"))

    async def close(self) -> None:
        """Cancel the requests in progress and close the connections."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._pools.aclose()

    async def _ask_peers(
        self,
        peers: Sequence[str],
        ask_peer: Callable[[str], Coroutine[object, object, Result | None]],
        initial_count: int,
        required_count: int,
        byte_count: int,
    ) -> list[Result]:
        """Return `required_count` results of `ask_peer` other than None, or all that there are.

        Ask the first `initial_count` of `peers`, and one more whenever one fails, is silent, or is
        late for a transfer of `byte_count` bytes. Surplus requests run to their end. A peer that
        has failed is asked again while another peer's first request lasts.
        """
        load, spare_peers = self._health.load, list(peers)
        duration = _HEDGE_DELAY + byte_count / _HEDGE_BYTES_PER_SECOND
        pending: set[asyncio.Task[Result | None]] = set()
        unhedged: dict[asyncio.Task[Result | None], tuple[str, float]] = {}
        first_requests: dict[str, asyncio.Task[Result | None]] = {}
        requests: dict[str, tuple[asyncio.Task[Result | None], float]] = {}
        results: list[Result] = []
        while len(results) < required_count and (spare_peers or pending):
            while spare_peers and len(unhedged) + len(results) < initial_count:
                task = self._start_task(ask_peer(peer := spare_peers.pop(0)))
                unhedged[task] = peer, time.monotonic() + duration
                requests[peer] = task, time.monotonic()
                first_requests.setdefault(peer, task)
                pending.add(task)
            done, pending = await asyncio.wait(
                pending, timeout=_HEDGE_DELAY / 2, return_when=asyncio.FIRST_COMPLETED
            )
            results += [result for task in done if (result := task.result()) is not None]
            # On a full link, a hedge would only slow the transfer down.
            grace_period = load.get_saturated_time()
            for task, (peer, due) in list(unhedged.items()):
                is_silent = load.is_silent(peer, min(grace_period, INACTIVITY_TIMEOUT))
                is_late = time.monotonic() > due + grace_period
                if task in done or is_silent or is_late or self._health.get_slow_cause(peer):
                    del unhedged[task]
            for peer, (task, sent_at) in list(requests.items()):
                has_failed = task not in pending and task.result() is None
                may_retry = sent_at < self._demoted_until[peer] < time.monotonic()
                if has_failed and may_retry and not pending.isdisjoint(first_requests.values()):
                    del requests[peer]
                    spare_peers.append(peer)
        return results

    def _start_task(self, coroutine: Coroutine[object, object, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _send_request(
        self, peer: str, method: str, path: str, body: Sequence[Buffer] = ()
    ) -> Response | None:
        """Return the reply, or None if the peer fails."""
        self._request_counts[peer] += 1
        try:
            pool, timeout = self._pools[peer], 2 * self._health.load.get_inactivity_timeout()
            with self._health.load.track_copy():
                response = await pool.send_request(method, path, body, inactivity_timeout=timeout)
            if response.status < 500:
                return response
        except OSError as error:
            logger.debug("%s %s failed at %s: %r", method, path, peer, error)
        finally:
            self._request_counts[peer] -= 1
        self._demoted_until[peer] = time.monotonic() + _DEMOTION_PERIOD
        return None

    def _order_peers(self) -> list[str]:
        # An unresponsive peer still comes before one whose heartbeats have stopped.
        return sorted(
            self._health.rank_peers(),
            key=lambda peer: (not self._health.is_healthy(peer), not self._is_responsive(peer)),
        )

    def _is_responsive(self, peer: str) -> bool:
        is_demoted = self._demoted_until[peer] > time.monotonic()
        is_overloaded = self._request_counts[peer] >= _MAX_PENDING_REQUESTS
        return not (is_demoted or is_overloaded or self._health.load.is_silent(peer))


def _compress_files(files: Mapping[str, Sequence[Buffer]]) -> dict[str, Sequence[Buffer]]:
    return {path: [zstandard.compress(b"".join(files[path]), 1)] for path in files}


def _compute_checksums(files: Mapping[str, Sequence[Buffer]]) -> dict[str, str]:
    return {path: compute_checksum(b"".join(parts)) for path, parts in files.items()}
