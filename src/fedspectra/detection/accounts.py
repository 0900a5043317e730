"""Tests of a bank's labels and features against its own past and against the other banks.

Each result describes the bank's present accounts table, so it is never added to an earlier one.
"""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from statistics import median, mode

from msgspec.structs import replace

from fedspectra.detection.incidents import Finding, create_alarm
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.window.matrices import compute_center, compute_spread, stack_signatures
from fedspectra.protocol.base import Message
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.signature import (
    ACCOUNT_NAMES,
    EMPTY_FEATURES,
    FEATURE_SCHEMA,
    FRAUD_LIST_ODDS,
    REVIEWED_FRAUD_LIST_ODDS,
    FaultKind,
    Signature,
    find_schema_offsets,
    shift_signature,
)

COLUMN_STATISTIC = "feature_columns"
"""The name in the evidence of a bank that has found faulty feature columns itself."""
_COUNT_NAMES = ("binary_features", "constant_features")


class AccountRecord(Message, frozen=True, kw_only=True, omit_defaults=True):
    """What the detector remembers of one bank's accounts table."""

    latest: Signature = {}
    baseline: Signature = {}
    """The last healthy value of each statistic."""
    alarms: dict[str, int] = {}
    """By statistic: the snapshot that raised its alarm."""
    accepted_names: tuple[str, ...] = ()
    """The statistics in which an operator has accepted a difference from the other banks."""


@dataclass(frozen=True)
class AccountTest:
    """One fault of the accounts table."""

    name: str
    meaning: str
    kind: FaultKind
    compare: Callable[[Signature, float], tuple[float, float]]
    """From the scores and the expected value to the change, and the change that is a fault."""
    min_spread: float = 0.0
    """The least variation among the banks, for a statistic that is rounded coarsely."""


def _compare_separation(scores: Signature, expected: float) -> tuple[float, float]:
    """Shuffled labels are significantly below `expected`, and within chance of 0."""
    error = 0.85 / math.sqrt(max(scores.get("sampled_labels", 1), 1))
    change = expected - max(scores["label_separation"], 0)
    return change, max(3.5 * error, expected - 0.1 - 2 * error)


def _compare_odds(scores: Signature, expected: float) -> tuple[float, float]:
    """Inverted labels have the log odds `-expected`."""
    change = math.copysign(1, expected) * (expected - scores["label_odds"])
    if scores["label_odds"] <= FRAUD_LIST_ODDS:  # A positive `expected` omits the empty labels.
        change = min(change, 0)
    return min(change, 2 * abs(expected)), max(1.5 * abs(expected), 2)


def _compare_count(name: str) -> Callable[[Signature, float], tuple[float, float]]:
    """Return the comparison of a number of features, of which one more is a fault."""
    return lambda scores, expected: (
        scores[name] - expected,
        max(0.9, 4 * scores.get("constant_features.error", 0)),
    )


ACCOUNT_TESTS = (
    AccountTest(
        "label_separation",
        "The labels are unrelated to the features and the transfers of their accounts.",
        "labels",
        _compare_separation,
    ),
    AccountTest(
        "label_odds",
        "The rare label has become the common one.",
        "labels",
        _compare_odds,
        min_spread=0.6,
    ),
    AccountTest(
        "binary_features",
        "A numeric feature is 0, or 0 and 1, for every account.",
        "features",
        _compare_count("binary_features"),
    ),
    AccountTest(
        "constant_features",
        "A feature that used to vary is empty, or the same for every account.",
        "features",
        _compare_count("constant_features"),
    ),
)


class AccountDetector:
    """Tests accounts tables against the latest `signatures` of the parent version's banks."""

    def __init__(self, signatures: Collection[Signature]) -> None:
        # While the model changes, only banks with the same features are comparable.
        self._schema = mode(
            [each[FEATURE_SCHEMA] for each in signatures if FEATURE_SCHEMA in each] or [0.0]
        )
        comparable = [*filter(self._has_common_schema, signatures)]
        self._empty_count = median(
            [each.get(EMPTY_FEATURES, 0) for each in comparable if "binary_features" in each] or [0]
        )
        values = stack_signatures([*comparable, {}], ACCOUNT_NAMES)
        centers, spreads = compute_center(values).ravel(), compute_spread(values).ravel()
        self._references = {
            name: (float(center), float(spread))
            for name, center, spread in zip(ACCOUNT_NAMES, centers, spreads, strict=True)
            if not math.isnan(center)
        }
        # A feature can be empty at a healthy bank.
        self._references.pop("constant_features", None)
        # With many sparse features, healthy banks differ by far more than a fault.
        if spreads[ACCOUNT_NAMES.index("binary_features")] >= 1:
            self._references.pop("binary_features")
        # Fraud is about as separable at every bank. Common classes, such as topics, are not.
        if centers[ACCOUNT_NAMES.index("label_odds")] > PARAMETERS.rare_class_odds:
            self._references.pop("label_separation", None)

    def assess_bank(
        self, record: AccountRecord, scores: Signature, snapshot: int
    ) -> tuple[AccountRecord, list[Finding]]:
        """Return `record` after the `scores` of `snapshot`, and the findings that are alarmed."""
        record = replace(record, baseline=_adjust_baseline(record, scores))
        baseline, alarms, findings = dict(record.baseline), {}, []
        for test in ACCOUNT_TESTS:
            name = test.name
            # A missing score ends no alarm.
            level = (
                self._compute_level(test, record, scores)
                if name in scores
                else PARAMETERS.account_release_level
            )
            if level < PARAMETERS.account_release_level:
                baseline[name] = scores[name]
            elif level >= 1 or name in record.alarms:
                alarms[name] = first_snapshot = record.alarms.get(name, snapshot)
                findings.append(create_alarm(name, test.kind, level, first_snapshot))
        names = (*ACCOUNT_NAMES, FEATURE_SCHEMA, EMPTY_FEATURES)
        latest = {name: scores[name] for name in names if name in scores}
        return replace(record, latest=latest, baseline=baseline, alarms=alarms), findings

    def _has_common_schema(self, scores: Signature) -> bool:
        return not self._schema or scores.get(FEATURE_SCHEMA, self._schema) == self._schema

    def _compute_level(self, test: AccountTest, record: AccountRecord, scores: Signature) -> float:
        references = [(record.baseline[test.name], 0.0)] if test.name in record.baseline else []
        is_compared = test.name not in record.accepted_names and self._has_common_schema(scores)
        if test.name in self._references and is_compared:
            center, spread = self._references[test.name]
            if test.name == "binary_features":  # A feature that the others lack can be a flag.
                center += max(self._empty_count - scores.get(EMPTY_FEATURES, 0), 0)
            references.append((center, max(spread, test.min_spread)))
        level = 0.0
        if test.name == "label_odds" and scores[test.name] == REVIEWED_FRAUD_LIST_ODDS:
            # Most labels were 0 and now most are 1, although empty ones outnumber them.
            level = float(FRAUD_LIST_ODDS < record.baseline.get(test.name, 0) < 0)
        for expected, spread in references:
            change, threshold = test.compare(scores, expected)
            level = max(
                level,
                change
                / math.sqrt(threshold**2 + (PARAMETERS.account_spread_multiple * spread) ** 2),
            )
        return level


def _adjust_baseline(record: AccountRecord, scores: Signature) -> Signature:
    """Return the baseline of `record`, moved by the changes in `scores` that are no fault."""
    if offsets := find_schema_offsets(record.latest, scores):
        # An alarmed count falls if its faulty feature is removed, which must end the alarm.
        for name in offsets.keys() & record.alarms.keys() & {*_COUNT_NAMES}:
            offsets[name] = max(offsets[name], 0)
    elif all(name in scores and name in record.latest for name in _COUNT_NAMES):
        # An empty feature is constant but not binary. Filling it with flags reverses both,
        # but a very rare flag stays constant.
        binary_rise, constant_rise = (scores[name] - record.latest[name] for name in _COUNT_NAMES)
        filled_count = record.latest.get(EMPTY_FEATURES, 0) - scores.get(EMPTY_FEATURES, 0)
        offsets = {"binary_features": max(min(binary_rise, max(-constant_rise, filled_count)), 0)}
    baseline = shift_signature(record.baseline, offsets)
    return baseline | {name: max(baseline[name], 0.0) for name in _COUNT_NAMES if name in baseline}


def list_column_findings(
    contribution: Contribution, incidents: Sequence[Incident]
) -> list[Finding]:
    """Return the finding of a bank that reports faulty columns, unless it has yet to learn that
    an operator has accepted one of its `incidents`."""
    if not contribution.has_faulty_columns or any(
        each.is_accepted and (each.closed_version or 0) > contribution.base_version
        for each in incidents
    ):
        return []
    return [create_alarm(COLUMN_STATISTIC, "features", 1.0, contribution.snapshot)]


def accept_accounts(record: AccountRecord) -> AccountRecord:
    """Return `record` such that the next values of its alarmed statistics become the baseline."""
    baseline = {name: value for name, value in record.baseline.items() if name not in record.alarms}
    names = tuple(sorted({*record.accepted_names, *record.alarms}))
    return AccountRecord(latest=record.latest, baseline=baseline, accepted_names=names)
