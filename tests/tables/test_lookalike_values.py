"""Day numbers, operation codes and cash rows that resemble something else."""

from copy import copy
from datetime import UTC, datetime

import numpy as np
import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions, chunks, read_accounts
from tests.support.tables.files import read_column, read_parts, write_files

ORDERS = [None, "day-first", "month-first", "year-first"]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("seed", range(10))
def test_day_numbers_are_steps_however_they_are_cut_into_parts(tmp_path, seed, order):
    rng = np.random.default_rng(seed)
    days = int(rng.integers(20_090, 21_300)) + np.arange(28)
    parts = np.array_split(days, rng.choice([1, 4, 28]))
    assert read_column(tmp_path, "timestamp", *parts, date_order=order) == days.tolist()


def test_one_value_that_is_a_day_number_and_a_short_date_is_refused(tmp_path):
    with pytest.raises(InputError, match="days since 1970"):
        read_column(tmp_path, "timestamp", [20825], date_order="day-first")


@pytest.mark.parametrize("parts", [[[20125, 20225]], [[13025, 13125], [20125]]])
def test_short_dates_in_the_range_of_day_numbers_are_dates(tmp_path, parts):
    actual = read_column(tmp_path, "timestamp", *parts, date_order="month-first")
    assert datetime(2025, 2, 1, tzinfo=UTC).timestamp() in actual


def read_account_parts(directory, name, parts):
    ids = iter(range(100))
    contents = {
        f"{index}.csv": f"account_id,{name}\n" + "".join(f"{next(ids)},{cell}\n" for cell in cells)
        for index, cells in enumerate(parts)
    }
    write_files(directory, contents)
    return read_accounts(directory, TableOptions(settle_seconds=0))


@pytest.mark.parametrize("name", ["op_type", "operation", "action"])
@pytest.mark.parametrize(
    "parts",
    [
        ["IUD"],
        ["II", "D"],
        [["insert", "delete"]],
        ["cud"],
        [["READ", "CREATE", "DELETE"]],
        [["INSERT", "PK UPDATE", "DELETE"]],
        [["ADD", "CHANGE", "DELETE"]],
    ],
)
def test_deleted_accounts_are_refused_under_a_generic_name(tmp_path, name, parts):
    with pytest.raises(InputError, match="deletion"):
        read_account_parts(tmp_path, name, parts)


@pytest.mark.parametrize("parts", [["AB"], ["IU"], ["CD"], ["D", "C"]])
def test_feature_with_the_name_of_an_operation_is_read(tmp_path, parts):
    assert len(read_account_parts(tmp_path, "op_type", parts)) == sum(map(len, parts))


@pytest.mark.parametrize(("has_times", "part_count"), [(True, 1), (True, 100), (False, 1)])
def test_round_cash_payments_of_a_named_account_are_transfers(tmp_path, has_times, part_count):
    rng, time = np.random.default_rng(0), ",5" * has_times
    rows = [
        f"{'VAULT,' if rng.random() < 0.2 else '1,2'},{rng.choice([10, 20, 50, 100])}{time}\n"
        for _ in range(2000)
    ]
    header = f"src,dst,amount{',timestamp' * has_times}\n"
    parts = [header + "".join(part) for part in np.array_split(rows, part_count)]
    assert len(read_parts(tmp_path, *parts)) == 2000


@pytest.mark.parametrize(("amount", "row_count"), [(1.25, 2), (10, 10)])
def test_dated_subtotals_under_one_caption_are_refused(tmp_path, amount, row_count):
    group = f"1,2,{amount},5\n" * row_count + f"Jumlah,,{amount * row_count},5\n"
    with pytest.raises(InputError, match="is a total row"):
        read_parts(tmp_path, f"src,dst,amount,timestamp\n{group * 3}")


@pytest.mark.parametrize("name", ["AmountUSDollars", "NETUSD", "TXNLCYAMT"])
def test_amounts_named_after_a_currency_are_converted(tmp_path, name):
    content = f"src,dst,{name},currency\n1,2,3,EUR\n1,2,3,JPY\n"
    assert len(read_parts(tmp_path, content, columns={"amount": name})) == 2


TRANSFERS = "src,dst,amount,timestamp\n11,12,1.25,5\n11,13,2.5,5\n"


@pytest.mark.parametrize("row", ["Record count:,2,,", "T,0002,3.75,", "Jumlah,,2,"])
def test_trailer_with_the_row_count_is_refused_under_any_caption(tmp_path, row):
    with pytest.raises(InputError, match="is a total row"):
        read_parts(tmp_path, f"{TRANSFERS}{row}\n")


@pytest.mark.parametrize("row", ["VAULT,2,9.5,6", "VAULT,12,9.5,", "11,2,9.5,"])
def test_last_transfer_that_resembles_a_row_count_is_read(tmp_path, row):
    assert len(read_parts(tmp_path, f"{TRANSFERS}{row}\n")) == 3


@pytest.mark.parametrize(
    "rows",
    [
        "alice,bob,7,\nbob,carol,5,\ncarol,alice,2,\n",
        "11,12,7,\n11,13,5,6\nVAULT,12,2,\n",
        "11,12,7,\n11,13,5,\nVAULT,2,9.5,\n",
    ],
)
def test_last_transfer_with_the_row_count_is_read_if_other_rows_lack_a_time_too(tmp_path, rows):
    assert len(read_parts(tmp_path, f"src,dst,amount,timestamp\n{rows}")) == 3


@pytest.mark.parametrize("row", ["alice,bob,2,", "11,bob,2,"])
def test_last_transfer_with_the_row_count_is_read_if_its_ids_have_other_rows(tmp_path, row):
    rows = f"src,dst,amount,timestamp\nalice,11,7,5\nbob,11,5,6\n{row}\n"
    assert len(read_parts(tmp_path, rows)) == 3


@pytest.mark.xfail(
    reason="a chunk is converted before the rows of earlier chunks are counted",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_trailer_is_refused_while_earlier_chunks_are_being_converted(tmp_path, monkeypatch):
    convert_chunk = chunks._convert_chunk

    def convert_early(part, decode, converter, known, start, end):
        known = copy(known)
        known.row_offset = 0
        return convert_chunk(part, decode, converter, known, start, end)

    monkeypatch.setattr(chunks, "_convert_chunk", convert_early)
    monkeypatch.setattr("fedspectra.tables.csv_file._BLOCK_SIZE", 256)
    rows = "11,12,1.25,5\n" * 500
    with pytest.raises(InputError, match="is a total row"):
        read_parts(tmp_path, f"src,dst,amount,timestamp\n{rows}EOF,500,750,\n")


@pytest.mark.parametrize("row", ["11,TOTAL,9.5,6", "Summa,12,9.5,6"])
def test_last_transfer_of_an_account_named_like_a_total_is_read(tmp_path, row):
    assert len(read_parts(tmp_path, f"{TRANSFERS}{row}\n")) == 3


@pytest.mark.parametrize("row", ["TOTAL,0002,9,6", "TOTAL,all,3.75,6", "11,TOTAL,9,", "TOTAL,,9,6"])
def test_total_row_is_refused_unless_its_caption_is_a_declared_id(tmp_path, row):
    with pytest.raises(InputError, match="--literal-id TOTAL"):
        read_parts(tmp_path, f"{TRANSFERS}{row}\n")
    assert len(read_parts(tmp_path, literal_ids=("total",))) == 3


@pytest.mark.parametrize("matching", ["exact", "loose"])
def test_ids_like_grouped_numbers_are_read_under_a_declared_matching(tmp_path, matching):
    with pytest.raises(InputError, match="--id-matching exact"):
        read_parts(tmp_path, "src,dst\n230.456.101,230.456.000\n")
    expected = "230.456.000" if matching == "exact" else "230456000"
    assert read_parts(tmp_path, id_matching=matching)["dst"][0] == expected


@pytest.mark.parametrize("parts", [[["20-11-04", "30-99-50"]], [["20-11-04"], ["30-99-50"]]])
def test_codes_like_dates_are_refused_with_the_option_for_categories(tmp_path, parts):
    with pytest.raises(InputError, match="--categorical sort_code"):
        read_account_parts(tmp_path, "sort_code", parts)


def test_category_that_is_a_fraction_has_one_code_in_every_spelling(tmp_path):
    write_files(tmp_path, {"a.csv": 'account_id,fee\n1,0.5\n2,0.500\n3,.5\n4,"0,50"\n5,0.05\n'})
    accounts = read_accounts(tmp_path, TableOptions(settle_seconds=0, categorical=("fee",)))
    assert accounts.drop("account_id").is_unique().to_list() == [False] * 4 + [True]


def test_operation_column_that_only_change_files_have_is_no_feature(tmp_path):
    write_files(
        tmp_path, {"2026.csv": "Op,account_id,x\nI,1,5\n", "LOAD1.csv": "account_id,x\n2,6\n"}
    )
    assert read_accounts(tmp_path, TableOptions(settle_seconds=0)).rows() == [
        (1, None, 5),
        (2, None, 6),
    ]
