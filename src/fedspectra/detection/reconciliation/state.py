"""The private state of reconciliation, as arrays indexed by member."""

# ruff: noqa: RUF009

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedspectra.arrays import BoolArray, Float32Array, Int64Array
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.totals import CREDIT, DAY_COUNT, DEBIT, decode_counts

SLOT_RING_LENGTH = 16
LEAD_SLOTS = 3
"""How far a bank can be ahead of the median bank."""
DAY_RING_LENGTH = DAY_COUNT + 2
MIN_COVERAGE = 0.5
"""A period is scored once this share of the banks has reported it."""
NEVER = -(10**6)
WINDOW_RING_LENGTH = 48 + LEAD_SLOTS
COUNT, SCATTER = range(2)
"""The measures of a slot: `Comparison.effects`, and the dispersion that the bank adds to a pair."""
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

    # By bank.
    member_keys: NDArray[np.uint32] = _declare_array((MEMBERS,), np.uint32)
    has_channel: BoolArray = _declare_array((MEMBERS,), np.bool_)
    """Two banks that both name the instant channel compare only its rows within a day."""
    clock_offsets: Int64Array = _declare_array((MEMBERS,), np.int64)
    """Slots by which the bank's clock is ahead of the consortium's."""
    fitted_lags: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    """Slots by which the bank's report was behind `current_slot` when its clock last fitted."""
    jump_slots: Int64Array = _declare_array((MEMBERS,), np.int64)
    """On the bank's own clock: the first slot after a jump of its lag, or 0 once it fits."""
    reported_slots: Int64Array = _declare_array((MEMBERS,), np.int64)
    """The end of the bank's latest slots, or 0. `reported_days` is the same for its days."""
    reported_days: Int64Array = _declare_array((MEMBERS,), np.int64)
    late_shares: Float32Array = _declare_array((MEMBERS,), np.float32)
    elapsed_shares: Float32Array = _declare_array((SLOT_RING_LENGTH, MEMBERS), np.float32, 1)
    """[slot, bank]: the share of the slot that its stored counts cover."""
    first_slots: Int64Array = _declare_array((MEMBERS,), np.int64)
    """The bank's earlier slots are ignored."""
    scored_slots: Int64Array = _declare_array((MEMBERS,), np.int64)
    """The end of the slots that have been scored or skipped."""
    is_stream: BoolArray = _declare_array((MEMBERS,), np.bool_)
    """The bank appends parts. That holds until its next day if it rebuilds its graph."""
    has_unscored_days: BoolArray = _declare_array((MEMBERS,), np.bool_)
    is_flagged: BoolArray = _declare_array((MEMBERS,), np.bool_)
    is_suspected: BoolArray = _declare_array((MEMBERS,), np.bool_)
    """The bank's latest slots look faulty, so nothing is learned from it."""
    flagged_days: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    """`reported_days` when the bank was last flagged, or `accepted_days` by an operator."""
    accepted_days: Int64Array = _declare_array((MEMBERS,), np.int64, NEVER)
    has_early_day: BoolArray = _declare_array((MEMBERS,), np.bool_)
    """The bank has only dates, and sent its last day before half of the banks had completed it."""

    # By [bank, sign], in the order of `FaultSigns`.
    fault_signs: BoolArray = _declare_array((MEMBERS, 2), np.bool_)
    """Those of the open incident. `accepted_signs` has those of the last accepted one."""
    accepted_signs: BoolArray = _declare_array((MEMBERS, 2), np.bool_, True)
    explained_days: Int64Array = _declare_array((MEMBERS, 2), np.int64, NEVER)
    """The last day whose difference of that sign has had an incident of its own."""

    # The latest slots.
    effects: Float32Array = _declare_array((2, WINDOW_RING_LENGTH, MEMBERS, 2), np.float32)
    """[measure, slot, bank, direction], like `variances`."""
    variances: Float32Array = _declare_array(
        (2, WINDOW_RING_LENGTH, MEMBERS, 2), np.float32, np.inf
    )
    common_effects: Float32Array = _declare_array((WINDOW_RING_LENGTH, 2), np.float32)
    """[slot, direction]: the median bank's effect."""
    posting_shares: Float32Array = _declare_array((WINDOW_RING_LENGTH, 2), np.float32)
    """[slot, direction]: the share of the banks that are posting a batch."""
    volumes: Float32Array = _declare_array((WINDOW_RING_LENGTH, MEMBERS, 2), np.float32, np.nan)
    """[slot, bank, direction]: the bank's own rows with all members."""
    activities: Float32Array = _declare_array((WINDOW_RING_LENGTH, MEMBERS, 2), np.float32)
    """`Comparison.activities` by slot."""
    reference_weights: Float32Array = _declare_array((SLOT_RING_LENGTH, MEMBERS, 2), np.float32)
    """`Comparison.weights` by slot."""
    pair_trends: Float32Array = _declare_array((2, MEMBERS, MEMBERS), np.float32)
    """[direction, payer, payee]: decayed sum of that side's deviations, with a variance of 1."""
    silent_rows: Float32Array = _declare_array((2, MEMBERS, MEMBERS), np.float32)
    """[direction, payer, payee]: the rows that this side should have had since its last one."""

    # The baseline. Unless stated, the arrays are [bank, direction].
    has_baseline: BoolArray = _declare_array((MEMBERS,), np.bool_)
    pair_sums: Float32Array = _declare_array((2, MEMBERS, MEMBERS), np.float32)
    """[direction, payer, payee]: decayed count of the periods that were typical at both banks."""
    factors: Float32Array = _declare_array((MEMBERS, MEMBERS), np.float32, 1)
    """[payer, payee]: `debits / factor = credits * factor` is normal."""
    bank_factors: Float32Array = _declare_array((MEMBERS, 2), np.float32, 1)
    """A small pair's factor is the product of its payer's and its payee's."""
    learned_sizes: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    mismatches: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    """About the share of a slot's rows that only one side books in that slot."""
    routine_deficits: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    """The deficit that the bank's history reached repeatedly."""
    corrected_effects: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    """The daily fault that was taken out of the bank's baseline."""
    inherited_effects: Float32Array = _declare_array((MEMBERS,), np.float32)
    """The effect over whole days that the bank's baseline treats as normal."""
    dispersions: Float32Array = _declare_array((MEMBERS, 2), np.float32, 0.03)
    """What the bank's booking times add to the dispersion of each of its pairs."""
    dispersion_precisions: Float32Array = _declare_array((MEMBERS, 2), np.float32)

    # Whole days. Unless stated, the arrays are [bank, direction].
    daily_sums: Float32Array = _declare_array((3, DAY_RING_LENGTH, MEMBERS, 2), np.float32)
    """[difference or size or dispersion, day, bank, direction]"""
    is_day_covered: BoolArray = _declare_array((DAY_RING_LENGTH,), np.bool_)
    common_daily_effects: Float32Array = _declare_array((DAY_RING_LENGTH, 2), np.float32)
    """[day, direction]: the median bank's effect. `daily_errors` is the spread around it."""
    daily_errors: Float32Array = _declare_array((DAY_RING_LENGTH, 2), np.float32)
    daily_dispersion: Float32Array = _declare_array((), np.float32)
    daily_limit: Float32Array = _declare_array((), np.float32)
    """The largest lasting effect that is healthy in this consortium."""
    latest_daily_effects: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    accepted_effects: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    normal_effects: Float32Array = _declare_array((MEMBERS, 2), np.float32, np.nan)
    """A slow average of the effect of all days while the bank is healthy."""
    daily_faults: Float32Array = _declare_array((MEMBERS, 2), np.float32)
    """The daily effect if it is not healthy, or else 0."""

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

    @property
    def comparable_slots(self) -> Int64Array:
        """By bank: the end of its slots that half of the banks have reported."""
        return np.minimum(self.reported_slots, self.current_slot)

    def accept_bank(self, bank: int, signs: BoolArray) -> None:
        """Make the present disagreement of `bank` its normal, as far as it has one of `signs`."""
        self.accepted_days[bank], self.accepted_signs[bank] = self.reported_days[bank], signs
        self.explained_days[bank, signs] = self.reported_days[bank] + 1
        self.accept_effects(bank, self.accepted_effects[bank] + self.daily_faults[bank])
        self.normal_effects[bank], self.daily_faults[bank] = np.nan, 0
        self.clear_baseline(bank)

    def accept_effects(self, bank: int, effects: Float32Array) -> None:
        """Store `effects` as those accepted of `bank`. They grow only by its `accepted_signs`."""
        previous, (is_missing, is_extra) = self.accepted_effects[bank], self.accepted_signs[bank]
        self.accepted_effects[bank] = effects.clip(
            -np.inf if is_missing else previous.clip(max=0),
            np.inf if is_extra else previous.clip(0),
        )

    def change_codes(self, bank: int) -> None:
        """Forget what the counterparties counted under the former bank codes of `bank`."""
        self.slots.counts[..., bank] = self.days.counts[..., bank] = np.nan
        self.daily_sums[:, :, bank], self.normal_effects[bank] = 0, np.nan
        if self.can_replace_baseline(bank):
            first_slot, self.daily_faults[bank] = self.first_slots[bank], 0
            self.clear_baseline(bank)
            self.first_slots[bank] = first_slot  # The next totals count earlier slots again.

    def can_replace_baseline(self, bank: int) -> bool:
        """A baseline that is learned during a fault would close its incident, and flag its fix."""
        return not (self.fault_signs[bank].any() or self.is_suspected[bank])

    def suspend_bank(self, bank: int) -> None:
        """Make the revoked `bank` one that has a baseline, but has never reported."""
        self.clear_slots(bank)
        self.days.clear_bank(bank)
        self.reported_slots[bank] = self.reported_days[bank] = self.daily_sums[:, :, bank] = 0
        self.explained_days[bank, self.fault_signs[bank]] = NEVER

    def clear_baseline(self, bank: int) -> None:
        """Make `bank` learn its normal ratios again, from the slots that follow."""
        for array in (self.pair_sums, self.silent_rows):
            array[:, bank] = array[:, :, bank] = 0
        self.has_baseline[bank], self.first_slots[bank] = False, self.current_slot
        self.clear_slots(bank)

    def clear_slots(self, bank: int) -> None:
        self.slots.clear_bank(bank)
        self.variances[:, :, bank], self.volumes[:, bank] = np.inf, np.nan


def view_by_bank(values: Float32Array) -> tuple[Float32Array, Float32Array]:
    """Return the two directions of `values` [direction, payer, payee] by [bank, counterparty]."""
    return values[DEBIT], values[CREDIT].T


ARRAY_FIELDS = tuple(each for each in fields(PairState) if each.metadata)
RING_NAMES = ("slots", "days")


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
    return PairState(tuple(member_keys), slots, days, **arrays)


def reindex_state(state: PairState, member_keys: Mapping[ClientId, int]) -> PairState:
    """Return `state` for `member_keys`: without the members that left, and with the new ones.

    A bank that left with a fault or an acceptance is only suspended, since it may return.
    """
    has_record = state.fault_signs.any(axis=1) | (state.accepted_days != NEVER)
    for bank in np.flatnonzero(has_record).tolist():
        if (client_id := state.client_ids[bank]) not in member_keys:
            member_keys = {**member_keys, client_id: state.member_keys.item(bank)}
            state.suspend_bank(bank)
    if dict(zip(state.client_ids, state.member_keys.tolist(), strict=True)) == member_keys:
        return state
    result = create_state(member_keys)
    _, sources, targets = np.intersect1d(
        np.array(state.client_ids, np.str_),
        np.array(result.client_ids, np.str_),
        return_indices=True,
    )

    def copy_array(source: NDArray[Any], target: NDArray[Any], shape: tuple[int, ...]) -> None:
        def build_index(members: Int64Array) -> tuple[Any, ...]:
            return np.ix_(*(members if size == MEMBERS else np.arange(size) for size in shape))

        target[build_index(targets)] = source[build_index(sources)]

    for each in ARRAY_FIELDS:
        copy_array(getattr(state, each.name), getattr(result, each.name), each.metadata["shape"])
    for name in RING_NAMES:
        source, target = getattr(state, name), getattr(result, name)
        target.periods, length = source.periods, len(source.periods)
        copy_array(source.is_reported, target.is_reported, (length, MEMBERS))
        copy_array(source.counts, target.counts, (length, MEMBERS, 2, MEMBERS))
    result.member_keys[:] = [*member_keys.values()]
    for bank in targets[state.member_keys[sources] != result.member_keys[targets]].tolist():
        result.change_codes(bank)
    return result
