"""Verifies the output directory of a simulation."""

from collections.abc import Iterator
from pathlib import Path

from fedspectra.operator.run_decisions import DecisionsVerifier
from fedspectra.operator.run_layout import RunLayout
from fedspectra.pki.signing import HeaderVerifier
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import InputError, ProtocolError, VerificationError
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.wire import SignedHeader, VersionHeader, decode_message
from fedspectra.weighting.verification import ChainVerifier, decode_manifest


def verify_run(directory: Path, first_version: int = 0) -> ChainVerifier:
    """Verify every version in `directory` from `first_version`, or raise `VerificationError`."""
    layout = RunLayout(directory)
    if not layout.list_versions() and not layout.head_path.exists():
        raise InputError(f"{directory}: no versions found. Pass the --output of a simulation.")
    head = read_signed_head(layout)
    if first_version > head.version:
        raise InputError(f"--from-version is {first_version}; the last version is {head.version}.")
    # An interrupted run has versions but no decisions table.
    path = layout.decisions_path
    decisions = DecisionsVerifier(path, head.version) if path.exists() else None
    verifier, state_paths = ChainVerifier(), set()
    for version in range(first_version, head.version + 1):
        content = _read_file(layout.get_manifest_path(version), version)
        manifest, digest = decode_manifest(version, content), compute_digest(content)
        model = _read_file(layout.get_model_path(version), version)
        state_paths.add(state_path := layout.get_state_path(manifest.detector_state_digest))
        verifier.verify_version(manifest, digest, model, _read_file(state_path, version))
        if version == head.version:
            _check_manifest_digest(version, digest, head.manifest_digest, layout.head_path)
        if decisions:
            decisions.verify_version(manifest)
    if first_version == 0:
        _refuse_other_files(state_paths)
    return verifier


def iter_signed_manifests(layout: RunLayout, head: VersionHeader) -> Iterator[Manifest]:
    """Yield the manifests from `head` back to version 0, each checked by its child's digest."""
    expected: Digest | None = head.manifest_digest
    child_path = layout.head_path
    for version in range(head.version, -1, -1):
        content = _read_file(path := layout.get_manifest_path(version), version)
        _check_manifest_digest(version, compute_digest(content), expected, child_path)
        yield (manifest := decode_manifest(version, content))
        expected, child_path = manifest.parent_digest, path


def read_signed_head(layout: RunLayout) -> VersionHeader:
    """Return the signed header of the last version. A file of another version is an error."""
    head = _read_head(layout)
    if (last_version := max(layout.list_versions(), default=0)) > head.version:
        raise VerificationError(
            f"version {last_version}: the signed header in {layout.head_path} covers only the "
            f"versions up to {head.version}. If the simulation was killed, delete the manifest, "
            "model and detector state of the later version."
        )
    versions = range(head.version + 1)
    _refuse_other_files(
        {*map(layout.get_manifest_path, versions), *map(layout.get_model_path, versions)}
    )
    return head


def _refuse_other_files(paths: set[Path]) -> None:
    """Raise `VerificationError` if a directory with one of `paths` has another visible file."""
    for directory in {path.parent for path in paths}:
        if other_paths := set(directory.glob("[!.]*")) - paths:
            raise VerificationError(f"{min(other_paths)} belongs to no signed version")


def _check_manifest_digest(
    version: int, digest: Digest, expected: Digest | None, child_path: Path
) -> None:
    if digest != expected:
        raise VerificationError(
            f"version {version}: the manifest has the digest {digest}, "
            f"but {child_path} has {expected}"
        )


def _read_head(layout: RunLayout) -> VersionHeader:
    path, key_path = layout.head_path, layout.verification_key_path
    try:
        signed = decode_message(path.read_bytes(), SignedHeader)
        head = decode_message(signed.header, VersionHeader)
    except (FileNotFoundError, ProtocolError) as error:
        raise VerificationError(f"{path}: the head version is unknown: {error}") from error
    try:
        verifier = HeaderVerifier(layout.directory)
    except (FileNotFoundError, ValueError) as error:
        raise VerificationError(f"{key_path}: cannot read the key: {error}") from error
    if not verifier.is_valid(signed.header.encode(), signed.signature):
        raise VerificationError(
            f"version {head.version}: the signature in {path} does not match {key_path}"
        )
    return head


def _read_file(path: Path, version: int) -> bytes:
    if not path.is_file():
        raise VerificationError(f"version {version}: {path} is missing")
    return path.read_bytes()
