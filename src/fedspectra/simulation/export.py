"""A bank's ingest job: it turns true rows into snapshots, some of them corrupted."""

from collections.abc import Sequence

import numpy as np
import polars as pl

from fedspectra.simulation.dataset import Snapshot
from fedspectra.simulation.injection import Fault, inject_fault


class IngestJob:
    """Exports one bank's snapshots. `transfers` are all its true rows, of every snapshot."""

    def __init__(
        self,
        transfers: pl.DataFrame,
        faults: Sequence[Fault | None],
        append: bool,
        rng: np.random.Generator,
    ) -> None:
        self._transfers, self._faults, self._append, self._rng = transfers, faults, append, rng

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
            seed = int(self._rng.integers(2**63))
            delivered = inject_fault(
                clean, accounts["account_id"], fault, seed, next_transfer_id=self._find_id(index)
            )
        return Snapshot(visible, delivered, clean, self.is_append(index), fault, event)

    def _find_id(self, index: int) -> int | None:
        """Return the start of an id range that no true row and no other snapshot uses."""
        ids = self._transfers.get_column("transfer_id", default=None)
        highest_id = None if ids is None else ids.max()
        if not isinstance(highest_id, int):
            return None
        return highest_id + 2 + index * self._transfers.height
