"""The hash-chained record of one model version."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.evidence import Cursor, Evidence, FeedStatus
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.model import Direction, ValidationMetrics
from fedspectra.protocol.model_change import Initialization
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import CounterpartyCounts, Diagnosis, Signature, TableName

MANIFEST_FORMAT_VERSION = 3
WEIGHTING_RULES = 5
"""Raise this whenever the same scores would give other decisions, weights or detector state."""

VersionOrigin = Literal["initial", "training", "rollback", "restore", "model_change"]
"""Only a `training` version has contributors. Only a `restore` version skips numbers. A change of
the policy is a `rollback` to the parent's model. A `model_change` applies the parent's proposal.
"""


class Contribution(Message, frozen=True, kw_only=True, omit_defaults=True):
    """An accepted update without its payload: the input of the weighting."""

    client_id: ClientId
    update_id: str
    update_digest: Digest
    base_version: int
    graph_version: str
    account_count: int
    snapshot: int
    snapshot_id: str
    scores: Signature
    repaired_scores: Signature | None
    update_norm: float
    validation: ValidationMetrics
    evidence: dict[str, Evidence] = {}
    feed: FeedStatus | None = None
    release: str | None = None
    ready_proposal: int | None = None
    holds_version: bool = False
    set_aside_tables: tuple[TableName, ...] = ()
    has_faulty_columns: bool = False
    direction: Direction | None = None
    needs_history: bool = False
    needs_days: bool = False
    """Both are only in the versions of earlier releases."""
    counterparty_counts: CounterpartyCounts | None = None


class Contributor(Contribution, frozen=True, kw_only=True):
    """A contribution and the weighting's decision about it."""

    suspicion: float
    flagged: bool
    diagnosis: Diagnosis | None
    trust: float
    staleness_discount: float
    clip_factor: float
    weight: float
    cursors: dict[str, Cursor] = {}
    """By source: the end of the evidence that has been counted, including this contribution's."""
    incidents: tuple[Incident, ...] = ()
    """The bank's recent incidents, oldest first. Only the last one can be open."""


class Manifest(Message, frozen=True, kw_only=True):
    """One model version. With its parent, it determines every flag and weight."""

    format_version: int = MANIFEST_FORMAT_VERSION
    version: int
    round: int
    """The latest committed round. It equals `version` until the first rollback."""
    origin: VersionOrigin = "training"
    parent_digest: Digest | None
    model_digest: Digest
    detector_state_digest: Digest
    optimizer_state_digest: Digest | None
    committed_at: float
    """Unix time at the aggregating replica. Informational: no decision depends on it."""
    enrolled_account_count: int
    absent_account_counts: tuple[int, ...] = ()
    """The sizes of the enrolled banks that did not contribute, in increasing order."""
    policy: Policy
    weighting_rules: int = 1
    """The `WEIGHTING_RULES` of the release that committed the version."""
    parameters_digest: Digest | None = None
    """The digest of the tuned numbers of the detector. None under rules 1 to 3."""
    accepted_baselines: tuple[ClientId, ...] = ()
    """Banks whose current signature an operator accepted as their new baseline."""
    revoked_clients: tuple[ClientId, ...] = ()
    """Banks revoked since the parent version; the detector state sets them aside."""
    suspended_clients: tuple[ClientId, ...] | msgspec.UnsetType = msgspec.UNSET
    """Banks that an operator has left out of `enrolled_account_count`, if there are any."""
    initialization: Initialization | msgspec.UnsetType = msgspec.UNSET
    """Of the model that this version is the first to propose."""
    lineage: Lineage | msgspec.UnsetType = msgspec.UNSET
    """That of the header."""
    contributors: tuple[Contributor, ...]


def summarize_validation(contributors: Sequence[Contributor]) -> ValidationMetrics:
    """Return the mean metrics of the unflagged contributors, weighted by account count."""
    unflagged = [contributor for contributor in contributors if not contributor.flagged]
    return ValidationMetrics(
        auprc=_average_metric(unflagged, "auprc"), loss=_average_metric(unflagged, "loss")
    )


def _average_metric(contributors: Sequence[Contributor], name: str) -> float | None:
    total, account_count = 0.0, 0
    for contributor in contributors:
        if (value := getattr(contributor.validation, name)) is not None:
            total += value * contributor.account_count
            account_count += contributor.account_count
    return total / account_count if account_count else None
