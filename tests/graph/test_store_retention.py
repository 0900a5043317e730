"""The graph store: erasure of removed ids, and stores of the first release."""

import json

import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.protocol.base import compute_digest
from fedspectra.tables.keys import compute_node_keys
from tests.support.graph.banks import describe_graph
from tests.support.graph.store_retention import (
    ERASED_ID,
    advance_clock,
)


@pytest.mark.parametrize("has_appends", [False, True])
def test_id_leaves_the_store_within_a_day_of_leaving_the_files(bank, monkeypatch, has_appends):
    accounts = pl.DataFrame({"account_id": [ERASED_ID], "label": 0, "x": 0.5})
    path = bank.write_part(bank.source.accounts, accounts)
    pl.DataFrame({"src": ERASED_ID, "dst": 1, "amount": 1.0}).write_parquet(
        bank.source.transfers / "0"
    )
    trusted_version = bank.ingest().version
    patterns = (ERASED_ID.encode(), compute_node_keys(accounts["account_id"]).tobytes())

    def count_patterns():
        content = b"".join(bank.list_store_files().values())
        return sum(pattern in content for pattern in patterns)

    path.unlink()
    bank.expire_oldest_part()
    bank.ingest()
    assert count_patterns() == 2
    for _ in range(23):
        advance_clock(monkeypatch, 1)
        if has_appends:
            bank.add_transfers(10)
        if graph := bank.ingest():
            assert graph.transfer_count - graph.new_row_start == 10 * has_appends
        bank.store.collect_garbage([trusted_version])
    assert count_patterns() == 0
    assert describe_graph(bank.store.get_latest()) == bank.describe_rebuild()


def test_kept_snapshot_stays_while_all_its_rows_are_in_the_files(bank, monkeypatch):
    version = bank.ingest().version
    bank.add_transfers(10)
    bank.ingest()
    advance_clock(monkeypatch, 48)
    assert bank.ingest() is None
    bank.store.collect_garbage([version])
    assert bank.store.open_version(version).transfer_count == 300


def test_store_in_format_1_opens_and_is_read_again(bank):
    description = describe_graph(bank.ingest())
    (path,) = (bank.store.directory / "snapshots").iterdir()
    record = json.loads(path.read_text())["record"]
    layout = record["layout"]
    del record["peaks"], record["retention"], layout["accounts"]["label_times"]
    del layout["parts"], layout["bank_codes"], layout["reader_version"]
    for part in record["source"]["accounts"] + record["source"]["transfers"]:
        part |= {"path": part.pop("key"), "modified_ns": int(part.pop("revision").split(":")[1])}
        del part["formats"], part["is_refused"]
    checksum = compute_digest(json.dumps(record).encode())
    path.write_text(json.dumps({"format_version": 1, "checksum": checksum, "record": record}))

    store = GraphStore(bank.store.directory)
    old, new = store.get_latest(), store.ingest(bank.source)
    assert describe_graph(old) == describe_graph(new) == description
    assert (new.snapshot, new.is_outdated, old.is_outdated) == (2, False, True)
    assert store.ingest(bank.source) is None
