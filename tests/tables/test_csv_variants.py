"""Each way of saving a CSV file gives the clean file's result, or an error that names the cause."""

import gzip

import polars as pl
import pytest
from polars.testing import assert_frame_equal

from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions, iter_transfers, read_accounts

CLEAN = (
    "src,dst,amount,timestamp\n"
    "1,007,1234.5,2024-01-31 13:45:00\n"
    "2,x,-0.25,2024-02-01 00:00:00\n"
    "9007199254740993,y,,\n"
)
EXPECTED = pl.DataFrame(
    {
        "src": [1, 2, 9007199254740993],
        "dst": ["007", "x", "y"],
        "amount": pl.Series([1234.5, -0.25, float("nan")], dtype=pl.Float32),
        "timestamp": [1706708700.0, 1706745600.0, float("nan")],
    }
)
SEMICOLONS = CLEAN.replace(",", ";")


def read_transfers(tmp_path, content, name="transfers.csv", **options):
    path = tmp_path / name
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return pl.concat(iter_transfers(path, TableOptions(settle_seconds=0, **options)))


def respell_timestamps(first, second):
    return SEMICOLONS.replace("2024-01-31 13:45:00", first).replace("2024-02-01 00:00:00", second)


VARIANTS = {
    "clean": CLEAN,
    "semicolons": SEMICOLONS,
    "tabs": CLEAN.replace(",", "\t"),
    "pipes": CLEAN.replace(",", "|"),
    "crlf": CLEAN.replace("\n", "\r\n"),
    "carriage_returns": CLEAN.replace("\n", "\r"),
    "no_final_newline": CLEAN.rstrip(),
    "byte_order_mark": "\ufeff" + CLEAN,
    "header_case": CLEAN.replace("src,dst,amount", "SRC, Dst ,Amount"),
    "spaces": CLEAN.replace(",", ", "),
    "blank_rows": "\n" + CLEAN.replace("\n", "\n\n,,,\n  \n"),
    "title_rows": 'Transfers, January\n"Exported; by ops",,,\n\n' + CLEAN,
    "repeated_header": CLEAN.replace("\n2,", "\nsrc,dst,amount,timestamp\n2,"),
    "trailing_separators": CLEAN.replace("\n", ",,\n"),
    "quoted_newline": CLEAN.replace("\n", ',"a\nb"\n').replace('"a\nb"', "note", 1),
    "missing_value_words": CLEAN.replace("y,,", "y,N/A,NULL"),
    "float_ids": CLEAN.replace("\n1,", "\n1.0,"),
    "decimal_commas": SEMICOLONS.replace(".", ","),
    "grouped_digits": CLEAN.replace("1234.5", '"1,234.5"'),
    "grouped_digits_with_points": SEMICOLONS.replace(".", ",").replace("1234", "1.234"),
    "grouped_digits_with_spaces": CLEAN.replace("1234", "1\u202f234"),
    "accounting_format": CLEAN.replace("1234.5", "$1234.50").replace("-0.25", "($0.25)"),
    "iso_offsets": respell_timestamps("2024-01-31T14:45:00+01:00", "2024-01-31T19:00:00-0500"),
    "day_first": respell_timestamps("31.01.2024 13:45", "01.02.2024"),
    "month_first": respell_timestamps("1/31/24 1:45 PM", "2/1/24 12:00 AM"),
    "month_names": respell_timestamps("31-Jan-2024 13:45:00", "February 1, 2024"),
    "unix_seconds": respell_timestamps("1706708700", "1706745600"),
}


@pytest.mark.parametrize("name", VARIANTS)
def test_variant_gives_clean_result(tmp_path, name):
    assert_frame_equal(read_transfers(tmp_path, VARIANTS[name]), EXPECTED, check_exact=True)


def test_gzip_gives_clean_result(tmp_path):
    actual = read_transfers(tmp_path, gzip.compress(CLEAN.encode()), "transfers.csv.gz")
    assert_frame_equal(actual, EXPECTED)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_other_encoding_is_refused_until_it_is_named(tmp_path, encoding):
    content = CLEAN.replace("x,", "é,").encode(encoding)
    with pytest.raises(InputError, match=r"transfers\.csv: .*not utf-8.*--encoding"):
        read_transfers(tmp_path, content)
    assert read_transfers(tmp_path, content, encoding=encoding)["dst"][1] == "é"


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("Sender,Receiver\n1,2\n", r'column "src" not found; the header has Sender, Receiver'),
        ("SRC,Src,dst\n1,2,3\n", r'column "src" is ambiguous'),
        ("src,dst,note\n1,2,a\n,,b\n", r'column "src", data row 2: \'\' is an empty id'),
        ("src,dst\n1.23E+15,2\n", r"'1\.23E\+15' is an id that was reformatted"),
        ("src;dst\n1.008;2\n", r"'1\.008' is an id that was reformatted"),
        ("src,dst,amount\n1,2,3\n4,5\n", r"row 3 has 2 fields but the header has 3: '4,5'"),
        ("src,dst,amount\n1,2,3\n1,2,12x\n", r'"amount", data row 2: \'12x\' is not a number'),
        ("src,dst,amount\n1,2,1e50\n", r"'1e50' is not finite"),
        ("src;dst;amount\n1;2;1.5\n1;2;1,5\n", r"'1,5' is not a number in the format"),
        ("src;dst;amount\n1;2;1.234\n", r"'1\.234' is ambiguous.*--decimal-separator"),
        ('src,dst,amount\n1,2,"1,234"\n', r"'1,234' is ambiguous.*--decimal-separator"),
        ("src,dst,timestamp\n1,2,01/02/2024\n", r"'01/02/2024' is ambiguous.*--date-order"),
        ("src,dst,timestamp\n1,2,2024-02-30\n", r"'2024-02-30' is not a valid date"),
        ("src,dst,timestamp\n1,2,13/01/2024\n1,2,01/13/2024\n", r"is not a valid date"),
        ("src,dst,amount\n1,2,3\nTotal,,3\n", r"'Total' is a total row"),
        ("", r"the file is empty"),
    ],
)
def test_bad_input_names_file_value_and_fix(tmp_path, content, message):
    with pytest.raises(InputError, match=rf"transfers\.csv: .*{message}"):
        read_transfers(tmp_path, content)


@pytest.mark.parametrize(("separator", "expected"), [(".", 1.25), (",", 1250.0)])
def test_decimal_separator_option_resolves_ambiguity(tmp_path, separator, expected):
    transfers = read_transfers(tmp_path, "src;dst;amount\n1;2;1.250\n", decimal_separator=separator)
    assert transfers["amount"][0] == expected


@pytest.mark.parametrize(("order", "day_index"), [("day-first", 31), ("month-first", 1)])
def test_date_order_option_resolves_ambiguity(tmp_path, order, day_index):
    transfers = read_transfers(tmp_path, "src,dst,timestamp\n1,2,01/02/1970\n", date_order=order)
    assert transfers["timestamp"][0] == day_index * 86_400


def test_total_row_is_not_an_account(tmp_path):
    (tmp_path / "accounts.csv").write_text("account_id,balance\n1,5\n2,6\nTotal,11\n")
    with pytest.raises(InputError, match="data row 3: 'Total' is a total row"):
        read_accounts(tmp_path / "accounts.csv", TableOptions(settle_seconds=0))


def test_header_without_rows_gives_empty_batch(tmp_path):
    transfers = read_transfers(tmp_path, "src,dst,amount,timestamp\n")
    assert transfers.shape == (0, 4)


def test_error_in_later_batch_names_row_in_file(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.tables.csv_file._BLOCK_SIZE", 256)
    with pytest.raises(InputError, match="data row 501: 'abc'"):
        read_transfers(tmp_path, "src,dst,amount\n" + "1,2,3\n" * 500 + "1,2,abc\n")
