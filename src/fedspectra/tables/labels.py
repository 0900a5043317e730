"""Converts a label column to class indices."""

from collections.abc import Mapping

import polars as pl

from fedspectra.tables.context import ASSUMED_PREFIX, AmbiguityError, FileContext, ValueTest
from fedspectra.tables.text import is_missing, is_text, normalize_value

BOOLEAN_VALUES = {
    **dict.fromkeys(("false", "f", "no", "n"), 0),
    **dict.fromkeys(("true", "t", "yes", "y"), 1),
}
UNLABELLED = -1
MAX_LABEL = 2**15 - 1
_INVALID = -2


def convert_labels(values: pl.Series, context: FileContext) -> pl.Series:
    """Return Int16 class indices, and null for each unlabelled account."""
    if not (is_text(values) or values.dtype.is_numeric() or values.dtype in (pl.Boolean, pl.Null)):
        raise context.create_type_error(values, "numbers")
    named = {normalize_value(text): index for text, index in context.options.label_values.items()}
    for text, index in list(named.items()):
        # A key such as "f" can abbreviate "fraud", so it does not also map 0.
        if (number := {"false": 0, "true": 1}.get(text, _parse_integer(text))) is not None:
            named.setdefault(str(number), index)
    if not values.dtype.is_integer() and not values.dtype.is_float():
        values = values.cast(pl.String)
    distinct = values.unique().drop_nulls()
    classes = [_parse_label(normalize_value(str(value)), named) for value in distinct]
    if _INVALID in classes:
        context.reject_values(
            values,
            values.replace_strict(distinct, classes) == _INVALID,
            "is not a label. Use 0, 1, true, false or an empty cell, or map it with "
            "--label-value TEXT=CLASS.",
        )
    _check_ambiguous_labels(values, distinct, named, context)
    labels = pl.Series(
        [None if index == UNLABELLED else index for index in classes], dtype=pl.Int16
    )
    return values.replace_strict(distinct, labels, default=None).cast(pl.Int16)


def _check_ambiguous_labels(
    values: pl.Series, distinct: pl.Series, named: Mapping[str, int], context: FileContext
) -> None:
    """Refuse -1 and F unless the other labels of the whole table show what they mean."""
    spellings = {value: normalize_value(str(value)) for value in distinct}

    def has_label(test: ValueTest) -> bool:
        return any(map(test, spellings.values())) or context.table.has_value(values.name, test)

    def reject_label(test: ValueTest, problem: str) -> None:
        is_ambiguous = values.is_in([value for value, text in spellings.items() if test(text)])
        context.reject_values(values, is_ambiguous, problem, AmbiguityError)

    # A part that first brings one of these has the parts that assumed its absence read again.
    for name, test in {"label 1": _is_one, "label N": _is_letter_n}.items():
        if any(map(test, spellings.values())):
            context.set_format(name, "present")
    if not named and any(map(_is_minus_one, spellings.values())) and not has_label(_is_zero):
        if has_label(_is_one):
            reject_label(
                _is_minus_one,
                "is ambiguous in a column without 0. Pass --label-value=-1=0 if it is the negative "
                "class, or --label-value=-1=-1 if it means unlabelled.",
            )
        context.set_format(ASSUMED_PREFIX + "label 1", "absent")
    if "f" not in named and "f" in spellings.values():
        # PostgreSQL writes a column without a true value as "f" alone.
        may_be_false = "f" in spellings and not has_label(_is_other_zero)
        is_false = may_be_false or has_label(_is_one)
        is_false = is_false or context.table.has_sibling_value(values.name, _is_true)
        if has_label(_is_letter_n) or not is_false:
            reject_label(
                _is_letter_f,
                "is ambiguous: it can mean false or fraud. Pass --label-value F=0 or "
                "--label-value F=1.",
            )
        context.set_format(ASSUMED_PREFIX + "label N", "absent")


def _is_minus_one(value: str) -> bool:
    return _parse_label(value, {}) == UNLABELLED


def _is_zero(value: str) -> bool:
    return _parse_label(value, {}) == 0


def _is_other_zero(value: str) -> bool:
    return _is_zero(value) and value not in ("f", "false")


def _is_one(value: str) -> bool:
    return _parse_label(value, {}) == 1


def _is_true(value: str) -> bool:
    return value in ("t", "true")


def _is_letter_f(value: str) -> bool:
    return value == "f"


def _is_letter_n(value: str) -> bool:
    return value == "n"


def _parse_label(value: str, named: Mapping[str, int]) -> int | None:
    """Return the class of the normalized `value`, None if it is missing, or `_INVALID`."""
    if value not in named and is_missing(value):
        return None
    number = BOOLEAN_VALUES.get(value, _parse_integer(value))
    index = named.get(value, None if number is None else named.get(str(number), number))
    return index if index is not None and UNLABELLED <= index <= MAX_LABEL else _INVALID


def _parse_integer(value: str) -> int | None:
    """Return the integer that the normalized `value` denotes, as "02" and "2e0" do, or None."""
    try:
        number = float(value.replace("_", " "))
    except ValueError:
        return None
    return int(number) if number.is_integer() else None
