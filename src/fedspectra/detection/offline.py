"""The detector without a coordinator, for `inspect`, `backtest` and the benchmarks."""

from collections.abc import Sequence

import msgspec

from fedspectra.detection.detector import Detector
from fedspectra.detection.incidents import Finding
from fedspectra.detection.signatures import SignatureDetector
from fedspectra.detection.state import BankState, DetectorState
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.wire import RELEASE


class _AbsentSignatures(SignatureDetector):
    """Finds nothing. Testing empty signatures would take half of a replay's time."""

    def __init__(self, *_: object) -> None:
        pass

    def assess_banks(
        self, banks: Sequence[BankState], *_: object, **__: object
    ) -> list[list[Finding]]:
        return [[] for _ in banks]


class _StreamDetector(Detector):
    signature_detector_type = _AbsentSignatures


def create_empty_contribution(client_id: str, account_count: int, version: int) -> Contribution:
    """Return a contribution to `version` that has neither scores nor evidence."""
    return Contribution(
        client_id=client_id,
        update_id="",
        update_digest="",
        base_version=version,
        graph_version="",
        account_count=account_count,
        snapshot=version + 1,
        snapshot_id="",
        scores={},
        repaired_scores=None,
        update_norm=1.0,
        validation=ValidationMetrics(),
        release=RELEASE,
    )


def decide_round(
    state: DetectorState,
    policy: WeightingPolicy,
    version: int,
    contributions: Sequence[Contribution],
) -> tuple[DetectorState, list[Contributor]]:
    """Return the state of `version`, and the entry of each of `contributions`, equally weighted.

    A bank that has sent a signature must have one in each later contribution.
    """
    has_signatures = any(each.scores for each in contributions)
    detector = (Detector if has_signatures else _StreamDetector)(state, policy, version)
    pairs = [*zip(contributions, detector.decide_contributions(contributions), strict=True)]
    entries = [
        Contributor(
            **msgspec.structs.asdict(contribution),
            suspicion=decision.suspicion,
            flagged=decision.diagnosis is not None,
            diagnosis=decision.diagnosis,
            trust=decision.trust,
            staleness_discount=1.0,
            clip_factor=1.0,
            weight=1 / len(pairs),
            cursors=decision.bank.cursors,
            incidents=decision.bank.incidents,
        )
        for contribution, decision in pairs
    ]
    banks = {contribution.client_id: decision.bank for contribution, decision in pairs}
    return detector.advance_state(banks, ()), entries
