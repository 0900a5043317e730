"""The `[feed]` section that each generator's banks would declare.

A bank knows its export period, its lag, its business hours and its planned outages. It does not
know its unplanned outages, so those miss a declared delivery.
"""

import json
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from datetime import UTC, datetime

import numpy as np

from benchmarks.clearing_network.banks import Bank, draw_banks
from benchmarks.clearing_network.calendar import Calendar, draw_calendar
from benchmarks.stream_detection.feeds import Feed
from benchmarks.stream_detection.generators import Consortium, Locations
from benchmarks.stream_detection.held_out.network import draw_account_counts, draw_network
from benchmarks.stream_detection.held_out.recording import draw_conventions
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.feed.schedule import FeedSchedule, MaintenancePeriod

_DAY_SECONDS = 86_400
_CLEARING_PERIODS = {"quarter_hourly": 900, "hourly": 3600, "daily": 86_400, "weekdaily": 86_400}
_LATENESS_BY_EVENT = {"uneven_parts": 3600, "reordered_parts": 1800, "lagging_rows": 900}


def add_schedules(
    feeds: Iterable[Feed], consortium: Consortium, locations: Locations
) -> Iterator[Feed]:
    """Yield `feeds` with their schedules. `consortium` has its generator's default options."""
    if consortium.options or consortium.seed is None or consortium.generator == "traffic":
        raise ValueError(f"--declared needs a generator with default options: {consortium.name}")
    describe_bank = _load_describer(consortium, locations)
    return (replace(feed, schedule=describe_bank(i, feed)) for i, feed in enumerate(feeds))


def _load_describer(
    consortium: Consortium, locations: Locations
) -> Callable[[int, Feed], FeedSchedule]:
    """Return a function from a bank's index and feed to its schedule."""
    match consortium.generator:
        case "generated":
            return lambda _, feed: _create_schedule(300, _LATENESS_BY_EVENT.get(feed.event, 0))
        case "clearing_network":
            random = np.random.default_rng([consortium.seed, 0])
            calendar = draw_calendar(random, history_days=7, stream_days=6)
            banks = draw_banks(random, calendar, member_count=64, scale=1.0)
            return lambda index, _: _describe_clearing_bank(calendar, banks[index])
        case "held_out":
            account_counts = draw_account_counts(consortium.seed, 24, 8_000, 100_000)
            network = draw_network(consortium.seed, account_counts, 2)
            banks = [draw_conventions(network, bank, 1.0) for bank in network.banks[:24]]
            return lambda index, _: _create_schedule(
                banks[index].export_period, banks[index].export_lag + banks[index].nightly_pause
            )
    truth = json.loads((locations.cache / consortium.name / "truth.json").read_text())
    return lambda _, feed: _describe_external_bank(truth["banks"][feed.bank_id], feed.start_time)


def _create_schedule(
    period: int, delay: float, outages: Sequence[tuple[float, float]] = (), **settings
) -> FeedSchedule:
    """Return a schedule whose lateness covers `delay` and two skipped exports."""
    return FeedSchedule(
        export_interval=period,
        allowed_lateness=min(round(delay) + 2 * period + SLOT_SECONDS, _DAY_SECONDS),
        maintenance=tuple(
            MaintenancePeriod(*(datetime.fromtimestamp(time, UTC) for time in outage))
            for outage in outages
        ),
        **{"time_zone": "UTC" if outages else None} | settings,
    )


def _describe_clearing_bank(calendar: Calendar, bank: Bank) -> FeedSchedule:
    conventions = bank.conventions
    settings = {"time_zone": f"Etc/GMT{-conventions.utc_offset // 3600:+}"}
    if conventions.export_schedule in ("office_hours", "weekdaily"):
        hours = conventions.opening_hour, conventions.closing_hour
        hours = hours if conventions.export_schedule == "office_hours" else (22, 4)
        times = "-".join(f"{int(hour):02}:{int(hour % 1 * 60):02}" for hour in hours)
        settings["business_hours"] = (f"Mon-Fri {times}",)
        settings["holidays"] = tuple(
            datetime.fromtimestamp(day * _DAY_SECONDS, UTC).date()
            for day in (*calendar.holidays, *conventions.local_holidays)
        )
    outages = [
        (each.start, each.end)
        for each in bank.interruptions
        if each.kind in ("maintenance", "end_of_day_pause")
    ]
    period = _CLEARING_PERIODS.get(conventions.export_schedule, SLOT_SECONDS)
    return _create_schedule(period, 2 * conventions.export_lag_seconds, outages, **settings)


def _describe_external_bank(truth: dict, start_time: float) -> FeedSchedule:
    conventions, snapshots = truth["conventions"], truth["snapshots"]
    steps = [
        int(key) for key, each in snapshots.items() if "planned_outage" in each["benign_events"]
    ]
    times = [start_time + SLOT_SECONDS * step for step in steps]
    outages = [(times[0] - SLOT_SECONDS, times[-1] + SLOT_SECONDS)] if steps else []
    period = SLOT_SECONDS * conventions["export_period_steps"]
    return _create_schedule(period, conventions["export_lag_seconds"], outages)
