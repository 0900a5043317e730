"""Scores the bank's latest slots against a baseline that it refits from its references' history."""

from collections.abc import Iterator, Mapping

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.reconciliation.clocks import follow_jumps
from fedspectra.reconciliation.comparison import (
    Comparison,
    ScaledPairs,
    compare_pairs,
    compute_total_effects,
    scale_pairs,
)
from fedspectra.reconciliation.daily_faults import DailyFault
from fedspectra.reconciliation.days import DailyComparison
from fedspectra.reconciliation.deferral import AlarmQueue
from fedspectra.reconciliation.disagreements import iter_hourly_disagreements
from fedspectra.reconciliation.incidents import IncidentSummary
from fedspectra.reconciliation.lateness import (
    MAX_UNFILTERED_SHARE,
    LateRowFilter,
)
from fedspectra.reconciliation.links import Mirror, Publication
from fedspectra.reconciliation.marks import mark_effects
from fedspectra.reconciliation.pairs import Pairs, collect_pairs
from fedspectra.reconciliation.series import HOUR_SLOTS, IRREGULAR, SLOT_COUNT, Series
from fedspectra.reconciliation.slot_fit import SlotFit, fit_slots
from fedspectra.reconciliation.surges import find_surges
from fedspectra.reconciliation.window_scorer import ScoredWindow, WindowScorer
from fedspectra.reconciliation.windows import SlotScore

REFIT_SLOT_COUNT = 3 * HOUR_SLOTS
MAX_CHANGED_SHARE = 0.15
"""Fewer references with a new history wait for the next regular fit."""
REVISED_SLOT_COUNT = 3
MAX_SKIPPED_SLOT_COUNT = 15
"""A flagged bank scores a longer gap after its cursor too, where its fault may have ended."""


class SlotScorer:
    """Keeps the baseline between rounds. A new one fits the same baseline again."""

    def __init__(self) -> None:
        self._fit: SlotFit | None = None
        self._inputs: object = None
        self._histories: set[tuple[Mirror, int]] = set()
        self._fitted_end = 0
        self._scored: tuple[int, ScoredWindow] | None = None
        self._window_scorer: WindowScorer | None = None
        self._alarms = AlarmQueue()
        self.marks: Series | None = None
        """The `MARKS` that the bank's effects give. The object is replaced only if they change."""

    def score_slots(
        self,
        publication: Publication,
        mirrors: Mapping[str, Mirror],
        incidents: IncidentSummary,
        days: DailyComparison,
        fault: DailyFault | None,
        late_rows: LateRowFilter,
    ) -> tuple[int, dict[str, SlotScore]] | None:
        """Return the end of the slots that most references have too, and their statistics.

        Return None without a baseline. `fault` is the result of `days`, if its level is 1 or more.
        """
        counts, slots = publication.counts, publication.counts.slots
        if slots is None:
            return None
        mirrors = {name: each for name, each in mirrors.items() if each.slots.end}
        histories = {(each, each.history_serial) for each in mirrors.values()}
        inputs = (
            counts.recount_serial,
            counts.is_filtered,
            incidents.faulty_slots,
            incidents.accepted,
            fault and fault.first_day,
        )
        if (
            inputs != self._inputs
            or len(histories - self._histories) > MAX_CHANGED_SHARE * len(histories)
            or abs(slots.end - self._fitted_end) >= REFIT_SLOT_COUNT
            or (self._fit is None and histories != self._histories)
        ):
            self._histories = histories
            self._fit = fit_slots(
                publication,
                mirrors,
                incidents,
                days.sums,
                fault,
                self._fit,
                late_rows.observed_slot_count,
            )
            self._inputs, self._fitted_end, self._scored = inputs, slots.end, None
        if (fit := self._fit) is None or counts.late_share is None:
            return None
        mirrors, model = fit.mirrors, fit.baseline.model
        end = _find_comparable_end(slots.end, mirrors, model.mean_sizes)
        if self._scored and self._scored[0] == end:
            return end, self._scored[1].scores
        is_in_doubt = follow_jumps(publication, mirrors, model.factors)
        if (end := _find_comparable_end(slots.end, mirrors, model.mean_sizes)) is None:
            return None
        late_shares = late_rows.late_shares * (not fit.is_filtered)
        is_late = late_shares > MAX_UNFILTERED_SHARE
        if self.marks is None:
            pairs = collect_pairs(publication, mirrors, fit.is_instant, slots.end - SLOT_COUNT, end)
            scaled = scale_pairs(pairs, model)
            pairs = find_surges(pairs, scaled)[0]
            self._mark_slots(pairs, scaled, compare_pairs(pairs, scaled, model), is_late, end)
        late_shares = np.maximum(late_shares, (0, fit.late_credit_share * (not fit.is_filtered)))
        self._window_scorer = WindowScorer(
            publication, fit, incidents, days, late_shares, is_in_doubt
        )
        window = self._window_scorer.score_window(end)
        self._mark_slots(window.pairs, window.scaled, window.result, is_late, end)
        self._scored = end, window
        return end, window.scores

    def select_windows(
        self, publication: Publication, start: int, is_flagged: bool
    ) -> list[tuple[int, dict[str, SlotScore]]]:
        """Return the end and the scores of each window to publish after the cursor `start`, up to
        the last result of `score_slots`."""
        assert self._scored and self._window_scorer
        (end, window), scorer = self._scored, self._window_scorer._replace(publication=publication)
        if not is_flagged:
            return self._alarms.select_windows(scorer, start, end, window)
        has_gap = bool(self._alarms.ends) or end - start > MAX_SKIPPED_SLOT_COUNT
        self._alarms.ends.clear()
        return scorer.replay_windows(start, end) if has_gap else [(end, window.scores)]

    def iter_disagreements(
        self, publication: Publication, first_slot: int | None
    ) -> Iterator[Disagreement]:
        """Yield the pairs that differ in the hours since `first_slot`, or in the last one."""
        slots, fit = publication.counts.slots, self._fit
        if slots and fit and not fit.corrections.any():
            start = min(first_slot or slots.end, slots.end - HOUR_SLOTS)
            start = max(start, slots.end - 3 * SLOTS_PER_DAY)
            start -= start % HOUR_SLOTS
            pairs = collect_pairs(publication, fit.mirrors, fit.is_instant, start, slots.end)
            marks = publication.slot_marks[:, start - slots.end :]
            pairs.is_agreeing[:] &= (marks & IRREGULAR[:, None]) == 0
            scaled = scale_pairs(pairs, fit.baseline.model)
            yield from iter_hourly_disagreements([*fit.mirrors], pairs, scaled, start)

    def _mark_slots(
        self, pairs: Pairs, scaled: ScaledPairs, result: Comparison, is_late: BoolArray, end: int
    ) -> None:
        """Mark the slots of `result`, which end at `end`. Older marks stay, to save traffic."""
        assert self._fit is not None
        normal = self._fit.baseline.effects[:, None]
        marks = mark_effects(
            result.effects - normal,
            result.variances,
            compute_total_effects(pairs, scaled) - normal,
            is_late,
        )
        previous = self.marks or Series(0, marks)
        length = min(max(end - previous.end, 0) + REVISED_SLOT_COUNT, marks.shape[1])
        values = previous.select_periods(end - SLOT_COUNT, end, 0)
        if end != previous.end or (values[:, -length:] != marks[:, -length:]).any():
            values[:, -length:] = marks[:, -length:]
            self.marks = Series(end, values)


def _find_comparable_end(
    own_end: int, mirrors: Mapping[str, Mirror], sizes: FloatArray
) -> int | None:
    """Return the end of the slots that the bank and half of its live references have.

    The references count by the square root of their `sizes`. Return None if all are far behind.
    """
    ends = np.array([each.slots.end - (each.offset or 0) for each in mirrors.values()])
    ends = np.minimum(ends, own_end)
    if ends.max() < own_end - SLOTS_PER_DAY:
        return None
    weights = (np.sqrt(sizes.sum(axis=(1, 2))) + 1e-6) * (ends >= ends.max() - HOUR_SLOTS)
    order = np.argsort(-ends)
    return int(ends[order][np.searchsorted(weights[order].cumsum(), weights.sum() / 2)])
