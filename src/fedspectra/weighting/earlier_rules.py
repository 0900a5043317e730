"""Checks a version of weighting rules 1 to 4 from its recorded suspicions onward."""

import math
import statistics
from collections.abc import Iterator
from functools import partial

from fedspectra.detection.detector import INCIDENT_SUSPICION
from fedspectra.detection.encoding import decode_state
from fedspectra.detection.incidents import get_open_incident
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contributor, Manifest
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.weighting.limits import compute_clip_bound, compute_sizes

EARLIER_RULES_COMMITS = {1: "6a1ceb8", 2: "09fe4e6", 3: "ff29922", 4: "e08632d"}
"""By rules: the commit whose `verify` also recomputes their suspicions."""

_MIN_DIP_TRUST = 0.25
_is_close = partial(math.isclose, rel_tol=1e-9)


class EarlierRulesChecker:
    """Checks `fidelity` versions in increasing order."""

    def __init__(self) -> None:
        self._norms: dict[ClientId, float] | None = None
        """Each bank's latest update norm; None unless the checks began at round 1."""

    def find_problems(self, manifest: Manifest, state: bytes, parent_state: bytes) -> Iterator[str]:
        """Yield each flag, trust, discount, clip factor and weight that breaks its rules.

        `state` and `parent_state` are the detector states of the version and of its parent.
        """
        settings, contributors = manifest.policy.weighting, manifest.contributors
        sizes: list[float] = [each.account_count for each in contributors]
        if manifest.weighting_rules == 1:
            bound, has_possible_trust = self._advance_clip_bound(manifest), _has_possible_trust
        else:
            counts = [
                *(each.account_count for each in contributors),
                *manifest.absent_account_counts,
            ]
            sizes = compute_sizes(counts, settings.max_size_share)
            bound = _compute_recorded_clip_bound(manifest, parent_state)
            has_possible_trust = _has_trust_of_its_incidents
            yield from _check_recorded_banks(manifest, state)
        products = [
            size * each.trust * each.staleness_discount
            for size, each in zip(sizes, contributors, strict=False)
        ]
        total = math.fsum(products)
        for each, product in zip(contributors, products, strict=True):
            if not has_possible_trust(each, settings):
                yield (
                    f"{each.client_id} has flagged {each.flagged} and trust {each.trust}, "
                    f"which its suspicion {each.suspicion} does not allow"
                )
            expected = {
                "staleness_discount": 1 / math.sqrt(manifest.version - each.base_version),
                "weight": product / total,
            }
            if bound is not None:
                expected["clip_factor"] = (
                    bound / each.update_norm if each.update_norm > bound else 1
                )
            for name, value in expected.items():
                if not _is_close(getattr(each, name), value):
                    yield f"{each.client_id} has {name} {getattr(each, name)}, expected {value}"

    def _advance_clip_bound(self, manifest: Manifest) -> float | None:
        """Return the clip bound of `manifest` if it is known, and record its norms."""
        norms = {each.client_id: each.update_norm for each in manifest.contributors}
        if manifest.round > 1 and self._norms is None:
            return None
        earlier = {
            client_id: norm
            for client_id, norm in (self._norms or {}).items()
            if client_id not in manifest.revoked_clients
        }
        self._norms = earlier | norms
        positive = [norm for norm in (earlier or norms).values() if norm > 0]
        return manifest.policy.weighting.clip_multiple * statistics.median(positive or [math.inf])


def _compute_recorded_clip_bound(manifest: Manifest, parent_state: bytes) -> float:
    """Return the clip bound of rules 2 to 4, from the norms in `parent_state`."""
    norms = [
        bank.update_norm
        for client_id, bank in decode_state(parent_state).banks.items()
        if client_id not in manifest.revoked_clients
    ] or [each.update_norm for each in manifest.contributors]
    return compute_clip_bound(norms, manifest.policy.weighting.clip_multiple)


def _check_recorded_banks(manifest: Manifest, state: bytes) -> Iterator[str]:
    """Yield each contributor whose entry differs from its record in the detector's `state`."""
    banks = decode_state(state).banks
    for each in manifest.contributors:
        bank = banks.get(each.client_id)
        for name in ("incidents", "cursors", "update_norm"):
            if bank is None or getattr(each, name) != getattr(bank, name):
                yield f"{each.client_id} has other {name} than the detector state records"


def _has_trust_of_its_incidents(entry: Contributor, settings: WeightingPolicy) -> bool:
    """Return whether rules 2 to 4 allow the flag and the trust of `entry`."""
    has_incident = get_open_incident(entry.incidents) is not None
    if not entry.flagged == has_incident == (entry.diagnosis is not None):
        return False
    if entry.flagged:
        max_trust = settings.repaired_trust if entry.repaired_scores else 0.0
        max_trust = max(max_trust, settings.flagged_trust)
        return entry.suspicion > 0 and settings.flagged_trust <= entry.trust <= max_trust + 1e-9
    if not (entry.suspicion or entry.incidents):
        return entry.trust == 1
    # A new `false_incident_rate` can raise a level above 1 before the next interval alarms it.
    min_trust = min(settings.flagged_trust, _MIN_DIP_TRUST) if entry.incidents else _MIN_DIP_TRUST
    max_trust = _MIN_DIP_TRUST if entry.suspicion > INCIDENT_SUSPICION else 1.0
    return min_trust <= entry.trust <= max_trust


def _has_possible_trust(entry: Contributor, settings: WeightingPolicy) -> bool:
    """Between the two thresholds, the flag depends on the detector state, so both are possible."""
    if not (settings.flag_threshold and settings.release_threshold):
        return False
    lower, upper = sorted((settings.flag_threshold, settings.release_threshold))
    if entry.diagnosis is None:
        return not entry.flagged and entry.suspicion < upper and entry.trust == 1
    is_repaired = entry.repaired_scores is not None and entry.trust == settings.repaired_trust
    has_low_trust = is_repaired or entry.trust == settings.flagged_trust
    return entry.flagged and entry.suspicion >= lower and has_low_trust
