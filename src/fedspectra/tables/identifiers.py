"""Converts id columns without changing any id."""

from decimal import Decimal

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.tables.context import FileContext
from fedspectra.tables.id_format import apply_id_format
from fedspectra.tables.keys import ZERO_FRACTION, export_values, view_text
from fedspectra.tables.text import MISSING_MARKERS, SPREADSHEET_ERROR, TYPED_NUMBER, is_text

ZERO_FRACTION_FORMAT = "digits in a zero fraction of"
"""With a role, starts the name of each format that is the digit count of a suffix such as ".00"."""
SUB_ACCOUNT_FORMAT = "digits in a sub-account"
"""The same, without a role, for a suffix that is no zero fraction, such as ".01" or "-00"."""
MISSING_IDS = [*MISSING_MARKERS, "NOTPROVIDED"]
_ROUNDED_NUMBER = r"^(\d([.,]\d+)?[eE]\+\d+|\d\.\d+E\d+|\d{16,}\.0)$"
_GROUPED_NUMBER = r"^[1-9]\d{0,2}([,.'\xa0\u202f]\d{3})+$"
_EXACT_SCIENTIFIC = r"^-?([1-9]\.\d+E\d+|\d\.\d{16,}e\+\d+|0E-\d\d?)$"
"""A JVM double, a float from `numpy.savetxt`, or a JVM decimal zero: none has lost digits."""
_PLACEHOLDER_REFERENCE = (
    r"(?i)^(not[ _-]?(provided|available|applicable)|non?[ _-]?ref|unknown|none|null|0+)$"
)
_UNGROUPED_DECIMAL = r"^(?:(-?[1-9]\d{3,})[.,]000|(-?\d+),(?:0|00|0{4,}))$"
"""Zeros that are no group of thousands. A key must not depend on the other ids of its batch."""
_COMMA, _POINT = b",."


def convert_ids(values: pl.Series, context: FileContext) -> pl.Series:
    """Return integer or String ids, and null for each missing one.

    A typed text column stays text. A CSV column is integer if that changes none of its ids.
    """
    if values.dtype.is_integer() and values.dtype not in (pl.Int128, pl.UInt128):
        return values
    if values.dtype.is_float():
        return _convert_float_ids(values.fill_nan(None), context)
    if values.dtype.is_decimal():
        return _infer_ids(values.cast(pl.String).str.replace(r"\.0+$", ""), context)
    if values.dtype == pl.Binary:
        return _clean_text_ids(_decode_binary_ids(values, context), context)
    if is_text(values) and context.separator is None:
        return _clean_text_ids(values.cast(pl.String), context)
    if is_text(values) or values.dtype.is_numeric() or values.dtype == pl.Null:
        return _infer_ids(values.cast(pl.String), context)
    raise context.create_type_error(values, "integers or strings")


def convert_account_ids(values: pl.Series, context: FileContext) -> pl.Series:
    """Return `convert_exact_ids` under `id_matching`."""
    return apply_id_matching(convert_exact_ids(values, context), context)


def convert_exact_ids(values: pl.Series, context: FileContext) -> pl.Series:
    """Return `convert_ids` of an `account_id`, `src` or `dst` column, in the `id_format`."""
    if not (id_format := context.options.id_format):
        return convert_ids(values, context)
    if is_text(values) or values.dtype.is_decimal():
        # `convert_ids` would remove a last field of zeros as a fraction.
        values = apply_id_format(values.cast(pl.String), id_format)
    text = convert_ids(values, context).cast(pl.String)
    return text if text.equals(values, check_dtypes=True) else apply_id_format(text, id_format)


def apply_id_matching(ids: pl.Series, context: FileContext) -> pl.Series:
    """Return the results of `convert_ids` as `id_matching` spells them."""
    if context.options.id_matching != "loose" or ids.dtype != pl.String:
        return ids
    return normalize_loose_ids(ids)


def normalize_loose_ids(ids: pl.Series) -> pl.Series:
    """Return the String `ids` in upper case, without punctuation and leading zeros."""
    text = _remove_zero_fractions(ids).str.to_uppercase().str.replace_all(r"(^-)|[\W_]", "${1}")
    return text.str.replace(r"^0+(.)", "${1}")


def record_id_suffixes(values: pl.Series, role: str, context: FileContext) -> None:
    """Set the formats for the suffixes of the unconverted `values` that loose matching removes."""
    if not (is_text(values) or values.dtype.is_decimal()):
        return
    ids = values.cast(pl.String).str.extract(r'^[\s="]*(\d+[\W_]\d+)[\s\x00"]*$').drop_nulls()
    suffixes = ids.str.extract(r"(\d+)$")
    is_fraction = _remove_zero_fractions(ids) != ids
    if values.dtype.is_decimal():
        is_fraction |= ids.str.contains(r"\.0+$")
    # One digit after another separator is usually a check digit, and no evidence against floats.
    has_check_digit = ids.str.contains(r"\d[^\d.,]\d$")
    for prefix, is_selected in (
        (f"{ZERO_FRACTION_FORMAT} {role}", is_fraction),
        (SUB_ACCOUNT_FORMAT, ~is_fraction & ~has_check_digit),
    ):
        for digit_count in suffixes.filter(is_selected).str.len_chars().unique():
            context.set_format(f"{prefix} {digit_count}", str(digit_count))


def _remove_zero_fractions(ids: pl.Series) -> pl.Series:
    text = ids.str.replace(rf"^(-?\d+){ZERO_FRACTION}$", "${1}")
    return text.str.replace(_UNGROUPED_DECIMAL, "${1}${2}")


def convert_references(values: pl.Series, context: FileContext) -> pl.Series:
    """Return `convert_ids` of a transfer's reference, with a placeholder as null."""
    ids = convert_ids(values, context)
    if is_text(ids) and (is_placeholder := ids.str.contains(_PLACEHOLDER_REFERENCE)).any():
        return ids.set(is_placeholder.fill_null(False), None)
    return ids


def _has_plain_characters(text: pa.LargeStringArray) -> bool:
    """Return whether `text` is ASCII without any character that the clean-up of ids looks for."""
    offsets, characters = view_text(text)
    return not _has_special_character(characters[offsets[0] :])


@compile_kernel
def _has_special_character(characters: NDArray[np.uint8]) -> bool:
    is_special = False
    for index in range(len(characters)):
        character = np.int8(characters[index])
        is_special |= (character <= _COMMA) | (character == _POINT)
    return is_special


def _decode_binary_ids(values: pl.Series, context: FileContext) -> pl.Series:
    """Return text, or the hexadecimal digits of 16-byte values that are not text: UUIDs."""
    try:
        return values.cast(pl.String)
    except pl.exceptions.PolarsError:
        if (values.bin.size() == 16).all():
            return values.bin.encode("hex")
        raise context.create_type_error(values, "integers or strings") from None


def _convert_float_ids(values: pl.Series, context: FileContext) -> pl.Series:
    limit = 2.0**53 if values.dtype == pl.Float64 else 2.0**24
    context.reject_values(
        values,
        (values.abs() >= limit) | (values != values.floor()),
        f"is not an exact id in type {values.dtype}. Export the column as integers or strings.",
    )
    return values.cast(pl.Int64)


def _infer_ids(text: pl.Series, context: FileContext) -> pl.Series:
    if (integers := _parse_canonical_integers(text)) is None:
        text = _clean_text_ids(text, context)
        integers = _parse_canonical_integers(text)
    return text if integers is None else integers


def _clean_text_ids(text: pl.Series, context: FileContext) -> pl.Series:
    is_plain = _has_plain_characters(export_values(text))
    text = (
        text if is_plain else text.str.strip_chars_end("\0").str.strip_chars().str.normalize("NFC")
    )
    if not is_plain and text.str.contains("^[=#]").any():
        problem = "is a spreadsheet error, not an id. Correct the cell."
        context.reject_values(text, text.str.contains(SPREADSHEET_ERROR), problem)
        text = text.str.replace(r'^="(.*)"$', "${1}")  # This formula preserves leading zeros.
    if (is_null := text.is_in(MISSING_IDS)).any():
        text = text.set(is_null.fill_null(False), None)
    if not is_plain and text.str.contains(r"[.,+'\xa0\u202f]").any():
        text = expand_scientific_ids(text)
        text = _restore_typed_ids(text, context)
        problem = "is an id that was reformatted as a number. Export the column as text, or "
        if context.separator is not None or context.has_records:
            fix = "use Parquet if the ids really have this form."
            context.reject_values(text, text.str.contains(_ROUNDED_NUMBER), problem + fix)
        if context.separator is not None:
            if not (context.options.id_matching or context.options.id_format):
                fix = "pass --id-matching exact if the ids really have this form."
                context.reject_values(text, text.str.contains(_GROUPED_NUMBER), problem + fix)
            text = text.str.replace(r"^(-?\d{1,15}),0+$", "${1}")
        # A writer that holds integers as floats adds ".0", which would break the join.
        text = text.str.replace(r"^(-?\d{1,15})\.0$", "${1}")
        text = text.str.replace_all(r"[\xa0\u202f]", " ")
    return text


def _restore_typed_ids(text: pl.Series, context: FileContext) -> pl.Series:
    """Return each `TYPED_NUMBER` among `text` as a decimal column gives it, or refuse a float."""
    if (numbers := text.filter(text.str.contains(TYPED_NUMBER)).unique()).is_empty():
        return text
    digits = pl.Series([f"{Decimal(number):f}" for number in numbers])
    restored = text.replace(numbers, digits.str.replace(r"\.0+$", ""))
    is_rounded = text.is_in(numbers.filter(~digits.str.contains(".", literal=True)).implode())
    problem = "is not an exact id, but a float. Export the column as integers or strings."
    context.reject_values(restored, is_rounded, problem)
    return restored


def expand_scientific_ids(text: pl.Series) -> pl.Series:
    """Rewrite 1.2345678E7, as the JVM prints a double, if it is an exact integer."""
    if not (is_double := text.str.contains(_EXACT_SCIENTIFIC)).any():
        return text
    numbers = text.cast(pl.Float64, strict=False)
    is_exact = is_double & (numbers.abs() < 2.0**53) & (numbers == numbers.floor())
    integers = numbers.cast(pl.Int64, strict=False).cast(pl.String)
    return integers.zip_with(is_exact.fill_null(False), text)


def _parse_canonical_integers(text: pl.Series) -> pl.Series | None:
    """Return `text` as Int64, or None if that would change an id such as "007" or "+7"."""
    if text.head(64).cast(pl.Int64, strict=False).null_count() > text.head(64).null_count():
        return None
    integers = text.cast(pl.Int64, strict=False)
    if integers.null_count() > text.null_count():
        return None
    # The cast accepts only a sign and digits, so these prefixes are all the other spellings.
    has_prefix = pl.any_horizontal(
        pl.first().str.starts_with(prefix) for prefix in ("0", "+", "-0")
    )
    is_changed = text.to_frame().select((has_prefix & (pl.first() != "0")).any()).item()
    return None if is_changed else integers
