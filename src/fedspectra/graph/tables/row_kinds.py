"""Refuses transfer tables whose rows are not one transfer each."""

import numpy as np
import polars as pl

from fedspectra.graph.ids import encode_ids
from fedspectra.graph.tables.columns import normalize_name
from fedspectra.graph.tables.context import FileContext
from fedspectra.protocol.errors import InputError

STATEMENT_ADVICE = (
    "as in a statement, whose signs give the direction. Export each transfer once, from payer "
    "(src) to payee (dst). If the file already is like that, pass --negative-amounts."
)
_CHANGES = r"(?i)^([ud]|[-+][ud]|update\w*|delete)$"
_TRUE = r"(?i)^(true|t|1|yes|y)$"
_OPERATION_PATTERNS = {
    **dict.fromkeys(("op", "operation", "op_type", "change_type", "cdc_operation"), _CHANGES),
    **dict.fromkeys(("metadata$action", "sys_change_operation", "header__change_oper"), _CHANGES),
    **dict.fromkeys(("deleted", "is_deleted", "fivetran_deleted", "hoodie_is_deleted"), _TRUE),
    "$operation": r"^[134]$",
}
"""By column name without leading underscores, the values that mark an update or a deletion."""
_MIN_MIRRORED_COUNT = 5
MIN_NEGATIVE_SHARE = 0.2
"""Fewer negative amounts are refunds and reversals."""


def is_operation_name(column: str) -> bool:
    """Return whether a change-data-capture tool gives this name to its operation column."""
    return normalize_name(column).lstrip("_") in _OPERATION_PATTERNS


def reject_change_rows(operations: pl.Series, context: FileContext) -> None:
    """Refuse updates and deletions in an operation column, which would be read as more rows."""
    if operations.dtype.is_nested():
        return
    text = operations.cast(pl.String, strict=False)
    if (text == "C").any():  # D is then a debit.
        return
    context.reject_values(
        operations,
        text.str.contains(_OPERATION_PATTERNS[normalize_name(operations.name).lstrip("_")]),
        "marks an update or a deletion, as in a change-data export. Export the current rows, or "
        f"pass --ignore {operations.name} to read every row.",
    )


def reject_double_entries(transfers: pl.DataFrame, context: FileContext) -> None:
    """Refuse converted `transfers` that have rows (a, b, -x) together with rows (b, a, x)."""
    if "amount" not in transfers.columns or context.options.negative_amounts:
        return
    if np.count_nonzero(transfers["amount"].to_numpy() < 0) <= MIN_NEGATIVE_SHARE * len(transfers):
        return
    rows = transfers.select(
        "amount", **{role: encode_ids(transfers[role]) for role in ("src", "dst")}
    )
    debits = rows.filter(pl.col("amount") < 0, pl.col("src") != pl.col("dst"))
    mirrors = debits.select(-pl.col("amount"), src="dst", dst="src")
    count = len(mirrors.join(rows, on=rows.columns, how="semi"))
    if count >= _MIN_MIRRORED_COUNT or 0 < 2 * count == len(rows):
        raise InputError(
            f"{context.origin}: {count:,} transfers occur twice, with opposite signs and swapped "
            f"endpoints, {STATEMENT_ADVICE}"
        )
