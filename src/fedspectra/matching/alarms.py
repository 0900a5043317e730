"""Finds a fault that has not ended in the likelihood ratios of the window's slots.

The cumulative sums (CUSUM) are computed again in each round, so a row that matches late takes its
evidence back.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.matching.ledger import CREDIT, DEBIT
from fedspectra.matching.parameters import Parameters

NO_ALARM = -1


class Alarm(NamedTuple):
    """A fault in the rows of `direction` that began `age` slots ago."""

    direction: int = NO_ALARM
    rate_index: int = 0
    age: int = 0


@compile_kernel
def find_alarm(
    ratios: NDArray[np.float32],
    slot_limits: NDArray[np.float64],
    alarm_level: float,
    known: Alarm,
    parameters: Parameters,
) -> Alarm:
    """Return the present alarm, whose direction is `NO_ALARM` if there is none.

    The payer's bank books first, so credits are prompt evidence. Debits can add half as much.

    Args:
        ratios: Log likelihood ratios by [age, direction, rate].
        slot_limits: By age, the ratio above which a slot counts only logarithmically.
        alarm_level: The sum that starts an alarm.
        known: A fault that was open at its age, and lasts until there is evidence of its end.
    """
    rate_count = ratios.shape[2]
    sums, debit_sums = np.zeros((2, rate_count)), np.zeros(rate_count)
    # The sums without limits estimate the rate, the onset and the end.
    totals, peaks = np.zeros((2, rate_count)), np.zeros((2, rate_count))
    onsets, peak_ages = np.zeros((2, rate_count)), np.zeros((2, rate_count))
    alarm, best, debit_limit = NO_ALARM, 0, parameters.debit_slot_limit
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
                totals[index] += ratio
                if totals[index] > peaks[index]:
                    peaks[index], peak_ages[index] = totals[index], age
                if ratio > limit:
                    ratio = limit * (1 + np.log(min(ratio / limit, 30)) / 5)
                sums[index] = max(sums[index] + ratio, 0)
            debit_sums[rate] = max(debit_sums[rate] + min(ratios[age, DEBIT, rate], debit_limit), 0)
            if sums[CREDIT, rate] + min(sums[DEBIT, rate], sums[CREDIT, rate] / 2) >= alarm_level:
                alarm = CREDIT
            elif alarm == NO_ALARM and debit_sums[rate] >= alarm_level:
                alarm = DEBIT
        if alarm != NO_ALARM:
            best = int(np.argmax(peaks[alarm]))
            if (
                peaks[alarm, best] - totals[alarm, best] > parameters.recovery_level
                and peak_ages[alarm, best] - age >= parameters.recovery_slots
            ):
                alarm = NO_ALARM
                sums[:], debit_sums[:], totals[:] = 0, 0, 0
    return Alarm(alarm, best, int(onsets[alarm, best]))
