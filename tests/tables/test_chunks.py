"""A file gives the same frame or error however it is cut into chunks for the threads."""

import csv
import io
import itertools
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions, iter_transfers, read_accounts
from fedspectra.tables.csv_blocks import split_blocks
from fedspectra.tables.read_ahead import ReadAhead

OPTIONS = TableOptions(settle_seconds=0)


@pytest.fixture
def read_in_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.tables.csv_file._BLOCK_SIZE", 256)

    def read_transfers(content):
        (tmp_path / "t.csv").write_text(content)
        frames = list(iter_transfers(tmp_path / "t.csv", OPTIONS))
        assert len(frames) > 5
        return pl.concat(frames)

    return read_transfers


def parse_rows(text):
    return [row for row in csv.reader(io.StringIO(text, newline="")) if row]


@settings(deadline=None, derandomize=True, max_examples=500)
@given(st.text('a,"\n\r', max_size=40), st.integers(1, 12))
def test_blocks_have_the_rows_of_the_whole_text(text, block_size):
    has_open_quote = parse_rows(text + "\nend")[-1] != ["end"]
    blocks = split_blocks(io.BytesIO(text.encode()), ",", 1, "doubled", block_size)
    try:
        rows = [row for block in blocks for row in parse_rows(block.to_pybytes().decode())]
    except csv.Error:
        with pytest.raises(csv.Error):
            list(csv.reader(io.StringIO(text, newline=""), strict=True))
    else:
        assert not has_open_quote and rows == parse_rows(text)


def test_formats_of_the_first_block_apply_to_ambiguous_blocks(read_in_blocks):
    transfers = read_in_blocks(
        "src,dst,amount,timestamp\n"
        + '1,2,"0,5",13/01/1970\n' * 12
        + "1,2,1.250,02/01/1970\n" * 300
    )
    assert transfers.tail(300).unique().rows() == [(1, 2, 1250, 86_400)]


@pytest.mark.parametrize(
    ("first_row", "later_row", "message"),
    [
        ("1;2;0,5;\n", "1;2;0.5;\n", r"data row 301.*'0\.5' is not a number"),
        ("1;2;;13/01/1970\n", "1;2;;01/13/1970\n", r"data row 301.*is not a valid date"),
        ("1;2;;\n;;;\n", "1;2\n", r"row 603 has 2 fields"),
    ],
)
def test_error_in_a_later_block_is_that_of_a_serial_reader(
    read_in_blocks, first_row, later_row, message
):
    with pytest.raises(InputError, match=message):
        read_in_blocks("Title\nsrc;dst;amount;timestamp\n" + first_row * 300 + later_row * 299)


def test_unclosed_quote_in_an_unread_column_does_not_swallow_rows(read_in_blocks):
    with pytest.raises(InputError, match=r"'3,4,.open.*does not end.*unclosed quote"):
        read_in_blocks('src,dst,note\n3,4,"open\n' + "1,2,\n" * 300)


def test_first_block_determines_the_features(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.tables.csv_file._BLOCK_SIZE", 256)
    rows = [f"{index},{'shop' if index < 50 else 7}\n" for index in range(500)]
    (tmp_path / "a.csv").write_text("account_id,kind\n" + "".join(rows))
    assert read_accounts(tmp_path / "a.csv", OPTIONS).shape == (500, 10)


@pytest.mark.parametrize("dtype", [pl.Int64, pl.Int128])
@pytest.mark.parametrize("max_cell_count", [1, 10**6])
def test_parquet_row_groups_of_any_size_keep_their_order(
    tmp_path, monkeypatch, dtype, max_cell_count
):
    monkeypatch.setattr("fedspectra.tables.parquet_file._BATCH_CELL_COUNT", 1)
    monkeypatch.setattr("fedspectra.tables.parquet_file._MAX_GROUP_CELL_COUNT", max_cell_count)
    transfers = pl.DataFrame({"src": range(100_000), "dst": range(100_000)})
    transfers.cast(dtype).write_parquet(tmp_path / "t", row_group_size=9000)
    assert pl.concat(iter_transfers(tmp_path / "t", OPTIONS)).equals(transfers)


def test_read_ahead_keeps_the_order_and_bounds_the_results(monkeypatch):
    monkeypatch.setattr("fedspectra.kernels.threads._thread_count", 4)
    generator, started = random.Random(0), []

    def iter_tasks(stream, count):
        for index in range(count):
            started.append(None)
            yield lambda index=index: time.sleep(generator.random() / 500) or (stream, index)

    counts = [30, 0, 1, 50, *[2] * 20]
    results = []
    streams = itertools.starmap(iter_tasks, enumerate(counts))
    with ThreadPoolExecutor(4) as pool, ReadAhead(streams, pool) as reader:
        for _ in counts:
            for result in reader.iter_next_stream():
                results.append(result)
                assert len(started) - len(results) <= 12
    assert results == [(key, index) for key, count in enumerate(counts) for index in range(count)]


def test_read_ahead_raises_in_order_and_ends_its_threads():
    def iter_failing_tasks():
        yield lambda: 1
        raise KeyError

    threads = set(threading.enumerate())
    streams = [iter_failing_tasks(), itertools.repeat(lambda: 1 / 0)]
    with ThreadPoolExecutor(4) as pool, ReadAhead(streams, pool) as reader:
        results = reader.iter_next_stream()
        assert next(results) == 1
        with pytest.raises(KeyError):
            next(results)
    assert set(threading.enumerate()) <= threads


def test_abandoned_reader_does_not_block_the_exit_of_the_process(tmp_path):
    (tmp_path / "t.csv").write_text("src,dst\n" + "1,2\n" * 10_000)
    program = (
        "import pathlib, fedspectra.tables as tables; tables.csv_file._BLOCK_SIZE = 256; "
        "options = tables.TableOptions(settle_seconds=0); "
        "frames = tables.iter_transfers(pathlib.Path('t.csv'), options); next(frames)"
    )
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True, timeout=120)
