"""The list of disagreements that a bank's client leaves in the mailbox, encrypted for the bank."""

from pathlib import Path

import msgspec

from fedspectra.matching.keys import BankKey
from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.mailbox import MAILBOX_PATH, MailboxReply, MailboxRequest
from fedspectra.transport import Transport


def encrypt_disagreements(key: BankKey, disagreements: tuple[Disagreement, ...]) -> bytes:
    """Return the note of the bank with `key`."""
    return key.derive_note_key().encrypt_envelope(msgspec.msgpack.encode(disagreements))


async def fetch_disagreements(
    kit_directory: Path, timeout: float | None, state_directory: Path | None = None
) -> tuple[Disagreement, ...] | None:
    """Return the latest list of the bank with that kit, or None if there is none under its key."""
    read_kit(kit_directory, "bank")
    transport, request = (
        Transport(kit_directory, None, state_directory),
        MailboxRequest(reads_note=True),
    )
    try:
        body = msgspec.msgpack.encode(request)
        response = await transport.request("POST", MAILBOX_PATH, body, timeout)
    finally:
        await transport.close()
    note = msgspec.msgpack.decode(response.body, type=MailboxReply).note or b""
    try:
        # No pair key is derived, so nothing is pinned in the second directory.
        plaintext = BankKey(kit_directory, kit_directory).derive_note_key().decrypt_envelope(note)
    except ValueError:
        return None
    return msgspec.msgpack.decode(plaintext, type=tuple[Disagreement, ...])
