"""Converts account columns to Float32 features that mean the same at every bank.

A categorical column `country` becomes `country#0` to `country#7`: the first 8 bits of the SHA-256
digest of its normalized value. Banks therefore need no shared vocabulary, and exchange none.
"""

import hashlib
import re
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from decimal import Decimal
from shlex import quote

import numpy as np
import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import Header, normalize_name
from fedspectra.tables.context import ASSUMED_PREFIX, FileContext, LayoutError
from fedspectra.tables.deletions import classify_marker_name, is_replication_name
from fedspectra.tables.labels import BOOLEAN_VALUES
from fedspectra.tables.marker_columns import find_marker_check
from fedspectra.tables.numbers import (
    COMMON_CURRENCY,
    convert_numbers,
    parse_plain_numbers,
)
from fedspectra.tables.numeric_times import get_scale_name
from fedspectra.tables.source import LABEL_ROLES, BankSource, TableOptions
from fedspectra.tables.text import (
    SPREADSHEET_ERROR,
    clean_text,
    is_missing,
    is_text,
    normalize_value,
)
from fedspectra.tables.text_times import DATE_PREFIX
from fedspectra.tables.timestamps import OTHER_CALENDAR_YEARS, convert_timestamps
from fedspectra.tables.urls import Url

CATEGORY_BIT_COUNT = 8
CATEGORY_LIMIT = 10_000
_SECONDS_PER_DAY = 86_400
_SAMPLE_SIZE = 10_000
_DATE_SAMPLE_SIZE = 64
_MIN_DATE_NUMBER = 32_874
"""1990 as a serial date. A smaller number can be a date feature's own value, in days since 1970."""
_CATEGORY_BIT_NAME = re.compile(r"(.+)#([0-7])")
_REGION_CODE = re.compile(r"[a-z]{2}|emea|apac|latam")
_FRACTION = re.compile(r"-?(0|[1-9][0-9]*)?(\.[0-9]+|,([0-9]{1,2}|[0-9]{4,}))")
_ROW_INDEX_NAME = re.compile(r"|Unnamed: \d+|__index_level_\d+__")
_NUMBER_LIKE = (
    r"^(([A-Z]{3} |[A-Z]{1,2}\p{Sc})?\W*\d[\d.,\s'\u2019]*([eE][+-]?\d+)?\W*( [A-Z]{3})?"
    rf"|{COMMON_CURRENCY} ?-?\d[\d.,\s']*|-?\d[\d.,\s']*{COMMON_CURRENCY}|{SPREADSHEET_ERROR}"
    r"|\D{0,5}\d[\d.,\s']*[.,]\d\d\D{0,5}|[+-]?(?i)inf(inity)?)$"
)
"""A number, with or without a currency, or one with two decimals and any short unit."""
_QUANTITY = r"^\W{0,2}\d([\d.,]* \p{Ll}{1,8}|\d*\.\d+[kKMB])$"
_MAX_QUANTITY_CATEGORIES = 20
"""Terms such as "36 months" are categories. More distinct values than this are a measurement."""


@dataclass(frozen=True)
class Feature:
    """One output column and the file column that it is computed from."""

    name: str
    column: str
    category_bit: int | None = None


def select_feature_columns(
    header: Header, role_columns: Collection[str], options: TableOptions
) -> list[str]:
    """Return the file's columns that features are computed from."""
    if options.features is not None:
        return list(dict.fromkeys(feature.column for feature in _match_schema(header, options)))
    ignored = {
        header.require_column(name, "Correct the name given to --ignore.")
        for name in options.ignore
        if header.find_column(name) or not _may_be_in_other_table(name, options)
    }
    markers = {
        *map(normalize_name, [*options.deletions, *filter(is_replication_name, header.names)])
    }
    markers -= {*map(normalize_name, options.categorical)}
    return [
        header.require_column(name, "")
        for name in header.names
        if name not in role_columns
        and name not in ignored
        and normalize_name(name) not in (*LABEL_ROLES, *markers)
        and not _ROW_INDEX_NAME.fullmatch(name)
    ]


def _may_be_in_other_table(name: str, options: TableOptions) -> bool:
    """Return whether a check of another table than the accounts can ask to ignore `name`."""
    has_topic = isinstance(options, BankSource) and any(
        isinstance(location, Url) and location.scheme == "kafka"
        for table in ("transfers", "labels", "control_totals")
        for location in options.list_locations(table)
    )
    return bool(has_topic or find_marker_check(name) or classify_marker_name(name))


def list_feature_columns(options: TableOptions) -> list[str]:
    """Return the names of the columns that the features of `options` are computed from."""
    matches = ((name, _CATEGORY_BIT_NAME.fullmatch(name)) for name in options.features or ())
    return [*dict.fromkeys(match[1] if match else name for name, match in matches)]


def plan_features(
    header: Header,
    columns: list[str],
    samples: Mapping[str, pl.Series] | None,
    options: TableOptions,
) -> list[Feature]:
    """Return the model's features, or without a model the features that `columns` give.

    `samples` has values of each column. Without it, no column is taken to hold text.
    """
    if options.features is not None:
        return _match_schema(header, options)
    categorical = {
        header.require_column(name, "Correct the name given to --categorical.")
        for name in options.categorical
    }
    features = []
    for column in columns:
        if column in categorical or (samples is not None and _is_categorical(samples[column])):
            features += [
                Feature(f"{column}#{bit}", column, bit) for bit in range(CATEGORY_BIT_COUNT)
            ]
        else:
            features.append(Feature(column, column))
    return features


def convert_features(
    batch: pl.DataFrame, features: list[Feature], context: FileContext
) -> list[pl.Series]:
    """Return one Float32 column for each of `features`."""
    columns = batch.to_dict()
    finite_columns = _convert_finite_columns(columns, features, context)
    codes: dict[str, pl.Series] = {}
    converted = []
    for feature in features:
        if feature.category_bit is None and feature.column in finite_columns:
            values = finite_columns[feature.column]
        elif feature.category_bit is None:
            values = _convert_scalars(columns[feature.column], context)
        else:
            if feature.column not in codes:
                codes[feature.column] = _encode_categories(columns[feature.column], context)
            bits = codes[feature.column] // (1 << feature.category_bit) % 2
            values = bits.cast(pl.Float32).fill_null(np.nan)
        converted.append(values.alias(feature.name))
    _record_date_numbers(finite_columns.values(), context)
    return converted


def _record_date_numbers(columns: Iterable[pl.Series], context: FileContext) -> None:
    """Record the columns of numbers like 45322, 20240131 or Unix times, unlike a date's days."""
    sample = pl.DataFrame([*columns]).head(_DATE_SAMPLE_SIZE).fill_nan(None)
    for matches in sample.select((pl.all().abs() >= _MIN_DATE_NUMBER).mean() >= 0.5):
        if matches[0]:
            context.set_format(get_scale_name(matches), "plain numbers")


def _convert_finite_columns(
    columns: dict[str, pl.Series], features: list[Feature], context: FileContext
) -> dict[str, pl.Series]:
    """Convert the columns of plain, finite numbers in one query, and leave out the others."""
    scalars = {f.column: columns[f.column] for f in features if f.category_bit is None}
    batch = pl.DataFrame(
        [c for c in scalars.values() if c.dtype.is_numeric() or c.dtype == pl.String]
    )
    query = batch.lazy().with_columns(parse_plain_numbers(pl.col(pl.String), context))
    numbers = query.cast(pl.Float32).collect(engine="in-memory")
    # Each call on a column would hand the GIL over, which the other readers compete for.
    is_infinite = numbers.select(pl.all().is_infinite().any()).row(0) if numbers.width else ()
    return {
        column.name: column.fill_null(np.nan) if column.has_nulls() else column
        for column, is_invalid in zip(numbers, is_infinite, strict=True)
        if not is_invalid and column.null_count() == scalars[column.name].null_count()
    }


def _match_schema(header: Header, options: TableOptions) -> list[Feature]:
    features = []
    for name in options.features or ():
        bit_name = None if header.find_column(name) else _CATEGORY_BIT_NAME.fullmatch(name)
        column = header.require_column(
            bit_name[1] if bit_name else name,
            "It is a feature: add it, with empty cells if unknown.",
        )
        features.append(Feature(name, column, int(bit_name[2]) if bit_name else None))
    return features


def _sample_text(values: pl.Series) -> pl.Series:
    sample = clean_text(values.drop_nulls().head(_SAMPLE_SIZE))
    return (sample if sample.count() else clean_text(values)).drop_nulls()


def _is_majority(matches: pl.Series) -> bool:
    return len(matches) > 0 and 2 * matches.sum() >= len(matches)


def _is_boolean(text: pl.Series) -> pl.Series:
    return text.str.to_lowercase().is_in(list(BOOLEAN_VALUES))


def _is_categorical(values: pl.Series) -> bool:
    """A mostly numeric column stays numeric, so that a typing error is reported, not encoded."""
    if not is_text(values) or (text := _sample_text(values)).is_empty():
        return False
    is_scalar = text.str.contains(_NUMBER_LIKE) | text.str.contains(DATE_PREFIX)
    # A frequent word such as "unknown" does not make a category of many different numbers.
    is_distinct_scalar = is_scalar.filter(text.is_first_distinct())
    has_many_scalars = is_distinct_scalar.sum() > 2 and _is_majority(is_distinct_scalar)
    has_many_scalars |= text.unique().str.contains(_QUANTITY).sum() > _MAX_QUANTITY_CATEGORIES
    return not (_is_majority(is_scalar) or has_many_scalars or _is_boolean(text).all())


def _convert_scalars(values: pl.Series, context: FileContext) -> pl.Series:
    is_date = values.dtype in (pl.Date, pl.Datetime)
    if is_text(values):
        text = _sample_text(values)
        is_date = _is_majority(text.str.contains(DATE_PREFIX))
        if _is_majority(_is_boolean(text)):
            digits = {word: str(value) for word, value in BOOLEAN_VALUES.items()}
            values = clean_text(values).str.to_lowercase().replace(digits)
    try:
        if is_date:
            seconds = convert_timestamps(values, context, OTHER_CALENDAR_YEARS)
            return (seconds / _SECONDS_PER_DAY).cast(pl.Float32)
        numbers = convert_numbers(values, context, pl.Float32())
        _record_date_numbers([numbers], context)
        return numbers
    except InputError as error:
        if context.options.features is not None and not context.table.has_inferred_features:
            if not _is_categorical(values):
                raise
            raise type(error)(
                f"{error} If the column has categories, the policy's feature_names must have "
                f'"{values.name}#0" to "{values.name}#{CATEGORY_BIT_COUNT - 1}" in its place.'
            ) from None
        name, kind = quote(values.name), "date" if is_date else "numeric feature"
        raise type(error)(
            f"{error} Pass --categorical {name} or --ignore {name} if the column is not a {kind}."
        ) from None


def list_categories(text: pl.Series, origin: str) -> list[str]:
    """Return the distinct values of `text`, or raise `LayoutError` if they are identifiers."""
    categories = [category for category in text.unique().head(CATEGORY_LIMIT + 3) if category]
    if len(categories) > CATEGORY_LIMIT:
        raise LayoutError(
            f'{origin}: text column "{text.name}" has more than {CATEGORY_LIMIT} '
            f"distinct values, such as {categories[0][:60]!r}, so it is not a category. "
            f"Pass --ignore {quote(text.name)} to skip it."
        )
    return categories


def _encode_categories(values: pl.Series, context: FileContext) -> pl.Series:
    if values.dtype.is_nested():
        raise context.create_type_error(values, "strings")
    text = values.cast(pl.String)
    categories = list_categories(text, context.origin)
    codes = pl.Series(_hash_categories(categories, values.name, context), dtype=pl.UInt8)
    return text.replace_strict(categories, codes, default=None).cast(pl.UInt8)


def _normalize_category(text: str) -> str:
    """Return `normalize_value` of `text`, with one spelling for 0.5, 0.50, .5 and 0,50."""
    value = normalize_value(text)
    return (
        f"{Decimal(value.replace(',', '.')).normalize():f}" if _FRACTION.fullmatch(value) else value
    )


def _is_region_code(value: str) -> bool:
    return bool(_REGION_CODE.fullmatch(value)) and not is_missing(value)


def _hash_categories(categories: list[str], column: str, context: FileContext) -> list[int | None]:
    """Return the code of each of a column's distinct `categories`, or None if it is missing.

    NA is Namibia or North America if another value in the table is a region code, and otherwise
    missing.
    """
    values = [_normalize_category(category) for category in categories]
    present = {value for value in values if not is_missing(value)}
    name = f"NA in {normalize_name(column)}"
    if any(map(_is_region_code, present)) or (
        "na" in values and context.table.has_value(column, _is_region_code)
    ):
        context.set_format(name, "category")
        present.add("na")
    elif "na" in values:
        context.set_format(ASSUMED_PREFIX + name, "missing")
    return [
        hashlib.sha256(value.encode()).digest()[0] if value in present else None for value in values
    ]
