"""What a bank derives from each ingested snapshot and keeps outside the graph store."""

from dataclasses import dataclass, field
from pathlib import Path

from fedspectra.client.examples import open_example_store, record_examples
from fedspectra.client.feature_monitor import ColumnFaults, FeatureMonitor
from fedspectra.client.feed import FeedObserver
from fedspectra.client.known_header import read_version_time
from fedspectra.client.loose_keys import LooseKeyResolver
from fedspectra.graph.version import Graph
from fedspectra.learning.examples import Examples, ExampleSettings
from fedspectra.learning.window import DAY_SECONDS
from fedspectra.protocol.evidence import STREAM_SOURCE
from fedspectra.protocol.update import ModelVersion
from fedspectra.reconciliation.timeline import Timeline, build_timeline
from fedspectra.signature.feed.schedule import NO_OBSERVATION
from fedspectra.signature.stream.report import StreamReport
from fedspectra.signature.stream.store import StreamStore

_MAX_EXPIRY_DELAY = 3600
"""Seconds for which expired examples wait for the next snapshot, which deletes them anyway."""


@dataclass(frozen=True, kw_only=True)
class DerivedData:
    """Immutable values that describe one snapshot. A round pins them together with its graph."""

    stream: StreamReport = field(default_factory=StreamReport)
    examples: Examples | None = None
    column_faults: ColumnFaults = field(default_factory=ColumnFaults)
    timeline: Timeline | None = None
    """None unless the bank takes part in reconciliation."""


class DerivedStores:
    """The stores behind `DerivedData`. They survive a rebuild of the graph store.

    Opening them writes nothing, because `predict` opens them beside a running client.
    """

    def __init__(
        self,
        state_directory: Path,
        example_settings: ExampleSettings | None = None,
        feed: FeedObserver | None = None,
    ) -> None:
        self._state_directory = state_directory
        self._stream = StreamStore(state_directory / "stream")
        self._examples = open_example_store(state_directory)
        self.loose_keys = LooseKeyResolver(self._examples)
        self._features = FeatureMonitor(state_directory)
        self._example_settings = example_settings
        self._feed = feed
        self._timeline: Timeline | None = None

    def record_examples(
        self, snapshot: Graph, previous: Graph | None, model_version: ModelVersion
    ) -> Examples:
        """Add `snapshot`, which has no overlay, to the example store before it is published.

        The owner of the state directory calls this for every snapshot in order, and again for the
        current snapshot after each start, so it must be idempotent.

        Args:
            previous: The snapshot that was recorded before, whose expired rows are still readable.
                None for the first snapshot of a graph store, and for a repeated call.
            model_version: The latest version that the bank has received.
        """
        settings = self._example_settings
        return record_examples(
            self._examples,
            snapshot,
            previous,
            model_version,
            settings,
            lambda graph: self._stream.load_report(graph).feed,
            read_version_time(self._state_directory),
        )

    def record_snapshot(
        self, snapshot: Graph, examples: Examples, model_version: ModelVersion
    ) -> DerivedData:
        """Add `snapshot` to the other stores, after `record_examples` and under the same rules."""
        entry = model_version.entry
        incidents, cursors = (entry.incidents, entry.cursors) if entry else (None, {})
        observation = self._feed.observe_snapshot(snapshot) if self._feed else NO_OBSERVATION
        cursor = cursors.get(STREAM_SOURCE)
        stream = self._stream.record_snapshot(snapshot, incidents, cursor, observation)
        self._timeline = build_timeline(
            snapshot, self._timeline, stream.feed, observation.schedule.allowed_lateness
        )
        faults = self._features.record_snapshot(snapshot, model_version)
        return DerivedData(
            stream=stream, examples=examples, column_faults=faults, timeline=self._timeline
        )

    def is_recording_due(self) -> bool:
        """Return whether time has passed after which the last snapshot gives further scores."""
        return self._feed is not None and self._stream.has_settled_export(self._feed.clock())

    def has_expired_examples(self, examples: Examples | None) -> bool:
        """Return whether `record_examples` is overdue to delete any of the stored `examples`."""
        if not (examples and examples.count_examples()):
            return False
        now = self._examples.clock.read_time(examples, read_version_time(self._state_directory))
        retention_days = (self._example_settings or ExampleSettings()).retention_days
        oldest = min(each.examples["captured_at"].min(initial=now) for each in examples.segments)
        return bool(now - oldest > retention_days * DAY_SECONDS + _MAX_EXPIRY_DELAY)

    def load_snapshot(self, snapshot: Graph) -> DerivedData:
        """Return what was recorded for `snapshot`, or empty values, without writing.

        It has no timeline, which only a round needs, and which takes a pass over the rows.
        """
        examples = self._examples.load_examples()
        return DerivedData(
            stream=self._stream.load_report(snapshot),
            examples=examples and examples.align_with_snapshot(snapshot),
            column_faults=self._features.load_faults(),
        )
