"""All that is fitted to the rows of a bank's window, and the reduction of rows to sums per slot."""

import copy
from typing import Self

import msgspec
import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.amounts import (
    compute_surge_factors,
    fit_amount_quantiles,
    measure_amounts,
)
from fedspectra.signature.stream.boundary_errors import add_boundary_variance, fit_boundary_errors
from fedspectra.signature.stream.calendar import Calendar
from fedspectra.signature.stream.closed_hours import ClosedHours
from fedspectra.signature.stream.directions import (
    count_directions,
    lacks_direction,
    measure_one_way_flow,
)
from fedspectra.signature.stream.duplicates import (
    fit_ceilings,
    measure_duplicates,
)
from fedspectra.signature.stream.id_gaps import IdSequence
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.novelty import NoveltyModel
from fedspectra.signature.stream.panel import CHANNELS, Panel, list_slice_keys
from fedspectra.signature.stream.postponed_routines import Routines, find_split_times
from fedspectra.signature.stream.reader import ReadPlan
from fedspectra.signature.stream.roles import measure_roles
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.sample import Sample
from fedspectra.signature.stream.scheduled_rows import compute_hours_of_day
from fedspectra.signature.stream.silence import (
    Silence,
    find_presence,
    measure_exposures,
)
from fedspectra.signature.stream.surges import (
    add_surge_variance,
    compute_pair_surges,
    compute_surges,
    find_boundary_slots,
    find_margin_slots,
    predict_base_counts,
    track_usual_counts,
)
from fedspectra.signature.stream.thinning import Thinning, tabulate_slots
from fedspectra.signature.stream.time_gaps import TimeGaps
from fedspectra.signature.stream.volume import (
    PAUSE_FIELD_COUNT,
    create_volume_state,
    measure_volume,
)

_SURGE_SENSITIVE_NAMES = ("reversed_roles", "reversed_pairs")
"""Salaries come from accounts that usually receive."""
_BOUNDARY_SENSITIVE_NAMES = (
    *_SURGE_SENSITIVE_NAMES,
    "new_pairs",
    "dormant_pairs",
    "scaled_amounts",
)


class Profile(msgspec.Struct, kw_only=True):
    """A bank's models, with the runs and levels that they carry from slot to slot."""

    ceilings: dict[str, float]
    novelty: NoveltyModel
    amount_quantiles: Float64Array | None
    id_sequence: IdSequence | None
    calendar: Calendar | None
    """None if the timestamps are dates."""
    median_row_count: float
    direction_shares: Float64Array
    panel: Panel
    silence: Silence
    volume_state: Float64Array
    """Of `measure_volume`. Without a calendar, its first two fields are `track_usual_counts`'s."""
    time_gaps: TimeGaps
    thinning: Thinning
    lacks_direction: bool
    has_scheduled_rows: bool = False
    """Whether the window had at least a slot's worth of rows that were written future-dated."""
    batch_hours: tuple[int, ...] = ()
    """Of `find_batch_hours`. Future-dated rows at these hours are not tested for new pairs."""
    closed_hours: ClosedHours = ClosedHours()
    boundary_errors: dict[str, float | tuple[float, ...]] = {}
    """Of `fit_boundary_errors`, by key of `measure_rows`, which sets them for a history.
    Empty without closed hours, and in a profile of release 0.2."""
    routines: dict[str, Routines] = {}
    """Likewise, for the keys that have a routine beside closed hours."""

    @classmethod
    def fit(cls, sample: Sample, history: Rows, is_healthy_slot: BoolArray, plan: ReadPlan) -> Self:
        """Fit every model to the slots of `history` that `is_healthy_slot` selects."""
        is_healthy = is_healthy_slot[history.slot_indices]
        counts = history.sum_by_slot(history.is_routine)
        median_row_count = float(np.median(counts))
        calendar = None if plan.is_date_only else Calendar.fit(history, is_healthy_slot)
        _, exposure = _measure_exposure(history, calendar, median_row_count, create_volume_state())
        panel, rate_factors = Panel.fit(history, is_healthy, plan.rows_per_slot)
        presence = find_presence(history, panel, panel.find_slices(list_slice_keys(history)))
        novelty = NoveltyModel.fit(history, is_healthy)
        directions = count_directions(history, novelty.split_strata(history)[0])
        direction_shares = directions.sum(axis=1) / max(counts.sum(), 1)
        exposures = measure_exposures(directions, direction_shares, exposure * is_healthy_slot)
        # The rows of a surge make slices present too, so they must count for the rates.
        exposures[0] = measure_exposures(directions, direction_shares, counts * is_healthy_slot)[0]
        silence = Silence.fit(panel, presence, exposures)
        silence.rates[:] *= rate_factors
        # A channel's share varies with the hour. With dates only, the history's slots have equal
        # row counts, which also hides the short runs of quiet hours.
        silence.rates[np.isin(panel.groups, CHANNELS)] /= 12 if plan.is_date_only else 3
        return cls(
            ceilings=fit_ceilings(history),
            novelty=novelty,
            amount_quantiles=fit_amount_quantiles(history, is_healthy),
            id_sequence=IdSequence.fit(sample, history.slots, is_healthy_slot),
            calendar=calendar,
            median_row_count=median_row_count,
            direction_shares=direction_shares,
            panel=panel,
            silence=silence,
            volume_state=create_volume_state(),
            time_gaps=TimeGaps(np.empty(0)),
            thinning=Thinning(),
            lacks_direction=lacks_direction(history),
            closed_hours=(
                ClosedHours() if plan.is_date_only else ClosedHours.fit(history, is_healthy_slot)
            ),
        )

    def measure_rows(
        self,
        sample: Sample,
        rows: Rows,
        incident: Incident | None,
        is_healthy: BoolArray | None = None,
    ) -> dict[str, Moments]:
        """Return the moments of the next `rows`, which were taken from `sample`.

        `incident` is the open one. A history comes with `find_healthy_slots` as `is_healthy`.
        A key is the name of a statistic, followed by `/` and the stratum if it has strata.
        """
        alarms = incident.evidence if incident else {}
        is_in_incident = np.full(rows.slots.count, bool(alarms))
        is_history = is_healthy is not None
        if is_healthy is None:
            is_healthy = np.zeros(rows.slots.count, np.bool_)
        elif incident and incident.started_at:
            is_in_incident &= rows.slots.edges[1:] > incident.started_at
        self.closed_hours = self.closed_hours.remove_open_hours(rows.times)
        moments, exposure = _measure_exposure(
            rows, self.calendar, self.median_row_count, self.volume_state
        )
        strata, keys = self.novelty.split_strata(rows), list_slice_keys(rows)
        slices = self.panel.find_slices(keys)
        presence = find_presence(rows, self.panel, slices)
        counts = rows.sum_by_slot(rows.is_current & ~rows.is_copy)
        usual_counts = self._predict_usual_counts(rows.slots.edges, counts, is_history)
        surges = compute_surges(counts, usual_counts)
        if self.calendar is None:
            exposure = np.where(surges > 0, np.minimum(exposure, usual_counts), exposure)
        moments |= measure_duplicates(rows, surges)
        is_boundary = find_boundary_slots(self.calendar, rows.slots.edges)
        pair_surges = compute_pair_surges(surges, is_boundary)
        moments |= self.novelty.measure_rows(rows, strata, pair_surges)
        moments |= measure_roles(rows, self.panel, keys, slices, strata)
        directions = [count_directions(rows, stratum) for stratum in strata]
        exposures = measure_exposures(directions[0], self.direction_shares, exposure)
        moments |= self.silence.measure_slots(self.panel, presence, exposures, is_in_incident)
        if self.calendar is not None and rows.slots.edges[-1] > rows.slots.edges[0]:
            slots = tabulate_slots(np.vstack(directions), rows.slots.edges, self.calendar)
            is_alarmed = is_in_incident & ("thinning" in alarms)
            moments["thinning"] = self.thinning.measure_slots(slots, is_alarmed, is_healthy)
        if self.lacks_direction:
            moments["one_way_flow"] = measure_one_way_flow(rows)
        moments["time_gaps"] = self.time_gaps.measure_rows(rows, "time_gaps" in alarms)
        if self.id_sequence is not None:
            moments["id_gaps"] = self.id_sequence.measure_rows(sample, rows.slots)
        if self.amount_quantiles is not None and rows.transfers.amount is not None:
            amounts = measure_amounts(rows, self.amount_quantiles, exposure)
            error_factors: Float64Array | float = 1.0
            if self.calendar is not None:
                edges = rows.slots.edges
                base_counts = self._predict_base_counts(edges, is_history)
                min_counts = base_counts * np.diff(edges) / SLOT_SECONDS
                error_factors = compute_surge_factors(rows, self.amount_quantiles, min_counts)
            moments["scaled_amounts"] = add_surge_variance(amounts, surges, error_factors)
        if is_history and is_boundary.any():
            self._fit_boundaries(moments, rows.slots.edges, is_boundary, is_healthy, counts)
        if self.boundary_errors:
            moments |= self._add_boundary_variances(moments, rows.slots.edges, is_boundary)
        return moments | {
            key: add_surge_variance(values, surges)
            for key, values in moments.items()
            if key.startswith(_SURGE_SENSITIVE_NAMES)
        }

    def measure_future_rows(self, future: Rows, rows: Rows) -> dict[str, Moments]:
        """Return the moments of the copies and the pairs of `future`, one slot of future-dated
        rows that were delivered together with `rows`."""
        counts = rows.sum_by_slot(rows.is_current & ~rows.is_copy)
        total = np.array([counts.sum() + np.count_nonzero(~future.is_copy)])
        surges = compute_surges(
            total, self._predict_usual_counts(rows.slots.edges, counts).sum(keepdims=True)
        )
        moments = measure_duplicates(future, surges)
        # Where scheduled payments are routine, the live slots already have their share of them.
        if not self.has_scheduled_rows:
            assert future.transfers.timestamp is not None
            is_tested = ~np.isin(compute_hours_of_day(future.transfers.timestamp), self.batch_hours)
            is_small, is_large = self.novelty.split_strata(future)
            strata = is_small & is_tested, is_large & is_tested
            is_boundary = find_boundary_slots(self.calendar, rows.slots.edges[[0, -1]])
            pair_surges = compute_pair_surges(surges, is_boundary)
            moments |= self.novelty.measure_rows(future, strata, pair_surges)
        return moments

    def forget_gaps(self) -> None:
        """Discard the recent times and any pending pause, because the clock has been reset."""
        self.time_gaps = TimeGaps(np.empty(0))
        self.volume_state[:PAUSE_FIELD_COUNT] = 0

    def copy(self) -> Self:
        """Return a profile whose runs and levels `measure_rows` of this one does not change."""
        fitted = (self.novelty, self.calendar, self.panel)
        return copy.deepcopy(self, {id(each): each for each in fitted})

    def _fit_boundaries(
        self,
        moments: dict[str, Moments],
        edges: Float64Array,
        is_boundary: BoolArray,
        is_healthy: BoolArray,
        row_counts: Float64Array,
    ) -> None:
        """Set `boundary_errors` and `routines` from the `moments` of a history's slots."""
        is_nearby = is_boundary | find_margin_slots(self.calendar, edges)
        split_times = find_split_times(edges, is_boundary & (row_counts > 0))
        for key, values in moments.items():
            if key.startswith(_BOUNDARY_SENSITIVE_NAMES):
                errors = fit_boundary_errors(values, edges, is_boundary, is_healthy)
                self.boundary_errors[key] = errors
                if routines := Routines.fit(values, edges, is_nearby, is_healthy, split_times):
                    self.routines[key] = routines

    def _add_boundary_variances(
        self, moments: dict[str, Moments], edges: Float64Array, is_boundary: BoolArray
    ) -> dict[str, Moments]:
        """Return the `moments` that have `boundary_errors` with those, and advance `routines`."""
        is_margin, results = find_margin_slots(self.calendar, edges), {}
        for key in self.boundary_errors.keys() & moments.keys():
            min_errors: Float64Array | float = 0.0
            if routines := self.routines.get(key):
                min_errors = routines.track_errors(moments[key], edges, is_boundary | is_margin)
            results[key] = add_boundary_variance(
                moments[key], edges, is_boundary, is_margin, self.boundary_errors[key], min_errors
            )
        return results

    def _predict_base_counts(self, edges: Float64Array, is_history: bool) -> Float64Array:
        """Return `predict_base_counts`, or the lowest counts until `boundary_errors` are fitted.

        The baseline of release 0.2 was backtested with a surge in each slot beside closed hours.
        """
        assert self.calendar is not None
        if is_history or self.boundary_errors:
            return predict_base_counts(self.calendar, edges)
        return self.calendar.predict_lowest_counts(edges)

    def _predict_usual_counts(
        self, edges: Float64Array, counts: Float64Array, is_history: bool = False
    ) -> Float64Array:
        """Return the usual row count of each slot between `edges`, given its actual `counts`."""
        if self.calendar is None:
            return track_usual_counts(counts, self.median_row_count, self.volume_state[:2])
        # A batch that is long enough to be in the calendar is still a surge.
        base_counts = self._predict_base_counts(edges, is_history)
        return np.minimum(self.calendar.predict_row_counts(edges), 2.5 * base_counts)


def _measure_exposure(
    rows: Rows, calendar: Calendar | None, median_row_count: float, volume_state: Float64Array
) -> tuple[dict[str, Moments], Float64Array]:
    """Return the moments of the volume, and each slot's routine rows without any surge or batch."""
    counts = rows.sum_by_slot(rows.is_routine)
    if calendar is None:
        return {}, np.minimum(counts, median_row_count)
    moments, expected = measure_volume(rows, calendar, volume_state)
    return moments, np.minimum(counts, expected)
