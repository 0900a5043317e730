"""Refuses a spreadsheet's total rows, which would be read as accounts or transfers."""

from collections.abc import Mapping
from shlex import quote

import numpy as np
import polars as pl

from fedspectra.tables.context import FileContext
from fedspectra.tables.numbers import convert_numbers
from fedspectra.tables.text import clean_text, is_text, match_values, normalize_value

_TOTAL_WORD = (
    r"(sub|sous-|zwischen|gesamt|eind|slut|del)?"
    r"(tota(l|ls|le|li|al|lt|ux)|sum|summe|summa|suma|somme|soma|ergebnis)"
    r"|gesamt|trailer|razem|celkem|összesen|yhteensä|toplam|итого?|合計|合计|总计|総計|합계"
)
_TOTAL_CELL = (
    rf"(?i)^\s*((grand|общий|genel) )?({_TOTAL_WORD})"
    r"( (g[eé]n[eé]rale?|generaal|geral|complessivo))?:?\s*$"
)
_SUBTOTAL_CELL = rf"(?i)(^|\s)({_TOTAL_WORD})(:|\s|$)"
_TRAILER_ROLES = ("account_id", "transfer_id", "src", "dst", "amount", "timestamp")
_SAMPLE_SIZE = 1000
_MIN_ROUND_SUM_ROW_COUNT = 10


def has_caption(ids: pl.Series) -> bool:
    """Return whether one of `ids` is a word such as "Total"."""
    return ids.dtype == pl.String and ids.str.contains(_TOTAL_CELL).any()


def reject_trailer_row(batch: pl.DataFrame, roles: Mapping[str, str], context: FileContext) -> None:
    """Refuse the last row of a CSV `batch` if it has an id such as "Total", and is no transfer.

    `roles` maps roles to the columns of `batch`. A transfer has a value for each role, of which
    none is the number of the preceding rows or the sum of their amounts. Without a time
    column, only a payee can have such a name. If the row has that number and is the only one
    without a time, any id without a digit that no other row has is a caption.
    """
    if context.separator is None:
        return
    cells = {role: batch[roles[role]].tail(1) for role in _TRAILER_ROLES if role in roles}
    captions = [role for role, cell in cells.items() if has_caption(cell)]
    lacks_time = "timestamp" in cells and clean_text(cells["timestamp"]).has_nulls()
    if not captions and not lacks_time:
        return
    texts = {role: clean_text(cell)[0] for role, cell in cells.items()}
    has_count = str(context.row_offset + len(batch) - 1) in (
        (texts.get(role) or "").lstrip("0") for role in ("src", "dst", "amount")
    )
    if has_count and lacks_time and clean_text(batch[roles["timestamp"]]).null_count() == 1:
        earlier = [clean_text(batch[roles[role]].head(-1)) for role in cells]
        captions += [
            role
            for role, text in texts.items()
            if text and not (any(map(str.isdigit, text)) or any(text in each for each in earlier))
        ]
    if not captions:
        return
    others = {role: text for role, text in texts.items() if role != captions[0]}
    is_total = captions[0] not in ("src", "dst") or len(captions) > 1 or None in others.values()
    is_total |= "timestamp" not in roles and captions[0] == "src"
    is_total |= has_count
    is_last = pl.int_range(len(batch), eager=True) == len(batch) - 1
    if not is_total and "amount" in roles:
        amounts = convert_numbers(batch[roles["amount"]], context, pl.Float32())
        is_total = _match_sums(amounts.to_frame("amount"), is_last).any()
    _reject_captions(batch[roles[captions[0]]], is_last & is_total, context)


def _reject_captions(ids: pl.Series, is_total: pl.Series, context: FileContext) -> None:
    """Refuse the `ids` for which `is_total` is true, except the declared `literal_ids`."""
    text = ids.cast(pl.String).set(~is_total.fill_null(False), None)
    literal_ids = {*map(normalize_value, context.options.literal_ids)}
    if (is_total := match_values(text, lambda value: value not in literal_ids)).any():
        caption = quote(text.filter(is_total)[0].strip())
        problem = (
            f"is a total row. Remove the row, or pass --literal-id {caption} if that is an id."
        )
        context.reject_values(ids, is_total, problem)


def reject_total_accounts(values: pl.Series, context: FileContext) -> None:
    """Refuse a word such as "Total" among account ids with digits, in any row of a CSV file."""
    if context.separator is not None and _has_numbered_ids(values):
        _reject_captions(values, values.str.contains(_TOTAL_CELL), context)


def reject_total_transfers(
    values: pl.Series, is_other_empty: pl.Series, transfers: pl.DataFrame, context: FileContext
) -> None:
    """Refuse the rows of `transfers` whose endpoint in `values` is the caption of a total.

    `is_other_empty` marks the rows without the other endpoint. In any language, a caption has no
    digit, unlike the ids, and its row has either no time or the sum of the preceding amounts.
    """
    lacks_time = pl.repeat(False, len(values), eager=True)
    if has_times := "timestamp" in transfers.columns and not transfers["timestamp"].is_nan().all():
        lacks_time = transfers["timestamp"].is_nan()
    if not is_text(values) or not (is_other_empty | lacks_time).any():
        return
    text = values.cast(pl.String)
    is_total = (is_other_empty | lacks_time) & text.str.contains(_TOTAL_CELL)
    is_subtotal = (is_other_empty & text.str.contains(_SUBTOTAL_CELL)).fill_null(False)
    if is_subtotal.any():  # An account's name can contain such a word.
        is_total |= is_subtotal & (lacks_time | _match_sums(transfers, is_subtotal))
    is_caption = (is_other_empty & ~text.str.contains(r"\d")).fill_null(False)
    if is_caption.any() and _has_numbered_ids(text.filter(~is_other_empty)):
        # An account such as VAULT pays out round amounts, of which some equal a sum by chance.
        is_sum = _match_sums(transfers, is_caption, _MIN_ROUND_SUM_ROW_COUNT if has_times else 2)
        rows = pl.DataFrame({"caption": text, "is_sum": is_sum | lacks_time})
        is_usual = rows.select(pl.col("is_sum").mean().over("caption") >= 0.5).to_series()
        is_total |= is_caption & rows["is_sum"] & is_usual
    _reject_captions(values, is_total, context)


def _has_numbered_ids(ids: pl.Series) -> bool:
    has_digit = ids.drop_nulls().head(_SAMPLE_SIZE).str.contains(r"\d")
    return bool(2 * has_digit.sum() > len(has_digit))


def _match_sums(
    transfers: pl.DataFrame, is_caption: pl.Series, min_round_count: int = 2
) -> pl.Series:
    """Return whether each row's amount is the sum of two or more rows since the last caption.

    A sum that is a multiple of 5 needs `min_round_count` rows.
    """
    is_sum = np.zeros(len(transfers), np.bool_)
    if "amount" in transfers.columns:
        amounts = np.nan_to_num(transfers["amount"].to_numpy().astype(np.float64))
        sums, stops = np.append(0, amounts.cumsum()), np.flatnonzero(is_caption.to_numpy())
        starts = np.append(0, stops[:-1] + 1)
        is_equal = np.isclose(sums[stops] - sums[starts], amounts[stops], rtol=1e-6)
        min_counts = np.where(amounts[stops] % 5 == 0, min_round_count, 2)
        is_sum[stops] = is_equal & (stops - starts >= min_counts) & (amounts[stops] != 0)
    return pl.Series(is_sum)
