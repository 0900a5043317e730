"""A bank's ingest job: it turns true rows into snapshots, some of them corrupted."""

from collections.abc import Sequence

import numpy as np
import polars as pl

from fedspectra.simulation.dataset import Snapshot
from fedspectra.simulation.injection import Fault, inject_fault


class IngestJob:
    """Exports one bank's snapshots, in order. `faults` has the fault of each snapshot."""

    def __init__(
        self, faults: Sequence[Fault | None], append: bool, rng: np.random.Generator
    ) -> None:
        self._faults, self._append, self._rng = faults, append, rng
        self._previous_transfers = pl.DataFrame()

    def is_append(self, index: int) -> bool:
        """Return whether the snapshot has only new rows.

        Appended bad rows stay in the graph, so a job that was just fixed exports everything.
        """
        if not self._append or index == 0:
            return False
        return self._faults[index] is not None or self._faults[index - 1] is None

    def export_snapshot(
        self, index: int, accounts: pl.DataFrame, clean: pl.DataFrame, event: str | None = None
    ) -> Snapshot:
        """Return the snapshot that the job delivers. `accounts` has the `withheld` column."""
        visible = accounts.with_columns(pl.when(~pl.col("withheld")).then("label")).drop("withheld")
        delivered = clean
        if fault := self._faults[index]:
            rows = self._skip_used_ids(clean) if self.is_append(index) else clean
            seed = int(self._rng.integers(2**63))
            delivered = inject_fault(rows, accounts["account_id"], fault, seed)
        self._previous_transfers = delivered
        return Snapshot(visible, delivered, clean, self.is_append(index), fault, event)

    def _skip_used_ids(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Advance an id sequence past the ids that the previous snapshot's added rows took."""
        if "transfer_id" not in rows.columns or not rows["transfer_id"].is_sorted():
            return rows
        first_id, used_id = rows["transfer_id"].min(), self._previous_transfers["transfer_id"].max()
        if not isinstance(first_id, int) or not isinstance(used_id, int):
            return rows
        return rows.with_columns(pl.col("transfer_id") + max(used_id + 1 - first_id, 0))
