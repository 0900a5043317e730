"""Downloading versions, and checking them against the chain that the bank has seen."""

import asyncio
import base64
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fedspectra.client.known_header import load_known_header, save_known_header
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import VerificationError
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.protocol.wire import (
    ADMISSION_HEADER,
    DUPLICATE_HEADER,
    KNOWN_VERSION_HEADER,
    MODEL_LENGTH_HEADER,
    SIGNATURE_HEADER,
    RejectedError,
    SignedHeader,
    VersionHeader,
    VersionNotice,
    decode_reply,
)
from fedspectra.transport import Response, Transport, Upload


@dataclass(frozen=True)
class KnownVersion:
    """The highest version that the bank has seen."""

    signed_header: SignedHeader
    header: VersionHeader
    header_digest: Digest

    @classmethod
    def from_signed_header(cls, signed_header: SignedHeader) -> "KnownVersion":
        """Parse `signed_header`, whose signature the caller has checked."""
        header = decode_reply(signed_header.header, VersionHeader)
        return cls(signed_header, header, compute_digest(signed_header.header.encode()))


@dataclass(frozen=True)
class Download:
    """A verified version."""

    known: KnownVersion
    model_version: ModelVersion
    round_starts_at: float
    """On the clock of `time.monotonic`."""
    needs_admission: bool
    """Whether the uploads of that round must wait for admission."""
    has_duplicate_client: bool


class VersionClient:
    """Requests that carry the bank's known version, and refuse anything older or off its chain."""

    def __init__(self, transport: Transport) -> None:
        self.known: KnownVersion | None = None
        self.headers: dict[str, str] = {}
        """Added to every request."""
        self.download_seconds = 0.0
        """Of the latest version that was not awaited in a long poll."""
        self._transport = transport
        self._state_directory: Path | None = None
        self._save_lock = asyncio.Lock()
        self._policies: dict[Digest, Policy] = {}

    async def open_state(self, state_directory: Path, base_header: SignedHeader | None) -> None:
        """Continue from the header in `state_directory`, and save each later one there.

        `base_header` is the base of the bank's saved update, which counts if it is later.
        """
        saved = await asyncio.to_thread(load_known_header, state_directory)
        versions = map(KnownVersion.from_signed_header, filter(None, (saved, base_header)))
        candidates = filter(None, (self.known, *versions))
        self.known = max(candidates, key=lambda each: each.header.version, default=None)
        self._state_directory = state_directory

    async def request(
        self,
        method: str,
        path: str,
        body: bytes = b"",
        timeout: float | None = None,
        upload: Upload | None = None,
    ) -> Response:
        """Send a request that only a replica on the known version's chain answers."""
        if (known := self.known) is None:
            return await self._transport.request(method, path, body, timeout, self.headers, upload)
        headers = self.headers | {
            KNOWN_VERSION_HEADER: f"{known.header.version} {known.header_digest}"
        }
        while True:
            try:
                return await self._transport.request(method, path, body, timeout, headers, upload)
            except RejectedError as error:
                if error.code != "unknown_version":
                    raise
            # The replica has lost a committed version. The proof stops it before it forks.
            await self._send_proof(known, timeout)

    async def download_version(
        self, version: int | None, timeout: float | None, *, needs_entry: bool = True
    ) -> Download:
        """Return `version`, or the latest version if it is None.

        The entry of an earlier version costs the replica a pass over that manifest.
        """
        path = f"/v1/versions/{'latest' if version is None else version}/bundle"
        path += "" if needs_entry else "?entry=none"
        while True:
            known, started_at = self.known, time.monotonic()
            response = await self.request("GET", path, timeout=timeout)
            self.download_seconds = time.monotonic() - started_at
            download = await self._verify_download(response, timeout)
            if version is not None or await self._advance_known_version(
                known, download.known, timeout
            ):
                break
        if version not in (None, download.known.header.version):
            raise VerificationError(
                f"requested version {version}, received {download.known.header.version}"
            )
        return download

    async def fetch_policy(self, header: VersionHeader, timeout: float | None) -> Policy:
        """Return the policy of the verified `header`."""
        if header.policy_digest not in self._policies:
            path = f"/v1/versions/{header.version}/policy"
            content = (await self.request("GET", path, timeout=timeout)).body
            _check_digest(content, header.policy_digest, f"the policy of version {header.version}")
            self._policies[header.policy_digest] = decode_reply(content, Policy)
        return self._policies[header.policy_digest]

    async def fetch_header(self, digest: Digest, timeout: float | None) -> VersionHeader | None:
        """Return the header with `digest`, or None if the replicas have lost it."""
        if (response := await self._fetch_if_present(f"/v1/blobs/{digest}", timeout)) is None:
            return None
        _check_digest(response.body, digest, "an earlier version's header")
        return decode_reply(response.body, VersionHeader)

    async def fetch_version_header(
        self, version: int, timeout: float | None
    ) -> VersionHeader | None:
        """Return the header of `version`, or None if the replicas do not have it."""
        path = f"/v1/versions/{version}/header"
        if (response := await self._fetch_if_present(path, timeout)) is None:
            return None
        signature = base64.b64decode(response.headers.get(SIGNATURE_HEADER, ""))
        header = self._verify_header(
            SignedHeader(header=response.body.decode(), signature=signature)
        ).header
        if header.version != version:
            raise VerificationError(f"requested version {version}, received {header.version}")
        return header

    async def download_after_round(self, round_number: int) -> Download:
        """Wait until `round_number` has committed, and return the latest version."""
        return await self._download_next(f"round={round_number}")

    async def download_after_version(self, version: int) -> Download:
        """Wait for a version above `version`, and return the latest one."""
        return await self._download_next(f"after={version}")

    async def download_before_deadline(self, version: int, deadline: float) -> Download | None:
        """Return the latest version once it is above `version`, or None at the monotonic time
        `deadline`. The replica ends the poll, because a cancelled request closes its connection."""
        known = self.known
        while (timeout_ms := int(1000 * (deadline - time.monotonic()))) > 0:
            path = f"/v1/versions/next/bundle?after={version}&timeout_ms={timeout_ms}"
            if (response := await self.request("GET", path)).status != 204:
                download = await self._verify_download(response, None)
                if await self._advance_known_version(known, download.known):
                    return download
        return None

    async def _download_next(self, query: str) -> Download:
        known, path = self.known, f"/v1/versions/next/bundle?{query}"
        while True:
            if (response := await self.request("GET", path)).status != 204:
                download = await self._verify_download(response, None)
                if await self._advance_known_version(known, download.known):
                    return download

    async def _send_proof(self, known: KnownVersion, timeout: float | None) -> None:
        proof = msgspec.json.encode(known.signed_header)
        await self._transport.request("POST", "/v1/proofs", proof, timeout)

    async def _fetch_if_present(self, path: str, timeout: float | None) -> Response | None:
        try:
            return await self.request("GET", path, timeout=timeout)
        except RejectedError as error:
            if error.code != "not_found":
                raise
            return None

    def _verify_header(self, signed: SignedHeader) -> KnownVersion:
        configuration = self._transport.configuration
        if not configuration.is_header_signed(signed.header.encode(), signed.signature):
            raise VerificationError("the version header's signature is invalid")
        return KnownVersion.from_signed_header(signed)

    async def _verify_download(self, response: Response, timeout: float | None) -> Download:
        model_length = int(response.headers[MODEL_LENGTH_HEADER])
        model = response.body[:model_length]
        notice = decode_reply(response.body[model_length:], VersionNotice)
        known = self._verify_header(notice.signed_header)
        header = known.header
        _check_digest(model, header.model_digest, f"the model of version {header.version}")
        model_version = ModelVersion(
            version=header.version,
            policy=await self.fetch_policy(header, timeout),
            parameters=decode_tensors(model),
            entry=notice.entry,
        )
        return Download(
            known,
            model_version,
            time.monotonic() + notice.start_delay,
            needs_admission=ADMISSION_HEADER in response.headers,
            has_duplicate_client=DUPLICATE_HEADER in response.headers,
        )

    async def _advance_known_version(
        self, known: KnownVersion | None, received: KnownVersion, timeout: float | None = None
    ) -> bool:
        """Check `received` against `known`, the known version when the request was sent.

        Return False if a restore has replaced the cluster of `received`, after sending the proof
        that stops it, within `timeout` seconds. Raise VerificationError for any other mismatch.
        """
        if known and (received.header.restore_version or 0) < (known.header.restore_version or 0):
            await self._send_proof(known, timeout)
            return False
        if known and not is_continuation(known, received):
            raise VerificationError(
                f"version {received.header.version} (header {received.header_digest}) does not "
                f"continue known version {known.header.version} (header {known.header_digest})"
            )
        async with self._save_lock:
            if self.known is None or received.header.version > self.known.header.version:
                if directory := self._state_directory:
                    await asyncio.to_thread(save_known_header, directory, received.signed_header)
                self.known = received
        return True


def is_continuation(known: KnownVersion, received: KnownVersion) -> bool:
    """Return whether `received` can be `known` or a descendant of it.

    Across several versions only the replica can compare the digests, which it does for every
    request that carries the known version.
    """
    distance = received.header.version - known.header.version
    if distance == 0:
        return received.header_digest == known.header_digest
    if distance == 1 and received.header.origin != "restore":
        return received.header.parent_header_digest == known.header_digest
    return distance > 0


def _check_digest(content: bytes, expected: Digest, description: str) -> None:
    if (digest := compute_digest(content)) != expected:
        raise VerificationError(f"{description} has digest {digest}, expected {expected}")
