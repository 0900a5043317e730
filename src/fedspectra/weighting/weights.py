"""From a round's contributions to its published weights."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.policy import Policy, WeightingPolicy
from fedspectra.protocol.signature import STATISTIC_NAMES, Signature
from fedspectra.weighting.detector import Decision, PreparedRound, decide_contributions
from fedspectra.weighting.fedsdr import decide_by_degree_laplacian
from fedspectra.weighting.history import create_first_state
from fedspectra.weighting.reference import Reference
from fedspectra.weighting.state import DetectorState, decode_state, encode_state


@dataclass(frozen=True)
class RoundWeights:
    """The contributors, in the order of the contributions, and the next detector state."""

    contributors: tuple[Contributor, ...]
    state: bytes


def prepare_round(
    parent_state: bytes, policy: Policy, revoked_clients: Collection[ClientId] = ()
) -> PreparedRound:
    """Do the part of `weigh_round` that needs no contribution. The last result is cached."""
    return _prepare_round(parent_state, policy.weighting, frozenset(revoked_clients))


@lru_cache(maxsize=1)
def _prepare_round(
    parent_state: bytes, policy: WeightingPolicy, revoked_clients: frozenset[ClientId]
) -> PreparedRound:
    parent = decode_state(parent_state)
    return PreparedRound(
        parent.select_banks(sorted({*parent.client_ids} - revoked_clients)), policy
    )


def weigh_round(
    contributions: Sequence[Contribution],
    parent_state: bytes,
    policy: Policy,
    parent_version: int,
    accepted_baselines: Collection[ClientId] = (),
    revoked_clients: Collection[ClientId] = (),
) -> RoundWeights:
    """Return the decisions and weights of version `parent_version + 1`. The weights sum to 1.

    `contributions` has at least one element, and at most one per client.
    """
    settings = policy.weighting
    count = len(contributions)
    sizes = [each.account_count for each in contributions]
    discounts = clip_factors = [1.0] * count
    state = parent_state
    if settings.aggregation == "fedavg":
        decisions = [Decision(0.0, 1.0)] * count
    elif settings.aggregation == "fedsdr":
        decisions, sizes = decide_by_degree_laplacian(contributions), [1] * count
    else:
        version = parent_version + 1
        prepared = prepare_round(parent_state, policy, revoked_clients)
        if not len(prepared.parent.client_ids):
            prepared = PreparedRound(create_first_state(contributions, version), settings)
        decisions, advanced = decide_contributions(
            contributions, prepared, version, accepted_baselines
        )
        state = encode_state(advanced)
        bound = settings.clip_multiple * _get_median_norm(prepared.parent)
        clip_factors = [
            bound / each.update_norm if each.update_norm > bound else 1.0 for each in contributions
        ]
        discounts = [
            1 / math.sqrt(1 + parent_version - each.base_version) for each in contributions
        ]

    products = [sizes[index] * decisions[index].trust * discounts[index] for index in range(count)]
    total = math.fsum(products)
    contributors = tuple(
        Contributor(
            **{name: getattr(contribution, name) for name in Contribution.__struct_fields__},
            suspicion=decision.suspicion,
            flagged=decision.diagnosis is not None,
            diagnosis=decision.diagnosis,
            trust=decision.trust,
            staleness_discount=discounts[index],
            clip_factor=clip_factors[index],
            weight=products[index] / total,
        )
        for index, (contribution, decision) in enumerate(zip(contributions, decisions, strict=True))
    )
    return RoundWeights(contributors, state)


def describe_baselines(state: bytes) -> dict[ClientId, Signature]:
    """Return the statistics that each known bank's history predicts; empty without history."""
    decoded = decode_state(state)
    expected = (decoded.baseline + Reference(decoded).shift).T.tolist()
    return {
        client_id: {
            name: value
            for name, value in zip(STATISTIC_NAMES, values, strict=True)
            if not math.isnan(value)
        }
        for client_id, values in zip(decoded.client_ids, expected, strict=True)
    }


def _get_median_norm(state: DetectorState) -> float:
    """Return the median of the banks' latest positive update norms; infinity if there is none."""
    norms = state.update_norm[state.update_norm > 0]
    return float(np.median(norms)) if len(norms) else math.inf
