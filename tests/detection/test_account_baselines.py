"""The baselines of the counts of constant and binary features."""

import numpy as np
import polars as pl
import pytest

from fedspectra.detection.accounts import AccountDetector, AccountRecord
from fedspectra.graph.build import build_graph
from fedspectra.protocol.signature import round_signature
from fedspectra.signature.constant_features import measure_constant_features


def list_alarms(*tables):
    """Return the alarms after `tables` of (feature_schema, constant_features, binary_features)."""
    record = AccountRecord()
    for snapshot, values in enumerate(tables):
        names = ("feature_schema", "constant_features", "binary_features")
        scores = dict(zip(names, values, strict=True))
        record, _ = AccountDetector([]).assess_bank(record, scores, snapshot)
    return [*record.alarms]


def test_emptied_column_is_alarmed_until_it_is_corrected():
    assert list_alarms((1, 0, 0), (1, 1, 0)) == ["constant_features"]
    assert list_alarms((1, 0, 0), (1, 1, 0), (1, 0, 0)) == []


def test_empty_column_that_is_filled_with_flags_is_no_fault():
    assert list_alarms((1, 1, 0), (1, 0, 1)) == []


def test_removal_of_the_faulty_feature_ends_its_alarm():
    assert list_alarms((1, 0, 0), (1, 1, 0), (2, 0, 0), (2, 0, 0)) == []


def test_emptied_flags_are_no_fault_once_they_return():
    assert list_alarms((1, 0, 1), (1, 1, 0), (1, 0, 1)) == []


def test_zeroed_column_that_turns_into_flags_stays_alarmed():
    assert list_alarms((1, 0, 0), (1, 1, 1), (1, 0, 1)) == ["binary_features"]


def test_added_constant_feature_does_not_end_an_alarm():
    assert list_alarms((1, 0, 0), (1, 1, 0), (2, 2, 0)) == ["constant_features"]


def test_negative_baseline_of_release_0_4_ends_with_a_healthy_table():
    record = AccountRecord(baseline={"constant_features": -1}, alarms={"constant_features": 1})
    assert not AccountDetector([]).assess_bank(record, {"constant_features": 0}, 2)[0].alarms


def measure_table(second_column, first_column=None):
    account_ids = np.arange(2000)
    columns = {"a": account_ids + 2.0 if first_column is None else first_column, "b": second_column}
    accounts = pl.DataFrame({"account_id": account_ids} | columns)
    return measure_constant_features(build_graph(accounts, pl.DataFrame({"src": [0], "dst": [1]})))


@pytest.mark.parametrize("flag_count", [0, 3, 15, 500])
@pytest.mark.parametrize("peer_count", [0, 9])
def test_empty_column_that_is_filled_with_a_flag_is_no_fault(flag_count, peer_count):
    empty, flags = np.full(2000, np.nan), (np.arange(2000) < flag_count).astype(float)
    detector = AccountDetector([measure_table(empty)] * peer_count)

    def list_table_alarms(*tables):
        record = AccountRecord()
        for snapshot, scores in enumerate(tables):
            record, _ = detector.assess_bank(record, round_signature(scores), snapshot)
        return [*record.alarms]

    assert list_table_alarms(measure_table(empty), measure_table(flags), measure_table(flags)) == []
    # A number that turns into a flag beside the empty column has the same two counts.
    assert "binary_features" in list_table_alarms(measure_table(empty), measure_table(empty, flags))
