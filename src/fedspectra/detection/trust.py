"""From a bank's findings and incidents to its trust."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fedspectra.detection.incidents import Finding, compute_faulty_share, get_open_incident
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.state import BankState
from fedspectra.protocol.evidence import DAY_SECONDS, SLOT_SECONDS
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy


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
        # After a loss of its state, a bank sends one window without a feed before its next part.
        is_recent = bank.window.previous_arrival <= bank.feed_version
        feed = contribution.feed or (bank.last_feed if is_recent else None)
        if feed and bank.data_time:
            window_seconds = max(bank.data_time - feed.window_start, 1)
            incidents = [
                _spread_over_dates(
                    each, bank.faulty_slot_counts, window_seconds, feed.latest_time is None
                )
                for each in bank.incidents
            ]
            share = compute_faulty_share(
                incidents, feed.window_start, bank.data_time, feed.closed_hours
            )
        trust = max(1 - share / PARAMETERS.distrusted_share, policy.flagged_trust)
        max_trust = min((finding.trust for finding in findings), default=1.0)
    repaired_share = 1 - min(max(unrepaired_share, 0.0), 1.0)
    return min(trust + repaired_share * max(policy.repaired_trust - trust, 0.0), max_trust)


def _spread_over_dates(
    incident: Incident, slot_counts: Mapping[str, float], window_seconds: int, is_date_only: bool
) -> Incident:
    """Return a date-only bank's `incident` with its faulty slots spread over its whole dates.

    `window_seconds` lacks the window's last date. One without `slot_counts` is returned as it is.
    """
    start, end = incident.started_at, incident.ended_at
    slot_count = slot_counts.get(str(incident.opened_version))
    if slot_count is None or start is None or end is None:
        return incident
    if (end - start) % DAY_SECONDS and not is_date_only:
        return incident  # The incident has times of day.
    # A score's `age` moves the onset to before the midnight of its date.
    start += (end - start) % DAY_SECONDS
    seconds = max(SLOT_SECONDS * slot_count, end - start - DAY_SECONDS)
    share = min(seconds / (end - start + DAY_SECONDS), 1)
    share *= window_seconds / (window_seconds + DAY_SECONDS)
    return replace(
        incident, started_at=start, ended_at=end + DAY_SECONDS, rate=incident.rate * share
    )
