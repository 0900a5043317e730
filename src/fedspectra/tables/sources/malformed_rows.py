"""Finds the rows of a spool that an ingest would refuse, so that they cost no other row."""

from collections.abc import Mapping
from copy import copy
from dataclasses import dataclass, field

import numpy as np
import polars as pl

from fedspectra.arrays import BoolArray, Int64Array
from fedspectra.protocol.errors import InputError
from fedspectra.tables.context import AmbiguityError, FileContext, Formats, LayoutError
from fedspectra.tables.control_totals import convert_totals
from fedspectra.tables.formats import SHARED_PREFIXES
from fedspectra.tables.parts import Part
from fedspectra.tables.table import OpenPart, Table

_CONTEXT_ROW_COUNT = 256
"""So many accepted rows precede the rows under test, and determine their formats."""
_MAX_BISECTION_COUNT = 256
"""An error that names no row is located by bisection. After so many, a refused range stays so."""


@dataclass
class RowCheck:
    """The result of `check_rows`."""

    is_malformed: BoolArray
    columns: list[str]
    """Those that the table reads."""
    formats: Formats = field(default_factory=dict)
    """Those of the other rows, which all parts of the table must share."""
    error: str = ""
    """Why one of the malformed rows is refused."""
    is_provisional: bool = False
    """Whether one is only ambiguous, so that a later part can decide it."""


def check_rows(table: Table, part: Part, required_formats: Formats) -> RowCheck:
    """Return the rows without which the ingest's conversion accepts `part` of `table`.

    Where rows disagree, as in their currency, `required_formats` and then the majority decide.
    Raise `InputError` if the fault is the part's as a whole, such as a missing column.
    """
    opened = OpenPart(table, part)
    rows = pl.concat(decode(opened.context) for decode in opened.iter_decoders())
    check, bisection_count = RowCheck(np.zeros(len(rows), np.bool_), opened.converter.columns), 0
    accepted, pending = np.empty(0, np.int64), [np.arange(len(rows))]
    while pending:
        indices, context = pending.pop(), copy(opened.context)
        try:
            formats = _convert_rows(
                opened, rows, np.append(accepted, indices), context, required_formats
            )
        except LayoutError:
            raise
        except InputError as error:
            named = context.rejected_rows
            is_named = np.isin(indices, [] if named is None else named.to_numpy())
            if isinstance(error, AmbiguityError) and is_named.sum() == len(rows):
                raise  # It costs no other row, and the ingest has more evidence.
            if is_named.any() and not is_named.all():
                pending += sorted([indices[is_named], indices[~is_named]], key=len)
            elif not is_named.any() and len(indices) > 1 and bisection_count < _MAX_BISECTION_COUNT:
                pending += np.array_split(indices, 2)[::-1]
                bisection_count += 1
            else:
                check.is_malformed[indices], check.error = True, str(error)
                check.is_provisional |= isinstance(error, AmbiguityError)
        else:
            accepted = np.append(accepted, indices)[:_CONTEXT_ROW_COUNT]
            check.formats = {**formats, **check.formats}
    return check


def _convert_rows(
    opened: OpenPart,
    rows: pl.DataFrame,
    indices: Int64Array,
    context: FileContext,
    required_formats: Formats,
) -> Mapping[str, str]:
    """Convert the `rows` at `indices`, and return the formats that the table's parts share."""
    context.row_indices = pl.Series(indices)
    currencies = {n: value for n, value in required_formats.items() if n.startswith("currency")}
    context.formats = {**context.formats, **currencies}
    if "period_start" in opened.converter.roles:
        convert_totals(rows[indices], opened.converter.roles, context)
    else:
        opened.converter.convert_batch(rows[indices], context)
    for name, required in required_formats.items():
        if (value := context.formats.get(name, required)) != required:
            raise InputError(
                f"{context.origin}: the {name} is {value}, but the table has {required}."
            )
    shared = {n: value for n, value in context.formats.items() if n.startswith(SHARED_PREFIXES)}
    return {name: value for name, value in shared.items() if name != "columns"}
