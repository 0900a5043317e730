"""What a bank reports about its graph, and what the detector concludes from it."""

from typing import Literal

from fedspectra.protocol.base import Message

Signature = dict[str, float]
"""Statistic name to finite value. A statistic that the bank's columns cannot give is absent."""

FaultKind = Literal["duplicate", "phantom", "drop"]


class ScoreReport(Message, frozen=True, kw_only=True):
    """The signatures of one graph version."""

    graph_version: str
    snapshot: int
    """Sequence number of the ingested snapshot, from 1."""
    snapshot_id: str
    """Graph version of the snapshot without an overlay. A new value is new evidence."""
    scores: Signature
    """Signature of the ingested snapshot."""
    repaired_scores: Signature | None = None
    """Signature of the repaired graph, if the graph version has an overlay."""


class Diagnosis(Message, frozen=True, kw_only=True):
    """Why a bank is flagged."""

    kind: FaultKind
    rate: float
    """Estimated number of affected rows over the number of true rows."""
    first_snapshot: int
    evidence: dict[str, float]
    """Statistic name to standardized deviation, for the statistics that caused the flag."""
