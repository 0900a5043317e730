"""A Delta or Iceberg table whose rows are deleted and appended again keeps its corrections."""

import subprocess
import sys
import time

import polars as pl
import pytest
from deltalake import DeltaTable
from pyiceberg.catalog import load_catalog

from fedspectra.graph.store import GraphStore
from fedspectra.tables import BankSource, parse_url
from tests.support.graph.export_jobs import read_conflict_ids
from tests.support.upgrade.release_trees import RELEASES, extract_release

INGEST_TABLES = """
import sys
from pathlib import Path
from fedspectra.graph.store import GraphStore
from fedspectra.tables import BankSource, parse_url
root, labels = Path(sys.argv[1]), parse_url(sys.argv[2])
source = BankSource(accounts=root / "accounts", transfers=root / "transfers", labels=labels)
GraphStore(root / "graphs").ingest(source)
"""


def create_labels(*pairs):
    return pl.DataFrame(pairs, ["account_id", "label"], orient="row")


class Bank:
    """Its labels table starts with one fraud label, of account 2."""

    def __init__(self, directory, catalog, kind, format_version=2):
        self.directory, self.store = directory, GraphStore(directory / "graphs")
        self.table, labels = None, directory / "labels"
        if kind == "iceberg":
            self.table = catalog.create_table(
                "fraud.labels",
                create_labels((1, 1)).schema.to_arrow(),
                properties={"format-version": str(format_version)},
            )
            self.url = f"iceberg://lake/fraud.labels?uri={catalog.properties['uri']}"
            labels = parse_url(self.url)
        pl.DataFrame({"account_id": [1, 2]}).write_parquet(directory / "accounts")
        pl.DataFrame({"src": [1], "dst": [2]}).write_parquet(directory / "transfers")
        self.source = BankSource(
            accounts=directory / "accounts", transfers=directory / "transfers", labels=labels
        )
        self.append_labels((2, 1))

    def append_labels(self, *pairs):
        if self.table:
            self.table.append(create_labels(*pairs).to_arrow())
        else:
            create_labels(*pairs).write_delta(self.directory / "labels", mode="append")

    def delete_labels(self, predicate):
        (self.table or DeltaTable(self.directory / "labels")).delete(predicate)

    def expire_snapshots(self):
        expired_ids = [each.snapshot_id for each in self.table.snapshots()[:-1]]
        self.table.maintenance.expire_snapshots().by_ids(expired_ids).commit()

    def ingest_first_label(self):
        return (self.store.ingest(self.source) or self.store.get_latest()).labels[0]


@pytest.fixture
def catalog(tmp_path):
    uri = f"sqlite:///{tmp_path}/catalog.db"
    with load_catalog("lake", uri=uri, warehouse=f"file://{tmp_path}") as catalog:
        catalog.create_namespace("fraud")
        yield catalog


@pytest.fixture(params=["delta", "iceberg"])
def bank(tmp_path, catalog, request):
    bank = Bank(tmp_path, catalog, request.param)
    for label in (1, 0):
        bank.append_labels((1, label))
        assert bank.ingest_first_label() == label
    return bank


@pytest.mark.parametrize("is_empty_table_ingested", [False, True])
def test_reload_of_all_rows_reverts_no_label(bank, is_empty_table_ingested):
    bank.delete_labels("account_id > 0")
    if is_empty_table_ingested:
        bank.ingest_first_label()
    bank.append_labels((1, 0), (1, 1), (2, 1))
    assert bank.ingest_first_label() != 1
    assert read_conflict_ids(bank.store) == {1}
    for label in (0, 1):
        bank.append_labels((1, label))
        assert (bank.ingest_first_label(), bank.store.read_problems()) == (label, ())


def test_full_export_after_the_deletion_of_all_rows_applies(bank):
    for label in (1, 0, 1):
        bank.delete_labels("account_id > 0")
        bank.append_labels((1, label), (2, 1))
        assert (bank.ingest_first_label(), bank.store.read_problems()) == (label, ())


@pytest.mark.parametrize("is_each_ingested", [False, True])
def test_appends_of_iceberg_version_1_keep_their_order(tmp_path, catalog, is_each_ingested):
    bank = Bank(tmp_path, catalog, "iceberg", format_version=1)
    for label in (1, 0, 1):
        bank.append_labels((1, label))
        assert not is_each_ingested or bank.ingest_first_label() == label
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (1, ())
    bank.expire_snapshots()
    bank.delete_labels("account_id = 2")  # The whole table is then read again.
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (1, ())
    bank.append_labels((1, 0))
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (0, ())
    with bank.table.transaction() as transaction:
        transaction.upgrade_table_version(2)
    for label in (1, 0):
        bank.append_labels((1, label))
        assert (bank.ingest_first_label(), bank.store.read_problems()) == (label, ())


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("is_overwrite", [False, True], ids=["append", "overwrite"])
@pytest.mark.parametrize("is_ingested", [False, True], ids=["unread", "read"])
def test_correction_outlasts_the_expiry_of_its_snapshot(
    tmp_path, catalog, format_version, is_overwrite, is_ingested
):
    bank = Bank(tmp_path, catalog, "iceberg", format_version)
    bank.append_labels((1, 1))
    assert bank.ingest_first_label() == 1
    if is_overwrite:
        bank.table.overwrite(create_labels((1, 0)).to_arrow(), "account_id = 2")
    else:
        bank.append_labels((1, 0))
    assert not is_ingested or bank.ingest_first_label() == 0
    bank.append_labels((2, 1))
    bank.expire_snapshots()
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (0, ())
    bank.delete_labels("account_id = 2")  # The whole table is then read again.
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (0, ())
    bank.append_labels((1, 1))
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (1, ())


RELOADS = {
    "one commit": ("account_id = 1", [[(1, 0), (1, 1)]]),
    "two commits": ("account_id > 0", [[(1, 0)], [(1, 1), (2, 1)]]),
    "outdated row": ("label = 1", [[(1, 1), (2, 1)]]),
}


@pytest.mark.parametrize("is_deletion_ingested", [False, True])
@pytest.mark.parametrize("name", RELOADS)
def test_reload_of_some_rows_reverts_no_label(bank, name, is_deletion_ingested):
    predicate, commits = RELOADS[name]
    bank.delete_labels(predicate)
    if is_deletion_ingested:
        bank.ingest_first_label()
    for pairs in commits:
        bank.append_labels(*pairs)
    assert bank.ingest_first_label() != 1
    bank.delete_labels("account_id = 2")  # The whole table is then read again.
    assert bank.ingest_first_label() != 1
    assert read_conflict_ids(bank.store) == {1}
    for label in (0, 1):
        bank.append_labels((1, label))
        assert (bank.ingest_first_label(), bank.store.read_problems()) == (label, ())


@pytest.mark.parametrize("is_deletion_ingested", [False, True])
def test_reload_of_some_rows_in_their_order_applies_a_new_correction(bank, is_deletion_ingested):
    for labels in ([1, 0], [1, 0, 1], [1, 0, 1], [1, 0, 1, 0]):
        bank.delete_labels("account_id = 1")
        if is_deletion_ingested:
            bank.ingest_first_label()
        bank.append_labels(*((1, label) for label in labels))
        assert (bank.ingest_first_label(), bank.store.read_problems()) == (labels[-1], ())


@pytest.mark.parametrize("pairs", [[(1, 1)], [(1, 1), (2, 0)], [(1, 1), (2, 1)]])
def test_label_can_return_after_the_expiry_of_its_row(bank, pairs):
    bank.delete_labels("account_id = 1 and label = 1")
    bank.ingest_first_label()
    bank.append_labels(*pairs)
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (1, ())


def test_label_can_return_after_its_id_was_deleted_and_inserted(bank):
    bank.delete_labels("account_id = 1")
    for label in (0, 1):
        bank.append_labels((1, label))
        assert (bank.ingest_first_label(), bank.store.read_problems()) == (label, ())


def test_corrections_to_deleted_values_are_no_reload(bank):
    bank.delete_labels("account_id > 0")
    bank.append_labels((1, 0), (2, 0))
    bank.ingest_first_label()
    bank.append_labels((1, 1), (2, 1))
    assert (bank.ingest_first_label(), bank.store.read_problems()) == (1, ())


@pytest.mark.xfail(
    reason="an hour after the deletion, the same input is a new label after an expiry",
    raises=AssertionError,
    strict=True,
)
def test_slow_reload_of_some_rows_reverts_no_label(bank, monkeypatch):
    bank.delete_labels("label = 1")
    bank.ingest_first_label()
    bank.append_labels((1, 1), (2, 1))
    monkeypatch.setattr(time, "time", lambda read_time=time.time: read_time() + 3601)
    assert bank.ingest_first_label() != 1


@pytest.mark.xfail(
    reason="the upgrade keeps the value that release 0.4 has stored",
    raises=AssertionError,
    strict=True,
)
def test_upgrade_restores_a_correction_that_an_overwrite_has_reverted(tmp_path, catalog):
    bank = Bank(tmp_path, catalog, "iceberg")
    command = [sys.executable, "-c", INGEST_TABLES, tmp_path, bank.url]
    release_tree = extract_release(RELEASES["0.4.0"])
    for label in (1, 0):
        bank.append_labels((1, label))
        subprocess.run(command, cwd=release_tree, check=True)
    bank.table.overwrite(create_labels((1, 0), (1, 1), (2, 1)).to_arrow())
    subprocess.run(command, cwd=release_tree, check=True)
    label = bank.ingest_first_label()
    if read_conflict_ids(bank.store) != {1}:
        pytest.fail("the reverted label is not reported")
    bank.append_labels((1, 0))
    if bank.ingest_first_label() or bank.store.read_problems():
        pytest.fail("a repeated correction does not end the conflict")
    assert label != 1
