"""The running client's observations of its feed of transfers."""

from collections.abc import Callable
from pathlib import Path

from fedspectra.graph.version import Graph
from fedspectra.signature.feed.schedule import FeedObservation, FeedSchedule
from fedspectra.tables import ArrivalLog

_TABLE = "transfers"


class FeedObserver:
    """Combines the arrival times of the parts with the declared `schedule`.

    `clock` returns the Unix time. Every ingest must record its listings in `arrivals`.
    """

    def __init__(
        self, state_directory: Path, schedule: FeedSchedule, clock: Callable[[], float]
    ) -> None:
        self.arrivals = ArrivalLog(state_directory / "arrivals.json", clock)
        self.clock, self._schedule = clock, schedule

    def observe_snapshot(self, snapshot: Graph) -> FeedObservation:
        """Return the present time, and the latest arrival among the parts with new rows."""
        deliveries = self.arrivals.get_deliveries(_TABLE)
        times = (
            delivery.arrived_at
            for part in snapshot.transfer_parts
            if part.stop > max(part.start, snapshot.new_row_start)
            and not snapshot.is_compaction
            and (delivery := deliveries.get(part.name))
        )
        arrived_at = max(filter(None, times), default=None)
        watermark = self.arrivals.get_watermark(_TABLE)
        return FeedObservation(self.clock(), arrived_at, watermark, self._schedule)
