"""Health, readiness and status."""

from fedspectra.coordinator.api.context import ALL_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.coordinator.work import charge_tokens
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import ENTRIES_PER_TOKEN

ROUTES = RouteTable()


@ROUTES.add_route("GET", "/healthz", *ALL_ROLES)
async def get_health(context: ApiContext, request: Request) -> Response:
    return Response([b"ok\n"], "text/plain")


@ROUTES.add_route("GET", "/readyz", *ALL_ROLES)
async def get_readiness(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    if not replica.is_ready:
        raise UnavailableError(replica.describe_unreadiness())
    if request.identity.role == "bank" and (cause := replica.load.slowness.cause):
        raise UnavailableError(f"{replica.config.name} is slow ({cause})")
    return Response([b"ok\n"], "text/plain")


@ROUTES.add_route("GET", "/v1/status", *ALL_ROLES)
async def get_status(context: ApiContext, request: Request) -> Response:
    status = context.replica.get_status()
    charge_tokens(len(status.clients) / ENTRIES_PER_TOKEN)
    return create_json_response(status)
