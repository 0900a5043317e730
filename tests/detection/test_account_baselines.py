"""The baselines of the counts of constant and binary features."""

import pytest

from fedspectra.detection.accounts import AccountDetector, AccountRecord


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


@pytest.mark.xfail(strict=True, reason="a very rare flag still counts as constant")
def test_empty_column_that_is_filled_with_a_rare_flag_is_no_fault():
    assert list_alarms((1, 1, 0), (1, 1, 1)) == []
