"""A Delta table of accounts that gains a nested column."""

import polars as pl
import pytest
from deltalake import write_deltalake

from fedspectra.tables import TableOptions, read_accounts


@pytest.mark.parametrize("value", [["a", "b"], {"city": "Oslo"}])
def test_added_nested_column_is_no_feature(tmp_path, value):
    write_deltalake(tmp_path, pl.DataFrame({"account_id": [1], "age": 30}).to_arrow())
    rows = pl.DataFrame({"account_id": [2], "age": 40, "details": [value]})
    write_deltalake(tmp_path, rows.to_arrow(), mode="append", schema_mode="merge")
    accounts = read_accounts(tmp_path, TableOptions())
    assert accounts.drop("label").rows() == [(1, 30), (2, 40)]
