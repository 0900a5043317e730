"""Recall, delay and false incidents of replayed banks."""

from collections import defaultdict

import numpy as np

from benchmarks.stream_detection.replay import BankRun
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY

MIN_CHANGED_ROW_COUNT = 100
GRACE_STEP_COUNT = 12
"""A fault is caught if it is flagged while it lasts, or within this many steps after it."""
RATE_BANDS = ((0.15, "large", 3), (0.035, "medium", 12), (0.0, "small", 288))
"""The lowest rate, the name, and the delay in steps that is in time."""


def find_healthy_steps(run: BankRun) -> np.ndarray:
    """Return whether each step is outside every fault and the grace period after it."""
    is_healthy = np.ones(run.feed.step_count + 1, bool)
    for incident in run.feed.incidents:
        is_healthy[incident.first_step : incident.last_step + 1 + GRACE_STEP_COUNT] = False
    return is_healthy


def find_false_alarms(run: BankRun, flags: np.ndarray) -> np.ndarray:
    """Return the healthy steps at which a flag begins. Flags under an hour apart are one alarm."""
    steps = np.flatnonzero(flags)
    starts = steps[np.diff(steps, prepend=-2 * GRACE_STEP_COUNT) > GRACE_STEP_COUNT]
    return starts[find_healthy_steps(run)[starts]]


def collect_outcomes(run: BankRun, flags: np.ndarray) -> dict[str, list]:
    """Return, by measure, the values whose mean is reported."""
    outcomes = defaultdict(list)
    is_healthy = find_healthy_steps(run)
    outcomes["healthy_rounds_flagged"] += flags[is_healthy].tolist()
    for start in find_false_alarms(run, flags):
        outcomes["false_incident_steps"].append(np.argmin([*flags[start:], False]))
    for fault in run.feed.incidents:
        if fault.changed_row_count < MIN_CHANGED_ROW_COUNT:
            continue
        first, last = fault.first_step, fault.last_step
        delays = np.flatnonzero(flags[first : last + 1 + GRACE_STEP_COUNT])
        _, band, allowed_delay = next(each for each in RATE_BANDS if fault.rate >= each[0])
        for name in ("caught", f"caught_{band}", f"caught/{fault.name}"):
            outcomes[name].append(len(delays) > 0)
        outcomes["caught_in_time"].append(len(delays) > 0 and delays[0] <= allowed_delay)
        outcomes["faulty_rounds_flagged"] += flags[first : last + 1].tolist()
        if len(delays) and last - first >= SLOTS_PER_DAY // 2:
            outcomes["lasting_rounds_flagged"] += flags[first + delays[0] : last + 1].tolist()
        deadline = last + 1 + max(allowed_delay, GRACE_STEP_COUNT)
        is_followed = any(last < other.first_step <= deadline for other in run.feed.incidents)
        if flags[last] and deadline < len(flags) and not is_followed:
            outcomes["closed_in_time"].append(not flags[deadline])
    return outcomes


def collect_diagnoses(run: BankRun) -> dict[str, list]:
    """Return the measures that need the detector's trust and incidents, not only flags."""
    outcomes = defaultdict(list)
    first_faulty_step = min((fault.first_step for fault in run.feed.incidents), default=None)
    trusts = np.array(run.trusts[:first_faulty_step])
    outcomes["healthy_rounds_distrusted"] += (trusts < 0.5).tolist()
    for fault in run.feed.incidents:
        steps = range(fault.first_step, fault.last_step + 1 + GRACE_STEP_COUNT)
        matches = [each for each in run.incidents.values() if each.opened_version in steps]
        if not matches or fault.changed_row_count < MIN_CHANGED_ROW_COUNT:
            continue
        outcomes["right_kind"].append(matches[0].kind in fault.kinds)
        outcomes["single_incident"].append(len(matches) == 1)
        has_times = run.contributions[-1].feed.latest_time is not None
        if fault.rate >= 0.2 and fault.first_step and has_times:
            onset = run.feed.start_time + (fault.first_step - 1) * SLOT_SECONDS
            outcomes["onset_within_15_minutes"].append(abs(matches[0].started_at - onset) <= 900)
    return outcomes


def summarize_outcomes(outcomes_by_bank: list[dict[str, list]]) -> dict:
    """Pool the outcomes of banks."""
    pooled = defaultdict(list)
    for outcomes in outcomes_by_bank:
        for name, values in outcomes.items():
            pooled[name] += values
    bank_days = len(pooled["healthy_rounds_flagged"]) / SLOTS_PER_DAY
    false_count = len(pooled["false_incident_steps"])
    return {
        "healthy_bank_days": round(bank_days),
        "false_incidents": false_count,
        "false_incidents_per_400_bank_days": round(400 * false_count / bank_days, 2),
        "incidents": len(pooled["caught"]),
        **{
            name: round(float(np.mean(values)), 4)
            for name, values in sorted(pooled.items())
            if values
        },
    }
