"""Routing columns, label times, parts and the kind of time, in memory and in a store."""

from datetime import date, datetime

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import ROUTING_COLUMNS
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.tables import BankSource, TableOptions
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.source import CHANNELS

ACCOUNTS = pl.DataFrame({"account_id": [1, 2, 3]})
TRANSFERS = pl.DataFrame({"src": [1, 2, 3], "dst": [2, 9, 1], "amount": [1.5, None, 3.0]})
ROUTED = TRANSFERS.with_columns(
    src_bank=pl.Series(["deutdeffxxx", "DEUTDEFF", None]),
    dst_bank=pl.Series(["010", "10", "bank_7"]),
    end_to_end_id=pl.Series([5, None, 6]),
    channel=pl.Series(["ACH", "own rail", None]),
)


def ingest(directory, **options):
    if not (directory / "accounts").exists():
        ACCOUNTS.write_parquet(directory / "accounts")
    paths = {name: directory / name for name in ("accounts", "transfers")}
    return GraphStore(directory / "store").ingest(BankSource(**paths, settle_seconds=0, **options))


def test_routing_columns_are_stored_and_extended_by_an_append(tmp_path):
    options = {
        "columns": {"src_bank": "src_bank", "dst_bank": "dst_bank"},
        "channel_values": {"Own Rail": "instant"},
    }
    ROUTED.write_parquet(tmp_path / "transfers/1", mkdir=True)
    ingest(tmp_path, **options)
    ROUTED[:1].with_columns(dst_bank=4.0).drop("channel").write_parquet(tmp_path / "transfers/2")
    graph = ingest(tmp_path, **options)
    rows = graph.read_transfers(np.arange(4), ROUTING_COLUMNS)
    codes = np.array(graph.bank_codes)
    assert codes[rows.src_bank].tolist() == ["DEUTDEFF", "DEUTDEFF", "", "DEUTDEFF"]
    assert codes[rows.dst_bank].tolist() == ["10", "10", "BANK_7", "4"]
    assert rows.end_to_end_key.tolist() == [5, 0, 6, 5]
    assert [CHANNELS[index] for index in rows.channel] == ["batch", "instant", "other", "other"]
    assert (rows.src_bank.dtype, rows.channel.dtype) == (np.uint16, np.uint8)


def test_bank_columns_are_read_only_if_both_are_mapped(tmp_path):
    ROUTED.write_parquet(tmp_path / "transfers")
    graph = ingest(tmp_path)
    assert graph.has_column("channel") and not graph.has_column("src_bank")
    with pytest.raises(ConfigurationError, match="Map both"):
        TableOptions(columns={"src_bank": "src_bank"})


def test_latest_label_time_wins(tmp_path):
    TRANSFERS.write_parquet(tmp_path / "transfers")
    ACCOUNTS.with_columns(label=0, labelled_at=date(1970, 1, 2)).write_csv(tmp_path / "accounts")
    (tmp_path / "labels").write_text(
        "account_id,label,labelled_at\n1,1,1970-01-04\n1,0,1970-01-03\n2,0,1970-01-05\n2,1,\n"
        "8,1,1970-01-06\n"
    )
    graph = ingest(tmp_path, labels=tmp_path / "labels")
    assert graph.feature_names == ()
    assert graph.labels.tolist() == [1, 1, 0]
    np.testing.assert_array_equal(graph.label_times / 86_400, [3, np.nan, 1])
    unmatched = [values.tolist() for values in graph.read_unmatched_labels()]
    assert unmatched == [compute_node_keys(pl.Series([8])).tolist(), [1], [5 * 86_400]]
    assert build_graph(ACCOUNTS, TRANSFERS).label_times is None


def test_part_digest_depends_only_on_the_rows_and_their_order(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.tables.csv_file._BLOCK_SIZE", 24)
    directory = tmp_path / "transfers"
    TRANSFERS.write_parquet(directory / "1", mkdir=True)
    TRANSFERS[:0].write_parquet(directory / "2")
    TRANSFERS.write_csv(directory / "3")
    TRANSFERS.reverse().write_parquet(directory / "4")
    parts = ingest(tmp_path).transfer_parts
    assert [part.name for part in parts] == [str(directory / name) for name in "1234"]
    assert [(part.start, part.stop) for part in parts] == [(0, 3), (3, 3), (3, 6), (6, 9)]
    (in_memory,) = build_graph(ACCOUNTS, TRANSFERS).transfer_parts
    assert [part.digest == in_memory.digest for part in parts] == [True, False, True, False]
    (directory / "1").unlink()
    assert ingest(tmp_path).transfer_parts[-1] == parts[-1]._replace(start=3, stop=6)


@pytest.mark.parametrize(
    ("times", "expected"),
    [
        ([0, 1, 2], "step"),
        ([None, None, None], None),
        ([date(2024, 1, 1), None, date(2024, 1, 3)], "date"),
        ([datetime(2024, 1, 1, 23), None, datetime(2024, 7, 1, 22)], "date"),
        ([datetime(2024, 1, 1), None, datetime(2024, 1, 1, 0, 0, 1)], "instant"),
    ],
)
def test_time_kind_follows_the_values(times, expected):
    transfers = TRANSFERS.with_columns(timestamp=pl.Series(times))
    assert build_graph(ACCOUNTS, transfers).time_kind == expected
