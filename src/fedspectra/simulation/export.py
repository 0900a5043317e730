"""A bank's ingest job: it turns true rows into snapshots, some of them corrupted."""

from collections.abc import Sequence

import numpy as np
import polars as pl

from fedspectra.simulation.dataset import Snapshot
from fedspectra.simulation.injection import Fault, inject_fault


def hide_withheld_labels(accounts: pl.DataFrame) -> pl.DataFrame:
    """Return `accounts` as the bank has them: with null labels in place of `withheld`."""
    label_columns = pl.col("^(label|labelled_at)$")
    return accounts.with_columns(pl.when(~pl.col("withheld")).then(label_columns)).drop("withheld")


class IngestJob:
    """Exports one bank's snapshots, in order.

    `faults` has the fault of each snapshot. With `append` and `corrects_rows`, a job that was just
    fixed exports all rows again; otherwise its wrong rows stay in the graph.
    """

    def __init__(
        self,
        faults: Sequence[Fault | None],
        append: bool,
        rng: np.random.Generator,
        *,
        corrects_rows: bool = True,
    ) -> None:
        self._faults, self._append, self._rng = faults, append, rng
        self._corrects_rows = corrects_rows
        self._id_offset = 0
        self._last_id: object = None

    def is_append(self, index: int) -> bool:
        """Return whether snapshot `index` has only new rows."""
        if not self._append or index == 0:
            return False
        is_just_fixed = self._faults[index] is None and self._faults[index - 1] is not None
        return not (is_just_fixed and self._corrects_rows)

    def export_snapshot(self, index: int, accounts: pl.DataFrame, clean: pl.DataFrame) -> Snapshot:
        """Return the snapshot that the job delivers in place of the `clean` transfers."""
        if self.is_append(index):
            delivered = self._skip_used_ids(clean)
        else:
            delivered, self._id_offset = clean, 0
        if fault := self._faults[index]:
            seed = int(self._rng.integers(2**63))
            delivered = inject_fault(delivered, accounts["account_id"], fault, seed)
        if "transfer_id" in delivered.columns and delivered.height:
            self._last_id = delivered["transfer_id"].max() if fault else None
        return Snapshot(accounts, delivered, clean, self.is_append(index), fault)

    def _skip_used_ids(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Advance an id sequence past the ids that a fault's added rows took."""
        if "transfer_id" not in rows.columns:
            return rows
        first_id = rows["transfer_id"].min()
        if not isinstance(first_id, int):
            return rows
        if isinstance(self._last_id, int) and rows["transfer_id"].is_sorted():
            self._id_offset = max(self._id_offset, self._last_id + 1 - first_id)
        return rows.with_columns(pl.col("transfer_id") + self._id_offset)
