"""From a bank's findings and incidents to its trust."""

from collections.abc import Sequence

from msgspec.structs import replace

from fedspectra.detection.incidents import Finding, compute_faulty_share, get_open_incident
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
        share = 0.0
        if contribution.feed and bank.data_time:
            feed = contribution.feed
            shares = {(c.started_at, c.ended_at): c.remaining_share for c in feed.corrections}
            incidents = [
                replace(
                    each, rate=each.rate * shares.get((each.started_at or 0, each.ended_at or 0), 1)
                )
                for each in bank.incidents
            ]
            share = compute_faulty_share(incidents, feed.window_start, bank.data_time)
        trust = max(1 - share / DISTRUSTED_SHARE, policy.flagged_trust)
        max_trust = min((finding.trust for finding in findings), default=1.0)
    repaired_share = 1 - min(max(unrepaired_share, 0.0), 1.0)
    return min(trust + repaired_share * max(policy.repaired_trust - trust, 0.0), max_trust)
