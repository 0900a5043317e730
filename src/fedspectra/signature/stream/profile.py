"""All that is fitted to the rows of a bank's window, and the reduction of rows to sums per slot."""

import copy
import dataclasses
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.signature.stream.closed_hours import ClosedHours
from fedspectra.signature.stream.measures import MEASURE_TYPES, AnyMeasure
from fedspectra.signature.stream.measures.base import (
    AMOUNT_CLASS_COUNT,
    Conditions,
    Moments,
    SlotFeatures,
)
from fedspectra.signature.stream.panel import Panel, Silence
from fedspectra.signature.stream.pooling import Pool
from fedspectra.signature.stream.reader import History, ReadPlan
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.scheduled_rows import find_scheduled_hours
from fedspectra.signature.stream.slots import HOUR_SECONDS
from fedspectra.signature.stream.traffic import (
    DailyCycle,
    DatedLevel,
    Traffic,
    compute_surges,
    count_live_rows,
)


class Profile(msgspec.Struct, kw_only=True):
    """A bank's measures and the models that they share, with the runs that all of these carry."""

    measures: list[AnyMeasure]
    traffic: DailyCycle | DatedLevel
    amount_edges: Float64Array
    """The inner bounds of the classes of amounts. Empty without amounts."""
    panel: Panel
    silence: Silence
    scheduled_hours: tuple[int, ...]
    """Future-dated rows at these hours of the day are routine, and not tested for new pairs."""
    closed_hours: ClosedHours
    pool: Pool = msgspec.field(default_factory=Pool)

    @classmethod
    def fit(
        cls, history: History, plan: ReadPlan, conditions: Conditions, is_healthy: BoolArray
    ) -> tuple[Self, SlotFeatures]:
        """Fit every model to the slots of `history` that `is_healthy` selects.

        Return the profile, and its `describe_slots` of all slots of `history`.
        """
        rows, amounts, edges = history.rows, history.rows.amounts, np.empty(0)
        is_healthy_row = is_healthy[rows.slot_indices]
        is_used = is_healthy_row & rows.is_ordinary & rows.has_lookback
        if amounts is not None and is_used.any():
            quantiles = np.arange(1, AMOUNT_CLASS_COUNT) / AMOUNT_CLASS_COUNT
            edges = np.quantile(np.nan_to_num(np.abs(amounts[is_used][::7])), quantiles)
        traffic: DailyCycle | DatedLevel
        if plan.is_date_only:
            traffic, closed_hours = DatedLevel(float(np.median(rows.routine_counts))), ClosedHours()
        else:
            traffic = DailyCycle.fit(rows, is_healthy)
            closed_hours = ClosedHours.fit(rows, is_healthy)
        panel, rate_factors = Panel.fit(rows, is_healthy_row, plan)
        exposure, is_small = (
            copy.copy(traffic).track_traffic(rows).exposure,
            _classify_amounts(rows, edges)[1],
        )
        silence = Silence.fit(panel, rows, is_small, exposure, is_healthy)
        silence.rates *= rate_factors
        profile = cls(
            measures=[],
            traffic=traffic,
            amount_edges=edges,
            panel=panel,
            silence=silence,
            scheduled_hours=find_scheduled_hours(history, is_healthy_row, plan.rows_per_slot),
            closed_hours=closed_hours,
        )
        features = profile.describe_slots(rows, conditions, is_healthy)
        profile.measures = [*filter(None, (each.fit(features) for each in MEASURE_TYPES))]
        return profile, features

    def describe_slots(
        self, rows: Rows, conditions: Conditions, is_healthy: BoolArray
    ) -> SlotFeatures:
        """Return the features of the next `rows`, and advance the shared models."""
        self.closed_hours = self.closed_hours.remove_open_hours(rows.times)
        traffic = self.traffic.track_traffic(rows)
        amount_classes, is_small = _classify_amounts(rows, self.amount_edges)
        is_in_incident = (rows.slots.edges[1:] > conditions.onset) & bool(conditions.alarms)
        return SlotFeatures(
            rows=rows,
            conditions=conditions,
            is_healthy=is_healthy,
            traffic=traffic,
            activity=self.silence.track_slices(
                self.panel, rows, is_small, traffic.exposure, is_in_incident
            ),
            amount_classes=amount_classes,
            strata=np.array([is_small, ~is_small]),
        )

    def measure_slots(self, slots: SlotFeatures, is_future: bool = False) -> dict[str, Moments]:
        """Return the moments of the next `slots` by statistic, and advance the measures.

        If `is_future`, they are those of `describe_future_rows`, which only some statistics test.
        """
        by_name = {
            each.statistic.name: moments
            for each in self.measures
            if (each.tests_future_rows or not is_future) and (moments := each.measure_slots(slots))
        }
        if is_future:
            return Pool().add_slots(slots.rows, by_name, is_final=True)[1]
        self.pool, by_name = self.pool.add_slots(slots.rows, by_name)
        return by_name

    def describe_future_rows(self, future: Rows, live: SlotFeatures) -> SlotFeatures:
        """Return the features of one slot of `future`-dated rows that came with `live`."""
        count = count_live_rows(live.rows).sum() + count_live_rows(future)
        usual_count = live.traffic.usual_counts.sum(keepdims=True)
        amount_classes, is_small = _classify_amounts(future, self.amount_edges)
        is_tested = ~np.isin(future.times // HOUR_SECONDS % 24, self.scheduled_hours)
        return dataclasses.replace(
            live,
            rows=future,
            traffic=Traffic(count, usual_count, compute_surges(count, usual_count)),
            amount_classes=amount_classes,
            strata=np.array([is_small, ~is_small]) & is_tested,
        )

    def copy(self) -> Self:
        """Return a profile whose runs and levels advance independently of this one's."""
        traffic, silence = copy.copy(self.traffic), copy.copy(self.silence)
        measures = [copy.copy(each) for each in self.measures]
        return replace(self, measures=measures, traffic=traffic, silence=silence)

    def get_ceilings(self) -> dict[str, float]:
        """Return the `Measure.ceiling` of each statistic that has one."""
        return {each.statistic.name: each.ceiling for each in self.measures if each.ceiling}


def _classify_amounts(rows: Rows, edges: Float64Array) -> tuple[NDArray[np.int8], BoolArray]:
    """Return each row's class between the amounts `edges`, and whether it is in the lower half.

    Without amounts, a hash of the row's accounts selects the half.
    """
    if rows.amounts is None or not len(edges):
        is_small = (rows.endpoint_keys[:, 0] ^ rows.endpoint_keys[:, 1]) >> np.uint64(63) == 0
        return np.zeros(len(is_small), np.int8), is_small
    classes = edges.searchsorted(np.abs(rows.amounts)).astype(np.int8)
    return classes, classes < AMOUNT_CLASS_COUNT // 2
