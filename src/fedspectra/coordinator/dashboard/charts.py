"""Charts as inline SVG. The style sheet gives them their colours."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import groupby
from typing import Literal, NamedTuple

from markupsafe import Markup, escape

Series = Sequence[tuple[int, float | None]]
"""Model version and value. None is a version without a value."""
ChartSize = Literal["large", "tall", "medium", "small"]

_SIZES: dict[ChartSize, tuple[int, int]] = {
    "large": (790, 230),
    "tall": (370, 230),
    "medium": (370, 130),
    "small": (270, 110),
}
_LEFT, _RIGHT, _TOP, _BOTTOM = 44, 18, 8, 20
_MIN_SUSPICION = 0.1
_TIME_FORMATS = ((600, "%T"), (86_400, "%R"), (4 * 86_400, "%a %R"), (math.inf, "%b %d"))


class Timeline(NamedTuple):
    """The horizontal axis of a page's charts. The keys are model versions."""

    times: Mapping[int, float]
    markers: Mapping[int, str]
    flagged_versions: frozenset[int] = frozenset()


class BankPoint(NamedTuple):
    """One bank in the suspicion chart."""

    client_id: str
    url: str
    account_count: int
    suspicion: float
    flagged: bool


def format_number(value: float) -> str:
    """Return `value` with three significant digits and a suffix such as k or M."""
    for limit, suffix in ((1e9, "G"), (1e6, "M"), (1e3, "k")):
        if abs(value) >= limit * 0.9995:
            return f"{value / limit:.3g}{suffix}"
    return f"{value + 0.0:.3g}"


@dataclass(frozen=True)
class _Axis:
    """Maps values from `low` to `high` onto the pixels from `start` to `end`."""

    low: float
    high: float
    start: float
    end: float
    transform: Callable[[float], float] = float

    def get_pixel(self, value: float) -> int:
        low, high = self.transform(self.low), self.transform(self.high)
        share = (self.transform(value) - low) / (high - low) if high > low else 0.5
        return round(self.start + share * (self.end - self.start))


def draw_history(
    title: str,
    series: Series,
    timeline: Timeline,
    size: ChartSize = "medium",
    *,
    reference: float | None = None,
    include: Sequence[float] = (),
    min_step: float = 1e-4,
) -> Markup:
    """Return `series` over `timeline` as a line with gaps, and a dashed `reference`.

    The vertical axis covers `include` too, and its ticks are at least `min_step` apart.
    """
    points = [(version, value) for version, value in series if value is not None]
    if not points:
        return Markup('<p class="empty">No values in this range.</p>')
    width, height = _SIZES[size]
    values = [*(value for _, value in points), *include]
    values += [] if reference is None else [reference]
    ticks = _choose_ticks(min(values), max(values), 2 if size == "small" else 4, min_step)
    x = _Axis(timeline.times[series[0][0]], timeline.times[series[-1][0]], _LEFT, width - _RIGHT)
    y = _Axis(ticks[0], ticks[-1], height - _BOTTOM, _TOP)
    columns = {version: x.get_pixel(time) for version, time in timeline.times.items()}
    parts = _draw_flagged_ranges(columns, timeline.flagged_versions, x, y)
    middle = [] if size == "small" else [(x.low + x.high) / 2]
    pattern = next(text for span, text in _TIME_FORMATS if x.high - x.low < span)
    time_ticks = sorted({x.low, x.high, *middle})
    parts += _draw_axes(
        x, y, time_ticks, ticks, lambda time: datetime.fromtimestamp(time, UTC).strftime(pattern)
    )
    if reference is not None:
        parts.append(f'<path class="reference" d="M{x.start} {y.get_pixel(reference)}H{x.end}"/>')
    for version, label in timeline.markers.items():
        parts.append(
            f'<path class="marker" d="M{columns[version]} {y.end}V{y.start}">'
            f"<title>Version {version}: {escape(label)}</title></path>"
        )
    parts.append(f'<path class="line" d="{_trace_line(series, columns, y)}"/>')
    version, value = points[-1]
    parts.append(f'<circle class="end" cx="{columns[version]}" cy="{y.get_pixel(value)}" r="3"/>')
    return _wrap_svg(title, size, parts)


def _trace_line(series: Series, columns: Mapping[int, int], y: _Axis) -> str:
    """Return SVG path data with one subpath for each run of versions that have a value."""
    commands, command = [], "M"
    for row, run in groupby(
        series, lambda point: None if point[1] is None else y.get_pixel(point[1])
    ):
        if row is not None:
            versions = [version for version, _ in run]
            commands.append(f"{command}{columns[versions[0]]} {row} {columns[versions[-1]]} {row}")
        command = "M" if row is None else ""
    return " ".join(commands)


def draw_suspicions(banks: Sequence[BankPoint], threshold: float) -> Markup:
    """Return each bank's suspicion against its size, on logarithmic axes."""
    if not banks:
        return Markup('<p class="empty">No bank has contributed yet.</p>')
    width, height = _SIZES["large"]
    sizes = [max(bank.account_count, 1) for bank in banks]
    top_exponent = math.ceil(math.log10(max(10, threshold, *(bank.suspicion for bank in banks))))
    x = _Axis(min(sizes) / 1.3, max(sizes) * 1.3, _LEFT, width - _RIGHT, math.log)
    y = _Axis(_MIN_SUSPICION, 10**top_exponent, height - _BOTTOM, _TOP, math.log)
    multiples = (1, 2, 5) if x.high < 1000 * x.low else (1,)
    size_ticks = [multiple * 10.0**exponent for exponent in range(10) for multiple in multiples]
    size_ticks = [tick for tick in size_ticks if x.low <= tick <= x.high]
    suspicion_ticks = [10.0**exponent for exponent in range(-1, top_exponent + 1)]
    parts = _draw_axes(x, y, size_ticks, suspicion_ticks, format_number)
    parts.append(f'<path class="reference" d="M{x.start} {y.get_pixel(threshold)}H{x.end}"/>')
    radius = 5 if len(banks) < 100 else 3
    for size, bank in sorted(zip(sizes, banks, strict=True), key=lambda pair: pair[1].flagged):
        parts.append(
            f'<a href="{escape(bank.url)}" tabindex="-1">'
            f'<circle class="point{" flagged" * bank.flagged}" cx="{x.get_pixel(size)}" '
            f'cy="{y.get_pixel(max(bank.suspicion, _MIN_SUSPICION))}" r="{radius + bank.flagged}">'
            f"<title>{escape(bank.client_id)}: suspicion {bank.suspicion:.1f}</title></circle></a>"
        )
    return _wrap_svg("Suspicion of each bank against its account count", "large", parts)


def _choose_ticks(low: float, high: float, count: int, min_step: float) -> list[float]:
    """Return multiples of a round step that cover `low` to `high` in about `count` intervals."""
    raw_step = max((high - low) / count, min_step, abs(high) / 100)
    magnitude = 10.0 ** math.floor(math.log10(raw_step))
    step = next(size * magnitude for size in (1, 2, 5, 10) if size * magnitude >= raw_step)
    first = math.floor(low / step)
    return [index * step for index in range(first, max(math.ceil(high / step), first + 1) + 1)]


def _draw_axes(
    x: _Axis,
    y: _Axis,
    x_ticks: Sequence[float],
    y_ticks: Sequence[float],
    format_x: Callable[[float], str],
) -> list[str]:
    grid = "".join(f"M{x.start} {y.get_pixel(tick)}H{x.end}" for tick in y_ticks)
    return [
        f'<path class="grid" d="{grid}"/><g class="y">',
        *(
            f'<text x="{x.start - 6}" y="{y.get_pixel(tick) + 4}">{format_number(tick)}</text>'
            for tick in y_ticks
        ),
        '</g><g class="x">',
        *(
            f'<text x="{x.get_pixel(tick)}" y="{y.start + 16}">{format_x(tick)}</text>'
            for tick in x_ticks
        ),
        "</g>",
    ]


def _draw_flagged_ranges(
    columns: Mapping[int, int], flagged_versions: frozenset[int], x: _Axis, y: _Axis
) -> list[str]:
    half_step = (x.end - x.start) // (2 * max(len(columns) - 1, 1))
    runs = [
        list(run)
        for is_flagged, run in groupby(columns, flagged_versions.__contains__)
        if is_flagged
    ]
    return [
        _draw_rectangle(
            "flagged-range",
            max(columns[run[0]] - half_step, x.start),
            min(columns[run[-1]] + half_step, x.end),
            y.end,
            y.start,
        )
        for run in runs
    ]


def _draw_rectangle(style: str, left: float, right: float, top: float, bottom: float) -> str:
    return f'<path class="{style}" d="M{left} {top}H{right}V{bottom}H{left}z"/>'


def _wrap_svg(title: str, size: ChartSize, parts: Sequence[str]) -> Markup:
    width, height = _SIZES[size]
    return Markup(
        f'<svg viewBox="0 0 {width} {height}" class="{size}" role="img" '
        f'aria-label="{escape(title)}">'
        f"{''.join(parts)}</svg>"
    )
