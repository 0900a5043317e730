"""Each id has the right value or a reported conflict, and ordinary deliveries have no conflict."""

import pytest

from tests.support.graph.random_histories import KINDS, History


@pytest.mark.parametrize("seed", [*range(6 * len(KINDS)), 11005, 11695, 11711, 40109])
def test_history_matches_its_model(tmp_path, seed):
    assert History(tmp_path, seed).check_history()["ingests"]


def test_model_detects_a_disagreement_that_is_not_reported(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.graph.random_histories.read_conflict_ids", lambda _: set())
    with pytest.raises(AssertionError, match="exports and reviews"):
        History(tmp_path, KINDS.index("exports and reviews")).check_history()
