"""Decides which feature columns of an accounts table are categories, from all of its parts."""

from collections.abc import Iterator, Sequence
from contextlib import suppress

import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.features import Feature, list_categories, plan_features
from fedspectra.tables.parts import Part
from fedspectra.tables.table import OpenPart, Table, sample_parts, translate_read_errors
from fedspectra.tables.text import clean_text, is_text

_SAMPLED_PART_COUNT = 256
_SAMPLE_SIZE = 10_000
_MIN_COUNTED_CATEGORIES = 256
"""A column with fewer distinct values in its sample is not read to count them all."""


def infer_feature_names(table: Table) -> tuple[str, ...] | None:
    """Return the features that the columns of the first part with rows give in the whole `table`.

    The result is None if there is no such part, or if the only part's first batch gives the same.
    """
    first = next((part for part in table.parts if any(map(len, _iter_batches(table, part)))), None)
    if first is None:
        return None
    opened = OpenPart(table, first)
    columns = opened.converter.number_columns
    parts = [first, *(p for p in sample_parts(table.parts, _SAMPLED_PART_COUNT) if p != first)]
    samples = _sample_columns(table, parts, columns)

    def plan_sample(batch_count: int | None) -> list[Feature]:
        values = {name: _concatenate(batches[:batch_count]) for name, batches in samples.items()}
        return plan_features(opened.header, columns, values, table.options)

    try:
        features = plan_sample(None)
        is_needed = len(table.parts) > 1 or features != plan_sample(1)
    except (InputError, pl.exceptions.PolarsError):  # The table's reader reports it.
        return None
    for column in (feature.column for feature in features if feature.category_bit == 0):
        if samples[column]:
            _count_categories(table, column, samples[column])
    return tuple(feature.name for feature in features) if is_needed else None


def _count_categories(table: Table, column: str, samples: Sequence[pl.Series]) -> None:
    """Raise `LayoutError` if `column` has too many distinct values in all parts together."""
    if pl.concat([each.cast(pl.String) for each in samples]).n_unique() < _MIN_COUNTED_CATEGORIES:
        return
    categories = pl.Series(column, dtype=pl.String)
    for part in table.parts:
        for batch in _iter_batches(table, part, column):
            with suppress(pl.exceptions.PolarsError):  # The reader refuses a nested column.
                text = pl.concat([categories, batch.to_series().cast(pl.String)])
                categories = pl.Series(column, list_categories(text, part.name), pl.String)


def _sample_columns(
    table: Table, parts: Sequence[Part], columns: Sequence[str]
) -> dict[str, list[pl.Series]]:
    """Return values of each column: of every part's first batch, and of later ones while needed.

    A column with one distinct text so far, as in a sorted file, does not show its type yet.
    """
    samples: dict[str, list[pl.Series]] = {name: [] for name in columns}
    open_values: dict[str, set[str]] = {name: set() for name in columns}
    names = {normalize_name(name): name for name in columns}
    for part in parts:
        for batch in _iter_batches(table, part):
            for values in batch:
                name = (
                    values.name
                    if values.name in samples
                    else names.get(normalize_name(values.name))
                )
                if name is None or values.dtype.is_nested() or values.is_empty():
                    continue
                if not is_text(values) and values.dtype not in (pl.Binary, pl.Null):
                    open_values.pop(name, None)
                    samples[name].append(values.head(_SAMPLE_SIZE // len(parts)))
                    continue
                with suppress(pl.exceptions.PolarsError):  # The reader refuses binary data.
                    text = clean_text(values).drop_nulls()
                    sample = text.head(_SAMPLE_SIZE // len(parts))
                    if sample.n_unique() == 1:
                        others = text.filter(text != sample[0]).head(len(sample))
                        sample = pl.concat([sample, others])
                    samples[name].append(sample)
                    if name in open_values:
                        open_values[name].update(sample)
                        if len(open_values[name]) > 1:
                            del open_values[name]
            if not open_values:
                break
    return samples


def _concatenate(batches: Sequence[pl.Series]) -> pl.Series:
    if not any(map(is_text, batches)):
        return pl.Series(dtype=pl.Float32)
    return pl.concat([values.cast(pl.String) for values in batches])


def _iter_batches(table: Table, part: Part, column: str | None = None) -> Iterator[pl.DataFrame]:
    """Yield the unconverted batches of `part`, up to an error, which the table's reader reports."""
    with suppress(InputError), translate_read_errors(part):
        opened = OpenPart(table, part)
        names = [opened.header.require_column(column, "")] if column else []
        for decode in opened.iter_decoders(names):
            batch = decode(opened.context)
            yield batch[names] if names else batch
