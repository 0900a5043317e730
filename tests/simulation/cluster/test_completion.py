import itertools

import pytest

from fedspectra.simulation.cluster.completion import CompletionTracker


@pytest.mark.parametrize(
    ("period", "expected_version", "expected_unfinished"),
    [(1, 12, []), (10, 80, []), (1000, 28, ["slow"])],
)
def test_run_lasts_while_a_slow_bank_reports_new_snapshots(
    period, expected_version, expected_unfinished
):
    tracker = CompletionTracker({"fast": 8, "slow": 8}, round_count=12, idle_round_limit=16)

    for version in itertools.count(1):
        snapshots = {"fast": min(version, 8)}
        if version % period == 0:
            snapshots["slow"] = min(version // period, 8)
        tracker.observe_version(version, snapshots)
        if tracker.is_complete:
            break

    assert (version, tracker.unfinished_banks) == (expected_version, expected_unfinished)
