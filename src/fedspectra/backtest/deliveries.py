"""When each of a bank's stored transfers would have reached a running client."""

import math
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float64Array, Int64Array
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.feed.schedule import FeedSchedule
from fedspectra.signature.stream.slots import (
    DAY_SECONDS,
    LATE_SECONDS,
    estimate_times,
    find_extent,
    find_history_extent,
    is_calendar_time,
)

HISTORY_SECONDS = 7 * DAY_SECONDS
"""These rows only form the baseline. With 3 days, most healthy banks with batch payments got a
false incident (journal/backtest.md), so only files that span under 8 days get less."""
_MAX_REPLAY_SECONDS = 90 * DAY_SECONDS
_MAX_DELIVERY_SECONDS = 2 * DAY_SECONDS
"""Without `export_interval`, a part whose rows span more is an archive of many deliveries."""
_MAX_PROBE_COUNT = 1 << 20


class Deliveries(NamedTuple):
    """The steps of a replay."""

    order: Int64Array
    """The graph's rows, in the order of their delivery."""
    stops: Int64Array
    """The number of delivered rows after each step."""
    start_time: int
    """The Unix time of step 0."""
    history_seconds: int
    """The time span of the rows of step 0."""


def plan_deliveries(graph: Graph, schedule: FeedSchedule) -> Deliveries:
    """Return the deliveries of `graph`, whose timestamps must be instants or dates.

    A part arrives with its last row that is not future-dated, so it keeps its late rows. An archive
    is cut by timestamp at each `export_interval`, by default at each step.
    """
    timestamps = graph.get_column("timestamp")
    probes = timestamps[:: len(timestamps) // _MAX_PROBE_COUNT + 1]
    probes = np.sort(probes[is_calendar_time(probes)])
    resolution = DAY_SECONDS if graph.time_kind == "date" else SLOT_SECONDS
    first_time, last_time = find_history_extent(probes, resolution)
    span = last_time - first_time
    arrivals, archive_end = _estimate_arrivals(graph, schedule, first_time, span)
    history_end = max(first_time + HISTORY_SECONDS, last_time - _MAX_REPLAY_SECONDS)
    latest_end = last_time - min(DAY_SECONDS, span / 4)
    if history_end > latest_end:
        history_end = archive_end if latest_end <= archive_end < last_time else latest_end
    start_time = SLOT_SECONDS * math.ceil(history_end / SLOT_SECONDS)
    # The history must end with a delivery, as at the start of a client.
    start_time = SLOT_SECONDS * math.ceil(
        arrivals.max(where=arrivals <= start_time, initial=arrivals.min()) / SLOT_SECONDS
    )
    # Future-dated rows of an archive were delivered at an unknown time before its end.
    max_delay = resolution + (schedule.export_interval or 0) + LATE_SECONDS
    arrivals[arrivals > last_time + max_delay] = start_time
    steps = np.ceil((arrivals - start_time) / SLOT_SECONDS).clip(0).astype(np.uint32)
    order, stops = steps.argsort(kind="stable"), np.bincount(steps).cumsum()
    return Deliveries(order, stops, start_time, round(start_time - first_time))


def _estimate_arrivals(
    graph: Graph, schedule: FeedSchedule, default_time: float, span: float
) -> tuple[Float64Array, float]:
    """Return the Unix time at which each row of `graph` arrives, and the end of its archives.

    `span` is the duration of all rows. `default_time` is that of a first part without timestamps.
    """
    interval = schedule.export_interval or SLOT_SECONDS
    max_span: float = 2 * interval + schedule.lateness_seconds
    max_span = min(max_span if schedule.export_interval else _MAX_DELIVERY_SECONDS, span / 2)
    day_length = DAY_SECONDS * (graph.time_kind == "date")
    arrivals, archive_end = np.empty(graph.row_count), -math.inf
    parts_by_end: dict[float, list[slice]] = {}
    for part in graph.transfer_parts:
        rows = slice(part.start, part.stop)
        if part.stop > part.start:
            timestamps = graph.get_column("timestamp")[rows]
            times = estimate_times(timestamps, default_time)
            # In an unsorted file, the row before a mere date can be of another day.
            is_other_day = (times < timestamps) | (times >= timestamps + DAY_SECONDS)
            times = np.where(is_other_day & is_calendar_time(timestamps), timestamps, times)
            first_time, default_time = find_extent(np.sort(times))
            if default_time - first_time > max_span + day_length:
                cut_times = np.ceil((times + day_length) / interval) * interval
                # Its last interval is incomplete, and precedes the parts that continue it.
                is_last = (cut_times > default_time) & (times <= default_time)
                arrivals[rows] = np.where(is_last, default_time, cut_times)
                archive_end = max(archive_end, default_time)
            else:
                parts_by_end.setdefault(default_time, []).append(rows)
    for end, parts in parts_by_end.items():
        for number, rows in enumerate(parts, 1):
            arrivals[rows] = end + day_length * number / len(parts)
    return arrivals, archive_end
