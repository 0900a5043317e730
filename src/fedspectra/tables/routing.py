"""Converts the columns that say how a transfer was routed: bank codes and the channel."""

from collections.abc import Iterable, Mapping

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.protocol.bank_codes import normalize_bank_code
from fedspectra.tables.context import FileContext
from fedspectra.tables.identifiers import convert_account_ids, expand_scientific_ids
from fedspectra.tables.keys import canonicalize_ids
from fedspectra.tables.source import CHANNELS, TableOptions
from fedspectra.tables.text import clean_text, normalize_value

_RAIL_NAMES = {
    "instant": "instant inst sct_inst sepa_instant fps faster_payments rtp fednow pix upi imps npp",
    "batch": "batch bulk ach sepa sct sdd bacs neft direct_debit cheque check",
    "wire": "wire swift rtgs chaps fedwire chips target2 t2",
    "card": "card credit_card debit_card pos atm",
}
_RAIL_CHANNELS = {name: channel for channel, text in _RAIL_NAMES.items() for name in text.split()}
CHANNEL_TYPE = pl.Enum(CHANNELS)


def convert_channels(values: pl.Series, channel_values: Mapping[str, str]) -> pl.Series:
    """Return each of `values` as one of `CHANNELS`: "other" if it is empty or unknown."""
    known = _RAIL_CHANNELS | {normalize_value(text): name for text, name in channel_values.items()}
    text = values.cast(pl.String).fill_null("")
    names = text.unique()
    channels = [known.get(normalize_value(name), "other") for name in names]
    return text.replace_strict(names, channels, return_dtype=CHANNEL_TYPE).cast(CHANNEL_TYPE)


def encode_bank_codes(values: pl.Series) -> tuple[NDArray[np.uint32], list[str]]:
    """Return an index for each of `values`, and the normalized codes ("" if empty) it indexes."""
    text = values.cast(pl.String).fill_null("")
    distinct = text.unique().sort()
    indices = text.cast(pl.Enum(distinct)).to_physical().to_numpy()
    codes = expand_scientific_ids(clean_text(distinct))
    return indices, [normalize_bank_code(code or "") for code in codes]


def qualify_ids(ids: pl.Series, banks: pl.Series) -> pl.Series:
    """Return "BANK/ID" for `ids` that are unique only within their bank. A null stays null."""
    indices, codes = encode_bank_codes(banks)
    prefixes = pl.Series([f"{code}/" for code in codes], dtype=pl.String).gather(indices)
    return (prefixes + canonicalize_ids(ids)).alias(ids.name)


def normalize_id_arguments(account_ids: Iterable[str | int], options: TableOptions) -> pl.Series:
    """Return ids from a command or a call in the form that an ingest under `options` gives them.

    With `account_bank` mapped, each is "BANK/ID". A missing marker such as "NULL" gives null.
    """
    text = pl.Series("account_id", [str(each) for each in account_ids], pl.String)
    context = FileContext("the requested ids", options)
    if not options.columns.get("account_bank"):
        return convert_account_ids(text, context)
    context.reject_values(text, ~text.str.contains("/"), "has no bank code. Write it as BANK/ID.")
    banks, ids = text.str.splitn("/", 2).struct.unnest()
    return qualify_ids(convert_account_ids(ids.alias(text.name), context), banks)
