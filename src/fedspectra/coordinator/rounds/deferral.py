"""Which new updates the open round cannot use yet.

An accepted update is final, and its bank sends no other until the round commits. If a round that
waits for trained updates accepted untrained ones, the banks that could end the wait would be
unable to. So those are accepted only once the round no longer depends on their banks.
"""

from collections.abc import Set
from dataclasses import replace

from fedspectra.coordinator.rounds.records import UntrainedReason
from fedspectra.coordinator.rounds.sealing import can_seal, needs_two_trained_updates
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.policy import RoundPolicy, is_quorum_share


def is_deferred(
    state: RoundState,
    policy: RoundPolicy,
    client_id: ClientId,
    reason: UntrainedReason | None,
    awaited_clients: Set[ClientId],
) -> bool:
    """Return whether a new update must wait. `reason` is None for a trained update.

    A round without trained updates takes unlabelled ones only if they suffice, and once all
    `awaited_clients` have reported. It then takes trained ones only if two clients offer them.
    """
    if reason == "failed":
        return not can_seal(state, policy)
    if state.trained_count > 1 or not needs_two_trained_updates(state, policy):
        return False
    if reason == "unlabelled":
        return state.trained_count == 1 or not _is_unlabelled_round(state, policy, awaited_clients)
    if state.trained_count == 1 or not (state.updates or state.deferrals):
        return False
    # The first trained update would block a round of unlabelled ones.
    if can_seal(state, policy):
        return True
    return (bool(state.updates) or _is_unlabelled_round(state, policy, awaited_clients)) and all(
        key == client_id or key in state.updates or key not in state.account_counts
        for key, offer in state.deferrals.items()
        if offer == "trained"
    )


def can_complete(state: RoundState, policy: RoundPolicy) -> bool:
    """Return whether the open round could seal if each client without an update were revoked."""
    enrollments = {key: state.enrollments[key] for key in state.updates}
    return can_seal(replace(state, enrollments=enrollments), policy)


def check_round_change(
    state: RoundState, policy: RoundPolicy, new_state: RoundState, new_policy: RoundPolicy
) -> None:
    """Raise `UnavailableError` if an operator's change would end the round's `can_complete`."""
    if state.head.seal or not can_complete(state, policy) or can_complete(new_state, new_policy):
        return
    raise UnavailableError(
        f"round {state.round} has accepted untrained updates of "
        f"{', '.join(sorted(state.untrained_reasons))}, and might never commit after this change. "
        "Repeat the change once that round has committed."
    )


def _is_unlabelled_round(
    state: RoundState, policy: RoundPolicy, awaited_clients: Set[ClientId]
) -> bool:
    counts, updates, deferrals = state.account_counts, state.updates, state.deferrals
    if any(key in counts and not (key in updates or key in deferrals) for key in awaited_clients):
        return False
    unlabelled = {key for key, reason in deferrals.items() if reason == "unlabelled"}
    offered = (unlabelled | (updates.keys() - state.failed_clients)) & counts.keys()
    return len(offered) >= min(policy.min_contributors, len(counts)) and is_quorum_share(
        sum(counts[key] for key in offered), state.enrolled_account_count, policy.quorum_percent
    )
