"""Judges the bank's days, and remembers which of their differences are normal or accepted."""

from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import FloatArray
from fedspectra.protocol.evidence import DAY_SECONDS, SLOTS_PER_DAY
from fedspectra.reconciliation.daily_faults import (
    MIN_CHANGE_DAYS,
    DailyFault,
    DailyNorm,
    DailySums,
    find_fault,
)
from fedspectra.reconciliation.days import DailyComparison
from fedspectra.reconciliation.incidents import NEVER, IncidentSummary
from fedspectra.reconciliation.links import Mirror

NORMAL_LEARNING_RATE = 0.1
UNKNOWN_OFFSET_DAYS = 0.1
ACCEPTANCE_DAY_COUNT = 2


class DailyMemory(msgspec.Struct, frozen=True, kw_only=True):
    """All that reconciliation stores. The effects are by direction."""

    normal_effects: tuple[float, float] | None = None
    learned_day: int = NEVER
    accepted_effects: tuple[float, float] = (0.0, 0.0)
    accepted_version: int | None = None
    accepted_day: int = NEVER
    """The first day that was not complete at the acceptance."""
    late_shares: tuple[float, float] = (0.0, 0.0)
    """Those of `LateRowFilter`."""


def judge_days(
    comparison: DailyComparison,
    mirrors: Mapping[str, Mirror],
    incidents: IncidentSummary,
    memory: DailyMemory,
) -> tuple[DailyFault, DailyNorm, DailyMemory]:
    """Return the fault in the `sums` of `comparison`, its norm, and `memory` after those days."""
    daily, limits = comparison.sums, comparison.limits
    assert daily is not None and limits is not None
    offsets = [abs(each.offset) for each in mirrors.values() if each.offset is not None]
    offset_days = float(np.median(offsets)) / SLOTS_PER_DAY if offsets else UNKNOWN_OFFSET_DAYS

    def create_norm() -> DailyNorm:
        normal = memory.normal_effects and np.array(memory.normal_effects, np.float32)
        accepted = np.array(memory.accepted_effects, np.float32)
        return DailyNorm(limits, offset_days, accepted, normal if memory.normal_effects else None)

    last_day, accepted = int(daily.days[0]), incidents.accepted
    if accepted and accepted.closed_version != memory.accepted_version:
        fault = find_fault(daily, create_norm())
        effects = np.add(memory.accepted_effects, fault.effects * (fault.level >= 1))
        accepted_day = last_day + 1
        if accepted.ended_at and accepted.ended_at // DAY_SECONDS < last_day - ACCEPTANCE_DAY_COUNT:
            # The memory of that acceptance is lost, and a later fault must not join it.
            accepted_day = accepted.ended_at // DAY_SECONDS
            effects = compute_latest_effects(daily).clip(-1.5 * accepted.rate, 1.5 * accepted.rate)
        memory = DailyMemory(
            accepted_effects=_limit_growth(effects, memory, incidents),
            accepted_version=accepted.closed_version,
            accepted_day=accepted_day,
            learned_day=last_day,
            late_shares=memory.late_shares,
        )
    if 0 <= last_day - memory.accepted_day < ACCEPTANCE_DAY_COUNT:
        # Only now is there a whole day of the change that an operator accepted.
        effects = compute_latest_effects(daily)
        memory = replace(memory, accepted_effects=_limit_growth(effects, memory, incidents))
    fault = find_fault(daily, norm := create_norm())
    is_healthy = fault.level < 1 and not incidents.is_flagged
    if is_healthy and len(daily.days) >= MIN_CHANGE_DAYS and last_day != memory.learned_day:
        effects = daily.compute_effects(len(daily.days))
        if norm.normal_effects is not None:
            effects += (1 - NORMAL_LEARNING_RATE) * (norm.normal_effects - effects)
        memory = replace(memory, normal_effects=tuple(effects.tolist()), learned_day=last_day)
    return fault, norm, memory


def compute_latest_effects(daily: DailySums) -> FloatArray:
    """Return the effects of the latest day, without those that all banks have."""
    return np.asarray(daily.compute_effects(1) - daily.common_effects[0])


def _limit_growth(
    effects: FloatArray, memory: DailyMemory, incidents: IncidentSummary
) -> tuple[float, float]:
    """Return `effects`, which exceed the accepted ones only by the last acceptance's signs."""
    previous, (is_missing, is_extra) = np.array(memory.accepted_effects), incidents.accepted_signs
    low, high = -np.inf if is_missing else previous.clip(max=0), np.inf if is_extra else previous
    return tuple(effects.clip(low, np.maximum(high, 0)).tolist())
