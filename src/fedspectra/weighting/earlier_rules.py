"""Checks a version of weighting rules 1 from its recorded suspicions onward."""

import math
import statistics
from collections.abc import Iterator
from functools import partial

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contributor, Manifest
from fedspectra.protocol.policy import WeightingPolicy

EARLIER_RULES_COMMIT = "6a1ceb8"
"""The commit whose `verify` also recomputes the suspicions of rules 1."""

_is_close = partial(math.isclose, rel_tol=1e-9)


class EarlierRulesChecker:
    """Checks `fidelity` versions in increasing order."""

    def __init__(self) -> None:
        self._norms: dict[ClientId, float] | None = None
        """Each bank's latest update norm; None unless the checks began at round 1."""

    def find_problems(self, manifest: Manifest) -> Iterator[str]:
        """Yield each flag, trust, discount, clip factor and weight that breaks rules 1."""
        settings, contributors = manifest.policy.weighting, manifest.contributors
        bound = self._advance_clip_bound(manifest)
        products = [
            each.account_count * each.trust * each.staleness_discount for each in contributors
        ]
        total = math.fsum(products)
        for each, product in zip(contributors, products, strict=True):
            if not _has_possible_trust(each, settings):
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
