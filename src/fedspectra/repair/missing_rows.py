"""Finds where a bank's rows are missing, by comparing an incident's rows with earlier ones."""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
import polars as pl

from fedspectra.graph.version import Graph
from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.incident import Incident
from fedspectra.repair.rows import (
    MIN_Z_SCORE,
    Rows,
    find_reference_shift,
    has_displaced_rows,
    is_in_period,
    locate_period,
    measure_time_range,
    sample_rows,
    select_rows,
)
from fedspectra.tables.source import CHANNELS

SCHEMA = pl.Schema(
    {
        "dimension": pl.String(),
        "value": pl.String(),
        "expected_rows": pl.Int64(),
        "observed_rows": pl.Int64(),
    }
)
_HOUR, _DAY = 3600, 86_400
_MAX_PERIOD_COUNT = 200
_MIN_HOURLY_ROW_COUNT = 100
_ACCOUNT_RANGE_COUNT = 64
_MAX_DATE_SHARE = 0.05
_MAX_RATIO = 0.75


class _Sample(NamedTuple):
    """Sampled rows with a column per dimension. Each stands for `weight` rows."""

    frame: pl.DataFrame
    weight: float

    def select_period(self, start: float, end: float, shift: float = 0.0) -> "_Sample":
        frame = self.frame.with_columns(pl.col("period") + shift)
        return self._replace(frame=frame.filter(pl.col("period").is_between(start, end)))


def find_missing_rows(snapshot: Graph, incident: Incident, trusted: Graph | None) -> pl.DataFrame:
    """Return the total, then each period, direction, counterparty, channel and range of accounts
    that lacks clearly more rows than the rest, with `SCHEMA`. It is empty without a reference.

    A full export is compared with the `trusted` one. Without that, the incident's period is
    compared with the same hours of an earlier week or, in a short window, an earlier day.
    """
    account_ids = snapshot.read_account_ids()
    ids = account_ids.gather(sample_rows(range(len(account_ids)))).sort()
    bounds = ids.gather_every(len(ids) // _ACCOUNT_RANGE_COUNT + 1)
    all_rows = range(snapshot.row_count)
    window = measure_time_range(sample := snapshot.read_transfers(sample_rows(all_rows)))
    if trusted is not None:
        observed = _draw_sample(snapshot, all_rows, bounds)
        expected = _draw_sample(trusted, range(trusted.row_count), bounds)
    elif window and (start := incident.started_at) is not None:
        end = incident.ended_at or max(window[1], incident.detected_at or start)
        if sample.timestamp is not None and np.mean(sample.timestamp % _DAY == 0) > _MAX_DATE_SHARE:
            start, end = start - start % _DAY, end - end % _DAY - 1  # Only whole days compare.
        shift = find_reference_shift(start, end, window[0])
        if shift is None or end < start:
            return SCHEMA.to_frame()
        observed, expected = (
            _draw_sample(snapshot, _find_period_rows(snapshot, start - each, end - each), bounds)
            .select_period(start, end, each)
            for each in (0, shift)
        )  # fmt: skip
        window = start, end
    else:
        return SCHEMA.to_frame()
    rows = _compare_samples(snapshot, observed, expected, window)
    return pl.DataFrame(list(rows), SCHEMA, orient="row")


def list_disagreements(disagreements: Sequence[Disagreement]) -> pl.DataFrame:
    """Return the periods in which a counterparty has rows that the bank lacks, with `SCHEMA`."""

    def format_time(unix_time: int) -> str:
        return f"{datetime.fromtimestamp(unix_time, UTC):%Y-%m-%dT%H:%MZ}"

    rows = [
        {
            "dimension": "reconciliation",
            "value": f"{each.direction}s with {each.counterparty} from "
            f"{format_time(each.start_time)} to {format_time(each.end_time)}",
        }
        for each in disagreements
        if each.kind == "missing"
    ]
    return pl.DataFrame(rows, SCHEMA)


def _find_period_rows(snapshot: Graph, start: float, end: float) -> Rows | range:
    """Return the rows with a timestamp from `start` to `end`, or a range that mostly has those."""
    period, located = (start, end), locate_period(snapshot, start, end + 1)
    sampled = sample_rows(located)
    is_dense = 2 * is_in_period(snapshot, sampled, period).sum() > len(sampled)
    if is_dense and not has_displaced_rows(snapshot, period, located):
        return located
    return select_rows(snapshot.row_count, lambda rows: is_in_period(snapshot, rows, period))


def _draw_sample(graph: Graph, rows: Rows | range, bounds: pl.Series) -> _Sample:
    """Describe a sample of `rows`. `bounds` has the first id of each range of accounts."""
    transfers = graph.read_transfers(
        sample_rows(rows), ("timestamp", "src_bank", "dst_bank", "channel")
    )
    senders, receivers = graph.account_rows[transfers.src], graph.account_rows[transfers.dst]
    directions = pl.Series(["foreign", "incoming", "outgoing", "internal"])
    ids = graph.read_account_ids().gather(np.where(senders >= 0, senders, receivers).clip(0))
    names = bounds.cast(pl.String)
    ranges = "from " + names + (" to before " + names.shift(-1)).fill_null("")
    range_indices = bounds.search_sorted(ids.cast(bounds.dtype, strict=False), "right").clip(1) - 1
    columns = {
        "direction": directions.gather(2 * (senders >= 0) + (receivers >= 0)),
        "accounts": ranges.gather(range_indices),
    }
    if transfers.timestamp is not None:
        columns["period"] = pl.Series(transfers.timestamp)
    if transfers.src_bank is not None and transfers.dst_bank is not None:
        codes = np.where(senders >= 0, transfers.dst_bank, transfers.src_bank)
        columns["counterparty"] = pl.Series(graph.bank_codes).gather(codes)
    if transfers.channel is not None:
        columns["channel"] = pl.Series(CHANNELS).gather(transfers.channel)
    return _Sample(pl.DataFrame(columns), len(rows) / max(len(transfers), 1))


def _compare_samples(
    snapshot: Graph, observed: _Sample, expected: _Sample, window: tuple[float, float] | None
) -> Iterator[tuple[str, str, int, int]]:
    """Yield the rows of the result. Periods are compared only within `window`."""
    totals = [round(each.frame.height * each.weight) for each in (expected, observed)]
    yield "total", "all rows", totals[0], totals[1]
    for dimension in ("period", "direction", "counterparty", "channel", "accounts"):
        samples, key = [expected, observed], pl.col(dimension)
        if any(dimension not in each.frame for each in samples):
            continue
        ratio = min(totals[1] / max(totals[0], 1), 1.0)
        if dimension == "period":
            if window is None:
                continue
            samples = [each.select_period(*window) for each in samples]
            key, ratio = (
                _name_periods(snapshot, window[1] - window[0], samples[0].frame.height),
                1.0,
            )
        expected_counts, observed_counts = (
            dict(each.frame.group_by(key).agg(pl.len() * each.weight).iter_rows())
            for each in samples
        )
        for value, expected_count in sorted(expected_counts.items()):
            count, mean = observed_counts.get(value, 0), ratio * expected_count
            error = np.sqrt(count * observed.weight + mean * ratio * expected.weight)
            if count < min(_MAX_RATIO * mean, mean - MIN_Z_SCORE * error):
                yield dimension, str(value), round(expected_count), round(count)


def _name_periods(snapshot: Graph, duration: float, row_count: int) -> pl.Expr:
    """Return the first step, or the hour or day in UTC, of the period that a row is in."""
    times = pl.col("period")
    if snapshot.time_kind == "step":
        return times - times % (duration // _MAX_PERIOD_COUNT + 1)
    is_hourly = snapshot.time_kind == "instant" and duration < max(
        _DAY, _HOUR * row_count / _MIN_HOURLY_ROW_COUNT
    )
    instants = pl.from_epoch(times.cast(pl.Int64))
    return instants.dt.to_string("%Y-%m-%dT%H:00Z" if is_hourly else "%Y-%m-%d")
