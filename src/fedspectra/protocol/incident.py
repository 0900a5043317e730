"""The record of a fault that a person is asked to act on."""

from fedspectra.protocol.base import Message
from fedspectra.protocol.signature import FaultCause, FaultKind, name_cause


class Incident(Message, frozen=True, kw_only=True, omit_defaults=True):
    """One fault of one bank, identified by `opened_version` and its first `started_at`.

    Times are on the clock of the bank's timestamps, and None if it has none.
    """

    kind: FaultKind
    rate: float
    """Estimated number of affected rows over the number of true rows, at most 1."""
    evidence: dict[str, float]
    """Mean deviation of each statistic that showed the fault."""
    first_snapshot: int
    opened_version: int
    opening_index: int = 0
    """The number of the bank's incidents that `opened_version` had opened before this one."""
    closed_version: int | None = None
    started_at: int | None = None
    """Estimated onset."""
    has_unknown_onset: bool = False
    """The fault was already present at `started_at`, where its evidence begins."""
    has_revised_onset: bool = False
    """It opened without `started_at`, for labels or features, and a fault of the rows followed."""
    detected_at: int | None = None
    ended_at: int | None = None
    """Estimated time from which the rows were right again."""
    is_accepted: bool = False
    """An operator closed it: the rows since `started_at` are the bank's new baseline."""
    is_revoked: bool = False
    """The bank's revocation closed it, so the fault may have continued after `ended_at`."""
    remaining_share: float = 1.0
    """The share of its faulty rows that the bank has not corrected since it closed."""
    has_set_aside_parts: bool = False
    """Whether the bank has set aside parts of its transfers while it was open."""

    @property
    def cause(self) -> FaultCause:
        return name_cause(self.kind, self.has_set_aside_parts)

    @property
    def is_open(self) -> bool:
        return self.closed_version is None
