"""Describing the current round for operators."""

from fedspectra.coordinator.rounds.sealing import SealDecision, find_overdue_clients
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.upgrade import UPGRADE_REASON
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.policy import RoundPolicy
from fedspectra.protocol.status import RoundStatus

_NAMED_CLIENT_COUNT = 10


def describe_round(
    state: RoundState,
    policy: RoundPolicy,
    decision: SealDecision,
    elapsed: float,
    has_majority: bool,
) -> RoundStatus:
    """Return the status of the round in `state`, `elapsed` seconds after its start."""
    counts, enrolled = state.account_counts, max(state.enrolled_account_count, 1)
    missing = sorted(counts.keys() - state.updates.keys(), key=lambda key: (-counts[key], key))
    missing_share = max(
        policy.quorum_percent * enrolled - 100 * state.reported_account_count, 0
    ) / (100 * enrolled)

    def name_clients(client_ids: list[ClientId]) -> str:
        named = client_ids[:_NAMED_CLIENT_COUNT]
        text = ", ".join(f"{key} ({counts[key] / enrolled:.2%})" for key in named)
        other_count = len(client_ids) - len(named)
        return f"{text} and {other_count} more" if other_count else text

    phase = "pacing" if elapsed < 0 and decision.phase != "aggregating" else decision.phase
    remaining = max(decision.due - elapsed, 0.0)
    if not has_majority:
        reason = "The round waits for a majority of the replicas."
    elif phase == "pacing":
        reason = f"The round starts in {-elapsed:.0f} s."
    elif phase == "aggregating":
        reason = f"The round is sealed, and its {len(state.updates)} updates are being aggregated."
    elif not counts:
        reason = "No bank is enrolled."
    elif phase == "quorum" and not missing_share:
        reason = (
            f"The round has {len(state.updates)} of the "
            f"{min(policy.min_contributors, len(counts))} contributors that it needs. "
            f"Waiting for {name_clients(missing)}."
        )
    elif phase == "quorum":
        reason = (
            f"The {policy.quorum_percent}% quorum lacks {max(missing_share, 1e-4):.2%} of the "
            f"enrolled accounts. Waiting for {name_clients(missing)}."
        )
    elif phase == "overdue_client":
        overdue = find_overdue_clients(state, policy.staleness_limit)
        reason = (
            f"Waiting up to {remaining:.0f} s for "
            f"{name_clients([key for key in missing if key in overdue])}, whose last updates "
            "arrived too late."
        )
    elif missing:
        reason = f"The quorum holds. Waiting up to {remaining:.0f} s for {name_clients(missing)}."
    else:
        reason = "Every bank has reported, and the round is being sealed."
    return RoundStatus(
        number=state.round,
        phase=phase,
        reason=reason if state.is_upgraded else f"{reason} {UPGRADE_REASON}",
        elapsed_seconds=elapsed,
        enrolled_account_count=state.enrolled_account_count,
        reported_account_count=state.reported_account_count,
        missing_quorum_share=missing_share,
        reported_clients=tuple(sorted(state.updates)),
        missing_clients=tuple(missing),
    )
