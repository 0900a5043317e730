"""Every entry of a bank's state directory, and what the irreplaceable ones have."""

from pathlib import Path
from typing import Literal

import msgspec

from fedspectra.client.examples import open_example_store
from fedspectra.graph.order.files import HistoryFiles
from fedspectra.system.records import is_same_store
from fedspectra.tables.sources.spool import Spool

Kind = Literal["irreplaceable", "derived", "disposable"]

STATE_ENTRIES: dict[str, Kind] = {
    "certificate.pem": "irreplaceable",
    "configuration.json": "irreplaceable",
    "directive-keys": "irreplaceable",
    "directives.json*": "irreplaceable",
    "examples": "irreplaceable",
    "gate": "irreplaceable",
    "row-order": "irreplaceable",
    "spool": "irreplaceable",
    "scores.json": "derived",
    "graphs": "derived",
    "epochs": "derived",
    "erasures-applied.json": "derived",
    "pin-*": "derived",
    "arrivals.json": "disposable",
    "clock-steps.json": "disposable",
    "correction.safetensors": "disposable",
    "erasure-ages.json*": "disposable",
    "feature-profile.npz": "disposable",
    "health.json": "disposable",
    "known-header": "disposable",
    "missing-rows.parquet": "disposable",
    "model.bin": "disposable",
    "notifications.json": "disposable",
    "outbox*.bin": "disposable",
    "peer-keys": "disposable",
    "reconciliation.json": "disposable",
    "repair-report.parquet": "disposable",
    "scored-parts.json": "disposable",
    "serve.sock": "disposable",
    "stream": "disposable",
    "*.lock": "disposable",
}
"""By glob pattern. A backup has the irreplaceable entries. The client rebuilds the others if they
are damaged, and a restore deletes those that are derived from irreplaceable ones."""
ORDERED_TABLES = ("accounts", "labels")


class Position(msgspec.Struct, frozen=True, array_like=True):
    """How far a store has come."""

    store_id: str
    progress: float

    def includes(self, other: "Position") -> bool:
        """Return whether this store is `other`, or has continued from it."""
        return is_same_store(self.store_id, other.store_id) and self.progress >= other.progress


class Inventory(msgspec.Struct):
    """The result of opening the irreplaceable stores. Names are relative to the state directory."""

    positions: dict[str, Position] = {}
    damaged_names: list[str] = []
    """The files that a store needs, and that are damaged or missing."""
    example_count: int = 0

    def add_examples(self, state_directory: Path) -> None:
        store = open_example_store(state_directory)
        content = store.load_content()
        paths = map(store.get_path, content.damaged_files)
        self.damaged_names += (f"examples/{path.name}" for path in paths)
        if examples := content.examples:
            self.example_count = examples.count_examples()
            if examples.origin and (self.example_count or content.damaged_files):
                self.positions["examples"] = Position(content.store_id, examples.origin.recorded_at)

    def add_row_order(self, state_directory: Path) -> None:
        for table in ORDERED_TABLES:
            files, name = HistoryFiles(state_directory / "row-order", table), f"row-order/{table}"
            if files.is_damaged:
                self.damaged_names.append(f"{name}.json")
            elif files.manifest.arrival:
                self.positions[name] = Position(files.manifest.store_id, files.manifest.arrival)

    def add_spool(self, spool: Spool) -> None:
        """Add `spool`, unless it is that of a database, which can be read again."""
        name, record = f"spool/{spool.directory.name}", spool.record
        if spool.record_error:
            self.damaged_names.append(f"{name}/spool.json")
        elif record.topic.offsets:
            self.damaged_names += (f"{name}/{each}" for each in spool.list_damaged_names())
            self.positions[name] = Position(record.spool_id, record.part_count)

    def list_missing_stores(self, other: "Inventory") -> list[str]:
        """Return the names of the stores in which `other` has data that this inventory lacks."""
        return [
            name
            for name, position in other.positions.items()
            if name not in self.positions or not self.positions[name].includes(position)
        ]


def take_inventory(state_directory: Path) -> Inventory:
    """Open all irreplaceable stores in `state_directory`, which no process may be writing."""
    inventory = Inventory()
    inventory.add_examples(state_directory)
    inventory.add_row_order(state_directory)
    for directory in sorted(state_directory.glob("spool/*/")):
        inventory.add_spool(Spool(directory))
    return inventory
