"""The weights of docs/weighting.md, under the default aggregation."""

import math
import statistics

from tests.faults.checker.detector.rounds import Detector


class WeightModel:
    """Replays the manifests in order, from version 1."""

    def __init__(self) -> None:
        self._detector = Detector()
        self._norms: dict[str, float] = {}

    def compute_weights(self, manifest: dict) -> list[dict[str, float]]:
        """Return the expected fields of each contributor."""
        settings, entries = manifest["policy"]["weighting"], manifest["contributors"]
        for client in manifest["revoked_clients"]:
            self._norms.pop(client, None)
        norms = {entry["client_id"]: entry["update_norm"] for entry in entries}
        positive = [n for n in (norms if manifest["version"] == 1 else self._norms).values() if n]
        bound = settings["clip_multiple"] * statistics.median(positive) if positive else math.inf
        self._norms |= norms
        results, masses = self._detector.assess_round(manifest), []
        for entry, result in zip(entries, results, strict=True):
            discount = 1 / math.sqrt(max(manifest["version"] - entry["base_version"], 1))
            clip_factor = bound / entry["update_norm"] if entry["update_norm"] > bound else 1
            result.update(staleness_discount=discount, clip_factor=clip_factor)
            masses.append(entry["account_count"] * result["trust"] * discount)
        total = math.fsum(masses)
        return [each | {"weight": mass / total} for each, mass in zip(results, masses, strict=True)]
