"""Refuses transfer tables that have a debit row and a credit row for each transfer."""

from itertools import starmap

import numpy as np
import polars as pl

from fedspectra.tables.context import DEBITS_FORMAT, FileContext, LayoutError
from fedspectra.tables.keys import encode_ids

STATEMENT_ADVICE = (
    "as in a statement, whose signs give the direction. Export each transfer once, from payer "
    "(src) to payee (dst). If the file already is like that, pass --negative-amounts."
)
MIN_MIRRORED_COUNT = 5
MIN_NEGATIVE_SHARE = 0.2
"""Fewer negative amounts are refunds and reversals."""


def reject_double_entries(transfers: pl.DataFrame, context: FileContext) -> None:
    """Refuse converted `transfers` that have rows (a, b, -x) together with rows (b, a, x)."""
    if "amount" not in transfers.columns or context.options.negative_amounts:
        return
    if np.count_nonzero(transfers["amount"].to_numpy() < 0) <= MIN_NEGATIVE_SHARE * len(transfers):
        return
    rows = _encode_rows(transfers)
    count = len(_mirror_debits(rows).join(rows, on=rows.columns, how="semi"))
    if count >= MIN_MIRRORED_COUNT or 0 < 2 * count == len(rows):
        raise _create_error(count, context)


def reject_split_entries(column: str, transfers: pl.DataFrame, context: FileContext) -> None:
    """Refuse a file that starts with debits alone, if their credits are in other batches or parts.

    A file that starts with the credits of such debits is refused if those are stored already.
    `column` holds the amounts. A part of reversals has other times than the rows that it reverses.
    """
    if context.options.negative_amounts or context.row_offset:
        return
    if len(transfers) < MIN_MIRRORED_COUNT:
        return
    if (transfers["amount"].to_numpy() > 0).any():
        debit_batches = context.table.iter_stored_debits(context.origin, column)
        pairs = ((debits, transfers) for debits in debit_batches)
    else:
        context.set_format(DEBITS_FORMAT, "present")
        related = context.table.iter_related_batches(context.origin, column, _is_positive)
        pairs = ((transfers, credits) for _, credits in related)
    count = sum(starmap(_count_mirrored_debits, pairs))
    if count >= max(MIN_MIRRORED_COUNT, MIN_NEGATIVE_SHARE * len(transfers)):
        raise _create_error(count, context)


def _count_mirrored_debits(debits: pl.DataFrame, credits: pl.DataFrame) -> int:
    mirrors = _mirror_debits(_encode_rows(debits, "timestamp"))
    if (rows := _encode_rows(credits, "timestamp")).schema != mirrors.schema:
        return 0
    return len(mirrors.join(rows, on=rows.columns, how="semi"))


def _is_positive(value: str) -> bool:
    return value[:1].isdigit()


def _encode_rows(transfers: pl.DataFrame, *roles: str) -> pl.DataFrame:
    attributes = pl.selectors.by_name("amount", *roles, require_all=False)
    return transfers.select(attributes, **{r: encode_ids(transfers[r]) for r in ("src", "dst")})


def _mirror_debits(rows: pl.DataFrame) -> pl.DataFrame:
    debits = rows.filter(pl.col("amount") < 0, pl.col("src") != pl.col("dst"))
    return debits.with_columns(-pl.col("amount"), src="dst", dst="src")


def _create_error(count: int, context: FileContext) -> LayoutError:
    return LayoutError(
        f"{context.origin}: {count:,} transfers occur twice, with opposite signs and swapped "
        f"endpoints, {STATEMENT_ADVICE}"
    )
