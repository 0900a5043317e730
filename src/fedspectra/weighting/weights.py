"""From a round's contributions to its published weights."""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from functools import cached_property, partial

import msgspec

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import STATISTIC_NAMES, Signature
from fedspectra.weighting.detector import (
    Decision,
    PreparedRound,
    advance_state,
    decide_contributions,
)
from fedspectra.weighting.fedsdr import decide_by_degree_laplacian
from fedspectra.weighting.history import create_first_state
from fedspectra.weighting.limits import compute_clip_bound, compute_size_cap
from fedspectra.weighting.reference import Reference
from fedspectra.weighting.state import DetectorState, decode_state, encode_state


@dataclass(frozen=True)
class RoundWeights:
    """The contributors, in the order of the contributions, and the next detector state."""

    contributors: tuple[Contributor, ...]
    compute_state: Callable[[], bytes]

    @cached_property
    def state(self) -> bytes:
        """Computed on first use, so that the sum of the updates need not wait for it."""
        return self.compute_state()


class RoundWeigher:
    """`weigh_round` in steps, so that most of the work can precede the end of the round.

    The constructor does all that depends only on the parent. `score_contributions` only fills a
    cache: the result of `weigh_contributions` does not depend on earlier calls.
    """

    def __init__(
        self,
        parent_state: bytes,
        policy: Policy,
        parent_version: int,
        revoked_clients: Collection[ClientId] = (),
    ) -> None:
        self._parent_state = parent_state
        self._settings = policy.weighting
        self._version = parent_version + 1
        self._decisions: dict[ClientId, tuple[Contribution, Decision]] = {}
        self._records: list[DetectorState] = []
        self._prepared: PreparedRound | None = None
        if self._settings.aggregation == "fidelity":
            parent = decode_state(parent_state)
            if client_ids := sorted({*parent.client_ids}.difference(revoked_clients)):
                self._prepared = PreparedRound(parent.select_banks(client_ids), self._settings)

    def score_contributions(self, contributions: Sequence[Contribution]) -> None:
        """Run the detector on some of the round's contributions, at most one per client."""
        if self._prepared and contributions:
            decisions, banks = decide_contributions(
                contributions, self._prepared, self._version, accepted_baselines=()
            )
            self._records.append(banks)
            for contribution, decision in zip(contributions, decisions, strict=True):
                self._decisions[contribution.client_id] = contribution, decision

    def weigh_contributions(
        self,
        contributions: Sequence[Contribution],
        accepted_baselines: Collection[ClientId] = (),
        absent_account_counts: Sequence[int] = (),
    ) -> RoundWeights:
        """Return the decisions and weights of a round that has exactly `contributions`.

        `absent_account_counts` has the sizes of the other enrolled banks.
        """
        count = len(contributions)
        sizes: list[float] = [each.account_count for each in contributions]
        discounts = clip_factors = [1.0] * count
        compute_state: Callable[[], bytes] = partial(bytes, self._parent_state)
        if self._settings.aggregation == "fedavg":
            decisions = [Decision(0.0, 1.0)] * count
        elif self._settings.aggregation == "fedsdr":
            decisions, sizes = decide_by_degree_laplacian(contributions), [1] * count
        else:
            prepared = self._prepared or PreparedRound(
                create_first_state(contributions, self._version), self._settings
            )
            decisions, records = self._complete_decisions(
                contributions, prepared, accepted_baselines
            )
            client_ids = [each.client_id for each in contributions]
            compute_state = partial(
                _compute_state, prepared, client_ids, records, accepted_baselines
            )
            cap = compute_size_cap([*sizes, *absent_account_counts], self._settings.max_size_share)
            sizes = [min(size, cap) for size in sizes]
            norms = prepared.parent.update_norm.tolist()
            bound = compute_clip_bound(norms, self._settings.clip_multiple)
            clip_factors = [
                bound / each.update_norm if each.update_norm > bound else 1.0
                for each in contributions
            ]
            discounts = [1 / math.sqrt(self._version - each.base_version) for each in contributions]

        products = [
            sizes[index] * decisions[index].trust * discounts[index] for index in range(count)
        ]
        total = math.fsum(products)
        contributors = tuple(
            Contributor(
                **msgspec.structs.asdict(contributions[index]),
                suspicion=decision.suspicion,
                flagged=decision.diagnosis is not None,
                diagnosis=decision.diagnosis,
                trust=decision.trust,
                staleness_discount=discounts[index],
                clip_factor=clip_factors[index],
                weight=products[index] / total,
            )
            for index, decision in enumerate(decisions)
        )
        return RoundWeights(contributors, compute_state)

    def _complete_decisions(
        self,
        contributions: Sequence[Contribution],
        prepared: PreparedRound,
        accepted_baselines: Collection[ClientId],
    ) -> tuple[list[Decision], list[DetectorState]]:
        """Return the decisions and batches of records, scoring only what the cache lacks."""
        decisions = {
            each.client_id: cached[1]
            for each in contributions
            if (cached := self._decisions.get(each.client_id))
            and cached[0] == each
            and each.client_id not in accepted_baselines
        }
        records = list(self._records)
        if unscored := [each for each in contributions if each.client_id not in decisions]:
            new_decisions, banks = decide_contributions(
                unscored, prepared, self._version, accepted_baselines
            )
            decisions.update(zip(banks.client_ids, new_decisions, strict=True))
            records.append(banks)
        return [decisions[each.client_id] for each in contributions], records


def weigh_round(
    contributions: Sequence[Contribution],
    parent_state: bytes,
    policy: Policy,
    parent_version: int,
    accepted_baselines: Collection[ClientId] = (),
    revoked_clients: Collection[ClientId] = (),
    absent_account_counts: Sequence[int] = (),
) -> RoundWeights:
    """Return the decisions and weights of version `parent_version + 1`. The weights sum to 1.

    `contributions` has at least one element, and at most one per client.
    """
    weigher = RoundWeigher(parent_state, policy, parent_version, revoked_clients)
    return weigher.weigh_contributions(contributions, accepted_baselines, absent_account_counts)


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


def _compute_state(
    prepared: PreparedRound,
    client_ids: Sequence[ClientId],
    records: Sequence[DetectorState],
    accepted_baselines: Collection[ClientId],
) -> bytes:
    """Return the next state. A bank's last record in `records` is the one that counts."""
    banks = DetectorState.create(client_ids)
    for batch in records:
        banks.assign_banks(batch)
    return encode_state(advance_state(prepared, banks, accepted_baselines))
