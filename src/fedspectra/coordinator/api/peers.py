"""The replicas' access to each other's disks and etcd supervisors."""

import asyncio

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.storage.disk import DIGEST_PATTERN, SEGMENT_PATTERN
from fedspectra.protocol.limits import MAX_MODEL_BYTES
from fedspectra.protocol.wire import RejectedError

ROUTES = RouteTable()

_BLOB_PATH = f"/peer/blobs/(?P<name>{DIGEST_PATTERN})"
_SEGMENT_PATH = f"/peer/segments/(?P<name>{SEGMENT_PATTERN})"
_MAX_FILE_BYTES = 2 * MAX_MODEL_BYTES


@ROUTES.add_route("PUT", _BLOB_PATH, "replica")
async def put_blob(context: ApiContext, request: Request) -> Response:
    disk = context.replica.store.disk
    await asyncio.to_thread(
        disk.write_blob, request.path_parameters["name"], await request.read_parts(_MAX_FILE_BYTES)
    )
    return Response(status=204)


@ROUTES.add_route("PUT", _SEGMENT_PATH, "replica")
async def put_segment(context: ApiContext, request: Request) -> Response:
    disk, name = context.replica.store.disk, request.path_parameters["name"]
    await asyncio.to_thread(disk.write_segment, name, await request.read_parts(_MAX_FILE_BYTES))
    return Response(status=204)


@ROUTES.add_route("GET", _BLOB_PATH, "replica")
async def get_blob(context: ApiContext, request: Request) -> Response:
    disk = context.replica.store.disk
    content = await asyncio.to_thread(disk.read_blob, request.path_parameters["name"])
    return _create_file_response(request, content)


@ROUTES.add_route(
    "GET", f"/peer/headers/(?P<name>{DIGEST_PATTERN})/(?P<count>[0-9]{{1,4}})", "replica"
)
async def get_headers(context: ApiContext, request: Request) -> Response:
    disk, count = context.replica.store.disk, int(request.path_parameters["count"])
    headers = await asyncio.to_thread(disk.read_headers, request.path_parameters["name"], count)
    return _create_file_response(request, b"\n".join(headers) or None)


@ROUTES.add_route("GET", _SEGMENT_PATH, "replica")
async def get_segment(context: ApiContext, request: Request) -> Response:
    disk = context.replica.store.disk
    content = await asyncio.to_thread(disk.read_segment, request.path_parameters["name"])
    return _create_file_response(request, content)


@ROUTES.add_route("POST", "/etcd/[a-z-]+", "replica")
async def post_etcd_method(context: ApiContext, request: Request) -> Response:
    return await context.replica.member.handle_peer_request(request)


def _create_file_response(request: Request, content: bytes | None) -> Response:
    if content is None:
        raise RejectedError("not_found", f"this replica has no intact copy of {request.path}")
    return Response([content])
