"""The weights of docs/weighting.md, under the default aggregation."""

import math
import statistics
from collections.abc import Callable

from tests.faults.checker.detector.published_state import decode_detector
from tests.faults.checker.detector.rounds import Detector


def find_size_cap(sizes: list[float], max_size_share: float) -> float:
    """Bisect for the largest cap that keeps every share within the limit."""
    lower, upper = min(sizes), max(sizes)
    for _ in range(80):
        cap = (lower + upper) / 2
        is_allowed = cap <= max_size_share * sum(min(size, cap) for size in sizes)
        lower, upper = (cap, upper) if is_allowed else (lower, cap)
    return lower


def has_earlier_rules(manifest: dict) -> bool:
    """Return whether an earlier release has weighed the training version of `manifest`."""
    return "absent_account_counts" not in manifest or manifest.get("weighting_rules") in (2, 3, 4)


class WeightModel:
    """Replays the manifests in order, from version 1.

    It lacks the detectors of earlier rules, so the trust of their versions is as published, and
    `check_released_weights` recomputes that of rules 4. So is the trust of the version that
    migrates their state, from which it continues.
    """

    def __init__(self, read_state: Callable[[str], dict]) -> None:
        """`read_state` returns the published detector state with a given digest."""
        self._read_state = read_state
        self._detector: Detector | None = Detector()
        self._norms: dict[str, float] = {}

    def compute_weights(self, manifest: dict) -> list[dict[str, float]]:
        """Return the expected fields of each contributor."""
        settings, entries = manifest["policy"]["weighting"], manifest["contributors"]
        for client in manifest["revoked_clients"]:
            self._norms.pop(client, None)
        norms = {entry["client_id"]: entry["update_norm"] for entry in entries}
        positive = [n for n in (norms if manifest["version"] == 1 else self._norms).values() if n]
        is_released = "absent_account_counts" not in manifest
        compute_median = statistics.median if is_released else statistics.median_low
        bound = settings["clip_multiple"] * compute_median(positive) if positive else math.inf
        self._norms |= norms
        sizes = [entry["account_count"] for entry in entries]
        if not is_released:
            counts = sizes + manifest["absent_account_counts"]
            cap = find_size_cap([count**0.5 for count in counts], settings["max_size_share"])
            sizes = [min(count**0.5, cap) for count in sizes]
        results = [{"trust": entry["trust"]} for entry in entries]
        if has_earlier_rules(manifest):
            self._detector = None
        elif self._detector is None:
            self._detector = decode_detector(self._read_state(manifest["detector_state_digest"]))
        else:
            results = self._detector.assess_round(manifest)
        rollback_version = manifest.get("lineage", {}).get("rollback_version", 0)
        later = [e["update_norm"] for e in entries if e["base_version"] >= rollback_version]
        later_median = compute_median([norm for norm in later if norm] or [0.0])
        max_age = math.inf if has_earlier_rules(manifest) else 17
        masses = []
        for entry, size, result in zip(entries, sizes, results, strict=True):
            age = min(max(manifest["version"] - entry["base_version"], 1), max_age)
            discount, limit = 1 / math.sqrt(age), bound
            if entry["base_version"] < rollback_version:
                limit = min(bound, settings["clip_multiple"] * later_median)
            clip_factor = limit / entry["update_norm"] if entry["update_norm"] > limit else 1
            result.update(staleness_discount=discount, clip_factor=clip_factor)
            masses.append(size * result["trust"] * discount)
        total = math.fsum(masses)
        return [each | {"weight": mass / total} for each, mass in zip(results, masses, strict=True)]
