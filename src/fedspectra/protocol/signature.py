"""What a bank reports about its graph, and what the detector concludes from it."""

import math
from typing import Literal, get_args

from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import InputError, ProtocolError
from fedspectra.protocol.evidence import Evidence, FeedStatus, Name

Signature = dict[str, float]
"""Statistic name to finite value. A statistic that the bank's columns cannot give is absent."""

FaultKind = Literal[
    "duplicate",
    "phantom",
    "drop",
    "stale",
    "swapped",
    "amount_scale",
    "time_shift",
    "labels",
    "features",
]
FAULT_KINDS: tuple[FaultKind, ...] = get_args(FaultKind)
ROW_FAULT_KINDS: tuple[FaultKind, ...] = ("duplicate", "phantom", "drop")
"""The kinds that add or remove rows. Repair handles only these, and 6a1ceb8 decodes only these."""

MIN_ACCOUNT_COUNT = 20
"""Statistics over fewer accounts describe individuals, so such a graph is not reported."""
MAX_SCORE = 1e12

NEW_PREFIX = "new."
"""Prefix of a statistic of the rows that the snapshot appended."""
CONTRAST_SUFFIX = ".contrast"
"""Suffix of an affinity of all rows over that of repeated pairs, which phantoms rarely enter."""
ERROR_SUFFIX = ".error"
"""Suffix of a statistic's standard error."""

PROFILE_NAMES = (
    "accounts",
    "internal_share",
    "inbound_share",
    "repeat_depth",
    "repeat_volume",
    "time_resolution",
)
"""Statistics that describe the kind of bank, and that phantoms barely change."""
CONTRASTED_NAMES = (
    "reciprocity",
    "feature_affinity",
    "sender_activity",
    "receiver_activity",
)
AFFINITY_NAMES = (
    *CONTRASTED_NAMES,
    "pair_recurrence",
    "pair_collision",
    "partner_affinity",
    "account_affinity",
)
ROW_SHARE_NAMES = (
    "repeated_ids",
    "identical_rows",
    "near_copies",
    "far_copies",
    "equal_amounts",
    "foreign_rows",
)
APPENDED_NAMES = (
    *AFFINITY_NAMES,
    *ROW_SHARE_NAMES,
    "double_pairs",
    "degree_cap",
    "flat_hubs",
    "silenced_senders",
    "id_gaps",
    "sampled_rows",
)
"""Statistics that are reported for the whole graph and, after an append, for its new rows."""
STATISTIC_NAMES = (
    "degree_laplacian",
    *PROFILE_NAMES,
    "volume",
    "silent_senders",
    "silent_sender_excess",
    "silent_receiver_excess",
    "silent_ids",
    "isolated_accounts",
    "time_span",
    "time_gaps",
    "time_coverage",
    "lost_rows",
    "late_rows",
    "pair_retention",
    "pair_persistence",
    *(name + CONTRAST_SUFFIX for name in CONTRASTED_NAMES),
    *APPENDED_NAMES,
    *(NEW_PREFIX + name for name in APPENDED_NAMES),
    NEW_PREFIX + "growth",
)
_NOISY_NAMES = (
    *AFFINITY_NAMES,
    "identical_rows",
    "near_copies",
    "equal_amounts",
    "far_copies",
    "double_pairs",
    "silent_sender_excess",
    "silent_receiver_excess",
    "silenced_senders",
)
SIGNATURE_NAMES = (
    *STATISTIC_NAMES,
    *(
        name + ERROR_SUFFIX
        for name in STATISTIC_NAMES
        if name.removeprefix(NEW_PREFIX).removesuffix(CONTRAST_SUFFIX) in _NOISY_NAMES
    ),
)
"""Every name that a signature may contain. docs/detection.md defines them."""
_KNOWN_NAMES = frozenset(SIGNATURE_NAMES)


def validate_signature(scores: Signature) -> None:
    """Raise ProtocolError unless `scores` has `degree_laplacian` and only known, finite values."""
    if "degree_laplacian" not in scores:
        raise ProtocolError('scores: the required statistic "degree_laplacian" is missing')
    for name, value in scores.items():
        if name not in _KNOWN_NAMES:
            raise ProtocolError(
                f"scores: unknown statistic {name[:64]!r}. "
                "Run the same fedspectra version as the coordinators."
            )
        if not math.isfinite(value) or abs(value) > MAX_SCORE:
            raise ProtocolError(
                f"scores: {name} is {value}; expected a finite value within +-{MAX_SCORE:g}"
            )


def check_reportable(account_count: int) -> None:
    """Raise InputError if a graph of `account_count` accounts is too small to be reported."""
    if account_count < MIN_ACCOUNT_COUNT:
        raise InputError(
            f"the accounts table has {account_count} accounts, and statistics over fewer than "
            f"{MIN_ACCOUNT_COUNT} are not anonymous. Nothing is reported until it has more."
        )


class ScoreReport(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The signatures of one graph version."""

    graph_version: str
    snapshot: int
    """Sequence number of the ingested snapshot, from 1."""
    snapshot_id: str
    """Id of the latest snapshot that added transfers. A new value is new evidence."""
    scores: Signature
    """Signature of the ingested snapshot."""
    repaired_scores: Signature | None = None
    """Signature of the repaired graph, if the graph version has an overlay."""
    evidence: dict[Name, Evidence] = {}
    """By source: the intervals that end at this graph version."""
    feed: FeedStatus | None = None


class Diagnosis(Message, frozen=True, kw_only=True):
    """Why a bank is flagged."""

    kind: FaultKind
    rate: float
    """Estimated number of affected rows over the number of true rows, at most 1."""
    first_snapshot: int
    evidence: dict[str, float]
    """Statistic name to standardized deviation, for the statistics that caused the flag."""
