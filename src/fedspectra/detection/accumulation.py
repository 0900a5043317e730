"""Adds a bank's evidence to its record, one interval at a time."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedspectra.detection.accumulator import Accumulator, add_score, record_pause
from fedspectra.detection.agreement import end_recovering_alarms, is_explained, record_agreement
from fedspectra.detection.cursor import advance_cursor, find_first_uncounted
from fedspectra.detection.incidents import Finding, get_open_incident, update_incidents
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.reconciliation.statistics import RECONCILIATION_SOURCES, SLOT_SOURCE
from fedspectra.detection.source_changes import ROW_SOURCES, create_substitute_interval
from fedspectra.detection.state import BankState
from fedspectra.detection.statistics import SOURCES, STATISTICS
from fedspectra.protocol.evidence import (
    DAY_SECONDS,
    SLOT_SECONDS,
    STREAM_SOURCE,
    Evidence,
    FeedStatus,
    Interval,
    Score,
)


@dataclass(frozen=True)
class RoundContext:
    """What every bank's accumulation takes from the policy and the parent version."""

    version: int
    threshold_factor: float = 1.0
    common_modes: Mapping[str, float] = field(default_factory=dict)
    """By statistic: the share of any bank's deviation that a common event explains."""

    def get_threshold(self, name: str) -> float:
        """Return the total of statistic `name` that opens an incident."""
        return STATISTICS[name].threshold * self.threshold_factor


def add_evidence(
    bank: BankState,
    evidence_by_source: Mapping[str, Evidence],
    context: RoundContext,
    other_findings: Sequence[Finding] = (),
    feed: FeedStatus | None = None,
) -> dict[str, Sequence[Interval]]:
    """Add the intervals after `bank`'s cursors to `bank`, and return them by source.

    `other_findings` come from tests that do their own accumulation, and share the incident.
    `feed` is that of the same report.
    """
    is_date_only = feed is not None and feed.latest_time is None
    counted: dict[str, Sequence[Interval]] = {}
    for source, evidence in sorted(evidence_by_source.items()):
        if source not in SOURCES or not evidence.intervals:
            continue
        cursor = bank.cursors.get(source)
        start = find_first_uncounted(evidence.intervals, evidence.previous_token, cursor)
        counted[source] = intervals = evidence.intervals[start:]
        bank.cursors[source] = advance_cursor(cursor, evidence.intervals[-1], bool(intervals))
        for interval in intervals:
            if source == STREAM_SOURCE or STREAM_SOURCE not in bank.cursors:
                bank.data_time = interval.end_time or bank.data_time
            if source in ROW_SOURCES:
                bank.scored_version = context.version
            add_interval(bank, source, interval, context, other_findings)
            duration = (interval.end_time or 0) - (interval.start_time or 0)
            if is_date_only and source == STREAM_SOURCE and not duration % DAY_SECONDS:
                _record_faulty_slot_count(bank, feed.observed_at if feed else None)
            if substitute := create_substitute_interval(bank, source, interval, evidence_by_source):
                add_interval(bank, *substitute, context, other_findings)
    return counted


def add_interval(
    bank: BankState,
    source: str,
    interval: Interval,
    context: RoundContext,
    other_findings: Sequence[Finding] = (),
) -> None:
    """Add the scores of `interval` to `bank`'s accumulators, and open or close its incident."""
    for name in sorted({*interval.scores, *bank.accumulators}):
        statistic, accumulator = STATISTICS.get(name), bank.accumulators.get(name)
        if statistic is None or statistic.source != source:
            continue
        weighted = interval
        if (score := interval.scores.get(name)) is None:
            # A missing score ends no alarm, but a dip fades without new evidence.
            if accumulator and accumulator.is_alarmed:
                continue
            score = Score(0.0)
            if not statistic.is_supporting:
                weighted = replace(interval, weight=PARAMETERS.unscored_weight * interval.weight)
        elif is_explained(bank, statistic, interval):
            score = Score(-statistic.max_deviation)
        elif statistic.has_common_mode:
            recent = bank.recent_deviations.get(name, 0.0)
            bank.recent_deviations[name] = round((recent + score.deviation) / 2, 3)
            share = context.common_modes.get(name)
            if share and not (accumulator and accumulator.is_alarmed):
                score = replace(
                    score, deviation=(1 - share) * min(score.deviation, statistic.max_deviation)
                )
        threshold = context.get_threshold(name)
        accumulator = add_score(accumulator, statistic, threshold, score, weighted)
        if accumulator:
            bank.accumulators[name] = accumulator
        else:
            bank.accumulators.pop(name, None)
    if source == SLOT_SOURCE:
        record_agreement(bank, interval)

    recovered_at = _end_recovered_alarms(bank)
    for name, level in _compute_levels(bank.accumulators, context).items():
        if level >= 1 and not STATISTICS[name].is_supporting:
            _raise_alarm(bank, name)
    is_alarmed = any(accumulator.is_alarmed for accumulator in bank.accumulators.values())
    if is_alarmed or get_open_incident(bank.incidents):
        findings = [*list_findings(bank, context), *other_findings]
        bank.incidents = update_incidents(
            bank.incidents, findings, context.version, interval.end_time, recovered_at
        )


def list_findings(bank: BankState, context: RoundContext) -> list[Finding]:
    """Return a finding for each of `bank`'s accumulators, in the order of their names."""
    findings = []
    for name, level in _compute_levels(bank.accumulators, context).items():
        statistic, accumulator = STATISTICS[name], bank.accumulators[name]
        min_trust = (
            PARAMETERS.support_limit if statistic.is_supporting else PARAMETERS.min_dip_trust
        )
        finding = Finding(
            kind=statistic.kind,
            level=PARAMETERS.support_limit * level if statistic.is_supporting else level,
            trust=max(min(1.5 - level / statistic.half_trust_level, 1.0), min_trust),
            is_alarmed=accumulator.is_alarmed,
            is_recovering=accumulator.recovery > 0,
            rate=round(accumulator.rate, 3),
            evidence={name: round(accumulator.deviation_sum / accumulator.slot_count, 1)},
            first_snapshot=accumulator.first_snapshot,
            started_at=accumulator.started_at,
            recovered_at=accumulator.recovered_at if accumulator.recovery else None,
            has_unknown_onset=accumulator.has_unknown_onset,
        )
        findings.append(finding)
    return findings


def _raise_alarm(bank: BankState, name: str) -> None:
    """Make the accumulator `name` alarmed, with the pause since a recent alarm of the stream's."""
    if (accumulator := bank.accumulators[name]).is_alarmed:
        return
    ends = [each.ended_at for each in bank.incidents if each.ended_at and name in each.evidence]
    if ends and accumulator.started_at and STATISTICS[name].source == STREAM_SOURCE:
        slot_count = (accumulator.started_at - ends[-1]) / SLOT_SECONDS
        if slot_count <= PARAMETERS.max_return_slot_count:
            accumulator = record_pause(accumulator, slot_count)
    bank.accumulators[name] = replace(accumulator, is_alarmed=True)


def _record_faulty_slot_count(bank: BankState, now: int | None) -> None:
    """Raise the `faulty_slot_counts` of the open incident to the slots of its stream's alarms.

    A slot of dates can be a longer part, which the bank's observed time `now` shows.
    """
    slot_counts = [
        each.slot_count
        for name, each in bank.accumulators.items()
        if each.is_alarmed and not each.recovery and STATISTICS[name].source == STREAM_SOURCE
    ]
    if slot_counts and (incident := get_open_incident(bank.incidents)):
        versions = {str(each.opened_version) for each in bank.incidents}
        counts = {key: each for key, each in bank.faulty_slot_counts.items() if key in versions}
        version = str(incident.opened_version)
        slot_count = max(slot_counts)
        if version not in counts:
            bank.onset_time = None if now is None else now - SLOT_SECONDS * slot_count
        if now is not None and bank.onset_time is not None:
            elapsed = (now - bank.onset_time) / SLOT_SECONDS
            slot_count = min(
                max(elapsed, slot_count), PARAMETERS.max_dated_slot_length * slot_count
            )
        slot_count = max(counts.get(version, 0.0), slot_count)
        bank.faulty_slot_counts = counts | {version: slot_count}


def _end_recovered_alarms(bank: BankState) -> int | None:
    """Remove `bank`'s accumulators whose fault has ended, and return the time of that end."""
    accumulators = [(STATISTICS[name], each) for name, each in sorted(bank.accumulators.items())]
    if any(statistic.is_verdict and not each.is_alarmed for statistic, each in accumulators):
        return None
    times = []
    for statistic, accumulator in accumulators:
        if accumulator.has_recovered(statistic):
            bank.accumulators.pop(statistic.name, None)
            times.append(accumulator.recovered_at)
            if statistic.source == SLOT_SOURCE:
                end_recovering_alarms(bank, statistic)
    return max((time for time in times if time is not None), default=None)


def _compute_levels(
    accumulators: Mapping[str, Accumulator], context: RoundContext
) -> dict[str, float]:
    """Return each total over its threshold, which supporting statistics of its kind lower."""
    levels = {
        name: accumulator.total / context.get_threshold(name)
        for name, accumulator in sorted(accumulators.items())
    }
    support: dict[str, float] = {}
    for name, level in levels.items():
        if (statistic := STATISTICS[name]).is_supporting:
            support[statistic.kind] = max(support.get(statistic.kind, 0.0), min(level, 1.0))
    for name in levels:
        statistic = STATISTICS[name]
        # On a holiday, the support would last all day and turn noise in the counts into an alarm.
        if not statistic.is_supporting and statistic.source not in RECONCILIATION_SOURCES:
            levels[name] /= 1 - PARAMETERS.support_limit * support.get(statistic.kind, 0.0)
    return levels
