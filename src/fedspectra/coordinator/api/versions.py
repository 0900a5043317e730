"""The endpoints that serve committed versions."""

import asyncio
import base64
import contextlib
import functools
import re
from collections.abc import Callable

import msgspec
from aiohttp import web

from fedspectra.coordinator.api.context import IDENTITY_KEY, NODE_KEY, require_role
from fedspectra.coordinator.node import Node
from fedspectra.coordinator.storage.disk import DIGEST_PATTERN
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.pki.signing import HeaderSigner, HeaderVerifier
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import ProtocolError, UnavailableError
from fedspectra.protocol.limits import LONG_POLL_TIMEOUT
from fedspectra.protocol.wire import (
    KNOWN_VERSION_HEADER,
    MODEL_LENGTH_HEADER,
    SIGNATURE_HEADER,
    RejectedError,
    SignedHeader,
    VersionHeader,
    decode_message,
)

ROUTES = web.RouteTableDef()

_SIGN_KEY: web.AppKey[Callable[[bytes], SignedHeader]] = web.AppKey("sign_header")
_VERSION_PATH = "/v1/versions/{version:[0-9]{1,18}|latest|next}"
_KNOWN_VERSION_PATTERN = re.compile(f"([0-9]{{1,18}}) ({DIGEST_PATTERN})")
_NUMBER_PATTERN = re.compile("-1|[0-9]{1,18}")
_JSON = "application/json"


class _BundleResponse(web.StreamResponse):
    """Sends the model without copying it, which `web.Response` would do for every download."""

    def __init__(self, model: bytes, notice: bytes) -> None:
        super().__init__(headers={MODEL_LENGTH_HEADER: str(len(model))})
        self.content_length = len(model) + len(notice)
        self._parts = [model, notice]

    async def write_eof(self, data: bytes = b"") -> None:
        while self._parts:
            await self.write(self._parts.pop(0))
        await super().write_eof(data)


def configure_application(application: web.Application) -> None:
    signer = HeaderSigner(application[NODE_KEY].config.kit_directory)

    def sign_header(content: bytes) -> SignedHeader:
        return SignedHeader(header=content.decode(), signature=signer.sign(content))

    sign_cached: Callable[[bytes], SignedHeader] = functools.lru_cache(maxsize=4)(sign_header)
    application[_SIGN_KEY] = sign_cached


@ROUTES.get(_VERSION_PATH + "/{part:header|manifest|model|policy}")
@require_role("bank", "operator", "replica")
async def get_version_part(request: web.Request) -> web.Response:
    node = request.app[NODE_KEY]
    if (version := await _resolve_version(request)) is None:
        return web.Response(status=204)
    match request.match_info["part"]:
        case "header":
            content = await node.chain.read_header_content(version)
            signature = base64.b64encode(request.app[_SIGN_KEY](content).signature).decode()
            return web.Response(
                body=content, content_type=_JSON, headers={SIGNATURE_HEADER: signature}
            )
        case "manifest":
            content = await node.read_blob((await node.read_header(version)).manifest_digest)
        case "policy":
            content = msgspec.json.encode(await node.chain.read_policy(version))
        case _:
            return web.Response(body=await node.chain.read_model(version))
    return web.Response(body=content, content_type=_JSON)


@ROUTES.get(_VERSION_PATH + "/bundle", allow_head=False)
@require_role("bank", "operator")
async def get_bundle(request: web.Request) -> web.StreamResponse:
    """Return all that a bank needs for a round: the model, followed by a `VersionNotice`."""
    node, client_id = request.app[NODE_KEY], request[IDENTITY_KEY].name
    if (version := await _resolve_version(request)) is None:
        return web.Response(status=204)
    chain = node.chain
    is_latest = version == chain.versions[-1]
    header_content, model = (
        await chain.read_header_content(version),
        await chain.read_model(version),
    )
    entry = (
        chain.entries.get(client_id) if is_latest else await chain.read_entry(version, client_id)
    )
    if entry is None and request.match_info["version"] == "next" and "round" in request.query:
        counting_version = chain.find_version_of_round(_get_number(request, "round"))
        entry = await chain.read_entry(counting_version, client_id)
    node.driver.clock.observe_state(node.state)
    # The fields of `VersionNotice`, with the entry as the bytes that the manifest has.
    notice = {
        "signed_header": request.app[_SIGN_KEY](header_content),
        "start_delay": max(-node.driver.clock.get_elapsed(), 0.0),
        "entry": msgspec.Raw(entry.content) if entry else None,
    }
    return _BundleResponse(model, msgspec.json.encode(notice))


@ROUTES.get(f"/v1/blobs/{{digest:{DIGEST_PATTERN}}}")
@require_role("bank", "operator", "replica")
async def get_blob(request: web.Request) -> web.Response:
    try:
        return web.Response(
            body=await request.app[NODE_KEY].read_blob(request.match_info["digest"])
        )
    except BlobNotFoundError as error:
        raise RejectedError("not_found", str(error)) from None


@ROUTES.post("/v1/proofs")
@require_role("bank", "operator")
async def post_proof(request: web.Request) -> web.Response:
    """Halt if the body proves that a version was committed which this cluster does not have."""
    node = request.app[NODE_KEY]
    signed = decode_message(await request.read(), SignedHeader)
    content = signed.header.encode()
    if not HeaderVerifier(node.config.kit_directory).is_valid(content, signed.signature):
        raise ProtocolError(
            "the version header is not signed by this consortium. Check that the state "
            "directory belongs to this start-up kit."
        )
    version = decode_message(content, VersionHeader).version
    if await _is_on_chain(node, version, compute_digest(content)):
        return web.Response(status=204)
    reason = (
        f"{request[IDENTITY_KEY].name} holds a signed header of version {version} that this "
        f"cluster lacks; its latest version is {node.chain.versions[-1]}. Committed data was "
        f"lost. Restore a backup with a version floor of at least {version}."
    )
    node.halt(reason)
    raise UnavailableError(reason)


async def check_known_version(request: web.Request) -> None:
    """Return once this replica has the version that the client says it has seen."""
    if (value := request.headers.get(KNOWN_VERSION_HEADER)) is None:
        return
    if not (match := _KNOWN_VERSION_PATTERN.fullmatch(value)):
        raise ProtocolError(f"{KNOWN_VERSION_HEADER} is {value!r}; use '<version> <header digest>'")
    if not await _is_on_chain(request.app[NODE_KEY], int(match[1]), match[2]):
        raise RejectedError(
            "unknown_version",
            f"this cluster has no version {match[1]} with header digest {match[2]}. "
            "Send its signed header to /v1/proofs.",
        )


async def _is_on_chain(node: Node, version: int, header_digest: Digest) -> bool:
    if version > node.chain.versions[-1]:
        await node.synchronize()
    if (digest := node.chain.find_header_digest(version)) is None:
        return version < node.chain.versions[-1]  # A restore has skipped it.
    return digest == header_digest


async def _resolve_version(request: web.Request) -> int | None:
    """Return the version that the path names, or None if a long poll has timed out."""
    node, name = request.app[NODE_KEY], request.match_info["version"]
    chain = node.chain
    await check_known_version(request)
    if name == "next":
        after, round_number = _get_number(request, "after"), _get_number(request, "round")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONG_POLL_TIMEOUT):
                await chain.advanced.wait_until(
                    lambda: chain.versions[-1] > after and chain.latest.header.round >= round_number
                )
                return chain.versions[-1]
        return None
    if name == "latest" or int(name) > chain.versions[-1]:
        await node.synchronize()
    return chain.versions[-1] if name == "latest" else int(name)


def _get_number(request: web.Request, name: str) -> int:
    if not _NUMBER_PATTERN.fullmatch(value := request.query.get(name, "-1")):
        raise ProtocolError(f"query parameter {name} is {value!r}; use a non-negative integer")
    return int(value)
