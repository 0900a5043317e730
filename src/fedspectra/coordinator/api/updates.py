"""The endpoint to which banks send their updates."""

import asyncio

from fedspectra.coordinator.api.context import UPLOAD_BUDGET_BYTES, ApiContext, RouteTable
from fedspectra.coordinator.api.versions import check_known_version
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.coordinator.pipeline import validation
from fedspectra.protocol.limits import MAX_METADATA_BYTES, MAX_MODEL_BYTES, MAX_TOTALS_BYTES

ROUTES = RouteTable()

_MAX_RESERVED_BYTES = UPLOAD_BUDGET_BYTES // 16
"""With a very large model, memory grows past the budget so that 16 uploads still fit. One bank
can then never occupy all of them."""
_INLINE_VALIDATION_BYTES = 128 << 10
"""Below this size, handing the work to a thread costs more than doing it."""


@ROUTES.add_route("POST", "/v1/updates", "bank")
async def post_update(context: ApiContext, request: Request) -> Response:
    replica, client_id = context.replica, request.identity.name
    layout, length = replica.chain.latest.layout, request.content_length
    # A body somewhat larger than a valid one is still read, to name the wrong tensor.
    max_bytes = (
        min(2 * layout.byte_count, MAX_MODEL_BYTES) + 2 * MAX_METADATA_BYTES + MAX_TOTALS_BYTES
    )
    request.check_length(max_bytes)
    await check_known_version(replica, request)
    # While a request waits for memory, TCP flow control holds its body at the client.
    async with context.upload_budget.reserve(min(length, _MAX_RESERVED_BYTES)):
        body = await request.read_body(max_bytes)
        if length <= _INLINE_VALIDATION_BYTES:
            update = validation.validate_update(body, layout, client_id)
        else:
            update = await asyncio.to_thread(validation.validate_update, body, layout, client_id)
        return create_json_response(await replica.acceptor.accept_update(update))
