"""The mailbox's endpoints, and the admission of both lanes to the replica's link."""

import logging
from typing import TypeVar

import msgspec

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.api.versions import get_number
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.load.window import TransferWindow
from fedspectra.coordinator.mailbox_forwarding import (
    PEER_MAILBOX_PATH,
    PEER_MEMBERS_PATH,
    PEER_RELAY_PREFIX,
    ForwardedRequest,
)
from fedspectra.coordinator.work import charge_tokens
from fedspectra.protocol.errors import ProtocolError, UnavailableError
from fedspectra.protocol.limits import ENTRIES_PER_TOKEN
from fedspectra.protocol.mailbox import (
    MAILBOX_ADMISSION_PATH,
    MAILBOX_PATH,
    MAX_BATCH_BYTES,
    MAX_MAILBOX_REQUEST_BYTES,
    MIN_ADMISSION_BYTES,
    PROMPT_BATCH_BYTES,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)

logger = logging.getLogger(__name__)

ROUTES = RouteTable()
T = TypeVar("T")


@ROUTES.add_route("GET", MAILBOX_ADMISSION_PATH, "bank")
async def get_admission(context: ApiContext, request: Request) -> Response:
    """Return 204 once the link has room for the bank's next request in the prompt lane."""
    byte_count = min(max(get_number(request, "bytes"), 0), PROMPT_BATCH_BYTES)
    await context.replica.load.prompt_uploads.start_transfer(request.identity.name, byte_count)
    return Response(status=204)


@ROUTES.add_route("POST", MAILBOX_PATH, "bank")
async def post_items(context: ApiContext, request: Request) -> Response:
    """A bank's next request in a lane ends its transfer there, and so admits another.

    An upload ends only when the hosts have its items, so its window also bounds the forwarding.
    """
    replica, bank = context.replica, request.identity.name
    uploads, downloads = replica.load.bulk_uploads, replica.load.bulk_downloads
    request.check_length(MAX_MAILBOX_REQUEST_BYTES)
    if request.content_length > PROMPT_BATCH_BYTES:
        uploads.finish_transfer(bank)
        await uploads.start_transfer(bank, request.content_length)
    message = _decode_request(await request.read_body(MAX_MAILBOX_REQUEST_BYTES))
    charge_tokens((len(message.items) + len(message.next_recipients)) / ENTRIES_PER_TOKEN)
    if reads_bulk := message.reads in ("all", "bulk"):
        downloads.finish_transfer(bank)
    if reads_prompt := message.reads == "prompt":
        replica.load.prompt_downloads.finish_transfer(bank)
    reply = await replica.mailbox_router.route_request(bank, message)
    if reads_prompt:
        replica.load.prompt_uploads.finish_transfer(bank)
        reply = await _admit_reply(replica.load.prompt_downloads, bank, reply)
    if message.is_bulk:
        uploads.finish_transfer(bank)
    if message.next_byte_count and not {*message.next_recipients} <= {*reply.refused}:
        await uploads.start_transfer(bank, message.next_byte_count)
    if reads_bulk and reply.has_more:
        await downloads.start_transfer(bank, sum(item.byte_count for item in reply.items))
    return Response([_encode_reply(bank, message, reply)])


@ROUTES.add_route("POST", PEER_MAILBOX_PATH, "replica")
async def post_forwarded_items(context: ApiContext, request: Request) -> Response:
    """A replica of release 0.4 forwards whole requests, and all of them to one replica."""
    if not context.replica.is_caught_up:  # It does not know the enrollments yet.
        raise UnavailableError(context.replica.describe_unreadiness())
    body, byte_count = await request.read_body(2 * MAX_MAILBOX_REQUEST_BYTES), 0
    replies: list[bytes] = []
    for bank, content in _decode_message(body, list[ForwardedRequest]):
        if byte_count >= MAX_BATCH_BYTES:
            break
        message = _decode_request(content)
        reply = context.replica.mailbox_router.apply_request(bank, message)
        replies.append(_encode_reply(bank, message, reply))
        byte_count += len(replies[-1])
    return Response([msgspec.msgpack.encode(replies)])


@ROUTES.add_route("POST", f"{PEER_RELAY_PREFIX}(?P<host>[^/]+)", "replica")
async def relay_forwarded_items(context: ApiContext, request: Request) -> Response:
    router, host = context.replica.mailbox_router, request.path_parameters["host"]
    body = await request.read_body(2 * MAX_MAILBOX_REQUEST_BYTES)
    if (reply := await router.post_to_peer(host, PEER_MAILBOX_PATH, body)) is None:
        raise UnavailableError(f"the mailbox of replica {host} does not answer")
    return Response([reply])


@ROUTES.add_route("POST", PEER_MEMBERS_PATH, "replica")
async def list_members(context: ApiContext, request: Request) -> Response:
    cursor = _decode_message(await request.read_body(), MailboxCursor)
    result = context.replica.mailbox_router.mailbox.list_new_members(cursor)
    return Response([msgspec.msgpack.encode(result)])


async def _admit_reply(window: TransferWindow, bank: str, reply: MailboxReply) -> MailboxReply:
    """Wait for `window` if `reply` is large, and set `has_more`, so that `bank` confirms it."""
    byte_count = sum(len(item.bank) + len(item.content) for item in reply.items)
    if byte_count < MIN_ADMISSION_BYTES:
        return reply
    await window.start_transfer(bank, byte_count)
    return msgspec.structs.replace(reply, has_more=True)


def _decode_message(body: bytes, message_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(body, type=message_type)
    except ValueError as error:
        raise ProtocolError(f"the mailbox request is malformed: {error}") from None


def _decode_request(body: bytes) -> MailboxRequest:
    message = _decode_message(body, MailboxRequest)
    is_large = len(body) > PROMPT_BATCH_BYTES
    return msgspec.structs.replace(message, is_bulk=True) if is_large else message


def _encode_reply(bank: str, message: MailboxRequest, reply: MailboxReply) -> bytes:
    if reply.refused and message.reads == "all":
        logger.warning(
            "the mailbox drops the items of %s for %d recipients, whose queues are full or "
            "unreachable, because release 0.4 cannot post them again",
            *(bank, len(reply.refused)),
        )
        reply = msgspec.structs.replace(reply, refused=[])
    return msgspec.msgpack.encode(reply)
