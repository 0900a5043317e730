"""Keeps the evidence that is computed beside the rounds until a version has counted it."""

import threading
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import msgspec

from fedspectra.detection.acceptance import find_accepted_version
from fedspectra.graph.transfers import TransferPart, find_appended_start
from fedspectra.protocol.evidence import MAX_INTERVAL_COUNT, Cursor, Evidence, Interval
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.update import Update


class Basis(NamedTuple):
    """The inputs of a comparison. Its evidence is valid for as long as they are."""

    parts: tuple[TransferPart, ...]
    entry: Contributor | None
    """The bank's latest decision, with its cursors after the queued intervals."""
    generation: int


@dataclass
class _Item:
    interval: Interval
    basis: Basis
    is_sent: bool = False


@dataclass
class _SourceQueue:
    cursor: Cursor | None
    """The counted end of the source, which `items` follow."""
    items: list[_Item] = field(default_factory=list)


class EvidenceQueue:
    """The uncounted intervals of some sources. Each update carries all of them.

    An interval leaves the queue once a cursor has passed it, or once it is outdated: its rows were
    corrected, an operator has accepted a baseline, or the bank's other client has reported.
    The methods are thread-safe.

    Example:
        queue.observe_entry(entry)
        basis = queue.create_basis(graph.transfer_parts)
        queue.add_evidence(compare_rows(graph, basis.entry), basis)
        update = queue.attach_evidence(update, trained_graph.transfer_parts)
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entry: Contributor | None = None
        self._queues: dict[str, _SourceQueue] = {}
        self._parts: tuple[TransferPart, ...] = ()
        self._rewrite_count = 0
        """The snapshot of the previous update, and how many in a row had replaced rows by then."""
        self._generation = 0
        """Increases when all evidence is outdated, also that of a running comparison."""

    @property
    def has_unsent_evidence(self) -> bool:
        with self._lock:
            return any(not item.is_sent for each in self._queues.values() for item in each.items)

    def observe_entry(self, entry: Contributor | None) -> None:
        """Remove what `entry`, the bank's latest decision, has counted or outdated."""
        with self._lock:
            is_outdated = _find_acceptance(entry) != _find_acceptance(self._entry)
            self._entry = entry
            for source, queue in self._queues.items():
                cursor = self._get_counted_cursor(source)
                counts = [
                    count
                    for count, item in enumerate(queue.items, 1)
                    if cursor and item.is_sent and item.interval.token == cursor.token
                ]
                is_outdated |= not counts and cursor != queue.cursor
                queue.cursor, queue.items = cursor, queue.items[max(counts, default=0) :]
            if is_outdated:
                self._queues, self._generation = {}, self._generation + 1

    def create_basis(self, parts: tuple[TransferPart, ...]) -> Basis:
        """Return the basis of a comparison that starts now, of the snapshot with `parts`."""
        with self._lock:
            cursors = {
                source: Cursor(each.items[-1].interval.token, each.items[-1].interval.end_time)
                for source, each in self._queues.items()
                if each.items
            }
            if (entry := self._entry) and cursors:
                entry = msgspec.structs.replace(entry, cursors=entry.cursors | cursors)
            return Basis(parts, entry, self._generation)

    def add_evidence(self, evidence: Mapping[str, Evidence], basis: Basis) -> None:
        """Queue the `evidence` by source of the comparison with `basis`."""
        with self._lock:
            if basis.generation != self._generation:
                return
            for source, each in evidence.items():
                cursor = self._get_counted_cursor(source)
                items = self._queues.setdefault(source, _SourceQueue(cursor)).items
                for interval in each.intervals:
                    # Before its first decision, a bank has no entry that could carry the cursors.
                    if not items or items[-1].interval.token != interval.token:
                        items.append(_Item(interval, basis))
                del items[:-MAX_INTERVAL_COUNT]

    def attach_evidence(self, update: Update, parts: tuple[TransferPart, ...]) -> Update:
        """Return `update`, whose snapshot has `parts`, with the queued evidence."""
        evidence = dict(update.report.evidence)
        with self._lock:
            if self._parts and parts != self._parts:
                self._rewrite_count = (
                    0 if _has_rows(parts, self._parts) else self._rewrite_count + 1
                )
            # A bank that replaces a part with each export corrects nothing by that.
            self._parts, is_routine = parts, self._rewrite_count > 1
            for source, queue in self._queues.items():
                queue.items = [
                    i for i in queue.items if is_routine or _has_rows(parts, i.basis.parts)
                ]
                for item in queue.items:
                    item.is_sent = True
                if queue.items:
                    evidence[source] = Evidence(
                        previous_token=queue.cursor.token if queue.cursor else None,
                        intervals=tuple(item.interval for item in queue.items),
                    )
        return replace(update, report=msgspec.structs.replace(update.report, evidence=evidence))

    def _get_counted_cursor(self, source: str) -> Cursor | None:
        return self._entry.cursors.get(source) if self._entry else None


def _has_rows(parts: tuple[TransferPart, ...], earlier: tuple[TransferPart, ...]) -> bool:
    """Return whether only appends and expiries lead from `earlier` to `parts`."""
    return earlier == parts or find_appended_start(earlier, parts) is not None


def _find_acceptance(entry: Contributor | None) -> int:
    return find_accepted_version(entry.incidents if entry else ())
