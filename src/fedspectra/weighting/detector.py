"""One round of the detector: a decision about each contribution, and the next state."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

import numpy as np

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.signature import Diagnosis
from fedspectra.weighting.diagnosis import choose_tests, diagnose_bank
from fedspectra.weighting.history import (
    absorb_shift,
    accept_baselines,
    archive_snapshots,
    get_thresholds,
    record_snapshots,
)
from fedspectra.weighting.reference import Reference
from fedspectra.weighting.scoring import score_signatures
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import stack_signatures


@dataclass(frozen=True)
class Decision:
    """The decision on one contribution. It has a diagnosis if and only if it is flagged."""

    suspicion: float
    trust: float
    diagnosis: Diagnosis | None = None


class PreparedRound:
    """All that depends only on the parent state. Nothing modifies it once it is constructed."""

    def __init__(self, parent: DetectorState, policy: WeightingPolicy) -> None:
        self.parent, self.policy = parent, policy
        self.reference = Reference(parent)
        self.archived = parent.select_banks(parent.client_ids.tolist())
        """Each bank's record as it will be when the bank reports a new snapshot."""
        archive_snapshots(self.archived, self.reference, policy)


def decide_contributions(
    contributions: Sequence[Contribution],
    prepared: PreparedRound,
    version: int,
    accepted_baselines: Collection[ClientId],
) -> tuple[list[Decision], DetectorState]:
    """Return the decisions of `version`, and the contributors' records in its state.

    A decision and a record depend only on the parent and on their own contribution.
    """
    reference = prepared.reference
    banks = prepared.parent.select_banks([each.client_id for each in contributions])
    accepted = banks.select_banks(list(accepted_baselines))
    accept_baselines(accepted, reference)
    banks.assign_banks(accepted)

    changed = [
        contribution
        for contribution, snapshot_id in zip(contributions, banks.snapshot_ids, strict=True)
        if contribution.snapshot_id != snapshot_id
    ]
    advanced = prepared.archived.select_banks([each.client_id for each in changed])
    advanced.assign_banks(accepted)
    record_snapshots(advanced, changed, version)
    banks.assign_banks(advanced)
    banks.update_norm[:] = [each.update_norm for each in contributions]
    return _decide_banks(contributions, banks, reference, prepared.policy), banks


def advance_state(
    prepared: PreparedRound, banks: DetectorState, accepted_baselines: Collection[ClientId]
) -> DetectorState:
    """Return the next state, given the contributors' records from `decide_contributions`."""
    state = prepared.parent.select_banks(sorted({*prepared.parent.client_ids, *banks.client_ids}))
    parent_snapshot_ids = state.snapshot_ids.copy()
    accepted = state.select_banks(list(accepted_baselines))
    accept_baselines(accepted, prepared.reference)
    state.assign_banks(accepted)
    state.assign_banks(banks)
    absorb_shift(state, prepared.reference, int((state.snapshot_ids != parent_snapshot_ids).sum()))
    return state


def _decide_banks(
    contributions: Sequence[Contribution],
    banks: DetectorState,
    reference: Reference,
    policy: WeightingPolicy,
) -> list[Decision]:
    evidence = score_signatures(reference, banks.latest, banks)
    suspicions = np.maximum(evidence.scores.max(axis=0), 0)
    decisions = [Decision(suspicion, 1.0) for suspicion in suspicions.tolist()]
    flagged_indices = np.flatnonzero(suspicions >= get_thresholds(banks, policy)).tolist()
    repaired_ids = _find_repaired(
        [contributions[index] for index in flagged_indices], banks, reference, policy
    )
    test_indices = choose_tests(evidence)
    for index in flagged_indices:
        is_repaired = contributions[index].client_id in repaired_ids
        decisions[index] = Decision(
            decisions[index].suspicion,
            policy.repaired_trust if is_repaired else policy.flagged_trust,
            diagnose_bank(evidence, test_indices[index], index, int(banks.first_snapshot[index])),
        )
    return decisions


def _find_repaired(
    flagged: Sequence[Contribution],
    banks: DetectorState,
    reference: Reference,
    policy: WeightingPolicy,
) -> set[ClientId]:
    """Return the banks whose repaired graph passes every test."""
    signatures = {each.client_id: each.repaired_scores for each in flagged if each.repaired_scores}
    if not signatures:
        return set()
    repaired = banks.select_banks(list(signatures))
    evidence = score_signatures(reference, stack_signatures(list(signatures.values())), repaired)
    return set(repaired.client_ids[evidence.scores.max(axis=0) < policy.release_threshold])
