"""Verifies the output directory of a simulation."""

from pathlib import Path

import polars as pl

from fedspectra.operator.run_layout import RunLayout, read_run_table
from fedspectra.pki.signing import HeaderVerifier
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import InputError, ProtocolError, VerificationError
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.wire import SignedHeader, VersionHeader, decode_message
from fedspectra.weighting.verification import ChainVerifier, decode_manifest

_DECISION_COLUMNS = ("bank_id", "suspicion", "flagged", "diagnosis", "trust", "weight")


def verify_run(directory: Path, first_version: int = 0) -> ChainVerifier:
    """Verify every version in `directory` from `first_version`, or raise `VerificationError`."""
    layout = RunLayout(directory)
    versions = layout.list_versions()
    if not versions and not layout.head_path.exists():
        raise InputError(f"{directory}: no versions found. Pass the --output of a simulation.")
    head = _read_head(layout)
    last_version = max([head.version, *versions])
    if first_version > last_version:
        raise InputError(f"--from-version is {first_version}; the last version is {last_version}.")
    # An interrupted run has versions but no decisions table.
    has_decisions = layout.decisions_path.exists()
    # The head is written last, so an interruption can leave one version after it.
    if last_version > head.version + (not has_decisions):
        raise VerificationError(
            f"version {last_version}: the signed header in {layout.head_path} covers only the "
            f"versions up to {head.version}"
        )
    decisions = _read_decisions(layout.decisions_path) if has_decisions else {}
    verifier = ChainVerifier()
    for version in range(first_version, last_version + 1):
        content = _read_file(layout.get_manifest_path(version), version)
        manifest, digest = decode_manifest(version, content), compute_digest(content)
        model = _read_file(layout.get_model_path(version), version)
        state = _read_file(layout.get_state_path(manifest.detector_state_digest), version)
        verifier.verify_version(manifest, digest, model, state)
        if version == head.version and digest != head.manifest_digest:
            raise VerificationError(
                f"version {version}: the manifest has the digest {digest}, "
                f"but {layout.head_path} has {head.manifest_digest}"
            )
        if has_decisions and decisions.pop(version, []) != _list_decisions(manifest):
            raise VerificationError(
                f"version {version}: {layout.decisions_path} differs from the manifest"
            )
    if max(decisions, default=0) > last_version:
        raise VerificationError(
            f"version {max(decisions)}: it is in {layout.decisions_path} but has no manifest"
        )
    return verifier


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


def _read_decisions(path: Path) -> dict[int, list[tuple[object, ...]]]:
    try:
        table = read_run_table(path).select("version", *_DECISION_COLUMNS).sort("bank_id")
    except pl.exceptions.ColumnNotFoundError as error:
        raise VerificationError(f"{path}: {error}") from error
    return {version: rows.drop("version").rows() for (version,), rows in table.group_by("version")}


def _list_decisions(manifest: Manifest) -> list[tuple[object, ...]]:
    return [
        (
            each.client_id,
            each.suspicion,
            each.flagged,
            each.diagnosis.kind if each.diagnosis else None,
            each.trust,
            each.weight,
        )
        for each in sorted(manifest.contributors, key=lambda each: each.client_id)
    ]
