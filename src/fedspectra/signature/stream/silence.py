"""Slices of the panel that have stopped having rows, as after the loss of a shard or a feed."""

import math
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.panel import ACCOUNT_GROUP_COUNT, CHANNEL_GROUP, GROUP_NAMES, Panel
from fedspectra.signature.stream.rows import Rows

_PRIOR_ODDS = 0.025
"""That a slice is lost, when it has just had a row."""
_IGNORED_SLICE_COUNTS = (1.5, 2.0, 1.5, 0.0, 2.0)
"""By group. One account or counterparty can pause for reasons of its own."""
_REGULAR_PROBABILITY = 0.25
"""A lost slice counts as 1 if it is this likely to be in a slot. A rarer one counts less."""
_MIN_DIRECTION_SHARE = 0.1
_GROUP_COUNT = len(GROUP_NAMES)
_MAX_ACCOUNT_AGE, _MAX_FEED_AGE = SLOTS_PER_DAY, 7 * SLOTS_PER_DAY
"""Silent slots after which an account, and a bank or channel, count as closed."""


class Silence(msgspec.Struct, frozen=True):
    """Per slice of a panel: its rate, and its current run of slots without a row."""

    rates: Float64Array
    """The slice has a row with probability `1 - exp(-rate * exposure)` in a slot."""
    expected_counts: Float64Array
    """Rows that were expected during the run."""
    ages: NDArray[np.int32]
    """Length of the run outside incidents."""

    @classmethod
    def fit(cls, panel: Panel, presence: BoolArray, exposures: Float64Array) -> Self:
        """Fit the rates to a history's `[slot, slice]` `presence` and `measure_exposures`.

        The rate of a slice whose rows come in bursts is lowered until its second longest run is
        likely. The longest one is left to show in the backtest, as a new one will in the future.
        """
        slice_count = presence.shape[1]
        rates, is_channel = np.zeros(slice_count), panel.groups == CHANNEL_GROUP
        for is_selected, exposure in zip((~is_channel, is_channel), exposures, strict=True):
            if not exposure.any():
                continue
            selected, exposure = presence[np.ix_(exposure > 0, is_selected)], exposure[exposure > 0]
            counts = selected.sum(axis=0)
            grid = np.geomspace(1e-4, 1e3, 100) / exposure.mean()
            levels = np.quantile(exposure, (np.arange(50) + 0.5) / 50)
            shares = -np.expm1(-grid[:, None] * levels).mean(axis=1)
            fitted = np.interp(
                (counts - np.sqrt(counts * (1 - counts / len(exposure)))) / (len(exposure) + 3),
                shares,
                grid,
            )
            fitted = np.where(is_channel[is_selected], panel.shares[:-1][is_selected], fitted)
            longest_runs = fitted * _find_second_longest_runs(selected, exposure)
            rates[is_selected] = fitted / np.maximum(longest_runs / (np.log(counts + 2) + 1), 1)
        return cls(rates, np.zeros(slice_count), np.full(slice_count, _MAX_FEED_AGE, np.int32))

    def measure_slots(
        self, panel: Panel, presence: BoolArray, exposures: Float64Array, is_incident_open: bool
    ) -> dict[str, Moments]:
        """Count, per group, the overdue slices that are again absent, and advance the runs."""
        runs = (self.rates, self.expected_counts, self.ages)
        sums = _track_runs(*runs, panel.groups, presence, exposures, is_incident_open)
        return {name: Moments(*sums[group]) for group, name in enumerate(GROUP_NAMES)}


def count_directions(rows: Rows, is_small: BoolArray) -> Float64Array:
    """Return `[2, slot]`: the outbound and the inbound routine rows that `is_small` selects."""
    is_outbound, is_counted = rows.is_own[:, 0], rows.is_routine & is_small
    return np.array([rows.sum_by_slot(is_counted & each) for each in (is_outbound, ~is_outbound)])


def measure_exposures(
    counts: Float64Array, direction_shares: Float64Array, exposure: Float64Array
) -> Float64Array:
    """Return `[2, slot]`: the volume that the quieter direction implies, and `exposure`.

    On a local holiday only the bank's own customers pay less, and no slice but a channel may take
    that for a loss. `counts` is `count_directions`, and `direction_shares` its usual share of the
    routine rows.
    """
    is_major = direction_shares > _MIN_DIRECTION_SHARE
    implied = counts[is_major] / direction_shares[is_major, None]
    return np.array([np.minimum(implied.min(axis=0, initial=np.inf), exposure), exposure])


def find_presence(rows: Rows, panel: Panel, slices: NDArray[np.int16]) -> BoolArray:
    """Return `[slot, slice]`: whether a current row is in it. `slices` has those of each row."""
    presence = np.zeros((rows.slots.count, len(panel.groups) + 1), np.bool_)
    presence[rows.slot_indices[rows.is_current, None], slices[rows.is_current]] = True
    return np.ascontiguousarray(presence[:, :-1])


@compile_kernel
def _find_second_longest_runs(presence: BoolArray, exposure: Float64Array) -> Float64Array:
    """Return each slice's second largest exposure between two slots in which it is present."""
    longest, second = np.zeros(presence.shape[1]), np.zeros(presence.shape[1])
    current = np.full(presence.shape[1], -np.inf)
    for slot in range(len(exposure)):
        for index in range(len(longest)):
            if presence[slot, index]:
                second[index] = max(second[index], min(longest[index], current[index]))
                longest[index], current[index] = max(longest[index], current[index]), 0.0
            else:
                current[index] += exposure[slot]
    return second


@compile_kernel
def _track_runs(
    rates: Float64Array,
    expected_counts: Float64Array,
    ages: NDArray[np.int32],
    groups: NDArray[np.uint8],
    presence: BoolArray,
    exposures: Float64Array,
    is_incident_open: bool,
) -> Float64Array:
    """Return `[group, field of Moments, slot]`. A slice weighs its probability of being lost."""
    sums = np.zeros((_GROUP_COUNT, 3, len(presence)))
    for slot in range(len(presence)):
        for index, group in enumerate(groups):
            is_present = presence[slot, index]
            expected_count = rates[index] * exposures[int(group == CHANNEL_GROUP), slot]
            max_age = _MAX_ACCOUNT_AGE if group < ACCOUNT_GROUP_COUNT else _MAX_FEED_AGE
            is_open = ages[index] < max_age
            if is_open and group == CHANNEL_GROUP:
                # Channels are few and large, so they count by their rows.
                odds = _PRIOR_ODDS**2 * math.exp(min(expected_counts[index] + expected_count, 30))
                sums[group, 0, slot] += odds / (1 + odds) * expected_count * (not is_present)
                sums[group, 1, slot] += expected_count
            elif is_open:
                probability = 1 - math.exp(-expected_count)
                size = min(probability / _REGULAR_PROBABILITY**2, 1 / probability)
                belief = _PRIOR_ODDS / (_PRIOR_ODDS + math.exp(-expected_counts[index]))
                sums[group, 0, slot] += size * belief * (probability - is_present)
                sums[group, 1, slot] += size * probability
                # A slice that is certainly overdue is no longer a source of noise.
                variance = (1 - belief) * probability * (1 - probability)
                sums[group, 2, slot] += (size * belief) ** 2 * variance
            if is_present:
                expected_counts[index], ages[index] = 0.0, 0
            else:
                expected_counts[index] += expected_count
                ages[index] += not is_incident_open
        for group in range(_GROUP_COUNT):
            total = sums[group, 0, slot]
            sums[group, 0, slot] = min(total, max(total - _IGNORED_SLICE_COUNTS[group], total / 4))
    return sums
