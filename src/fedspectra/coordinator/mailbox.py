"""Holds opaque items in a replica's memory until their recipients acknowledge them.

No item is replicated or stored: banks send again what is lost. Each recipient has a queue in each
of two lanes, so that the items of a round do not wait for histories.
"""

import bisect
import math
import secrets
from collections import Counter, deque
from collections.abc import Iterable, Mapping

import msgspec
import zstandard

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.mailbox import (
    BULK_BATCH_BYTES,
    ITEM_OVERHEAD_BYTES,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)

EXPIRY_SECONDS = 3600.0
_EXPIRY_STEP = 10.0
"""An item can last this much longer, because each expiry takes a pass over the members."""
PROMPT_CAPACITY_BYTES = 128 << 20
BULK_CAPACITY_BYTES = 384 << 20
_RECIPIENT_WEIGHT, _PAIR_WEIGHT = 4, 32
"""A lane takes a request's items for a recipient while its free bytes exceed those that it holds
of the sender, plus these multiples of the recipient's and the pair's. The bounds shrink as it
fills, so however many recipients are absent, room is left for the others."""
_PROMPT_REPLY_BYTES = 1 << 20
MEMBER_CHUNK_LENGTH = 256
"""Every bank reads all members at its start, so each so many of them are encoded once."""
_POSITION_COUNT = 1 << 31
"""A cursor's `item_serial` has a position modulo this number for each lane."""


class _Lane:
    """The bytes in all queues of one lane."""

    def __init__(self, capacity: int, reply_bytes: int, position_factor: int) -> None:
        self.capacity, self.reply_bytes = capacity, reply_bytes
        self.position_factor = position_factor
        self.byte_count = 0
        self.sender_bytes = Counter[ClientId]()


class _Queue:
    """The items that wait for one bank in `lane`, oldest first. Their `bank` is the sender."""

    __slots__ = ("byte_count", "items", "lane", "pair_bytes", "removed_count", "serials")

    def __init__(self, lane: _Lane) -> None:
        self.lane = lane
        self.items: list[Item] = []
        self.serials: list[int] = []
        self.pair_bytes: dict[ClientId, int] = {}
        self.byte_count = self.removed_count = 0

    def is_full(self, sender: ClientId) -> bool:
        lane = self.lane
        held_bytes = _RECIPIENT_WEIGHT * self.byte_count + lane.sender_bytes.get(sender, 0)
        held_bytes += _PAIR_WEIGHT * self.pair_bytes.get(sender, 0)
        return held_bytes >= lane.capacity - lane.byte_count

    def add_item(self, sender: ClientId, content: bytes, serial: int) -> None:
        self.items.append(Item(sender, content))
        self.serials.append(serial)
        byte_count = len(content) + ITEM_OVERHEAD_BYTES
        self.pair_bytes[sender] = self.pair_bytes.get(sender, 0) + byte_count
        self.byte_count += byte_count
        self.lane.byte_count += byte_count
        self.lane.sender_bytes[sender] += byte_count

    def remove_items(self, count: int) -> None:
        pair_bytes, sender_bytes, total = self.pair_bytes, self.lane.sender_bytes, 0
        for item in self.items[:count]:
            total += (byte_count := len(item.content) + ITEM_OVERHEAD_BYTES)
            sender_bytes[item.bank] -= byte_count
            if remaining_bytes := pair_bytes.pop(item.bank) - byte_count:
                pair_bytes[item.bank] = remaining_bytes
        self.byte_count -= total
        self.lane.byte_count -= total
        self.removed_count += count
        del self.items[:count], self.serials[:count]


class _Member:
    """A bank that has sent a request to any replica."""

    __slots__ = ("bulk", "codes", "enrollment", "first_serial", "prompt")

    def __init__(self, prompt_lane: _Lane, bulk_lane: _Lane) -> None:
        self.enrollment: Enrollment | None = None
        self.codes: tuple[str, ...] = ()
        self.prompt, self.bulk = _Queue(prompt_lane), _Queue(bulk_lane)
        self.first_serial = 0
        """The items that it has sent before this one belong to a revoked or replaced key."""


class Mailbox:
    """The queues at one replica. A request costs time in proportion to its own items."""

    def __init__(self) -> None:
        self._id = secrets.token_hex(8)
        self._serial = 0
        self._members: dict[ClientId, _Member] = {}
        self._lanes = (
            _Lane(PROMPT_CAPACITY_BYTES, _PROMPT_REPLY_BYTES, 1),
            _Lane(BULK_CAPACITY_BYTES, BULK_BATCH_BYTES, _POSITION_COUNT),
        )
        self._expiries: deque[tuple[float, int]] = deque()
        """For periods of `_EXPIRY_STEP`: when their items expire, and the last one's serial."""
        self._member_log: list[ClientId] = []
        self._member_chunks: list[bytes] = []
        self._notes: dict[ClientId, bytes] = {}
        self._code_owners: dict[str, ClientId] = {}

    def __contains__(self, bank: object) -> bool:
        return bank in self._members

    @property
    def byte_count(self) -> int:
        return sum(lane.byte_count for lane in self._lanes)

    def handle_request(
        self,
        bank: ClientId,
        request: MailboxRequest,
        enrollments: Mapping[ClientId, Enrollment],
        now: float,
    ) -> MailboxReply:
        """Apply the `request` of `bank` at the monotonic time `now`, and return its next items.

        A recipient is refused if its queue is full, or if it is no member yet. An item is dropped
        only if its recipient is revoked or not enrolled. A repeated request repeats its items.
        """
        if (enrollment := enrollments.get(bank)) is None or enrollment.revoked:
            return MailboxReply(cursor=request.cursor, refused=[*request.list_recipients()])
        if request.reads_note:
            if bank in self._members:
                self._register_member(bank, enrollments)
            return MailboxReply(cursor=request.cursor, note=self._notes.get(bank))
        member = self._register_member(bank, enrollments)
        if request.note is not None:
            self._notes[bank] = request.note
        self.expire_items(now)
        reads, cursor = request.reads, request.cursor
        queues = [member.prompt] if reads in ("all", "prompt") else []
        queues += [member.bulk] if reads in ("all", "bulk") else []
        for queue in queues if cursor.mailbox_id == self._id else ():
            position = cursor.item_serial // queue.lane.position_factor
            if (
                0
                < (count := (position - queue.removed_count) % _POSITION_COUNT)
                <= len(queue.items)
            ):
                queue.remove_items(count)
        refused = []
        if request.items or request.next_recipients:
            refused = self._add_items(bank, request, enrollments, now)

        items: list[Item] = []
        item_serial, has_more = 0, False
        for queue in queues:
            # A pair's prompt items are older than its bulk items.
            count = (
                self._read_items(queue, items, enrollments) if queue.items and not has_more else 0
            )
            position = (queue.removed_count + count) % _POSITION_COUNT
            item_serial += position * queue.lane.position_factor
            has_more |= len(queue.items) > (0 if queue is member.bulk else count)
        member_count = len(self._member_log)
        start = self._count_known_members(cursor) if reads in ("all", "prompt") else None
        chunked_count = MEMBER_CHUNK_LENGTH * len(self._member_chunks)
        return MailboxReply(
            cursor=MailboxCursor(self._id, item_serial, member_count),
            items=items,
            members={} if start is None else self._list_members(max(start, chunked_count)),
            member_chunks=[]
            if start is None
            else self._member_chunks[start // MEMBER_CHUNK_LENGTH :],
            has_more=has_more,
            refused=refused,
            has_bulk=reads == "prompt" and bool(member.bulk.items),
        )

    def expire_items(self, now: float) -> None:
        """Remove the items that have waited for `EXPIRY_SECONDS` at the monotonic time `now`."""
        while self._expiries and self._expiries[0][0] <= now:
            last_serial = self._expiries.popleft()[1]
            for member in self._members.values():
                self._remove_old_items(member, last_serial)

    def list_prompt_recipients(self) -> list[ClientId]:
        """Return the banks for which items wait in the prompt lane."""
        return [bank for bank, member in self._members.items() if member.prompt.items]

    def peek_prompt_items(
        self, bank: ClientId, enrollments: Mapping[ClientId, Enrollment]
    ) -> tuple[list[Item], int]:
        """Return the first valid prompt items for `bank`, and the last visited one's serial."""
        queue, items = self._register_member(bank, enrollments).prompt, list[Item]()
        count = self._read_items(queue, items, enrollments)
        return items, queue.serials[count - 1] if count else 0

    def remove_prompt_items(self, bank: ClientId, last_serial: int) -> None:
        queue = self._members[bank].prompt
        queue.remove_items(bisect.bisect_right(queue.serials, last_serial))

    def list_new_members(self, cursor: MailboxCursor) -> tuple[MailboxCursor, list[ClientId]]:
        """Return the next cursor, and the banks that have joined or changed since `cursor`."""
        names = self._member_log[self._count_known_members(cursor) :]
        return MailboxCursor(self._id, 0, len(self._member_log)), names

    def add_members(
        self, banks: Iterable[ClientId], enrollments: Mapping[ClientId, Enrollment]
    ) -> None:
        """List the present codes of those of `banks` that are enrolled."""
        for bank in banks:
            if bank in enrollments:
                self._register_member(bank, enrollments)

    def _count_known_members(self, cursor: MailboxCursor) -> int:
        return cursor.member_count if cursor.mailbox_id == self._id else 0

    def _register_member(
        self, bank: ClientId, enrollments: Mapping[ClientId, Enrollment]
    ) -> _Member:
        """Return the member `bank` with its present enrollment, and take its codes from others.

        A revoked bank keeps its codes until then, since a bank of release 0.4 keeps its counts.
        """
        enrollment = enrollments[bank]
        if (member := self._members.get(bank)) is None:
            member = self._members[bank] = _Member(*self._lanes)
        if (former := member.enrollment) is enrollment:
            return member
        if enrollment.revoked or (former and former.key_digest != enrollment.key_digest):
            member.first_serial = self._serial + 1
            self._remove_old_items(member, self._serial)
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
        request: MailboxRequest,
        enrollments: Mapping[ClientId, Enrollment],
        now: float,
    ) -> list[ClientId]:
        """Queue all or none of the items for each recipient, and return the refused recipients."""
        queues, refused, serial = {}, [], self._serial
        for name in request.list_recipients():
            if (enrollment := enrollments.get(name)) is None or enrollment.revoked:
                continue
            if member := self._members.get(name):
                # No item overtakes its pair's history.
                is_bulk = request.is_bulk or bank in member.bulk.pair_bytes
                if not (queue := member.bulk if is_bulk else member.prompt).is_full(bank):
                    queues[name] = queue
                    continue
            refused.append(name)
        for item in request.items:
            if item.bank in queues:
                queues[item.bank].add_item(bank, item.content, serial := serial + 1)
        self._serial = serial
        expires_at = math.ceil(now / _EXPIRY_STEP) * _EXPIRY_STEP + EXPIRY_SECONDS
        if self._expiries and self._expiries[-1][0] == expires_at:
            self._expiries.pop()
        self._expiries.append((expires_at, serial))
        return refused

    def _read_items(
        self, queue: _Queue, items: list[Item], enrollments: Mapping[ClientId, Enrollment]
    ) -> int:
        """Append one reply's valid items of `queue` to `items`, and return the number visited."""
        spare_bytes = queue.lane.reply_bytes
        for index, (item, serial) in enumerate(zip(queue.items, queue.serials, strict=True)):
            if spare_bytes <= 0:
                return index
            if (
                item.bank in enrollments
                and serial >= self._register_member(item.bank, enrollments).first_serial
            ):
                items.append(item)
                spare_bytes -= len(item.content) + ITEM_OVERHEAD_BYTES
        return len(queue.items)

    def _remove_old_items(self, recipient: _Member, last_serial: int) -> None:
        for queue in (recipient.prompt, recipient.bulk):
            if queue.serials:
                queue.remove_items(bisect.bisect_right(queue.serials, last_serial))
