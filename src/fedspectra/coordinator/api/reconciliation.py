"""The endpoints of reconciliation. A bank reads the member list and its own disagreements only."""

import msgspec

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.api.peers import (
    COMPRESSION_SUFFIX,
    access_disk,
    create_file_response,
    receive_file,
)
from fedspectra.coordinator.http.messages import JSON_TYPE, Request, Response, create_json_response
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.coordinator.storage.totals import read_totals_file
from fedspectra.detection.reconciliation.records import (
    NAME_PATTERN,
    RETAINED_VERSION_COUNT,
    get_file_version,
)
from fedspectra.protocol.wire import RejectedError

ROUTES = RouteTable()

_NAME = f"(?P<name>{NAME_PATTERN})"
_MAX_FILE_BYTES = 2 << 30


@ROUTES.add_route("GET", "/v1/members", "bank", "operator")
async def get_members(context: ApiContext, request: Request) -> Response:
    return Response([context.encode_members()[0]], JSON_TYPE)


@ROUTES.add_route("GET", "/v1/disagreements", "bank")
async def get_disagreements(context: ApiContext, request: Request) -> Response:
    totals, by_bank = context.replica.state.head.totals, {}
    if totals and totals.disagreements_name:
        content = await _read_file(context, totals.disagreements_name)
        by_bank = msgspec.json.decode(content, type=dict[str, msgspec.Raw])
    return create_json_response(by_bank.get(request.identity.name, []))


@ROUTES.add_route("GET", "/v1/totals", "operator")
async def get_record_names(context: ApiContext, request: Request) -> Response:
    await context.replica.synchronize()
    return create_json_response(context.replica.state.head.totals_records)


@ROUTES.add_route("GET", f"/v1/totals/{_NAME}", "operator")
async def get_totals_file(context: ApiContext, request: Request) -> Response:
    name, state = request.path_parameters["name"], context.replica.state
    # A search would need every peer's answer to report the absence.
    is_old = get_file_version(name) <= state.version - RETAINED_VERSION_COUNT
    if is_old and name not in state.head.totals_files:
        raise RejectedError("not_found", f"the totals file {name} has expired")
    return Response([await _read_file(context, name)])


@ROUTES.add_route("PUT", f"/peer/totals/{_NAME}{COMPRESSION_SUFFIX}", "replica")
async def put_local_file(context: ApiContext, request: Request) -> Response:
    write_file = context.replica.store.disk.write_totals_file
    return await receive_file(context, request, write_file, _MAX_FILE_BYTES)


@ROUTES.add_route("GET", f"/peer/totals/{_NAME}", "replica")
async def get_local_file(context: ApiContext, request: Request) -> Response:
    directory, name = context.replica.store.disk.totals_directory, request.path_parameters["name"]
    content = await access_disk(context, read_totals_file, directory, name)
    return create_file_response(context, request, content)


async def _read_file(context: ApiContext, name: str) -> bytes:
    try:
        return await context.replica.store.read_totals_file(name)
    except BlobNotFoundError as error:
        raise RejectedError("not_found", str(error)) from None
