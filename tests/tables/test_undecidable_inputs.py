"""Misreads that the files give no means to notice, or that the released encodings imply."""

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions, convert_accounts
from fedspectra.tables.keys import encode_ids, mix_codes
from tests.support.tables.files import read_parts


@pytest.mark.xfail(reason="K13: CSV has no end marker", strict=True)
def test_csv_file_whose_writer_stalls_is_not_read(tmp_path):
    with pytest.raises(InputError):
        read_parts(tmp_path, "src,dst,amount\n1,2,125.50\n"[:-5])


@pytest.mark.xfail(reason="K13: the file has no checksum", strict=True)
def test_damaged_parquet_value_without_page_checksums_is_refused(tmp_path):
    path, table = tmp_path / "part", pa.table({"src": [0x1122334455], "dst": [2]})
    pq.write_table(table, path, compression="none", write_statistics=False)
    path.write_bytes(path.read_bytes().replace(b"\x55\x44\x33\x22", b"\x54\x44\x33\x22"))
    with pytest.raises(InputError):
        read_parts(tmp_path)


@pytest.mark.xfail(reason="K13: a category has 8 bits", strict=True)
def test_distinct_categories_have_distinct_features():
    frame = pl.DataFrame({"account_id": range(100), "x": [f"kind {i}" for i in range(100)]})
    assert convert_accounts(frame, TableOptions()).drop("account_id").n_unique() == 100


@pytest.mark.xfail(reason="K13: a text id has 64 bits", strict=True)
def test_distinct_text_ids_have_distinct_codes():
    # The hash absorbs 8 bytes at a time, so a second word can cancel a difference in the first.
    words = np.random.default_rng(0).integers(ord("g"), ord("z"), (400_000, 8), np.uint8)
    states = mix_codes(mix_codes(np.array([16], np.uint64)) ^ words.view(">u8")[:, 0])
    tails = (states ^ states[0] ^ words.view(">u8")[0, 0]).astype(">u8").view(np.uint8)
    tails = tails.reshape(-1, 8)
    first, second = np.flatnonzero(((tails > 32) & (tails < 127)).all(axis=1))[:2]
    ids = [(words[row].tobytes() + tails[row].tobytes()).decode() for row in (first, second)]
    assert len(set(encode_ids(pl.Series(ids)))) == 2


@pytest.mark.xfail(reason="it looks like a deletion marker", raises=InputError, strict=True)
def test_category_that_looks_like_a_deletion_needs_no_option():
    frame = pl.DataFrame({"account_id": range(3), "op_code": ["DEL", "BOM", "MAA"]})
    assert len(convert_accounts(frame, TableOptions())) == 3


@pytest.mark.xfail(reason="it looks like a total row", raises=InputError, strict=True)
def test_payer_named_like_a_total_needs_no_option(tmp_path):
    assert len(read_parts(tmp_path, "src,dst,amount\n1,2,5\n2,1,6\nTotal,1,80\n")) == 3
