"""The interface of a statistic on the bank's side: its input, its fit and its sums per slot."""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import ClassVar, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array, Int64Array
from fedspectra.detection.statistic import Statistic
from fedspectra.signature.stream.panel import SliceActivity
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.traffic import Traffic

AMOUNT_CLASS_COUNT = 6
MIN_ROW_COUNT = 4
"""A published score of fewer rows would describe a single transfer."""


class Moments(NamedTuple):
    """Sums per slot. A fault at rate r raises `total` by about `r * exposure`.

    The arrays are `[slot]`, or `[stratum, slot]` for a statistic that both strata must show.
    """

    total: Float64Array
    exposure: Float64Array
    """0 in a slot that says nothing about the statistic."""
    variance: Float64Array | float = 0.0
    """The sampling variance of `total`. That of a count is implied by its usual rate."""
    age: Float64Array | float = 0.0
    """The number of slots before this one at which the fault began, if the test looks back."""
    is_reference: bool = True
    """Whether later baselines may be fitted to these sums."""
    adjust_deviations: Callable[[Float64Array], Float64Array] | None = None
    """Maps the standardized deviations to the published ones. Infinity is conclusive evidence."""
    rate_factor: float = 1.0
    """Multiplies the published rate and its error, if `exposure` has a faulty row's effect only
    roughly."""


class Conditions(NamedTuple):
    """What a bank's incidents and its accounts table imply for the next slots."""

    alarms: Collection[str] = ()
    """The statistics that are evidence of the open incident."""
    onset: float = -np.inf
    """The start of that incident, if some of the slots may precede it."""
    accepted_kinds: Collection[str] = ()
    """The kinds of the incidents that an operator has accepted."""
    has_new_accounts: bool = False
    """Whether many accounts without a history have joined since the fit, as in a merger."""
    is_lookback_frozen: bool = False
    """Whether pairs are not being learned, because the open incident has unknown ones."""
    faulty_lookback_share: float = 0.0
    """The share of the lookback's true rows that faults have removed or replaced."""
    has_weekend_lookback: bool = False
    """Whether it is a Monday whose lookback is too short to reach the last working day."""
    delivered_row_count: int | None = None
    """The rows of the delivery that ends with these slots, if one does."""
    waiting_ids: Int64Array = np.empty(0, np.int64)
    """The transfer ids of the delivered rows that belong to later slots."""


@dataclass(frozen=True, kw_only=True)
class SlotFeatures:
    """Consecutive slots, with the results of the models that several statistics share."""

    rows: Rows
    conditions: Conditions
    is_healthy: BoolArray
    """Per slot: whether it is known to be in no incident, which only holds in a history."""
    traffic: Traffic
    activity: SliceActivity
    amount_classes: NDArray[np.int8]
    """Per row: the quantile of its amount, below `AMOUNT_CLASS_COUNT`."""
    strata: BoolArray
    """`[2, n]`: the rows with the smaller amounts, and the others. A fault affects both, whereas a
    payday or a fraud wave has amounts of its own."""

    def sum_by_stratum(
        self, is_counted: BoolArray, values: Float64Array | None = None
    ) -> Float64Array:
        """Return `[stratum, slot]`: the `is_counted` rows, or the sum of their `values`."""
        masks = self.strata & is_counted
        return np.array([self.rows.sum_by_slot(m if values is None else values * m) for m in masks])

    def add_surge_variance(self, moments: Moments, factors: Float64Array | float = 1.0) -> Moments:
        """Return `moments` with an error of `factors` times a surge's share of the rows."""
        surges = self.traffic.surges
        errors = factors * surges / (1 + surges) * moments.exposure
        return moments._replace(variance=moments.variance + errors**2)


class Measure(msgspec.Struct, kw_only=True, tag=True):
    """One statistic at one bank: its fitted model, and what it carries from slot to slot.

    A slot is scored on a shallow copy, which may be discarded. So `measure_slots` may assign
    fields, but never changes an array or a container in place.
    """

    statistic: ClassVar[Statistic]
    """Its name, meaning, fault kind, advice and alarm, which the coordinators import too."""
    min_row_count: ClassVar[int] = 0
    min_routine_row_count: ClassVar[int] = 0
    """Either pools its slots. A `Pool` with fewer rows, or routine ones, has no score."""
    tests_future_rows: ClassVar[bool] = False
    """Whether it also counts future-dated rows, at their delivery. It then assigns no field."""
    is_delivery_defect: ClassVar[bool] = False
    """Whether its fault can affect only one slot of each long delivery, such as the first."""
    is_rare_count: ClassVar[bool] = False
    """Whether its total counts rows that most healthy slots lack, so that one row is evidence."""
    min_rate: ClassVar[float] = -np.inf
    """The lowest rate that counts as usual."""
    backtest_proxy: ClassVar[Statistic | None] = None
    """The statistic whose deviations the backtest takes for the slots in which this has none."""

    ceiling: float | None = None
    """The largest rate that counts as usual. It exposes a fault that spans the whole history."""

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        """Return the measure for the healthy slots of `history`, or None if it does not apply."""
        return cls()

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        """Return the sums of the next `slots`, or None if they are no evidence."""
        raise NotImplementedError

    def reset_runs(self) -> None:
        """Forget what was carried from earlier slots, and keep the fitted model."""

    def skip_time(self) -> None:
        """Prepare for slots that do not follow the earlier ones, as after a reset of the clock."""

    @classmethod
    def is_alarmed(cls, slots: SlotFeatures) -> bool:
        """Return whether the statistic is evidence of the open incident.

        An alarm ends only on scores, so such a statistic must not abstain.
        """
        return cls.statistic.name in slots.conditions.alarms
