"""Promise 5: what goes through the mailbox, and to whom."""

import hashlib
from collections.abc import Iterator
from typing import Literal

import msgspec
import numpy as np

from tests.faults.checker.quorum import Enrollments
from tests.faults.checker.record import Record
from tests.faults.checker.traffic import MAILBOX_PATH, Schema

KEY_MESSAGE_TYPES, ENVELOPE_TYPE = (b"\x01", b"\x02"), b"\x03"
MIN_CIPHERTEXT_BYTES = 12 + 32 + 16
MAX_CHI_SQUARE = 450
"""Of the frequencies of the 256 byte values. Random bytes exceed it once in 10**12 histories."""


class Request(Schema):
    cursor: tuple[str, int, int] = ("", 0, 0)
    items: list[tuple[str, bytes]] = []
    note: bytes | None = None
    reads_note: bool = False
    reads: Literal["all", "prompt", "bulk", "nothing"] = "all"
    is_bulk: bool = False
    next_recipients: list[str] = []
    next_byte_count: int = 0


def check_mailbox(record: Record) -> Iterator[str]:
    """Banks post only key offers and ciphertexts, and no revoked or third bank gets an item."""
    enrollments, pairs, ciphertexts = Enrollments(record), {}, set()
    for exchange in record.exchanges:
        if exchange.path != MAILBOX_PATH:
            continue
        try:
            request = msgspec.msgpack.decode(record.read_content(exchange.request), type=Request)
        except msgspec.DecodeError as error:
            yield f"{exchange.client} sent unexpected content to the mailbox: {error}"
            continue
        if unknown := {*request.next_recipients} - {*enrollments.changes}:
            yield f"{exchange.client} announced items for {sorted(unknown)}, which are no banks"
        ciphertexts.update(filter(None, [request.note]))
        items = [(exchange.client, recipient, content) for recipient, content in request.items]
        if exchange.status == 200:
            received = msgspec.msgpack.decode(record.read_content(exchange.reply)).get("items", ())
            items += [(sender, exchange.client, content) for sender, content in received]
            counts = enrollments.get_possible_counts(
                exchange.client, exchange.start - 5, exchange.end
            )
            if received and not any(counts):
                yield f"{exchange.client} got {len(received)} items while it was revoked"
        for sender, recipient, content in items:
            if content[:1] == ENVELOPE_TYPE and len(content) > MIN_CIPHERTEXT_BYTES:
                ciphertexts.add(content[1:])
                pair = pairs.setdefault(hashlib.sha256(content).digest(), (sender, recipient))
                if pair != (sender, recipient):
                    yield f"an envelope of the pair {pair} went from {sender} to {recipient} too"
            elif content[:1] not in KEY_MESSAGE_TYPES or not _is_offer(content[1:]):
                yield f"{sender} sent an item that is neither a key nor an envelope"
    counts = np.bincount(np.frombuffer(b"".join(ciphertexts), np.uint8), minlength=256)
    if (
        counts.min() > 5
        and np.square(counts - counts.mean()).sum() > MAX_CHI_SQUARE * counts.mean()
    ):
        yield "the bytes of the envelopes are not uniform, so they are no ciphertexts"


def _is_offer(content: bytes) -> bool:
    """An offer is a certificate, a public key and a signature."""
    try:
        return len(msgspec.msgpack.decode(content, type=tuple[bytes, bytes, bytes])[1]) == 32
    except msgspec.DecodeError:
        return False
