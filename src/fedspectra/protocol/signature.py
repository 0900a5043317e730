"""What a bank reports about its graph, and what the detector concludes from it."""

import math
from typing import Annotated, Literal

from msgspec import Meta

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
    "update",
]
FaultCause = Literal[FaultKind, "set_aside"]
ROW_FAULT_KINDS: tuple[FaultKind, ...] = ("duplicate", "phantom", "drop")
"""The kinds that add or remove rows. Repair handles only these."""

_BankCount = Annotated[int, Meta(ge=0, lt=1 << 20)]
CounterpartyCounts = tuple[_BankCount, _BankCount]
"""Of a flagged bank: how many counterparties disagree with it, and how many it compares with."""
TableName = Literal["accounts", "labels", "transfers"]

MIN_ACCOUNT_COUNT = 20
"""Statistics over fewer accounts describe individuals, so such a graph is not reported."""
MAX_SCORE = 1e12

NEW_PREFIX = "new."
"""Prefix of a statistic of the rows that the snapshot appended."""
CONTRAST_SUFFIX = ".contrast"
"""Suffix of an affinity of all rows over that of repeated pairs, which phantoms rarely enter."""
ERROR_SUFFIX = ".error"
"""Suffix of a statistic's standard error."""

UNREPAIRED_SHARE = "unrepaired_share"
"""In `repaired_scores`: the share of the faulty rows that the bank's repair does not correct."""

FEATURE_SCHEMA = "feature_schema"
"""Identifies the set of features that a signature is computed from."""
_FEATURE_DEPENDENT_NAMES = (
    *("feature_affinity", "feature_affinity.contrast", "partner_affinity", "account_affinity"),
    *("silent_sender_excess", "label_separation", "constant_features", "binary_features"),
)

CONTRASTED_NAMES = ("feature_affinity", "reciprocity", "sender_activity", "receiver_activity")
AFFINITY_NAMES = (
    *CONTRASTED_NAMES,
    "pair_recurrence",
    "pair_collision",
    "partner_affinity",
    "account_affinity",
)
_SAMPLED_NAMES = (
    *AFFINITY_NAMES,
    *(name + CONTRAST_SUFFIX for name in CONTRASTED_NAMES),
    "double_pairs",
)
"""Statistics with a standard error that falls with `sampled_rows`."""
ACCOUNT_NAMES = ("label_separation", "label_odds", "constant_features", "binary_features")
EMPTY_FEATURES = "empty_features"
"""The number of features without a value. It is absent if that is 0, and in release 0.4."""
FRAUD_LIST_ODDS, REVIEWED_FRAUD_LIST_ODDS = -3.1, -3.2
"""`label_odds` of -3 that count the empty labels as 0: beside under 16 labels 0, or beside more."""
COMPARISON_NAMES = ("lost_rows", "late_rows", "pair_retention", "pair_persistence")
"""Statistics that compare a full window with the previous one."""
STATISTIC_NAMES = (
    *("degree_laplacian", "accounts", "relative_volume", "flat_hubs"),
    *("silent_sender_excess", "silent_ids", "foreign_rows"),
    *("repeated_ids", "identical_rows", "near_copies", "far_copies", "equal_amounts"),
    *_SAMPLED_NAMES,
    *("time_gaps", "id_gaps", *COMPARISON_NAMES),
    *ACCOUNT_NAMES,
)
SIGNATURE_NAMES = (
    *STATISTIC_NAMES,
    *("sampled_rows", "sampled_labels", "volume_origin", FEATURE_SCHEMA, EMPTY_FEATURES),
    *(
        name + ERROR_SUFFIX
        for name in (*_SAMPLED_NAMES, "silent_sender_excess", "constant_features")
    ),
)
"""Every name of a published signature. docs/detection.md defines them."""
_VALID_SCORE_NAMES = frozenset((*SIGNATURE_NAMES, UNREPAIRED_SHARE))


def validate_signature(scores: Signature) -> None:
    """Raise ProtocolError unless `scores` has `degree_laplacian` and only known, finite values."""
    if "degree_laplacian" not in scores:
        raise ProtocolError('scores: the required statistic "degree_laplacian" is missing')
    if _VALID_SCORE_NAMES.issuperset(scores) and sum(map(abs, scores.values())) <= MAX_SCORE:
        return
    for name, value in scores.items():
        if name not in _VALID_SCORE_NAMES:
            raise ProtocolError(
                f"scores: unknown statistic {name[:64]!r}. "
                "Upgrade the coordinators before the banks."
            )
        if not math.isfinite(value) or abs(value) > MAX_SCORE:
            raise ProtocolError(
                f"scores: {name} is {value}; expected a finite value within +-{MAX_SCORE:g}"
            )


def round_signature(scores: Signature) -> Signature:
    """Return the `SIGNATURE_NAMES` of `scores`, too coarse to give away a number of rows.

    `sampled_rows` becomes a power of 4, and standard errors become those of a sample of that size.
    `degree_laplacian` keeps 3 significant digits, and every other value 3 decimals.
    """
    scores = {name: float(scores[name]) for name in SIGNATURE_NAMES if name in scores}
    if (row_count := scores.get("sampled_rows", 0)) >= 1:
        scores["sampled_rows"] = 4.0 ** round(math.log(row_count, 4))
        for name in scores.keys() & {name + ERROR_SUFFIX for name in _SAMPLED_NAMES}:
            scores[name] *= math.sqrt(row_count / scores["sampled_rows"])
    return {
        name: float(f"{value:.3g}") if name == "degree_laplacian" else round(value, 3) + 0.0
        for name, value in scores.items()
    }


def remove_window_scores(scores: Signature) -> Signature:
    """Return those of `scores` that a report has between two descriptions of a stream's window."""
    names = ("degree_laplacian", "sampled_labels", FEATURE_SCHEMA, EMPTY_FEATURES, *ACCOUNT_NAMES)
    return {key: each for key, each in scores.items() if key.removesuffix(ERROR_SUFFIX) in names}


def find_schema_offsets(previous: Signature, scores: Signature) -> Signature:
    """Return how far other features than those of `previous` have moved each of `scores`.

    That is taken to be the whole change of the statistics that depend on the features.
    """
    if len({each[FEATURE_SCHEMA] for each in (previous, scores) if FEATURE_SCHEMA in each}) < 2:
        return {}
    names = previous.keys() & scores.keys() & {*_FEATURE_DEPENDENT_NAMES}
    return {name: scores[name] - previous[name] for name in names}


def shift_signature(scores: Signature, offsets: Signature) -> Signature:
    """Return `scores` plus `offsets`, without the names that `scores` lacks."""
    return {name: value + offsets.get(name, 0.0) for name, value in scores.items()}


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
    """Id of the latest snapshot that changed the transfers. A new value is new evidence."""
    scores: Signature
    """Signature of the ingested snapshot."""
    repaired_scores: Signature | None = None
    """Signature of the repaired graph, if the graph version has an overlay."""
    evidence: dict[Name, Evidence] = {}
    """By source: the intervals that end at this graph version."""
    feed: FeedStatus | None = None
    release: Annotated[str, Meta(pattern=r"\A[0-9A-Za-z.+!-]{1,32}\Z")] | None = None
    """The client's release. None for release 0.1, which does not name itself."""
    ready_proposal: Annotated[int, Meta(ge=0, lt=1 << 62)] | None = None
    """The `version` of the policy's proposal, if the bank can train that model."""
    counterparty_counts: CounterpartyCounts | None = None
    holds_version: bool = False
    """Whether the bank's gate keeps the latest version from scoring its accounts."""
    set_aside_tables: Annotated[tuple[TableName, ...], Meta(max_length=3)] = ()
    """The tables of which the client refuses delivered files, as for a renamed column."""
    has_faulty_columns: bool = False
    """Whether the bank has found a fault in a feature column of this graph version."""


class Diagnosis(Message, frozen=True, kw_only=True, omit_defaults=True):
    """Why a bank is flagged."""

    kind: FaultKind
    rate: float
    """Estimated number of affected rows over the number of true rows, at most 1."""
    first_snapshot: int
    evidence: dict[str, float]
    """Statistic name to standardized deviation, for the statistics that caused the flag."""
    has_set_aside_parts: bool = False
    """That of the incident."""

    @property
    def cause(self) -> FaultCause:
        """What a person is told: `kind`, unless the client itself refuses the missing rows."""
        return name_cause(self.kind, self.has_set_aside_parts)


def name_cause(kind: FaultKind, has_set_aside_parts: bool) -> FaultCause:
    """Return "set_aside" for rows that are missing while parts are set aside, and else `kind`."""
    return "set_aside" if has_set_aside_parts and kind in ("drop", "stale") else kind
