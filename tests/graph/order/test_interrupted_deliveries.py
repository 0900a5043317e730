"""Files that are read half written, copied without their times, or delivered in several steps."""

from collections import ChainMap
from contextlib import suppress

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.protocol.errors import InputError
from tests.support.graph.export_jobs import (
    FRAUD_ROWS,
    LabelFiles,
)
from tests.support.graph.store_input_formats import TABLES, ingest_files
from tests.support.tables.layout_independence import create_payments


def write_corrected_labels(bank):
    """Label accounts 0 to 9 as fraud in `0.csv`, clear them in `1.csv`, and ingest both parts."""
    files = LabelFiles(bank)
    files.write_part("0.csv", FRAUD_ROWS)
    files.write_part("1.csv", [(key, 0) for key in range(40)])
    assert not files.ingest_labels()[:10].any()
    return files


@pytest.mark.parametrize("seed", range(6))
def test_correction_of_a_partially_written_part_applies_or_conflicts(bank, seed):
    files, generator = write_corrected_labels(bank), np.random.default_rng(seed)
    rows = [FRAUD_ROWS[index] for index in generator.permutation(10)[1:]]
    for row_count in sorted(generator.choice(8, 3, replace=False)):
        truncated_row = [(rows[row_count][0], "")] if seed % 2 else []
        files.write_part("0.csv", rows[:row_count] + truncated_row)
        files.ingest_labels()
    files.write_part("0.csv", rows)
    # A truncated row has withdrawn its label, and the complete file then reverses that edit.
    assert len(files.check_decided_labels(dict.fromkeys(range(10), 0))) == 3 * (seed % 2)


@pytest.mark.parametrize("key", [0, 9])
def test_edit_of_an_earlier_part_wins_and_its_reversal_is_a_conflict(bank, key):
    files = write_corrected_labels(bank)
    for label in (2, 1):
        files.write_part("0.csv", (dict(FRAUD_ROWS) | {key: label}).items())
        assert files.check_decided_labels({key: label}) == ({key} if label == 1 else set())


def test_decision_that_is_repeated_after_a_deduplication_wins(bank):
    files, others = LabelFiles(bank), [(key, 0) for key in range(10, 20)]
    for labels in ([1], [1, 0], [0], [0, 1]):
        files.write_part("all.csv", others + [(2, label) for label in labels])
        assert files.ingest_labels()[2] == labels[-1]


def test_decision_that_returns_to_an_overwritten_part_has_its_version(bank):
    files = write_corrected_labels(bank)
    files.write_part("0.csv", [(key, 1) for key in range(20, 30)])
    files.ingest_labels()
    files.write_part("0.csv", FRAUD_ROWS)
    assert not files.ingest_labels()[:10].any()


def test_copy_without_modification_times_and_state_is_ordered_by_name(bank):
    files = LabelFiles(bank)
    files.write_part("day-10.csv", [(2, 0)])
    files.write_part("day-9.csv", [(4, 1), (2, 1)])
    assert not files.check_decided_labels({2: 0})


@pytest.mark.parametrize("names", [("debit", "credit"), ("credit", "debit")])
@pytest.mark.parametrize("is_statement", [False, True])
def test_signed_statement_rows_of_two_ingests_are_counted_once(bank, names, is_statement):
    directory, start_time = bank.directory / "statements", 1_700_000_000
    directory.mkdir()
    source = replace(bank.source, transfers=directory, settle_seconds=0)
    parts = {
        "debit": create_payments(start_time).with_columns(-pl.col("amount")),
        "credit": create_payments(start_time + 500 * (not is_statement)).with_columns(
            src="dst", dst="src"
        ),
    }
    for name in names:
        parts[name].write_parquet(directory / f"{name}.parquet")
        bank.store.ingest(source)
    for _ in range(2):
        assert bank.store.get_latest().transfer_count == (60 if is_statement else 120)
        messages = [problem.message for problem in bank.store.read_problems()]
        assert any("occur twice" in message for message in messages) == is_statement
        (directory / f"{names[0]}.parquet").touch()
        with suppress(InputError):  # Without a valid part, the table keeps its stored rows.
            bank.store.ingest(source)


@pytest.mark.parametrize(
    ("false_table", "true_table"), [("accounts", "labels"), ("labels", "accounts")]
)
@pytest.mark.parametrize("is_delayed", [False, True])
def test_letter_f_is_false_beside_a_t_in_the_other_table(
    tmp_path, false_table, true_table, is_delayed
):
    store = ingest_files(tmp_path, TABLES | {"labels/0.csv": "account_id,label\n"})
    deliveries = [
        {f"{false_table}/0.csv": "account_id,label\n1,F\n"},
        {f"{true_table}/0.csv": "account_id,label\n2,T\n"},
    ]
    deliveries[false_table == "labels"]["accounts/0.csv"] += f"{1 + (true_table == 'labels')},\n"
    if is_delayed:
        with suppress(InputError):
            ingest_files(tmp_path, deliveries.pop(0), store)
        assert "false or fraud" in store.read_problems()[0].message
    ingest_files(tmp_path, dict(ChainMap(*deliveries)), store)
    graph = ingest_files(tmp_path, {}, store).get_latest()
    assert dict(zip(graph.read_account_ids(), graph.labels, strict=True)) == {1: 0, 2: 1}
    assert not store.read_problems()
