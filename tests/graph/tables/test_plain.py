"""The conversion of plain batches gives the arrays or the error of the general conversion."""

import subprocess
import sys
from datetime import datetime

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.tables import TableOptions
from fedspectra.graph.tables.chunks import iter_chunks
from fedspectra.graph.tables.conversion import Converter
from fedspectra.graph.tables.parts import stat_part
from fedspectra.graph.tables.source import ACCOUNT_ROLES, TRANSFER_ROLES
from fedspectra.protocol.errors import InputError

IDS = st.integers(-(2**63), 2**63 - 1).map(str) | st.sampled_from(["DE07", "a-b", "007", "-0"])
NUMBERS = (
    st.floats(-1e9, 1e9).map(repr)
    | st.from_regex(r"-?[0-9]{1,12}(\.0{0,5}[0-9]{1,18})?([eE][+-]?[0-2]?[0-9])?", fullmatch=True)
    | st.sampled_from(["", "1.234", "16777217", "16777217.000000001", "9007199254740993"])
)
TIMES = st.datetimes(datetime(1900, 1, 1), datetime(2200, 1, 1)).map(datetime.isoformat)
LABELS = st.sampled_from(["", "0", "1", "-1", "1.0", "2"])
IRREGULAR_CELLS = st.text('01.,;-+e" \r\néa', max_size=5) | st.sampled_from(
    ["NULL", "src", "account_id", "Total", "1e39", "inf", "7.0", "1,5", str(2**63), "0.5", "40000"]
)


def read_rows(path, roles, conversion, **options):
    """Return the values of every batch, or the error."""
    options = TableOptions(settle_seconds=0, **options)
    try:
        batches = [chunk() for chunk in iter_chunks(stat_part(path), roles, options, conversion)]
    except InputError as error:
        return str(error)
    return [
        (
            {role: (values.dtype, repr(values.tolist())) for role, values in rows.columns.items()},
            rows.account_ids and rows.account_ids.to_pylist(),
            rows.feature_names,
            repr(rows.features.tolist()),
        )
        for rows in batches
    ]


def convert_generally(converter, batch, context):
    return converter.convert_rows(batch._replace(read_plain=None), context)


def convert_plainly(converter, batch, context):
    return converter.convert_rows(batch._replace(read_frame=None), context)


@st.composite
def draw_csv(draw):
    columns = draw(
        st.sampled_from(
            [
                {"src": IDS, "dst": IDS},
                {"src": IDS, "note": IDS, "dst": IDS, "amount": NUMBERS, "timestamp": TIMES},
                {"timestamp": NUMBERS, "src": IDS, "dst": IDS, "transfer_id": IDS},
                {"account_id": IDS},
                {"account_id": IDS, "label": LABELS, "x": NUMBERS, "y": NUMBERS},
            ]
        )
    )
    rows = [list(columns), *map(list, draw(st.lists(st.tuples(*columns.values()), max_size=4)))]
    if len(rows) > 1 and draw(st.booleans()):
        rows[-1][draw(st.integers(0, len(columns) - 1))] = draw(IRREGULAR_CELLS)
    rows += draw(st.sampled_from([[], [], [], rows[:1], [[""] * len(columns)]]))
    separator, quote = draw(st.sampled_from(",,;\t")), draw(st.sampled_from(["", "", '"']))
    line_end = draw(st.sampled_from(["\n", "\r\n"]))
    lines = [separator.join(quote + cell + quote for cell in row) for row in rows]
    return line_end.join(lines) + draw(st.sampled_from([line_end, ""])), "src" in columns


@settings(deadline=None, derandomize=True, max_examples=600)
@given(draw_csv(), st.sampled_from([None, None, ".", ","]))
def test_csv_gives_the_rows_or_the_error_of_the_general_conversion(
    tmp_path_factory, table, separator
):
    path = tmp_path_factory.getbasetemp() / "plain.csv"
    path.write_bytes(table[0].encode())
    roles = TRANSFER_ROLES if table[1] else ACCOUNT_ROLES
    actual, expected = (
        read_rows(path, roles, conversion, decimal_separator=separator)
        for conversion in (Converter.convert_rows, convert_generally)
    )
    assert actual == expected


@pytest.mark.parametrize("quote_style", ["necessary", "always"])
@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
def test_exported_csv_is_plain(tmp_path, quote_style, line_end):
    generator = np.random.default_rng(0)
    frame = pl.DataFrame(
        {
            "src": generator.integers(-(2**63), 2**63, size=20_000),
            "dst": [f"DE{index}" for index in range(20_000)],
            "amount": generator.standard_normal(20_000) * 10.0 ** generator.integers(-9, 9, 20_000),
            "timestamp": pl.Series(generator.integers(2**51, size=20_000)).cast(pl.Datetime("us")),
        }
    )
    frame.write_csv(tmp_path / "t.csv", quote_style=quote_style, line_terminator=line_end)
    frame.write_parquet(tmp_path / "t.parquet")
    expected = read_rows(tmp_path / "t.parquet", TRANSFER_ROLES, convert_generally)
    assert read_rows(tmp_path / "t.csv", TRANSFER_ROLES, convert_plainly) == expected


@pytest.mark.parametrize(
    ("later_row", "message"), [("1,2,1.5,x", "row 302 has 4 fields"), ('1,2,"1,5"', "data row 301")]
)
def test_plain_blocks_count_rows_and_fix_the_decimal_separator(
    tmp_path, monkeypatch, later_row, message
):
    monkeypatch.setattr("fedspectra.graph.tables.csv_file._BLOCK_SIZE", 256)
    (tmp_path / "t.csv").write_text("src,dst,amount\n1,2,0.5\n" + "1,2,3\n" * 299 + later_row)
    assert message in read_rows(tmp_path / "t.csv", TRANSFER_ROLES, Converter.convert_rows)


@pytest.mark.parametrize(
    ("role", "values", "is_plain"),
    [
        ("src", pa.array([-1, 2, 3], pa.int8()), True),
        ("src", pa.array([1, 2, 2**32 - 1], pa.uint32()), True),
        ("src", pa.array([1, 2, 2**63], pa.uint64()), False),
        ("src", pa.array([1, None, 3]), False),
        ("src", pa.array(["7", "007", "a"]), True),
        ("src", pa.array(["7", "007", "a"], pa.string_view()), True),
        ("src", pa.array(["7.0", " a", "é"]), False),
        ("src", pa.array(["a", "b", "NULL"]), False),
        ("src", pa.array([b"a", b"b", b"\xff"]).view(pa.string()), False),
        ("transfer_id", pa.array([1, None, 3]), False),
        ("amount", pa.array([0.1, None, float("nan")]), True),
        ("amount", pa.array([2**60 + 2**36 + 1, None, -1]), True),
        ("amount", pa.array([0.1, 0.2, 1e39]), False),
        ("timestamp", pa.array([-1, None, 2**60 + 1], pa.timestamp("ns", "+05:30")), True),
        ("timestamp", pa.array([-1, 0, 2**40], pa.timestamp("ms")), True),
        ("timestamp", pa.array([2**53 + 1, None, 3]), True),
        ("timestamp", pa.array([0, 1, float("inf")]), False),
        ("timestamp", pa.array(["2024-01-31 13:45:00", None, "1969-01-01"]), True),
        ("account_id", pa.array(["7", "007", "a"]), True),
        ("label", pa.array([True, None, False]), True),
        ("label", pa.array([1.0, float("nan"), 2.0]), True),
        ("label", pa.array([1, -1, 0]), True),
        ("label", pa.array([1, -1, None]), False),
        ("label", pa.array([1, 0, 1.5]), False),
        ("x9", pa.array([True, None, False]), True),
        ("x9", pa.array([0.1, None, 3], pa.float32()), True),
        ("x9", pa.array([0.1, 0.2, float("-inf")], pa.float32()), False),
        ("x9", pa.array(["shop", "bank", "shop"]), False),
    ],
)
def test_parquet_gives_the_rows_or_the_error_of_the_general_conversion(
    tmp_path, role, values, is_plain
):
    roles = TRANSFER_ROLES if role in TRANSFER_ROLES else ACCOUNT_ROLES
    names = ["src", "dst"] if role in TRANSFER_ROLES else ["account_id", *"abcdefghi"]
    columns = {name: [index, 20, 30] for index, name in enumerate(names)} | {role: values}
    pyarrow.parquet.write_table(pa.table(columns), tmp_path / "t", row_group_size=2)
    actual = read_rows(
        tmp_path / "t", roles, convert_plainly if is_plain else Converter.convert_rows
    )
    assert actual == read_rows(tmp_path / "t", roles, convert_generally)
    assert not is_plain or isinstance(actual, list)


def test_ingest_does_not_import_pandas(bank):
    program = (
        "import sys; from pathlib import Path; from fedspectra.graph.store import *; "
        "source = BankSource(accounts=Path('accounts'), transfers=Path('transfers')); "
        "GraphStore(Path('other')).ingest(source); assert 'pandas' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", program], cwd=bank.directory, check=True, timeout=300)
