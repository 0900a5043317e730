"""The endpoint to which banks send their updates."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from functools import partial

from fedspectra.coordinator.api.context import UPLOAD_BUDGET_BYTES, ApiContext, RouteTable
from fedspectra.coordinator.api.versions import check_known_version, get_number
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.coordinator.pipeline import validation
from fedspectra.coordinator.pipeline.acceptor import DeferredUpdateError
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.rounds.admission import SuspendedClientError, UpdateKey
from fedspectra.coordinator.storage.disk import DIGEST_PATTERN
from fedspectra.protocol.errors import ProtocolError, UnavailableError
from fedspectra.protocol.limits import (
    LONG_POLL_TIMEOUT,
    MAX_METADATA_BYTES,
    MAX_MODEL_BYTES,
    MAX_TOTALS_BYTES,
)
from fedspectra.protocol.tensors import TensorLayout, get_encoded_length
from fedspectra.protocol.wire import RejectedError, decode_update_suffix

ROUTES = RouteTable()

_MAX_RESERVED_BYTES = UPLOAD_BUDGET_BYTES // 4
"""With a very large model, memory grows past the budget so that four updates still fit."""
_MAX_UNSPOOLED_BYTES = UPLOAD_BUDGET_BYTES // 256
"""A larger body arrives on disk first, so that slow links cannot occupy the budget for long."""


@ROUTES.add_route(
    "GET", f"/v1/updates/(?P<base_version>[0-9]{{1,18}})/(?P<digest>{DIGEST_PATTERN})", "bank"
)
async def get_admission(context: ApiContext, request: Request) -> Response:
    """Return the update's receipt if it has one, or else 204 once the link has room for it."""
    replica, parameters = context.replica, request.path_parameters
    key = UpdateKey(request.identity.name, int(parameters["base_version"]), parameters["digest"])
    await check_known_version(replica, request)
    if not await replica.acceptor.find_receipt(key):
        length = _get_announced_length(context, request)
        await replica.load.uploads.start_transfer(key.client_id, length)
    if receipt := await replica.acceptor.find_receipt(key):
        replica.load.uploads.finish_transfer(key.client_id)
        return create_json_response(receipt)
    return Response(status=204)


@ROUTES.add_route("POST", "/v1/updates", "bank")
async def post_update(context: ApiContext, request: Request) -> Response:
    """Return the update's receipt. A suspended bank is refused only after a long poll, so that it
    sends the update again at once after a `resume`, and otherwise rarely."""
    with contextlib.suppress(SuspendedClientError):
        return await _receive_update(context, request)
    replica, client_id = context.replica, request.identity.name
    version = replica.state.version
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LONG_POLL_TIMEOUT):
            await replica.metadata.changed.wait_until(
                lambda: (
                    replica.state.version > version
                    or not replica.state.enrollments[client_id].suspended
                )
            )
    raise SuspendedClientError(client_id, replica.state)


async def _receive_update(context: ApiContext, request: Request) -> Response:
    replica, client_id = context.replica, request.identity.name
    await check_known_version(replica, request)
    if (length := request.content_length) > _get_max_length(context):
        await replica.synchronize()  # The update may be of a model that this replica lacks yet.
    request.check_length(max_bytes := _get_max_length(context))
    # While a request waits for a budget, TCP flow control holds its body at the client.
    async with (
        _spool_large_body(context, request),
        context.upload_budget.reserve(min(length, _MAX_RESERVED_BYTES)),
    ):
        validate_body = partial(
            validation.validate_update,
            layout=replica.chain.latest.layout,
            client_id=client_id,
            key_digest=request.identity.key_digest,
        )
        try:
            update = await request.parse_body(max_bytes, validate_body)
        except validation.LayoutMismatchError as error:
            layout = await _read_base_layout(replica, error)
            update = await asyncio.to_thread(validate_body, error.body, layout=layout)
        finally:
            replica.load.uploads.finish_transfer(client_id)
        replica.load.capacity.record_upload(time.monotonic(), length)
        with contextlib.suppress(DeferredUpdateError):
            return create_json_response(await replica.acceptor.accept_update(update))
    # Outside the budget, which the updates that end this wait need.
    try:
        return create_json_response(await replica.acceptor.accept_deferred_update(update))
    except DeferredUpdateError as error:
        if await _should_resend(replica, update):
            raise UnavailableError(
                f"round {replica.state.round} cannot use this untrained update yet; send it again"
            ) from error
        raise


@contextlib.asynccontextmanager
async def _spool_large_body(context: ApiContext, request: Request) -> AsyncIterator[None]:
    """Receive a large body into a temporary file, which counts toward the budgets in the block."""
    replica, client_id = context.replica, request.identity.name
    async with contextlib.AsyncExitStack() as stack:
        if request.content_length > _MAX_UNSPOOLED_BYTES:
            try:
                for budget in (context.bank_spool_budgets[client_id], context.spool_budget):
                    await stack.enter_async_context(budget.reserve(request.content_length))
                await request.spool_body(replica.store.disk.staging_directory)
            finally:
                replica.load.uploads.finish_transfer(client_id)
        yield


async def _read_base_layout(
    replica: Replica, error: validation.LayoutMismatchError
) -> TensorLayout:
    """Return the layout of the base version of the body in `error`, or else raise `error`.

    An update of a replaced model must get its receipt or `stale`, like any other.
    """
    await replica.synchronize()
    try:
        base_version = decode_update_suffix(
            error.body[get_encoded_length(error.body) :]
        ).base_version
    except ProtocolError:
        raise error from None
    if base_version > replica.chain.versions[-1]:
        raise error
    if replica.chain.find_header_digest(base_version) is None:
        raise RejectedError(
            "stale",
            f"a restore has dropped base_version {base_version}. Train on the latest version.",
        )
    return TensorLayout.from_model(await replica.chain.read_model(base_version))


async def _should_resend(replica: Replica, update: validation.ValidatedUpdate) -> bool:
    """Return whether the bank should keep its deferred `update` instead of training again.

    A bank that is slower than the rounds would be late again with each new update. But the
    operator's version may remove the cause of failed training.
    """
    base, latest = await replica.read_header(update.key.base_version), replica.chain.latest
    return (
        base.round < latest.header.round
        and replica.driver.clock.get_age() < latest.policy.rounds.round_deadline
        and (update.untrained_reason != "failed" or latest.header.origin == "training")
    )


def _get_announced_length(context: ApiContext, request: Request) -> int:
    return min(max(get_number(request, "bytes"), 0), _get_max_length(context))


def _get_max_length(context: ApiContext) -> int:
    # A body somewhat larger than a valid one is still read, to name the wrong tensor.
    replica = context.replica
    model_bytes = max(len(replica.chain.latest.model), replica.state.head.earlier_model_bytes)
    if replica.state.head.header.restore_version:  # The dropped versions may have had any model.
        model_bytes = MAX_MODEL_BYTES
    tensor_bytes = min(2 * model_bytes, MAX_MODEL_BYTES)
    return tensor_bytes + 2 * MAX_METADATA_BYTES + MAX_TOTALS_BYTES
