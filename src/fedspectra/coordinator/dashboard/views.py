"""The overview and the bank page as HTML, from plain data. Templates escape every value."""

import base64
import hashlib
import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from operator import attrgetter
from typing import Any

import jinja2
from markupsafe import Markup

from fedspectra.coordinator.dashboard.charts import (
    BankPoint,
    Series,
    Timeline,
    draw_history,
    draw_suspicions,
    format_number,
)
from fedspectra.coordinator.dashboard.summaries import BankSummary, VersionSummary
from fedspectra.detection.detector import INCIDENT_SUSPICION
from fedspectra.detection.explanation import (
    MEANINGS,
    find_monitoring_limit,
    summarize_fault,
)
from fedspectra.detection.incident_reports import format_incident_time, format_time
from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.notification import IncidentReport

_STYLE_ORDER = ("flagged", "warning", "healthy", "revoked")


def format_duration(seconds: float) -> str:
    """Return `seconds` in the largest unit that keeps two digits."""
    for unit_seconds, unit in ((86_400, "d"), (3600, "h"), (60, "min")):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{seconds:.0f} s"


_environment = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__),
    autoescape=jinja2.select_autoescape(),
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
)
_environment.filters |= {
    "number": format_number,
    "duration": format_duration,
    "time": format_time,
    "spec": format,
}
_environment.globals |= {
    "draw_history": draw_history,
    "format_incident_time": format_incident_time,
    "summarize_fault": summarize_fault,
}


def render_template(name: str, **context: Any) -> Markup:
    """Return the template `name` rendered with `context`."""
    return Markup(_environment.get_template(name).render(context))


def _hash_source(name: str) -> str:
    digest = hashlib.sha256(render_template(name).encode()).digest()
    return f"'sha256-{base64.b64encode(digest).decode()}'"


SECURITY_POLICY = (
    f"default-src 'none'; style-src {_hash_source('style.css')}; img-src data:; "
    f"script-src {_hash_source('script.js')}; connect-src 'self'; frame-ancestors 'none'"
)
"""Allows the pages' own style sheet and script, and nothing from outside."""


def _create_timeline(
    history: Sequence[VersionSummary], entries: Mapping[int, Contributor | None] = {}
) -> Timeline:
    # Each aggregating replica uses its own clock, so commit times can go back.
    times = itertools.accumulate((each.committed_at for each in history), max)
    return Timeline(
        times={each.version: time for each, time in zip(history, times, strict=True)},
        markers={each.version: each.origin for each in history if each.origin != "training"},
        flagged_versions=frozenset(
            key for key, entry in entries.items() if entry and entry.flagged
        ),
    )


def render_overview(
    history: Sequence[VersionSummary],
    banks: Sequence[BankSummary],
    incidents: Sequence[IncidentReport],
    get_bank_url: Callable[[ClientId], str],
    max_count: int | None = None,
) -> Markup:
    """Return the history charts, and the suspicion chart and table of up to `max_count` banks.

    Those that need attention are listed first, and then the largest.
    """
    ranked = sorted(banks, key=lambda bank: (_STYLE_ORDER.index(bank.style), -bank.account_count))
    omitted = ranked[len(listed := ranked[:max_count]) :]
    listed.sort(key=lambda bank: (_STYLE_ORDER.index(bank.style), bank.client_id))
    points = [
        BankPoint(
            bank.client_id,
            get_bank_url(bank.client_id),
            bank.account_count,
            bank.entry.suspicion,
            bank.entry.flagged,
        )
        for bank in listed
        if bank.entry and bank.state != "revoked"
    ]

    def get_series(field: str) -> Series:
        return [
            (each.version, attrgetter(field)(each) if each.origin == "training" else None)
            for each in history
        ]

    return render_template(
        "overview.html",
        timeline=_create_timeline(history),
        get_series=get_series,
        suspicion_chart=draw_suspicions(points, INCIDENT_SUSPICION),
        banks=listed,
        omitted_counts=Counter(each.state for each in omitted),
        total_account_count=sum(each.account_count for each in banks if each.state != "revoked"),
        past_counts=Counter(each.bank_id for each in incidents if each.ended_at is not None),
        get_bank_url=get_bank_url,
    )


def render_bank(
    bank: BankSummary,
    history: Sequence[VersionSummary],
    entries: Mapping[int, Contributor | None],
    incidents: Sequence[IncidentReport],
    opening: tuple[Sequence[VersionSummary], Mapping[int, Contributor | None]] | None = None,
) -> Markup:
    """Return one bank's page. `entries` has its entry, or None, for each version of `history`.

    `opening` has the history and entries around the opening of its latest incident, if they differ.
    """
    latest, (opening_history, opening_entries) = bank.entry, opening or (history, entries)
    evidence = latest.incidents[-1].evidence if latest and latest.incidents else {}

    def get_series(field: str, scale: float = 1) -> Series:
        return [
            (version, scale * getattr(entry, field) if entry else None)
            for version, entry in entries.items()
        ]

    return render_template(
        "bank.html",
        bank=bank,
        entries=entries,
        incidents=[each for each in incidents if each.bank_id == bank.client_id],
        timeline=_create_timeline(history, entries),
        meanings=MEANINGS,
        monitoring_limit=latest
        and find_monitoring_limit(
            latest.release, latest.evidence, latest.feed, latest.set_aside_tables
        ),
        deviations=_list_deviations(entries, STATISTICS),
        incident_deviations=_list_deviations(opening_entries, filter(STATISTICS.get, evidence)),
        incident_timeline=_create_timeline(opening_history, opening_entries),
        get_series=get_series,
        threshold=INCIDENT_SUSPICION,
    )


def _list_deviations(
    entries: Mapping[int, Contributor | None], names: Iterable[str]
) -> dict[str, Series]:
    """Return the peak deviation by version for each of the statistics `names` in `entries`."""
    peaks = {version: _find_peak_deviations(entry) for version, entry in entries.items()}
    return {
        name: [(version, values.get(name)) for version, values in peaks.items()]
        for name in names
        if any(name in values for values in peaks.values())
    }


def _find_peak_deviations(entry: Contributor | None) -> dict[str, float]:
    """Return the largest deviation of each statistic in the intervals of `entry`."""
    peaks: dict[str, float] = {}
    for evidence in entry.evidence.values() if entry else ():
        for interval in evidence.intervals:
            for name, score in interval.scores.items():
                peaks[name] = max(peaks.get(name, score.deviation), score.deviation)
    return peaks
