from datetime import date

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.tables import (
    TableOptions,
    convert_accounts,
    convert_transfers,
    parse_column_options,
)
from fedspectra.tables.context import FileContext
from fedspectra.tables.identifiers import convert_ids


def convert_columns(options=None, **columns):
    row_count = len(next(iter(columns.values())))
    frame = pl.DataFrame({"account_id": range(row_count), **columns})
    return convert_accounts(frame, TableOptions(**options or {}))


@pytest.mark.parametrize(
    "labels",
    [
        [1, 0, None],
        [1, 0, -1],
        [1.0, 0.0, float("nan")],
        [True, False, None],
        ["TRUE", "false", ""],
        ["Yes", " n", "N/A"],
        ["1.0", "0,0", None],
    ],
)
def test_label_spellings_are_equivalent(labels):
    assert convert_columns(label=labels)["label"].to_list() == [1, 0, None]


@pytest.mark.parametrize("labels", [["fraud", "0"], [0.5, 1.0], [-2, 0], [70_000, 0], [-1, 1]])
def test_unknown_or_ambiguous_label_is_refused(labels):
    with pytest.raises(InputError, match=r'column "label", data row 1: .*--label-value'):
        convert_columns(label=labels)


def test_label_values_map_class_names():
    options = {"label_values": {"Fraud": 1, "ok": 0, "open": -1}}
    labels = convert_columns(options, label=["FRAUD", "ok", "open"])["label"]
    assert labels.to_list() == [1, 0, None]


def test_unmapped_columns_are_features_unless_ignored():
    options = {"columns": {"label": "isfraud"}, "ignore": ("FRAUDSTEP",)}
    accounts = convert_columns(options, isFraud=[1], fraudStep=[3], balance=[2], **{"": [0]})
    assert accounts.to_dicts() == [{"account_id": 0, "label": 1, "balance": 2.0}]


def test_misspelled_ignored_column_is_refused():
    with pytest.raises(InputError, match=r'"fraudStp" not found.*--ignore'):
        convert_columns({"ignore": ("fraudStp",)}, fraudStep=[3])


def test_booleans_dates_and_empty_cells_become_numbers():
    accounts = convert_columns(
        flag=["True", "no", None],
        opened=[date(1970, 1, 2), date(1970, 1, 4), None],
        closed=["02.01.1970", "21.01.1970", ""],
    )
    expected = [[1, 1, 1], [0, 3, 20], [np.nan] * 3]
    np.testing.assert_array_equal(accounts.drop("account_id", "label").to_numpy(), expected)


def test_category_has_same_encoding_at_every_bank():
    first = convert_columns(country=["US", "NA", None]).drop("account_id", "label")
    second = convert_columns(country=["DE", "FR", " us"]).drop("account_id", "label")
    assert first.columns == second.columns == [f"country#{bit}" for bit in range(8)]
    # SHA-256 of "us" starts with 0x79. A change here invalidates every trained model.
    assert first.row(0) == second.row(2) == (1, 0, 0, 1, 1, 1, 1, 0)
    assert np.isfinite(first.row(1)).all()
    assert np.isnan(first.row(2)).all()


def test_model_schema_fixes_names_order_and_encoding():
    options = {"features": ("Age", "country#1")}
    accounts = convert_columns(options, country=[None], extra=["x"], AGE=["41"])
    assert accounts.columns == ["account_id", "label", "Age", "country#1"]
    with pytest.raises(InputError, match='column "Age" not found'):
        convert_columns(options, country=["US"])


def test_typing_error_in_numeric_column_is_not_encoded_as_category():
    with pytest.raises(InputError, match=r"data row 3: '4O' is not a number.*--categorical"):
        convert_columns(age=["41", "35", "4O"])
    assert convert_columns({"categorical": ("age",)}, age=["41", "35", "4O"]).width == 10


def test_identifier_column_is_not_encoded_as_category():
    with pytest.raises(InputError, match=r'"name" has more than 10000 distinct.*--ignore'):
        convert_columns(name=[f"customer {index}" for index in range(10_001)])


def test_infinite_feature_is_refused():
    with pytest.raises(InputError, match=r"\"ratio\", data row 2: 'inf' is not finite"):
        convert_columns(ratio=[1.0, float("inf")])


@settings(deadline=None, derandomize=True)
@given(st.lists(st.from_regex(r"[+-]?[0-9a-c]{1,22}", fullmatch=True), min_size=1))
def test_csv_ids_keep_every_character(ids):
    context = FileContext("transfers.csv", TableOptions(), separator=",")
    assert convert_ids(pl.Series(ids), context).cast(pl.String).to_list() == ids


def test_typed_text_ids_stay_text_even_if_all_are_digits():
    accounts = convert_accounts(pl.DataFrame({"account_id": ["7", "8"]}), TableOptions())
    assert accounts["account_id"].to_list() == ["7", "8"]


def test_float_id_is_accepted_only_if_exact():
    frame = pl.DataFrame({"src": [7.0], "dst": [2.0**53]})
    assert convert_transfers(frame.with_columns(dst=1.0), TableOptions()).row(0) == (7, 1)
    with pytest.raises(InputError, match="is not an exact id"):
        convert_transfers(frame, TableOptions())


def test_empty_name_disables_optional_role():
    frame = pl.DataFrame({"a": [1], "dst": [2], "amount": ["unknown"]})
    options = TableOptions(columns=parse_column_options(["src=a", "amount="]))
    assert convert_transfers(frame, options).columns == ["src", "dst"]


@pytest.mark.parametrize("options", [["src"], ["sender=a"], ["src="], ["src=a", "src=b"]])
def test_invalid_column_option_is_refused(options):
    with pytest.raises(ConfigurationError):
        TableOptions(columns=parse_column_options(options))
