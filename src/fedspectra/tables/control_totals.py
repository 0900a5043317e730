"""Reads `input.control_totals`: the row counts and sums that a source system states by period."""

from dataclasses import replace

import polars as pl

from fedspectra.tables.compression import has_content
from fedspectra.tables.context import FileContext, TableProbe
from fedspectra.tables.listing import list_location
from fedspectra.tables.numbers import convert_numbers
from fedspectra.tables.numeric_times import MIN_CALENDAR_SECONDS
from fedspectra.tables.parts import Part
from fedspectra.tables.source import CONTROL_TOTAL_ROLES, Location, TableOptions
from fedspectra.tables.table import OpenPart, Table, translate_read_errors
from fedspectra.tables.timestamps import convert_timestamps

_NO_TOTALS = pl.DataFrame(schema=dict.fromkeys(CONTROL_TOTAL_ROLES, pl.Float64))
_DAY_SECONDS = 86_400


class ControlTotalsReader:
    """Reads each revision of each part once."""

    def __init__(self) -> None:
        self._frames: dict[tuple[str, str], pl.DataFrame] = {}

    def read_totals(self, location: Location, options: TableOptions) -> pl.DataFrame:
        """Return the Float64 columns `CONTROL_TOTAL_ROLES` of all parts at `location`.

        The bounds are whole Unix seconds, and `period_end` is exclusive. An absent `amount_sum` is
        NaN. Raise `InputError` if a part is invalid.
        """
        parts = list_location(location, options, may_be_empty=True).parts
        table = Table(parts, CONTROL_TOTAL_ROLES, options)
        parts_by_key = {(each.key, each.revision): each for each in parts}
        self._frames = {key: each for key, each in self._frames.items() if key in parts_by_key}
        for key, part in parts_by_key.items():
            if key not in self._frames:
                self._frames[key] = _read_part(table, part) if has_content(part) else _NO_TOTALS
        return pl.concat([_NO_TOTALS, *self._frames.values()], rechunk=True)


def _read_part(table: Table, part: Part) -> pl.DataFrame:
    opened, frames = OpenPart(table, part), []
    context = replace(opened.context, table=TableProbe())
    with translate_read_errors(part):
        for decode in opened.iter_decoders():
            batch = decode(context)
            frames.append(convert_totals(batch, opened.converter.roles, context))
            context.row_offset += len(batch)
    part.check_unchanged()
    return pl.concat(frames)


def convert_totals(
    batch: pl.DataFrame, roles: dict[str, str], context: FileContext
) -> pl.DataFrame:
    """Return the canonical frame of `batch`. `roles` maps each role to its column."""
    values = {role: batch[name] for role, name in roles.items()}
    starts, ends = (convert_timestamps(values[role], context) for role in CONTROL_TOTAL_ROLES[:2])
    counts = convert_numbers(values["row_count"], context, pl.Float64())
    for role, numbers in zip(CONTROL_TOTAL_ROLES, (starts, ends, counts), strict=False):
        context.reject_values(values[role], numbers.is_nan(), f"is no {role}. Complete the row.")
    is_invalid = (counts < 0) | (counts != counts.floor())
    context.reject_values(values["row_count"], is_invalid, "is not a whole number of rows.")
    # An inclusive end is the period's last second, such as 23:59:59, or its only date.
    starts, ends, is_calendar = starts.floor(), ends.ceil(), starts >= MIN_CALENDAR_SECONDS
    ends += (is_calendar & (starts % 60 == 0) & (ends % 60 == 59)).cast(pl.Float64)
    is_one_date = is_calendar & (starts == ends) & (starts % _DAY_SECONDS == 0)
    ends += _DAY_SECONDS * is_one_date.cast(pl.Float64)
    problem = "is not after period_start. A period includes its start, and not its end."
    context.reject_values(values["period_end"], ends <= starts, problem)
    sums = pl.repeat(float("nan"), len(counts), dtype=pl.Float64, eager=True)
    if "amount_sum" in values:
        sums = convert_numbers(values["amount_sum"], context, pl.Float64())
    return pl.DataFrame(dict(zip(CONTROL_TOTAL_ROLES, (starts, ends, counts, sums), strict=True)))
