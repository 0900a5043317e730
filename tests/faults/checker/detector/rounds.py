"""The sections "A round" and "Archiving a snapshot": the detector's state across versions."""

from dataclasses import dataclass, field, fields, replace

import numpy as np

from tests.faults.checker.detector.reference import Banks, Reference, replace_absent
from tests.faults.checker.detector.scores import Assessment, assess_banks
from tests.faults.checker.detector.specification import INDEX, NAMES, TESTS


def _create_absent() -> np.ndarray:
    return np.full(len(NAMES), np.nan)


def _round_values(values) -> np.ndarray:
    return np.asarray(values, np.float32).astype(np.float64)


def _convert_scores(scores: dict[str, float]) -> dict[str, np.ndarray]:
    return {
        "latest": _round_values([scores.get(name, np.nan) for name in NAMES]),
        "errors": _round_values([scores.get(f"{name}.error", np.nan) for name in NAMES]),
    }


@dataclass
class Bank:
    snapshot_id: str = ""
    index: int = -1
    latest: np.ndarray = field(default_factory=_create_absent)
    errors: np.ndarray = field(default_factory=_create_absent)
    baseline: np.ndarray = field(default_factory=_create_absent)
    previous: np.ndarray = field(default_factory=_create_absent)
    volatility: np.ndarray = field(default_factory=lambda: np.zeros(len(TESTS)))
    """By test. The coefficient is 0 outside the history tests."""
    baseline_count: int = 0
    flag_count: int = 0
    flag_kind: int = 0
    arrival: int = 0
    previous_arrival: int = 0
    accepted: bool = False

    def record_snapshot(self, entry: dict, version: int) -> None:
        vars(self).update(_convert_scores(entry["scores"]), snapshot_id=entry["snapshot_id"])
        self.previous_arrival, self.arrival = self.arrival, version

    def get_threshold(self, settings: dict) -> float:
        return settings["release_threshold" if self.flag_count else "flag_threshold"]


def _stack_banks(banks: list[Bank]) -> Banks:
    return Banks(**{f.name: np.array([getattr(b, f.name) for b in banks]) for f in fields(Bank)})


def _assess_each(reference: Reference, banks: list[Bank]) -> list[Assessment]:
    if not banks:
        return []
    columns = assess_banks(reference, _stack_banks(banks))
    return [Assessment(*row) for row in zip(*columns, strict=True)]


class Detector:
    """Replays the manifests in order, from version 1."""

    def __init__(self) -> None:
        self._banks: dict[str, Bank] = {}

    def assess_round(self, manifest: dict) -> list[dict[str, float]]:
        """Return each contributor's `suspicion`, `flagged` and `trust`."""
        settings, entries = manifest["policy"]["weighting"], manifest["contributors"]
        banks, version = self._banks, manifest["version"]
        for client in manifest["revoked_clients"]:
            banks.pop(client, None)
        for entry in [] if banks else entries:
            banks.setdefault(entry["client_id"], Bank()).record_snapshot(entry, version)
        parent = [banks[client] for client in sorted(banks)]
        for index, bank in enumerate(parent):
            bank.index = index
        reference = Reference(_stack_banks(parent))

        contributors = [banks.setdefault(entry["client_id"], Bank()) for entry in entries]
        for client in manifest["accepted_baselines"]:
            bank = banks[client]
            bank.baseline = bank.previous = bank.latest - reference.shift
            bank.baseline_count, bank.flag_count, bank.accepted = 1, 0, True
        changed = [
            (bank, entry)
            for bank, entry in zip(contributors, entries, strict=True)
            if bank.snapshot_id != entry["snapshot_id"]
        ]
        archived = [
            bank
            for bank, entry in changed
            if bank.index >= 0 and entry["client_id"] not in manifest["accepted_baselines"]
        ]
        for bank, assessment in zip(archived, _assess_each(reference, archived), strict=True):
            _archive_snapshot(bank, assessment, reference, settings)
        for bank, entry in changed:
            bank.record_snapshot(entry, version)

        repaired = [
            replace(bank, **_convert_scores(entry["repaired_scores"]))
            for bank, entry in zip(contributors, entries, strict=True)
            if entry["repaired_scores"] is not None
        ]
        suspicions = [each.suspicion for each in _assess_each(reference, contributors + repaired)]
        repaired_suspicions = iter(suspicions[len(contributors) :])
        results = []
        for bank, entry, suspicion in zip(contributors, entries, suspicions, strict=False):
            is_flagged = suspicion >= bank.get_threshold(settings)
            remaining = np.inf if entry["repaired_scores"] is None else next(repaired_suspicions)
            is_repaired = remaining < settings["release_threshold"]
            trust = (
                settings["repaired_trust" if is_repaired else "flagged_trust"] if is_flagged else 1
            )
            results.append({"suspicion": suspicion, "flagged": is_flagged, "trust": trust})

        drift = 0.3 * reference.shift * len(changed) / len(banks)
        for bank in banks.values():
            bank.baseline = _round_values(bank.baseline + drift)
            bank.previous = _round_values(bank.previous + drift)
            bank.volatility = _round_values(bank.volatility)
        return results


def _archive_snapshot(
    bank: Bank, assessment: Assessment, reference: Reference, settings: dict
) -> None:
    is_lasting = (
        bank.flag_count + 1 >= settings["rebaseline_snapshots"]
        and assessment.highest_without_history < settings["release_threshold"]
    )
    if assessment.suspicion >= bank.get_threshold(settings) and not is_lasting:
        bank.flag_count, bank.flag_kind = bank.flag_count + 1, assessment.kind
        return
    bank.flag_count = bank.flag_kind = 0
    y, expected = bank.latest - reference.shift, reference.compute_expected(bank.baseline)
    d = y - expected
    restarts = is_lasting or abs(d[INDEX["accounts"]]) > 0.1
    bank.baseline_count = 1 if restarts else bank.baseline_count + 1
    is_outlier = np.abs(assessment.deviations) > 3
    is_repeated = np.abs(y - bank.previous) < np.abs(d) / 2
    is_trusted = assessment.suspicion < 3
    gain = is_trusted * np.where(is_outlier, is_repeated, max(1 / bank.baseline_count, 0.2))
    bank.baseline = np.where(restarts | np.isnan(expected), y, expected + gain * replace_absent(d))
    bank.previous = y
    if restarts or is_trusted:
        square = np.minimum(np.abs(assessment.sizes), 3 * assessment.allowances) ** 2
        gain = max(1 / max(bank.baseline_count - 1, 1), 0.1)
        bank.volatility = bank.volatility + gain * (square - bank.volatility)
