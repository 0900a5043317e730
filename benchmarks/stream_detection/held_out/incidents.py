"""Draws an ingest incident, applies it to a bank's rows, and counts what it changed."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from .clock import STEPS_PER_DAY
from .mechanisms import MECHANISMS, Change, Job
from .recording import Conventions
from .sampling import draw_log_uniform


@dataclass(frozen=True)
class Incident:
    mechanism: str
    rate: float
    first_step: int
    last_step: int


@dataclass(frozen=True)
class Truth:
    """What an incident did. The arrays have one row count per step, the history included."""

    incident: Incident
    correct_counts: np.ndarray
    added_counts: np.ndarray
    removed_counts: np.ndarray

    @property
    def kind(self) -> str:
        return MECHANISMS[self.incident.mechanism][0]

    @property
    def changed_counts(self) -> np.ndarray:
        """A row that is replaced, and so both removed and added, counts once."""
        return np.maximum(self.added_counts, self.removed_counts)

    @property
    def changed_rows(self) -> int:
        return int(self.changed_counts.sum())

    @property
    def first_changed_step(self) -> int:
        return max(self.incident.first_step, int(np.argmax(self.changed_counts > 0)))

    @property
    def realized_rate(self) -> float:
        steps = slice(self.incident.first_step, self.incident.last_step + 1)
        return self.changed_rows / max(1, int(self.correct_counts[steps].sum()))


def draw_incident(rng: np.random.Generator, part_count: int) -> Incident:
    """Return an incident at a rate of 1% to 50%, for 15 minutes to a day or (30%) permanently."""
    first_step = 1 + int(rng.uniform(0.1, 0.7) * part_count)
    step_count = part_count if rng.random() < 0.3 else int(draw_log_uniform(rng, 3, STEPS_PER_DAY))
    return Incident(
        mechanism=str(rng.choice(list(MECHANISMS))),
        rate=float(draw_log_uniform(rng, 0.01, 0.5)),
        first_step=first_step,
        last_step=min(part_count, first_step + step_count - 1),
    )


def inject_incident(
    rng: np.random.Generator,
    incident: Incident,
    records: pl.DataFrame,
    bank_index: int,
    conventions: Conventions,
    part_count: int,
) -> tuple[pl.DataFrame, Truth]:
    """Return `records` as the defective job exports them, and the truth about the difference."""
    records = records.with_row_index("order")
    start, end = np.searchsorted(records["step"], [incident.first_step, incident.last_step + 1])
    earlier_rows, rows, later_rows = records[:start], records[start:end], records[end:]
    job = Job(rng, incident.rate, rows, earlier_rows, bank_index, conventions)
    change = MECHANISMS[incident.mechanism][1](job) if len(rows) else Change()
    is_removed = np.zeros(len(rows), bool) if change.is_removed is None else change.is_removed
    added_rows = rows.clear() if change.added_rows is None else change.added_rows
    added_rows = added_rows.filter(pl.col("step") <= incident.last_step)
    exported_rows = pl.concat([rows.filter(~is_removed), added_rows])
    exported_rows = exported_rows.sort("step", "order", maintain_order=True)
    result = pl.concat([earlier_rows, exported_rows, later_rows]).drop("order")
    transfer_ids = _fill_transfer_ids(rng, result["transfer_id"], conventions.has_sequential_ids)
    counts = (
        np.bincount(table["step"].to_numpy(), minlength=part_count + 1)
        for table in (records, added_rows, rows.filter(is_removed))
    )
    return result.with_columns(transfer_id=transfer_ids), Truth(incident, *counts)


def _fill_transfer_ids(rng: np.random.Generator, ids: pl.Series, is_sequential: bool) -> np.ndarray:
    """Replace null `ids`. A sequential one takes the next number, which shifts all higher ids."""
    is_new = ids.is_null().to_numpy()
    values = ids.fill_null(0).to_numpy().copy()
    if is_sequential:
        predecessors = np.maximum.accumulate(values)[is_new]
        values += np.searchsorted(predecessors, values)
        values[is_new] = predecessors + 1 + np.arange(len(predecessors))
    else:
        values[is_new] = rng.integers(1, 2**62, size=is_new.sum())
    return values
