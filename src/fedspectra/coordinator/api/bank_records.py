"""The endpoints of each bank's own records."""

from functools import partial

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.api.peers import access_disk, create_file_response, receive_file
from fedspectra.coordinator.api.versions import get_number
from fedspectra.coordinator.bank_directives import PEER_DIRECTIVES_PREFIX, format_loss_name
from fedspectra.coordinator.certificates import find_latest_certificate
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.storage.disk import DIGEST_PATTERN
from fedspectra.coordinator.storage.peers import LOST_HEADER, BlobNotFoundError
from fedspectra.coordinator.work import charge_tokens
from fedspectra.protocol.bank_records import (
    CERTIFICATE_PATH,
    DIRECTIVES_PATH,
    MAX_DIRECTIVES_BYTES,
    locate_directives,
    read_directives,
)
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.kit import NAME_PATTERN
from fedspectra.protocol.limits import ENTRIES_PER_TOKEN
from fedspectra.protocol.wire import RejectedError

ROUTES = RouteTable()

_FILE_PATTERN = f"(?P<bank>{NAME_PATTERN.pattern})/(?P<name>{DIGEST_PATTERN})"
_PEER_PATH = PEER_DIRECTIVES_PREFIX + _FILE_PATTERN


@ROUTES.add_route("GET", DIRECTIVES_PATH, "bank")
async def get_directives(context: ApiContext, request: Request) -> Response:
    """Return what the bank has stored. If that is lost, the bank must be able to store it again."""
    directives, bank = context.replica.directives, request.identity.name
    if (record := await directives.find_record(bank)) is None:
        return Response([])
    try:
        return Response([await directives.read_file(bank, record.digest)])
    except BlobNotFoundError:
        if await directives.find_record(bank) != record:
            raise
        return Response([], headers={LOST_HEADER: "true"})


@ROUTES.add_route("POST", DIRECTIVES_PATH, "bank")
async def post_directives(context: ApiContext, request: Request) -> Response:
    """Replace what the bank has stored, on a majority of the replicas."""
    content = await request.read_body(MAX_DIRECTIVES_BYTES)
    charge_tokens(len(context.replica.state.enrollments) / ENTRIES_PER_TOKEN)  # The checkpoints.
    await context.replica.directives.store_directives(request.identity.name, content)
    return Response(status=204)


@ROUTES.add_route("GET", f"{DIRECTIVES_PATH}/{_FILE_PATTERN}", "operator")
async def get_directives_copy(context: ApiContext, request: Request) -> Response:
    """Return a file for a backup. Only its bank can decrypt it."""
    bank, digest = request.path_parameters["bank"], request.path_parameters["name"]
    try:
        return Response([await context.replica.directives.read_file(bank, digest)])
    except BlobNotFoundError as error:
        raise RejectedError("not_found", str(error)) from None


@ROUTES.add_route("GET", _PEER_PATH, "replica")
async def get_directives_file(context: ApiContext, request: Request) -> Response:
    bank, digest = request.path_parameters["bank"], request.path_parameters["name"]
    path = locate_directives(context.replica.config.data_directory, bank, digest)
    try:
        content = await access_disk(context, read_directives, path)
    except OSError as error:
        raise StorageError(f"{path}: cannot read: {error}") from error
    return create_file_response(context, request, content, format_loss_name(digest))


@ROUTES.add_route("PUT", _PEER_PATH, "replica")
async def put_directives_file(context: ApiContext, request: Request) -> Response:
    bank, count = request.path_parameters["bank"], get_number(request, "change_count")
    write_file = partial(context.replica.directives.write_file, bank, change_count=count)
    return await receive_file(context, request, write_file, MAX_DIRECTIVES_BYTES)


@ROUTES.add_route("GET", CERTIFICATE_PATH, "bank")
async def get_certificate(context: ApiContext, request: Request) -> Response:
    """Return the bank's renewed certificate, or else the one that it has presented."""
    gateway = context.replica.member.gateway
    return Response([await find_latest_certificate(gateway, request.identity)])
