"""The faults that a backtest injects, and what makes each of them more visible."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import polars as pl

from fedspectra.client.coverage import Gap
from fedspectra.protocol.signature import FaultKind
from fedspectra.simulation.injection import Fault, FaultMode, inject_fault

Injector = Callable[[pl.DataFrame, pl.Series, float, int], pl.DataFrame]
"""From the true rows, the bank's own nodes, a rate and a seed to the delivered rows."""

RATES = (0.5, 0.25, 0.1, 0.05, 0.02, 0.01)
_AMOUNT_FACTOR = 100
_SHIFT_SECONDS = 2 * 3600


class InjectedFault(NamedTuple):
    """A defect of the export job. `rates` are the descending shares of the rows to try."""

    kind: FaultKind
    description: str
    inject: Injector
    gaps: tuple[Gap, ...]
    """The missing columns and settings that can hide it, the most useful first."""
    rates: tuple[float, ...] = RATES


def _inject_mode(
    mode: FaultMode, rows: pl.DataFrame, own_nodes: pl.Series, rate: float, seed: int
) -> pl.DataFrame:
    if "transfer_id" not in rows.columns or mode == "wrong_join" or mode == "replayed_batch":
        return inject_fault(rows, own_nodes, Fault(mode, rate), seed)
    # A new id would collide with the later rows' or leave a gap, which either is no real job's.
    rows = rows.rename({"transfer_id": "true_id"})
    rows = inject_fault(rows, own_nodes, Fault(mode, rate), seed, mark_rows=True)
    return rows.with_columns(transfer_id=pl.col("true_id") * ~pl.col("is_injected"))


def _replace_values(
    values: dict[str, pl.Expr], rows: pl.DataFrame, _: pl.Series, rate: float, seed: int
) -> pl.DataFrame:
    """Return `rows` with those of `values` that it has the columns for, in a share `rate`."""
    is_affected = pl.Series(np.random.default_rng(seed).random(len(rows)) < rate)
    return rows.with_columns(
        pl.when(is_affected).then(value).otherwise(name).alias(name)
        for name, value in values.items()
        if name in rows.columns
    )


_SWAPS = {"src": "dst", "dst": "src", "src_bank": "dst_bank", "dst_bank": "src_bank"}
_COPY_GAPS: tuple[Gap, ...] = ("amount", "end_to_end_id", "time_of_day", "control_totals")
_DROP_GAPS: tuple[Gap, ...] = ("control_totals", "transfer_id", "bank_codes", "matching")

FAULTS = {
    "replayed_batch": InjectedFault(
        "duplicate",
        "Batches are written twice",
        partial(_inject_mode, "replayed_batch"),
        ("transfer_id", *_COPY_GAPS),
    ),
    "duplicate_new_id": InjectedFault(
        "duplicate",
        "Rows are repeated under new ids",
        partial(_inject_mode, "duplicate_new_id"),
        _COPY_GAPS,
    ),
    "duplicate_jittered": InjectedFault(
        "duplicate",
        "Rows are repeated up to 2 minutes later",
        partial(_inject_mode, "duplicate_jittered"),
        _COPY_GAPS,
    ),
    "uniform_phantom": InjectedFault(
        "phantom",
        "Rows between random accounts are added",
        partial(_inject_mode, "uniform_phantom"),
        ("control_totals", "bank_codes", "matching"),
    ),
    "wrong_join": InjectedFault(
        "phantom",
        "Rows get another row's payee",
        partial(_inject_mode, "wrong_join"),
        ("bank_codes", "matching"),
    ),
    "random_drop": InjectedFault(
        "drop", "Random rows are lost", partial(_inject_mode, "random_drop"), _DROP_GAPS
    ),
    "dropped_partition": InjectedFault(
        "drop", "Some payers' rows are lost", partial(_inject_mode, "dropped_partition"), _DROP_GAPS
    ),
    "swapped_accounts": InjectedFault(
        "swapped",
        "Payer and payee are exchanged",
        partial(_replace_values, {name: pl.col(other) for name, other in _SWAPS.items()}),
        ("bank_codes", "matching"),
        (1.0, *RATES),
    ),
    "scaled_amounts": InjectedFault(
        "amount_scale",
        f"Amounts are multiplied by {_AMOUNT_FACTOR}",
        partial(_replace_values, {"amount": pl.col("amount") * _AMOUNT_FACTOR}),
        ("amount", "control_totals"),
        (1.0, *RATES),
    ),
    "shifted_clock": InjectedFault(
        "time_shift",
        f"Timestamps fall back by {_SHIFT_SECONDS // 3600} hours",
        partial(_replace_values, {"timestamp": pl.col("timestamp") - _SHIFT_SECONDS}),
        ("time_of_day",),
        (1.0,),
    ),
    "stopped_feed": InjectedFault(
        "stale", "No file arrives", lambda rows, *_: rows.clear(), ("export_interval",), (1.0,)
    ),
}
