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

TEXT_IDS = st.integers(-(2**64), 2**64).map(str) | st.text("aZ07-_", min_size=1, max_size=12)
DIRTY_TEXT = st.text("1.0,+ é", max_size=4) | st.sampled_from(["NULL", "nan", r"\N", "1/2/24"])
TIMES = st.datetimes(datetime(1900, 1, 1), datetime(2200, 1, 1)).map(datetime.isoformat)
INTEGERS = [
    (pa.from_numpy_dtype(dtype), st.integers(np.iinfo(dtype).min, np.iinfo(dtype).max))
    for dtype in (np.int8, np.uint16, np.int32, np.int64, np.uint64)
]
FLOATS = [(pa.float32(), st.floats(width=32)), (pa.float64(), st.floats(-1e39, 1e39))]
IDS = [*INTEGERS, (pa.string(), TEXT_IDS), (pa.large_string(), TEXT_IDS)]
NUMBERS = [*INTEGERS, *FLOATS, (pa.bool_(), st.booleans())]
LABELS = [(pa.int8(), st.integers(-1, 2)), (pa.float64(), st.sampled_from([0, 1, -1, 0.5, np.nan]))]
DATETIMES = [(pa.timestamp(unit), st.integers(-(2**42), 2**42)) for unit in ("ms", "us", "ns")]
TIMESTAMPS = [*DATETIMES, *NUMBERS, (pa.string(), TIMES)]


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
    return converter.convert_rows(batch._replace(typed_columns=None), context)


def convert_plainly(converter, batch, context):
    return converter.convert_rows(batch._replace(read_frame=None), context)


@st.composite
def draw_table(draw):
    """Return a clean table, or one with a null, a dirty text or another type in one column."""
    transfers = {
        "src": IDS,
        "dst": IDS,
        "amount": NUMBERS,
        "timestamp": TIMESTAMPS,
        "transfer_id": IDS,
    }
    accounts = {"account_id": IDS, "label": LABELS, "x": NUMBERS, "y": NUMBERS}
    kinds, row_count = draw(st.sampled_from([transfers, accounts])), draw(st.integers(0, 5))
    dirty_name, columns = draw(st.none() | st.sampled_from(list(kinds))), {}
    for name, choices in kinds.items():
        is_dirty = name == dirty_name
        dtype, values = draw(st.sampled_from([*choices, *IDS, *FLOATS] if is_dirty else choices))
        if is_dirty:
            values |= st.none() | (DIRTY_TEXT if dtype == pa.string() else st.nothing())
        columns[name] = pa.array([draw(values) for _ in range(row_count)], dtype)
    return pa.table(columns), TRANSFER_ROLES if "src" in columns else ACCOUNT_ROLES


@settings(deadline=None, derandomize=True, max_examples=500)
@given(draw_table(), st.sampled_from([{}, {"features": ("y", "x", "y#3")}, {"features": ("y",)}]))
def test_any_table_gives_the_rows_or_the_error_of_the_general_conversion(
    tmp_path_factory, table_and_roles, options
):
    (table, roles), path = table_and_roles, tmp_path_factory.getbasetemp() / "plain.parquet"
    pyarrow.parquet.write_table(table, path, row_group_size=3)
    actual = read_rows(path, roles, Converter.convert_rows, **options)
    assert actual == read_rows(path, roles, convert_generally, **options)


@pytest.mark.parametrize("row_group_size", [7000, 120_000])
def test_wide_table_is_read_by_groups_of_columns_or_streamed(tmp_path, row_group_size):
    features = np.random.default_rng(0).standard_normal((120_000, 27))
    frame = pl.DataFrame(features).with_row_index("account_id")
    frame.write_parquet(tmp_path / "a", row_group_size=row_group_size)
    chunks = iter_chunks(stat_part(tmp_path / "a"), ACCOUNT_ROLES, TableOptions(), convert_plainly)
    batches = [chunk() for chunk in chunks]
    assert np.array_equal(np.vstack([rows.features for rows in batches]), np.float32(features))
    assert np.array_equal(np.hstack([rows.account_ids for rows in batches]), frame["account_id"])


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
