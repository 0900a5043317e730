"""Health, readiness and status."""

from aiohttp import web

from fedspectra.coordinator.api.context import REPLICA_KEY, create_json_response, require_role
from fedspectra.protocol.errors import UnavailableError

ROUTES = web.RouteTableDef()


@ROUTES.get("/healthz")
@require_role("bank", "operator", "replica")
async def get_health(request: web.Request) -> web.Response:
    return web.Response(text="ok\n")


@ROUTES.get("/readyz")
@require_role("bank", "operator", "replica")
async def get_readiness(request: web.Request) -> web.Response:
    replica = request.app[REPLICA_KEY]
    if not replica.is_ready:
        raise UnavailableError(replica.describe_unreadiness())
    return web.Response(text="ok\n")


@ROUTES.get("/v1/status")
@require_role("bank", "operator", "replica")
async def get_status(request: web.Request) -> web.Response:
    return create_json_response(request.app[REPLICA_KEY].get_status())
