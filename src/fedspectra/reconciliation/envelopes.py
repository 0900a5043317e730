"""The plaintext of the counts that one bank sends to one counterparty."""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedspectra.reconciliation.series import DAY_COUNT, SLOT_COUNT

HEALTHY, SUSPECTED, FLAGGED = range(3)
MAX_PERIOD = 12

_End = Annotated[int, Meta(ge=0, lt=1 << 30)]
_Percent = Annotated[int, Meta(ge=0, le=100)]
_Sequence = Annotated[int, Meta(ge=0, lt=1 << 32)]
_Value = Annotated[int, Meta(gt=-(1 << 31), lt=1 << 31)]


class SlotChanges(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sender's slots before `end` that differ from those of its previous update."""

    end: _End
    has_channel: bool
    late_percent: _Percent
    elapsed_percent: Annotated[int, Meta(ge=10, le=100)]
    """With `late_percent`: the two shares of `Counts`."""
    changes: Annotated[list[_Value], Meta(max_length=6 * SLOT_COUNT)]


class DayChanges(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The same for its days."""

    end: _End
    size_level: Annotated[int, Meta(ge=0, le=10)]
    """The binary logarithm of its compared rows per day and direction, up to 1,024 rows."""
    changes: Annotated[list[_Value], Meta(max_length=7 * DAY_COUNT)]


class CountUpdate(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """What has changed since the update with the previous `sequence`."""

    sequence: _Sequence
    is_history: bool
    """It depends on no earlier update, and its `sequence` is random."""
    state: Annotated[int, Meta(ge=HEALTHY, le=FLAGGED)]
    slots: SlotChanges | None = None
    """None if the sender has no slots."""
    days: DayChanges | None = None
    """None if they are unchanged."""


class CountEnvelope(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """One message of a `Link`."""

    period: Annotated[int, Meta(ge=0, le=MAX_PERIOD)]
    """The sender asks for an update every so many slots, and for none with 0."""
    update: CountUpdate | None = None
    last_sequence: _Sequence | None = None
    """Set if the sender may lack an update: the last `sequence` that it has applied, or 0."""
