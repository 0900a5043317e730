"""Assembling the blobs of a new version."""

import time
from dataclasses import dataclass

import msgspec

from fedspectra.coordinator.rounds.records import Head, Seal
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.manifest import Contributor, Manifest, VersionOrigin, summarize_validation
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.wire import VersionHeader


@dataclass(frozen=True, kw_only=True)
class VersionContent:
    """Everything in a version that does not follow from its parent's header."""

    version: int
    round: int
    origin: VersionOrigin
    policy: Policy
    model: bytes
    detector_state: bytes
    optimizer_state: bytes | None = None
    seal: Seal
    contributors: tuple[Contributor, ...] = ()


@dataclass(frozen=True)
class Publication:
    """A version that can be committed once `blobs` are durable on a majority."""

    header: VersionHeader
    header_digest: Digest
    blobs: dict[Digest, bytes]


def create_publication(content: VersionContent, parent: Head | None) -> Publication:
    """Return the manifest, header and other blobs of `content`, chained to `parent`."""
    blobs: dict[Digest, bytes] = {}

    def add_blob(blob: bytes) -> Digest:
        blobs[digest := compute_digest(blob)] = blob
        return digest

    manifest = Manifest(
        version=content.version,
        round=content.round,
        origin=content.origin,
        parent_digest=parent.header.manifest_digest if parent else None,
        model_digest=add_blob(content.model),
        detector_state_digest=add_blob(content.detector_state),
        optimizer_state_digest=add_blob(content.optimizer_state)
        if content.optimizer_state
        else None,
        committed_at=time.time(),
        enrolled_account_count=sum(content.seal.account_counts.values()),
        policy=content.policy,
        accepted_baselines=content.seal.accepted_baselines,
        revoked_clients=content.seal.revoked_clients,
        contributors=content.contributors,
    )
    header = VersionHeader(
        version=manifest.version,
        round=manifest.round,
        origin=manifest.origin,
        parent_header_digest=parent.header_digest if parent else None,
        manifest_digest=add_blob(msgspec.json.encode(manifest)),
        model_digest=manifest.model_digest,
        detector_state_digest=manifest.detector_state_digest,
        optimizer_state_digest=manifest.optimizer_state_digest,
        policy_digest=compute_digest(msgspec.json.encode(manifest.policy)),
        committed_at=manifest.committed_at,
        contributor_count=len(manifest.contributors),
        flagged_count=sum(contributor.flagged for contributor in manifest.contributors),
        validation=summarize_validation(manifest.contributors),
    )
    return Publication(header, add_blob(msgspec.json.encode(header)), blobs)
