"""Which new updates the open round cannot use yet.

An accepted update is final, and its bank sends no other until the round commits. If a round that
waits for trained updates accepted untrained ones, the banks that could end the wait would be
unable to. So those are accepted only once the round no longer depends on their banks.
"""

from collections.abc import Set

from fedspectra.coordinator.rounds.records import UntrainedReason
from fedspectra.coordinator.rounds.sealing import can_seal, needs_two_trained_updates
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.policy import RoundPolicy, is_quorum_share


def is_deferred(
    state: RoundState,
    policy: RoundPolicy,
    reason: UntrainedReason | None,
    awaited_clients: Set[ClientId],
) -> bool:
    """Return whether a new update must wait. `reason` is None for a trained update.

    A round without trained updates takes unlabelled ones only if they suffice, and once all
    `awaited_clients` have reported.
    """
    if reason == "failed":
        return not can_seal(state, policy)
    if state.trained_count > 1 or not needs_two_trained_updates(state, policy):
        return False
    if reason == "unlabelled":
        return state.trained_count == 1 or not _is_unlabelled_round(state, policy, awaited_clients)
    # The first trained update would block a complete round of unlabelled ones.
    return state.trained_count == 0 and can_seal(state, policy)


def _is_unlabelled_round(
    state: RoundState, policy: RoundPolicy, awaited_clients: Set[ClientId]
) -> bool:
    counts = state.account_counts
    unlabelled = {key for key, reason in state.deferrals.items() if reason == "unlabelled"}
    offered = (unlabelled | state.quorum_clients) & counts.keys()
    return (
        counts.keys().isdisjoint(awaited_clients - state.updates.keys() - state.deferrals.keys())
        and len(offered) >= min(policy.min_contributors, len(counts))
        and is_quorum_share(
            sum(counts[key] for key in offered), state.enrolled_account_count, policy.quorum_percent
        )
    )
