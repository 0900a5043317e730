"""Finds a fault that has not ended in the likelihood ratios of the window's slots.

The cumulative sums (CUSUM) are computed again in each round, so a row that matches late takes its
evidence back.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.matching.evidence import EXACT, find_rate_index
from fedspectra.matching.ledger import BATCH, CREDIT, DEBIT, WINDOW_SLOTS
from fedspectra.matching.parameters import Parameters

NO_ALARM = _NO_AGE = -1
_MIN_EVIDENCE = 0.01
"""A smaller sum of log likelihood ratios favors no fault."""


class Alarm(NamedTuple):
    """A fault in the rows of `direction` from `age` slots ago, last seen `last_age` slots ago.

    Without a fault, `last_age` is that of an earlier one that has ended, if there is one.
    """

    direction: int = NO_ALARM
    rate_index: int = 0
    age: int = 0
    last_age: int = _NO_AGE

    @property
    def has_ended(self) -> bool:
        """Whether healthy rows have refuted a fault."""
        return self.direction == NO_ALARM and self.last_age != _NO_AGE


class KnownFault(NamedTuple):
    """A fault that began in the slot `onset`, and was still open in `slot`."""

    direction: int
    rate: float
    slot: int
    onset: int
    is_from_history: bool = False
    """Whether `rate` is a mean of whole days, so that the live rows can have a far lower one."""

    def get_age(self, slot: int) -> int:
        """Return the age in `slot` from which the window's rows can show the fault's end."""
        return min(slot - self.slot, WINDOW_SLOTS - 1)


class AlarmState:
    """What the earlier rounds have decided about the rows of one holder."""

    def __init__(self, parameters: Parameters) -> None:
        self._parameters = parameters
        self.known_fault: KnownFault | None = None
        """It is reported until there is evidence of its end."""
        self.latest_fault: KnownFault | None = None
        """The one that the rows have last shown, as of its onset."""
        self.opening_delay = 0
        """The latest so many slots open no alarm."""
        self.is_open = self._is_intermittent = False
        self.end_slot = self._closed_slot = -WINDOW_SLOTS
        """The last slot of the latest fault that has ended, and the one in which that was found."""

    def find_alarm(
        self,
        slot: int,
        ratios: NDArray[np.float32],
        limits: NDArray[np.float64],
        weight: float,
        fault: KnownFault | None,
    ) -> Alarm:
        """Return the alarm in `slot`, if its `ratios` count `weight` times, and `fault` lasts until
        they refute it. See `_find_alarm`."""
        if self.opening_delay and not (fault or self.is_open):
            ratios = ratios.copy()
            ratios[: self.opening_delay] = 0
        parameters, known = self._parameters, Alarm()
        if fault:
            known = Alarm(fault.direction, find_rate_index(fault.rate), fault.get_age(slot))
        is_from_history = bool(fault and fault.is_from_history)
        recovery_slots = parameters.recovery_slots
        if self.is_open and self._is_intermittent:
            recovery_slots = parameters.intermittent_recovery_slots
        ratios = ratios[: max(slot - self.end_slot, known.age + 1)]
        level = self._get_level(slot) / weight
        return _find_alarm(
            ratios, limits, level, recovery_slots, known, is_from_history, parameters
        )

    def revise_known_fault(
        self, slot: int, ratios: NDArray[np.float32], limits: NDArray[np.float64], weight: float
    ) -> KnownFault | None:
        """Return `known_fault`, which passes to the debits if their `ratios` alone show it.

        Release 0.4 has not recorded the direction of a fault. Its `slot` advances with the window
        while `ratios` show it, so that it cannot end before rows that have expired since.
        """
        if fault := self.known_fault:
            oldest_slot = slot - WINDOW_SLOTS + 1
            if fault.slot < oldest_slot and self.confirm_alarm(slot, ratios, limits, weight):
                fault = self.known_fault = fault._replace(slot=oldest_slot)
            sums = ratios[: fault.get_age(slot) + 1, :, find_rate_index(fault.rate)].sum(axis=0)
            if sums[CREDIT] < 0 and sums[DEBIT] > self._parameters.episode_level:
                self.known_fault = fault._replace(direction=DEBIT)
        return self.known_fault

    def confirm_alarm(
        self, slot: int, ratios: NDArray[np.float32], limits: NDArray[np.float64], weight: float
    ) -> bool:
        """Return whether `ratios` reach the level of an alarm at any time, as in `find_alarm`."""
        level = self._get_level(slot) / weight
        alarm = _find_alarm(ratios, limits, level, WINDOW_SLOTS, Alarm(), False, self._parameters)
        return alarm.direction != NO_ALARM

    @property
    def has_closed(self) -> bool:
        """Whether any alarm has closed, so that `end_slot` is known."""
        return self._closed_slot != -WINDOW_SLOTS

    def has_just_closed(self, slot: int) -> bool:
        """Return whether a fault in `slot` would be a return of the latest one."""
        return slot - self._closed_slot <= self._parameters.return_slots

    def record_alarm(self, slot: int, alarm: Alarm) -> None:
        """Record that `alarm` is the verdict of `slot`."""
        was_open, self.is_open = self.is_open, alarm.direction != NO_ALARM
        if self.is_open and not was_open:
            self._is_intermittent = slot - alarm.age - self.end_slot <= self._parameters.pause_slots
        if alarm.has_ended:
            if was_open or self.known_fault:
                self.end_slot, self._closed_slot = slot - alarm.last_age, slot
            self.known_fault = None

    def _get_level(self, slot: int) -> float:
        is_lowered = self.is_open or self.has_just_closed(slot)
        return self._parameters.alarm_level * self._parameters.open_level_factor**is_lowered


@compile_kernel
def _find_alarm(
    ratios: NDArray[np.float32],
    slot_limits: NDArray[np.float64],
    alarm_level: float,
    recovery_slots: int,
    known: Alarm,
    is_from_history: bool,
    parameters: Parameters,
) -> Alarm:
    """Return the present alarm, whose direction is `NO_ALARM` if there is none.

    Prompt credits of other accounts than collectors follow their debits, so they are the evidence
    that all else supports.

    Args:
        ratios: Log likelihood ratios by [age, series, rate].
        slot_limits: By age, the ratio above which a slot counts only logarithmically.
        alarm_level: The sum that starts an alarm.
        recovery_slots: The least slots without evidence after which it ends.
        known: A fault that was open at its age, and lasts until there is evidence of its end.
        is_from_history: Whether `known` also lasts while the later rows favor any other rate.
    """
    rate_count = ratios.shape[2]
    sums, debit_sums = np.zeros((2, rate_count)), np.zeros(rate_count)
    # The sums without limits estimate the rate, the onset and the end.
    totals, peaks = np.zeros((2, rate_count)), np.zeros((2, rate_count))
    onsets, peak_ages = np.zeros((2, rate_count)), np.zeros((2, rate_count))
    later_sums = np.zeros(rate_count)  # By rate: the evidence since the alarm's peak.
    alarm, best, ended_age, debit_limit = NO_ALARM, 0, _NO_AGE, parameters.debit_slot_limit
    for age in range(len(ratios) - 1, -1, -1):
        if age == known.age and known.direction != NO_ALARM:
            alarm, index = known.direction, (known.direction, known.rate_index)
            totals[index] = peaks[index] = 2 * alarm_level
            onsets[index] = peak_ages[index] = age
        limit, was_alarmed = slot_limits[age], alarm != NO_ALARM
        for rate in range(rate_count):
            for direction in range(2):
                ratio, index = ratios[age, direction, rate], (direction, rate)
                if totals[index] <= 0 and not was_alarmed:
                    totals[index], peaks[index], onsets[index] = 0, 0, age
                totals[index] += ratios[age, EXACT, rate] if direction == CREDIT else ratio
                if totals[index] > peaks[index]:
                    peaks[index], peak_ages[index] = totals[index], age
                ratio += ratios[age, BATCH, rate] * (direction == DEBIT)
                sums[index] = max(sums[index] + _limit_ratio(ratio, limit), 0)
            debit_sums[rate] = max(debit_sums[rate] + min(ratios[age, DEBIT, rate], debit_limit), 0)
            support = min(sums[DEBIT, rate], parameters.support_share * sums[CREDIT, rate])
            if sums[CREDIT, rate] + support >= alarm_level:
                alarm = CREDIT
            elif alarm == NO_ALARM and debit_sums[rate] >= alarm_level:
                alarm = DEBIT
        if alarm != NO_ALARM:
            if not was_alarmed:  # An earlier peak was no alarm.
                peaks[:], peak_ages[:] = totals, age
            best = int(np.argmax(peaks[alarm]))
            if is_from_history and age <= known.age:
                for rate in range(rate_count):
                    later_sums[rate] += _limit_ratio(ratios[age, alarm, rate], limit)
                if later_sums.max() >= alarm_level and peak_ages[alarm, best] != age:
                    # The fault continues at another rate.
                    peak, onset = peaks[alarm, best], onsets[alarm, best]
                    best = int(np.argmax(later_sums))
                    totals[alarm, best] = peaks[alarm, best] = peak + _MIN_EVIDENCE
                    onsets[alarm, best], peak_ages[alarm, best] = onset, age
                if peak_ages[alarm, best] == age:
                    later_sums[:] = 0
            # The rate can be too high, or vary, so the next lower one must be refuted too.
            falls, lower = peaks[alarm] - totals[alarm], max(best - 1, 0)
            fall = min(falls[best], max(2 * falls[lower], falls[best] / 3))
            is_refuted = fall > parameters.recovery_level and later_sums.max() < _MIN_EVIDENCE
            # The first exports after a start can be late, so they cannot show a low rate.
            is_refuted &= not (is_from_history and 0 <= known.age - age < 2 * recovery_slots)
            if is_refuted and peak_ages[alarm, best] - age >= recovery_slots:
                alarm, ended_age = NO_ALARM, int(peak_ages[alarm, best])
                sums[:], debit_sums[:], totals[:], later_sums[:] = 0, 0, 0, 0
    if alarm == NO_ALARM:
        return Alarm(NO_ALARM, 0, 0, ended_age)
    return Alarm(alarm, best, int(onsets[alarm, best]), int(peak_ages[alarm, best]))


@compile_inline_kernel
def _limit_ratio(ratio: float, limit: float) -> float:
    return limit * (1 + np.log(min(ratio / limit, 30)) / 5) if ratio > limit else ratio
