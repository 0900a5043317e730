"""The widths of the fields of ids such as 30-000162-8, which loose matching does not retain."""

import re

import polars as pl

from fedspectra.tables.context import FileContext, Formats

ID_FIELD = re.compile(r"[^\W_]+")
_WIDTH_FORMAT = "minimum width of an id field"
_MAX_FIELD_COUNT = 8

FieldWidths = dict[tuple[int, int], int]
"""By an id's field count and a field index from 1, the field's minimum number of characters."""


def record_field_widths(ids: pl.Series, context: FileContext) -> None:
    """Set a format for the minimum width of each field of `ids` after the first."""
    if ids.dtype != pl.String:
        return
    fields = ids.filter(ids.str.contains(r"[\W_]")).str.extract_all(ID_FIELD.pattern)
    counts = fields.list.len()
    for count in counts.filter(counts <= _MAX_FIELD_COUNT).unique():
        selected = fields.filter(counts == count)
        for index in range(1, count):
            value = f"{count} {index} {selected.list.get(index).str.len_chars().min()!s}"
            context.set_format(f"{_WIDTH_FORMAT} {value}", value)


def parse_field_widths(formats: Formats) -> FieldWidths:
    """Return the minimum of the widths that `record_field_widths` has set in `formats`."""
    widths: FieldWidths = {}
    for name, value in formats.items():
        if name.startswith(_WIDTH_FORMAT):
            count, index, width = map(int, value.split())
            widths[count, index] = min(width, widths.get((count, index), width))
    return widths


def pad_inner_fields(text: str, widths: FieldWidths) -> str:
    """Return `text` with just the leading zeros that each field needs to reach its `widths`."""
    fields = ID_FIELD.findall(text)
    padded = (
        field.lstrip("0").zfill(widths.get((len(fields), index), len(field)))
        for index, field in enumerate(fields)
    )
    return ID_FIELD.sub(lambda _: next(padded), text)


def list_separator_variants(text: str) -> list[str]:
    """Return `text` with its own and with each common separator, in its own and in either case."""
    variants = [text, *(separator.join(ID_FIELD.findall(text)) for separator in "-/._ ")]
    return [each for variant in variants for each in (variant, variant.upper(), variant.lower())]
