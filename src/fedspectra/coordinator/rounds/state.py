"""The replicated state at one etcd revision, and the transitions of its head."""

import itertools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import NamedTuple

import msgspec

from fedspectra.coordinator.rounds.records import (
    HEAD_FORMAT_VERSION,
    Batch,
    Deferral,
    DeferralReason,
    Head,
    Notes,
    OverdueClient,
    RoundRecord,
    Seal,
    StaleRejection,
    StoredUpdate,
    UntrainedReason,
)
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.policy import is_quorum_share
from fedspectra.protocol.wire import VersionHeader


class AcceptedUpdate(NamedTuple):
    """The update that counts for one client in the current round."""

    batch: Batch
    stored: StoredUpdate

    @property
    def untrained_reason(self) -> UntrainedReason | None:
        return self.batch.untrained_reasons.get(self.stored.digest)


@dataclass(frozen=True)
class RoundState:
    """The head, the enrollment, and the records of the round that follows the head."""

    head: Head
    enrollments: Mapping[ClientId, Enrollment]
    batches: tuple[Batch, ...] = ()
    rejections: tuple[StaleRejection, ...] = ()
    updates: dict[ClientId, AcceptedUpdate] = field(default_factory=dict)
    deferrals: Mapping[ClientId, DeferralReason] = field(default_factory=dict)

    @property
    def version(self) -> int:
        """The latest committed version."""
        return self.head.header.version

    @property
    def round(self) -> int:
        """The round that is open or sealed."""
        return self.head.header.round + 1

    @property
    def is_upgraded(self) -> bool:
        """Whether the head has this release's format, which the earlier releases refuse."""
        return self.head.format_version == HEAD_FORMAT_VERSION

    @property
    def has_receipts(self) -> bool:
        """Whether a bank may know the number of `round`."""
        return bool(self.head.seal or self.updates)

    @property
    def awaits_switch(self) -> bool:
        """Whether the next version has another model. No update is accepted until then."""
        return self.head.is_switch_due and not self.updates

    @cached_property
    def account_counts(self) -> dict[ClientId, int]:
        """The clients that make up this round's enrolled data.

        A revoked or suspended client stays while its accepted update does, so the quorum's
        numerator never has accounts that its denominator lacks.
        """
        if self.head.seal:
            return self.head.seal.account_counts
        return {
            client_id: enrollment.account_count
            for client_id, enrollment in self.enrollments.items()
            if enrollment.is_active or client_id in self.updates
        }

    @cached_property
    def reader_count(self) -> int:
        """The banks that can download this round's version, which suspended ones can too."""
        readers = {client_id for client_id, each in self.enrollments.items() if not each.revoked}
        return len(readers.union(self.account_counts))

    @cached_property
    def enrolled_account_count(self) -> int:
        return sum(self.account_counts.values())

    @cached_property
    def missing_clients(self) -> frozenset[ClientId]:
        """The clients of `account_counts` without an accepted update."""
        return frozenset(self.account_counts.keys() - self.updates.keys())

    @cached_property
    def untrained_reasons(self) -> dict[ClientId, UntrainedReason]:
        """The clients whose accepted update has not trained the network."""
        return {
            client_id: reason
            for client_id, update in self.updates.items()
            if (reason := update.untrained_reason)
        }

    @cached_property
    def failed_clients(self) -> frozenset[ClientId]:
        """The clients whose accepted update does not count for the quorum."""
        return frozenset(key for key, each in self.untrained_reasons.items() if each == "failed")

    @property
    def quorum_client_count(self) -> int:
        return len(self.updates) - len(self.failed_clients)

    @cached_property
    def rejected_clients(self) -> frozenset[ClientId]:
        return frozenset(each.client_id for each in self.rejections)

    @property
    def trained_count(self) -> int:
        return len(self.updates) - len(self.untrained_reasons)

    @cached_property
    def reported_account_count(self) -> int:
        return _sum_accounts(self, self.updates.keys() - self.failed_clients)


def has_quorum(state: RoundState, quorum_percent: int) -> bool:
    """Return whether the accepted updates hold `quorum_percent` of the enrolled accounts."""
    reported, enrolled = state.reported_account_count, state.enrolled_account_count
    return is_quorum_share(reported, enrolled, quorum_percent)


def apply_head(state: RoundState, head: Head) -> RoundState:
    """Return `state` with `head`. A commit ends the round, and with it the round's records."""
    if head.header.round == state.head.header.round:
        return replace(state, head=head)
    return RoundState(head, state.enrollments)


def apply_records(state: RoundState, records: Iterable[RoundRecord]) -> RoundState:
    """Return `state` with `records`, which are in revision order. No update is ever replaced."""
    batches, rejections, updates = list(state.batches), list(state.rejections), dict(state.updates)
    deferrals = dict(state.deferrals)
    added: dict[ClientId, UntrainedReason | None] = {}
    groups = (each.notes if isinstance(each, Notes) else (each,) for each in records)
    for record in itertools.chain.from_iterable(groups):
        if isinstance(record, Deferral):
            deferrals[record.client_id] = record.reason
            continue
        if isinstance(record, StaleRejection):
            rejections.append(record)
            continue
        batches.append(record)
        for stored in record.updates:
            update = AcceptedUpdate(record, stored)
            reason, first = update.untrained_reason, next(iter(updates.values()), update)
            if stored.client_id not in updates and not (
                record.is_exclusive and reason != first.untrained_reason
            ):
                updates[stored.client_id], added[stored.client_id] = update, reason
    result = replace(
        state,
        batches=tuple(batches),
        rejections=tuple(rejections),
        updates=updates,
        deferrals=deferrals,
    )
    if added.keys() <= state.account_counts.keys():
        _extend_cached_properties(result, state, added)
    return result


def _extend_cached_properties(
    state: RoundState, previous: RoundState, added: Mapping[ClientId, UntrainedReason | None]
) -> None:
    """Derive them from those of `previous`, which lacks only the updates of `added`.

    Computed anew, they would take a pass over all clients after each record.
    """
    failed_clients = {key for key, reason in added.items() if reason == "failed"}
    reasons = {key: reason for key, reason in added.items() if reason}
    vars(state).update(
        account_counts=previous.account_counts,
        reader_count=previous.reader_count,
        enrolled_account_count=previous.enrolled_account_count,
        missing_clients=previous.missing_clients.difference(added),
        untrained_reasons=previous.untrained_reasons | reasons,
        failed_clients=previous.failed_clients | failed_clients,
        reported_account_count=previous.reported_account_count
        + _sum_accounts(previous, added.keys() - failed_clients),
    )


def _sum_accounts(state: RoundState, client_ids: Iterable[ClientId]) -> int:
    return sum(map(state.account_counts.__getitem__, client_ids))


def create_sealed_head(state: RoundState) -> Head:
    """Return the head that closes the open round and freezes its enrollment."""
    head, enrollments = state.head, state.enrollments
    # The detector can accept a baseline only from a signature in this round.
    acceptance_counts = {
        client_id: count
        for client_id in state.updates
        if (count := enrollments[client_id].baseline_acceptance_count)
        > head.baseline_acceptance_counts.get(client_id, 0)
    }
    inactive_clients = enrollments.keys() - state.account_counts.keys()
    dropped_clients = {
        client_id for client_id in inactive_clients if enrollments[client_id].revoked
    }
    revoked_clients = dropped_clients.difference(head.dropped_clients)
    seal = Seal(
        account_counts=state.account_counts,
        accepted_baselines=tuple(sorted(acceptance_counts)),
        revoked_clients=tuple(sorted(revoked_clients.union(head.pending_revocations))),
        suspended_clients=tuple(sorted(inactive_clients - dropped_clients)),
    )
    return msgspec.structs.replace(
        head,
        seal=seal,
        baseline_acceptance_counts=head.baseline_acceptance_counts | acceptance_counts,
        dropped_clients=tuple(sorted(dropped_clients)),
        pending_revocations=(),
    )


def has_unapplied_acceptance(state: RoundState, client_id: ClientId) -> bool:
    """Return whether no seal has yet passed on the latest `accept-baseline` of `client_id`."""
    applied_count = state.head.baseline_acceptance_counts.get(client_id, 0)
    return state.enrollments[client_id].baseline_acceptance_count > applied_count


def has_acceptance_without_update(state: RoundState) -> bool:
    """Return whether one more update could change the acceptances that a seal passes on."""
    return any(
        has_unapplied_acceptance(state, client_id)
        for client_id, enrollment in state.enrollments.items()
        if enrollment.is_active and client_id not in state.updates
    )


def create_reopened_head(head: Head) -> Head:
    """Return the sealed `head` without its seal, whose operator changes are pending again."""
    seal, counts = head.seal, head.baseline_acceptance_counts
    assert seal is not None
    return msgspec.structs.replace(
        head,
        seal=None,
        baseline_acceptance_counts=counts
        | {key: counts[key] - 1 for key in seal.accepted_baselines},
        dropped_clients=tuple(
            key for key in head.dropped_clients if key not in seal.revoked_clients
        ),
        pending_revocations=tuple(sorted({*head.pending_revocations, *seal.revoked_clients})),
    )


def create_readmission_head(state: RoundState, client_id: ClientId) -> Head | None:
    """Return the head that keeps the revocation of `client_id`, or None if a seal has it."""
    head = state.head
    if client_id in (*head.dropped_clients, *head.pending_revocations):
        return None
    return msgspec.structs.replace(head, pending_revocations=(*head.pending_revocations, client_id))


def create_committed_head(
    state: RoundState, header: VersionHeader, header_digest: Digest, start_delay: float
) -> Head:
    """Return the head that publishes `header` as the result of the sealed round."""
    overdue_clients = dict(state.head.overdue_clients)
    for rejection in state.rejections:
        previous = overdue_clients.get(rejection.client_id)
        if previous is None or rejection.base_version > previous.base_version:
            count = previous.rejection_count + 1 if previous else 1
            overdue_clients[rejection.client_id] = OverdueClient(
                rejection.base_version, state.version, count
            )
    return msgspec.structs.replace(
        state.head,
        header=header,
        header_digest=header_digest,
        start_delay=start_delay,
        seal=None,
        totals=msgspec.UNSET,
        overdue_clients={
            client_id: overdue
            for client_id, overdue in overdue_clients.items()
            if client_id in state.account_counts and client_id not in state.updates
        },
    )
