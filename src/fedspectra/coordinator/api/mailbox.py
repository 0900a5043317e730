"""The mailbox's endpoint. One healthy replica keeps the mailbox, and the others forward to it."""

import time

import msgspec

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.mailbox_forwarding import PEER_MAILBOX_PATH, ForwardedRequest
from fedspectra.coordinator.work import charge_tokens
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.limits import ENTRIES_PER_TOKEN
from fedspectra.protocol.mailbox import (
    MAILBOX_PATH,
    MAX_BATCH_BYTES,
    MAX_MAILBOX_REQUEST_BYTES,
    UNREACHABLE_NOTE,
    MailboxReply,
    MailboxRequest,
)

ROUTES = RouteTable()

_REQUEST_DECODER = msgspec.msgpack.Decoder(MailboxRequest)


@ROUTES.add_route("POST", MAILBOX_PATH, "bank")
async def post_items(context: ApiContext, request: Request) -> Response:
    replica, bank = context.replica, request.identity.name
    message = _decode_request(body := await request.read_body(MAX_MAILBOX_REQUEST_BYTES))
    charge_tokens(len(message.items) / ENTRIES_PER_TOKEN)
    names = replica.config.configuration.current.names
    # Aggregation prefers the first replica, so the mailbox prefers the last.
    host = next(filter(replica.health.is_healthy, reversed(names)), replica.config.name)
    if host == replica.config.name:
        return Response([_apply_request(context, bank, message)])
    reply = await replica.mailbox_forwarder.forward_request(host, bank, body)
    # Without one, the items count as lost. An error would move the bank's rounds too.
    failure = MailboxReply(cursor=message.cursor, note=UNREACHABLE_NOTE)
    return Response([reply or msgspec.msgpack.encode(failure)])


@ROUTES.add_route("POST", PEER_MAILBOX_PATH, "replica")
async def post_forwarded_items(context: ApiContext, request: Request) -> Response:
    body, byte_count = await request.read_body(2 * MAX_MAILBOX_REQUEST_BYTES), 0
    replies: list[bytes] = []
    for bank, content in msgspec.msgpack.decode(body, type=list[ForwardedRequest]):
        if byte_count >= MAX_BATCH_BYTES:
            break
        replies.append(_apply_request(context, bank, _decode_request(content)))
        byte_count += len(replies[-1])
    return Response([msgspec.msgpack.encode(replies)])


def _decode_request(body: bytes) -> MailboxRequest:
    try:
        return _REQUEST_DECODER.decode(body)
    except ValueError as error:
        raise ProtocolError(f"the mailbox request is malformed: {error}") from None


def _apply_request(context: ApiContext, bank: str, message: MailboxRequest) -> bytes:
    enrollments = context.replica.state.enrollments
    reply = context.mailbox.handle_request(bank, message, enrollments, time.monotonic())
    return msgspec.msgpack.encode(reply)
