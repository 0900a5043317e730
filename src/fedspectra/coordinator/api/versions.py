"""The endpoints that serve committed versions."""

import asyncio
import base64
import contextlib
import functools
import re
from collections.abc import Callable

import msgspec
from aiohttp import web

from fedspectra.coordinator.api.context import IDENTITY_KEY, REPLICA_KEY, require_role
from fedspectra.coordinator.replica import Replica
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
    signer = HeaderSigner(application[REPLICA_KEY].config.kit_directory)

    def sign_header(content: bytes) -> SignedHeader:
        return SignedHeader(header=content.decode(), signature=signer.sign(content))

    sign_cached: Callable[[bytes], SignedHeader] = functools.lru_cache(maxsize=4)(sign_header)
    application[_SIGN_KEY] = sign_cached


@ROUTES.get(_VERSION_PATH + "/{part:header|manifest|model|policy}")
@require_role("bank", "operator", "replica")
async def get_version_part(request: web.Request) -> web.Response:
    replica = request.app[REPLICA_KEY]
    if (version := await _resolve_version(request)) is None:
        return web.Response(status=204)
    match request.match_info["part"]:
        case "header":
            content = await replica.chain.read_header_content(version)
            signature = base64.b64encode(request.app[_SIGN_KEY](content).signature).decode()
            return web.Response(
                body=content, content_type=_JSON, headers={SIGNATURE_HEADER: signature}
            )
        case "manifest":
            content = await replica.read_blob((await replica.read_header(version)).manifest_digest)
        case "policy":
            content = msgspec.json.encode(await replica.chain.read_policy(version))
        case _:
            return web.Response(body=await replica.chain.read_model(version))
    return web.Response(body=content, content_type=_JSON)


@ROUTES.get(_VERSION_PATH + "/bundle", allow_head=False)
@require_role("bank", "operator")
async def get_bundle(request: web.Request) -> web.StreamResponse:
    """Return all that a bank needs for a round: the model, followed by a `VersionNotice`."""
    replica, client_id = request.app[REPLICA_KEY], request[IDENTITY_KEY].name
    if (version := await _resolve_version(request)) is None:
        return web.Response(status=204)
    chain = replica.chain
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
    replica.driver.clock.observe_state(replica.state)
    # The fields of `VersionNotice`, with the entry as the bytes that the manifest has.
    notice = {
        "signed_header": request.app[_SIGN_KEY](header_content),
        "start_delay": max(-replica.driver.clock.get_elapsed(), 0.0),
        "entry": msgspec.Raw(entry.content) if entry else None,
    }
    return _BundleResponse(model, msgspec.json.encode(notice))


@ROUTES.get(f"/v1/blobs/{{digest:{DIGEST_PATTERN}}}")
@require_role("bank", "operator", "replica")
async def get_blob(request: web.Request) -> web.Response:
    try:
        return web.Response(
            body=await request.app[REPLICA_KEY].read_blob(request.match_info["digest"])
        )
    except BlobNotFoundError as error:
        raise RejectedError("not_found", str(error)) from None


@ROUTES.post("/v1/proofs")
@require_role("bank", "operator")
async def post_proof(request: web.Request) -> web.Response:
    """Halt if the body proves that a version was committed which this cluster does not have."""
    replica = request.app[REPLICA_KEY]
    signed = decode_message(await request.read(), SignedHeader)
    content = signed.header.encode()
    if not HeaderVerifier(replica.config.kit_directory).is_valid(content, signed.signature):
        raise ProtocolError(
            "the version header is not signed by this consortium. Check that the state "
            "directory belongs to this start-up kit."
        )
    version = decode_message(content, VersionHeader).version
    if await _is_on_chain(replica, version, compute_digest(content)):
        return web.Response(status=204)
    reason = (
        f"{request[IDENTITY_KEY].name} holds a signed header of version {version} that this "
        f"cluster lacks; its latest version is {replica.chain.versions[-1]}. Committed data was "
        f"lost. Restore a backup with a version floor of at least {version}."
    )
    replica.halt(reason)
    raise UnavailableError(reason)


async def check_known_version(request: web.Request) -> None:
    """Return once this replica has the version that the client says it has seen."""
    if (value := request.headers.get(KNOWN_VERSION_HEADER)) is None:
        return
    if not (match := _KNOWN_VERSION_PATTERN.fullmatch(value)):
        raise ProtocolError(f"{KNOWN_VERSION_HEADER} is {value!r}; use '<version> <header digest>'")
    if not await _is_on_chain(request.app[REPLICA_KEY], int(match[1]), match[2]):
        raise RejectedError(
            "unknown_version",
            f"this cluster has no version {match[1]} with header digest {match[2]}. "
            "Send its signed header to /v1/proofs.",
        )


async def _is_on_chain(replica: Replica, version: int, header_digest: Digest) -> bool:
    if version > replica.chain.versions[-1]:
        await replica.synchronize()
    if (digest := replica.chain.find_header_digest(version)) is None:
        return version < replica.chain.versions[-1]  # A restore has skipped it.
    return digest == header_digest


async def _resolve_version(request: web.Request) -> int | None:
    """Return the version that the path names, or None if a long poll has timed out."""
    replica, name = request.app[REPLICA_KEY], request.match_info["version"]
    chain = replica.chain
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
        await replica.synchronize()
    return chain.versions[-1] if name == "latest" else int(name)


def _get_number(request: web.Request, name: str) -> int:
    if not _NUMBER_PATTERN.fullmatch(value := request.query.get(name, "-1")):
        raise ProtocolError(f"query parameter {name} is {value!r}; use a non-negative integer")
    return int(value)
