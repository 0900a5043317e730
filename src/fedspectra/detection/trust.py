"""From a bank's findings and incidents to its trust."""

from collections.abc import Sequence

from fedspectra.detection.incidents import Finding, get_open_incident
from fedspectra.detection.state import BankState
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy

DISTRUSTED_SHARE = 0.1
"""A window with this share of faulty rows has the trust of an open incident."""


def compute_trust(
    bank: BankState,
    findings: Sequence[Finding],
    contribution: Contribution,
    unrepaired_share: float,
    policy: WeightingPolicy,
) -> float:
    """Return the trust in `contribution`, given `bank` and its `findings` after it."""
    if get_open_incident(bank.incidents):
        trust, max_trust = policy.flagged_trust, 1.0
    else:
        share = (
            _compute_faulty_share(bank, contribution.feed.window_start) if contribution.feed else 0
        )
        trust = max(1 - share / DISTRUSTED_SHARE, policy.flagged_trust)
        max_trust = min((finding.trust for finding in findings), default=1.0)
    repaired_share = 1 - min(max(unrepaired_share, 0.0), 1.0)
    return min(trust + repaired_share * max(policy.repaired_trust - trust, 0.0), max_trust)


def _compute_faulty_share(bank: BankState, window_start: int) -> float:
    """Return the share of the window's rows that the bank's closed incidents have affected."""
    if bank.data_time is None or bank.data_time <= window_start:
        return 0.0
    faulty_seconds = 0.0
    for incident in bank.incidents:
        # The rows of a pause either arrive late, or make the incident a drop.
        if incident.ended_at is not None and not incident.is_accepted and incident.kind != "stale":
            started_at = max(incident.started_at or incident.ended_at, window_start)
            faulty_seconds += incident.rate * max(incident.ended_at - started_at, 0)
    return faulty_seconds / (bank.data_time - window_start)
