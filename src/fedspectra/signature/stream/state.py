"""What a stream's monitor stores, and how it is fitted to a window."""

import math
from collections.abc import Sequence
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import Float64Array
from fedspectra.detection.incidents import compute_faulty_share, get_open_incident
from fedspectra.detection.stream_statistics import (
    DENSE_BLOCK,
    DORMANT_PAIRS,
    INTERNAL_PAIRS,
    NEW_PAIRS,
    REVERSED_PAIRS,
    REVERSED_ROLES,
)
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import (
    EPOCH_HOUR_OF_WEEK,
    HOURS_PER_WEEK,
    SLOT_SECONDS,
    SLOTS_PER_DAY,
)
from fedspectra.protocol.incident import Incident
from fedspectra.signature.feed.timing import FeedTiming
from fedspectra.signature.stream.arrivals import Arrivals, Batch
from fedspectra.signature.stream.baseline import (
    Baseline,
    Summaries,
    create_summaries,
    find_healthy_slots,
    reorder_summaries,
)
from fedspectra.signature.stream.measures import STATISTIC_INDICES
from fedspectra.signature.stream.measures.base import Conditions
from fedspectra.signature.stream.profile import Profile
from fedspectra.signature.stream.reader import History, ReadPlan, describe_columns
from fedspectra.signature.stream.slots import HOUR_SECONDS, MAX_SLOT_COUNT, Clock

PROFILE_LIFETIME = 7 * SLOTS_PER_DAY
"""Slots after which the profile is fitted again; sooner if that doubles the history."""
WARM_UP_SLOT_COUNT = 18
_FRIDAY_NOON = -60
"""In hours from Monday 00:00."""


class MonitorState(msgspec.Struct, kw_only=True):
    """All that cannot be derived from the graph once the healthy rows have left the window."""

    plan: ReadPlan
    clock: Clock
    arrivals: Arrivals | None
    """None if the timestamps are dates."""
    held_row_count: int = 0
    """With dates only: the last delivered rows, which wait for the next delivery."""
    lasting_deficits: list[int] = []
    """The indices of the statistics that showed missing rows in the last scored slot."""
    profile: Profile
    profile_slot_count: int
    """Number of healthy slots that the profile was fitted to."""
    profile_expiry: int
    """The value of `clock.slot_count` from which it is due to be fitted again."""
    fitted_periods: list[tuple[int | None, int | None]]
    """The incidents that the profile was fitted without."""
    accepted_period: tuple[int | None, int | None] | None = None
    """The last of those that was accepted. The profile and the baseline begin at its onset."""
    history: Summaries
    """The healthy slots up to the last fit of the baseline."""
    recent: list[Summaries]
    """The slots since then, by delivery."""
    baseline: Baseline
    excluded_periods: list[tuple[int | None, int | None]]
    """The incidents that the baseline was fitted without."""
    stratum_means: Float64Array
    timing: FeedTiming = msgspec.field(default_factory=FeedTiming)
    account_count: int
    """When the profile was fitted."""

    @classmethod
    def fit(
        cls, plan: ReadPlan, history: History, account_count: int, incidents: Sequence[Incident]
    ) -> tuple[Self, Summaries]:
        """Return the state after `history`, and the summaries of all its slots."""
        rows, edges, end = history.rows, history.rows.slots.edges, history.end
        is_healthy = find_healthy_slots(edges[:-1], edges[1:], incidents)
        incident = get_open_incident(incidents)
        conditions = Conditions(
            alarms=incident.evidence if incident else (),
            onset=(incident.started_at if incident else None) or -math.inf,
            accepted_kinds={each.kind for each in incidents if each.is_accepted},
            waiting_ids=history.later_ids,
        )
        profile, features = Profile.fit(history, plan, conditions, is_healthy)
        summaries = create_summaries(rows, profile.measure_slots(features))
        lifetime = min(max(int(is_healthy.sum()), WARM_UP_SLOT_COUNT), PROFILE_LIFETIME)
        baseline = Baseline.fit(summaries[is_healthy], profile.get_ceilings())
        batches = [Batch(end)] if end > edges[-1] else []
        arrivals = Arrivals(end=end, max_end=end, last_start=end, batches=batches)
        state = cls(
            plan=plan,
            clock=rows.slots.clock,
            arrivals=None if plan.is_date_only else arrivals,
            profile=profile,
            profile_slot_count=int(is_healthy.sum()),
            profile_expiry=rows.slots.count + lifetime,
            fitted_periods=list_periods(incidents),
            accepted_period=next(reversed(_list_accepted_periods(incidents)), None),
            history=summaries[is_healthy],
            recent=[],
            baseline=baseline,
            excluded_periods=list_periods(incidents),
            stratum_means=np.zeros_like(baseline.rates),
            account_count=account_count,
        )
        return state, summaries

    def continue_feed(self, earlier: "MonitorState") -> None:
        """Take over what `earlier` has learned from the deliveries, which no row shows."""
        self.profile_expiry += earlier.clock.slot_count - self.clock.slot_count
        self.clock, self.arrivals = earlier.clock, earlier.arrivals
        self.timing = earlier.timing
        self.held_row_count = earlier.held_row_count

    def update_baseline(self, incidents: Sequence[Incident]) -> None:
        """Fit the baseline again once a day, and when an incident has opened or closed."""
        periods = list_periods(incidents)
        if periods == self.excluded_periods and sum(map(len, self.recent)) < SLOTS_PER_DAY:
            return
        summaries = np.concatenate([self.history, *self.recent])
        is_healthy = find_healthy_slots(summaries["start"], summaries["end"], incidents)
        self.history, self.recent = summaries[is_healthy][-MAX_SLOT_COUNT:], []
        self.baseline = Baseline.fit(self.history, self.profile.get_ceilings())
        self.excluded_periods = periods

    def reorder_statistics(self, stored_names: Sequence[str]) -> None:
        """Convert a state whose arrays are by `stored_names` to the present statistics.

        A statistic that is not among `stored_names` gets its measure with the next fit.
        """
        if [*stored_names] == [*STATISTIC_INDICES]:
            return
        self.history, *self.recent = (
            reorder_summaries(each, stored_names) for each in (self.history, *self.recent)
        )
        self.baseline = Baseline.fit(self.history, self.profile.get_ceilings())
        self.stratum_means, self.lasting_deficits = np.zeros_like(self.baseline.rates), []

    def is_applicable(self, graph: Graph, incidents: Sequence[Incident]) -> bool:
        """Return False if a column has gone, or an acceptance is new or was lost in a restore.

        A new column is ignored until the next fit, which waits for a healthy window.
        """
        accepted = _list_accepted_periods(incidents)
        if self.accepted_period and self.accepted_period not in accepted:
            return False
        has_columns = set(self.plan.columns) <= set(describe_columns(graph))
        return has_columns and all(period in self.fitted_periods for period in accepted)


def list_periods(incidents: Sequence[Incident]) -> list[tuple[int | None, int | None]]:
    """Return the start and the end of each of `incidents`."""
    return [(incident.started_at, incident.ended_at) for incident in incidents]


def _list_accepted_periods(incidents: Sequence[Incident]) -> list[tuple[int | None, int | None]]:
    return list_periods([incident for incident in incidents if incident.is_accepted])


def find_freeze_time(incidents: Sequence[Incident]) -> float:
    """Return the onset of the open incident if its evidence rests on the lookback, or infinity.

    Its pairs must not become known, or a fixed wrong mapping of accounts would end the incident.
    """
    incident = get_open_incident(incidents)
    if incident is None or DENSE_BLOCK.name in (names := incident.evidence.keys()):
        return math.inf
    has_new_pairs = incident.kind == "phantom" or any(
        each.name in names for each in (NEW_PAIRS, DORMANT_PAIRS, INTERNAL_PAIRS)
    )
    if has_new_pairs or (REVERSED_PAIRS.name in names and REVERSED_ROLES.name not in names):
        return incident.started_at or math.inf
    return math.inf


def describe_conditions(incidents: Sequence[Incident], plan: ReadPlan, time: float) -> Conditions:
    """Return what `incidents` imply for slots that end at the data `time`, under `plan`."""
    incident, is_frozen = get_open_incident(incidents), find_freeze_time(incidents) < math.inf
    distorting = [
        replace(each, remaining_share=1.0)  # A correction does not enter the lookback.
        for each in incidents
        if (each.kind in ("drop", "swapped") and not (each.is_open and is_frozen))
        or (each.kind == "phantom" and not each.is_open)
    ]
    lookback_start = time - SLOT_SECONDS * plan.lookback / plan.rows_per_slot
    hour = (time / HOUR_SECONDS + EPOCH_HOUR_OF_WEEK) % HOURS_PER_WEEK
    lookback_hour = hour - (time - lookback_start) / HOUR_SECONDS
    return Conditions(
        alarms=incident.evidence if incident else (),
        has_weekend_lookback=hour < 30 and _FRIDAY_NOON < lookback_hour < 6,
        is_lookback_frozen=is_frozen,
        faulty_lookback_share=compute_faulty_share(distorting, lookback_start, time),
    )
