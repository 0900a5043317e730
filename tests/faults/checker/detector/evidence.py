"""The sections "Evidence" and "Incidents" of docs/weighting.md."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from tests.faults.checker.detector.specification import STATISTICS

KINDS = "swapped amount_scale time_shift duplicate phantom drop stale features labels"
ACCOUNT_KINDS = {"features", "labels"}
SUBSTITUTED_SOURCES = {
    "stream": "append",
    "append": "stream",
    "daily_reconciliation": "reconciliation",
}


class Finding(NamedTuple):
    name: str
    kind: str
    level: float
    trust: float
    is_alarmed: bool
    rate: float
    is_recovering: bool = False
    started_at: int | None = None
    recovered_at: int | None = None


class Round(NamedTuple):
    factor: float
    common_modes: dict[str, float]


@dataclass
class Accumulator:
    first_snapshot: int
    started_at: int | None
    total: float = 0
    slot_count: float = 0
    rate_sum: float = 0
    rate_weight: float = 0
    rate: float = 0
    is_alarmed: bool = False
    recovery: float = 0
    recovered_at: int | None = None
    longest_pause: float = 0


@dataclass
class Incident:
    kind: str
    rate: float
    names: set[str]
    started_at: int | None
    ended_at: int | None = None
    is_accepted: bool = False
    is_revoked: bool = False
    opened_version: int | None = None
    remaining_share: float = 1

    def list_kinds(self) -> frozenset[str]:
        return frozenset({self.kind, *(STATISTICS[i].kind for i in self.names & STATISTICS.keys())})


def clip_value(value: float, low: float, high: float) -> float:
    return min(max(value, low), high)


@dataclass
class EvidenceRecord:
    """One bank's cursors, accumulators and incidents."""

    cursors: dict[str, tuple] = field(default_factory=dict)
    data_time: int | None = None
    accumulators: dict[str, Accumulator] = field(default_factory=dict)
    recent: dict[str, float] = field(default_factory=dict)
    incidents: list[Incident] = field(default_factory=list)
    is_flagged: bool = False
    agrees_until: float = -math.inf

    def count_intervals(self, source: str, evidence: dict) -> list[dict]:
        """Return the intervals that follow the cursor, and move it."""
        intervals, start = evidence["intervals"], 0
        token, time = self.cursors.get(source, (None, None))
        if source in self.cursors:
            tokens = [evidence.get("previous_token")] + [each["token"] for each in intervals]
            start = tokens.index(token) if token in tokens else _find_by_time(intervals, time)
        end_time = intervals[-1].get("end_time")
        if intervals[start:] or (end_time or 0) >= (time or 0):
            self.cursors[source] = intervals[-1]["token"], end_time
        return intervals[start:]

    def add_interval(self, source: str, interval: dict, current: Round, others: list) -> None:
        scores = interval.get("scores", {})
        end_time = interval.get("end_time") or 0
        for name, statistic in sorted(STATISTICS.items()):
            accumulator = self.accumulators.get(name)
            is_alarmed = accumulator and accumulator.is_alarmed
            if statistic.source != source or (name not in scores and is_alarmed is not False):
                continue
            z, error, rate, age = [*scores.get(name, ()), 0, 0, 0, 0][:4]
            is_explainable = name in ("volume", "thinning")
            if name in scores and is_explainable and end_time <= self.agrees_until:
                z, error, rate, age = -statistic.max_deviation, 0, 0, 0
            elif name in scores and "common" in statistic.marks:
                self.recent[name] = round((self.recent.get(name, 0) + z) / 2, 3)
                if current.common_modes.get(name) and not is_alarmed:
                    z = (1 - current.common_modes[name]) * min(z, statistic.max_deviation)
            start_time = interval.get("start_time")
            accumulator = accumulator or Accumulator(
                interval["snapshot"], start_time and start_time - 300 * age
            )
            self.accumulators[name] = accumulator
            weight = interval.get("weight", 1)
            if name not in scores and "supporting" not in statistic.marks:
                weight *= 0.1
            weighted = interval | {"weight": weight}
            _add_score(accumulator, statistic, current.factor, weighted, (z, error, rate))
            accumulator.slot_count += weight
            if accumulator.total <= 0:
                del self.accumulators[name]
        if source == "reconciliation":
            self._record_agreement(scores, end_time)
        ended_at = self._delete_recovered()
        for finding in self.list_findings(current):
            if finding.level >= 1 and not finding.is_alarmed:
                self._raise_alarm(finding.name)
        end = interval.get("end_time") if ended_at is None else ended_at
        self.update_incident(self.list_findings(current) + others, end, ended_at)

    def add_substitute(self, source: str, interval: dict, current: Round, others: list) -> None:
        """Count `interval` of `source` for the accumulators of the source that it replaces."""
        stopped, scores = SUBSTITUTED_SOURCES[source], {}
        items = [(k, v) for k, v in self.accumulators.items() if STATISTICS[k].source == stopped]
        for name, each in items:
            deviations = [
                score[0]
                for other, score in interval.get("scores", {}).items()
                if other in STATISTICS and STATISTICS[other].kind == STATISTICS[name].kind
            ]
            is_early = (interval.get("start_time") or 0) < (each.started_at or 0)
            if deviations and each.is_alarmed and not (stopped == "reconciliation" and is_early):
                scores[name] = [max(deviations), 0, each.rate]
        weight = interval.get("weight", 1)
        weight = {"append": weight * (1 / 3), "stream": weight, "reconciliation": 10}[stopped]
        if items:
            changes = {"scores": scores, "weight": weight}
            self.add_interval(stopped, interval | changes, current, others)

    def _raise_alarm(self, name: str) -> None:
        accumulator = self.accumulators[name]
        accumulator.is_alarmed = True
        ends = [each.ended_at for each in self.incidents if name in each.names and each.ended_at]
        if STATISTICS[name].source == "stream" and ends and accumulator.started_at:
            seconds = accumulator.started_at - ends[-1]
            accumulator.longest_pause = clip_value(seconds / 300, 0, 12) if seconds <= 10_800 else 0

    def _delete_recovered(self) -> int | None:
        """Return the latest `recovered_at` of the deleted accumulators."""
        items, times = sorted(self.accumulators.items()), set()
        if any("verdict" in STATISTICS[name].marks and not each.is_alarmed for name, each in items):
            return None
        for name, each in items:
            if each.recovery >= max(STATISTICS[name].closing_slots, 3 * each.longest_pause):
                self.accumulators.pop(name, None)
                times.add(each.recovered_at)
                if STATISTICS[name].source == "reconciliation":
                    self._end_related_alarms(STATISTICS[name].kind)
        return max(times - {None}, default=None)

    def _end_related_alarms(self, kind: str) -> None:
        for name, each in [*self.accumulators.items()]:
            sources = ["daily_reconciliation"] + ["stream"] * (each.recovery > 0)
            if STATISTICS[name].kind == kind and STATISTICS[name].source in sources:
                del self.accumulators[name]

    def _record_agreement(self, scores: dict, end_time: int) -> None:
        names = [name for name in scores if name in STATISTICS and STATISTICS[name].kind == "drop"]
        z, error = [*scores.get("missing_rows", [math.inf]), 0][:2]
        if any(scores[name][0] >= 3 for name in names):
            self.agrees_until = -math.inf
        elif z < 2 and error <= 0.25:
            self.agrees_until = end_time + 1800

    def list_findings(self, current: Round) -> list[Finding]:
        ratios = {
            name: each.total / (STATISTICS[name].threshold * current.factor)
            for name, each in self.accumulators.items()
        }
        findings = []
        for name, each in sorted(self.accumulators.items()):
            statistic, level = STATISTICS[name], ratios[name]
            if "supporting" in statistic.marks:
                trust, level = (
                    clip_value(1.5 - level / 0.8, 0.5, 1),
                    level / 2,
                )
            else:
                supports = [
                    min(ratio, 1)
                    for other, ratio in ratios.items()
                    if "supporting" in STATISTICS[other].marks
                    and STATISTICS[other].kind == statistic.kind
                    and "reconciliation" not in statistic.source
                ]
                level /= 1 - max(supports, default=0) / 2
                trust = clip_value(1.5 - level / 0.8, 0.25, 1)
            details = each.is_alarmed, round(each.rate, 3), each.recovery > 0, each.started_at
            recovered_at = each.recovered_at if each.recovery else None
            findings.append(Finding(name, statistic.kind, level, trust, *details, recovered_at))
        return findings

    def update_incident(
        self, findings: list[Finding], ended_at: int | None, recovered_at: int | None = None
    ) -> None:
        alarms = [finding for finding in findings if finding.is_alarmed]
        was_flagged, self.is_flagged = self.is_flagged, bool(alarms)
        ranks = [(alarm.kind == "stale") + 2 * (alarm.kind in ACCOUNT_KINDS) for alarm in alarms]
        leading = [alarm for alarm, rank in zip(alarms, ranks, strict=True) if rank == min(ranks)]
        causes = [each for each in leading if all(each.rate >= 0.4 * o.rate for o in leading)]
        causes.sort(key=lambda each: (KINDS.index(each.kind), -each.rate))
        cause = causes[0] if causes else None
        if [each.kind for each in causes[:2]] == ["phantom"] * 2 and not causes[1].is_recovering:
            cause = cause._replace(rate=round((cause.rate + causes[1].rate) / 2, 3))
        if was_flagged and _has_ended(incident := self.incidents[-1], alarms, cause, recovered_at):
            incident.ended_at, was_flagged = ended_at, False
            if None not in (ended_at, incident.started_at):
                incident.ended_at = max(ended_at, incident.started_at)
        if not alarms:
            return
        if not was_flagged:
            names = {alarm.name for alarm in alarms}
            opened = Incident(cause.kind, cause.rate, names, cause.started_at)
            for last in self.incidents[-1:] if opened.started_at is not None else ():
                if last.is_revoked or (last.kind == opened.kind and last.kind != "time_shift"):
                    opened.started_at = max(opened.started_at, last.ended_at or 0)
            if len(self.incidents) == 64:
                kept = {each.kind: id(each) for each in self.incidents if each.is_accepted}
                oldest = next(each for each in self.incidents if id(each) not in kept.values())
                self.incidents = [each for each in self.incidents if each is not oldest]
            self.incidents = [*self.incidents, opened]
            return
        incident = self.incidents[-1]
        if incident.kind in ACCOUNT_KINDS and cause.kind not in ACCOUNT_KINDS:
            incident.kind, incident.rate = cause.kind, cause.rate
            if incident.started_at is None:
                incident.started_at = cause.started_at
        ends = [alarm.recovered_at for alarm in alarms if alarm.kind == incident.kind]
        is_later = ends and all(_is_later(cause, each) for each in ends)
        is_new = {alarm.name for alarm in leading if not alarm.is_recovering} - incident.names
        if is_new and not is_later:
            incident.kind = cause.kind
        incident.names |= {alarm.name for alarm in alarms if not alarm.is_recovering}
        if cause.kind == incident.kind and not cause.is_recovering:
            incident.rate = cause.rate


def _is_later(cause: Finding, time: int | None) -> bool:
    return None not in (cause.started_at, time) and cause.started_at - time >= 900


def _has_ended(
    incident: Incident, alarms: list[Finding], cause: Finding | None, recovered_at: int | None
) -> bool:
    if incident.kind in {alarm.kind for alarm in alarms}:
        return False
    if cause is None or cause.kind in ACCOUNT_KINDS:
        return True
    return (
        incident.kind not in ACCOUNT_KINDS
        and cause.name in incident.names
        and cause.started_at is not None
        and not cause.is_recovering
        and (
            incident.kind == "amount_scale"
            or cause.kind not in ("phantom", "drop", "stale")
            or (cause.kind != "stale" and _is_later(cause, recovered_at))
        )
    )


def _find_by_time(intervals: list[dict], time: int | None) -> int:
    for index, interval in enumerate(intervals):
        if None in (time, interval.get("end_time")):
            return len(intervals) - 1
        if interval["end_time"] > time:
            return index
    return len(intervals)


def _add_score(accumulator: Accumulator, statistic, factor: float, interval: dict, score) -> None:
    (z, error, rate), weight = score, interval.get("weight", 1)
    rate = 1 if "verdict" in statistic.marks else rate
    limit = statistic.max_deviation
    step = weight * (clip_value(z, -limit, limit) - statistic.drift)
    if not accumulator.recovery:
        accumulator.recovered_at = interval.get("start_time")
    if accumulator.is_alarmed:
        expected = min(accumulator.rate / error, 4) if error and accumulator.rate else 4
        gain = clip_value(expected * (expected / 2 - z) / 2, -3, 1)
        step, recovery = max(step, 0), max(accumulator.recovery + weight * gain, 0)
        if statistic.source == "stream" and min(z, limit) >= 4:
            accumulator.longest_pause, recovery = (
                clip_value(accumulator.recovery, accumulator.longest_pause, 12),
                0,
            )
        accumulator.recovery = recovery
    ceiling = statistic.threshold * factor * (1 if "supporting" in statistic.marks else 4)
    accumulator.total = min(accumulator.total + step, ceiling)
    accumulator.rate_sum += weight / (error or 1) * (rate or min(z * error, 1))
    accumulator.rate_weight += weight / (error or 1)
    if accumulator.total > 0 and not accumulator.recovery:
        accumulator.rate = max(accumulator.rate_sum / accumulator.rate_weight, 0)
