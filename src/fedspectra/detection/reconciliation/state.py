"""The private state of reconciliation, as arrays indexed by member."""

# ruff: noqa: RUF009

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.totals import DAY_COUNT, decode_counts

SLOT_RING_LENGTH = 16
LEAD_SLOTS = 3
"""How far a bank can be ahead of the median bank."""
DAY_RING_LENGTH = DAY_COUNT + 2
MIN_COVERAGE = 0.5
"""A period is scored once this share of the banks has reported it."""
NEVER = -(10**6)
DAY_SPANS = (1, 3, DAY_COUNT)
MEMBERS = -1
"""In a declared shape: the number of members."""


@dataclass
class Ring:
    """Every bank's counts in a range of periods. Period `p` is at index `p % len(periods)`."""

    periods: Int64Array
    is_reported: BoolArray
    """[period, bank]"""
    counts: NDArray[np.float16]
    """[period, bank, direction, counterparty], encoded. NaN if unknown."""

    @classmethod
    def create(cls, length: int, member_count: int) -> "Ring":
        counts = np.full((length, member_count, 2, member_count), np.nan, np.float16)
        return cls(np.arange(-length, 0), np.zeros((length, member_count), np.bool_), counts)

    def move_to(self, end: int) -> None:
        """Make `end - 1` the last period, and forget the periods that leave the range."""
        periods = np.roll(np.arange(end - len(self.periods), end), end)
        self.is_reported[periods != self.periods] = False
        self.counts[periods != self.periods] = np.nan
        self.periods = periods

    def has_periods(self, periods: Int64Array) -> BoolArray:
        return np.asarray(self.periods[periods % len(self.periods)] == periods)

    def list_covered_periods(self) -> set[int]:
        """Return the periods that at least `MIN_COVERAGE` of the reporting banks have reported."""
        min_count = max(MIN_COVERAGE * self.is_reported.any(axis=0).sum(), 1)
        return set(self.periods[self.is_reported.sum(axis=1) >= min_count].tolist())

    def clear_bank(self, bank: int) -> None:
        self.counts[:, bank], self.is_reported[:, bank] = np.nan, False

    def store_counts(self, bank: int, periods: Int64Array, counts: NDArray[np.float16]) -> None:
        """Store those of `bank`'s `counts` [period, direction, counterparty] that are in range."""
        is_in_range = self.has_periods(periods)
        indices = periods[is_in_range] % len(self.periods)
        self.counts[indices, bank] = counts[is_in_range]
        self.is_reported[indices, bank] = True

    def get_own(self, periods: Int64Array, banks: Int64Array | int) -> Float32Array:
        """Return what each of `banks` counted in its period: [row, direction, counterparty]."""
        return decode_counts(self.counts[periods % len(self.periods), banks])

    def get_mirror(
        self, periods: Int64Array, banks: Int64Array | int, columns: Int64Array | None = None
    ) -> Float32Array:
        """Return what the counterparties, or those in `columns`, counted of the same transfers."""
        mirror, indices = self.counts.transpose(0, 3, 2, 1)[:, :, ::-1], periods % len(self.periods)
        if columns is not None:
            return decode_counts(mirror[indices[:, None], banks, :, columns].swapaxes(1, 2))
        return decode_counts(np.ascontiguousarray(mirror[indices, banks]))


def _declare_array(shape: tuple[int, ...], dtype: DTypeLike, initial_value: float = 0) -> Any:
    return field(metadata={"shape": shape, "dtype": dtype, "initial_value": initial_value})


@dataclass
class PairState:
    """All that one round of reconciliation passes to the next.

    Slots and half hours are numbered on the consortium's clock, and days on each bank's own.
    """

    client_ids: tuple[ClientId, ...]
    slots: Ring
    days: Ring
    half_hours: Ring | None
    """Kept only during a collection of history, like `instant_half_hours`."""
    instant_half_hours: Ring | None

    # By bank.
    member_keys: NDArray[np.uint32] = _declare_array((MEMBERS,), np.uint32)
    has_channel: BoolArray = _declare_array((MEMBERS,), np.bool_)
    """Two banks that both name the instant channel compare only its rows within a day."""
    clock_offsets: Int64Array = _declare_array((MEMBERS,), np.int64)
    """Slots by which the bank's clock is ahead of the consortium's."""
    fitted_lags: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    """Slots by which the bank's report was behind `current_slot` when its clock last fitted."""
    reported_slots: Int64Array = _declare_array((MEMBERS,), np.int64)
    """The end of the bank's latest slots, or 0. `reported_days` is the same for its days."""
    reported_days: Int64Array = _declare_array((MEMBERS,), np.int64)
    scored_slots: Int64Array = _declare_array((MEMBERS,), np.int64)
    """The end of the slots that have been scored or skipped."""
    has_unscored_days: BoolArray = _declare_array((MEMBERS,), np.bool_)
    is_flagged: BoolArray = _declare_array((MEMBERS,), np.bool_)
    flagged_slots: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    """`current_slot` when the bank was last flagged, as `flagged_days` is `reported_days`."""
    flagged_days: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    accepted_slots: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    """`current_slot` at an operator's last acceptance, as `accepted_days` is `reported_days`."""
    accepted_days: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)

    # By [slot, direction, bank]. A slot with an excess or a deficit is no reference for others.
    volumes: Float32Array = _declare_array((SLOT_RING_LENGTH, 2, MEMBERS), np.float32)
    slot_effects: Float32Array = _declare_array((SLOT_RING_LENGTH, 2, MEMBERS), np.float32)
    has_excess: BoolArray = _declare_array((SLOT_RING_LENGTH, 2, MEMBERS), np.bool_)
    has_deficit: BoolArray = _declare_array((SLOT_RING_LENGTH, 2, MEMBERS), np.bool_)

    # The collection of history that is in progress.
    collection_age: Int64Array = _declare_array((), np.int64)
    """In rounds."""
    is_collected: BoolArray = _declare_array((MEMBERS,), np.bool_)
    is_learning: BoolArray = _declare_array((MEMBERS,), np.bool_)
    """The bank's baseline is due to be refreshed by this collection."""

    # The baseline.
    own_sums: Float32Array = _declare_array((MEMBERS, 2, MEMBERS), np.float32)
    """[bank, direction, counterparty]: decayed count of the half hours that were typical."""
    learned_slots: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    """`current_slot` when the bank's half hours last entered `own_sums`."""
    has_baseline: BoolArray = _declare_array((MEMBERS,), np.bool_)
    """False if `own_sums` is empty, or is only an estimate from days that had a fault."""
    tolerances: Float32Array = _declare_array((MEMBERS, 2, 2), np.float32)
    """[bank, direction, missing or extra]: the effect that its history makes no evidence."""
    dispersion_sums: Float32Array = _declare_array((MEMBERS, 2, 2), np.float32)
    """[bank, direction]: decayed sums of the squared differences and of the sizes."""
    pair_trends: Float32Array = _declare_array((MEMBERS, MEMBERS), np.float32)
    """[bank, counterparty]: decayed sum of the pair's deviations, with a variance of 1."""

    # Whole days.
    daily_effects: Float32Array = _declare_array((MEMBERS, len(DAY_SPANS), 2), np.float32, np.nan)
    """[bank, span, direction]"""
    accepted_effects: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    """[bank, direction]: the daily effect that an operator has accepted."""
    daily_variations: Float32Array = _declare_array((MEMBERS,), np.float32, np.nan)
    """`DailyEffects.variation`"""
    daily_swings: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    """`DailyEffects.swings`"""
    normal_effects: Float32Array = _declare_array((MEMBERS, 2), np.float32, np.nan)
    """[bank, direction]: a slow average of the longest span's effect while it is healthy."""
    daily_faults: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    """[bank, direction]: the daily effect if it is not healthy, or else 0."""

    disagreements: NDArray[np.int32] = _declare_array((MEMBERS, 3, 2, MEMBERS), np.int32)
    """[bank, sign or start hour or end hour, direction, counterparty]"""
    has_disagreements: BoolArray = _declare_array((MEMBERS,), np.bool_)

    @property
    def current_slot(self) -> int:
        """The end of the median bank's latest slots."""
        return int(self.slots.periods.max()) + 1 - LEAD_SLOTS

    @property
    def has_daily_fault(self) -> BoolArray:
        return np.logical_or(self.daily_faults[:, 0], self.daily_faults[:, 1])

    def accept_bank(self, bank: int) -> None:
        """Make the present disagreement of `bank` its normal."""
        self.clear_baseline(bank)
        self.accepted_slots[bank] = self.learned_slots[bank] = self.current_slot
        self.accepted_days[bank] = self.reported_days[bank]
        self.accepted_effects[bank] = np.nan_to_num(self.daily_effects[bank, 0])
        self.daily_faults[bank] = self.dispersion_sums[bank] = 0

    def clear_baseline(self, bank: int) -> None:
        """Make the pairs of `bank` abstain until its next half hours, and ask for those."""
        self.own_sums[bank] = self.own_sums[:, :, bank] = self.tolerances[bank] = 0
        self.has_baseline[bank] = self.is_collected[bank] = False
        self.learned_slots[bank] = NEVER


ARRAY_FIELDS = tuple(each for each in fields(PairState) if each.metadata)
RING_NAMES = ("slots", "days", "half_hours", "instant_half_hours")


def create_state(member_keys: Mapping[ClientId, int]) -> PairState:
    """Return the state before any totals."""
    count = len(member_keys)
    arrays = {
        each.name: np.full(
            [count if size == MEMBERS else size for size in each.metadata["shape"]],
            each.metadata["initial_value"],
            each.metadata["dtype"],
        )
        for each in ARRAY_FIELDS
    }
    arrays["member_keys"][:] = [*member_keys.values()]
    slots, days = Ring.create(SLOT_RING_LENGTH, count), Ring.create(DAY_RING_LENGTH, count)
    return PairState(tuple(member_keys), slots, days, None, None, **arrays)


def reindex_state(state: PairState, member_keys: Mapping[ClientId, int]) -> PairState:
    """Return `state` for `member_keys`: without the members that left, and with the new ones."""
    if dict(zip(state.client_ids, state.member_keys.tolist(), strict=True)) == member_keys:
        return state
    result = create_state(member_keys)
    _, sources, targets = np.intersect1d(state.member_keys, result.member_keys, return_indices=True)

    def copy_array(source: NDArray[Any], target: NDArray[Any], shape: tuple[int, ...]) -> None:
        def build_index(members: Int64Array) -> tuple[Any, ...]:
            return np.ix_(*(members if size == MEMBERS else np.arange(size) for size in shape))

        target[build_index(targets)] = source[build_index(sources)]

    for each in ARRAY_FIELDS:
        copy_array(getattr(state, each.name), getattr(result, each.name), each.metadata["shape"])
    for name in RING_NAMES:
        if source := getattr(state, name):
            target = Ring.create(length := len(source.periods), len(member_keys))
            target.periods = source.periods
            copy_array(source.is_reported, target.is_reported, (length, MEMBERS))
            copy_array(source.counts, target.counts, (length, MEMBERS, 2, MEMBERS))
            setattr(result, name, target)
    return result
