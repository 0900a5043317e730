"""Passes each part of a bank's mailbox request to the replica that has the queue concerned.

A bank's queues are at its *host*: the first healthy replica in the order in which the bank itself
tries them. Reads are therefore local, and banks post their bulk items at the recipients' hosts.
"""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from functools import lru_cache, partial
from itertools import takewhile
from typing import NoReturn

import msgspec

from fedspectra.coordinator.health import HealthMonitor
from fedspectra.coordinator.mailbox import Mailbox
from fedspectra.coordinator.peer_pools import PeerPools
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.kit import Enrollment, ReplicaAddress
from fedspectra.protocol.limits import MAX_BANK_COUNT
from fedspectra.protocol.mailbox import (
    UNREACHABLE_NOTE,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)
from fedspectra.transport.failover import order_replicas

logger = logging.getLogger(__name__)

PEER_MAILBOX_PATH = "/peer/mailbox"
"""Takes a list of `ForwardedRequest`, and returns the encoded replies to the first few or all."""
PEER_RELAY_PREFIX = "/peer/mailbox-relay/"
"""Followed by a replica's name, it passes a request on to that one's `PEER_MAILBOX_PATH`."""
PEER_MEMBERS_PATH = "/peer/mailbox-members"
"""Takes a `MailboxCursor`, and returns the result of `Mailbox.list_new_members`."""
ForwardedRequest = tuple[ClientId, bytes]

_MAX_BATCH_LENGTH = 2048
"""A batch takes several iterations of two busy event loops, whatever its length."""
_MAX_BATCH_BYTES = 512 << 10
_MAX_BATCH_COUNT = 4
"""In progress per host and lane. A further one starts only for a large request."""
_LARGE_REQUEST_BYTES = 8 << 10
_MIN_BATCH_INTERVAL = 0.03
"""Within one site, the batches would otherwise follow each other with a few requests each."""
_MEMBER_INTERVAL = 1.0
_SILENCE_GRACE_PERIOD = 0.5
"""A probe that is late by less may have met a queue, to which a relayed batch would add."""
_REPLY_DECODER = msgspec.msgpack.Decoder(MailboxReply)
_Reply = asyncio.Future[MailboxReply | None]


class _BatchQueue(deque[tuple[ForwardedRequest, _Reply]]):
    """The requests that wait for one host in one lane."""

    sender_count = 0


@lru_cache(MAX_BANK_COUNT)
def _list_earlier_names(
    replicas: tuple[ReplicaAddress, ...], bank: ClientId, name: str
) -> tuple[str, ...]:
    return (*takewhile(name.__ne__, (each.name for each in order_replicas(replicas, bank))),)


class MailboxRouter:
    """The `mailbox` of the replica `name`, and its peers' through `pools`, which it owns."""

    def __init__(
        self,
        name: str,
        pools: PeerPools,
        health: HealthMonitor,
        get_enrollments: Callable[[], Mapping[ClientId, Enrollment]],
    ) -> None:
        self.mailbox = Mailbox()
        self._name, self._pools, self._health = name, pools, health
        self._get_enrollments = get_enrollments
        self._hosts: dict[ClientId, str] = {}
        self._host_conditions: object = None
        self._unhealthy_names: list[str] = []
        self._queues: defaultdict[tuple[str, bool], _BatchQueue] = defaultdict(_BatchQueue)
        self._senders: set[asyncio.Task[None]] = set()
        self._member_cursors: defaultdict[str, MailboxCursor] = defaultdict(MailboxCursor)

    def apply_request(self, bank: ClientId, request: MailboxRequest) -> MailboxReply:
        """Return the reply of this replica's own mailbox to the `request` of `bank`."""
        return self.mailbox.handle_request(bank, request, self._get_enrollments(), time.monotonic())

    async def route_request(self, bank: ClientId, request: MailboxRequest) -> MailboxReply:
        """Return the reply to the `request` of `bank`, once each host has answered or failed.

        The recipients at a failed host are refused. An error would move the bank's rounds too.
        """
        own_host, parts = self._split_request(bank, request)
        futures = {
            host: self._forward_request(host, bank, part)
            for host, part in parts.items()
            if host != self._name
        }
        result, refused = None, []
        # The local part is last, so that its reply has what has arrived meanwhile.
        for host in sorted(parts, key=self._name.__eq__):
            part = parts[host]
            reply = await futures[host] if host in futures else self.apply_request(bank, part)
            if reply:
                refused += reply.refused
            else:
                refused += part.list_recipients()
            if host == own_host:
                result = reply or MailboxReply(cursor=request.cursor, note=UNREACHABLE_NOTE)
        result = result or MailboxReply(cursor=request.cursor)
        if request.reads == "prompt" and self._unhealthy_names:
            result = msgspec.structs.replace(result, unhealthy_replicas=self._unhealthy_names)
        return msgspec.structs.replace(result, refused=refused) if refused else result

    async def return_queues(self, is_upgraded: Callable[[], bool]) -> NoReturn:
        """Pass the prompt items that this replica took as a substitute on, until cancelled.

        Until the cluster `is_upgraded`, release 0.4 reads all items at the replica that has them.
        """
        while True:
            await asyncio.sleep(_MEMBER_INTERVAL)
            returns, byte_count = [], 0
            for bank in self.mailbox.list_prompt_recipients() if is_upgraded() else ():
                if bank in (enrollments := self._get_enrollments()) and (
                    host := self._find_earlier_host(bank)
                ):
                    items, last_serial = self.mailbox.peek_prompt_items(bank, enrollments)
                    returns.append((host, bank, items, last_serial))
                    byte_count += sum(item.byte_count for item in items)
                if byte_count >= _MAX_BATCH_BYTES:  # One batch a second needs no admission.
                    break
            await asyncio.gather(*(self._return_items(*each) for each in returns))

    async def run(self) -> NoReturn:
        """Copy the peers' members, follow their enrollments and expire items, until cancelled."""
        names: dict[ClientId, None] = {}
        applied_enrollments = None
        while True:
            lists = await asyncio.gather(*map(self._fetch_members, self._pools))
            names |= {name: None for each in lists for name in each}
            if (enrollments := self._get_enrollments()) is not applied_enrollments or any(lists):
                self.mailbox.add_members(names, applied_enrollments := enrollments)
            self.mailbox.expire_items(time.monotonic())
            await asyncio.sleep(_MEMBER_INTERVAL)

    async def post_to_peer(self, peer: str, path: str, body: bytes) -> bytes | None:
        """Return the reply of the replica `peer`, or None if it fails or is unknown."""
        with contextlib.suppress(OSError, KeyError):
            response = await self._pools[peer].send_request(
                "POST", path, [body], inactivity_timeout=self._health.load.get_inactivity_timeout()
            )
            if response.status == 200:
                return response.body
        return None

    async def close(self) -> None:
        """Cancel the batches in progress and close the connections."""
        for sender in self._senders:
            sender.cancel()
        await asyncio.gather(*self._senders, self._pools.aclose(), return_exceptions=True)

    def _find_earlier_host(self, bank: ClientId) -> str | None:
        """Return the first healthy replica before this one in the order of `bank`.

        Items move only in that direction, so replicas that disagree on a host do not exchange them.
        """
        names = _list_earlier_names(self._health.configuration.current.replicas, bank, self._name)
        return next(filter(self._health.is_healthy, names), None)

    async def _return_items(
        self, host: str, bank: ClientId, items: list[Item], last_serial: int
    ) -> None:
        """Post the `items` for `bank` at `host`. They stay here if it accepts none.

        A restarted host refuses them until it has copied the members.
        """
        requests: defaultdict[ClientId, list[Item]] = defaultdict(list)
        for item in items:
            requests[item.bank].append(Item(bank, item.content))
        replies = await asyncio.gather(
            *(
                self._forward_request(host, sender, MailboxRequest(items=each, reads="nothing"))
                for sender, each in requests.items()
            )
        )
        if not replies or any(reply and not reply.refused for reply in replies):
            if lost_count := sum(not reply or bool(reply.refused) for reply in replies):
                logger.warning("%s refused the items of %d banks for %s", host, lost_count, bank)
            self.mailbox.remove_prompt_items(bank, last_serial)

    def _split_request(
        self, bank: ClientId, request: MailboxRequest
    ) -> tuple[str | None, dict[str, MailboxRequest]]:
        """Return the host of `bank` if `request` needs it, and the part for each host."""
        replicas = self._health.configuration.current.replicas
        healthy_names = [each.name for each in replicas if self._health.is_healthy(each.name)]
        if self._host_conditions != (replicas, healthy_names):
            self._host_conditions, self._hosts = (replicas, healthy_names), {}
            self._unhealthy_names = [i.name for i in replicas if i.name not in healthy_names]
        hosts = self._hosts

        def find_host(name: ClientId) -> str:
            if name not in self._get_enrollments():
                return self._name
            names = (each.name for each in order_replicas(replicas, name))
            return hosts.setdefault(
                name, next(filter(healthy_names.__contains__, names), self._name)
            )

        parts: defaultdict[str, tuple[list[Item], list[ClientId]]] = defaultdict(lambda: ([], []))
        if bank not in self.mailbox and not request.reads_note:
            parts |= {name: ([], []) for name in healthy_names}  # All hosts list the new member.
        for item in request.items:
            parts[hosts.get(item.bank) or find_host(item.bank)][0].append(item)
        for name in request.next_recipients:
            parts[hosts.get(name) or find_host(name)][1].append(name)
        own_host, requests = None, {}
        if request.reads != "nothing":
            items, names = parts.pop(own_host := hosts.get(bank) or find_host(bank), ([], []))
            requests[own_host] = msgspec.structs.replace(
                request, items=items, next_recipients=names
            )
        for host, (items, names) in parts.items():
            requests[host] = MailboxRequest(
                items=items, next_recipients=names, reads="nothing", is_bulk=request.is_bulk
            )
        return own_host, requests

    def _forward_request(self, host: str, bank: ClientId, request: MailboxRequest) -> _Reply:
        """Return the future reply of `host`, or None if it fails.

        The request joins a batch, because a request per bank would need a connection each.
        """
        reply: _Reply = asyncio.get_running_loop().create_future()
        queue = self._queues[host, request.is_bulk or request.reads == "bulk"]
        queue.append(((bank, body := msgspec.msgpack.encode(request)), reply))
        if queue.sender_count < (_MAX_BATCH_COUNT if len(body) >= _LARGE_REQUEST_BYTES else 1):
            queue.sender_count += 1
            self._senders.add(sender := asyncio.create_task(self._send_batches(host, queue)))
            sender.add_done_callback(self._senders.discard)
        return reply

    async def _send_batches(self, host: str, queue: _BatchQueue) -> None:
        try:
            while queue:
                batch, byte_count, started_at = _BatchQueue(), 0, time.monotonic()
                while queue and len(batch) < _MAX_BATCH_LENGTH and byte_count < _MAX_BATCH_BYTES:
                    batch.append(queue.popleft())
                    byte_count += len(batch[-1][0][1])
                body = await self._post_batch(host, msgspec.msgpack.encode([i[0] for i in batch]))
                queue.extendleft(reversed(batch))
                # After a failure, the later batches would each wait for a timeout too.
                contents = msgspec.msgpack.decode(body) if body else len(queue) * [None]
                for content in contents:
                    if not (reply := queue.popleft()[1]).cancelled():
                        reply.set_result(content and _REPLY_DECODER.decode(content))
                if byte_count < _MAX_BATCH_BYTES:
                    await asyncio.sleep(started_at + _MIN_BATCH_INTERVAL - time.monotonic())
        finally:
            queue.sender_count -= 1

    async def _post_batch(self, host: str, batch: bytes) -> bytes | None:
        """Return the reply of `host`. While only the link to it is silent, another peer relays."""
        is_silent = partial(self._health.load.is_silent, grace_period=_SILENCE_GRACE_PERIOD)
        relays = [each for each in self._pools if each != host and not is_silent(each)]
        body = None
        if not (relays and is_silent(host)):
            body = await self.post_to_peer(host, PEER_MAILBOX_PATH, batch)
        for relay in relays:
            if not body and is_silent(host) and self._health.is_healthy(host):
                body = await self.post_to_peer(relay, PEER_RELAY_PREFIX + host, batch)
        return body

    async def _fetch_members(self, peer: str) -> list[ClientId]:
        cursor = msgspec.msgpack.encode(self._member_cursors[peer])
        if not (body := await self.post_to_peer(peer, PEER_MEMBERS_PATH, cursor)):
            return []
        reply = msgspec.msgpack.decode(body, type=tuple[MailboxCursor, list[ClientId]])
        self._member_cursors[peer], names = reply
        return names
