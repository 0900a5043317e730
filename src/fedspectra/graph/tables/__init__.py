"""Reads a bank's Parquet and CSV files into canonical frames.

Accounts: `account_id`, `label` (Int16, null if unlabelled), then Float32 features (NaN if
missing). Transfers: `src`, `dst` and, if the file has them, `amount` (Float32), `timestamp`
(Float64) and `transfer_id`; an empty amount or timestamp is NaN. An id column is an integer or a
String column, and its type can differ between batches. Only `transfer_id` can be null.
"""

from fedspectra.graph.tables.parts import Part, list_parts
from fedspectra.graph.tables.reader import (
    convert_accounts,
    convert_transfers,
    iter_account_parts,
    iter_transfer_parts,
    iter_transfers,
    read_accounts,
    read_labels,
    read_tables,
)
from fedspectra.graph.tables.source import BankSource, TableOptions, parse_column_options

__all__ = [
    "BankSource",
    "Part",
    "TableOptions",
    "convert_accounts",
    "convert_transfers",
    "iter_account_parts",
    "iter_transfer_parts",
    "iter_transfers",
    "list_parts",
    "parse_column_options",
    "read_accounts",
    "read_labels",
    "read_tables",
]
