"""Change-data words other than I, U and D, in each kind of table."""

import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource


@pytest.fixture(params=[False, True], ids=["one_part", "part_per_value"])
def ingest_values(tmp_path, request):
    def ingest_column(table, name, values, **options):
        ids = range(len(values))
        tables = {
            "accounts": pl.DataFrame({"account_id": ids}),
            "transfers": pl.DataFrame({"src": ids, "dst": 0}),
            "labels": pl.DataFrame({"account_id": ids, "label": 1}),
        }
        tables[table] = tables[table].with_columns(pl.Series(name, values))
        for key, rows in tables.items():
            (tmp_path / key).mkdir()
            for index, part in enumerate(rows.iter_slices(1 if request.param else len(rows))):
                part.write_csv(tmp_path / key / f"{index}.csv")
        source = BankSource(**{key: tmp_path / key for key in tables}, is_final=True, **options)
        return GraphStore(tmp_path / "store").ingest(source)

    return ingest_column


@pytest.mark.parametrize("table", ["accounts", "transfers", "labels"])
@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("operation", ["INS", "DEL"]),
        ("action", ["ADD", "CHG", "DEL"]),
        ("change_type", ["INSERT", "SQL DELETE"]),
        ("op_code", ["KEEP", "SOFT_DELETE"]),
        ("change_type", ["neu", "gelöscht"]),
        ("cdc_op", ["PURGE", "PURGE"]),
    ],
)
def test_spelled_deletion_is_refused(ingest_values, table, name, values):
    with pytest.raises(InputError, match=r"marks .*a deletion"):
        ingest_values(table, name, values)


@pytest.mark.parametrize("name", ["operation", "action"])
@pytest.mark.parametrize("word", ["UPD", "SQL COMPUPDATE"])
def test_spelled_update_of_a_transfer_is_refused(ingest_values, name, word):
    with pytest.raises(InputError, match="marks an update"):
        ingest_values("transfers", name, ["INS", word])


@pytest.mark.parametrize(
    ("table", "name", "values"),
    [
        ("labels", "operation", ["INS", "UPD"]),
        ("labels", "action", ["blocked", "removed"]),
        ("transfers", "op_code", ["DEL", "PAY", "REC"]),
        ("transfers", "operation", ["INS", "CHG", "VIR"]),
        ("transfers", "event_type", ["settled", "purged"]),
    ],
)
def test_other_words_are_read(ingest_values, table, name, values):
    assert ingest_values(table, name, values).transfer_count == len(values)


@pytest.mark.parametrize("table", ["transfers", "labels"])
def test_ignored_column_is_not_checked(ingest_values, table):
    assert ingest_values(table, "op", ["INS", "DEL"], ignore=("op",)).transfer_count == 2
