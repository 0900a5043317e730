"""A direct debit's credit precedes its debit by up to a day, also at an unknown collector."""

import polars as pl
import pytest

from benchmarks.matching.network import START_TIME
from tests.support.matching import (
    BANK_IDS,
    Consortium,
    create_payments,
    drop_rows,
    select_faulty,
)

TIME, REFERENCE = pl.col("timestamp"), pl.col("end_to_end_id")
TRUE_STEP = ((TIME - START_TIME) // 300 + 1).cast(pl.Int64)


def book_at_settlement(name, is_collection, settlement_step, has_originator_times=False):
    """Return the change of bank `name`, which pays `is_collection` daily in `settlement_step`."""
    step = (TRUE_STEP - settlement_step + 300) // 288 * 288 + settlement_step
    is_debit = is_collection & (pl.col("src_bank") == name)
    time = TIME if has_originator_times else START_TIME + 300 * step - 1
    return lambda rows: rows.with_columns(
        step=pl.when(is_debit).then(step.clip(0)).otherwise("step"),
        timestamp=pl.when(is_debit).then(time).otherwise(TIME),
    )


@pytest.mark.parametrize("has_fault", [False, True])
def test_rare_collectors_flag_no_payer_and_hide_no_drop(has_fault):
    is_collection = pl.col("dst_bank").is_in(BANK_IDS[:3]) & (REFERENCE % 8 == 0)
    payments = create_payments(6, 200, 50).with_columns(
        dst=pl.when(is_collection)
        .then(pl.col("dst") // 10**6 * 10**6 + 5000 + REFERENCE % 99_991)
        .otherwise("dst")
    )
    changes = {name: book_at_settlement(name, is_collection, -10) for name in BANK_IDS}
    book = changes["bankf"]
    changes["bankf"] = lambda rows: drop_rows(0.3 * has_fault, 25, 50)(book(rows))
    incidents = Consortium(changes, payments).run_steps(50).get_incidents()
    assert list(incidents) == ["bankf"] * has_fault


@pytest.mark.parametrize("has_fault", [False, True])
def test_rare_collectors_flag_no_bank_that_exports_late_and_hide_no_phantoms(has_fault):
    is_collection = (pl.col("dst_bank") == "banka") & (REFERENCE % 14 == 0)
    payments = create_payments(6, 200, 100).with_columns(
        dst=pl.when(is_collection).then(5000 + REFERENCE % 99_991).otherwise("dst")
    )

    def export_late(rows):
        added = rows.filter(select_faulty(0.4 * has_fault, 30, 100))
        added = added.with_columns(end_to_end_id=REFERENCE + 1, amount=pl.col("amount") + 1)
        return pl.concat([rows, added]).with_columns(step=(TRUE_STEP + 20).clip(0))

    changes = {name: book_at_settlement(name, is_collection, -10) for name in BANK_IDS}
    incidents = (
        Consortium(changes | {"banka": export_late}, payments).run_steps(100).get_incidents()
    )
    assert list(incidents) == ["banka"] * has_fault


def test_originator_timestamps_turn_no_pending_direct_debits_into_a_fault_of_the_history():
    is_collection, is_batch = REFERENCE % 5 == 0, REFERENCE % 5 == 1
    changes = {
        name: book_at_settlement(name, is_collection, 20, name == "banka") for name in BANK_IDS
    }

    def delay_credits(name, rows):
        swapped = rows.rename({"src_bank": "dst_bank", "dst_bank": "src_bank"})
        booked = book_at_settlement(name, is_batch, 20, name == "banka")(swapped)
        return changes[name](booked.rename({"src_bank": "dst_bank", "dst_bank": "src_bank"}))

    consortium = Consortium(
        {name: lambda rows, name=name: delay_credits(name, rows) for name in BANK_IDS},
        create_payments(7, 40, 10, history_step_count=6 * 288),
    )
    assert not consortium.run_steps(10).get_incidents()


def test_phantom_credits_of_three_accounts_are_flagged_once_a_settlement_has_passed_them():
    is_collection = (pl.col("dst_bank") == "banka") & (REFERENCE % 5 == 0)
    payments = create_payments(6, 100, 110).with_columns(
        dst=pl.when(is_collection).then(10 + REFERENCE // 5 % 4).otherwise("dst")
    )

    def add_phantoms(rows):
        added = rows.filter(select_faulty(0.5, 5, 110), dst_bank="banka")
        return pl.concat([rows, added.with_columns(dst=REFERENCE // 7 % 3)])

    changes = {name: book_at_settlement(name, is_collection, 100) for name in BANK_IDS}
    consortium = Consortium(changes | {"banka": add_phantoms}, payments)
    assert not consortium.run_steps(99).get_incidents()
    assert list(consortium.run_steps(110).get_incidents()) == ["banka"]


TOLERATED_SHARE = pytest.mark.xfail(
    reason="unmatched credits are tolerated up to the unknown collectors' share",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("collection_percentage", [0, pytest.param(20, marks=TOLERATED_SHARE)])
def test_phantoms_of_10_percent_are_flagged_beside_rare_collectors(collection_percentage):
    is_collection = (pl.col("dst_bank") == "banka") & (collection_percentage > REFERENCE % 100)
    payments = create_payments(6, 200, 60).with_columns(
        dst=pl.when(is_collection).then(5000 + REFERENCE % 99_991).otherwise("dst")
    )

    def add_phantoms(rows):
        added = rows.filter(select_faulty(0.1, 5, 60))
        added = added.with_columns(end_to_end_id=REFERENCE + 1, amount=pl.col("amount") + 1)
        return pl.concat([rows, added])

    changes = {name: book_at_settlement(name, is_collection, 30) for name in BANK_IDS}
    consortium = Consortium(changes | {"banka": add_phantoms}, payments)
    assert list(consortium.run_steps(60).get_incidents()) == ["banka"]


@pytest.mark.xfail(reason="their credits equal phantoms until the settlement", strict=True)
def test_four_times_the_usual_rare_collectors_flag_nobody():
    percentage = pl.when(TRUE_STEP > 0).then(20).otherwise(5)
    is_collection = (pl.col("dst_bank") == "banka") & (percentage > REFERENCE % 100)
    payments = create_payments(6, 200, 30).with_columns(
        dst=pl.when(is_collection).then(5000 + REFERENCE % 99_991).otherwise("dst")
    )
    changes = {name: book_at_settlement(name, is_collection, -10) for name in BANK_IDS}
    assert not Consortium(changes, payments).run_steps(30).get_incidents()


@pytest.mark.xfail(reason="invented credits of a few accounts have the same rows", strict=True)
def test_new_collectors_that_settle_later_than_the_known_ones_flag_nobody():
    is_credit = pl.col("dst_bank") == "banka"
    is_known = is_credit & (REFERENCE % 5 == 0)
    is_new = is_credit & ~is_known & (REFERENCE // 5 % 3 == 0) & (TRUE_STEP >= 5)
    accounts = pl.when(is_known).then(10 + REFERENCE // 5 % 4).when(is_new)
    payments = create_payments(6, 100, 110).with_columns(
        dst=accounts.then(4000 + REFERENCE // 1000 % 3).otherwise("dst")
    )
    step = pl.when(is_known).then((TRUE_STEP + 35) // 24 * 24).otherwise(TRUE_STEP + 288)

    def delay_debits(rows):
        return rows.with_columns(
            step=pl.when(is_known | is_new).then(step.clip(0)).otherwise("step"),
            timestamp=pl.when(is_known | is_new).then(START_TIME + 300 * step - 1).otherwise(TIME),
        )

    consortium = Consortium(dict.fromkeys(BANK_IDS[1:], delay_debits), payments)
    assert not consortium.run_steps(110).get_incidents()
