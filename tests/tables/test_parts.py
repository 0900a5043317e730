import gzip
from datetime import datetime
from zoneinfo import ZoneInfo

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedspectra.protocol.errors import IncompleteFileError, InputError
from fedspectra.tables import (
    BankSource,
    TableOptions,
    iter_transfers,
    list_parts,
    read_labels,
    read_tables,
)

OPTIONS = TableOptions(settle_seconds=0)
TRANSFERS = pl.DataFrame({"src": range(100_000), "dst": range(1, 100_001)})


def create_source(tmp_path, **contents):
    for name, content in contents.items():
        (tmp_path / name[:-1]).mkdir(exist_ok=True)
        (tmp_path / name[:-1] / f"{name}.csv").write_text(content)
    return BankSource(
        accounts=tmp_path / "accounts", transfers=tmp_path / "transfers", settle_seconds=0
    )


def test_parts_are_in_natural_order_without_temporary_files(tmp_path):
    (tmp_path / "day=3").mkdir()
    for name in (
        "p10.csv",
        "p2.csv",
        "day=3/p1",
        "_SUCCESS",
        "README.txt",
        ".p3.csv",
        "p4.parquet.tmp",
    ):
        (tmp_path / name).touch()
    assert [part.path.name for part in list_parts(tmp_path)] == ["p1", "p2.csv", "p10.csv"]


def test_missing_path_and_empty_directory_are_refused(tmp_path):
    with pytest.raises(InputError, match="no part files"):
        list_parts(tmp_path)
    with pytest.raises(InputError, match=r"absent\.csv: No such file"):
        list_parts(tmp_path / "absent.csv")


def test_parts_may_differ_in_id_type_header_case_and_column_order(tmp_path):
    source = create_source(
        tmp_path,
        accounts0="account_id,kind,age\n",
        accounts1="account_id,kind,age\n1,a,30\n",
        accounts2="AGE,Account_ID,KIND\n40,01,\n",
        transfers1="src,dst\n1,01\n",
    )
    accounts, _ = read_tables(source)
    assert accounts.select("account_id", "age").rows() == [("1", 30), ("01", 40)]


def test_part_with_other_columns_is_refused(tmp_path):
    source = create_source(
        tmp_path,
        accounts1="account_id\n1\n",
        transfers1="src,dst,amount\n1,2,3\n",
        transfers2="src,dst\n1,2\n",
    )
    with pytest.raises(InputError, match=r"transfers2\.csv: .* src, dst but .*transfers1\.csv"):
        read_tables(source)


def test_labels_table_requires_label_column(tmp_path):
    (tmp_path / "labels.csv").write_text("account_id,fraud\n1,1\n")
    with pytest.raises(InputError, match='column "label" not found'):
        read_labels(tmp_path / "labels.csv", OPTIONS)


def test_large_parquet_file_is_streamed_in_row_order(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.tables.parquet_file._BATCH_CELL_COUNT", 1)
    TRANSFERS.write_parquet(tmp_path / "t[1].parquet", row_group_size=7000)
    batches = list(iter_transfers(tmp_path / "t[1].parquet", OPTIONS))
    assert max(batch.height for batch in batches) < TRANSFERS.height / 2
    assert pl.concat(batches).equals(TRANSFERS)


def test_parquet_timestamp_with_time_zone_is_unix_seconds(tmp_path):
    time = datetime(2024, 1, 31, 14, 45, tzinfo=ZoneInfo("Europe/Prague"))
    pl.DataFrame({"src": [1], "dst": [2], "timestamp": [time]}).write_parquet(tmp_path / "t")
    assert next(iter_transfers(tmp_path / "t", OPTIONS))["timestamp"][0] == time.timestamp()


def test_parquet_timestamp_with_a_fixed_offset_is_unix_seconds(tmp_path):
    times = pa.array([5000, None], pa.timestamp("ms", "+05:30"))
    pq.write_table(pa.table({"src": [1, 1], "dst": [2, 2], "timestamp": times}), tmp_path / "t")
    assert next(iter_transfers(tmp_path / "t", OPTIONS))["timestamp"][0] == 5


@pytest.mark.parametrize("kept_size", [0, 4, 5000, -1])
@pytest.mark.parametrize("name", ["t.parquet", "t.csv.gz"])
def test_truncated_file_is_incomplete(tmp_path, name, kept_size):
    path = tmp_path / name
    TRANSFERS.write_parquet(path)
    content = gzip.compress(TRANSFERS.write_csv().encode()) if "gz" in name else path.read_bytes()
    path.write_bytes(content[:kept_size])
    with pytest.raises(IncompleteFileError, match=name):
        list(iter_transfers(path, OPTIONS))


def test_parquet_column_name_that_is_not_utf8_is_refused(tmp_path):
    path = tmp_path / "t"
    pq.write_table(pa.table({"src": [1], "dst": [2], "Gebuhr": [3]}), path, store_schema=False)
    path.write_bytes(path.read_bytes().replace(b"Gebuhr", "Gebühr".encode("latin-1")))
    with pytest.raises(InputError, match=r"t: invalid Parquet data .*0xfc"):
        list(iter_transfers(path, OPTIONS))


@pytest.mark.parametrize("is_streamed", [False, True])
def test_parquet_file_with_fewer_rows_than_its_footer_is_refused(
    tmp_path, monkeypatch, is_streamed
):
    if is_streamed:
        monkeypatch.setattr("fedspectra.tables.parquet_file._MAX_GROUP_CELL_COUNT", 0)
    path = tmp_path / "t"
    pq.write_table(TRANSFERS.to_arrow(), path, row_group_size=60_000)
    # Each Thrift field follows its predecessor: the codec (Snappy), then 40,000 values, or none.
    field, damaged_field = b"\x15\x02\x16\x80\xf1\x04", b"\x15\x02\x16\x80\x80\x00"
    assert path.read_bytes().count(field) == 2
    path.write_bytes(path.read_bytes().replace(field, damaged_field))
    with pytest.raises(InputError, match="60,000 rows were decoded, but the footer states 100,000"):
        list(iter_transfers(path, OPTIONS))


def test_file_modified_while_read_is_incomplete(tmp_path):
    path = tmp_path / "t.csv"
    path.write_text("src,dst\n1,2\n")
    batches = iter_transfers(path, OPTIONS)
    next(batches)
    path.write_text("src,dst\n1,2\n3,4\n")
    with pytest.raises(IncompleteFileError, match="still being written"):
        list(batches)


def test_csv_file_that_grows_within_settle_time_yields_nothing(tmp_path, monkeypatch):
    path = tmp_path / "t.csv"
    path.write_text("src,dst\n1,2")
    monkeypatch.setattr("time.sleep", lambda seconds: path.write_text("src,dst\n1,23\n"))
    with pytest.raises(IncompleteFileError):
        next(iter_transfers(path, TableOptions()))
