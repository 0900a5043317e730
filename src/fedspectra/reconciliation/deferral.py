"""Defers the alarms that late rows could still refute.

Late files have the counts of a drop until they arrive. So the window of such an alarm is scored
again in each round, and is published once its rows cannot be late. No later window is published
before it, because the cursor would pass it.
"""

from collections import deque
from collections.abc import Mapping

from fedspectra.detection.reconciliation.statistics import DRIFT, DROP_NAMES
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.reconciliation.window_scorer import ScoredWindow, WindowScorer
from fedspectra.reconciliation.windows import SlotScore
from fedspectra.signature.feed.schedule import DEFAULT_ALLOWED_LATENESS


class AlarmQueue:
    """The ends of the deferred windows of a bank that is not flagged, oldest first."""

    def __init__(self) -> None:
        self.ends: deque[int] = deque()

    def select_windows(
        self, scorer: WindowScorer, start: int, end: int, window: ScoredWindow
    ) -> list[tuple[int, dict[str, SlotScore]]]:
        """Return the end and the scores of the window to publish after the cursor `start`, if any.

        `window` is the latest one, and ends at `end`.
        """
        open_slot, names = scorer.publication.counts.open_slot, _list_alarms(window.scores)
        if names and (open_slot is None or not names.issubset(DROP_NAMES)):
            return [(end, window.scores)]
        if (names or window.surge_slots) and end not in self.ends:
            self.ends.append(end)
        while self.ends:
            if start < (first_end := self.ends[0]) <= end:
                scores = scorer.score_window(first_end, window.surge_slots).scores
                if names := _list_alarms(scores):
                    is_final = first_end <= _find_final_end(names, end, open_slot)
                    return [(first_end, scores)] if is_final else []
            self.ends.popleft()
        return [(end, window.scores)]


def _find_final_end(names: set[str], end: int, open_slot: int | None) -> int:
    """Return the end of the slots in which late rows cannot refute the alarms `names`.

    The late rows of an excess are the references', whose `allowed_lateness` is unknown.
    """
    default_end = end - DEFAULT_ALLOWED_LATENESS // SLOT_SECONDS
    if open_slot is None:
        return default_end
    return open_slot if names.issubset(DROP_NAMES) else min(open_slot, default_end)


def _list_alarms(scores: Mapping[str, SlotScore]) -> set[str]:
    return {name for name, each in scores.items() if each.deviation > DRIFT}
