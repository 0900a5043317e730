"""Recall, delay and false alarms of replayed banks."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from benchmarks.stream_detection.feeds import TrueIncident
from benchmarks.stream_detection.replay import BankRun
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.protocol.incident import Incident

MIN_CHANGED_ROW_COUNT = 100
GRACE_STEP_COUNT = 12
"""A fault is caught if it is flagged while it lasts, or within this many steps after it."""
RATE_BANDS = ((0.15, "large", 3), (0.035, "medium", 12), (0.0, "small", 288))
"""The lowest rate, the name, and the delay in steps that is in time."""

Outcomes = dict[str, list]
"""By measure: the values whose mean is reported."""


def find_false_alarms(run: BankRun) -> list[int]:
    """Return the steps at which an alarm begins, if the bank has no fault at any time.

    Flags that are at most `GRACE_STEP_COUNT` apart are one alarm.
    """
    steps = np.flatnonzero([] if run.true_incidents else run.flags)
    return steps[np.diff(steps, prepend=-2 * GRACE_STEP_COUNT) > GRACE_STEP_COUNT].tolist()


def collect_outcomes(run: BankRun) -> Outcomes:
    """Return the outcomes of one bank. Those of trust and diagnoses need the detector's run."""
    outcomes, flags = defaultdict(list), np.array(run.flags)
    is_healthy = np.ones(len(flags), bool)
    for fault in run.true_incidents:
        is_healthy[fault.injected_step : fault.last_step + 1 + GRACE_STEP_COUNT] = False
    if run.true_incidents:
        outcomes["rounds_between_faults_flagged"] += flags[is_healthy].tolist()
    else:
        outcomes["healthy_rounds_flagged"] += run.flags
        starts = find_false_alarms(run)
        outcomes["false_alarm_steps"] += [int(np.argmin([*flags[i:], False])) for i in starts]
        kinds = ({each.kind for each in _list_incidents(run, i, i)} for i in starts)
        outcomes["silent_feed_alarms"] += [each == {"stale"} for each in kinds]
        for trust, row_count in zip(run.trusts, run.row_counts, strict=False):
            outcomes["healthy_rounds_distrusted"].append(trust < 0.5)
            outcomes["healthy_deliveries_distrusted"] += [trust < 0.5] * bool(row_count)
    for fault in list_scored_faults(run):
        first, last, delay = fault.first_step, fault.last_step, _find_delay(run, fault)
        _, band, allowed_delay = next(each for each in RATE_BANDS if fault.rate >= each[0])
        group = "stopped_feeds" if fault.kinds[0] == "stale" else "running_feeds"
        is_in_time = delay is not None and delay <= allowed_delay
        for name in ("caught", f"caught_{band}", f"caught_{group}", f"caught/{fault.name}"):
            outcomes[name].append(delay is not None)
        for name in ("in_time", f"in_time_{group}"):
            outcomes[name].append(is_in_time)
        outcomes["faulty_rounds_flagged"] += run.flags[first : last + 1]
        if run.trusts:
            # The changed rows are taken to be spread like the delivered ones, or else evenly.
            weights = np.array(run.row_counts[first : last + 1]) * (np.arange(first, last + 1) > 0)
            is_trusted = np.array(run.trusts[first : last + 1]) > 0.5
            trusted_share = float(np.average(is_trusted, weights=weights + 1e-9))
            row_count = fault.changed_row_count if first else fault.rate * weights.sum()
            outcomes["faulty_rows"].append(row_count)
            outcomes["faulty_rows_trusted"].append(trusted_share * row_count)
        deadline = last + 1 + GRACE_STEP_COUNT
        if flags[last] and deadline < len(flags) and is_healthy[deadline]:
            outcomes["flagged_an_hour_later"].append(bool(flags[last : deadline + 1].all()))
        deadline = last + 1 + max(allowed_delay, GRACE_STEP_COUNT)
        is_followed = any(last < other.first_step <= deadline for other in run.true_incidents)
        if flags[last] and deadline < len(flags) and not is_followed:
            outcomes["closed_in_time"].append(not flags[deadline])
        incidents = _list_incidents(run, first, last + GRACE_STEP_COUNT)
        if opened := [each for each in incidents if each.opened_version >= first]:
            outcomes["right_kind"].append(opened[0].kind in fault.kinds)
            outcomes["single_incident"].append(len(opened) == 1)
            if fault.rate >= 0.2 and first and opened[0].started_at:
                error = opened[0].started_at - run.start_time - (first - 1) * SLOT_SECONDS
                outcomes["onset_within_15_minutes"].append(abs(error) <= 900)
    return outcomes


def describe_events(run: BankRun) -> list[str]:
    """Return a line about each false alarm and each fault, with the statistics that alarmed."""

    def describe_evidence(first_step: int, last_step: int) -> str:
        incidents = _list_incidents(run, first_step, last_step)
        return "; ".join(f"{each.kind} {each.evidence}" for each in incidents)

    bank = f"{run.bank_id} ({np.mean(run.row_counts[1:]):.0f} rows per step)"
    lines = [
        f"FALSE {bank} at step {step}: {describe_evidence(step, step)}"
        for step in find_false_alarms(run)
    ]
    for fault in list_scored_faults(run):
        text = f"{bank} {fault.name} {fault.rate:.0%} in steps {fault.first_step}-{fault.last_step}"
        if (delay := _find_delay(run, fault)) is None:
            lines.append(f"MISSED {text}: highest mean deviation {_find_best_score(run, fault)}")
        else:
            allowed_delay = next(each[2] for each in RATE_BANDS if fault.rate >= each[0])
            evidence = describe_evidence(fault.first_step, fault.last_step + GRACE_STEP_COUNT)
            result = "CAUGHT" if delay <= allowed_delay else "LATE"
            lines.append(f"{result} {text}, after {delay} steps: {evidence}")
    return lines


def summarize_outcomes(outcomes_by_bank: Iterable[Outcomes]) -> dict:
    """Pool the outcomes of banks."""
    pooled = defaultdict(list)
    for outcomes in outcomes_by_bank:
        for name, values in outcomes.items():
            pooled[name] += values
    bank_days = len(pooled["healthy_rounds_flagged"]) / SLOTS_PER_DAY
    false_count = len(pooled["false_alarm_steps"])
    if faulty_row_count := sum(pooled.pop("faulty_rows", [])):
        pooled["faulty_rows_trusted"] = [sum(pooled["faulty_rows_trusted"]) / faulty_row_count]
    return {
        "healthy_bank_days": round(bank_days),
        "false_alarms": false_count,
        "silent_feed_alarms": sum(pooled.pop("silent_feed_alarms", [])),
        "false_alarms_per_400_bank_days": round(400 * false_count / (bank_days or 1), 2),
        "incidents": len(pooled["caught"]),
        "stopped_feeds": len(pooled["caught_stopped_feeds"]),
        **{
            name: round(float(np.mean(values)), 4)
            for name, values in sorted(pooled.items())
            if values
        },
    }


def list_scored_faults(run: BankRun) -> list[TrueIncident]:
    """Return the faults of `run` that changed enough rows to count."""
    return [each for each in run.true_incidents if each.changed_row_count >= MIN_CHANGED_ROW_COUNT]


def _find_delay(run: BankRun, fault: TrueIncident) -> int | None:
    """Return the steps from the first changed row of `fault` to its first flag, if it has one."""
    flags = run.flags[fault.first_step : fault.last_step + 1 + GRACE_STEP_COUNT]
    return flags.index(True) if any(flags) else None


def _list_incidents(run: BankRun, first_step: int, last_step: int) -> list[Incident]:
    """Return the incidents that were open at some step from `first_step` to `last_step`."""
    return [
        each
        for each in run.incidents.values()
        if each.opened_version <= last_step and (each.is_open or each.closed_version > first_step)
    ]


def _find_best_score(run: BankRun, fault: TrueIncident) -> str:
    """Return the statistic with the highest mean deviation during `fault`, and that mean."""
    deviations = defaultdict(dict)
    for contribution in run.contributions[fault.first_step : fault.last_step + 1]:
        for evidence in contribution.evidence.values():
            for interval in evidence.intervals:
                for name, score in interval.scores.items():
                    deviations[name][interval.token] = score.deviation
    means = [(np.mean([*each.values()]), name) for name, each in deviations.items()]
    return "{:.1f} of {}".format(*max(means)) if means else "of none"
