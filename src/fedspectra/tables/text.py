"""Missing markers, and the form in which two spellings of one value are equal."""

import re
import unicodedata
from collections.abc import Callable
from decimal import Decimal

import polars as pl

MISSING_MARKERS = [
    *("", "-", ".", "?", "NA", "N/A", "n/a", "#N/A", "<NA>", "NaN", "nan", "NaT"),
    *("None", "NULL", "null", "(null)", "[NULL]", r"\N"),
    *("NONE", "none", "Null", "(NULL)", "[null]", "<null>", "<NULL>", "<nil>", "(blank)"),
    *("0000-00-00", "0000-00-00 00:00:00"),
]
SPREADSHEET_ERROR = r"^#(REF!|VALUE!|DIV/0!|NUM!|NULL!|NAME\?|##+)$"
NON_SCALAR_PREFIX = "\ufffc"
"""Starts a cell that holds a JSON object or array, so that only its row is refused."""
TYPED_NUMBER = r"^[+-]\d+e[+-]\d{4}$"
"""The results of `format_typed_number`."""
_LOWER_CASE_MARKERS = sorted({marker.lower() for marker in MISSING_MARKERS})
_FLOAT_OR_DECIMAL = re.compile(
    r"-?(0|[1-9][0-9]*)\.[0-9]+(e\+?[0-9]{1,2})?|(0e-|-?[0-9]e\+)[0-9]{1,2}"
)
_HYPHEN_BETWEEN_WORDS = re.compile(r"(?<=[^\W\d]{2})-(?=[^\W\d]{2})")


def is_text(values: pl.Series) -> bool:
    """Return whether `values` holds strings, directly or dictionary-encoded."""
    return values.dtype in (pl.String, pl.Categorical, pl.Enum)


def format_typed_number(digits: str) -> str:
    """Return a typed number such as 10.23 for a column of text, as "+1023e-0002".

    It has no decimal separator, so no locale changes it, and no writer has such an exponent.
    """
    sign, coefficient, exponent = Decimal(digits).as_tuple()
    if not isinstance(exponent, int):  # NaN or an infinity
        return digits
    return f"{'+-'[sign]}{''.join(map(str, coefficient))}e{exponent:+05}"


def format_typed_numbers(text: pl.Series) -> pl.Series:
    """Return `text` with each value that has a decimal point as `format_typed_number` gives it."""
    sign, whole, fraction = text.str.extract_groups(r"^(-?)(\d+)\.(\d+)$").struct.unnest()
    exponent = fraction.str.len_bytes().cast(pl.String).str.zfill(4)
    return (sign.replace("", "+") + whole + fraction + "e-" + exponent).fill_null(text)


def clean_text(values: pl.Series) -> pl.Series:
    """Return `values` as trimmed strings, with each missing marker, in any case, as null."""
    text = values.cast(pl.String).str.strip_chars()
    return text.set(text.str.to_lowercase().is_in(_LOWER_CASE_MARKERS).fill_null(False), None)


def normalize_value(text: str) -> str:
    """Return a label or a category without regard to case, spacing and an integer's notation.

    "2.0" is "2", and "Self-employed" is "self_employed". "BBB-", "-1" and "01" stay distinct from
    "BBB" and "1".
    """
    if re.match(TYPED_NUMBER, text):
        text = f"{Decimal(text):f}"
    text = "_".join(unicodedata.normalize("NFKC", text).casefold().strip("\0").split())
    if _FLOAT_OR_DECIMAL.fullmatch(text) and (number := Decimal(text)) == int(number):
        return str(int(number))
    return _HYPHEN_BETWEEN_WORDS.sub("_", re.sub(r"^(-?[0-9]+),(00?|0{4,})$", r"\1", text))


def match_values(text: pl.Series, test: Callable[[str], bool]) -> pl.Series:
    """Return whether each of `text` is not missing and, once normalized, passes `test`."""
    values = {value: normalize_value(value) for value in text.unique().drop_nulls()}
    matches = [raw for raw, value in values.items() if not is_missing(value) and test(value)]
    return text.is_in(matches).fill_null(False)


def is_missing(normalized_value: str) -> bool:
    return normalized_value in _LOWER_CASE_MARKERS
