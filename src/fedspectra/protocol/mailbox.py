"""The messages of the mailbox, through which banks send each other encrypted envelopes."""

from typing import Annotated, Literal

import msgspec
import zstandard
from msgspec import Meta

from fedspectra.protocol.base import ClientId, Message

MAILBOX_PATH = "/v1/mailbox"
MAILBOX_ADMISSION_PATH = f"{MAILBOX_PATH}/admission"
"""A GET with `?bytes=N` returns 204 when a request of N bytes may follow in the prompt lane."""
MIN_ADMISSION_BYTES = 8 << 10
"""A smaller request or reply in the prompt lane needs no admission. Those of 160 banks together
take at most 0.2 s at 50 Mbit/s."""
MAX_BATCH_BYTES = 4 << 20
"""A request takes no further item once it has this many bytes."""
PROMPT_BATCH_BYTES = 256 << 10
"""A larger request waits for admission, and its items use the bulk lane."""
BULK_BATCH_BYTES = 128 << 10
"""The unit in which the bulk lane is admitted to a link. It takes 21 ms at 50 Mbit/s."""
MAX_ITEM_BYTES = 2 << 20
ITEM_OVERHEAD_BYTES = 256
"""What an item counts for in limits and quotas besides its content."""
MAX_ITEM_COUNT = MAX_BATCH_BYTES // ITEM_OVERHEAD_BYTES
MAX_NOTE_BYTES = 64 << 10
UNREACHABLE_NOTE = b""
"""The `note` of a reply whose request did not reach the mailbox. Release 0.4 ignores it."""
MAX_MAILBOX_REQUEST_BYTES = MAX_BATCH_BYTES + 2 * MAX_ITEM_BYTES


class Item(Message, frozen=True, array_like=True, gc=False):
    """Opaque `content`. `bank` is its recipient in a request, and its sender in a reply."""

    bank: ClientId
    content: Annotated[bytes, Meta(max_length=MAX_ITEM_BYTES)]

    @property
    def byte_count(self) -> int:
        return len(self.content) + ITEM_OVERHEAD_BYTES


class BulkItem(Item, frozen=True):
    """An item that starts a pair's exchange, such as a key or a history, and so may wait."""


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
    reads: Literal["all", "prompt", "bulk", "nothing"] = "all"
    """The lanes that `cursor` refers to. Only release 0.4 reads all, and gets no later field."""
    is_bulk: bool = False
    """Whether `items` use the bulk lane."""
    next_recipients: Annotated[list[ClientId], Meta(max_length=MAX_ITEM_COUNT)] = []
    """Those of the next request. `refused` covers them too, so that no item is uploaded in vain."""
    next_byte_count: Annotated[int, Meta(ge=0, le=MAX_MAILBOX_REQUEST_BYTES)] = 0
    """Delays the reply until the replica's link admits a bulk request of this size."""

    def list_recipients(self) -> set[ClientId]:
        """Return those that a reply may refuse."""
        return {item.bank for item in self.items}.union(self.next_recipients)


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
    """Whether the bank should ask again at once. That also ends an admitted transfer."""
    note: bytes | None = None
    refused: list[ClientId] = []
    """The recipients whose items were not taken, and must be posted again later."""
    has_bulk: bool = False
    """Tells a reader of the prompt lane that items wait in the bulk lane."""
    unhealthy_replicas: list[str] = []
    """Tells a reader of the prompt lane which replicas are no hosts at present."""

    def decode_members(self) -> dict[ClientId, tuple[str, ...]]:
        """Return the codes of all members in this reply."""
        members: dict[ClientId, tuple[str, ...]] = {}
        for chunk in self.member_chunks:
            content = zstandard.decompress(chunk)
            members |= msgspec.msgpack.decode(content, type=dict[ClientId, tuple[str, ...]])
        return members | self.members
