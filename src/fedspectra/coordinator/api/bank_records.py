"""The endpoints of each bank's own records. A bank stores them again if they are lost."""

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.certificates import find_latest_certificate
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.protocol.bank_records import CERTIFICATE_PATH, DIRECTIVES_PATH, MAX_DIRECTIVES_BYTES

ROUTES = RouteTable()

_KEY_PREFIX = "/fedspectra/directives/"


@ROUTES.add_route("GET", DIRECTIVES_PATH, "bank")
async def get_directives(context: ApiContext, request: Request) -> Response:
    """Return what the bank has stored, or an empty body."""
    gateway, key = context.replica.member.gateway, _KEY_PREFIX + request.identity.name
    return Response([item.value for item in (await gateway.read_range(key)).items])


@ROUTES.add_route("POST", DIRECTIVES_PATH, "bank")
async def post_directives(context: ApiContext, request: Request) -> Response:
    """Replace what the bank has stored."""
    put = Put(_KEY_PREFIX + request.identity.name, await request.read_body(MAX_DIRECTIVES_BYTES))
    await context.replica.member.gateway.transact(success=[put])
    return Response(status=204)


@ROUTES.add_route("GET", CERTIFICATE_PATH, "bank")
async def get_certificate(context: ApiContext, request: Request) -> Response:
    """Return the bank's renewed certificate, or else the one that it has presented."""
    gateway = context.replica.member.gateway
    return Response([await find_latest_certificate(gateway, request.identity)])
