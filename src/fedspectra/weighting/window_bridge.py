"""Adds the tests of full windows to the detector, for the banks that report no stream."""

import dataclasses
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from fedspectra.detection.detector import INCIDENT_SUSPICION, Decision, Detector
from fedspectra.detection.incidents import Finding
from fedspectra.detection.state import BankState, DetectorState
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.weighting import detector, state
from fedspectra.weighting.history import create_first_state


class WindowDetector(Detector):
    """A `Detector` that also tests the signatures of whole windows."""

    def __init__(self, parent: DetectorState, policy: WeightingPolicy, version: int) -> None:
        super().__init__(parent, policy, version)
        self._prepared: detector.PreparedRound | None = None
        self._records: list[state.DetectorState] = []
        if parent.banks:
            windows = state.decode_state(parent.windows).select_banks(sorted(parent.banks))
            self._prepared = detector.PreparedRound(windows, policy)

    def decide_contributions(
        self, contributions: Sequence[Contribution], accepted_baselines: Collection[ClientId] = ()
    ) -> list[Decision]:
        version = self._context.version
        if self._prepared is None or not self.parent.banks:
            first_state = create_first_state(contributions, version)
            self._prepared = detector.PreparedRound(first_state, self._policy)
        results, records = detector.decide_contributions(
            contributions, self._prepared, version, accepted_baselines
        )
        self._records.append(records)
        decisions = []
        for contribution, result in zip(contributions, results, strict=True):
            bank = self._copy_bank(contribution.client_id, accepted_baselines)
            findings = []
            if (found := result.diagnosis) and not contribution.feed:
                level = result.suspicion / INCIDENT_SUSPICION
                details = (found.rate, found.evidence, found.first_snapshot)
                findings.append(Finding(found.kind, level, 1.0, True, False, *details))
            decision = self._decide_contribution(contribution, bank, findings)
            if not contribution.feed and not bank.accumulators:
                decision = dataclasses.replace(decision, **vars(result))
            decisions.append(decision)
        return decisions

    def advance_state(
        self, contributors: Mapping[ClientId, BankState], accepted_baselines: Collection[ClientId]
    ) -> DetectorState:
        assert self._prepared is not None
        banks = state.DetectorState.create(list(contributors))
        for batch in self._records:
            banks.assign_banks(batch)
        windows = detector.advance_state(self._prepared, banks, accepted_baselines)
        advanced = super().advance_state(contributors, accepted_baselines)
        return replace(advanced, windows=state.encode_state(windows))
