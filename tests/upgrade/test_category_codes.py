"""A category that release 0.3 encoded differently gets the present code in the same row."""

import os
import shutil
import subprocess
import sys

import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.tables import BankSource
from tests.support.graph.export_jobs import read_conflict_ids
from tests.support.upgrade.release_trees import RELEASES, extract_release

INGEST_FILES = """
import sys
from pathlib import Path
from fedspectra.graph.store import GraphStore
from fedspectra.tables import BankSource
root = Path(sys.argv[1])
source = BankSource(
    accounts=root / "accounts",
    transfers=root / "transfers.parquet",
    categorical=("fee",),
    account_updates=sys.argv[2] == "True",
)
GraphStore(root / "store").ingest(source)
"""
EXPORT = dict.fromkeys(range(30), "standard") | {1: "2.50", 3: "2.50", 4: "2.50"}
UPDATES = {0: "1.50", 1: "premium", 2: "premium", 3: "1.50"}


def write_accounts(path, fees, modified_at):
    path.parent.mkdir(parents=True, exist_ok=True)
    pl.DataFrame({"account_id": [*fees], "fee": [*fees.values()]}).write_parquet(path)
    os.utime(path, (modified_at, modified_at))


def write_bank(directory, fees):
    write_accounts(directory / "accounts/export.parquet", fees, 1_700_000_000)
    pl.DataFrame({"src": range(30), "dst": 7}).write_parquet(directory / "transfers.parquet")


def ingest_with_release(release, directory, *, account_updates):
    command = [sys.executable, "-c", INGEST_FILES, directory, str(account_updates)]
    subprocess.run(command, cwd=extract_release(release), check=True)


def ingest_features(directory, *, account_updates):
    source = BankSource(
        accounts=directory / "accounts",
        transfers=directory / "transfers.parquet",
        categorical=("fee",),
        account_updates=account_updates,
    )
    store = GraphStore(directory / "store")
    graph = store.ingest(source) or store.get_latest()
    features = dict(zip(graph.read_account_ids(), graph.features.tolist(), strict=True))
    return features, read_conflict_ids(store)


def encode_fees(directory, fees):
    write_bank(directory, fees)
    return ingest_features(directory, account_updates=False)[0]


def write_updated_bank(directory):
    write_bank(directory, EXPORT)
    write_accounts(directory / "accounts/changes.parquet", UPDATES, 1_700_010_000)
    ingest_with_release(RELEASES["0.3.0"], directory, account_updates=True)


def test_unchanged_files_get_the_present_codes(tmp_path):
    write_bank(tmp_path, EXPORT)
    ingest_with_release(RELEASES["0.3.0"], tmp_path, account_updates=False)
    expected = encode_fees(tmp_path / "fresh", EXPORT)
    assert ingest_features(tmp_path, account_updates=False) == (expected, set())


@pytest.mark.parametrize("has_snapshots", [True, False])
def test_updated_accounts_keep_their_rows(tmp_path, has_snapshots):
    write_updated_bank(tmp_path)
    if not has_snapshots:
        shutil.rmtree(tmp_path / "store/snapshots")
    expected = encode_fees(tmp_path / "fresh", EXPORT | UPDATES)
    for _ in range(2):
        assert ingest_features(tmp_path, account_updates=True) == (expected, set())
        (tmp_path / "accounts/export.parquet").touch()


def test_update_that_release_0_4_reverted_is_reported(tmp_path):
    write_updated_bank(tmp_path)
    ingest_with_release(RELEASES["0.4.0"], tmp_path, account_updates=True)
    features, conflict_ids = ingest_features(tmp_path, account_updates=True)
    expected = encode_fees(tmp_path / "fresh", EXPORT | UPDATES)
    assert {key for key in expected if features[key] != expected[key]} <= conflict_ids
    assert 0 in conflict_ids <= {0, 3}
