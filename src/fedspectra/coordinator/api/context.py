"""What every request handler needs."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from fedspectra.coordinator.replica import Replica
from fedspectra.pki.identity import Identity
from fedspectra.pki.role import Role
from fedspectra.protocol.wire import RejectedError

REPLICA_KEY = web.AppKey("replica", Replica)
IDENTITY_KEY = web.RequestKey("identity", Identity)

Handler = TypeVar("Handler", bound=Callable[[web.Request], Awaitable[web.StreamResponse]])

_ROLES: dict[object, tuple[Role, ...]] = {}


def require_role(*roles: Role) -> Callable[[Handler], Handler]:
    """Open a handler to `roles`. A handler without this decorator is open to replicas only."""

    def register_handler(handler: Handler) -> Handler:
        _ROLES[handler] = roles
        return handler

    return register_handler


def check_role(request: web.Request, identity: Identity) -> None:
    """Refuse a request whose certificate has none of its handler's roles."""
    roles = _ROLES.get(request.match_info.handler, ("replica",))
    if identity.role not in roles:
        raise RejectedError(
            "forbidden",
            f"{request.method} {request.path} needs the role {' or '.join(roles)}, but the "
            f"certificate of {identity.name!r} has the role {identity.role}",
        )


def create_json_response(message: object, status: int = 200) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(message), status=status, content_type="application/json"
    )


def get_content_length(request: web.Request, limit: int) -> int:
    """Return the size of the request body, or refuse the request before reading any of it."""
    if (length := request.content_length) is None:
        raise RejectedError("invalid", "the request has no Content-Length header")
    if length > limit:
        raise RejectedError("too_large", f"the request has {length} bytes; the limit is {limit}")
    return length
