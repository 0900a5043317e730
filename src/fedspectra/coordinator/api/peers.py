"""The replicas' access to each other's disks."""

import asyncio

from aiohttp import web

from fedspectra.coordinator.api.context import REPLICA_KEY, get_content_length
from fedspectra.coordinator.storage.disk import DIGEST_PATTERN, SEGMENT_PATTERN
from fedspectra.protocol.limits import MAX_MODEL_BYTES
from fedspectra.protocol.wire import RejectedError

ROUTES = web.RouteTableDef()

_BLOB_PATH = f"/peer/blobs/{{name:{DIGEST_PATTERN}}}"
_SEGMENT_PATH = f"/peer/segments/{{name:{SEGMENT_PATTERN}}}"
_READ_CHUNK_BYTES = 1 << 20
"""Large enough that reading is not paused and resumed for each piece."""
_MAX_FILE_BYTES = 2 * MAX_MODEL_BYTES


@ROUTES.put(_BLOB_PATH)
async def put_blob(request: web.Request) -> web.Response:
    disk = request.app[REPLICA_KEY].store.disk
    await asyncio.to_thread(disk.write_blob, request.match_info["name"], await _read_parts(request))
    return web.Response(status=204)


@ROUTES.put(_SEGMENT_PATH)
async def put_segment(request: web.Request) -> web.Response:
    disk, name = request.app[REPLICA_KEY].store.disk, request.match_info["name"]
    await asyncio.to_thread(disk.write_segment, name, await _read_parts(request))
    return web.Response(status=204)


@ROUTES.get(_BLOB_PATH)
async def get_blob(request: web.Request) -> web.Response:
    disk = request.app[REPLICA_KEY].store.disk
    content = await asyncio.to_thread(disk.read_blob, request.match_info["name"])
    return _create_file_response(request, content)


@ROUTES.get(f"/peer/headers/{{name:{DIGEST_PATTERN}}}/{{count:[0-9]{{1,4}}}}")
async def get_headers(request: web.Request) -> web.Response:
    disk, count = request.app[REPLICA_KEY].store.disk, int(request.match_info["count"])
    headers = await asyncio.to_thread(disk.read_headers, request.match_info["name"], count)
    return _create_file_response(request, b"\n".join(headers) or None)


@ROUTES.get(_SEGMENT_PATH)
async def get_segment(request: web.Request) -> web.Response:
    disk = request.app[REPLICA_KEY].store.disk
    content = await asyncio.to_thread(disk.read_segment, request.match_info["name"])
    return _create_file_response(request, content)


async def _read_parts(request: web.Request) -> list[bytes]:
    """Return the body in the pieces in which it arrived, which saves joining them."""
    get_content_length(request, _MAX_FILE_BYTES)
    request.content.set_read_chunk_size(_READ_CHUNK_BYTES)
    return [part async for part in request.content.iter_any()]


def _create_file_response(request: web.Request, content: bytes | None) -> web.Response:
    if content is None:
        raise RejectedError("not_found", f"this replica has no intact copy of {request.path}")
    return web.Response(body=content)
