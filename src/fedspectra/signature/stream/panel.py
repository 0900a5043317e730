"""The slices of a bank's traffic that have rows regularly: busy accounts, counterparties, rails."""

import math
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple, Self

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.signature.stream.reader import ReadPlan
from fedspectra.signature.stream.rows import Rows
from fedspectra.tables.keys import compute_node_keys, mix_codes

OWN_ACCOUNTS, EXTERNAL_ACCOUNTS, CHANNELS, BANKS = (0, 1), (2, 3), (4, 5), (6, 7)
"""The groups of slices: accounts as senders and as receivers, and then the outbound and the inbound
rows of channels and of counterparty banks."""
_GROUP_COUNT = 8
HORIZONS = 2 ** (np.arange(-6, 33) / 4)
"""The lengths of silence that are tested, in slots of the bank's mean exposure."""
_MAX_AGE = 4 * SLOTS_PER_DAY
"""Silent slots after which a slice counts as closed."""
_RETURN_MEMORY, _MIN_RETURN_COUNT = 0.8, 3.0
_MIN_DIRECTION_SHARE = 0.1
_MAX_SLICE_COUNT = 4096
_MIN_CHANCE_SHARE = 0.2
_MAX_RATE_RATIO = 1.5
"""The largest ratio of the rows per slot of the `RowIndex` to those of the panel."""
_TABLE_SIZE = 4 * _MAX_SLICE_COUNT


class Panel(msgspec.Struct, frozen=True):
    """The slices with the most rows in the history."""

    table_keys: NDArray[np.uint64]
    table_slices: NDArray[np.int16]
    """With `table_keys`, a hash table from key to slice index; -1 is an empty entry."""
    groups: NDArray[np.uint8]
    """Per slice: its group."""
    shares: Float64Array
    """Per slice: its share of the routine rows. A last element, 0, serves the index -1."""
    is_one_way: BoolArray
    """Likewise: whether it is an account that rarely has the opposite role."""
    rows_per_slot: float

    @classmethod
    def fit(cls, history: Rows, is_healthy: BoolArray, plan: ReadPlan) -> tuple[Self, Float64Array]:
        """Select the slices from the rows of `history` that `is_healthy` selects.

        Return the panel, and the share of each slice's past rate that is expected at any time.
        """
        is_used = is_healthy & history.is_routine
        min_count = max(
            PARAMETERS.min_slice_row_count, PARAMETERS.min_slice_rows_per_slot * history.slots.count
        )
        candidates = []
        for column, column_keys in enumerate(_iter_slice_keys(history)):
            if column < len(OWN_ACCOUNTS):
                is_first = history.is_own[:, column]
                column_groups = OWN_ACCOUNTS[column], EXTERNAL_ACCOUNTS[column]
            else:
                is_first = history.is_own[:, 0]
                column_groups = (CHANNELS, BANKS)[column - len(OWN_ACCOUNTS)]
            for group, mask in zip(column_groups, (is_first, ~is_first), strict=True):
                keys, counts = np.unique_counts(column_keys[is_used & mask])
                factors = _estimate_rate_factors(counts) ** (group < CHANNELS[0])
                columns = keys, counts, np.full(len(keys), group, np.uint8), factors
                candidates.append([each[counts >= min_count] for each in columns])
        keys, counts, groups, factors = (
            np.concatenate(each) for each in zip(*candidates, strict=True)
        )
        selected = np.argsort(-counts, kind="stable")[:_MAX_SLICE_COUNT]
        table, used_count = _build_table(keys[selected]), np.count_nonzero(is_used)
        # A block of test accounts that appeared in the history has no share of its older rows.
        older_rows = np.flatnonzero(is_used)[: used_count // 3 + 1].copy()
        reverse_counts, older_counts = np.zeros((2, len(selected)), np.int64)
        for column_keys in _iter_slice_keys(history):
            reverse_counts += _count_slices(*table, ~column_keys[is_used], len(selected))
            older_counts += _count_slices(*table, column_keys[older_rows], len(selected))
        is_one_way = reverse_counts < PARAMETERS.max_reverse_share * counts[selected]
        shares = np.append(np.minimum(counts[selected], 6 * older_counts) / (used_count + 1), 0)
        # That of `plan`, by which partners are counted, omits closed hours at either end.
        rows_per_slot = max(
            len(history.times) / history.slots.count, plan.rows_per_slot / _MAX_RATE_RATIO
        )
        panel = cls(*table, groups[selected], shares, np.append(is_one_way, False), rows_per_slot)
        # A channel's share varies with the hour. With dates only, the history's slots have equal
        # row counts, which also hides the short runs of quiet hours.
        factors[np.isin(groups, CHANNELS)] /= 12 if plan.is_date_only else 3
        return panel, factors[selected]

    def remove_absent_accounts(self, graph: Graph) -> Self:
        """Return the panel without the keys of the accounts that are not in `graph`."""
        is_used = self.table_slices >= 0
        keys, slices = self.table_keys[is_used], self.table_slices[is_used]
        groups = self.groups[slices]
        is_kept = groups >= CHANNELS[0]
        is_kept |= graph.find_nodes(np.where(groups % 2, ~keys, keys)) >= 0
        if is_kept.all():
            return self
        table_keys, indices = _build_table(keys[is_kept])
        table_slices = np.append(slices[is_kept], np.int16(-1))[indices]
        return replace(self, table_keys=table_keys, table_slices=table_slices)

    def find_slices(self, keys: NDArray[np.uint64]) -> NDArray[np.int16]:
        """Return the slice index of each of `keys`, or -1, in the shape of `keys`."""
        return _find_slices(self.table_keys, self.table_slices, keys.ravel()).reshape(keys.shape)

    def find_row_slices(self, rows: Rows) -> NDArray[np.int16]:
        """Return `SliceActivity.slices` of `rows`."""
        return np.column_stack([*map(self.find_slices, _iter_slice_keys(rows))])


class SliceActivity(NamedTuple):
    """The rows and the silence of a panel's slices in consecutive slots."""

    panel: Panel
    slices: NDArray[np.int16]
    """`[n, 3 or 4]`: the slice of each row's sender, receiver, channel and bank."""
    presence: BoolArray
    """`[slot, slice]`: whether the slice has a current row, in a slot that has routine rows."""
    silence: NDArray[np.float32]
    """`[3, slot, group, horizon]`: the slices that were expected to have a row within the horizon,
    those of them that have had none, and the shortest run of the latter in slots."""
    channel_sums: Float64Array
    """`[2, slot]`: the rows that the lost channels, and all channels, were expected to have."""


class Silence(msgspec.Struct):
    """Per slice of a panel: its rate, and its current run of slots without a row."""

    rates: Float64Array
    """The slice has a row with probability `1 - exp(-rate * exposure)` in a slot."""
    direction_shares: Float64Array
    """The usual shares of the routine rows that are small and outbound, and small and inbound."""
    horizons: Float64Array
    """`HORIZONS` as exposures."""
    run_exposures: Float64Array
    ages: NDArray[np.int32]
    """Length of the run outside incidents."""
    returns: Float64Array
    """Decaying counts of the long overdue slices that had a row, and that usually would have."""

    @classmethod
    def fit(
        cls,
        panel: Panel,
        history: Rows,
        is_small: BoolArray,
        exposure: Float64Array,
        is_healthy: BoolArray,
    ) -> Self:
        """Fit the rates to the slots of `history` that `is_healthy` selects. See `track_slices`.

        The rate of a slice whose rows come in bursts is lowered until its second longest run is
        likely. The longest one is left to show in the backtest, as a new one will in the future.
        """
        presence = _find_presence(history, panel, panel.find_row_slices(history))
        directions, routine_counts = history.count_directions(is_small), history.routine_counts
        direction_shares = directions.sum(axis=1) / max(routine_counts.sum(), 1)
        # The rows of a surge make slices present too, so they must count for the rates.
        implied = _limit_exposure(routine_counts, directions, direction_shares)
        exposures = implied * is_healthy, exposure * is_healthy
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
        horizons = HORIZONS * exposures[0].mean()
        return cls(rates, direction_shares, horizons, np.zeros(slice_count), ages, np.zeros(2))

    def close_slices(self, is_closed: BoolArray | bool) -> None:
        """Expect no row of the slices for which `is_closed` holds, until they have one."""
        self.ages = np.where(is_closed, np.int32(_MAX_AGE), self.ages)

    def track_slices(
        self,
        panel: Panel,
        rows: Rows,
        is_small: BoolArray,
        exposure: Float64Array,
        is_in_incident: BoolArray,
    ) -> SliceActivity:
        """Return the activity of the slices in the next `rows`, and advance their runs.

        Args:
            is_small: Per row: whether it is in the stratum of the smaller amounts.
            exposure: Per slot: `Traffic.exposure`.
            is_in_incident: Per slot: whether an incident is open, so that no slice closes.
        """
        slices = panel.find_row_slices(rows)
        presence = _find_presence(rows, panel, slices)
        implied = _limit_exposure(exposure, rows.count_directions(is_small), self.direction_shares)
        self.run_exposures, self.ages = self.run_exposures.copy(), self.ages.copy()
        self.returns = self.returns.copy()
        first = self.horizons.searchsorted(PARAMETERS.overdue_row_count / (self.rates + 1e-30))
        by_slice = (self.rates, first, self.run_exposures, self.ages, panel.groups)
        by_slot = (presence, np.array([implied, exposure]), is_in_incident)
        runs = _track_runs(*by_slice, self.horizons, self.returns, *by_slot)
        return SliceActivity(panel, slices, presence & (implied[:, None] > 0), *runs)


def _limit_exposure(
    exposure: Float64Array, directions: Float64Array, direction_shares: Float64Array
) -> Float64Array:
    """Return each slot's `exposure`, but at most the volume that its quieter direction implies.

    On a local holiday only the bank's own customers pay less, and no slice but a channel may take
    that for a loss. `directions` has `[2, slot]` row counts, whose usual shares of the routine rows
    are `direction_shares`.
    """
    is_major = direction_shares > _MIN_DIRECTION_SHARE
    implied = directions[is_major] / direction_shares[is_major, None]
    return np.asarray(np.minimum(implied.min(axis=0, initial=np.inf), exposure))


def _find_presence(rows: Rows, panel: Panel, slices: NDArray[np.int16]) -> BoolArray:
    """Return `[slot, slice]`: whether a current row is in it. `slices` has those of each row."""
    presence = np.zeros((rows.slots.count, len(panel.groups) + 1), np.bool_)
    slot_indices = rows.slot_indices[rows.is_current]
    for column in slices.T:
        presence[slot_indices, column[rows.is_current]] = True
    return np.ascontiguousarray(presence[:, :-1])


def _estimate_rate_factors(counts: NDArray[np.intp]) -> Float64Array:
    """Return, for each of a group's row `counts`, its expected future rate over its past one.

    Where accounts are alike, the busiest ones of a history were so by chance, and would then seem
    to fall silent. The share of the variance that chance explains is shrunk to the mean.
    """
    chance_share = min(counts.mean() / (counts.var() + 1e-9), 1.0) if len(counts) else 0.0
    if chance_share < _MIN_CHANCE_SHARE:
        return np.ones(len(counts))
    return np.asarray(1 - chance_share * np.maximum(1 - counts.mean() / counts, 0))


def _iter_slice_keys(rows: Rows) -> Iterator[NDArray[np.uint64]]:
    """Yield the keys of each row's sender, receiver, channel and, if it is known, bank.

    The key of an account in one role is the complement of its key in the other.
    """
    yield rows.endpoint_keys[:, 0]
    yield ~rows.endpoint_keys[:, 1]
    channels = rows.is_own[:, 0] + np.int16(2) * rows.is_own[:, 1]
    # No account has an id this close to the smallest integer.
    channel_keys = mix_codes((np.arange(4 * 256) + -(1 << 63)).view(np.uint64))
    yield channel_keys[channels if rows.channels is None else channels * 256 + rows.channels]
    if rows.src_banks is not None and rows.dst_banks is not None:
        bank_keys, is_outbound = _hash_bank_codes(rows.bank_codes), rows.is_own[:, 0]
        keys = bank_keys[np.where(is_outbound, rows.dst_banks, rows.src_banks)]
        yield np.invert(keys, out=keys, where=~is_outbound)


@lru_cache(maxsize=1024)
def _hash_bank_codes(codes: tuple[str, ...]) -> NDArray[np.uint64]:
    return mix_codes(compute_node_keys(pl.Series(codes)))


@compile_kernel
def _build_table(keys: NDArray[np.uint64]) -> tuple[NDArray[np.uint64], NDArray[np.int16]]:
    table_keys, slices = np.zeros(_TABLE_SIZE, np.uint64), np.full(_TABLE_SIZE, -1, np.int16)
    for index, key in enumerate(keys):
        entry = _probe_table(table_keys, slices, key)
        table_keys[entry], slices[entry] = key, index
    return table_keys, slices


def _count_slices(
    table_keys: NDArray[np.uint64],
    table_slices: NDArray[np.int16],
    keys: NDArray[np.uint64],
    slice_count: int,
) -> NDArray[np.intp]:
    slices = _find_slices(table_keys, table_slices, keys)
    return np.bincount(slices[slices >= 0], minlength=slice_count)


@compile_kernel
def _find_slices(
    table_keys: NDArray[np.uint64], table_slices: NDArray[np.int16], keys: NDArray[np.uint64]
) -> NDArray[np.int16]:
    slices = np.empty(len(keys), np.int16)
    for index, key in enumerate(keys):
        slices[index] = table_slices[_probe_table(table_keys, table_slices, key)]
    return slices


@compile_inline_kernel
def _probe_table(
    table_keys: NDArray[np.uint64], table_slices: NDArray[np.int16], key: np.uint64
) -> int:
    """Return the entry that has `key`, or the empty one where it belongs."""
    entry = int(np.int64(key & np.uint64(_TABLE_SIZE - 1)))
    while table_slices[entry] >= 0 and table_keys[entry] != key:
        entry = (entry + 1) % _TABLE_SIZE
    return entry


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
    """Return `SliceActivity.silence` and `channel_sums`. Advance `run_exposures`, `ages` and
    `returns`. `exposures` is `[2, slot]`: that of the other slices, and that of the channels."""
    counts = np.zeros((3, len(presence), _GROUP_COUNT, len(horizons)), np.float32)
    counts[2] = _MAX_AGE
    channel_sums = np.zeros((2, len(presence)))
    for slot in range(len(presence)):
        for index, group in enumerate(groups):
            is_channel, first = CHANNELS[0] <= group <= CHANNELS[1], first_horizons[index]
            exposure = exposures[int(is_channel), slot]
            if (
                not is_channel
                and rates[index] * run_exposures[index] > PARAMETERS.long_overdue_row_count
            ):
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
                odds = math.exp(
                    PARAMETERS.lost_channel_row_count - rates[index] * run_exposures[index]
                )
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
            for group_index in range(_GROUP_COUNT):
                counts[0, slot, group_index, horizon] += counts[0, slot, group_index, horizon - 1]
    return counts, channel_sums
