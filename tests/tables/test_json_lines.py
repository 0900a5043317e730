"""JSON lines parts."""

import gzip
import json

import pytest

from fedspectra.client.inspection import inspect_source
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource, TableOptions, read_accounts
from tests.support.tables.files import read_parts, write_files


@pytest.mark.parametrize("account_id", [2**53 + 1, 2**64 - 1, 10**22 + 1])
def test_values_are_read_like_those_of_a_csv_file(tmp_path, account_id):
    line = f'\ufeff{{"src": {account_id}, "dst": "007", "amount": 1.125, '
    line += '"timestamp": "2026-01-01", "x": {"y": [1]}}\r\n\r\n'
    write_files(tmp_path, {"a.json.gz": gzip.compress(line.encode())})
    ((src, *others),) = read_parts(tmp_path).rows()
    assert (str(src), *others) == (str(account_id), "007", 1.125, 1_767_225_600)


def test_key_that_first_occurs_in_a_later_block_is_a_column(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.tables.json_file._BLOCK_BYTES", 1)
    write_files(tmp_path, {"a.jsonl": '{"account_id": "a"}\n{"account_id": "b", "label": true}'})
    assert read_accounts(tmp_path, TableOptions(settle_seconds=0)).rows() == [("a", None), ("b", 1)]


@pytest.mark.parametrize("content", ['[{"src": 1, "dst": 2}]', '{"src": 1, "dst": 2}\n{"src": 1'])
def test_array_or_truncated_line_is_refused(tmp_path, content):
    write_files(tmp_path, {"a.json": content})
    with pytest.raises(InputError, match="one object per line"):
        read_parts(tmp_path)


def write_records(directory, parts):
    contents = {
        name: "".join(f"{json.dumps(row)}\n" for row in rows) for name, rows in parts.items()
    }
    write_files(directory, contents)


def test_keys_in_several_cases_are_one_column(tmp_path):
    write_records(tmp_path, {"a.json": [{"src": 1, "dst": 2}, {"SRC": 3, "Dst": 4, "dst": None}]})
    assert read_parts(tmp_path).rows() == [(1, 2), (3, 4)]


def test_keys_that_the_records_have_side_by_side_are_separate_columns(tmp_path):
    write_records(tmp_path, {"a.json": [{"src": 1, "SRC": 5, "dst": 2}] * 2})
    assert read_parts(tmp_path).rows() == [(1, 2)] * 2


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"Dst": 5}, r'"dst", data row 3.*"Dst":5.* is not a single value'),
        ({"dst": {"long": 5}}, r'"dst", data row 3.*long.* is not a single value'),
        ({"dst": 6.22848e18}, r'"dst", data row 3.* is not an exact id'),
        ({"dst": "1.23E+15"}, r'"dst", data row 3.* reformatted as a number'),
    ],
)
@pytest.mark.parametrize("payee", [2, "a", 10**18 + 1])
def test_value_that_is_no_exact_id_is_named(tmp_path, change, message, payee):
    row = {"src": 1, "dst": payee}
    write_records(tmp_path, {"a.json": [row, row, row | change]})
    with pytest.raises(InputError, match=message):
        read_parts(tmp_path)


@pytest.mark.parametrize(("text", "expected"), [(None, None), ("N/A", None), ("1.234,5", 1234.5)])
def test_decimal_separator_applies_only_to_strings(tmp_path, text, expected):
    amounts = [10.125, -0.5, 7, float("nan"), text]
    write_records(tmp_path, {"a.json": [{"src": 1, "dst": 2, "amount": a} for a in amounts]})
    actual = read_parts(tmp_path, decimal_separator=",")["amount"].fill_nan(None)
    assert actual.to_list() == [10.125, -0.5, 7, None, expected]


def test_number_among_strings_is_the_category_of_its_text(tmp_path):
    rows = [{"account_id": key, "rate": rate} for key, rate in enumerate([0.125, "0.125", "fixed"])]
    write_records(tmp_path, {"a.json": rows})
    accounts = read_accounts(tmp_path, TableOptions(settle_seconds=0, categorical=("rate",)))
    assert accounts.row(0)[1:] == accounts.row(1)[1:] != accounts.row(2)[1:]


def test_part_has_the_columns_that_all_its_records_omit(tmp_path):
    rows = [{"account_id": 1}, {"account_id": 2, "label": 1, "age": 30}, {"account_id": 3}]
    write_records(tmp_path / "parts", {f"{i}.json": [row] for i, row in enumerate(rows)})
    write_records(tmp_path / "whole", {"a.json": rows})
    options = TableOptions(settle_seconds=0)
    assert read_accounts(tmp_path / "parts", options).equals(
        read_accounts(tmp_path / "whole", options)
    )


def test_renamed_key_is_not_read_as_an_empty_column(tmp_path):
    renamed = [{"src": 1, "payee": 2}]
    write_records(
        tmp_path, {"1.json": [{"src": 1, "dst": 2}], "2.json": renamed, "3.json": renamed}
    )
    with pytest.raises(InputError, match=r'2\.json: column "dst" not found'):
        read_parts(tmp_path)


def test_stored_parts_gain_the_column_that_a_later_part_brings(tmp_path):
    write_records(
        tmp_path, {"accounts/1.json": [{"account_id": 1}], "t.json": [{"src": 1, "dst": 2}]}
    )
    source = BankSource(
        accounts=tmp_path / "accounts", transfers=tmp_path / "t.json", settle_seconds=0
    )
    store = GraphStore(tmp_path / "graphs")
    store.ingest(source)
    write_records(tmp_path, {"accounts/2.json": [{"account_id": 2, "label": 1}]})
    assert (store.ingest(source).labels.tolist(), store.read_problems()) == ([-1, 1], ())


def test_part_without_an_extension_or_without_rows_is_read(tmp_path):
    write_files(tmp_path, {"0001.gz": gzip.compress(b'{"src": 1, "dst": 2}'), "2.jsonl": "\n"})
    assert read_parts(tmp_path).rows() == [(1, 2)]


def test_syntax_error_names_its_line(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.tables.json_file._BLOCK_BYTES", 30)
    write_files(tmp_path, {"a.json": '{"src": 1, "dst": 2}\n\n' * 3 + '{"src": oops}\n'})
    with pytest.raises(InputError, match=r"line 7 is invalid JSON.*oops"):
        read_parts(tmp_path)


def test_last_part_without_payees_can_be_inspected(tmp_path):
    parts = {"t/1.json": [{"src": 1, "dst": 2}], "t/2.json": [{"src": 1}]}
    write_records(tmp_path, parts | {"a.json": [{"account_id": 1}]})
    source = BankSource(accounts=tmp_path / "a.json", transfers=tmp_path / "t", settle_seconds=0)
    assert inspect_source(source).transfer_count == 2


@pytest.mark.parametrize("key", ["memo", 'a "b"', "a\\b", "", "größe"])
@pytest.mark.parametrize("account_id", [-(2**63), 2**63, 10**40])
def test_any_key_and_any_integer_is_read_in_every_block(tmp_path, monkeypatch, key, account_id):
    monkeypatch.setattr("fedspectra.tables.json_file._BLOCK_BYTES", 1)
    write_records(tmp_path, {"a.json": [{"src": account_id, "dst": 2, key: 1}] * 2})
    assert read_parts(tmp_path)["src"].cast(str).to_list() == [str(account_id)] * 2


def test_objects_can_be_the_ids_of_transfers(tmp_path):
    rows = [{"src": 1, "dst": 2, "transfer_id": {"$oid": key}} for key in "aba"]
    write_records(tmp_path, {"a.json": rows})
    assert read_parts(tmp_path)["transfer_id"].is_duplicated().to_list() == [True, False, True]


@pytest.mark.parametrize(
    ("table", "other", "is_refused"),
    [("labels", {}, True), ("accounts", {"label": None}, True), ("accounts", {}, False)],
)
def test_part_without_labels_withdraws_them_only_if_its_writer_omits_nulls(
    tmp_path, table, other, is_refused
):
    first, second = {"account_id": 1}, {"account_id": 2}
    parts = {"accounts/0.json": [first], "t.json": [{"src": 1, "dst": 2}]}
    parts |= {f"{table}/0.json": [first | {"label": 1}, second | other], f"{table}/1.json": [first]}
    write_records(tmp_path, parts)
    locations = {name: tmp_path / name for name in ("accounts", table)}
    source = BankSource(
        **locations, transfers=tmp_path / "t.json", account_updates=True, settle_seconds=0
    )
    store = GraphStore(tmp_path / "graphs")
    assert (1 in store.ingest(source).labels, bool(store.read_problems())) == (is_refused,) * 2
