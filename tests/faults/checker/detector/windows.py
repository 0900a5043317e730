"""The sections "A window's finding" and "Labels and features" of docs/window-tests.md."""

import math
from dataclasses import dataclass, field

from tests.faults.checker.detector.evidence import Finding
from tests.faults.checker.detector.reference import APPENDING, NAMES
from tests.faults.checker.detector.specification import TESTS

ACCOUNT_KINDS = {
    "label_separation": "labels",
    "label_odds": "labels",
    "binary_features": "features",
    "constant_features": "features",
}
FEATURE_COUNTS = ("binary_features", "constant_features")
FEATURE_DEPENDENT_NAMES = {
    *("label_separation", "silent_sender_excess", *FEATURE_COUNTS),
    *("feature_affinity", "feature_affinity.contrast", "partner_affinity", "account_affinity"),
}


def compute_schema_changes(old: dict, scores: dict) -> dict[str, float]:
    """Return the change of each feature-dependent score, if `feature_schema` has changed."""
    schemas = old.get("feature_schema"), scores.get("feature_schema")
    if None in schemas or schemas[0] == schemas[1]:
        return {}
    return {name: scores[name] - old[name] for name in FEATURE_DEPENDENT_NAMES & {*old} & {*scores}}


def has_schema(scores: dict, schema: float | None) -> bool:
    return schema is None or scores.get("feature_schema", schema) == schema


def _add_changes(scores: dict, changes: dict[str, float]) -> dict:
    return {name: value + changes.get(name, 0) for name, value in scores.items()}


@dataclass
class Window:
    latest: dict = field(default_factory=dict)
    snapshot_id: str = ""
    history: list[dict] = field(default_factory=list)
    delivery: str = "unknown"
    arrival: int = 0
    previous_arrival: int = 0
    kind: str | None = None
    previous_kind: str | None = None
    corrected_kind: str | None = None
    first_snapshot: int = 0
    is_accepted: bool = False
    is_superseded: bool = False
    is_outdated: bool = False

    def remove_shift(self, shift) -> dict:
        pairs = zip(NAMES, shift.tolist(), strict=True)
        return {
            name: round(self.latest[name] - each, 4) for name, each in pairs if name in self.latest
        }

    def adopt_schema(self, scores: dict) -> None:
        if "accounts" in scores and (changes := compute_schema_changes(self.latest, scores)):
            self.latest, *self.history = (
                _add_changes(each, changes) for each in (self.latest, *self.history)
            )

    def accept_latest(self, shift) -> None:
        self.history = [self.remove_shift(shift)] * (self.delivery not in APPENDING)
        self.kind = self.previous_kind = None
        self.is_accepted = True

    def archive_latest(self, levels, sizes, shift) -> None:
        finding = self.create_finding(levels, sizes)
        if max(levels) < 0.7 or not (self.history or finding.is_alarmed):
            self.history = [*self.history, self.remove_shift(shift)][-5:]
        self.previous_kind = finding.kind if finding.is_alarmed else None

    def record_entry(self, entry: dict, version: int) -> None:
        scores, old = entry["scores"], self.latest
        if self.is_outdated and not self.previous_kind:
            self.history = []
        self.is_outdated = False
        sources = {"stream", "append"} & {*entry.get("evidence", ())}
        if "relative_volume" not in scores:
            self.delivery = "append" if "append" in sources else "stream"
            self.history = []
        else:
            is_export = (old and self.delivery not in APPENDING) or "identical_rows" not in scores
            self.delivery = "exports" if is_export else "unknown"
        self.replace_latest(entry)
        self.previous_arrival, self.arrival = self.arrival, version
        if self.previous_kind is None:
            self.first_snapshot = entry["snapshot"]

    def replace_latest(self, entry: dict) -> None:
        scores, old = entry["scores"], self.latest
        has_volumes = "relative_volume" in scores.keys() & old.keys()
        has_new_origin = has_volumes and scores.get("volume_origin") != old.get("volume_origin")
        for each in self.history * has_new_origin:
            if "relative_volume" in each:
                each["relative_volume"] += scores["relative_volume"] - old["relative_volume"]
        names = {"lost_rows", "late_rows", "pair_retention", "pair_persistence"}
        if (has_new_origin or entry["snapshot_id"] == self.snapshot_id) and not names & {*scores}:
            scores = scores | {name: old[name] for name in names & {*old}}
        self.latest, self.snapshot_id = scores, entry["snapshot_id"]

    def confirm_export(self, snapshot: int, version: int) -> None:
        if (
            self.delivery == "unknown"
            and self.arrival < version
            and snapshot == self.first_snapshot
        ):
            self.delivery = "exports"

    def create_finding(self, levels, sizes) -> Finding:
        best = max(range(len(TESTS)), key=levels.__getitem__)
        top = max(levels[best], 0)
        candidates = [
            index
            for index, test in enumerate(TESTS)
            if test.kind != "drop" and levels[index] >= 0.7 and sizes[index] >= 0.75 * sizes[best]
        ]
        best = max(candidates, key=levels.__getitem__, default=best)
        limit = 1 if self.delivery == "exports" else 1.5
        if self.previous_kind or self.is_superseded:
            limit = 0.7
        test, size = TESTS[best], min(max(sizes[best], 0), 100)
        rate = 1 - math.exp(-size) if test.kind == "drop" else min(math.exp(size) - 1, 1)
        name, trust = next(iter(test.loadings)), 0.25 if top >= 1 else 1
        return Finding(name, test.kind, top / limit, trust, top >= limit, round(rate, 3))

    def conclude_round(
        self, finding: Finding, alarmed_snapshots: list[int], version: int
    ) -> Finding:
        """`alarmed_snapshots` has the first snapshot of each alarm of the bank's time slots."""
        if self.arrival == version and not finding.is_alarmed:
            self.is_superseded = False
        if any(not self.kind or each <= self.first_snapshot for each in alarmed_snapshots):
            self.is_superseded = True
        if self.is_superseded:
            finding = finding._replace(level=0, trust=1, is_alarmed=False)
        self.kind = finding.kind if finding.is_alarmed else None
        if self.delivery in APPENDING:
            self.previous_kind = self.kind
        return finding


@dataclass
class Accounts:
    latest: dict = field(default_factory=dict)
    baseline: dict = field(default_factory=dict)
    alarms: set[str] = field(default_factory=set)
    accepted: set[str] = field(default_factory=set)

    def accept_alarms(self) -> None:
        for name in self.alarms:
            self.baseline.pop(name, None)
        self.accepted, self.alarms = self.accepted | self.alarms, set()

    def assess_scores(self, scores: dict, references: dict) -> list[Finding]:
        """`references` has the center and the spread of each statistic."""
        rise, fall = (
            sign * (scores.get(name, math.nan) - self.latest.get(name, math.nan))
            for sign, name in ((1, "binary_features"), (-1, "constant_features"))
        )
        empty_count = scores.get("empty_features", 0)
        if not math.isnan(fall):
            fall = max(fall, self.latest.get("empty_features", 0) - empty_count)
        if changes := compute_schema_changes(self.latest, scores):
            moved = _add_changes(self.baseline, changes)
            for name in moved.keys() & FEATURE_COUNTS:
                moved[name] = max(moved[name], self.baseline[name] if name in self.alarms else 0)
            self.baseline = moved
        elif rise > 0 and fall > 0 and "binary_features" in self.baseline:
            self.baseline["binary_features"] += min(rise, fall)
        findings, self.latest = [], scores
        for name, kind in ACCOUNT_KINDS.items():
            level = 0.5
            if name in scores:
                pairs = [(self.baseline.get(name, math.nan), 0)]
                is_common = name == "label_separation" and references["label_odds"][0] > -2
                is_sparse = name == "binary_features" and references[name][1] >= 1
                is_comparable = has_schema(scores, references["feature_schema"])
                if name not in {"constant_features", *self.accepted} and not (
                    is_common or is_sparse or not is_comparable
                ):
                    center, spread = references[name]
                    if name == "binary_features":
                        center += max(references["empty_features"] - empty_count, 0)
                    pairs.append((center, max(spread, 0.6 * (name == "label_odds"))))
                levels = [_compute_level(name, scores, *p) for p in pairs if not math.isnan(p[0])]
                if name == "label_odds" and scores[name] == -3.2:
                    levels.append(-3.1 < self.baseline.get(name, 0) < 0)
                level = max(levels, default=0)
            if level < 0.5:
                self.baseline[name] = scores[name]
                self.alarms.discard(name)
            elif level >= 1:
                self.alarms.add(name)
            if name in self.alarms:
                findings.append(Finding(name, kind, max(level, 1), 1, True, 1.0))
        return findings


def _compute_level(name: str, scores: dict, expected: float, spread: float) -> float:
    x = scores[name]
    if name == "label_separation":
        error = 0.85 / math.sqrt(max(scores.get("sampled_labels", 1), 1))
        change, limit = expected - max(x, 0), max(3.5 * error, expected - 0.1 - 2 * error)
    elif name == "label_odds":
        change = min(expected - x if expected > 0 else x - expected, 2 * abs(expected))
        change, limit = 0 if x <= -3.1 else change, max(1.5 * abs(expected), 2)
    else:
        change, limit = x - expected, max(0.9, 4 * scores.get("constant_features.error", 0))
    return change / math.hypot(limit, 4 * spread)
