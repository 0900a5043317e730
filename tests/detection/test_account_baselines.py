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


@pytest.mark.xfail(strict=True, reason="an empty column is not counted in binary_features")
def test_empty_column_that_is_filled_with_flags_is_no_fault():
    assert list_alarms((1, 1, 0), (1, 0, 1)) == []


@pytest.mark.xfail(strict=True, reason="a new feature_schema also shifts an alarmed baseline")
def test_removal_of_the_faulty_feature_ends_its_alarm():
    assert list_alarms((1, 0, 0), (1, 1, 0), (2, 0, 0), (2, 0, 0)) == []
