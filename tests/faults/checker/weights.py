"""The weights of docs/weighting.md, under the default aggregation."""

import math
import statistics

from tests.faults.checker.detector.rounds import Detector


def find_size_cap(sizes: list[float], max_size_share: float) -> float:
    """Bisect for the largest cap that keeps every share within the limit."""
    lower, upper = min(sizes), max(sizes)
    for _ in range(80):
        cap = (lower + upper) / 2
        is_allowed = cap <= max_size_share * sum(min(size, cap) for size in sizes)
        lower, upper = (cap, upper) if is_allowed else (lower, cap)
    return lower


class WeightModel:
    """Replays the manifests in order, from version 1.

    The checker lacks the detectors of earlier rules, so after such a version trust is as published.
    """

    def __init__(self) -> None:
        self._detector = Detector()
        self._has_released_versions = False
        self._norms: dict[str, float] = {}

    def compute_weights(self, manifest: dict) -> list[dict[str, float]]:
        """Return the expected fields of each contributor."""
        settings, entries = manifest["policy"]["weighting"], manifest["contributors"]
        for client in manifest["revoked_clients"]:
            self._norms.pop(client, None)
        norms = {entry["client_id"]: entry["update_norm"] for entry in entries}
        positive = [n for n in (norms if manifest["version"] == 1 else self._norms).values() if n]
        is_released = "absent_account_counts" not in manifest
        self._has_released_versions |= is_released or manifest.get("weighting_rules") == 2
        compute_median = statistics.median if is_released else statistics.median_low
        bound = settings["clip_multiple"] * compute_median(positive) if positive else math.inf
        self._norms |= norms
        sizes = [entry["account_count"] for entry in entries]
        if not is_released:
            counts = sizes + manifest["absent_account_counts"]
            cap = find_size_cap([count**0.5 for count in counts], settings["max_size_share"])
            sizes = [min(count**0.5, cap) for count in sizes]
        if self._has_released_versions:
            results = [{"trust": entry["trust"]} for entry in entries]
        else:
            results = self._detector.assess_round(manifest)
        masses = []
        for entry, size, result in zip(entries, sizes, results, strict=True):
            discount = 1 / math.sqrt(max(manifest["version"] - entry["base_version"], 1))
            clip_factor = bound / entry["update_norm"] if entry["update_norm"] > bound else 1
            result.update(staleness_discount=discount, clip_factor=clip_factor)
            masses.append(size * result["trust"] * discount)
        total = math.fsum(masses)
        return [each | {"weight": mass / total} for each, mass in zip(results, masses, strict=True)]
