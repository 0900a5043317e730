from dataclasses import replace

import polars as pl
import pytest

from benchmarks.detection.generators.economy import (
    FAULT_CATEGORIES,
    Settings,
    generate_snapshots,
    plan_consortium,
)

SETTINGS = Settings(
    bank_count=4,
    snapshot_count=3,
    account_count_range=(1_000, 2_000),
    columns=("amount", "timestamp", "transfer_id"),
    corrupted_fraction=1,
    fault_rates=(0.2,),
    timings=("from_start",),
)


def generate_all(settings):
    return [each for plan in plan_consortium(settings) for each in generate_snapshots(plan)]


@pytest.mark.parametrize("kind", FAULT_CATEGORIES)
def test_fault_affects_the_stated_share_of_rows(kind):
    for snapshot in generate_all(replace(SETTINGS, fault_kinds=(kind,))):
        clean_count = len(snapshot.clean_transfers)
        genuine = snapshot.transfers.filter(~snapshot.is_spurious)
        adds_rows = FAULT_CATEGORIES[kind] != ("drop",)
        loses_rows = "drop" in FAULT_CATEGORIES[kind] or kind == "wrong_join"
        assert genuine.join(snapshot.clean_transfers, on=genuine.columns, how="anti").is_empty()
        assert snapshot.is_spurious.sum() / clean_count == pytest.approx(0.2 * adds_rows, abs=0.05)
        assert 1 - len(genuine) / clean_count == pytest.approx(0.2 * loses_rows, abs=0.05)
        has_repeated_ids = snapshot.transfers["transfer_id"].is_duplicated().any()
        assert has_repeated_ids == (kind == "replayed_batch")


def test_faults_do_not_change_the_clean_data():
    healthy = generate_all(replace(SETTINGS, corrupted_fraction=0))
    for expected, actual in zip(healthy, generate_all(SETTINGS), strict=True):
        assert actual.clean_transfers.equals(expected.transfers)
        assert actual.accounts.equals(expected.accounts)


def test_appends_follow_the_previous_rows():
    plan = plan_consortium(replace(SETTINGS, mode="append", corrupted_fraction=0))[0]
    first, *appends = generate_snapshots(plan)
    appended = pl.concat(snapshot.transfers for snapshot in appends)
    assert all(snapshot.is_append for snapshot in appends)
    assert appended["timestamp"].min() >= first.transfers["timestamp"].max()
    assert 0 < len(appended) < 0.2 * len(first.transfers)
