"""Assembling the blobs of a new version."""

import time
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from fedspectra.coordinator.rounds.records import Head, Seal
from fedspectra.detection.digest import PARAMETERS_DIGEST
from fedspectra.protocol.base import ClientId, Digest, Message, compute_digest
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.manifest import (
    WEIGHTING_RULES,
    Contributor,
    Manifest,
    VersionOrigin,
    summarize_validation,
)
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.model_change import Initialization
from fedspectra.protocol.policy import Policy, encode_bank_policy
from fedspectra.protocol.wire import Bridges, VersionHeader


class EncodedContributors(Message, frozen=True, kw_only=True):
    """A manifest's `contributors` as JSON, and what the header says about them."""

    content: bytes
    client_ids: frozenset[ClientId]
    flagged_count: int
    validation: ValidationMetrics
    ready_proposals: dict[ClientId, int]


def encode_contributors(contributors: Sequence[Contributor]) -> EncodedContributors:
    """Return the encoding of `contributors`, which is nearly all of a manifest."""
    return EncodedContributors(
        content=msgspec.json.encode(contributors),
        client_ids=frozenset(contributor.client_id for contributor in contributors),
        flagged_count=sum(contributor.flagged for contributor in contributors),
        validation=summarize_validation(contributors),
        ready_proposals={
            each.client_id: each.ready_proposal for each in contributors if each.ready_proposal
        },
    )


_NO_CONTRIBUTORS = encode_contributors(())


@dataclass(frozen=True, kw_only=True)
class VersionContent:
    """Everything in a version that does not follow from its parent's header."""

    version: int
    round: int
    origin: VersionOrigin
    begins_cluster: bool = False
    """Whether this is the first version of a restored cluster."""
    new_bridges: Bridges | None = None
    policy: Policy
    model: bytes
    detector_state: bytes
    optimizer_state: bytes | None = None
    initialization: Initialization | msgspec.UnsetType = msgspec.UNSET
    lineage: Lineage | msgspec.UnsetType = msgspec.UNSET
    seal: Seal
    contributors: EncodedContributors = _NO_CONTRIBUTORS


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

    account_counts = content.seal.account_counts
    absent_clients = account_counts.keys() - content.contributors.client_ids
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
        enrolled_account_count=sum(account_counts.values()),
        absent_account_counts=tuple(sorted(account_counts[key] for key in absent_clients)),
        policy=content.policy,
        weighting_rules=WEIGHTING_RULES,
        parameters_digest=PARAMETERS_DIGEST,
        accepted_baselines=content.seal.accepted_baselines,
        revoked_clients=content.seal.revoked_clients,
        suspended_clients=content.seal.suspended_clients or msgspec.UNSET,
        initialization=content.initialization,
        lineage=content.lineage,
        contributors=msgspec.Raw(content.contributors.content),  # type: ignore[arg-type]
    )
    restore_version = parent.header.restore_version if parent else msgspec.UNSET
    bridges = (parent.header.bridges if parent else None) or {}
    header = VersionHeader(
        version=manifest.version,
        round=manifest.round,
        origin=manifest.origin,
        parent_header_digest=parent.header_digest if parent else None,
        manifest_digest=add_blob(msgspec.json.encode(manifest)),
        model_digest=manifest.model_digest,
        detector_state_digest=manifest.detector_state_digest,
        optimizer_state_digest=manifest.optimizer_state_digest,
        policy_digest=compute_digest(encode_bank_policy(manifest.policy)),
        committed_at=manifest.committed_at,
        contributor_count=len(content.contributors.client_ids),
        flagged_count=content.contributors.flagged_count,
        validation=content.contributors.validation,
        restore_version=content.version if content.begins_cluster else restore_version,
        bridges=bridges | (content.new_bridges or {}) or msgspec.UNSET,
        lineage=manifest.lineage,
    )
    return Publication(header, add_blob(msgspec.json.encode(header)), blobs)
