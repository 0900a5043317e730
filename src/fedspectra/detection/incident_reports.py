"""Incidents as the operator's log, the bank's log and both webhooks present them."""

from datetime import UTC, datetime

from fedspectra.detection.explanation import MEANINGS, get_advice, summarize_fault
from fedspectra.detection.reconciliation.diagnosis import describe_disagreement
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.notification import IncidentReport, IncidentTime, Notification, Resolution

_LISTED_STATISTIC_COUNT = 4
_MAX_TIME = 10**10
"""A broken timestamp column can put an onset past any date that can be printed."""


def create_reports(entry: Contributor, current_time: float) -> list[IncidentReport]:
    """Return a report of each incident in `entry`. `current_time` replaces the missing times."""
    return [_create_report(entry, incident, current_time) for incident in entry.incidents]


def _create_report(entry: Contributor, incident: Incident, current_time: float) -> IncidentReport:
    commit_times: list[IncidentTime] = []

    def select_time(name: IncidentTime, data_time: int | None) -> float:
        if data_time is not None and 0 <= data_time < _MAX_TIME:
            return data_time
        commit_times.append(name)
        return current_time

    evidence = sorted(incident.evidence.items(), key=lambda item: -abs(item[1]))
    disagreement = describe_disagreement(incident, entry.counterparty_counts)
    first_onset = None if incident.has_revised_onset else incident.started_at
    onset = None if incident.has_unknown_onset else incident.started_at
    key = f"{incident.opened_version} {first_onset}"
    if incident.opening_index and first_onset is None:
        key += f" {incident.opening_index}"
    digest = compute_digest(key.encode())
    return IncidentReport(
        incident_id=f"{entry.client_id}-{digest[:8]}",
        bank_id=entry.client_id,
        kind=incident.cause,
        rate=incident.rate,
        started_at=select_time("started_at", onset),
        detected_at=select_time("detected_at", incident.detected_at),
        ended_at=None if incident.is_open else select_time("ended_at", incident.ended_at),
        opened_version=incident.opened_version,
        closed_version=incident.closed_version,
        resolution=_find_resolution(entry, incident),
        summary=f"the bank {disagreement}" if disagreement else summarize_fault(incident),
        evidence=tuple(
            f"{MEANINGS.get(name, name).rstrip('.')} ({deviation:+.1f} standard errors)"
            for name, deviation in evidence[:_LISTED_STATISTIC_COUNT]
        ),
        advice=get_advice(incident),
        commit_times=tuple(commit_times),
    )


def _find_resolution(entry: Contributor, incident: Incident) -> Resolution | None:
    """Return how `incident` of `entry` has ended, or None while it is open."""
    if incident.is_open:
        return None
    if incident.is_revoked or incident.is_accepted:
        return "revoked" if incident.is_revoked else "accepted"
    # A full export replaces the incomplete one, whereas a stream needs a backfill.
    is_streamed = entry.feed is not None and incident.started_at is not None
    lacks_rows = incident.kind == "drop" and is_streamed and incident.remaining_share > 0
    return "rows_missing" if lacks_rows else "fixed"


def format_time(timestamp: float) -> str:
    """Return a Unix time as text such as "2026-02-02 14:05"."""
    return f"{datetime.fromtimestamp(timestamp, UTC):%F %R}"


def format_incident_time(report: IncidentReport, name: IncidentTime) -> str:
    """Return the time `name` of `report` with its clock, such as "2026-02-02 14:05 bank time".

    Midnight on the bank's clock stands for a whole day, because its timestamps can be dates.
    """
    if name == "started_at" and name in report.commit_times:
        return "unknown"
    text = format_time(getattr(report, name))
    return (
        f"{text} UTC" if name in report.commit_times else f"{text.removesuffix(' 00:00')} bank time"
    )


def format_report(report: IncidentReport) -> str:
    """Return `report` as text for the bank, without the operator's note."""
    end = (
        "not yet"
        if report.ended_at is None
        else f"{format_incident_time(report, 'ended_at')} ({_describe_resolution(report)})"
    )
    onset = format_incident_time(report, "started_at")
    detection = format_incident_time(report, "detected_at")
    rows = [
        ("Incident", report.incident_id),
        ("Bank", report.bank_id),
        ("Fault", f"{report.kind}: {report.summary}"),
        ("Started", onset if "started_at" in report.commit_times else f"about {onset}"),
        ("Detected", f"{detection}, in version {report.opened_version}"),
        ("Ended", end),
        *(("Evidence", text) for text in report.evidence),
        ("Advice", report.advice),
    ]
    return "\n".join(f"{label:<10}{text}" for label, text in rows if text)


def _describe_resolution(report: IncidentReport) -> str:
    if report.resolution == "rows_missing":
        return "new rows are complete, but those of its period still need a backfill"
    return str(report.resolution)


def list_notifications(report: IncidentReport) -> list[tuple[int, Notification]]:
    """Return the version and the notification of the incident's opening, and of any end."""
    opened = Notification(
        id=f"{report.incident_id}-opened",
        event="incident_opened",
        text=f"{report.bank_id} is flagged: {report.summary}. {report.advice}".rstrip(),
        incident=report,
    )
    if report.closed_version is None:
        return [(report.opened_version, opened)]
    closed = Notification(
        id=f"{report.incident_id}-closed",
        event="incident_closed",
        text=f"The {report.kind} incident of {report.bank_id} has ended: "
        f"{_describe_resolution(report)}.",
        incident=report,
    )
    return [(report.opened_version, opened), (report.closed_version, closed)]
