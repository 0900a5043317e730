from collections import Counter

import numpy as np
import polars as pl
import pytest

from benchmarks.stream_detection.held_out.consortium import Consortium
from benchmarks.stream_detection.held_out.dataset import write_dataset
from benchmarks.stream_detection.held_out.incidents import Incident
from benchmarks.stream_detection.held_out.mechanisms import MECHANISMS


@pytest.fixture(scope="module")
def consortium():
    return Consortium(1, [12_000, 3_000, 2_000], day_count=2)


def count_part_rows(records):
    return Counter(records.filter(pl.col("step") > 0).select("step", "payment_id", "dst").rows())


def count_by_step(rows, step_count):
    return np.bincount([row[0] for row in rows.elements()], minlength=step_count).tolist()


@pytest.mark.parametrize("mechanism", MECHANISMS)
def test_truth_equals_difference_between_correct_and_corrupted_rows(consortium, mechanism):
    records = consortium.build_records(0)
    corrupted, truth = consortium.corrupt_records(0, records, Incident(mechanism, 0.3, 100, 500))
    before, after = count_part_rows(records), count_part_rows(corrupted)
    assert count_by_step(after - before, 577) == truth.added_counts.tolist()
    assert count_by_step(before - after, 577) == truth.removed_counts.tolist()
    assert truth.changed_counts[100:501].sum() == truth.changed_rows
    assert truth.realized_rate == pytest.approx(0.3, abs=0.2)
    assert (truth.added_counts.sum() == 0) == (truth.kind == "drop")
    assert corrupted.filter(step=0).equals(records.filter(step=0))
    assert ((corrupted["src_bank"] == 0) | (corrupted["dst_bank"] == 0)).all()


@pytest.mark.parametrize("mechanism", MECHANISMS)
def test_short_incident_at_small_bank_has_consistent_row_counts(consortium, mechanism):
    records = consortium.build_records(2)
    corrupted, truth = consortium.corrupt_records(2, records, Incident(mechanism, 0.01, 140, 146))
    assert len(corrupted) - len(records) == (truth.added_counts - truth.removed_counts).sum()


@pytest.mark.parametrize("bank_index", range(3))
def test_healthy_rows_and_retried_writes_have_unique_ids(consortium, bank_index):
    records = consortium.build_records(bank_index)
    incident = Incident("retry_writes", 0.3, 100, 500)
    corrupted, _ = consortium.corrupt_records(bank_index, records, incident)
    assert records["payment_id"].is_unique().all()
    assert corrupted["transfer_id"].is_unique().all()


def test_banks_without_messiness_record_shared_payments_alike():
    consortium = Consortium(2, [3_000, 2_000], day_count=1, maximum_messiness=0)
    first, second = (
        consortium.build_records(bank_index)
        .filter(pl.col("timestamp") < consortium.network.stream_start, src_bank=0, dst_bank=1)
        .select("end_to_end_id", "src", "dst", "cents")
        .sort("end_to_end_id")
        for bank_index in range(2)
    )
    assert len(first) > 100
    assert first.equals(second)


def test_dataset_has_the_rows_of_an_equally_seeded_consortium(tmp_path):
    truths = write_dataset(Consortium(3, [2_000], day_count=1), 1.0, tmp_path)
    consortium = Consortium(3, [2_000], day_count=1)
    records, truth = consortium.corrupt_records(0, consortium.build_records(0))
    paths = sorted(tmp_path.glob("banks/bank-000/*/*transfers.parquet"))
    assert len(paths) == 289
    assert pl.read_parquet(paths).equals(consortium.format_transfers(0, records).drop("step"))
    assert truths["bank-000"].changed_rows == truth.changed_rows
