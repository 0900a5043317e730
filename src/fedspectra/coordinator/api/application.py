"""The HTTP application: its routes, and the checks that precede every handler."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator

from aiohttp import web
from aiohttp.typedefs import Handler

from fedspectra.coordinator.api import metrics, monitoring, operator, peers, updates, versions
from fedspectra.coordinator.api.context import (
    IDENTITY_KEY,
    REPLICA_KEY,
    check_role,
    create_json_response,
)
from fedspectra.coordinator.api.limits import RequestAllowance
from fedspectra.coordinator.api.progress import ProgressReporter
from fedspectra.coordinator.dashboard import routes as dashboard
from fedspectra.coordinator.replica import Replica
from fedspectra.pki.identity import Identity, get_peer_identity
from fedspectra.protocol.errors import InputError, ProtocolError, StorageError, UnavailableError
from fedspectra.protocol.limits import MAX_CONCURRENT_REQUESTS, MAX_CONTROL_BYTES, REQUEST_RATE
from fedspectra.protocol.wire import ErrorReply, RejectedError, RejectionCode

ROUTE_TABLES = (
    dashboard.ROUTES,
    metrics.ROUTES,
    monitoring.ROUTES,
    operator.ROUTES,
    peers.ROUTES,
    updates.ROUTES,
    versions.ROUTES,
)

_PATHS_BEFORE_CATCH_UP = ("/etcd/", "/peer/", "/healthz", "/readyz")
_PATHS_WITHOUT_MAJORITY = (*_PATHS_BEFORE_CATCH_UP, "/v1/status", "/metrics", "/dashboard/")
_RATE_LIMIT_DELAY = 0.5

_STATUSES: dict[RejectionCode, int] = {
    "invalid": 400,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "pending": 409,
    "stale": 409,
    "unknown_version": 409,
    "too_large": 413,
    "rate_limited": 429,
    "unavailable": 503,
}


def create_application(replica: Replica) -> web.Application:
    """Return the API of `replica`."""
    gate = _RequestGate(replica)
    application = web.Application(middlewares=[gate.handle], client_max_size=MAX_CONTROL_BYTES)
    application[REPLICA_KEY] = replica
    dashboard.configure_application(application)
    metrics.configure_application(application)
    updates.configure_application(application)
    versions.configure_application(application)
    for routes in (*ROUTE_TABLES, replica.member.routes):
        application.add_routes(routes)
    application.cleanup_ctx.append(gate.report_progress)
    return application


class _RequestGate:
    """Authenticates, authorizes and limits each request, and turns errors into replies."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._progress = ProgressReporter(lambda: replica.is_ready)
        self._allowances: defaultdict[str, RequestAllowance] = defaultdict(RequestAllowance)

    async def report_progress(self, application: web.Application) -> AsyncIterator[None]:
        task = asyncio.create_task(self._progress.run())
        yield
        task.cancel()
        await asyncio.wait([task])

    @web.middleware
    async def handle(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            identity = request[IDENTITY_KEY] = get_peer_identity(request.transport)
            if identity.role == "bank":
                return await self._handle_limited(request, handler, identity)
            return await self._handle_authorized(request, handler, identity)
        except RejectedError as error:
            reply = ErrorReply(code=error.code, message=str(error), round=error.round)
        except (InputError, ProtocolError) as error:
            reply = ErrorReply(code="invalid", message=str(error))
        except (StorageError, UnavailableError, ConnectionResetError) as error:
            reply = ErrorReply(code="unavailable", message=str(error))
        except web.HTTPRequestEntityTooLarge as error:
            reply = ErrorReply(code="too_large", message=error.text or error.reason)
        response = create_json_response(reply, _STATUSES[reply.code])
        if reply.code in ("rate_limited", "unavailable"):
            response.headers["Retry-After"] = "1"
        return response

    async def _handle_limited(
        self, request: web.Request, handler: Handler, identity: Identity
    ) -> web.StreamResponse:
        allowance = self._allowances[identity.key_digest]
        if not allowance.start_request(request.path):
            # The delay keeps a client that ignores the reply from spinning on its connection.
            await asyncio.sleep(_RATE_LIMIT_DELAY)
            raise RejectedError(
                "rate_limited",
                f"{identity.name} exceeds {REQUEST_RATE:g} tokens per second or "
                f"{MAX_CONCURRENT_REQUESTS} concurrent requests",
            )
        sent_bytes = 0
        try:
            response = await self._handle_authorized(request, handler, identity)
            sent_bytes = response.content_length or 0
            return response
        finally:
            allowance.finish_request(request.content.total_bytes + sent_bytes)

    async def _handle_authorized(
        self, request: web.Request, handler: Handler, identity: Identity
    ) -> web.StreamResponse:
        replica, path = self._replica, request.path
        if request.match_info.http_exception:
            raise RejectedError("not_found", f"there is no endpoint {request.method} {path}")
        check_role(request, identity)
        if path.startswith(_PATHS_BEFORE_CATCH_UP):
            return await self._progress.call_handler(handler, request, needs_majority=False)
        needs_majority = not path.startswith(_PATHS_WITHOUT_MAJORITY)
        if not (replica.is_ready if needs_majority else replica.is_caught_up):
            raise UnavailableError(replica.describe_unreadiness())

        async def handle_enrolled(request: web.Request) -> web.StreamResponse:
            if not self._is_enrolled(identity) and replica.is_ready:
                await replica.metadata.write_barrier()  # Another replica may just have enrolled it.
            self._check_enrolled(identity)
            response = await handler(request)
            self._check_enrolled(identity)  # A long poll may outlast the enrollment.
            return response

        guarded_handler = handle_enrolled if identity.role == "bank" else handler
        return await self._progress.call_handler(guarded_handler, request, needs_majority)

    def _is_enrolled(self, identity: Identity) -> bool:
        enrollment = self._replica.state.enrollments.get(identity.name)
        return (
            enrollment is not None
            and not enrollment.revoked
            and enrollment.key_digest == identity.key_digest
        )

    def _check_enrolled(self, identity: Identity) -> None:
        if not self._is_enrolled(identity):
            raise RejectedError(
                "forbidden",
                f"the certificate of {identity.name!r} is not enrolled, or is revoked. "
                "Ask the operator to run `fedspectra enroll`.",
            )
