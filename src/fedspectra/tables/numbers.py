"""Converts numbers, with either decimal separator."""

import re

import numpy as np
import polars as pl

from fedspectra.tables.context import AmbiguityError, FileContext
from fedspectra.tables.text import clean_text, is_text

_NUMBER_PATTERNS = {
    ".": r"^[+-]?(\d*|[1-9]\d{0,2}(,\d{2,3})*,\d{3})(\.\d*)?([eE][+-]?\d+)?$",
    ",": r"^[+-]?(\d*|[1-9]\d{0,2}(\.\d{3})+)(,\d*)?([eE][+-]?\d+)?$",
}
_OTHER_SEPARATOR = {".": ",", ",": "."}
_UNAMBIGUOUS_NUMBER = re.compile(r"-?\d+([.,])(\d\d?|\d{4,})")
COMMON_CURRENCY = r"(EUR|USD|GBP|CHF|JPY|CNY|CAD|AUD|INR|(kr|Fr|Rs)\.?|zł|Kč|Ft|lei)"
"""Unlike any three capitals, these are currencies even without a space next to the digits."""
_CURRENCY = r"[A-Z]{0,2}\p{Sc}|^[A-Z]{3}\b|\b[A-Z]{3}$" + f"|^{COMMON_CURRENCY}|{COMMON_CURRENCY}$"


def convert_numbers(values: pl.Series, context: FileContext, dtype: pl.DataType) -> pl.Series:
    """Return finite numbers of the float type `dtype`, and NaN for each empty cell."""
    if is_text(values):
        numbers = _parse_numbers(values.cast(pl.String), context)
    elif values.dtype.is_decimal():
        numbers = values.cast(pl.Float64)  # It then rounds as the same number in text does.
    elif values.dtype.is_numeric() or values.dtype in (pl.Boolean, pl.Null):
        numbers = values
    else:
        raise context.create_type_error(values, "numbers")
    numbers = numbers.cast(dtype)
    numbers = numbers.fill_null(np.nan) if numbers.has_nulls() else numbers
    if np.isinf(numbers.to_numpy()).any():
        problem = f"is not finite in type {dtype}. Correct or empty the cell."
        context.reject_values(values, numbers.is_infinite(), problem)
    return numbers


def learn_decimal_separator(values: pl.Series, context: FileContext) -> None:
    """Set the file's decimal separator to the one with which more of `values` are valid."""
    if context.get_format("decimal_separator") or not is_text(values) or values.is_empty():
        return
    if number := _UNAMBIGUOUS_NUMBER.fullmatch(values[0] or ""):
        context.set_format("decimal_separator", number[1])
    elif values.cast(pl.String).str.contains("[.,]").any():
        text = _remove_decoration(clean_text(values))
        point_count, comma_count = (text.str.contains(_NUMBER_PATTERNS[c]).sum() for c in ".,")
        if point_count != comma_count and 2 * max(point_count, comma_count) > text.count():
            context.set_format("decimal_separator", "." if point_count > comma_count else ",")


def parse_plain_numbers(text: pl.Expr, context: FileContext) -> pl.Expr:
    """Return Float64 for each of `text` that is unambiguous and has no decoration, else null."""
    separator = context.get_format("decimal_separator")
    if separator != ".":
        text = text.str.replace(".", "?", literal=True)
    if separator == ",":
        text = text.str.replace(",", ".", literal=True)
    return text.cast(pl.Float64, strict=False)


def list_number_readings(values: pl.Series) -> list[pl.Series]:
    """Return `values` as Float64 under each decimal separator, with null for each non-number."""
    if not is_text(values):
        return [values.cast(pl.Float64, strict=False)]
    text = _remove_decoration(clean_text(values))
    return [_parse_with_separator(text, separator) for separator in _NUMBER_PATTERNS]


def _parse_numbers(values: pl.Series, context: FileContext) -> pl.Series:
    numbers = values.to_frame().select(parse_plain_numbers(pl.first(), context)).to_series()
    if numbers.null_count() == values.null_count():
        return numbers

    text = clean_text(values)
    _check_currency(text, context)
    text = _remove_decoration(text)
    learn_decimal_separator(text, context)
    separator = context.get_format("decimal_separator") or _assume_separator(text, context)
    numbers = _parse_with_separator(text, separator)
    context.reject_values(
        values,
        text.is_not_null() & numbers.is_null(),
        "is not a number in the format of the other values. Correct or empty the cell.",
    )
    return numbers


def _assume_separator(text: pl.Series, context: FileContext) -> str:
    """Return the decimal separator for `text`, whose values do not determine it."""
    is_ambiguous = _parse_with_separator(text, ".") != _parse_with_separator(text, ",")
    # A program that writes decimal commas separates fields with semicolons.
    is_point_likely = context.separator != ";" and not text.str.contains(",").any()
    default = "." if is_point_likely else None
    if is_ambiguous.any() and (separator := context.assume_format("decimal_separator", default)):
        return separator
    context.reject_values(
        text,
        is_ambiguous,
        "is ambiguous: the separator can mark decimals or thousands. Pass "
        "--decimal-separator . or --decimal-separator ,",
        AmbiguityError,
    )
    return "."


def _check_currency(text: pl.Series, context: FileContext) -> None:
    """Refuse a column whose values have different currency symbols or codes."""
    currencies = text.str.extract(_CURRENCY, 0).set(
        ~text.str.contains(r"\d").fill_null(False), None
    )
    if currencies.count():
        name = f"currency of {text.name.lower()}"
        context.set_format(name, first := context.get_format(name) or currencies.drop_nulls()[0])
        context.reject_values(
            text,
            currencies != first,
            f"is in another currency than the earlier values, which are in {first}. Convert the "
            "column to one currency.",
        )


def _remove_decoration(text: pl.Series) -> pl.Series:
    """Remove currencies and digit group spaces, and rewrite other minus notations."""
    return (
        text.str.replace(r"^\p{Sc}\s+-$|^-\s+\p{Sc}$", "0")  # A spreadsheet's accounting format.
        .str.replace(rf"\s*({_CURRENCY})\s*", "")
        .str.replace_all(r"[\s'\u2019](\d{3})", "${1}")
        .str.replace(r"\b([.,][-\u2013\u2014]+|\+)$", "")  # "12,-" is 12.00, not -12.
        .str.replace(r"^\((.+)\)$|^(?:[\u2212\u2013] ?|- )(.+)$|^(.+?) ?-$", "-${1}${2}${3}")
    )


def _parse_with_separator(text: pl.Series, separator: str) -> pl.Series:
    plain = text.str.replace_all(_OTHER_SEPARATOR[separator], "", literal=True)
    numbers = plain.str.replace(",", ".", literal=True).cast(pl.Float64, strict=False)
    return numbers.set(~text.str.contains(_NUMBER_PATTERNS[separator]).fill_null(True), None)
