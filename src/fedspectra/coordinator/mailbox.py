"""Holds the banks' opaque items in memory until their recipients acknowledge them.

Nothing is replicated or stored: banks send again what is lost.
"""

import secrets
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import zstandard

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.mailbox import (
    MAX_BATCH_BYTES,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)

EXPIRY_SECONDS = 3600.0
SENDER_QUOTA_BYTES = 128 << 20
CAPACITY_BYTES = 1 << 30
MEMBER_CHUNK_LENGTH = 256
"""Every bank reads all members at its start, so each so many of them are encoded once."""


class _StoredItem(NamedTuple):
    recipient: ClientId
    expires_at: float
    item: Item
    """Its `bank` is the sender."""


class Mailbox:
    """One queue of items per bank. A request costs time in proportion to its own items."""

    def __init__(self) -> None:
        self._id = secrets.token_hex(8)
        self._serial = 0
        self._items: OrderedDict[int, _StoredItem] = OrderedDict()
        self._queues: defaultdict[ClientId, deque[int]] = defaultdict(deque)
        self._sender_bytes: Counter[ClientId] = Counter()
        self.byte_count = 0
        self._codes: dict[ClientId, tuple[str, ...]] = {}
        """The codes of the members: the banks that have sent a request."""
        self._member_log: list[ClientId] = []
        self._member_chunks: list[bytes] = []
        self._notes: dict[ClientId, bytes] = {}

    def handle_request(
        self,
        bank: ClientId,
        request: MailboxRequest,
        enrollments: Mapping[ClientId, Enrollment],
        now: float,
    ) -> MailboxReply:
        """Apply the `request` of `bank` at the monotonic time `now`, and return its next items.

        An item is dropped if its recipient is no member, if either bank is revoked, or if it
        exceeds the sender's quota or the capacity. Repeating a request only repeats its items.
        """

        def is_enrolled(name: ClientId) -> bool:
            return name in enrollments and not enrollments[name].revoked

        if not is_enrolled(bank):
            return MailboxReply(cursor=request.cursor)
        if request.reads_note:
            return MailboxReply(cursor=request.cursor, note=self._notes.get(bank))
        if request.note is not None:
            self._notes[bank] = request.note
        codes = tuple(sorted(enrollments[bank].list_codes(bank)))
        if self._codes.get(bank) != codes:
            self._codes[bank] = codes
            self._member_log.append(bank)
            if not len(self._member_log) % MEMBER_CHUNK_LENGTH:
                content = msgspec.msgpack.encode(self._list_members(-MEMBER_CHUNK_LENGTH))
                self._member_chunks.append(zstandard.compress(content))
        cursor = request.cursor if request.cursor.mailbox_id == self._id else MailboxCursor()
        while self._items and (oldest := next(iter(self._items.values()))).expires_at <= now:
            self._remove_first_item(oldest.recipient)
        queue = self._queues[bank]
        while queue and queue[0] <= cursor.item_serial:
            self._remove_first_item(bank)
        for item in request.items:
            if item.bank in self._codes and is_enrolled(item.bank):
                self._add_item(item.bank, Item(bank, item.content), now)

        items, byte_count, last_serial = [], 0, cursor.item_serial
        for serial in queue:
            if byte_count >= MAX_BATCH_BYTES:
                break
            item, last_serial = self._items[serial].item, serial
            if is_enrolled(item.bank):
                items.append(item)
                byte_count += item.byte_count
        chunked_count = MEMBER_CHUNK_LENGTH * len(self._member_chunks)
        return MailboxReply(
            cursor=MailboxCursor(self._id, last_serial, len(self._member_log)),
            items=items,
            members=self._list_members(max(cursor.member_count, chunked_count)),
            member_chunks=self._member_chunks[cursor.member_count // MEMBER_CHUNK_LENGTH :],
            has_more=bool(queue) and queue[-1] > last_serial,
        )

    def _list_members(self, start: int) -> dict[ClientId, tuple[str, ...]]:
        return {name: self._codes[name] for name in self._member_log[start:]}

    def _add_item(self, recipient: ClientId, item: Item, now: float) -> None:
        spare_bytes = SENDER_QUOTA_BYTES - self._sender_bytes[item.bank]
        if (byte_count := item.byte_count) <= min(spare_bytes, CAPACITY_BYTES - self.byte_count):
            self._serial += 1
            self._items[self._serial] = _StoredItem(recipient, now + EXPIRY_SECONDS, item)
            self._queues[recipient].append(self._serial)
            self._sender_bytes[item.bank] += byte_count
            self.byte_count += byte_count

    def _remove_first_item(self, recipient: ClientId) -> None:
        item = self._items.pop(self._queues[recipient].popleft()).item
        self._sender_bytes[item.bank] -= item.byte_count
        self.byte_count -= item.byte_count
