"""A bank's end of the mailbox. It keeps each item until a replica has taken it."""

import asyncio
import logging
import random
import time
from collections import defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress

import msgspec

from fedspectra.client.participant import Participant
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import FedspectraError, UnavailableError
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.mailbox import (
    BULK_BATCH_BYTES,
    MAX_ITEM_BYTES,
    MAX_NOTE_BYTES,
    PROMPT_BATCH_BYTES,
    UNREACHABLE_NOTE,
    BulkItem,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)

logger = logging.getLogger(__name__)

_MIN_BULK_BYTES = 32 << 10
"""Fewer bytes of `BulkItem`s in one exchange are not worth further connections."""
_FRAMING_BYTES = 8
_MAX_UNREAD_BYTES = 64 << 20
"""The bulk lane is not read further until `take_replies` has returned so many bytes."""
_MIN_RETRY_DELAY, _MAX_RETRY_DELAY = 1.0, 64.0
_FAILURE_PERIOD = 60.0
"""A replica is tried last for so many seconds after a failure, as a silent one costs a timeout."""
_REQUEST_ERRORS = FedspectraError, OSError, msgspec.DecodeError


class _UnpostedItems(dict[ClientId, list[Item]]):
    """By recipient, oldest first."""

    def __init__(self) -> None:
        self.is_extended = asyncio.Event()

    def add_item(self, item: Item) -> None:
        if item not in (items := self.setdefault(item.bank, [])):  # A key request is repeated.
            items.append(item)
            self.is_extended.set()

    def create_batches(self, names: Iterable[ClientId], max_bytes: int) -> deque[list[Item]]:
        """Return the items for `names`. Only a batch for a single one exceeds `max_bytes`."""
        batches, spare_bytes = deque[list[Item]](), 0
        for name in names:
            byte_count = sum(len(name) + len(each.content) + _FRAMING_BYTES for each in self[name])
            if byte_count > spare_bytes:
                batches.append([])
                spare_bytes = max_bytes
            batches[-1] += self[name]
            spare_bytes -= byte_count
        return batches

    def remove_accepted(self, batch: list[Item], reply: MailboxReply) -> int:
        """Remove the items of `batch` that `reply` does not refuse, and return their number."""
        refused = set(reply.refused)
        accepted = [item.bank for item in batch if item.bank not in refused]
        for name in accepted:
            del self[name][0]
            if not self[name]:
                del self[name]
        return len(accepted)


class MailboxClient:
    """`exchange_items` uses the prompt lane. Tasks in `tasks` post and read the bulk lane."""

    def __init__(self, participant: Participant, tasks: asyncio.TaskGroup) -> None:
        self._participant, self._task_group = participant, tasks
        self._tasks: dict[ReplicaAddress | None, asyncio.Task[None]] = {}
        """The writer for each replica, and the reader."""
        self._write_lock = asyncio.Lock()
        """One writer at a time, so that a replica has a request per bank to admit, at most."""
        self._retry_times: dict[ReplicaAddress, float] = {}
        """By failed replica: the monotonic time from which the writers prefer it again."""
        self._unhealthy_names: list[str] = []
        """The replicas that the latest reply in the prompt lane has named."""
        self._interrupts: dict[str, asyncio.Timeout] = {}
        """Ends the attempt in progress, by its replica's name."""
        self.cursor = self._bulk_cursor = MailboxCursor()
        self._unposted = _UnpostedItems()
        self._unposted_bulk = defaultdict[ReplicaAddress, _UnpostedItems](_UnpostedItems)
        """By the replica that their recipients prefer."""
        self._replies: list[MailboxReply] = []
        self._bulk_replies: list[MailboxReply] = []
        """They join `_replies` when the prompt lane is read next, which lists their senders."""
        self._unread_bytes, self._is_closed = 0, False
        self.error: str | None = None
        """Why the latest `exchange_items` has failed."""
        self.event_count = 0
        """Increases when items or members arrive, and when items that have waited are posted."""
        self.is_starting = False
        """Set by whatever starts the exchange of a pair. The owner resets it."""

    @property
    def has_replies(self) -> bool:
        """Whether `take_replies` would return an item or a member."""
        return any(each.items or each.members for each in self._replies)

    @property
    def is_reading(self) -> bool:
        """Whether bulk items are arriving."""
        return self._is_running(None)

    def list_waiting_recipients(self) -> set[ClientId]:
        """Return the recipients with an unposted item. The caller creates no envelope for them."""
        return set(self._unposted).union(*self._unposted_bulk.values())

    def take_replies(self) -> list[MailboxReply]:
        """Remove and return the replies, oldest first."""
        replies, self._replies, self._unread_bytes = self._replies, [], 0
        return replies

    def close(self) -> None:
        """Stop posting and reading. A later `exchange_items` does nothing."""
        self._is_closed = True
        for task in self._tasks.values():
            task.cancel()

    async def exchange_items(
        self, items: list[Item], note: bytes | None = None, is_background: bool = False
    ) -> None:
        """Post `items`, `note` and the items that were refused before, and read the prompt lane.

        If the call `is_background`, the round's connection is taken by its long poll.
        """
        if self._is_closed:
            return
        self._replies += self._bulk_replies
        self._bulk_replies, had_refusals = [], bool(self._unposted)
        self._add_items(items)
        batches = self._unposted.create_batches(self._unposted, PROMPT_BATCH_BYTES - MAX_NOTE_BYTES)
        has_more, error = True, None
        try:
            while has_more or batches:
                batch = batches.popleft() if batches else []
                request = MailboxRequest(cursor=self.cursor, items=batch, note=note, reads="prompt")
                if is_background:
                    reply = await self._participant.post_in_background(None, request)
                else:
                    reply = await self._participant.post_to_mailbox(request)
                self.event_count += self._unposted.remove_accepted(batch, reply) * had_refusals
                _check_reached(reply)
                self._add_reply(reply)
                has_more = reply.has_more
        except _REQUEST_ERRORS as cause:
            error = f"the mailbox failed: {cause}"
            if self.error is None:
                logger.warning("%s: %s", self._participant.client_id, error)
        self.error = error

    def _add_items(self, items: list[Item]) -> None:
        bulk_bytes = sum(len(item.content) for item in items if isinstance(item, BulkItem))
        self.is_starting |= bulk_bytes > 0
        replicas = {name: key for key, each in self._unposted_bulk.items() for name in each}
        for item in items:
            if isinstance(item, BulkItem) and bulk_bytes >= _MIN_BULK_BYTES:
                replicas.setdefault(item.bank, self._participant.list_replicas(item.bank)[0])
            if len(item.content) > MAX_ITEM_BYTES:
                logger.error(
                    "%s: dropping an item of %d bytes for %s; the limit is %d",
                    *(self._participant.client_id, len(item.content), item.bank, MAX_ITEM_BYTES),
                )
            elif replica := replicas.get(item.bank):
                self._unposted_bulk[replica].add_item(item)
            else:
                self._unposted.add_item(item)
        for replica in random.sample([*self._unposted_bulk], len(self._unposted_bulk)):
            if (unposted := self._unposted_bulk[replica]) and not self._is_running(replica):
                writer = self._write_bulk_lane(replica, unposted)
                self._tasks[replica] = self._task_group.create_task(writer)

    def _add_reply(self, reply: MailboxReply) -> None:
        has_members = bool(reply.members or reply.member_chunks)
        self.is_starting |= has_members or reply.has_bulk
        self.event_count += has_members or bool(reply.items)
        self.cursor = reply.cursor
        for name in {*reply.unhealthy_replicas}.difference(self._unhealthy_names):
            if interrupt := self._interrupts.pop(name, None):
                interrupt.reschedule(0)
        self._unhealthy_names = reply.unhealthy_replicas
        self._replies.append(reply)
        if reply.has_bulk and not (self.is_reading or self._is_closed):
            self._tasks[None] = self._task_group.create_task(self._read_bulk_lane())

    def _is_running(self, key: ReplicaAddress | None) -> bool:
        return key in self._tasks and not self._tasks[key].done()

    async def _read_bulk_lane(self) -> None:
        """Read at the replica in use. After a failure, the next `has_bulk` starts this again."""
        has_more = True
        try:
            while has_more and self._unread_bytes < _MAX_UNREAD_BYTES:
                request = MailboxRequest(cursor=self._bulk_cursor, reads="bulk")
                _check_reached(reply := await self._participant.post_in_background(None, request))
                self._bulk_cursor, has_more = reply.cursor, reply.has_more
                if reply.items:
                    self._bulk_replies.append(reply)
                    self._unread_bytes += sum(item.byte_count for item in reply.items)
                    self.event_count += 1
        except _REQUEST_ERRORS as error:
            logger.warning("%s: cannot read histories: %s", self._participant.client_id, error)

    async def _write_bulk_lane(self, replica: ReplicaAddress, unposted: _UnpostedItems) -> None:
        """Post at `replica`, or through another that is reachable, until nothing is left."""
        delay = _MIN_RETRY_DELAY
        while unposted:
            async with self._write_lock:
                unposted.is_extended.clear()
                recipient_count = len(unposted)
                await self._try_replicas(replica, unposted)
            has_progress = len(unposted) < recipient_count
            delay = _MIN_RETRY_DELAY if has_progress else min(2 * delay, _MAX_RETRY_DELAY)
            with suppress(TimeoutError):
                async with asyncio.timeout(random.uniform(0.5, 1) * delay if unposted else 0):
                    await unposted.is_extended.wait()

    async def _try_replicas(self, first: ReplicaAddress, unposted: _UnpostedItems) -> None:
        """Post `unposted` at `first`, and after each failure at the bank's next replica.

        It starts again each time, because a repeated request would bypass the admission.
        """
        name, failures, now = self._participant.client_id, {}, time.monotonic()
        for replica in sorted(
            self._participant.list_replicas(name),
            key=lambda each: (
                each.name in self._unhealthy_names,
                max(self._retry_times.get(each, now), now),
                each != first,
            ),
        ):
            try:
                async with asyncio.timeout(None) as self._interrupts[replica.name]:
                    await self._post_batches(unposted, replica)
                return
            except _REQUEST_ERRORS as error:
                failures[replica.name] = str(error) or "the other replicas report it as unhealthy"
                if replica.name not in self._unhealthy_names:
                    self._retry_times[replica] = time.monotonic() + _FAILURE_PERIOD
            finally:
                self._interrupts.clear()
        logger.warning("%s: no replica passes histories on: %s", name, failures)

    async def _post_batches(self, unposted: _UnpostedItems, replica: ReplicaAddress) -> None:
        """Offer each item once. Every request asks for the admission of the next."""
        names = random.sample([*unposted], len(unposted))  # The senders start at different queues.
        batch: list[Item] = []
        for next_batch in (*unposted.create_batches(names, BULK_BATCH_BYTES), []):
            if not (batch or next_batch):
                return
            request = MailboxRequest(
                items=batch,
                reads="nothing",
                is_bulk=True,
                next_recipients=[item.bank for item in next_batch],
                next_byte_count=min(sum(i.byte_count for i in next_batch), PROMPT_BATCH_BYTES),
            )
            reply = await self._participant.post_in_background(replica, request)
            self.event_count += unposted.remove_accepted(batch, reply)
            batch = [item for item in next_batch if item.bank not in reply.refused]


def _check_reached(reply: MailboxReply) -> None:
    if reply.note == UNREACHABLE_NOTE:
        raise UnavailableError("the replica that keeps the bank's queue does not answer")
