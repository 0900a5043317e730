"""Refuses transfer tables that have a debit row and a credit row for each transfer."""

import numpy as np
import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.context import FileContext
from fedspectra.tables.keys import encode_ids

STATEMENT_ADVICE = (
    "as in a statement, whose signs give the direction. Export each transfer once, from payer "
    "(src) to payee (dst). If the file already is like that, pass --negative-amounts."
)
_MIN_MIRRORED_COUNT = 5
MIN_NEGATIVE_SHARE = 0.2
"""Fewer negative amounts are refunds and reversals."""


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
