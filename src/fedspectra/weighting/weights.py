"""From a round's contributions to its published weights."""

import math
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import cast

import msgspec

from fedspectra.detection.detector import Decision, Detector
from fedspectra.detection.encoding import decode_state, encode_state
from fedspectra.detection.state import BankState
from fedspectra.protocol.base import ClientId, Message
from fedspectra.protocol.evidence import Cursor
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import Diagnosis
from fedspectra.weighting.fedsdr import decide_by_degree_laplacian
from fedspectra.weighting.limits import compute_clip_bound, compute_sizes

_MAX_UPDATE_AGE = 17
"""In versions, as the default `staleness_limit` allows. A skip to the floor adds about 10^12."""


@dataclass(frozen=True)
class RoundWeights:
    """The contributors, in the order of the contributions, and the next detector state."""

    contributors: tuple[Contributor, ...]
    compute_state: Callable[[], bytes]

    @cached_property
    def state(self) -> bytes:
        """Computed on first use, so that the sum of the updates need not wait for it."""
        return self.compute_state()


class EncodedDecision(Message, frozen=True, array_like=True):
    """A `Decision` that another process can pass on. Decoding its record could change its bytes."""

    suspicion: float
    trust: float
    diagnosis: Diagnosis | None
    cursors: dict[str, Cursor]
    incidents: tuple[Incident, ...]
    record: msgspec.Raw
    """`Decision.bank` as the detector state has it."""

    @classmethod
    def from_decision(cls, decision: Decision) -> "EncodedDecision":
        bank = decision.bank
        fields = decision.suspicion, decision.trust, decision.diagnosis
        return cls(*fields, bank.cursors, bank.incidents, msgspec.Raw(encode_state(bank)))


ScoredContribution = tuple[Contribution, EncodedDecision | None]


class RoundWeigher:
    """`weigh_round` in steps, so that most of the work can precede the end of the round.

    The constructor does all that depends only on the parent. `add_scores` only fills a
    cache: the result of `weigh_contributions` does not depend on earlier calls.
    """

    def __init__(
        self,
        parent_state: bytes,
        policy: Policy,
        parent_version: int,
        revoked_clients: Collection[ClientId] = (),
    ) -> None:
        self._parent_state, self._has_revocations = parent_state, bool(revoked_clients)
        self._settings = policy.weighting
        self._version = parent_version + 1
        self._decisions: dict[ClientId, ScoredContribution] = {}
        self._parent = decode_state(parent_state).revoke_banks(revoked_clients, self._version)
        self._detector: Detector | None = None
        if self._settings.aggregation == "fidelity":
            self._detector = Detector(self._parent, self._settings, self._version)

    def score_contributions(
        self, contributions: Sequence[Contribution]
    ) -> list[ScoredContribution]:
        """Run the detector on some of the round's contributions, at most one per client."""
        # Without a bank in the parent, the contributors are compared with each other.
        if not (self._detector and self._detector.parent.banks and contributions):
            return [(each, None) for each in contributions]
        decisions = self._detector.decide_contributions(contributions)
        return [*zip(contributions, map(EncodedDecision.from_decision, decisions), strict=True)]

    def add_scores(self, scores: Iterable[ScoredContribution]) -> None:
        """Keep a result of `score_contributions`, which a copy of this object may have computed."""
        self._decisions |= {each[0].client_id: each for each in scores}

    def weigh_contributions(
        self,
        contributions: Sequence[Contribution],
        accepted_baselines: Collection[ClientId] = (),
        absent_account_counts: Sequence[int] = (),
        rollback_version: int = 0,
    ) -> RoundWeights:
        """Return the decisions and weights of a round that has exactly `contributions`.

        `absent_account_counts` has the sizes of the other enrolled banks. `rollback_version` is
        that of the parent's lineage.
        """
        count = len(contributions)
        sizes: list[float] = [each.account_count for each in contributions]
        discounts = clip_factors = [1.0] * count
        compute_state: Callable[[], bytes] = partial(bytes, self._parent_state)
        if (detector := self._detector) is None:
            baseline = [Decision(0.0, 1.0)] * count
            if self._settings.aggregation == "fedsdr":
                baseline, sizes = decide_by_degree_laplacian(contributions), [1] * count
            # The detector is suspended, but the operator's changes are in this version only.
            state = self._parent
            if state.banks or accepted_baselines or self._has_revocations:
                suspended = Detector(state, self._settings, self._version)
                state = suspended.advance_state({}, accepted_baselines)
                for each in contributions:
                    if record := state.banks.get(each.client_id):
                        norm = each.update_norm
                        state.banks[each.client_id] = msgspec.structs.replace(
                            record, update_norm=norm
                        )
                compute_state = partial(encode_state, state)
            # A bank keeps its baselines and its uncounted evidence by its incidents and cursors.
            records = state.revoked_banks | state.banks
            decisions = [
                EncodedDecision.from_decision(
                    replace(decision, bank=records.get(each.client_id, decision.bank))
                )
                for each, decision in zip(contributions, baseline, strict=True)
            ]
        else:
            decisions = self._complete_decisions(contributions, detector, accepted_baselines)
            banks = {
                each.client_id: decision.record
                for each, decision in zip(contributions, decisions, strict=True)
            }
            compute_state = partial(_compute_state, detector, banks, accepted_baselines)
            account_counts = [
                *(each.account_count for each in contributions),
                *absent_account_counts,
            ]
            sizes = compute_sizes(account_counts, self._settings.max_size_share)
            clip_factors = self._compute_clip_factors(contributions, rollback_version)
            ages = (self._version - each.base_version for each in contributions)
            discounts = [1 / math.sqrt(min(age, _MAX_UPDATE_AGE)) for age in ages]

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
                cursors=decision.cursors,
                incidents=decision.incidents,
            )
            for index, decision in enumerate(decisions)
        )
        return RoundWeights(contributors, compute_state)

    def _compute_clip_factors(
        self, contributions: Sequence[Contribution], rollback_version: int
    ) -> list[float]:
        """The parent's norms may be of a model that a rollback has abandoned, so the updates on
        later bases also bound those on earlier ones. Without any, that bound is 0."""
        assert self._detector
        norms = (each.update_norm for each in self._detector.parent.banks.values() or contributions)
        bound = compute_clip_bound(norms, multiple := self._settings.clip_multiple)
        norms = (
            each.update_norm for each in contributions if each.base_version >= rollback_version
        )
        later_bound = compute_clip_bound(norms, multiple)
        abandoned_bound = min(bound, later_bound) if later_bound < math.inf else 0.0
        bounds = (
            abandoned_bound if i.base_version < rollback_version else bound for i in contributions
        )
        return [
            limit / each.update_norm if each.update_norm > limit else 1.0
            for each, limit in zip(contributions, bounds, strict=True)
        ]

    def _complete_decisions(
        self,
        contributions: Sequence[Contribution],
        detector: Detector,
        accepted_baselines: Collection[ClientId],
    ) -> list[EncodedDecision]:
        """Return the decisions on `contributions`, computing only those that the cache lacks."""
        decisions = {
            each.client_id: cached[1]
            for each in contributions
            if (cached := self._decisions.get(each.client_id))
            and cached[1]
            and cached[0] == each
            and each.client_id not in accepted_baselines
        }
        if unscored := [each for each in contributions if each.client_id not in decisions]:
            new_decisions = detector.decide_contributions(unscored, accepted_baselines)
            for each, decision in zip(unscored, new_decisions, strict=True):
                decisions[each.client_id] = EncodedDecision.from_decision(decision)
        return [decisions[each.client_id] for each in contributions]


def weigh_round(
    contributions: Sequence[Contribution],
    parent_state: bytes,
    policy: Policy,
    parent_version: int,
    accepted_baselines: Collection[ClientId] = (),
    revoked_clients: Collection[ClientId] = (),
    absent_account_counts: Sequence[int] = (),
    rollback_version: int = 0,
) -> RoundWeights:
    """Return the decisions and weights of version `parent_version + 1`. The weights sum to 1.

    `contributions` has at least one element, and at most one per client.
    """
    weigher = RoundWeigher(parent_state, policy, parent_version, revoked_clients)
    return weigher.weigh_contributions(
        contributions, accepted_baselines, absent_account_counts, rollback_version
    )


def _compute_state(
    detector: Detector,
    records: dict[ClientId, msgspec.Raw],
    accepted_baselines: Collection[ClientId],
) -> bytes:
    banks = cast(dict[ClientId, BankState], records)  # `advance_state` only moves them.
    return encode_state(detector.advance_state(banks, accepted_baselines))
