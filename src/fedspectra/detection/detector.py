"""One round of the detector: a decision about each contribution, and the next state."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from statistics import median_low
from typing import ClassVar

from msgspec.structs import replace

from fedspectra.detection.acceptance import find_accepted_version, remove_accepted_scores
from fedspectra.detection.accumulation import (
    RoundContext,
    add_evidence,
    add_interval,
    list_findings,
)
from fedspectra.detection.feeds import (
    CONCLUSIVE_WEIGHT,
    Excused,
    find_silence,
    observe_clock,
    observe_delivery,
)
from fedspectra.detection.incidents import (
    Finding,
    accept_open_incident,
    apply_corrections,
    get_open_incident,
    update_incidents,
)
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.signatures import SignatureDetector, create_first_banks
from fedspectra.detection.source_changes import transfer_alarms_to_window
from fedspectra.detection.state import BankState, DetectorState
from fedspectra.detection.stream_statistics import (
    CLOCK_SOURCE,
    DORMANT_PAIRS,
    INTERNAL_PAIRS,
    NEW_PAIRS,
)
from fedspectra.detection.trust import compute_trust
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.evidence import STREAM_SOURCE, FeedStatus, Interval
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.signature import Diagnosis

INCIDENT_SUSPICION = 4.0
"""The suspicion at which an incident opens."""


@dataclass(frozen=True)
class Decision:
    """The decision on one contribution. It has a diagnosis exactly if an incident is open."""

    suspicion: float
    trust: float
    diagnosis: Diagnosis | None = None
    bank: BankState = field(default_factory=BankState)
    """The bank's record after the contribution."""


class Detector:
    """Decides the contributions of `version`.

    A decision depends only on `parent` and on its own contribution, never on who else reports.
    """

    signature_detector_type: ClassVar[type[SignatureDetector]] = SignatureDetector

    def __init__(self, parent: DetectorState, policy: WeightingPolicy, version: int) -> None:
        self.parent, self._policy = parent, policy
        # Healthy peaks have a heavy tail; journal/stream-detection.md has the measured rates.
        threshold_factor = 1 / math.sqrt(math.sqrt(policy.false_incident_rate))
        self._context = RoundContext(version, threshold_factor, _compute_common_modes(parent))
        self._signatures = self.signature_detector_type(parent.banks.values(), threshold_factor)

    def decide_contributions(
        self, contributions: Sequence[Contribution], accepted_baselines: Collection[ClientId] = ()
    ) -> list[Decision]:
        """Return the decision on each of `contributions`, at most one per bank."""
        banks = [self._copy_bank(each.client_id, accepted_baselines) for each in contributions]
        signatures, context = self._signatures, self._context
        contributions = [
            _remove_accepted_scores(each, bank.incidents)
            for each, bank in zip(contributions, banks, strict=True)
        ]
        for bank, contribution in zip(banks, contributions, strict=True):
            transfer_alarms_to_window(bank, contribution)
        if not self.parent.banks:
            first_banks = create_first_banks(contributions, context.version)
            signatures = SignatureDetector(first_banks, context.threshold_factor)
        findings = signatures.assess_banks(banks, contributions, context.version)
        decide = partial(self._decide_contribution, signatures)
        return list(map(decide, contributions, banks, findings))

    def advance_state(
        self, contributors: Mapping[ClientId, BankState], accepted_baselines: Collection[ClientId]
    ) -> DetectorState:
        """Return the state of this version, given the `Decision.bank` of its `contributors`."""
        banks = dict(self.parent.banks)
        for client_id in banks.keys() & accepted_baselines:
            banks[client_id] = self._copy_bank(client_id, accepted_baselines)
        banks |= contributors
        revoked = {
            client_id: self._copy_bank(client_id, accepted_baselines)
            for client_id in self.parent.revoked_banks
            if client_id not in banks
        }
        return DetectorState(banks=dict(sorted(banks.items())), revoked_banks=revoked)

    def _copy_bank(
        self, client_id: ClientId, accepted_baselines: Collection[ClientId]
    ) -> BankState:
        """Return a copy of a bank's record in the parent, after any acceptance by an operator."""
        stored = self.parent.banks.get(client_id) or self.parent.revoked_banks.get(client_id)
        bank = (stored or BankState()).copy()
        if client_id in accepted_baselines:
            if "feed_age" in bank.accumulators:
                bank.delivery = Excused()
            bank.accumulators, bank.clock = {}, None
            has_signature_alarm = bool(bank.window.kind or bank.accounts.alarms)
            self._signatures.accept_bank(bank)
            bank.incidents = accept_open_incident(
                bank.incidents, self._context.version, bank.data_time, has_signature_alarm
            )
        return bank

    def _decide_contribution(
        self,
        signatures: SignatureDetector,
        contribution: Contribution,
        bank: BankState,
        other_findings: Sequence[Finding],
    ) -> Decision:
        """Add `contribution` to `bank`, and return the decision."""
        context, feed = self._context, contribution.feed
        bank.update_norm = contribution.update_norm
        counted = add_evidence(bank, contribution.evidence, context, other_findings, feed)
        if feed:
            has_delivered = any(each.weight for each in counted.get(STREAM_SOURCE, ()))
            for interval in _observe_feed(bank, feed, has_delivered, contribution):
                add_interval(bank, CLOCK_SOURCE, interval, context, other_findings)

        findings = [*list_findings(bank, context), *other_findings]
        if feed and (silence := find_silence(bank.delivery, feed, contribution.snapshot)):
            findings.append(silence)
        bank.incidents = update_incidents(bank.incidents, findings, context.version, bank.data_time)
        if contribution.feed and bank.incidents:
            bank.last_feed, bank.feed_version = contribution.feed, context.version
            bank.incidents = apply_corrections(bank.incidents, contribution.feed.corrections)
        diagnosis = None
        if incident := get_open_incident(bank.incidents):
            if "transfers" in contribution.set_aside_tables:
                incident = replace(incident, has_set_aside_parts=True)
                bank.incidents = (*bank.incidents[:-1], incident)
            diagnosis = Diagnosis(
                kind=incident.kind,
                rate=incident.rate,
                first_snapshot=incident.first_snapshot,
                evidence=incident.evidence,
                has_set_aside_parts=incident.has_set_aside_parts,
            )
        suspicion = INCIDENT_SUSPICION * max((finding.level for finding in findings), default=0.0)
        unrepaired_share = signatures.estimate_unrepaired_share(bank, contribution)
        trust = compute_trust(bank, findings, contribution, unrepaired_share, self._policy)
        return Decision(suspicion, trust, diagnosis, bank)


def _observe_feed(
    bank: BankState, feed: FeedStatus, has_delivered: bool, contribution: Contribution
) -> list[Interval]:
    """Advance the two feed states of `bank`, and return the intervals that change their alarms."""
    is_refused = "transfers" in contribution.set_aside_tables
    bank.delivery, age_score = observe_delivery(bank.delivery, feed, has_delivered, is_refused)
    bank.clock, offset_score = observe_clock(bank.clock, feed)
    if offset_score and not (offset_score.rate or has_delivered):
        offset_score = None  # The incident ends with the scored slots, which can lag the offset.
    jump_time = feed.clock_offset.jump_time if feed.clock_offset else None
    return [
        Interval(
            token="",
            snapshot=contribution.snapshot,
            start_time=onset if score.rate and onset else bank.data_time,
            end_time=bank.data_time,
            weight=CONCLUSIVE_WEIGHT,
            scores={name: score},
        )
        for name, score, onset in (
            ("clock_offset", offset_score, jump_time),
            ("feed_age", age_score, None),
        )
        if score and bool(score.rate) != (name in bank.accumulators)
    ]


def _remove_accepted_scores(
    contribution: Contribution, incidents: Sequence[Incident]
) -> Contribution:
    """Return `contribution` without the scores against a baseline that has since been replaced.

    The bank learns of an acceptance from its base version.
    """
    if find_accepted_version(incidents) <= contribution.base_version:
        return contribution
    evidence = {
        source: replace(each, intervals=remove_accepted_scores(each.intervals, incidents))
        for source, each in contribution.evidence.items()
    }
    return replace(contribution, evidence=evidence)


def _compute_common_modes(state: DetectorState) -> dict[str, float]:
    """Return `RoundContext.common_modes`, from the median of the banks without an incident.

    An event moves unlike banks by unlike amounts, so it discounts deviations; subtracting the
    median would leave most of a large bank's.
    """
    deviations: dict[str, list[float]] = defaultdict(list)
    for bank in state.banks.values():
        if not get_open_incident(bank.incidents):
            for name, deviation in bank.recent_deviations.items():
                deviations[name].append(deviation)
    shares = {}
    for name, values in deviations.items():
        if len(values) >= PARAMETERS.min_common_mode_bank_count:
            error = PARAMETERS.common_mode_error / math.sqrt(len(values))
            excess = max(median_low(values) - error - PARAMETERS.min_common_mode, 0.0)
            shares[name] = min(excess / PARAMETERS.common_mode_width, 1.0)
    # An event that brings new pairs brings new internal ones too, which few banks can show.
    if NEW_PAIRS.name in shares:
        for name in (DORMANT_PAIRS.name, INTERNAL_PAIRS.name):
            shares[name] = max(shares.get(name, 0.0), shares[NEW_PAIRS.name])
    return shares
