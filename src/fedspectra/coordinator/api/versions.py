"""The endpoints that serve committed versions."""

import asyncio
import base64
import contextlib
import functools
import logging
import re

import msgspec

from fedspectra.coordinator.api.context import ALL_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.http.messages import JSON_TYPE, Request, Response
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.restore.fence import SeenHeader
from fedspectra.coordinator.storage.disk import DIGEST_PATTERN
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.coordinator.upgrade import is_earlier_release
from fedspectra.pki.signing import HeaderVerifier
from fedspectra.protocol.errors import ProtocolError, StorageError, UnavailableError
from fedspectra.protocol.limits import LONG_POLL_TIMEOUT
from fedspectra.protocol.policy import encode_bank_policy
from fedspectra.protocol.wire import (
    ADMISSION_HEADER,
    CONFIRMATION_PATH,
    DUPLICATE_HEADER,
    KNOWN_VERSION_HEADER,
    MODEL_LENGTH_HEADER,
    RELEASE,
    SIGNATURE_HEADER,
    RejectedError,
    SignedHeader,
    VersionHeader,
    decode_message,
)

logger = logging.getLogger(__name__)

ROUTES = RouteTable()

_VERSION_PATH = "/v1/versions/(?P<version>[0-9]{1,18}|latest|next)"
_KNOWN_VERSION_PATTERN = re.compile(f"([0-9]{{1,18}}) ({DIGEST_PATTERN})")
_UPDATE_INCIDENT = b'"kind":"update"'
_NUMBER_PATTERN = re.compile("-1|[0-9]{1,18}")


@ROUTES.add_route("GET", _VERSION_PATH + "/(?P<part>header|manifest|model|policy)", *ALL_ROLES)
async def get_version_part(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    if (version := await _resolve_version(replica, request)) is None:
        return Response(status=204)
    await replica.checkpoints.wait_for_majority(min(version, replica.chain.versions[-1]))
    match request.path_parameters["part"]:
        case "header":
            content = await replica.chain.read_header_content(version)
            signature = base64.b64encode(context.sign_header(content).signature).decode()
            return Response([content], JSON_TYPE, headers={SIGNATURE_HEADER: signature})
        case "manifest":
            content = await replica.read_blob((await replica.read_header(version)).manifest_digest)
        case "policy":
            content = encode_bank_policy(await replica.chain.read_policy(version))
        case _:
            return Response([await replica.chain.read_model(version)])
    return Response([content], JSON_TYPE)


@ROUTES.add_route("GET", _VERSION_PATH + "/bundle", "bank", "operator")
async def get_bundle(context: ApiContext, request: Request) -> Response:
    """Return all that a bank needs for a round: the model, followed by a `VersionNotice`."""
    replica, client_id = context.replica, request.identity.name
    if request.identity.role == "bank":
        replica.certificates.observe_bank(request.identity, request.release)
    if (version := await _resolve_version(replica, request)) is None:
        return Response(status=204)
    chain, load = replica.chain, replica.load
    if is_earlier_release(request.release) and await chain.has_changed_model():
        # That client would delete its stored examples. It retries, and keeps its scores meanwhile.
        raise UnavailableError(f"the consortium's model has changed. Install release {RELEASE}")
    is_numbered = request.path_parameters["version"].isdecimal()
    if request.identity.role == "bank" and (not is_numbered or version == chain.versions[-1]):
        await chain.wait_for_entry(client_id)  # The download has no slot during this wait.
    needs_admission = load.needs_admission()
    if needs_admission and request.release and request.identity.role == "bank":
        await load.downloads.start_transfer(client_id, len(chain.latest.model))
    else:  # No confirmation will end the transfer.
        duration = load.estimate_round_trip() if needs_admission else 0.0
        await load.downloads.start_transfer(client_id, len(chain.latest.model), duration)
    if not is_numbered:
        version = chain.versions[-1]
    is_latest, entry = version == chain.versions[-1], chain.entries.get(client_id)
    if is_latest and not entry and chain.unread_version_count and request.identity.role == "bank":
        raise UnavailableError(f"{replica.config.name} is loading the entry of {client_id}")
    header_content = await chain.read_header_content(version)
    model = chain.latest.model if is_latest else None
    await replica.checkpoints.wait_for_majority(version)
    if not is_latest:
        entry = None
    if not is_latest and request.query.get("entry") != "none":
        with contextlib.suppress(BlobNotFoundError):  # The model is usable without its manifest.
            entry = await chain.read_entry(version, client_id)
    if entry is None and request.path_parameters["version"] == "next" and "round" in request.query:
        counting_version = chain.find_version_of_round(get_number(request, "round"))
        with contextlib.suppress(BlobNotFoundError):  # The bank would otherwise wait forever.
            entry = await chain.read_entry(counting_version, client_id)
    if is_earlier_release(request.release) and entry and _UPDATE_INCIDENT in entry.content:
        raise RejectedError(
            "forbidden",
            f"{client_id} has had an `update` incident, which release {request.release} cannot "
            f"read. Install release {RELEASE}",
        )
    model = model or await chain.read_model(version)  # Last, so that no waiting request has a copy.
    replica.driver.clock.observe_state(replica.state)
    # The fields of `VersionNotice`, with the entry as the bytes that the manifest has.
    notice = {
        "signed_header": context.sign_header(header_content),
        "start_delay": max(-replica.driver.clock.get_elapsed(), 0.0),
        "entry": msgspec.Raw(entry.content) if entry else None,
    }
    headers = {MODEL_LENGTH_HEADER: str(len(model))}
    if needs_admission:
        headers[ADMISSION_HEADER] = "required"
    if client_id in replica.find_duplicate_clients():
        headers[DUPLICATE_HEADER] = "true"
    return Response([model, msgspec.json.encode(notice)], headers=headers)


@ROUTES.add_route("GET", CONFIRMATION_PATH, "bank")
async def confirm_download(context: ApiContext, request: Request) -> Response:
    """Note that the bank has received its bundle, so that the next download may start."""
    context.replica.load.downloads.finish_transfer(request.identity.name)
    return Response(status=204)


@ROUTES.add_route("GET", f"/v1/blobs/(?P<digest>{DIGEST_PATTERN})", *ALL_ROLES)
async def get_blob(context: ApiContext, request: Request) -> Response:
    replica, digest = context.replica, request.path_parameters["digest"]
    version = replica.chain.versions[-1]
    if (content := await _find_blob(replica, digest)) is None:
        await replica.synchronize()  # Only a version that the chain has names its policy.
        if replica.chain.versions[-1] == version or not (
            content := await _find_blob(replica, digest)
        ):
            raise RejectedError("not_found", f"blobs/{digest}: no replica has an intact copy")
    return Response([content])


async def _find_blob(replica: Replica, digest: str) -> bytes | None:
    with contextlib.suppress(StorageError, UnavailableError):  # A blob may still be readable.
        if content := await replica.chain.find_bank_policy(digest):
            return content
    with contextlib.suppress(BlobNotFoundError):
        return await replica.read_blob(digest)
    return None


@ROUTES.add_route("POST", "/v1/proofs", "bank", "operator")
async def post_proof(context: ApiContext, request: Request) -> Response:
    """Stop the commits if the body proves a committed version that this cluster lacks."""
    replica = context.replica
    signed = decode_message(await request.read_body(), SignedHeader)
    content = signed.header.encode()
    verifier = HeaderVerifier(replica.config.kit_directory, replica.keys.verification_key)
    if not verifier.is_valid(content, signed.signature):
        message = (
            "the version header is not signed by this consortium. Check that the state "
            "directory belongs to this start-up kit."
        )
        if report := await _report_possible_loss(replica, request, content):
            message = f"{report} Otherwise, {message}"
        elif replica.keys.verification_key and not replica.chain.find_header_digest(
            SeenHeader.from_content(content).version
        ):
            return Response(status=204)  # A skipped number proves nothing, whichever key signed it.
        raise ProtocolError(message)
    version = decode_message(content, VersionHeader).version
    if not await replica.losses.is_lost(SeenHeader.from_content(content)):
        return Response(status=204)
    logger.error(
        "%s holds a signed header of the missing version %d", request.identity.name, version
    )
    await replica.losses.record_proof(content)
    raise UnavailableError(replica.describe_unreadiness())


async def _report_possible_loss(replica: Replica, request: Request, header: bytes) -> str | None:
    """Log and return the loss that `header` shows if a replaced key has signed it.

    That key may have leaked, so its signature must halt no replica.
    """
    if replica.keys.verification_key is None:
        return None
    version = decode_message(header, VersionHeader).version
    if not await replica.losses.is_lost(SeenHeader.from_content(header)):
        return None
    report = (
        f"{request.identity.name} holds a header of version {version} that this cluster lacks. "
        "If a replaced signing key has signed it, committed data was lost: restore a backup with "
        f"a version floor of at least {version}."
    )
    logger.error("%s", report)
    return report


async def check_known_version(replica: Replica, request: Request) -> None:
    """Return once this replica has the version that the client says it has seen."""
    if (value := request.headers.get(KNOWN_VERSION_HEADER)) is None:
        return
    if await replica.losses.is_lost(seen := _parse_known_version(value)):
        raise RejectedError(
            "unknown_version",
            f"this cluster has no version {seen.version} with header digest {seen.digest}. "
            "Send its signed header to /v1/proofs.",
        )


@functools.lru_cache(maxsize=2)
def _parse_known_version(value: str) -> SeenHeader:
    if not (match := _KNOWN_VERSION_PATTERN.fullmatch(value)):
        raise ProtocolError(f"{KNOWN_VERSION_HEADER} is {value!r}; use '<version> <header digest>'")
    return SeenHeader.from_digest(int(match[1]), match[2])


async def _resolve_version(replica: Replica, request: Request) -> int | None:
    """Return the version that the path names, or None if a long poll has timed out."""
    chain, name = replica.chain, request.path_parameters["version"]
    await check_known_version(replica, request)
    if name == "next":
        after, round_number = get_number(request, "after"), get_number(request, "round")
        timeout = get_number(request, "timeout_ms") / 1000
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(
                timeout if 0 <= timeout < LONG_POLL_TIMEOUT else LONG_POLL_TIMEOUT
            ):
                await replica.version_announced.wait_until(
                    lambda: chain.versions[-1] > after and chain.latest.header.round >= round_number
                )
                return chain.versions[-1]
        return None
    if name == "latest" or int(name) > chain.versions[-1]:
        await replica.synchronize()
    return chain.versions[-1] if name == "latest" else int(name)


def get_number(request: Request, name: str) -> int:
    """Return the integer query parameter `name`, or -1 if it is absent."""
    if not _NUMBER_PATTERN.fullmatch(value := request.query.get(name, "-1")):
        raise ProtocolError(f"query parameter {name} is {value!r}; use a non-negative integer")
    return int(value)
