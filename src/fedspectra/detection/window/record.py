"""What the detector remembers of one bank's windows."""

from typing import Literal

from msgspec.structs import replace

from fedspectra.protocol.base import Message
from fedspectra.protocol.evidence import APPEND_SOURCE
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.signature import (
    COMPARISON_NAMES,
    FaultKind,
    Signature,
    find_schema_offsets,
    shift_signature,
)

HISTORY_LENGTH = 5
VOLUME = "relative_volume"

Delivery = Literal["unknown", "exports", "stream", "append"]
"""How a bank delivers its rows: as full windows, or as appends with or without time slots.
A first window, or one that corrects appends, can begin any of them."""


class WindowRecord(Message, frozen=True, kw_only=True, omit_defaults=True):
    """One bank's latest window, its healthy earlier ones, and its alarm."""

    latest: Signature = {}
    snapshot_id: str = ""
    history: tuple[Signature, ...] = ()
    """The last healthy full windows, less the consortium's shift at the time."""
    delivery: Delivery = "unknown"
    arrival: int = 0
    previous_arrival: int = 0
    """The versions that first counted `latest` and the window before it."""
    kind: FaultKind | None = None
    """The fault that `latest` has raised an alarm for."""
    previous_kind: FaultKind | None = None
    """The same for the window before it."""
    corrected_kind: FaultKind | None = None
    """The fault that any test had found in the rows before `latest`, which may have fixed it."""
    first_snapshot: int = 0
    """The snapshot of the first of the consecutive alarmed windows, or else that of `latest`."""
    is_accepted: bool = False
    """An operator has accepted the bank's difference from the others."""
    is_superseded: bool = False
    """The window has rows of a fault that time slots have shown, and whose end they decide."""
    is_outdated: bool = False
    """Release 0.1, which misreads some files, has reported `latest`."""

    @property
    def is_appending(self) -> bool:
        """Whether the bank appends rows, so that its window is not compared with its history."""
        return self.delivery in ("stream", "append")


def has_new_window(record: WindowRecord, contribution: Contribution) -> bool:
    """Return whether `contribution` describes a window that `record` does not have yet."""
    return "accounts" in contribution.scores and contribution.snapshot_id != record.snapshot_id


def adopt_feature_schema(record: WindowRecord, scores: Signature) -> WindowRecord:
    """Return `record` as if its windows had had the features of the window with `scores`."""
    if "accounts" not in scores or not (offsets := find_schema_offsets(record.latest, scores)):
        return record
    history = tuple(shift_signature(each, offsets) for each in record.history)
    return replace(record, latest=shift_signature(record.latest, offsets), history=history)


def replace_latest_scores(record: WindowRecord, contribution: Contribution) -> WindowRecord:
    """Return `record` with the scores and the snapshot id of `contribution`.

    Scores with another `volume_origin` are from a standby, or from a client that has lost its
    state. They show no change of the volume, and may lack the previous window for a comparison.
    """
    scores, latest, history = contribution.scores, record.latest, record.history
    origins = {each.get("volume_origin") for each in (scores, latest) if VOLUME in each}
    if len(origins) > 1:
        offset = scores[VOLUME] - latest[VOLUME]
        history = tuple(
            each | {VOLUME: each[VOLUME] + offset} if VOLUME in each else each for each in history
        )
    is_continued = len(origins) > 1 or contribution.snapshot_id == record.snapshot_id
    if is_continued and scores.keys().isdisjoint(COMPARISON_NAMES):
        scores = scores | {name: latest[name] for name in COMPARISON_NAMES if name in latest}
    return replace(record, latest=scores, snapshot_id=contribution.snapshot_id, history=history)


def add_window(record: WindowRecord, contribution: Contribution, version: int) -> WindowRecord:
    """Return `record` with the window of `contribution`, first counted in `version`."""
    scores, history = contribution.scores, record.history
    if record.is_outdated and not record.previous_kind:
        # The upgraded bank has read its files again, possibly with other values. During an alarm,
        # the history is the only record of the healthy windows.
        history = ()
    delivery: Delivery = "exports"
    if VOLUME not in scores:
        delivery, history = "append" if APPEND_SOURCE in contribution.evidence else "stream", ()
    elif "identical_rows" in scores and (record.is_appending or not record.latest):
        delivery = "unknown"  # Its rows have timestamps, so a stream can follow.
    return replace(
        replace_latest_scores(replace(record, history=history), contribution),
        delivery=delivery,
        is_outdated=False,
        arrival=version,
        previous_arrival=record.arrival,
        first_snapshot=record.first_snapshot if record.previous_kind else contribution.snapshot,
    )
