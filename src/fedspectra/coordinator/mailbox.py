"""Holds the banks' opaque items in memory until their recipients acknowledge them.

Nothing is replicated or stored: banks send again what is lost.
"""

import bisect
import math
import secrets
from collections import deque
from collections.abc import Mapping

import msgspec
import zstandard

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.mailbox import (
    ITEM_OVERHEAD_BYTES,
    MAX_BATCH_BYTES,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)

EXPIRY_SECONDS = 3600.0
_EXPIRY_STEP = 10.0
"""An item can last this much longer, because each expiry takes a pass over the members."""
SENDER_QUOTA_BYTES = 128 << 20
CAPACITY_BYTES = 1 << 30
MEMBER_CHUNK_LENGTH = 256
"""Every bank reads all members at its start, so each so many of them are encoded once."""


class _Member:
    """A bank that has sent a request."""

    __slots__ = ("codes", "enrollment", "first_serial", "items", "sent_bytes", "serials")

    def __init__(self) -> None:
        self.enrollment: Enrollment | None = None
        self.codes: tuple[str, ...] = ()
        self.items: list[Item] = []
        """Those that wait for this bank, oldest first. The `bank` of each is its sender."""
        self.serials: list[int] = []
        self.sent_bytes = 0
        self.first_serial = 0
        """The items that it has sent before this one belong to a revoked or replaced key."""


class Mailbox:
    """One queue of items per bank. A request costs time in proportion to its own items."""

    def __init__(self) -> None:
        self._id = secrets.token_hex(8)
        self._serial = 0
        self._members: dict[ClientId, _Member] = {}
        self._expiries: deque[tuple[float, int]] = deque()
        """For periods of `_EXPIRY_STEP`: when their items expire, and the last one's serial."""
        self.byte_count = 0
        self._member_log: list[ClientId] = []
        self._member_chunks: list[bytes] = []
        self._notes: dict[ClientId, bytes] = {}
        self._code_owners: dict[str, ClientId] = {}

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
        if (enrollment := enrollments.get(bank)) is None or enrollment.revoked:
            return MailboxReply(cursor=request.cursor)
        if request.reads_note:
            if bank in self._members:
                self._register_member(bank, enrollments)
            return MailboxReply(cursor=request.cursor, note=self._notes.get(bank))
        member = self._register_member(bank, enrollments)
        if request.note is not None:
            self._notes[bank] = request.note
        cursor = request.cursor if request.cursor.mailbox_id == self._id else MailboxCursor()
        while self._expiries and self._expiries[0][0] <= now:
            last_serial = self._expiries.popleft()[1]
            for each in self._members.values():
                self._remove_items(each, last_serial)
        self._remove_items(member, cursor.item_serial)
        if request.items:
            self._add_items(bank, request.items, enrollments, now)

        items, byte_count, visited_count = [], 0, 0
        for item, serial in zip(member.items, member.serials, strict=True):
            if byte_count >= MAX_BATCH_BYTES:
                break
            visited_count += 1
            if (
                item.bank in enrollments
                and serial >= self._register_member(item.bank, enrollments).first_serial
            ):
                items.append(item)
                byte_count += len(item.content) + ITEM_OVERHEAD_BYTES
        last_serial = member.serials[visited_count - 1] if visited_count else cursor.item_serial
        chunked_count = MEMBER_CHUNK_LENGTH * len(self._member_chunks)
        return MailboxReply(
            cursor=MailboxCursor(self._id, last_serial, len(self._member_log)),
            items=items,
            members=self._list_members(max(cursor.member_count, chunked_count)),
            member_chunks=self._member_chunks[cursor.member_count // MEMBER_CHUNK_LENGTH :],
            has_more=visited_count < len(member.items),
        )

    def _register_member(
        self, bank: ClientId, enrollments: Mapping[ClientId, Enrollment]
    ) -> _Member:
        """Return the member `bank` with its present enrollment, and take its codes from others.

        A revoked bank keeps its codes until then, since a bank of release 0.4 keeps its counts.
        """
        enrollment = enrollments[bank]
        if (member := self._members.get(bank)) is None:
            member = self._members[bank] = _Member()
        if (former := member.enrollment) is enrollment:
            return member
        if enrollment.revoked or (former and former.key_digest != enrollment.key_digest):
            member.first_serial = self._serial + 1
            self._remove_items(member, self._serial)
            self._notes.pop(bank, None)
        member.enrollment = enrollment
        if not enrollment.revoked:
            self._list_codes(bank, tuple(sorted(enrollment.list_codes(bank))))
            owners = {self._code_owners.get(code, bank) for code in member.codes}
            self._code_owners |= dict.fromkeys(member.codes, bank)
            for owner in sorted(each for each in owners if each != bank and each in enrollments):
                self._register_member(owner, enrollments)
                if enrollments[owner].revoked:
                    self._list_codes(owner, ())
        return member

    def _list_codes(self, bank: ClientId, codes: tuple[str, ...]) -> None:
        if (member := self._members[bank]).codes != codes:
            member.codes = codes
            self._member_log.append(bank)
            if not len(self._member_log) % MEMBER_CHUNK_LENGTH:
                content = msgspec.msgpack.encode(self._list_members(-MEMBER_CHUNK_LENGTH))
                self._member_chunks.append(zstandard.compress(content))

    def _list_members(self, start: int) -> dict[ClientId, tuple[str, ...]]:
        return {name: self._members[name].codes for name in self._member_log[start:]}

    def _add_items(
        self,
        bank: ClientId,
        items: list[Item],
        enrollments: Mapping[ClientId, Enrollment],
        now: float,
    ) -> None:
        members, serial, added_bytes = self._members, self._serial, 0
        spare_bytes = min(
            SENDER_QUOTA_BYTES - members[bank].sent_bytes, CAPACITY_BYTES - self.byte_count
        )
        for item in items:
            byte_count = added_bytes + len(item.content) + ITEM_OVERHEAD_BYTES
            recipient, enrollment = members.get(item.bank), enrollments.get(item.bank)
            if recipient and enrollment and not enrollment.revoked and byte_count <= spare_bytes:
                serial, added_bytes = serial + 1, byte_count
                recipient.items.append(Item(bank, item.content))
                recipient.serials.append(serial)
        self._serial = serial
        members[bank].sent_bytes += added_bytes
        self.byte_count += added_bytes
        expires_at = math.ceil(now / _EXPIRY_STEP) * _EXPIRY_STEP + EXPIRY_SECONDS
        if self._expiries and self._expiries[-1][0] == expires_at:
            self._expiries.pop()
        self._expiries.append((expires_at, serial))

    def _remove_items(self, recipient: _Member, last_serial: int) -> None:
        if count := bisect.bisect_right(recipient.serials, last_serial):
            for item in recipient.items[:count]:
                byte_count = len(item.content) + ITEM_OVERHEAD_BYTES
                self._members[item.bank].sent_bytes -= byte_count
                self.byte_count -= byte_count
            del recipient.items[:count], recipient.serials[:count]
