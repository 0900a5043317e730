"""Verifies the versions that one replica serves."""

import itertools
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from fedspectra.operator.client import OperatorClient
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import InputError, UnavailableError, VerificationError
from fedspectra.protocol.packs import PackDirectory
from fedspectra.protocol.wire import RejectedError, VersionHeader, decode_message
from fedspectra.weighting.verification import ChainVerifier

_REQUEST_TIMEOUT = 15.0


async def verify_replica(url: str, kit_directory: Path, first_version: int = 0) -> ChainVerifier:
    """Verify every version of the replica at `url` from `first_version` to its head."""
    async with OperatorClient(kit_directory, _REQUEST_TIMEOUT, url.rstrip("/")) as operator:
        headers, pack_names = (
            await _read_headers(operator, first_version),
            await operator.list_packs(),
        )
        bridges = next(reversed(headers.values())).bridges or ()
        with ChainVerifier() as verifier:
            async for header, (content, model, state) in _iter_blobs(operator, headers, pack_names):
                if header.parent_header_digest in bridges:
                    verifier.skip_lost_versions(header.version)
                digest = header.manifest_digest
                verifier.verify_content(header.version, content, digest, model, state)
    return verifier


async def _iter_blobs(
    operator: OperatorClient, headers: dict[Digest, VersionHeader], pack_names: set[Digest]
) -> AsyncIterator[tuple[VersionHeader, list[bytes]]]:
    """Yield each of `headers` with its manifest, model and detector state, preferably packed."""
    digests = [*headers]
    stops = {index for index, digest in enumerate(digests, 1) if digest in pack_names}
    for start, stop in itertools.pairwise(sorted({0, *stops, len(digests)})):
        with tempfile.TemporaryDirectory() as directory:
            if stop in stops and (pack := await operator.get_pack(name := digests[stop - 1])):
                Path(directory, name).write_bytes(pack)
            packs = PackDirectory(Path(directory))
            for header in map(headers.__getitem__, digests[start:stop]):
                names = header.manifest_digest, header.model_digest, header.detector_state_digest
                yield (
                    header,
                    [
                        packs.read_blob(each) or await _read_blob(operator, each, header.version)
                        for each in names
                    ],
                )


async def _read_headers(
    operator: OperatorClient, first_version: int
) -> dict[Digest, VersionHeader]:
    """Follow the digests back from the signed head, whose signature thus covers every header."""
    content = (await operator.get_signed_header()).header.encode()
    head = child = decode_message(content, VersionHeader)
    if first_version > head.version:
        raise InputError(f"--from-version is {first_version}; the last version is {head.version}.")
    headers, fetched = {compute_digest(content): head}, dict[Digest, bytes]()
    while child.version > first_version:
        if child.parent_header_digest is None:
            raise VerificationError(f"version {child.version}: the header names no parent")
        if (digest := head.resolve_ancestor(child.parent_header_digest)) is None:
            break
        if digest not in fetched:
            fetched = await operator.get_ancestors(digest)
        content = fetched.get(digest) or await _read_blob(operator, digest, child.version - 1)
        headers[digest] = child = decode_message(content, VersionHeader)
    return dict(reversed(headers.items()))


async def _read_blob(operator: OperatorClient, digest: str, version: int) -> bytes:
    try:
        return await operator.get_blob(digest)
    except (RejectedError, UnavailableError, VerificationError) as error:
        raise VerificationError(f"version {version}: cannot read blob {digest}: {error}") from error
