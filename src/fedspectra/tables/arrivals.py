"""The times at which the running client first saw each part."""

import logging
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from fedspectra.system.files import write_atomically
from fedspectra.system.records import load_disposable_json
from fedspectra.tables.parts import Listing

logger = logging.getLogger(__name__)


class Delivery(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The arrival of one revision of a part."""

    revision: str
    arrived_at: float | None
    """The time of the first listing that had it, or None if no listing directly preceded that."""
    watermark: float | None = None
    """The watermark of that listing."""


class _Record(msgspec.Struct, frozen=True):
    tables: dict[str, dict[str, Delivery]]
    format_version: Literal[1] = 1


class ArrivalLog:
    """The deliveries of each table's current parts, stored at `path`.

    Only one process may write `path`. Any thread may read while one thread records.
    `clock` returns the Unix time.
    """

    def __init__(self, path: Path, clock: Callable[[], float] = time.time) -> None:
        self._path, self._clock = path, clock
        self._watermarks: dict[str, float | None] = {}
        """It has the tables whose latest listing was made by this object, and succeeded."""
        record = load_disposable_json(path, _Record)  # Without it, parts have no arrival times.
        self._tables = record.tables if record else {}
        self._saved_tables = self._tables

    def record_listing(self, table: str, listing: Listing) -> None:
        """Add the new revisions in `listing`, and forget the parts that it lacks."""
        arrived_at = self._clock() if table in self._watermarks else None
        known, deliveries = self.get_deliveries(table), {}
        for part in listing.parts:
            delivery = known.get(key := part.key)
            if delivery is None or delivery.revision != part.revision:
                delivery = Delivery(part.revision, arrived_at, listing.watermark)
            deliveries[key] = delivery
        self._watermarks[table] = listing.watermark
        if deliveries != known:
            self._tables = self._tables | {table: deliveries}
        if self._tables is not self._saved_tables:
            try:
                write_atomically(self._path, msgspec.json.encode(_Record(self._tables)))
                self._saved_tables = self._tables
            except OSError as error:  # The next listing retries, and the ingest need not fail.
                logger.warning("Cannot save the arrival times in %s: %s", self._path, error)

    def record_outage(self, table: str) -> None:
        """Record that `table` could not be listed, so its next new parts have no arrival time."""
        self._watermarks.pop(table, None)

    def get_deliveries(self, table: str) -> Mapping[str, Delivery]:
        """Return the deliveries in the latest successful listing of `table`, by `Part.key`."""
        return self._tables.get(table, {})

    def get_watermark(self, table: str) -> float | None:
        """Return the watermark of the latest listing of `table`, or None during an outage."""
        return self._watermarks.get(table)
