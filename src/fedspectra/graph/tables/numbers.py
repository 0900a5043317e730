"""Converts numbers and labels, with either decimal separator."""

import numpy as np
import polars as pl

from fedspectra.graph.tables.context import FileContext, clean_text, is_text
from fedspectra.graph.tables.source import DecimalSeparator

BOOLEAN_VALUES = {
    **dict.fromkeys(("false", "f", "no", "n"), 0),
    **dict.fromkeys(("true", "t", "yes", "y"), 1),
}
UNLABELLED = -1
MAX_LABEL = 2**15 - 1
_NUMBER_PATTERNS: dict[DecimalSeparator, str] = {
    ".": r"^[+-]?(\d*|[1-9]\d{0,2}(,\d{2,3})*,\d{3})(\.\d*)?([eE][+-]?\d+)?$",
    ",": r"^[+-]?(\d*|[1-9]\d{0,2}(\.\d{3})+)(,\d*)?([eE][+-]?\d+)?$",
}
_OTHER_SEPARATOR: dict[DecimalSeparator, DecimalSeparator] = {".": ",", ",": "."}


def convert_numbers(values: pl.Series, context: FileContext, dtype: pl.DataType) -> pl.Series:
    """Return finite numbers of the float type `dtype`, and NaN for each empty cell."""
    if is_text(values):
        numbers = _parse_numbers(values.cast(pl.String), context).cast(dtype)
    elif values.dtype.is_numeric() or values.dtype in (pl.Boolean, pl.Null):
        numbers = values.cast(dtype)
    else:
        raise context.create_type_error(values, "numbers")
    numbers = numbers.fill_null(np.nan) if numbers.has_nulls() else numbers
    if np.isinf(numbers.to_numpy()).any():
        problem = f"is not finite in type {dtype}. Correct or empty the cell."
        context.reject_values(values, numbers.is_infinite(), problem)
    return numbers


def convert_labels(values: pl.Series, context: FileContext) -> pl.Series:
    """Return Int16 class indices, and null for each unlabelled account."""
    named = {text.lower(): index for text, index in context.options.label_values.items()}
    if is_text(values) or named:
        replacements = {text: str(index) for text, index in (BOOLEAN_VALUES | named).items()}
        text = values.cast(pl.String).str.strip_chars().str.to_lowercase().replace(replacements)
        text = clean_text(text).str.replace(r"[.,]0{1,2}$", "")
        numbers = text.cast(pl.Float64, strict=False)
        is_unknown = text.is_not_null() & numbers.is_null()
    else:
        numbers = convert_numbers(values, context, pl.Float64()).fill_nan(None)
        is_unknown = pl.Series([False])
    fix = "Use 0, 1, true, false or an empty cell, or map it with --label-value TEXT=CLASS."
    is_valid = numbers.is_between(UNLABELLED, MAX_LABEL) & (numbers == numbers.floor())
    context.reject_values(values, is_unknown | ~is_valid, f"is not a label. {fix}")
    labels = numbers.cast(pl.Int16)
    if not named and (labels == 1).any() and not (labels == 0).any():
        context.reject_values(
            values,
            labels == UNLABELLED,
            "is ambiguous in a column without 0. Pass --label-value=-1=0 if it is the negative "
            "class, or --label-value=-1=-1 if it means unlabelled.",
        )
    return labels.set((labels == UNLABELLED).fill_null(False), None)


def learn_decimal_separator(values: pl.Series, context: FileContext) -> None:
    """Set the file's decimal separator if `values` is valid with exactly one of the two."""
    if context.decimal_separator is None and is_text(values):
        text = _remove_decoration(clean_text(values))
        valid = [mark for mark, form in _NUMBER_PATTERNS.items() if text.str.contains(form).all()]
        if len(valid) == 1:
            context.decimal_separator = valid[0]


def parse_plain_numbers(text: pl.Expr, context: FileContext) -> pl.Expr:
    """Return Float64 for each of `text` that is unambiguous and has no decoration, else null."""
    if not _is_point_certain(context):
        text = text.str.replace(".", "?", literal=True)
    if context.decimal_separator == ",":
        text = text.str.replace(",", ".", literal=True)
    return text.cast(pl.Float64, strict=False)


def _is_point_certain(context: FileContext) -> bool:
    # In a file separated by semicolons, "1.234" can be 1234.
    return context.decimal_separator == "." or (
        context.decimal_separator is None and context.separator != ";"
    )


def _parse_numbers(values: pl.Series, context: FileContext) -> pl.Series:
    numbers = values.to_frame().select(parse_plain_numbers(pl.first(), context)).to_series()
    if numbers.null_count() == values.null_count():
        return numbers

    text = _remove_decoration(clean_text(values))
    learn_decimal_separator(text, context)
    if context.decimal_separator is not None:
        numbers = _parse_with_separator(text, context.decimal_separator)
    else:
        numbers = _parse_with_separator(text, ".")
        comma_numbers = _parse_with_separator(text, ",")
        if comma_numbers.null_count() < numbers.null_count():
            numbers = comma_numbers
        elif numbers.null_count() == text.null_count() and (
            not _is_point_certain(context) or text.str.contains(",", literal=True).any()
        ):
            context.reject_values(
                values,
                numbers != comma_numbers,
                "is ambiguous: the separator can mark decimals or thousands. Pass "
                "--decimal-separator . or --decimal-separator ,",
            )
    context.reject_values(
        values,
        text.is_not_null() & numbers.is_null(),
        "is not a number in the format of the other values. Correct or empty the cell.",
    )
    return numbers


def _remove_decoration(text: pl.Series) -> pl.Series:
    """Remove currency symbols and digit group spaces, and rewrite other minus notations."""
    return (
        text.str.replace_all(r"\s*\p{Sc}\s*", "")
        .str.replace_all(r"[\s'\u2019](\d{3})", "${1}")
        .str.replace(r"^\((.+)\)$|^\u2212(.+)$|^(.+)-$", "-${1}${2}${3}")
    )


def _parse_with_separator(text: pl.Series, separator: DecimalSeparator) -> pl.Series:
    plain = text.str.replace_all(_OTHER_SEPARATOR[separator], "", literal=True)
    numbers = plain.str.replace(",", ".", literal=True).cast(pl.Float64, strict=False)
    return numbers.set(~text.str.contains(_NUMBER_PATTERNS[separator]).fill_null(True), None)
