"""Ids that are accounts only under another spelling."""

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource
from fedspectra.tables.routing import encode_bank_codes

NUMBERS = np.where(np.arange(2000) < 220, 1_000_000, 10_000_000) + np.arange(2000) * 4001
PADDED_IDS = pl.Series(NUMBERS).cast(pl.String).str.zfill(8)


def ingest_ids(directory, accounts, endpoints, labelled=None, **options):
    """Ingest one accounts part for each of `accounts`, and return the graph."""
    (directory / "accounts").mkdir()
    for index, ids in enumerate(accounts):
        pl.DataFrame({"account_id": ids}).write_parquet(directory / f"accounts/{index}.parquet")
    transfers, labels = directory / "transfers.parquet", directory / "labels.parquet"
    pl.DataFrame({"src": endpoints, "dst": endpoints}).write_parquet(transfers)
    if labelled is not None:
        pl.DataFrame({"account_id": labelled, "label": 1}).write_parquet(labels)
        options["labels"] = labels
    source = BankSource(
        accounts=directory / "accounts", transfers=transfers, is_final=True, **options
    )
    return GraphStore(directory / "store").ingest(source)


@pytest.mark.parametrize("is_label", [False, True])
@pytest.mark.parametrize("seed", range(6))
def test_just_over_a_tenth_of_misspelled_ids_is_refused_in_any_order(tmp_path, seed, is_label):
    ids = np.random.default_rng(seed).permutation(NUMBERS)
    with pytest.raises(InputError, match=r"11% of the .* another spelling"):
        ingest_ids(tmp_path, [PADDED_IDS], *((PADDED_IDS, ids) if is_label else (ids,)))


@pytest.mark.parametrize("suffix", [".00", ".0000"])
def test_decimal_ids_of_padded_accounts_are_refused(tmp_path, suffix):
    with pytest.raises(InputError, match="another spelling"):
        ingest_ids(tmp_path, [PADDED_IDS], pl.Series(NUMBERS[:100]).cast(pl.String) + suffix)


def test_account_updates_without_leading_zeros_are_refused(tmp_path):
    with pytest.raises(InputError, match="another spelling"):
        ingest_ids(tmp_path, [PADDED_IDS, NUMBERS[:100]], PADDED_IDS, account_updates=True)


@pytest.mark.parametrize(
    ("ids", "matching", "expected_count"),
    [(NUMBERS[:100], "exact", 2100), (NUMBERS[:100], "loose", 2000), (NUMBERS + 1, None, 4000)],
)
def test_other_account_updates_are_read(tmp_path, ids, matching, expected_count):
    options = {"account_updates": True, "id_matching": matching}
    graph = ingest_ids(tmp_path, [PADDED_IDS, ids], PADDED_IDS, **options)
    assert graph.account_count == expected_count


SUFFIX_DROPPED = pytest.mark.xfail(
    reason="bank10/loose_matching_drops_subaccount_suffix: .00 counts as a zero fraction",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize(
    "separator", [".", *(pytest.param(each, marks=SUFFIX_DROPPED) for each in ("-", ""))]
)
@pytest.mark.parametrize("part_count", [1, 2])
def test_loose_matching_joins_the_sub_account_00(tmp_path, part_count, separator):
    ids = pl.Series(["47110.00", "47110.01"])
    parts = [ids] if part_count == 1 else [ids[:1], ids[1:]]
    endpoints = ids.str.replace(r"\.", separator)
    graph = ingest_ids(tmp_path, parts, endpoints, ids[:1], id_matching="loose")
    assert graph.node_count == 2
    assert graph.labels.tolist() == [1, -1]


@pytest.mark.parametrize(
    ("number", "suffix"), [(10_166, ".000"), (10**15 + 166, ",00"), (10**19 + 166, ".00")]
)
@pytest.mark.parametrize("matching", [None, "loose"])
def test_other_decimal_ids_are_refused_or_matched_loosely(tmp_path, number, suffix, matching):
    ids = pl.Series([str(number + index) for index in range(10)])
    if matching:
        assert ingest_ids(tmp_path, [ids], ids + suffix, id_matching=matching).node_count == 10
    else:
        with pytest.raises(InputError, match="another spelling"):
            ingest_ids(tmp_path, [ids], ids + suffix)


@pytest.mark.parametrize("row_count", [1, 4])
def test_small_part_without_leading_zeros_is_refused(tmp_path, row_count):
    with pytest.raises(InputError, match="another spelling"):
        ingest_ids(tmp_path, [PADDED_IDS], NUMBERS[:row_count])


def test_small_part_with_one_foreign_lookalike_is_read(tmp_path):
    assert ingest_ids(tmp_path, [PADDED_IDS], NUMBERS[[0, -1]]).transfer_count == 2


def test_bank_code_with_a_decimal_comma_equals_its_integer():
    indices, codes = encode_bank_codes(pl.Series(["12,0", "12", "12,00"]))
    assert {codes[index] for index in indices} == {"12"}


@pytest.mark.parametrize(
    ("ids", "other"), [(["47000.00", "47001.00"], "47000.01"), (["120,0", "777,0"], "1200,0")]
)
def test_loose_key_does_not_depend_on_other_ids(tmp_path, ids, other):
    graph = ingest_ids(tmp_path, [[*ids, other]], ids, ids, id_matching="loose")
    assert graph.node_count == 3
    assert graph.labels.tolist() == [1, 1, -1]


@pytest.mark.xfail(
    reason="bank11/new_accounts_refused_as_misspelled: 11-1 counts as a spelling of 1-11",
    raises=InputError,
    strict=True,
)
def test_accounts_of_another_branch_are_no_misspelled_updates(tmp_path):
    parts = [[f"{branch}-{number}" for number in range(1, 251)] for branch in (1, 11)]
    assert ingest_ids(tmp_path, parts, parts[0], account_updates=True).account_count == 500
