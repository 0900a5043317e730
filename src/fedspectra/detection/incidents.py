"""From findings to incidents: when one opens, what it is called, and when it closes."""

from collections.abc import Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from fedspectra.detection.parameters import PARAMETERS
from fedspectra.protocol.evidence import EPOCH_HOUR_OF_WEEK, HOURS_PER_WEEK, Correction, HourRange
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.signature import FaultKind

MAX_INCIDENT_COUNT = 64
"""A bank's record keeps this many, or two a day for a month. Trust follows only these."""
MAX_REVOCATION_GAP = 3600
"""Seconds of rows within which a change continues an incident that a revocation has closed."""
_MIN_FAULT_GAP = 900
"""Seconds after a fault's end from which an alarm of another kind belongs to another fault."""
KIND_PRECEDENCE: tuple[FaultKind, ...] = (
    "swapped",
    "amount_scale",
    "time_shift",
    "duplicate",
    "phantom",
    "drop",
    "stale",
    "features",
    "labels",
    "update",
)
"""Each kind can also move the statistics of later ones: swapped rows are unknown pairs too."""
SIDE_EFFECT_KINDS: tuple[FaultKind, ...] = ("phantom", "drop", "stale")
"""Most faults of the rows also move the statistics of these."""
ACCOUNT_KINDS: tuple[FaultKind, ...] = ("features", "labels", "update")
"""The faults that are not in the transfers."""


class Finding(NamedTuple):
    """The present result of one test of one bank."""

    kind: FaultKind
    level: float
    """Accumulated evidence over the amount that opens an incident."""
    trust: float
    """The trust that the finding leaves while no incident is open."""
    is_alarmed: bool
    """True from a level of 1 until there is evidence that the fault has ended."""
    is_recovering: bool
    """Whether the latest evidence points to an end, so that `rate` is diluted by healthy rows."""
    rate: float
    evidence: dict[str, float]
    first_snapshot: int
    started_at: int | None = None
    recovered_at: int | None = None
    """While it `is_recovering`: the time since which the fault has been absent."""
    has_unknown_onset: bool = False


def create_alarm(name: str, kind: FaultKind, level: float, first_snapshot: int) -> Finding:
    """Return the alarmed finding of the test `name`, which concerns no particular rows."""
    return Finding(
        kind=kind,
        level=max(level, 1.0),
        trust=1.0,
        is_alarmed=True,
        is_recovering=False,
        rate=1.0,
        evidence={name: round(4 * level, 1)},
        first_snapshot=first_snapshot,
    )


def get_open_incident(incidents: Sequence[Incident]) -> Incident | None:
    """Return the open one of a bank's `incidents`, if there is one."""
    return incidents[-1] if incidents and incidents[-1].is_open else None


def compute_faulty_share(
    incidents: Sequence[Incident],
    start_time: float,
    end_time: float,
    closed_hours: Sequence[HourRange] = (),
) -> float:
    """Return the share of the rows from `start_time` to `end_time` that `incidents` affected.

    The rows are taken to be spread evenly over the time outside `closed_hours`.
    """
    hours = {hour for each in closed_hours for hour in range(each.start, each.stop)}
    faulty_seconds = 0.0
    for incident in incidents:
        # The rows of a pause either arrive late, or make the incident a drop.
        if incident.started_at and not incident.is_accepted and incident.kind != "stale":
            period = max(incident.started_at, start_time), incident.ended_at or end_time
            faulty_seconds += (
                incident.rate * incident.remaining_share * _count_open_seconds(*period, hours)
            )
    return faulty_seconds / max(_count_open_seconds(start_time, end_time, hours), 1)


def apply_corrections(
    incidents: Sequence[Incident], corrections: Sequence[Correction]
) -> tuple[Incident, ...]:
    """Return `incidents` with the shares of `corrections`. One that none names keeps its share."""
    shares: dict[tuple[int | None, int | None], float] = {
        (each.started_at, each.ended_at): each.remaining_share for each in corrections
    }
    return tuple(
        replace(each, remaining_share=shares[period])
        if (period := (each.started_at, each.ended_at)) in shares
        else each
        for each in incidents
    )


def update_incidents(
    incidents: tuple[Incident, ...],
    findings: Sequence[Finding],
    version: int,
    data_time: int | None,
    recovered_at: int | None = None,
) -> tuple[Incident, ...]:
    """Return a bank's `incidents` such that one is open exactly if one of `findings` is alarmed.

    `data_time` is the bank's present time. `recovered_at` is the end of an incident that closes.
    """
    alarms = [finding for finding in findings if finding.is_alarmed]
    current = get_open_incident(incidents)
    if current and _has_fault_ended(current, alarms, recovered_at):
        ended_at = data_time if recovered_at is None else recovered_at
        if ended_at is not None and current.started_at is not None:
            ended_at = max(ended_at, current.started_at)
        closed = replace(current, closed_version=version, ended_at=ended_at)
        incidents, current = (*incidents[:-1], closed), None
    if not alarms:
        return incidents

    cause = _select_cause(alarms)
    evidence = {
        name: deviation
        for alarm in alarms
        if current is None or not alarm.is_recovering
        for name, deviation in alarm.evidence.items()
    }
    if current is None:
        started_at = cause.started_at
        if started_at is not None and incidents:
            # A slow statistic's total can still have the evidence of the last incident.
            last = incidents[-1]
            if last.is_revoked or (last.kind == cause.kind != "time_shift"):
                started_at = max(started_at, last.ended_at or 0)
        opened = Incident(
            kind=cause.kind,
            rate=cause.rate,
            evidence=evidence,
            first_snapshot=cause.first_snapshot,
            opened_version=version,
            opening_index=sum(each.opened_version == version for each in incidents),
            started_at=started_at,
            has_unknown_onset=cause.has_unknown_onset and started_at == cause.started_at,
            detected_at=data_time,
        )
        return (*_evict_incident(incidents), opened)
    if current.kind in ACCOUNT_KINDS and cause.kind not in ACCOUNT_KINDS:
        current = replace(current, kind=cause.kind, rate=cause.rate)
        if current.started_at is None and cause.started_at is not None:
            current = replace(
                current,
                started_at=cause.started_at,
                first_snapshot=cause.first_snapshot,
                has_unknown_onset=cause.has_unknown_onset,
                has_revised_onset=True,
            )
    # Only a new alarm changes the kind, because the last alarm to end may be a side effect.
    has_new_alarm = any(
        alarm.evidence.keys() - current.evidence.keys()
        for alarm in _select_row_alarms(alarms)
        if not alarm.is_recovering
    )
    own_alarms = [alarm for alarm in alarms if alarm.kind == current.kind]
    is_later_fault = own_alarms and all(_starts_after(cause, i.recovered_at) for i in own_alarms)
    kind = cause.kind if has_new_alarm and not is_later_fault else current.kind
    rate = cause.rate if cause.kind == kind and not cause.is_recovering else current.rate
    updated = replace(current, kind=kind, rate=rate, evidence=current.evidence | evidence)
    return (*incidents[:-1], updated)


def accept_open_incident(
    incidents: tuple[Incident, ...],
    version: int,
    data_time: int | None,
    has_signature_alarm: bool = False,
) -> tuple[Incident, ...]:
    """Return `incidents` with the current one accepted, and its parts before any revocations.

    The current one is open, or a revocation has closed it shortly before `data_time`. A revoked
    one without an onset is current while the bank `has_signature_alarm`.
    """
    if not incidents:
        return incidents
    if (current := incidents[-1]).is_open:
        current = replace(current, ended_at=data_time)
    elif current.is_accepted or not (
        _is_continued_at(current, data_time)
        or (has_signature_alarm and _is_revoked_without_onset(current))
    ):
        return incidents
    incidents = (*incidents[:-1], replace(current, closed_version=version))
    first = len(incidents) - 1
    while first and incidents[first - 1].kind == current.kind:
        earlier, later = incidents[first - 1 : first + 1]
        # The alarms of a signature outlast a revocation, and keep their first snapshot.
        has_same_alarm = (
            _is_revoked_without_onset(earlier) and earlier.first_snapshot == later.first_snapshot
        )
        if not (has_same_alarm or _is_continued_at(earlier, later.started_at)):
            break
        first -= 1
    return (*incidents[:first], *(replace(each, is_accepted=True) for each in incidents[first:]))


def reopen_revoked_drop(incidents: Sequence[Incident], data_time: int) -> Sequence[Incident]:
    """Return `incidents` with the last one open, if it is a drop that a revocation closed at most
    `MAX_REVOCATION_GAP` before `data_time`.

    A bank's tests keep the level from before a drop only while its incident is open.
    """
    last = incidents[-1] if incidents else None
    if not last or last.kind != "drop" or last.is_accepted or not _is_continued_at(last, data_time):
        return incidents
    return (*incidents[:-1], replace(last, closed_version=None, ended_at=None, is_revoked=False))


def _count_open_seconds(start_time: float, end_time: float, closed_hours: Set[int]) -> float:
    """Return the seconds from `start_time` to `end_time` outside the weekly `closed_hours`."""

    def count_closed_seconds(time: float) -> float:
        """Return the closed seconds from the Monday before Unix time 0 to `time`."""
        week_count, seconds = divmod(time + 3600 * EPOCH_HOUR_OF_WEEK, 3600 * HOURS_PER_WEEK)
        return sum(
            3600 * week_count + min(max(seconds - 3600 * hour, 0), 3600) for hour in closed_hours
        )

    closed_seconds = count_closed_seconds(end_time) - count_closed_seconds(start_time)
    return max(end_time - start_time - closed_seconds, 0)


def _is_revoked_without_onset(incident: Incident) -> bool:
    return incident.is_revoked and incident.started_at is None


def _is_continued_at(incident: Incident, time: int | None) -> bool:
    """Return whether a revocation closed `incident` at most `MAX_REVOCATION_GAP` before `time`."""
    if time is None or incident.ended_at is None:
        return False
    return incident.is_revoked and time - incident.ended_at <= MAX_REVOCATION_GAP


def _evict_incident(incidents: tuple[Incident, ...]) -> tuple[Incident, ...]:
    """Return `incidents` with room for one more, but with the last accepted one of each kind."""
    if len(incidents) < MAX_INCIDENT_COUNT:
        return incidents
    accepted = {each.kind: index for index, each in enumerate(incidents) if each.is_accepted}
    oldest = min(set(range(len(incidents))) - set(accepted.values()))
    return incidents[:oldest] + incidents[oldest + 1 :]


def _starts_after(alarm: Finding, end_time: int | None) -> bool:
    """Return whether `alarm` starts so long after `end_time` that it is no side effect."""
    if alarm.started_at is None or end_time is None:
        return False
    return alarm.started_at >= end_time + _MIN_FAULT_GAP


def _has_fault_ended(
    incident: Incident, alarms: Sequence[Finding], recovered_at: int | None
) -> bool:
    """Return whether the open `incident` has no alarm left, or only those of a separate fault.

    `recovered_at` is the end of the alarms that have just ended.
    """
    if any(alarm.kind == incident.kind for alarm in alarms):
        return False
    if all(alarm.kind in ACCOUNT_KINDS for alarm in alarms):
        return True
    cause = _select_cause(alarms)
    is_separate = cause.kind not in SIDE_EFFECT_KINDS or incident.kind == "amount_scale"
    is_separate |= cause.kind != "stale" and _starts_after(cause, recovered_at)
    is_lasting = cause.evidence.keys() <= incident.evidence.keys() and not cause.is_recovering
    has_onset = cause.started_at is not None
    return is_separate and is_lasting and has_onset and incident.kind not in ACCOUNT_KINDS


def _select_row_alarms(alarms: Sequence[Finding]) -> Sequence[Finding]:
    """Return the alarms of wrong or missing rows, else those of a stale feed, else all `alarms`."""
    transfer_alarms = [alarm for alarm in alarms if alarm.kind not in ACCOUNT_KINDS]
    row_alarms = [alarm for alarm in transfer_alarms if alarm.kind != "stale"]
    return row_alarms or transfer_alarms or alarms


def _select_cause(alarms: Sequence[Finding]) -> Finding:
    """Return the finding that names the fault, with the fault's rate."""
    alarms = _select_row_alarms(alarms)
    min_rate = PARAMETERS.side_effect_share * max(alarm.rate for alarm in alarms)
    cause, *others = sorted(
        (alarm for alarm in alarms if alarm.rate >= min_rate),
        key=lambda alarm: (KIND_PRECEDENCE.index(alarm.kind), -alarm.rate),
    )
    # Each test sees only some phantoms or extrapolates from them, so the highest rate is too high.
    if others and cause.kind == others[0].kind == "phantom" and not others[0].is_recovering:
        return cause._replace(rate=round((cause.rate + others[0].rate) / 2, 3))
    return cause
