"""Whether the rows that the bank's complete days lack are still arriving."""

from typing import NamedTuple

from fedspectra.reconciliation.counting import Counts
from fedspectra.reconciliation.daily_faults import CLOSING_LEVEL, DailyFault
from fedspectra.reconciliation.series import DAY_COUNT, HOUR_SLOTS

MIN_HOURLY_GROWTH = 0.002
"""Complete days that grow by this share of a day per hour have a backlog."""


class Backlog(NamedTuple):
    """What the latest deliveries have added to days that were complete."""

    growth: float = 0.0
    slot_count: float = 0.0
    """The added rows over those of a mean day, and the slots in which they arrived. Both decay
    within about an hour, and begin with the delivery that completes a day."""
    has_new_day: bool = False
    """The last delivery has completed a day, so that only the next one can add to it."""

    def explains_fault(self, fault: DailyFault) -> bool:
        """Return whether `fault` is a deficit that may be a backlog."""
        is_refilling = (
            self.has_new_day or HOUR_SLOTS * self.growth > MIN_HOURLY_GROWTH * self.slot_count
        )
        return is_refilling and fault.level > CLOSING_LEVEL and not fault.sign_index


def update_backlog(backlog: Backlog, previous: Counts | None, counts: Counts) -> Backlog:
    """Return `backlog` after the delivery that has turned `previous` into `counts`."""
    if previous is None or not 0 <= (shift := counts.days.end - previous.days.end) < DAY_COUNT:
        return Backlog()
    # The rows with a counterparty that `previous` lacks, as after a start, were there before.
    earlier, later = (
        each.days.values[: len(previous.names)].sum(axis=(0, 1), dtype=float)
        for each in (previous, counts)
    )
    growth = (later[: DAY_COUNT - shift] - earlier[shift:]).clip(0).sum()
    growth *= counts.days.is_known.sum() / (later.sum() + 1)
    if shift:
        return Backlog(growth, 1, counts.slots is not None)
    advance = counts.slots.end - previous.slots.end if counts.slots and previous.slots else 1
    advance = min(max(advance, 1), HOUR_SLOTS)
    decay = (1 - 1 / HOUR_SLOTS) ** advance
    return Backlog(decay * backlog.growth + growth, decay * backlog.slot_count + advance)
