"""Access to a replica's disk and etcd supervisor, mostly by the other replicas."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

import zstandard

from fedspectra.coordinator.api.context import MONITORING_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.checkpoints import CHECKPOINT_PATH, CheckpointPosition
from fedspectra.coordinator.http.messages import (
    Request,
    Response,
    create_error_response,
    create_json_response,
)
from fedspectra.coordinator.incidents.log import INDEX_PATH
from fedspectra.coordinator.load.links import PROBE_PATH
from fedspectra.coordinator.storage.disk import (
    DIGEST_PATTERN,
    SEGMENT_PATTERN,
    compute_checksum,
    read_file,
)
from fedspectra.coordinator.storage.peers import LOST_HEADER
from fedspectra.coordinator.storage.replication import PACK_LIST_PATH
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.limits import MAX_BANK_COUNT, MAX_ENTRY_BYTES, MAX_MODEL_BYTES
from fedspectra.protocol.wire import RejectedError

ROUTES = RouteTable()

Result = TypeVar("Result")

_BLOB_PATH = f"/peer/blobs/(?P<name>{DIGEST_PATTERN})"
_SEGMENT_PATH = f"/peer/segments/(?P<name>{SEGMENT_PATTERN})"
COMPRESSION_SUFFIX = r"(?P<suffix>\.zst)?"
_MAX_FILE_BYTES = 2 * MAX_MODEL_BYTES
_MAX_BLOB_BYTES = MAX_BANK_COUNT * MAX_ENTRY_BYTES
"""A refused manifest would halt the commits, because the accepted updates determine it."""
_ANCESTOR_COUNT = 1024
_DISK_TIMEOUT = 15.0
_DISK_BOUND_TIMEOUT = 150.0
"""Applies while every majority includes a slow disk, so that no other peer would be faster."""
_MIN_DISK_BYTES_PER_SECOND = 1 << 20


@ROUTES.add_route("GET", PROBE_PATH, "replica")
async def get_load_report(context: ApiContext, request: Request) -> Response:
    if not context.replica.is_caught_up:
        return Response(status=204)
    return create_json_response(context.replica.create_load_report())


@ROUTES.add_route("PUT", _BLOB_PATH + COMPRESSION_SUFFIX, "replica")
async def put_blob(context: ApiContext, request: Request) -> Response:
    return await receive_file(
        context, request, context.replica.store.disk.write_blob, _MAX_BLOB_BYTES
    )


@ROUTES.add_route("PUT", _SEGMENT_PATH, "replica")
async def put_segment(context: ApiContext, request: Request) -> Response:
    return await receive_file(context, request, context.replica.store.disk.write_segment)


@ROUTES.add_route(
    "POST",
    f"/peer/(?P<kind>blobs|segments)/(?P<name>{DIGEST_PATTERN}|{SEGMENT_PATTERN})"
    "/(?P<checksum>[0-9a-f]{16})",
    "replica",
)
async def confirm_file(context: ApiContext, request: Request) -> Response:
    """Answer like a PUT of this replica's own copy if that has the checksum, or else 404."""
    disk, name = context.replica.store.disk, request.path_parameters["name"]
    accessors: dict[str, tuple[Callable[[str], bytes | None], Callable[..., None]]] = {
        "blobs": (disk.read_blob, disk.write_blob),
        "segments": (disk.read_segment, disk.write_segment),
    }
    read_copy, write_file = accessors[request.path_parameters["kind"]]
    content = await access_disk(context, read_copy, name)
    checksum = request.path_parameters["checksum"]
    if content is None or await asyncio.to_thread(compute_checksum, content) != checksum:
        return create_file_response(context, request, None)
    # A readable copy is not durable if its write was interrupted, or its fsync has failed.
    await access_disk(context, write_file, name, [content], byte_count=len(content))
    return Response(status=204)


@ROUTES.add_route(
    "POST",
    CHECKPOINT_PATH + "/(?P<history_id>[0-9a-f]+)/(?P<version>[0-9]{1,18})/(?P<count>[0-9]{1,18})",
    "replica",
)
async def post_checkpoint(context: ApiContext, request: Request) -> Response:
    """Answer once this replica's checkpoint durably has the `CheckpointPosition` in the path."""
    parameters = request.path_parameters
    position = CheckpointPosition(int(parameters["version"]), int(parameters["count"]))
    await context.replica.checkpoints.save_position(parameters["history_id"], position)
    return Response(status=204)


@ROUTES.add_route("DELETE", _SEGMENT_PATH, "replica")
async def delete_segment(context: ApiContext, request: Request) -> Response:
    """Delete a segment that its sender could not store on a majority, and so never records."""
    disk = context.replica.store.disk
    await access_disk(context, disk.delete_segment, request.path_parameters["name"])
    return Response(status=204)


@ROUTES.add_route("GET", _BLOB_PATH, "replica")
async def get_blob(context: ApiContext, request: Request) -> Response:
    disk = context.replica.store.disk
    content = await access_disk(context, disk.read_blob, request.path_parameters["name"])
    return create_file_response(context, request, content)


@ROUTES.add_route(
    "GET", f"/peer/headers/(?P<name>{DIGEST_PATTERN})/(?P<count>[0-9]{{1,4}})", "replica"
)
async def get_headers(context: ApiContext, request: Request) -> Response:
    disk, count = context.replica.store.disk, int(request.path_parameters["count"])
    headers = await access_disk(context, disk.read_headers, request.path_parameters["name"], count)
    return create_file_response(context, request, b"\n".join(headers) or None)


@ROUTES.add_route("GET", f"/v1/headers/(?P<name>{DIGEST_PATTERN})", *MONITORING_ROLES)
async def get_ancestors(context: ApiContext, request: Request) -> Response:
    """Return a header and its nearest ancestors, one per line, as far as this replica has them."""
    read_headers, name = context.replica.store.disk.read_headers, request.path_parameters["name"]
    return Response([b"\n".join(await access_disk(context, read_headers, name, _ANCESTOR_COUNT))])


@ROUTES.add_route("GET", "/v1/packs", *MONITORING_ROLES)
async def list_packs(context: ApiContext, request: Request) -> Response:
    return create_json_response([*context.replica.store.disk.packs.intact_names])


@ROUTES.add_route("GET", PACK_LIST_PATH, "replica")
async def list_pack_ranges(context: ApiContext, request: Request) -> Response:
    if ranges := context.replica.store.disk.packs.list_intact_packs():
        return create_json_response(ranges)
    return create_file_response(context, request, None)


@ROUTES.add_route("GET", f"/v1/packs/(?P<name>{DIGEST_PATTERN})", *MONITORING_ROLES)
@ROUTES.add_route("GET", f"/peer/packs/(?P<name>{DIGEST_PATTERN})", "replica")
async def get_pack(context: ApiContext, request: Request) -> Response:
    path = context.replica.store.disk.packs.path / request.path_parameters["name"]
    content = await access_disk(context, read_file, path, byte_count=_MAX_FILE_BYTES)
    return create_file_response(context, request, content)


@ROUTES.add_route("GET", INDEX_PATH, "replica")
async def get_incident_index(context: ApiContext, request: Request) -> Response:
    path = context.replica.incidents.path
    return create_file_response(context, request, await access_disk(context, read_file, path))


@ROUTES.add_route("GET", _SEGMENT_PATH, "replica")
async def get_segment(context: ApiContext, request: Request) -> Response:
    disk = context.replica.store.disk
    content = await access_disk(context, disk.read_segment, request.path_parameters["name"])
    return create_file_response(context, request, content)


@ROUTES.add_route("POST", "/etcd/[a-z-]+", "replica")
async def post_etcd_method(context: ApiContext, request: Request) -> Response:
    return await context.replica.member.handle_peer_request(request)


async def receive_file(
    context: ApiContext,
    request: Request,
    write_file: Callable[[str, list[bytes]], None],
    max_bytes: int = _MAX_FILE_BYTES,
) -> Response:
    """Pass the `name` in a peer's request and its decompressed body to `write_file`."""
    suffix = request.path_parameters.get("suffix") or ""
    path = request.path.removesuffix(suffix)
    with context.replica.store.peers.expect_file(path, request.identity.name):
        parts = await request.read_parts(max_bytes)
        if suffix:
            parts = [await asyncio.to_thread(zstandard.decompress, b"".join(parts))]
        name, byte_count = request.path_parameters["name"], sum(map(len, parts))
        await access_disk(context, write_file, name, parts, byte_count=byte_count)
    return Response(status=204)


async def access_disk(
    context: ApiContext, operation: Callable[..., Result], *arguments: object, byte_count: int = 0
) -> Result:
    """Return `operation(*arguments)` from a thread, or raise `StorageError` if the disk hangs.

    The peer receives interim replies meanwhile, so its own timeout would never end the request.
    """
    timeout = _DISK_BOUND_TIMEOUT if context.replica.load.is_disk_bound() else _DISK_TIMEOUT
    timeout += byte_count / _MIN_DISK_BYTES_PER_SECOND
    try:
        async with asyncio.timeout(timeout):
            return await asyncio.to_thread(operation, *arguments)
    except TimeoutError:
        name = context.replica.config.name
        raise StorageError(f"the disk of {name} did not answer within {timeout:.0f} s") from None


def create_file_response(
    context: ApiContext, request: Request, content: bytes | None, loss_name: str | None = None
) -> Response:
    """Return `content` to a peer, or 404 if it is None. `loss_name` defaults to the path's name."""
    if content is not None:
        return Response([content])
    message = f"this replica has no intact copy of {request.path}"
    response = create_error_response(RejectedError("not_found", message))
    if (loss_name or request.path_parameters.get("name")) in context.replica.store.disk.lost_names:
        response.headers[LOST_HEADER] = "true"
    return response
