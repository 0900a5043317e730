"""The endpoints of each bank's own records. A bank stores them again if they are lost."""

import asyncio
from contextlib import suppress
from functools import partial
from pathlib import Path

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.api.peers import access_disk, create_file_response, receive_file
from fedspectra.coordinator.certificates import find_latest_certificate
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.storage.directives import read_directives, write_directives
from fedspectra.coordinator.storage.disk import DIGEST_PATTERN
from fedspectra.coordinator.storage.peers import BlobNotFoundError
from fedspectra.protocol.bank_records import CERTIFICATE_PATH, DIRECTIVES_PATH, MAX_DIRECTIVES_BYTES
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.kit import NAME_PATTERN

ROUTES = RouteTable()

_KEY_PREFIX = "/fedspectra/directives/"
_PEER_PREFIX = "/peer/directives/"
_PEER_PATH = f"{_PEER_PREFIX}(?P<bank>{NAME_PATTERN.pattern})/(?P<name>{DIGEST_PATTERN})"


@ROUTES.add_route("GET", DIRECTIVES_PATH, "bank")
async def get_directives(context: ApiContext, request: Request) -> Response:
    """Return what the bank has stored, or an empty body if no replica has that."""
    replica, bank = context.replica, request.identity.name
    if not (items := (await replica.member.gateway.read_range(_KEY_PREFIX + bank)).items):
        return Response([])
    directory, digest = _get_directory(context, bank), items[0].value.decode()
    content = await access_disk(context, read_directives, directory, digest)
    if content is None:
        with suppress(BlobNotFoundError):
            content = await replica.store.peers.fetch_file(
                f"{_PEER_PREFIX}{bank}/{digest}", 0, lambda copy: compute_digest(copy) == digest
            )
            with suppress(StorageError):
                await access_disk(context, write_directives, directory, digest, [content])
    return Response([content or b""])


@ROUTES.add_route("POST", DIRECTIVES_PATH, "bank")
async def post_directives(context: ApiContext, request: Request) -> Response:
    """Replace what the bank has stored, on a majority of the replicas."""
    replica, bank = context.replica, request.identity.name
    content = await request.read_body(MAX_DIRECTIVES_BYTES)
    digest = compute_digest(content)
    await asyncio.gather(
        access_disk(context, write_directives, _get_directory(context, bank), digest, [content]),
        replica.store.peers.send_files({f"{_PEER_PREFIX}{bank}/{digest}": [content]}, False),
    )
    await replica.member.gateway.transact(success=[Put(_KEY_PREFIX + bank, digest.encode())])
    return Response(status=204)


@ROUTES.add_route("GET", _PEER_PATH, "replica")
async def get_directives_file(context: ApiContext, request: Request) -> Response:
    bank, digest = request.path_parameters["bank"], request.path_parameters["name"]
    content = await access_disk(context, read_directives, _get_directory(context, bank), digest)
    return create_file_response(context, request, content)


@ROUTES.add_route("PUT", _PEER_PATH, "replica")
async def put_directives_file(context: ApiContext, request: Request) -> Response:
    write_file = partial(write_directives, _get_directory(context, request.path_parameters["bank"]))
    return await receive_file(context, request, write_file, MAX_DIRECTIVES_BYTES)


@ROUTES.add_route("GET", CERTIFICATE_PATH, "bank")
async def get_certificate(context: ApiContext, request: Request) -> Response:
    """Return the bank's renewed certificate, or else the one that it has presented."""
    gateway = context.replica.member.gateway
    return Response([await find_latest_certificate(gateway, request.identity)])


def _get_directory(context: ApiContext, bank: str) -> Path:
    return context.replica.config.data_directory / "directives" / bank
