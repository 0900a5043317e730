"""The endpoint to which banks send their updates."""

import asyncio

from aiohttp import web

from fedspectra.coordinator.api.context import (
    IDENTITY_KEY,
    REPLICA_KEY,
    create_json_response,
    get_content_length,
    require_role,
)
from fedspectra.coordinator.api.versions import check_known_version
from fedspectra.coordinator.concurrency import MemoryBudget
from fedspectra.coordinator.pipeline import validation
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import MAX_METADATA_BYTES, MAX_MODEL_BYTES

ROUTES = web.RouteTableDef()

_BUDGET_KEY = web.AppKey("upload_budget", MemoryBudget)
_BUDGET_BYTES = 128 << 20
_MAX_RESERVED_BYTES = _BUDGET_BYTES // 16
"""With a very large model, memory grows past the budget so that 16 uploads still fit. One bank
can then never occupy all of them."""
_INLINE_VALIDATION_BYTES = 128 << 10
"""Below this size, handing the work to a thread costs more than doing it."""
_UPLOAD_GRACE_PERIOD = 10.0
_MIN_UPLOAD_BYTES_PER_SECOND = 32 << 10


def configure_application(application: web.Application) -> None:
    application[_BUDGET_KEY] = MemoryBudget(_BUDGET_BYTES)


@ROUTES.post("/v1/updates")
@require_role("bank")
async def post_update(request: web.Request) -> web.Response:
    replica, client_id = request.app[REPLICA_KEY], request[IDENTITY_KEY].name
    layout = replica.chain.latest.layout
    # A body somewhat larger than a valid one is still read, to name the wrong tensor.
    length = get_content_length(
        request, min(2 * layout.byte_count, MAX_MODEL_BYTES) + 2 * MAX_METADATA_BYTES
    )
    await check_known_version(request)
    # While a request waits for memory, TCP flow control holds its body at the client.
    async with request.app[_BUDGET_KEY].reserve(min(length, _MAX_RESERVED_BYTES)):
        body = await _read_body(request, length)
        if length <= _INLINE_VALIDATION_BYTES:
            update = validation.validate_update(body, layout, client_id)
        else:
            update = await asyncio.to_thread(validation.validate_update, body, layout, client_id)
        return create_json_response(await replica.acceptor.accept_update(update))


async def _read_body(request: web.Request, length: int) -> bytes:
    timeout = _UPLOAD_GRACE_PERIOD + length / _MIN_UPLOAD_BYTES_PER_SECOND
    try:
        async with asyncio.timeout(timeout):
            return await request.content.read()
    except TimeoutError:
        raise UnavailableError(f"{length} bytes did not arrive within {timeout:.0f} s") from None
