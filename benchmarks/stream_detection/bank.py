"""One bank's side of the detector, on a feed that is held in memory."""

import json
from dataclasses import replace
from pathlib import Path

import msgspec
import polars as pl

import fedspectra.signature
from benchmarks.stream_detection.feeds import Feed
from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY, STREAM_SOURCE, FeedStatus
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.totals import ControlTotals
from fedspectra.protocol.wire import RELEASE
from fedspectra.signature.compute import compute_signature, create_volume_origin
from fedspectra.signature.feed.schedule import FeedObservation
from fedspectra.signature.source_totals.checker import SourceTotalsChecker
from fedspectra.signature.stream.store import StreamStore
from fedspectra.signature.totals import build_timeline, count_totals
from fedspectra.system.files import write_atomically

SIGNATURE_PERIOD = SLOTS_PER_DAY // 2
"""Steps between two signatures: about a client's period for a window of 28 days."""


class _Snapshot(Graph):
    """The first `parts` of a graph that has all rows, which is far cheaper than an append."""

    def __init__(
        self, graph: Graph, step: int, parts: tuple[TransferPart, ...], account_count: int
    ) -> None:
        vars(self).update(vars(graph), time_kind=graph.time_kind, transfer_parts=parts)
        self.snapshot, self.snapshot_id = step + 1, f"{step + 1:08x}"
        self.row_count = self.snapshot_row_count = self.transfer_count = parts[-1].stop
        self.new_row_start, self.account_count = parts[-1].start, account_count

    def count_shared_rows(self, earlier: Graph) -> int:
        return earlier.row_count if earlier.snapshot < self.snapshot else 0


class _VolatileStreamStore(StreamStore):
    """A store that writes no files, and fits its baseline before it returns."""

    scans_in_background = False

    def __init__(self) -> None:
        super().__init__(Path(__file__).with_name("absent-directory"))

    def _write_log(self, snapshot: Graph) -> None:
        pass


class ReplayedBank:
    """Computes what a client submits after each step of `feed`, without training.

    Args:
        members: The bank codes of each member. Empty if this bank sends no control totals.
    """

    def __init__(self, feed: Feed, members: dict[str, tuple[str, ...]]) -> None:
        rows = feed.transfers.drop("step")
        self._graph = build_graph(feed.account_ids.to_frame("account_id"), rows)
        self._signatures, self._stops = _load_signatures(feed), feed.list_part_stops()
        self.feed = replace(feed, account_ids=pl.Series(), transfers=pl.DataFrame(), accounts=None)
        self._members, self._store = members, _VolatileStreamStore()
        self._parts, self._timeline = (), None
        self._totals_request = self._totals = self._report = None
        self._checker = SourceTotalsChecker(feed.schedule.allowed_lateness)
        self._signature_fields = {"scores": {}, "snapshot_id": ""}

    def run_step(
        self, step: int, entry: Contributor | None
    ) -> tuple[Contribution, ControlTotals | None]:
        """Ingest the part of `step`, and return the update. `entry` is that of the last round."""
        start = self._stops[step - 1] if step else 0
        parts = (*self._parts, TransferPart(str(step), str(step), start, self._stops[step]))
        # After the first append, an empty part changes nothing, and most of a small bank's are.
        if is_ingested := step <= 1 or self._stops[step] > start:
            self._parts = parts
        counts = self.feed.account_counts
        account_count = counts[step] if counts else self._graph.account_count
        self.snapshot = snapshot = _Snapshot(self._graph, step, parts, account_count)
        incidents, cursors = (entry.incidents, entry.cursors) if entry else (None, {})
        cursor = cursors.get(STREAM_SOURCE)
        time = round(self.feed.start_time) + SLOT_SECONDS * step
        observation = FeedObservation(time, time if step else None, None, self.feed.schedule)
        if is_ingested or self._store.has_settled_export(time):
            self._report = self._store.record_snapshot(snapshot, incidents, cursor, observation)
        report = self._report
        if scores := self._signatures.get(str(step)):
            self._signature_fields = {"scores": scores, "snapshot_id": str(step)}
        contribution = Contribution(
            client_id=self.feed.bank_id,
            update_id="",
            update_digest="",
            base_version=step,
            graph_version="",
            account_count=self._graph.account_count,
            snapshot=step + 1,
            repaired_scores=None,
            update_norm=1.0,
            validation=ValidationMetrics(auprc=None, loss=None),
            release=RELEASE,
            evidence={STREAM_SOURCE: report.select_evidence(cursor)} if report.intervals else {},
            feed=report.feed and msgspec.structs.replace(report.feed, observed_at=time),
            **self._signature_fields,
        )
        if (totals := self.feed.source_totals) is not None:
            totals = totals.head(totals["period_end"].search_sorted(time - SLOT_SECONDS, "right"))
            contribution.evidence.update(
                self._checker.create_evidence(snapshot, totals, time, entry)
            )
        return contribution, self._count_totals(
            snapshot, report.feed, entry
        ) if self._members else None

    def _count_totals(
        self, snapshot: Graph, feed: FeedStatus | None, entry: Contributor | None
    ) -> ControlTotals | None:
        needs_history = entry is None or entry.needs_history
        needs_days = needs_history or entry.needs_days
        # Most steps of a small bank have no rows, and so the same totals.
        request = snapshot.row_count, snapshot.new_row_start > 0, needs_history, needs_days
        if request != self._totals_request:
            self._timeline = timeline = build_timeline(snapshot, self._timeline, feed)
            self._totals_request, self._totals = (
                request,
                timeline
                and count_totals(
                    snapshot,
                    timeline,
                    self.feed.bank_id,
                    self._members,
                    with_days=needs_days or timeline.late_share is None,
                    with_half_hours=needs_history,
                ),
            )
        return self._totals


def _load_signatures(feed: Feed) -> dict[str, dict[str, float]]:
    """Return `_compute_signatures`, from the feed's cache while their source code is unchanged."""
    if feed.cache_directory is None:
        return _compute_signatures(feed)
    sources = sorted(Path(fedspectra.signature.__file__).parent.glob("*.py"))
    digest = compute_digest(b"".join(map(Path.read_bytes, sources)))
    path = feed.cache_directory / f"signatures-{digest[:12]}" / f"{feed.bank_id}.json"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        write_atomically(path, json.dumps(_compute_signatures(feed)).encode())
    return json.loads(path.read_text())


def _compute_signatures(feed: Feed) -> dict[str, dict[str, float]]:
    """Return the signature of the window at every `SIGNATURE_PERIOD`-th step, by step.

    A feed does not say which accounts a growing bank still lacks, so its signatures begin once it
    has all of them.
    """
    accounts = feed.account_ids.to_frame("account_id") if feed.accounts is None else feed.accounts
    signatures = {}
    for step, stop in list(enumerate(feed.list_part_stops()))[::SIGNATURE_PERIOD]:
        if not feed.account_counts or feed.account_counts[step] == len(accounts):
            graph = build_graph(accounts, feed.transfers.head(stop).drop("step"))
            origin = None if step else create_volume_origin(graph)
            signatures[str(step)] = compute_signature(graph, volume_origin=origin)
    return signatures
