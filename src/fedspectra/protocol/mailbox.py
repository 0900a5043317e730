"""The messages of the mailbox, through which banks send each other encrypted envelopes."""

from typing import Annotated

import msgspec
import zstandard
from msgspec import Meta

from fedspectra.protocol.base import ClientId, Message

MAILBOX_PATH = "/v1/mailbox"
MAX_BATCH_BYTES = 4 << 20
"""A request or reply takes no further item once it has this many bytes."""
MAX_ITEM_BYTES = 2 << 20
ITEM_OVERHEAD_BYTES = 256
"""What an item counts for in limits and quotas besides its content."""
MAX_ITEM_COUNT = MAX_BATCH_BYTES // ITEM_OVERHEAD_BYTES
MAX_NOTE_BYTES = 64 << 10
UNREACHABLE_NOTE = b""
"""The `note` of a reply whose request did not reach the mailbox. Release 0.4 ignores it."""
MAX_MAILBOX_REQUEST_BYTES = MAX_BATCH_BYTES + 2 * MAX_ITEM_BYTES


class Item(Message, frozen=True, array_like=True):
    """Opaque `content`. `bank` is its recipient in a request, and its sender in a reply."""

    bank: ClientId
    content: Annotated[bytes, Meta(max_length=MAX_ITEM_BYTES)]

    @property
    def byte_count(self) -> int:
        return len(self.content) + ITEM_OVERHEAD_BYTES


class MailboxCursor(Message, frozen=True, array_like=True):
    """What a bank has received from the mailbox `mailbox_id`. Another mailbox ignores it."""

    mailbox_id: Annotated[str, Meta(max_length=32)] = ""
    item_serial: int = 0
    member_count: Annotated[int, Meta(ge=0)] = 0


class MailboxRequest(Message, frozen=True, kw_only=True, omit_defaults=True):
    """Posts `items`, acknowledges those up to `cursor`, and asks for the later ones."""

    cursor: MailboxCursor = MailboxCursor()
    items: Annotated[list[Item], Meta(max_length=MAX_ITEM_COUNT)] = []
    note: Annotated[bytes, Meta(max_length=MAX_NOTE_BYTES)] | None = None
    """Opaque content that replaces the bank's note, which only that bank can read."""
    reads_note: bool = False
    """Asks for the note, and for nothing else."""


class MailboxReply(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The items and members after a request's cursor, and the cursor for the next request."""

    cursor: MailboxCursor
    items: list[Item] = []
    members: dict[ClientId, tuple[str, ...]] = {}
    """The normalized bank codes of the banks that have joined, or whose codes have changed. A
    revoked bank has none once another has taken one."""
    member_chunks: list[bytes] = []
    """Earlier `members`, each chunk as MessagePack under Zstandard."""
    has_more: bool = False
    note: bytes | None = None

    def decode_members(self) -> dict[ClientId, tuple[str, ...]]:
        """Return the codes of all members in this reply."""
        members: dict[ClientId, tuple[str, ...]] = {}
        for chunk in self.member_chunks:
            content = zstandard.decompress(chunk)
            members |= msgspec.msgpack.decode(content, type=dict[ClientId, tuple[str, ...]])
        return members | self.members
