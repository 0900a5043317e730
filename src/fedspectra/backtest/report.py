"""The result of a backtest as one HTML file, and the phrases that the command shares with it."""

from collections.abc import Callable, Sequence

import jinja2
from markupsafe import Markup

from fedspectra.backtest.deliveries import HISTORY_SECONDS
from fedspectra.backtest.faults import FAULTS, RATES
from fedspectra.backtest.run import Backtest, Sensitivity, Steps
from fedspectra.coordinator.dashboard.charts import Timeline, draw_history
from fedspectra.detection.detector import INCIDENT_SUSPICION
from fedspectra.detection.incident_reports import format_incident_time, format_time
from fedspectra.protocol.evidence import SLOT_SECONDS

NO_TRIALS = "No fault was injected: that needs a longer period without an incident."
_STEPS_PER_POINT = 3600 // SLOT_SECONDS

_environment = jinja2.Environment(
    loader=jinja2.ChoiceLoader(
        [*map(jinja2.PackageLoader, ("fedspectra.backtest", "fedspectra.coordinator.dashboard"))]
    ),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)


def format_delay(seconds: int) -> str:
    """Return `seconds` as text such as "25 min" or "3.5 h"."""
    return f"{seconds // 60} min" if seconds < 2 * 3600 else f"{seconds / 3600:.3g} h"


def describe_replay(backtest: Backtest) -> str:
    """Return what was replayed, and what limits the results."""
    day_count = backtest.baseline_seconds / 86_400
    is_short = backtest.baseline_seconds < 0.9 * HISTORY_SECONDS
    return (
        f"{backtest.transfer_count:,} transfers of {backtest.account_count:,} accounts were "
        f"replayed from {format_time(backtest.replayed_from)} to "
        f"{format_time(backtest.replayed_until)} bank time, against a baseline of the "
        f"{day_count:.1f} days before. "
        + "With under a week, weekly routines can look like faults. " * is_short
        + "Counterparties, which a backtest lacks, add evidence."
    )


def describe_sensitivity(result: Sensitivity) -> str:
    """Return from which rate and how soon a fault is caught, such as "from 5%, after 20 min"."""
    rates = FAULTS[result.fault].rates
    if result.smallest_rate is None or result.delay_seconds is None:
        delays = [each.delay_seconds for each in result.trials if each.rate == rates[0]]
        duration = format_delay(min(each.duration_seconds for each in result.trials))
        caught_count = sum(delay is not None for delay in delays)
        return f"at {rates[0]:.0%} in {caught_count} of {len(delays)} trials of {duration}"
    prefix = f"from {result.smallest_rate:.0%}, " if len(rates) > 1 else ""
    return f"{prefix}after {format_delay(result.delay_seconds)}"


def list_advice(backtest: Backtest) -> dict[str, list[str]]:
    """Return the faults that each piece of advice concerns, the most widely useful first."""
    faults: dict[str, list[str]] = {}
    for result in backtest.sensitivity:
        for advice in result.advice:
            faults.setdefault(advice, []).append(result.fault)
    return dict(sorted(faults.items(), key=lambda item: -len(item[1])))


def render_report(backtest: Backtest, steps: Steps) -> str:
    """Return a page that needs no other file, and has no account id."""
    starts = range(0, len(steps.flags), _STEPS_PER_POINT)
    timeline = Timeline(
        {start: backtest.replayed_from + SLOT_SECONDS * start for start in starts},
        {},
        frozenset(start for start in starts if any(steps.flags[start : start + _STEPS_PER_POINT])),
    )

    def draw_chart(
        title: str,
        values: Sequence[float],
        aggregate: Callable[[Sequence[float]], float],
        reference: float | None = None,
    ) -> tuple[str, Markup]:
        series = [(start, aggregate(values[start : start + _STEPS_PER_POINT])) for start in starts]
        return title, draw_history(
            title, series, timeline, "large", reference=reference, include=(0, 1)
        )

    suspicions = [min(each, 2 * INCIDENT_SUSPICION) for each in steps.suspicions]
    return _environment.get_template("backtest.html").render(
        backtest=backtest,
        charts=[
            draw_chart("Delivered rows per hour", steps.row_counts, sum),
            draw_chart(
                "Suspicion, cut off at twice the dashed level that opens an incident",
                suspicions,
                max,
                INCIDENT_SUSPICION,
            ),
            draw_chart("Trust, the factor of the bank's weight", steps.trusts, min),
        ],
        rates=(*RATES[::-1], 1.0),
        advice=list_advice(backtest),
        no_trials=NO_TRIALS,
        description=describe_replay(backtest),
        describe_sensitivity=describe_sensitivity,
        format_delay=format_delay,
        format_incident_time=format_incident_time,
        format_time=format_time,
    )
