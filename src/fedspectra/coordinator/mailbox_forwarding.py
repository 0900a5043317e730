"""Forwarding the banks' mailbox requests in batches, to the replica that keeps the mailbox."""

import asyncio
import contextlib
import itertools
from collections import defaultdict, deque
from collections.abc import Callable

import msgspec

from fedspectra.coordinator.peer_pools import PeerPools
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.mailbox import MAX_BATCH_BYTES

PEER_MAILBOX_PATH = "/peer/mailbox"
"""Takes a list of `ForwardedRequest`, and returns the encoded replies to the first few or all."""
ForwardedRequest = tuple[ClientId, bytes]

_MAX_BATCH_LENGTH = 2048
"""A batch takes several iterations of two busy event loops, whatever its length."""
_Queue = deque[tuple[ForwardedRequest, asyncio.Future[bytes | None]]]


class MailboxForwarder:
    """Sends one batch at a time to each host. A request per bank would need a connection each."""

    def __init__(self, pools: PeerPools, get_timeout: Callable[[], float]) -> None:
        self._pools = pools
        self._get_timeout = get_timeout
        self._queues: defaultdict[str, _Queue] = defaultdict(deque)
        self._senders: dict[str, asyncio.Task[None]] = {}

    async def forward_request(self, host: str, bank: ClientId, body: bytes) -> bytes | None:
        """Return the reply of `host` to the request `body` of `bank`, or None if `host` fails."""
        reply: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self._queues[host].append(((bank, body), reply))
        if host not in self._senders or self._senders[host].done():
            self._senders[host] = asyncio.create_task(self._send_batches(host, self._queues[host]))
        return await reply

    async def close(self) -> None:
        """Cancel the batches in progress and close the connections."""
        for sender in self._senders.values():
            sender.cancel()
        await asyncio.gather(*self._senders.values(), self._pools.aclose(), return_exceptions=True)

    async def _send_batches(self, host: str, queue: _Queue) -> None:
        while queue:
            batch, byte_count = list[ForwardedRequest](), 0
            for request, _ in queue:
                if len(batch) == _MAX_BATCH_LENGTH or byte_count >= MAX_BATCH_BYTES:
                    break
                batch.append(request)
                byte_count += len(request[1])
            # After a failure, the later batches would each wait for a timeout too.
            contents = await self._send_batch(host, batch)
            for content in contents or itertools.repeat(None, len(queue)):
                if not (reply := queue.popleft()[1]).cancelled():
                    reply.set_result(content)

    async def _send_batch(self, host: str, batch: list[ForwardedRequest]) -> list[bytes] | None:
        with contextlib.suppress(OSError):
            response = await self._pools[host].send_request(
                "POST",
                PEER_MAILBOX_PATH,
                [msgspec.msgpack.encode(batch)],
                inactivity_timeout=self._get_timeout(),
            )
            if response.status == 200:
                return msgspec.msgpack.decode(response.body, type=list[bytes])
        return None
