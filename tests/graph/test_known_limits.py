"""Deliveries of files that the graph store is known to read incorrectly."""

import shutil

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.graph.store import GraphStore
from tests.graph.test_row_order import LabelFiles
from tests.tables.test_layout_independence import create_payments


def write_corrected_label(bank):
    """Label account 2 as fraud in `0.csv`, correct it in `1.csv`, and ingest both parts."""
    files = LabelFiles(bank)
    files.write_part("0.csv", [(4, 1), (2, 1)])
    files.write_part("1.csv", [(2, 0), *((key, 0) for key in range(10, 30))])
    if files.ingest_labels()[2] != 0:
        pytest.fail("the correction in 1.csv was not applied")
    return files


@pytest.mark.xfail(
    reason="K12: only the state and the modification times record the order of label parts",
    raises=AssertionError,
    strict=True,
)
def test_correction_survives_a_copy_without_modification_times_and_state(bank):
    files = write_corrected_label(bank)
    files.write_part("1.csv", pl.read_csv(files.directory / "1.csv").rows())
    files.write_part("0.csv", pl.read_csv(files.directory / "0.csv").rows())
    shutil.rmtree(bank.store.directory)
    bank.store = GraphStore(bank.store.directory)
    assert files.ingest_labels()[2] == 0


@pytest.mark.xfail(
    reason="bank3/in_place_rewrite_reverts_corrections: the unwritten rows lose their order",
    raises=AssertionError,
    strict=True,
)
def test_correction_survives_a_poll_of_a_partially_written_part(bank):
    files = write_corrected_label(bank)
    files.write_part("0.csv", [(4, 1)])
    files.ingest_labels()
    files.write_part("0.csv", [(4, 1), (2, 1)])
    assert files.ingest_labels()[2] == 0


SEPARATE_INGESTS = pytest.mark.xfail(
    reason="inputs/statement_rows_in_partitions: new credits are not compared with stored debits",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("ingest_count", [1, pytest.param(2, marks=SEPARATE_INGESTS)])
def test_signed_statement_rows_do_not_double_the_transfers(bank, ingest_count):
    directory, payments = bank.directory / "statements", create_payments(1_700_000_000)
    directory.mkdir()
    source = replace(bank.source, transfers=directory, settle_seconds=0)
    payments.with_columns(-pl.col("amount")).write_parquet(directory / "debit.parquet")
    if ingest_count == 2:
        bank.store.ingest(source)
    payments.with_columns(src="dst", dst="src").write_parquet(directory / "credit.parquet")
    assert bank.store.ingest(source).transfer_count <= len(payments)
