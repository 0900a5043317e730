"""The API: its routes, and the checks that precede every handler."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping

from fedspectra.coordinator.api import (
    bank_records,
    configuration,
    incidents,
    keys,
    mailbox,
    metrics,
    monitoring,
    operator,
    peers,
    replica_changes,
    updates,
    versions,
)
from fedspectra.coordinator.api.access import PUBLIC_PATHS, AccessControl
from fedspectra.coordinator.api.context import ApiContext, Handler, Route
from fedspectra.coordinator.api.limits import RateLimiter
from fedspectra.coordinator.api.progress import ProgressReporter
from fedspectra.coordinator.api.replies import ReplyTracker
from fedspectra.coordinator.api.steering import BankSteering
from fedspectra.coordinator.dashboard import routes as dashboard
from fedspectra.coordinator.http.messages import Request, Response, create_error_response
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.upgrade import check_sender_release, check_upgraded
from fedspectra.coordinator.work import TOKEN_CONSUMER
from fedspectra.protocol.configuration import CONFIGURATION_HEADER, CONFIGURATION_PATH
from fedspectra.protocol.errors import InputError, ProtocolError, StorageError, UnavailableError
from fedspectra.protocol.limits import MAX_CONCURRENT_REQUESTS, REQUEST_RATE
from fedspectra.protocol.wire import (
    CONFIRMATION_PATH,
    INSTANCE_HEADER,
    TIMEOUT_HEADER,
    RejectedError,
    decode_message,
)

_ROUTES: list[Route] = [
    route
    for module in (
        updates,
        versions,
        peers,
        incidents,
        mailbox,
        bank_records,
        monitoring,
        metrics,
        operator,
        keys,
        configuration,
        replica_changes,
        dashboard,
    )
    for route in module.ROUTES
]
_CHECKPOINTED_HANDLERS = {
    route.handler for route in (*operator.ROUTES, *incidents.ROUTES) if route.method != "GET"
} | {bank_records.post_directives}
"""These changes are acknowledged only once a majority has them in its checkpoints. A configuration
needs none, because the operator has signed it, and passes it on to a restored cluster."""

_PATHS_BEFORE_CATCH_UP = ("/etcd/", "/peer/", "/healthz", "/readyz", CONFIGURATION_PATH)
_PATHS_WITHOUT_MAJORITY = (
    *_PATHS_BEFORE_CATCH_UP,
    CONFIRMATION_PATH,
    "/v1/status",
    "/metrics",
    "/dashboard/",
)
_RATE_LIMIT_DELAY = 0.5


class Application:
    """Authorizes, limits and routes each request, and turns errors into replies."""

    def __init__(self, replica: Replica) -> None:
        self.progress = ProgressReporter(self._check_availability)
        self._steering = BankSteering(replica.config.name, replica.load.slowness)
        self._replica = replica
        self._access = AccessControl(replica)
        self.replies = ReplyTracker(self._access.check_party)
        self._context = ApiContext(replica)
        self._limiters: defaultdict[str, RateLimiter] = defaultdict(RateLimiter)

    async def handle_request(self, request: Request) -> Response:
        try:
            self._access.check_key(request)
            if request.identity.role in ("bank", "observer"):
                response = await self._handle_limited(request)
            else:
                response = await self._call_handler(request)
        except RejectedError as error:
            response = create_error_response(error)
        except (InputError, ProtocolError) as error:
            response = create_error_response(RejectedError("invalid", str(error)))
        except (StorageError, UnavailableError) as error:
            response = create_error_response(RejectedError("unavailable", str(error)))
        if request.identity.role == "bank":
            response.headers[TIMEOUT_HEADER] = f"{self._replica.load.get_inactivity_timeout():.3g}"
        if request.identity.key_digest in self._replica.keys.revoked_key_digests:
            response.headers["Connection"] = "close"  # A new connection loads the kit's new key.
        if sequence := self._replica.config.configuration.current.sequence:
            response.headers[CONFIGURATION_HEADER] = str(sequence)
        self._context.response_counts[response.status] += 1
        return response

    async def _handle_limited(self, request: Request) -> Response:
        limiter = self._limiters[request.identity.key_digest]
        if not limiter.start_request(request.path, request.identity.role):
            # The delay keeps a client that ignores the reply from spinning on its connection.
            await asyncio.sleep(_RATE_LIMIT_DELAY)
            raise RejectedError(
                "rate_limited",
                f"{request.identity.name} exceeds {REQUEST_RATE:g} tokens per second or "
                f"{MAX_CONCURRENT_REQUESTS} concurrent requests",
            )
        sent_bytes, previous_consumer = 0, TOKEN_CONSUMER.set(limiter.consume_tokens)
        try:
            response = await self._call_handler(request)
            sent_bytes = response.content_length
            latest_model = self._replica.chain.latest.model if self._replica.is_caught_up else b""
            self.replies.start_reply(request, response, latest_model)
            return response
        finally:
            TOKEN_CONSUMER.reset(previous_consumer)
            limiter.finish_request(request.content_length - request.unread_bytes + sent_bytes)

    async def _call_handler(self, request: Request) -> Response:
        check_sender_release(request)
        replica, handler = self._replica, _find_handler(request)
        self._check_availability(request)
        if sequence := request.headers.get(CONFIGURATION_HEADER):
            known_sequence = decode_message(sequence, int)
            if known_sequence > replica.config.configuration.current.sequence:
                name = replica.config.name
                raise UnavailableError(f"{name} lacks configuration {known_sequence}")
        is_write = request.method not in ("GET", "HEAD")
        if is_write and not request.path.startswith(_PATHS_BEFORE_CATCH_UP):
            check_upgraded(replica.state)
        response = self._handle_authorized(request, handler)
        return await self.progress.await_response(request, response)

    def _check_availability(self, request: Request) -> None:
        replica = self._replica
        if not request.path.startswith(_PATHS_WITHOUT_MAJORITY):
            if not replica.is_ready:
                raise UnavailableError(replica.describe_unreadiness())
            if request.identity.role == "bank":
                self._steering.check_bank(request.identity.name)
        elif not request.path.startswith(_PATHS_BEFORE_CATCH_UP) and (
            not replica.is_caught_up or replica.config.describe_exclusion()
        ):
            raise UnavailableError(replica.describe_unreadiness())

    async def _handle_authorized(self, request: Request, handler: Handler) -> Response:
        await self._access.authorize_party(request)
        instance_id = request.headers.get(INSTANCE_HEADER)
        if instance_id and request.identity.role == "bank" and request.path not in PUBLIC_PATHS:
            self._replica.duplicates.observe_request(request.identity.name, instance_id)
        request.check_access = self._access.check_party
        response = await handler(self._context, request)
        if handler in _CHECKPOINTED_HANDLERS:
            await self._replica.checkpoints.confirm_changes()
        await self._access.authorize_party(request)  # A long poll may outlast a revocation.
        return response


def _find_handler(request: Request) -> Handler:
    """Return the handler of the request's endpoint, if its certificate has a role for it."""
    route, request.path_parameters = _match_route(request.method, request.path)
    if (identity := request.identity).role not in route.roles:
        raise RejectedError(
            "forbidden",
            f"{request.method} {request.path} needs the role {' or '.join(route.roles)}, "
            f"but the certificate of {identity.name!r} has the role {identity.role}",
        )
    return route.handler


def _match_route(method: str, path: str) -> tuple[Route, Mapping[str, str]]:
    route_method = "GET" if method == "HEAD" else method
    for route in _ROUTES:
        if route.method == route_method and (match := route.pattern.fullmatch(path)):
            return route, match.groupdict()
    raise RejectedError("not_found", f"there is no endpoint {method} {path}")
