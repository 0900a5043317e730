"""A bank with control totals, through the real detector, one round per part."""

from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

from fedspectra.detection.accumulation import RoundContext, add_evidence
from fedspectra.detection.incidents import accept_open_incident
from fedspectra.detection.state import BankState
from fedspectra.graph.transfers import TransferPart
from fedspectra.signature.source_totals.checker import SourceTotalsChecker

START = 20_000 * 86_400
STEP = pl.col("step")
IS_FAULTY = STEP.is_between(10, 21) & (pl.col("draw") < 0.05)


def create_rows(step_count=72):
    """Return 100 rows per slot: a day of history in step 0, and `step_count` parts."""
    generator = np.random.default_rng(0)
    offsets = np.arange(-86_400, 300 * step_count, 3)
    return pl.DataFrame(
        {
            "timestamp": (START + offsets).astype(float),
            "amount": generator.lognormal(4, 1, len(offsets)).round(2),
            "step": np.maximum(offsets // 300 + 1, 0),
            "draw": generator.random(len(offsets)),
        }
    )


def create_totals(rows, period=900, delay_steps=0):
    totals = rows.group_by(period_start=pl.col("timestamp") // period * period).agg(
        row_count=pl.len().cast(float), amount_sum=pl.sum("amount")
    )
    end = pl.col("period_start") + period
    return totals.with_columns(period_end=end, step=(end - START) // 300 + delay_steps)


class Bank:
    def __init__(self, time_kind="instant"):
        self.state, self.checker, self.time_kind = BankState(), SourceTotalsChecker(1500), time_kind

    def run_steps(self, rows, totals, steps=range(73)):
        """Deliver `rows` and `totals` at their `step`, and return the bank's incidents."""
        rows = rows.sort("step", maintain_order=True).cast({"amount": pl.Float32})
        groups = (
            rows.with_row_index()
            .group_by("step", maintain_order=True)
            .agg(pl.first("index"), pl.len(), pl.sum("amount"))
        )
        parts = [
            (step, TransferPart("", f"{step} {amount}", start, start + count))
            for step, start, count, amount in groups.rows()
        ]
        for step in steps:
            graph = SimpleNamespace(
                snapshot=step + 1,
                time_kind=self.time_kind,
                transfer_parts=[part for part_step, part in parts if part_step <= step],
                has_column=lambda name: name in rows,
                get_column=lambda name: rows[name].to_numpy(),
            )
            evidence = self.checker.create_evidence(
                graph, totals.filter(STEP.le(step)), START + 300 * step, self.state
            )
            add_evidence(self.state, evidence, RoundContext(step))
        return self.state.incidents


ROWS = create_rows()
TOTALS = create_totals(ROWS)


@pytest.mark.parametrize(
    ("rows", "kind", "statistic"),
    [
        (ROWS.remove(IS_FAULTY), "drop", "source_deficit"),
        (pl.concat([ROWS, ROWS.filter(IS_FAULTY)]), "phantom", "source_surplus"),
        (ROWS.with_columns(pl.col("amount") + 5 * IS_FAULTY), "phantom", "source_amounts"),
    ],
)
def test_fault_of_five_percent_is_one_incident_with_its_period(rows, kind, statistic):
    (incident,) = Bank().run_steps(rows, TOTALS)
    assert (incident.kind, [*incident.evidence]) == (kind, [statistic])
    assert (incident.started_at, incident.ended_at) == (START + 9 * 300, START + 21 * 300)
    assert incident.opened_version <= 24
    assert 0.02 <= incident.rate <= 0.07


@pytest.mark.parametrize(
    "delivery_step",
    [
        pytest.param(STEP + 4 * IS_FAULTY, id="within_allowed_lateness"),
        pytest.param(pl.when(STEP.is_between(10, 40)).then(41).otherwise(STEP), id="outage"),
        pytest.param((STEP + 35) // 36 * 36, id="export_every_three_hours"),
        pytest.param(
            pl.when(STEP.is_between(10, 21)).then(22 + 40 * pl.col("draw") // 1).otherwise(STEP),
            id="backlog_beside_live_rows",
        ),
    ],
)
def test_late_rows_open_no_incident(delivery_step):
    assert not Bank().run_steps(ROWS.with_columns(step=delivery_step), TOTALS)


def test_routinely_late_source_hides_only_its_own_share():
    arrival = pl.col("timestamp") + 4 * 3600 * (pl.col("draw") > 0.995)
    rows = ROWS.sort(arrival).with_columns(step=((arrival - START) // 300 + 1).clip(0))
    assert not Bank().run_steps(rows, TOTALS)
    (incident,) = Bank().run_steps(rows.remove(STEP.ge(10) & (pl.col("draw") < 0.3)), TOTALS)
    assert incident.kind == "drop"


def test_restated_totals_open_no_incident():
    provisional = create_totals(ROWS.filter(pl.col("draw") < 0.8))
    totals = pl.concat([create_totals(ROWS, delay_steps=4), provisional])
    assert not Bank().run_steps(ROWS, totals)
    assert Bank().run_steps(ROWS, provisional)


def test_late_totals_report_only_a_true_fault():
    totals = create_totals(ROWS, delay_steps=36)
    assert not Bank().run_steps(ROWS, totals)
    (incident,) = Bank().run_steps(ROWS.remove(IS_FAULTY), totals)
    assert incident.started_at == START + 9 * 300


def test_totals_of_expired_rows_open_no_incident():
    assert not Bank().run_steps(ROWS.filter(pl.col("timestamp") > START - 40_000), TOTALS)


def test_rows_with_dates_are_compared_on_the_next_day():
    rows = create_rows(300).with_columns(pl.col("timestamp") // 86_400 * 86_400)
    totals, steps = create_totals(rows, 86_400), [0, *range(280, 301)]
    assert not Bank("date").run_steps(rows, totals, steps)
    (incident,) = Bank("date").run_steps(
        rows.remove(STEP.ge(9) & (pl.col("draw") < 0.05)), totals, steps
    )
    assert incident.kind == "drop"


def test_incident_outlasts_restart_and_ends_with_correction():
    bank, rows = Bank(), ROWS.remove(STEP.ge(10) & (pl.col("draw") < 0.05))
    bank.run_steps(rows, TOTALS, range(30))
    bank.checker = SourceTotalsChecker(1500)
    (incident,) = bank.run_steps(rows, TOTALS, range(30, 50))
    assert incident.is_open
    (incident,) = bank.run_steps(ROWS, TOTALS, range(50, 73))
    assert not incident.is_open


def test_accepted_difference_reopens_only_when_it_grows():
    bank, rows = Bank(), ROWS.remove(pl.col("draw") < 0.05 + 0.3 * STEP.ge(50))
    incidents = bank.run_steps(rows, TOTALS, range(12))
    bank.state = BankState(incidents=accept_open_incident(incidents, 12, START + 12 * 300))
    assert len(bank.run_steps(rows, TOTALS, range(13, 50))) == 1
    assert len(bank.run_steps(rows, TOTALS, range(50, 73))) == 2


def test_feed_with_clearing_delays_may_be_later_than_ever_before():
    delay = pl.when(STEP.ge(1)).then(30).otherwise(2) * 3600
    arrival = pl.col("timestamp") + delay * (pl.col("draw") < 0.1 + 0.5 * STEP.ge(1))
    rows = ROWS.sort(arrival).with_columns(step=((arrival - START) // 300 + 1).clip(0))
    assert not Bank().run_steps(rows, TOTALS)


def test_shuffled_history_is_not_taken_for_late_rows():
    assert Bank().run_steps(ROWS.sort("draw").remove(IS_FAULTY), TOTALS)


IS_DROPPED = STEP.ge(10) & (pl.col("draw") < 0.1)


def test_backfill_of_the_first_slot_closes_no_incident():
    backfill = ROWS.filter(IS_DROPPED & STEP.eq(10)).with_columns(step=pl.lit(31, pl.Int64))
    rows = ROWS.remove(IS_DROPPED).with_columns(step=STEP + STEP.eq(31))
    (incident,) = Bank().run_steps(pl.concat([rows, backfill]), TOTALS)
    assert incident.is_open


def test_restart_closes_no_incident_whose_first_periods_were_corrected():
    bank, rows = Bank(), ROWS.remove(IS_DROPPED & STEP.ge(25))
    bank.run_steps(ROWS.remove(IS_DROPPED), TOTALS, range(40))
    bank.checker = SourceTotalsChecker(1500)
    (incident,) = bank.run_steps(rows, TOTALS, range(40, 73))
    assert incident.is_open


WEEK_ROWS = pl.concat(
    [create_rows(0).with_columns(pl.col("timestamp") - 86_400 * day) for day in range(6, 0, -1)]
    + [create_rows(170)]
)


@pytest.mark.parametrize("lost_share", [0, 0.3])
def test_source_that_begins_to_deliver_hourly_becomes_routine_but_hides_no_drop(lost_share):
    is_late = STEP.ge(1) & (pl.col("draw") < 0.1)
    rows = WEEK_ROWS.remove(STEP.ge(1) & (pl.col("draw") > 1 - lost_share))
    rows = rows.with_columns(step=pl.when(is_late).then((STEP + 23) // 12 * 12).otherwise(STEP))
    (incident,) = Bank().run_steps(rows, create_totals(WEEK_ROWS), range(100))
    assert incident.is_open == bool(lost_share)


def test_one_backlog_hides_no_later_drop():
    rows = WEEK_ROWS.remove(STEP.ge(130) & (pl.col("draw") < 0.2))
    rows = rows.with_columns(step=pl.when(STEP.is_between(5, 100)).then(103).otherwise(STEP))
    (incident,) = Bank().run_steps(rows, create_totals(WEEK_ROWS), [*range(5), *range(101, 165)])
    assert incident.started_at >= START + 300 * 126
