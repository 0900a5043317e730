"""Tests of the direction of a bank's updates, against the medians of the parent version's banks.

journal/faulty-updates.md has the measurements behind them.
"""

import statistics
from collections.abc import Collection
from typing import NamedTuple

from fedspectra.detection.incidents import Finding, create_alarm
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.protocol.base import Message
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import Direction

UPDATE_MEANINGS = {
    "reversed_update": "The updates point against the direction that training takes.",
    "random_update": "The updates change other parameters than training does.",
    "oversized_update": "The updates are several times as large as training makes them.",
}


class UpdateMeans(NamedTuple):
    """Moving averages over a bank's updates, or their medians over the banks."""

    alignment: float
    overlap: float
    size: float


class UpdateRecord(Message, frozen=True, kw_only=True, omit_defaults=True):
    """What the detector remembers of one bank's updates."""

    means: UpdateMeans | None = None
    totals: dict[str, float] = {}
    """By test: its accumulated evidence, if that is positive."""
    alarms: tuple[str, ...] = ()
    accepted_names: tuple[str, ...] = ()
    """The tests whose alarm an operator has accepted. They no longer apply."""


class UpdateDetector:
    """Tests updates against the `records` of the parent version."""

    def __init__(self, records: Collection[UpdateRecord], threshold_factor: float) -> None:
        self._limits = PARAMETERS.updates
        self._threshold = self._limits.threshold * threshold_factor
        means = [each.means for each in records if each.means and not each.alarms]
        self._medians: UpdateMeans | None = None
        if means:
            self._medians = UpdateMeans(*map(statistics.median, zip(*means, strict=True)))
        self._can_raise_alarms = len(means) >= self._limits.min_bank_count

    def assess_update(
        self, record: UpdateRecord, contribution: Contribution
    ) -> tuple[UpdateRecord, list[Finding]]:
        """Return `record` after `contribution`, and the findings that are alarmed."""
        # A client of release 0.3 cannot decode an incident of this kind.
        if (direction := contribution.direction) and not (contribution.release or "").startswith(
            "0.3."
        ):
            record = self._add_direction(record, direction)
        return record, [
            create_alarm(name, "update", 1.0, contribution.snapshot) for name in record.alarms
        ]

    def _add_direction(self, record: UpdateRecord, direction: Direction) -> UpdateRecord:
        limits = self._limits
        alignment = direction.restoring + limits.decay_weight * direction.decay
        values = UpdateMeans(alignment, direction.overlap, direction.size)
        totals, alarms = {}, []
        # Too few banks raise no alarm, but any healthy one shows whether an alarm has ended.
        neutral = self._weigh_evidence(values, direction, UpdateMeans(0.0, 0.0, direction.size))
        weighed = self._medians and self._weigh_evidence(values, direction, self._medians)
        for index, name in enumerate(UPDATE_MEANINGS):
            if name in record.alarms:
                evidence = weighed[index] if weighed else limits.drift
            else:
                evidence = (weighed if weighed and self._can_raise_alarms else neutral)[index]
            total = round(record.totals.get(name, 0.0) + evidence - limits.drift, 3)
            if total > 0 and name not in record.accepted_names:
                totals[name] = min(total, self._threshold)
                if total >= self._threshold or name in record.alarms:
                    alarms.append(name)
        means = (
            round(mean + limits.smoothing_rate * (value - mean), 4)
            for mean, value in zip(record.means or values, values, strict=True)
        )
        return UpdateRecord(
            means=UpdateMeans(*means),
            totals=totals,
            alarms=tuple(alarms),
            accepted_names=record.accepted_names,
        )

    def _weigh_evidence(
        self, values: UpdateMeans, direction: Direction, medians: UpdateMeans
    ) -> tuple[float, ...]:
        """Return from -1 to 2 for each of `UPDATE_MEANINGS`: how far the update shows that fault.

        A test whose median is too near 0 to tell a fault from a healthy bank finds none.
        """
        limits = self._limits
        reversal = -2 * values.alignment / max(medians.alignment, limits.min_alignment)
        # A bank with a new pattern pulls the model along too, but its weights still decay.
        can_reverse = medians.alignment >= limits.min_alignment and direction.decay <= 0
        is_random = (
            medians.overlap >= limits.min_overlap
            and values.overlap < limits.max_overlap_factor * medians.overlap
            and abs(direction.decay) < limits.max_random_decay
        )
        is_oversized = values.size > max(limits.min_size, limits.size_factor * medians.size)
        max_reversal = can_reverse * (1 + (direction.decay <= limits.conclusive_decay))
        return min(max(reversal, -1), max_reversal), 3 * is_random - 1, 3 * is_oversized - 1


def accept_updates(record: UpdateRecord) -> UpdateRecord:
    """Return `record` without its evidence, and exempt from the tests that are alarmed."""
    names = tuple(sorted({*record.accepted_names, *record.alarms}))
    return UpdateRecord(means=record.means, accepted_names=names)
