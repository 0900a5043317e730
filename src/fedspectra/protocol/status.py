"""What `GET /v1/status` returns."""

from typing import Literal

from fedspectra.protocol.base import ClientId, Message
from fedspectra.protocol.configuration import ReplicaChange
from fedspectra.protocol.model import ModelProposal
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.wire import VersionHeader

RoundPhase = Literal["pacing", "quorum", "clients", "overdue_client", "aggregating"]
"""What a round waits for: its start time, the quorum, more clients, a client whose updates keep
arriving too late, or the aggregation."""


class RoundStatus(Message, frozen=True, kw_only=True):
    """The round that is open or being aggregated."""

    number: int
    phase: RoundPhase
    reason: str
    """One sentence on why the round has not committed yet."""
    elapsed_seconds: float
    """Time since the round's start; negative while it waits for its start."""
    enrolled_account_count: int
    reported_account_count: int
    missing_quorum_share: float
    """Share of the enrolled accounts that must still report for the quorum; 0 once it holds."""
    reported_clients: tuple[ClientId, ...]
    missing_clients: tuple[ClientId, ...]
    """Enrolled banks without an update in this round, largest first."""


class ReplicaStatus(Message, frozen=True, kw_only=True, omit_defaults=True):
    """One replica as the answering replica sees it."""

    name: str
    url: str
    is_healthy: bool
    is_aggregator: bool
    version: int | None
    """The version in its latest heartbeat."""
    slow_cause: str | None = None
    """`network`, `bandwidth`, `disk` or `CPU`, if the other replicas have taken over its work."""
    release: str | None = None
    """None until it has written a heartbeat."""
    is_demoted: bool = False
    """Whether it has lost its vote in etcd, which it regains when it has caught up."""


class ClientStatus(Message, frozen=True, kw_only=True, omit_defaults=True):
    """One enrolled bank. Fields that can be None come from its latest recent contribution."""

    client_id: ClientId
    account_count: int
    revoked: bool
    last_version: int | None
    flagged: bool | None
    trust: float | None
    suspended: bool = False
    diagnosis: Diagnosis | None = None
    release: str | None = None
    monitoring_limit: str | None = None
    """Why only some of the statistics judge the bank."""
    reported_account_count: int | None = None
    ready_proposal: int | None = None
    holds_version: bool = False
    certificate_expires_at: float | None = None
    """Unix time, for the certificate of the bank's latest download, or else of its enrollment."""

    @property
    def has_other_size(self) -> bool:
        """Whether the bank reports more than twice, or less than half, its enrolled accounts."""
        return (
            not 0.5 <= (self.reported_account_count or self.account_count) / self.account_count <= 2
        )


QUOTA_REASON = (
    "etcd's database has exceeded its space quota (alarm NOSPACE), so nothing commits. "
    "Stop every replica, and run `fedspectra restore` on one."
)
"""A `RoundStatus.reason`. Earlier releases would refuse a status with a field for the alarm."""
LOSS_REASON = "Nothing commits, because"
"""The beginning of a `RoundStatus.reason` that names a lost version."""
NEXT_STEP_LABEL = "Next step:"
"""In the reason of a halt, this precedes the operator's step, which has no semicolon."""


class ClusterStatus(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The cluster as one replica sees it."""

    replica: str
    has_majority: bool
    """False if the replica cannot reach a majority; the other fields may then be out of date."""
    head: VersionHeader
    round: RoundStatus
    replicas: tuple[ReplicaStatus, ...]
    clients: tuple[ClientStatus, ...]
    duplicate_clients: tuple[ClientId, ...] = ()
    """Banks whose kit more than one client has recently used."""
    replica_change: ReplicaChange | None = None
    proposal: ModelProposal | None = None

    def describe_proposal(self) -> str | None:
        """Return what the change of the model waits for, if one is pending."""
        if (proposal := self.proposal) is None:
            return None
        if proposal.rollback_version is not None:
            return (
                f"the rollback to version {proposal.rollback_version} waits until round "
                f"{self.round.number} has counted its accepted updates"
            )
        ready_count = sum(each.account_count for each in self.list_active_clients(proposal.version))
        return (
            f"the model that version {proposal.version} has proposed waits for a round in which "
            f"the ready banks are a quorum; they hold {ready_count:,} of "
            f"{self.round.enrolled_account_count:,} accounts"
        )

    def list_active_clients(self, ready_proposal: int | None = None) -> list[ClientStatus]:
        """Return the banks in the rounds, or only those that are ready for `ready_proposal`."""
        return [
            each
            for each in self.clients
            if not (each.revoked or each.suspended)
            and ready_proposal in (None, each.ready_proposal)
        ]

    halt_reason: str | None = None
    """What the etcd member of a replica that is not ready waits for."""

    @property
    def has_lost_version(self) -> bool:
        """Whether a proof of a loss stops the commits, which also makes `has_majority` false."""
        return self.round.reason.startswith(LOSS_REASON)

    @property
    def has_quota_alarm(self) -> bool:
        """Whether etcd refuses every write, which also makes `has_majority` false."""
        return self.round.reason == QUOTA_REASON
