"""Converts the columns that say how a transfer was routed: bank codes and the channel."""

from collections.abc import Iterable, Mapping

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.protocol.bank_codes import normalize_bank_code
from fedspectra.tables.context import FileContext
from fedspectra.tables.identifiers import convert_account_ids, expand_scientific_ids
from fedspectra.tables.keys import canonicalize_ids, list_usual_spellings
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
    indices, texts = _index_bank_texts(values)
    codes = expand_scientific_ids(texts).str.replace(r"^(\d+),00?$", "${1}")
    return indices, [normalize_bank_code(code or "") for code in codes]


def _index_bank_texts(values: pl.Series) -> tuple[NDArray[np.uint32], pl.Series]:
    text = values.cast(pl.String).fill_null("")
    distinct = text.unique().sort()
    return text.cast(pl.Enum(distinct)).to_physical().to_numpy(), clean_text(distinct)


def qualify_ids(ids: pl.Series, banks: pl.Series) -> pl.Series:
    """Return "BANK/ID" for `ids` that are unique only within their bank. A null stays null."""
    return _add_bank_codes(canonicalize_ids(ids), *encode_bank_codes(banks))


def qualify_written_ids(ids: pl.Series, banks: pl.Series) -> pl.Series:
    """Return "BANK/ID" with each of `ids` in its own spelling, as the commands print it.

    Releases 0.1 and 0.2 computed the node key from this text, and not from `qualify_ids`.
    """
    indices, texts = _index_bank_texts(banks)
    codes = [normalize_bank_code(text or "") for text in texts]
    return _add_bank_codes(ids.cast(pl.String), indices, codes)


def canonicalize_qualified_ids(ids: pl.Series) -> pl.Series:
    """Return the result of `qualify_ids` for each result of `qualify_written_ids`."""
    banks, own_ids = ids.str.splitn("/", 2).struct.unnest()
    return qualify_ids(own_ids.alias(ids.name), banks)


def _add_bank_codes(ids: pl.Series, indices: NDArray[np.uint32], codes: list[str]) -> pl.Series:
    prefixes = pl.Series([f"{code}/" for code in codes], dtype=pl.String).gather(indices)
    return (prefixes + ids).alias(ids.name)


def normalize_id_arguments(account_ids: Iterable[str | int], options: TableOptions) -> pl.Series:
    """Return ids from a command or a call in the form that an ingest under `options` gives them.

    With `account_bank` mapped, each is "BANK/ID". A missing marker such as "NULL" gives null.
    """
    text = pl.Series("account_id", [str(each) for each in account_ids], pl.String)
    context = FileContext("the requested ids", options)
    if not options.columns.get("account_bank"):
        return convert_account_ids(text, context)
    return qualify_ids(*_split_id_arguments(text, context))


def list_written_ids(account_id: str, options: TableOptions) -> list[str]:
    """Return the results of `qualify_written_ids` that the argument `account_id` can refer to.

    They are its own spelling and the usual ones. There are none unless `account_bank` is mapped.
    """
    if not options.columns.get("account_bank"):
        return []
    context = FileContext("the requested ids", options)
    ids, banks = _split_id_arguments(pl.Series("account_id", [account_id]), context)
    if ids.has_nulls():
        return []
    spellings = pl.Series([ids.item(), *list_usual_spellings(canonicalize_ids(ids).item())])
    return qualify_written_ids(spellings, pl.Series([banks.item()] * len(spellings))).to_list()


def _split_id_arguments(text: pl.Series, context: FileContext) -> tuple[pl.Series, pl.Series]:
    """Return the converted ids and the bank codes of `text`, whose values are "BANK/ID"."""
    context.reject_values(text, ~text.str.contains("/"), "has no bank code. Write it as BANK/ID.")
    banks, ids = text.str.splitn("/", 2).struct.unnest()
    return convert_account_ids(ids.alias(text.name), context), banks
