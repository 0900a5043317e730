"""Every fraud label gets its example, and no example is deleted without a known reason."""

import logging

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.client import scored_graphs
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.updates import create_update
from tests.support.client.example_retention import (
    Bank,
    count_trained_fraud,
)
from tests.support.client.examples import OPEN_INCIDENT, compute_delta, create_version
from tests.support.learning.examples.streams import get_time, list_examples


@pytest.fixture
def bank(tmp_path):
    return Bank(tmp_path)


@pytest.mark.parametrize("kind", ["features", "duplicate"])
def test_incident_without_onset_deletes_nothing_and_spares_earlier_examples(bank, kind):
    bank.write_labels(range(25), labelled_at=[get_time(20)] * 20 + [get_time(29)] * 5)
    before = bank.ingest()
    times = {"started_at": None, "detected_at": get_time(28), "ended_at": get_time(28)}
    incident = replace(OPEN_INCIDENT, kind=kind, closed_version=2, **times)
    after = bank.ingest(incident)
    assert after.derived.examples.count_examples() == before.derived.examples.count_examples()
    assert count_trained_fraud(after, incident) > 20
    assert compute_delta(after, incident) != compute_delta(after)


def test_deletion_is_logged(bank, caplog):
    caplog.set_level(logging.INFO)
    bank.write_labels(range(20), labelled_at=get_time(20))
    count = bank.ingest().derived.examples.count_examples()
    closed = replace(OPEN_INCIDENT, closed_version=2, ended_at=get_time(27))
    count -= bank.ingest(closed).derived.examples.count_examples()
    assert f"Deleting {count} training examples that a closed incident touches" in caplog.text


def test_damaged_segment_of_undated_labels_is_refilled(bank):
    bank.write_accounts(range(300), fraud_ids=range(20))
    (segment,) = bank.ingest().derived.examples.segments
    bank.add_days(1)
    bank.ingest()
    (bank.state_directory / "examples" / f"{segment.name}.npz").write_bytes(b"damaged")
    bank.ingest()
    assert bank.count_cases(range(20)) == 20


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("order", ["LAT", "LTA", "ALT", "TLA", "TAL"])
def test_label_gets_an_example_in_any_order_of_delivery(bank, order, is_dated):
    bank.write_labels(range(10), labelled_at=get_time(20))
    bank.ingest()
    new_ids = range(300, 320)
    for table in order:
        if table == "L":
            times = [get_time(20)] * 10 + [get_time(29) if is_dated else None] * 20
            bank.write_labels([*range(10), *new_ids], labelled_at=times)
        elif table == "A":
            bank.write_accounts(range(320))
        else:
            bank.add_days(1, account_count=320)
        bank.ingest()
    assert bank.count_cases(new_ids) == 20


def test_fraud_after_a_corrected_export_is_new_and_earlier_fraud_keeps_its_time(bank):
    bank.write_accounts(range(300), fraud_ids=range(20))
    expected = bank.ingest().derived.examples.log.entries
    bank.add_days(1)
    bank.ingest()
    for fraud_ids in (range(20, 300), range(20)):
        bank.write_accounts(range(300), fraud_ids)
        bank.ingest()
    bank.add_days(2)
    bank.ingest()
    bank.write_accounts(range(300), fraud_ids=range(30))
    log = bank.ingest().derived.examples.log
    assert bank.count_cases(range(20, 30), min_day=30) == 10
    np.testing.assert_array_equal(log.find_entries(expected["key"])["time"], expected["time"])


@pytest.mark.parametrize("label", [0, None])
def test_label_of_a_deleted_account_can_be_corrected(bank, label):
    bank.write_labels(range(20), labelled_at=get_time(20))
    bank.ingest()
    bank.write_accounts(range(20, 300))
    bank.ingest()
    assert bank.count_cases(range(20)) == 20
    bank.write_labels(range(20), pl.Series([label] * 5 + [1] * 15), labelled_at=get_time(20))
    bank.ingest()
    assert bank.count_cases(range(20)) == 15


@pytest.mark.parametrize("earlier_count", [0, 10])
def test_kill_during_an_ingest_leaves_the_examples_of_the_published_snapshot(
    bank, monkeypatch, earlier_count
):
    def fail_write(*arguments):
        raise OSError("killed")

    bank.write_labels(range(20), [1] * earlier_count + [None] * (20 - earlier_count))
    expected = compute_delta(bank.ingest())
    bank.write_labels(range(20))
    bank.add_days(1)
    with monkeypatch.context() as patch:
        patch.setattr(scored_graphs, "write_atomically", fail_write)
        with pytest.raises(OSError, match="killed"):
            bank.ingest()
    assert compute_delta(ScoredGraphs.open_or_reset(bank.state_directory).current) == expected
    assert bank.ingest().graph.snapshot == 2
    assert bank.count_cases(range(20)) == 20


def test_store_of_format_version_1_opens_whole(bank):
    bank.write_labels(range(20), labelled_at=get_time(20))
    expected = bank.ingest()
    for path in (bank.state_directory / "examples").iterdir():
        arrays = dict(np.load(path)) | {"format_version": 1}
        if "labels" in arrays:
            names = ["key", "time", "label", "is_late", "is_static", "is_listed"]
            arrays["labels"] = arrays["labels"][names]
        else:
            names = ["key", "start", "cutoff", "activity", "captured_at"]
            arrays["examples"] = arrays["examples"][names]
        np.savez(path, **arrays)
    assert compute_delta(bank.ingest()) == compute_delta(expected)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_incident_without_times_replaces_the_examples_of_its_snapshots(bank, is_accepted):
    incident = replace(OPEN_INCIDENT, started_at=None, first_snapshot=2)
    closed = replace(incident, closed_version=2, is_accepted=is_accepted)
    bank.write_labels(range(10), labelled_at=get_time(20))
    healthy = list_examples(bank.ingest().derived.examples)
    bank.add_days(1)
    bank.ingest()
    bank.write_labels(range(20), labelled_at=[get_time(20)] * 10 + [get_time(29)] * 10)
    captured = list_examples(bank.ingest(incident).derived.examples)
    faulty_times = np.setdiff1d(captured["captured_at"], healthy["captured_at"])
    bank.add_days(1)

    remaining = list_examples(bank.ingest(closed).derived.examples)

    assert np.isin(healthy, remaining).all()
    assert np.isin(faulty_times, remaining["captured_at"]).tolist() == [is_accepted]
    assert bank.count_cases(range(20)) == 20


@pytest.mark.parametrize(
    ("accepted_fields", "restored_fields", "is_kept"),
    [
        ({}, {}, True),
        ({"started_at": None, "kind": "features"}, {}, True),
        ({}, {"opened_version": 1000}, True),  # The restore has also lost its opening.
        ({}, {"opened_version": 1000, "kind": "drop"}, False),
        ({}, {"opened_version": 1000, "started_at": get_time(27), "ended_at": get_time(29)}, False),
    ],
)
def test_incident_whose_acceptance_a_restore_has_lost_deletes_nothing(
    bank, accepted_fields, restored_fields, is_kept
):
    incident = replace(OPEN_INCIDENT, first_snapshot=1, **accepted_fields)
    closed = replace(incident, closed_version=2, ended_at=get_time(27))
    bank.write_labels(range(20), labelled_at=get_time(20))
    bank.ingest()
    bank.ingest(incident)
    expected = list_examples(bank.ingest(replace(closed, is_accepted=True)).derived.examples)

    bank.ingest(replace(incident, **restored_fields))
    current = bank.ingest(replace(closed, closed_version=1001, **restored_fields))

    examples = current.derived.examples
    assert bool(examples.segments and np.isin(expected, list_examples(examples)).all()) == is_kept


def test_first_labels_of_one_date_get_examples(bank):
    bank.write_labels(range(20), labelled_at=get_time(18))
    assert count_trained_fraud(bank.ingest()) > 15


def test_bank_whose_fraud_precedes_its_window_does_not_train_on_one_class(bank):
    bank.write_labels(range(20), labelled_at=get_time(-10))
    delta = create_update(bank.ingest(), create_version(), "bank").delta
    names = [name for name in delta if name.startswith(("network.", "calibration"))]
    assert names
    assert not any(delta[name].any() for name in names)
