"""Either bank may book first, and each has its own lag and clock. None of that is a fault."""

import polars as pl
import pytest

from benchmarks.matching.network import START_TIME
from benchmarks.matching.replay import SnapshotSeries
from tests.support.matching import BANK_IDS, Consortium, create_payments, drop_rows, select_faulty

STEP, TIME = pl.col("step"), pl.col("timestamp")
TRUE_STEP = ((TIME - START_TIME) // 300 + 1).cast(pl.Int64)


def create_consortium(changes, payments=None):
    return Consortium(changes, create_payments(6, 100, 60) if payments is None else payments)


def list_statistics(consortium):
    return {
        name: {statistic for each in incidents for statistic in each.evidence}
        for name, incidents in consortium.get_incidents().items()
    }


def alter_amounts(*arguments):
    return lambda rows: rows.with_columns(pl.col("amount") + select_faulty(*arguments))


@pytest.mark.parametrize("has_fault", [False, True])
@pytest.mark.parametrize(
    ("collector_count", "first_step"), [(4, -10_000), (4, 10), (300, -10_000)], ids=str
)
def test_direct_debits_flag_nobody_and_hide_no_fault(collector_count, first_step, has_fault):
    is_collection = (pl.col("dst_bank") == "banka") & (pl.col("end_to_end_id") % 3 == 0)
    is_collection &= (TRUE_STEP % 288 < 40) & (first_step <= TRUE_STEP)
    collector = pl.col("end_to_end_id") // 3 % collector_count
    payments = create_payments(6, 200, 60).with_columns(
        dst=pl.when(is_collection).then(collector).otherwise("dst")
    )
    settlement_step = TRUE_STEP // 288 * 288 + 55

    def book_at_settlement(rows):
        return rows.with_columns(
            step=pl.when(is_collection).then(settlement_step.clip(0)).otherwise(STEP),
            timestamp=pl.when(is_collection)
            .then(START_TIME + 300 * settlement_step)
            .otherwise(TIME),
        )

    changes = dict.fromkeys(BANK_IDS[1:6], book_at_settlement)
    changes["banka"] = alter_amounts(0.3 * has_fault, 20, 60)
    statistics = list_statistics(create_consortium(changes, payments).run_steps(60))
    assert statistics == ({"banka": {"unmatched_rows", "unrecorded_rows"}} if has_fault else {})


@pytest.mark.parametrize("faulty_bank", [None, "banka", "bankf"])
@pytest.mark.parametrize("prompt_count", [1, 3])
def test_banks_that_export_an_hour_later_flag_nobody_and_hide_no_fault(prompt_count, faulty_bank):
    def change_rows(name, rows):
        rows = drop_rows(0.4 * (name == faulty_bank), 20, 60)(rows)
        return rows.with_columns(step=(TRUE_STEP + 12 * (name in BANK_IDS[prompt_count:])).clip(0))

    changes = {name: lambda rows, name=name: change_rows(name, rows) for name in BANK_IDS}
    statistics = list_statistics(create_consortium(changes).run_steps(60))
    assert statistics == ({faulty_bank: {"unrecorded_rows"}} if faulty_bank else {})


@pytest.mark.parametrize("hour_count", [-8, 8])
def test_wrong_machine_clock_flags_no_late_export_and_dates_a_fault_right(hour_count):
    def change_rows(rows):
        rows = drop_rows(0.4, 35, 60)(rows)
        return rows.with_columns(step=pl.when(STEP.is_between(12, 15)).then(16).otherwise(STEP))

    consortium = create_consortium({"banka": change_rows})
    consortium.network.clock_errors["banka"] = 3600 * hour_count
    ((incident,),) = consortium.run_steps(45).get_incidents().values()
    assert abs(incident.started_at - (START_TIME + 300 * 34)) <= 600


def test_fault_that_alters_every_row_shows_in_both_statistics():
    consortium = create_consortium({"banka": alter_amounts(1, 15, 60)}).run_steps(40)
    assert list_statistics(consortium) == {"banka": {"unmatched_rows", "unrecorded_rows"}}


def test_backfill_of_older_history_flags_nobody():
    def add_backfill(rows):
        old = rows.filter(TRUE_STEP.is_between(-288, -1))
        old = old.with_columns(TIME - 8 * 86_400, pl.col("amount") + 1, step=10 + TRUE_STEP % 4)
        return pl.concat([rows, old])

    assert not create_consortium({"banka": add_backfill}).run_steps(25).get_incidents()


def test_merge_of_the_oldest_parts_flags_nobody():
    consortium = create_consortium({}, create_payments(6, 100, 40, history_step_count=400))
    rows = consortium.rows["banka"].sort("step", TIME)
    history = rows.filter(step=0).with_columns(part=TRUE_STEP // 10)
    parts = [(f"old-{i}", each.drop("part")) for i, each in enumerate(history.partition_by("part"))]
    for step in range(21):
        parts += [(f"live-{step}", rows.filter(step=step))] * (step > 0)
        if step >= 10:
            parts = [*parts[3:], (f"merged-{step}", pl.concat(each for _, each in parts[:3]))]
        stops = pl.Series([len(each) for _, each in parts]).cum_sum().to_list()
        series = SnapshotSeries(pl.Series(range(5000)), pl.concat(i for _, i in parts), stops)
        series.parts = tuple(
            part._replace(name=name, digest=name)
            for part, (name, _) in zip(series.parts, parts, strict=True)
        )
        snapshot = series.get_snapshot(len(parts))
        consortium.series["banka"].get_snapshot = lambda _, snapshot=snapshot: snapshot
        consortium.run_steps(step)
    assert 20 in consortium.scored_steps["banka"]
    assert not consortium.get_incidents()


def test_rows_that_are_dated_ahead_hide_no_fault():
    def change_rows(rows):
        days_ahead = (pl.col("end_to_end_id") % 500 == 0) * (pl.col("end_to_end_id") // 500 % 30)
        return alter_amounts(0.3, 15, 60)(rows).with_columns(TIME + 86_400 * days_ahead)

    assert list_statistics(create_consortium({"banka": change_rows}).run_steps(25)).keys() == {
        "banka"
    }


def add_phantoms(rate, change=lambda rows: rows):
    def add_rows(rows):
        added = rows.filter(select_faulty(rate, 35, 80))
        return pl.concat([rows, change(added.with_columns(pl.col("amount") + 3.33))])

    return add_rows


def test_peer_that_posts_its_debits_every_four_hours_is_healthy_and_hides_no_fault():
    def post_debits(rows):
        posting, is_debit = (TRUE_STEP + 47) // 48 * 48, pl.col("src_bank") == "bankb"
        return rows.with_columns(
            step=pl.when(is_debit).then(posting.clip(0)).otherwise(STEP),
            timestamp=pl.when(is_debit).then(START_TIME + 300 * posting - 1).otherwise(TIME),
        )

    consortium = create_consortium({"banka": add_phantoms(0.15), "bankb": post_debits})
    assert list_statistics(consortium.run_steps(60)) == {"banka": {"unmatched_rows"}}


@pytest.mark.parametrize(
    "last_step",
    [
        80,
        pytest.param(
            50, marks=pytest.mark.xfail(reason="new collectors have the same rows", strict=True)
        ),
    ],
)
def test_phantom_credits_of_three_accounts_are_flagged(last_step):
    def select_accounts(rows):
        return rows.filter(dst_bank="banka").with_columns(dst=pl.col("end_to_end_id") // 7 % 3)

    changes = {"banka": add_phantoms(0.5, select_accounts)}
    consortium = create_consortium(changes, create_payments(6, 100, last_step))
    assert consortium.run_steps(last_step).get_incidents()


@pytest.mark.parametrize("paused_banks", [BANK_IDS[:1], BANK_IDS[1:]], ids=["prompt", "late"])
def test_pause_of_the_exports_keeps_the_lag_of_a_prompt_bank_and_its_late_peers(paused_banks):
    def change_rows(name, rows):
        step = (TRUE_STEP + 8 * (name != "banka")).clip(0)
        is_paused = step.is_between(10, 29) & (name in paused_banks)
        return rows.with_columns(step=pl.when(is_paused).then(30).otherwise(step))

    changes = {name: lambda rows, name=name: change_rows(name, rows) for name in BANK_IDS}
    assert not create_consortium(changes, create_payments(5, 150, 55)).run_steps(55).get_incidents()


def test_weak_faults_of_two_counterparties_flag_no_hub():
    is_spoke = (pl.col("src_bank") == "banka") | (pl.col("dst_bank") == "banka")
    payments = create_payments(6, 600, 60).filter(is_spoke | (pl.col("end_to_end_id") % 50 == 0))
    changes = dict.fromkeys(BANK_IDS[1:3], drop_rows(0.06, 10, 60))
    assert "banka" not in create_consortium(changes, payments).run_steps(60).get_incidents()
