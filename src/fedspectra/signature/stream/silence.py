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
from fedspectra.signature.stream.panel import CHANNELS, GROUP_COUNT, Panel
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.silent_shares import (
    HORIZONS,
    OVERDUE_ROW_COUNT,
    fit_benign_shares,
    measure_silent_shares,
)

_LOST_CHANNEL_ROW_COUNT = 6.0
"""A channel is as likely lost as not once it lacks this many rows."""
_LONG_OVERDUE_ROW_COUNT = 7.0
_RETURN_MEMORY, _MIN_RETURN_COUNT = 0.8, 3.0
_MIN_DIRECTION_SHARE = 0.1
_MAX_AGE = 4 * SLOTS_PER_DAY
"""Silent slots after which a slice counts as closed."""


class Silence(msgspec.Struct, frozen=True):
    """Per slice of a panel: its rate, and its current run of slots without a row."""

    rates: Float64Array
    """The slice has a row with probability `1 - exp(-rate * exposure)` in a slot."""
    benign_shares: Float64Array
    horizons: Float64Array
    """`HORIZONS` as exposures."""
    run_exposures: Float64Array
    ages: NDArray[np.int32]
    """Length of the run outside incidents."""
    returns: Float64Array
    """Decaying counts of the long overdue slices that had a row, and that usually would have."""

    @classmethod
    def fit(cls, panel: Panel, presence: BoolArray, exposures: Float64Array) -> Self:
        """Fit the rates to a history's `[slot, slice]` `presence` and `measure_exposures`.

        The rate of a slice whose rows come in bursts is lowered until its second longest run is
        likely. The longest one is left to show in the backtest, as a new one will in the future.
        """
        slice_count = presence.shape[1]
        rates, is_channel = np.zeros(slice_count), np.isin(panel.groups, CHANNELS)
        for is_selected, exposure in zip((~is_channel, is_channel), exposures, strict=True):
            if not exposure.any():
                continue
            selected, exposure = presence[np.ix_(exposure > 0, is_selected)], exposure[exposure > 0]
            counts = selected.sum(axis=0)
            grid = np.geomspace(1e-4, 1e3, 100) / exposure.mean()
            levels = np.quantile(exposure, (np.arange(50) + 0.5) / 50)
            shares = -np.expm1(-grid[:, None] * levels).mean(axis=1)
            fitted = np.interp(counts / (len(exposure) + 3), shares, grid)
            fitted = np.where(is_channel[is_selected], panel.shares[:-1][is_selected], fitted)
            longest_runs = fitted * _find_second_longest_runs(selected, exposure)
            rates[is_selected] = fitted / np.maximum(longest_runs / (np.log(counts + 2) + 1), 1)
        ages = np.full(slice_count, _MAX_AGE, np.int32)
        benign_shares = fit_benign_shares(panel.groups, presence & (exposures[:1].T > 0))
        return cls(
            rates,
            benign_shares,
            HORIZONS * exposures[0].mean(),
            np.zeros(slice_count),
            ages,
            np.zeros(2),
        )

    def close_slices(self, is_closed: BoolArray) -> None:
        """Stop expecting rows of the slices for which `is_closed` holds."""
        self.ages[is_closed] = _MAX_AGE

    def measure_slots(
        self, panel: Panel, presence: BoolArray, exposures: Float64Array, is_in_incident: BoolArray
    ) -> dict[str, Moments]:
        """Return the moments of the next slots, and advance the runs."""
        first_horizons = self.horizons.searchsorted(OVERDUE_ROW_COUNT / (self.rates + 1e-30))
        slices = (self.rates, first_horizons, self.run_exposures, self.ages, panel.groups)
        counts, channel_sums = _track_runs(
            *slices, self.horizons, self.returns, presence, exposures, is_in_incident
        )
        return measure_silent_shares(counts, self.benign_shares) | {
            "silent_channels": Moments(*channel_sums)
        }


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
    first_horizons: NDArray[np.intp],
    run_exposures: Float64Array,
    ages: NDArray[np.int32],
    groups: NDArray[np.uint8],
    horizons: Float64Array,
    returns: Float64Array,
    presence: BoolArray,
    exposures: Float64Array,
    is_in_incident: BoolArray,
) -> tuple[NDArray[np.float32], Float64Array]:
    """Return the argument of `measure_silent_shares`, and `[2, slot]`: the rows that the lost
    channels and all channels were expected to have. Channels are few, so they count by rows."""
    counts = np.zeros((3, len(presence), GROUP_COUNT, len(horizons)), np.float32)
    counts[2] = _MAX_AGE
    channel_sums = np.zeros((2, len(presence)))
    for slot in range(len(presence)):
        for index, group in enumerate(groups):
            is_channel, first = CHANNELS[0] <= group <= CHANNELS[1], first_horizons[index]
            exposure = exposures[int(is_channel), slot]
            if not is_channel and rates[index] * run_exposures[index] > _LONG_OVERDUE_ROW_COUNT:
                returns[0] += presence[slot, index]
                returns[1] += (ages[index] < _MAX_AGE) * (1 - math.exp(-rates[index] * exposure))
            if presence[slot, index]:
                run_exposures[index], ages[index] = 0.0, 0
            else:
                run_exposures[index] += exposure
                ages[index] += not is_in_incident[slot]
            if ages[index] >= _MAX_AGE:
                continue
            if is_channel:
                odds = math.exp(_LOST_CHANNEL_ROW_COUNT - rates[index] * run_exposures[index])
                channel_sums[0, slot] += rates[index] * exposure / (1 + odds)
                channel_sums[1, slot] += rates[index] * exposure
            elif first < len(horizons):
                counts[0, slot, group, first] += 1
                while first < len(horizons) and run_exposures[index] >= horizons[first]:
                    counts[1, slot, group, first] += 1
                    counts[2, slot, group, first] = min(counts[2, slot, group, first], ages[index])
                    first += 1
        # Once overdue slices return at their usual rate, the runs of the rarer ones mean nothing.
        if returns[0] >= max(_MIN_RETURN_COUNT, returns[1] / 2):
            run_exposures[:], returns[:] = 0.0, 0.0
        returns *= _RETURN_MEMORY
        for horizon in range(1, len(horizons)):
            for group_index in range(GROUP_COUNT):
                counts[0, slot, group_index, horizon] += counts[0, slot, group_index, horizon - 1]
    return counts, channel_sums
