"""When to close the open round. journal/sealing.md has the reasons for the constants."""

import math
from collections.abc import Mapping, Set
from types import MappingProxyType
from typing import NamedTuple

from fedspectra.coordinator.rounds.state import RoundState, has_quorum
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.policy import RoundPolicy
from fedspectra.protocol.status import RoundPhase

PUNCTUAL_STALENESS = 1
"""A round waits for the previous round's contributors with at most this staleness."""

_MAX_STRAGGLER_SHARE = 0.04
_MIN_FAILOVER_SHARE = 0.1
_MIN_QUIET_PERIOD = 0.05
_FAILOVER_QUIET_PERIOD = 3.0
_OVERDUE_REJECTION_COUNT = 2
_DEFERRED_QUIET_PERIOD = 1.0
"""Lets a replica that holds a deferred update notice the quorum, and record the update."""
_MIN_PRIVATE_BANK_COUNT = 3
"""With two banks, each can compute the other's update in any case."""


class Arrivals(NamedTuple):
    """Seconds from the round's start to its first update, and to a punctual client's latest."""

    first: float
    latest: float


class SealDecision(NamedTuple):
    """Unless another update arrives, seal at `due`, in seconds from the round's start."""

    phase: RoundPhase
    due: float


def needs_two_trained_updates(state: RoundState, policy: RoundPolicy) -> bool:
    """Return whether a version must not result from exactly one trained update."""
    return policy.min_contributors > 1 and state.reader_count >= _MIN_PRIVATE_BANK_COUNT


def can_seal(state: RoundState, policy: RoundPolicy) -> bool:
    """Return whether the accepted updates may become a version."""
    return (
        state.quorum_client_count >= min(policy.min_contributors, len(state.account_counts))
        and has_quorum(state, policy.quorum_percent)
        and not (state.trained_count == 1 and needs_two_trained_updates(state, policy))
    )


def decide_seal(
    state: RoundState,
    policy: RoundPolicy,
    punctual_clients: Set[ClientId] | None,
    arrivals: Arrivals,
    late_durations: Mapping[ClientId, float] = MappingProxyType({}),
) -> SealDecision:
    """Return when to seal the open round, and what it waits for until then.

    `punctual_clients` is None if the head is not the result of a round. Only they are waited
    for: any other client is known to be slow or down, or is still training on an older version.
    Nor does a paced round wait if it would end before the `late_durations` of all of them.
    """
    if not can_seal(state, policy):
        return SealDecision("quorum", math.inf)
    if not (missing := state.missing_clients):
        return SealDecision("clients", 0.0)
    if state.head.header.round == 0:
        # Version 1 takes the detector's reference from its own contributors, and the banks may
        # start long after the replicas.
        return SealDecision("clients", arrivals.first + policy.round_deadline)
    if policy.wait_for_all_clients:
        return SealDecision("clients", policy.round_deadline)
    if find_overdue_clients(state, policy.staleness_limit) & missing:
        return SealDecision("overdue_client", policy.round_deadline)
    expected = state.account_counts.keys() if punctual_clients is None else punctual_clients
    quiet_period = 0.0 if state.deferrals.keys().isdisjoint(missing) else _DEFERRED_QUIET_PERIOD
    # In the first quarter of a paced round, waiting does not delay the next one.
    earliest = policy.round_interval / 4
    if late_clients := missing & expected:
        period = compute_quiet_period(len(late_clients) / len(expected), arrivals.latest)
        end = max(arrivals.latest + period, earliest)
        if not earliest or any(late_durations.get(each, 0.0) <= end for each in late_clients):
            quiet_period = max(quiet_period, period)
    if not quiet_period:
        return SealDecision("clients", 0.0)
    due = max(arrivals.latest + quiet_period, earliest)
    return SealDecision("clients", min(due, policy.round_deadline))


def compute_quiet_period(late_share: float, elapsed: float) -> float:
    """Return how long no update must arrive before the round stops waiting.

    A few late clients are stragglers. Many late clients mean that the machines are busy, or
    that the clients of a lost replica are failing over.
    """
    if late_share <= _MAX_STRAGGLER_SHARE:
        return max(0.1 * elapsed, _MIN_QUIET_PERIOD)
    if late_share < _MIN_FAILOVER_SHARE:
        return max(0.5 * elapsed, _MIN_QUIET_PERIOD)
    return max(elapsed, _FAILOVER_QUIET_PERIOD)


def find_overdue_clients(state: RoundState, staleness_limit: int) -> set[ClientId]:
    """Return the repeatedly rejected clients whose next update only this round can still take."""
    return {
        client_id
        for client_id, overdue in state.head.overdue_clients.items()
        if overdue.rejection_count >= _OVERDUE_REJECTION_COUNT
        and state.version == overdue.rejected_at_version + max(staleness_limit, 1)
    }
