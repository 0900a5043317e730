"""The checker's rule for the scores of a bank with a correction."""

from types import SimpleNamespace

import pytest

from tests.faults.checker.serving import check_served_scores
from tests.faults.history import ScoreRequest


@pytest.mark.parametrize(
    ("replies", "violation_count"),
    [
        ([(1, 0.1, 0), (1, 0.2, 0)], 1),
        ([(1, 0.1, 0), (1, 0.1, 5), (1, 0.2, 5), (1, 0.1, 0)], 0),
        ([(1, 0.1, 0), (1, 0.2, 5), (1, 0.3, 5)], 1),
        ([(1, 0.1, 5), (2, 0.1, 5), (2, 0.2, 5)], 0),
        ([(1, 0.1, 5), (2, 0.1, 5), (3, 0.1, 5), (3, 0.2, 5)], 1),
    ],
)
def test_only_a_new_correction_excuses_a_changed_score(replies, violation_count):
    requests = []
    for time, (version, score, correction_time) in enumerate(replies):
        scores = [{"account_id": "7", "score": score}]
        body = {"model_version": version, "graph_version": "g", "scores": scores}
        requests.append(ScoreRequest("a", 1, time, time, 200, body, correction_time))
    record = SimpleNamespace(events={ScoreRequest: requests}, first_seen_at={1: 0, 2: 0, 3: 0})

    assert len([*check_served_scores(record)]) == violation_count
