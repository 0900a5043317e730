"""Files that replace others are classified together, as one delivery."""

import pytest

from tests.graph.delivery_histories import (
    ScheduledJob,
    delete_files,
    deliver_alerts,
    deliver_exports,
    find_failure,
)
from tests.graph.test_export_jobs import Job, create_values
from tests.graph.test_undecided_exports import deliver_shards


@pytest.mark.parametrize("seed", [*range(2, 8), 10, 19, 27, 33, 54, 66, 76, 84, 90, 100, 156])
def test_newest_delivery_wins_among_exports_and_corrections(bank, seed):
    job = ScheduledJob(bank, seed)
    result, steps = find_failure(job, deliver_exports(job))
    assert result == "right", (steps, job.settings)


@pytest.mark.parametrize("seed", [*range(4), 11, 16, 41, 63, 79, 92, 111, 128, 139, 151])
def test_reviews_survive_the_compactions_of_their_alerts(bank, seed):
    job = ScheduledJob(bank, seed)
    result, steps = find_failure(job, deliver_alerts(job))
    assert result == "right", (steps, job.settings)


def test_export_with_as_many_rows_as_two_equal_deleted_ones_is_not_their_union(bank):
    job = Job(bank, "labels", 0)
    paths = [job.deliver_rows(f"{day}/all", dict.fromkeys(range(30), 0)) for day in (1, 2)]
    job.deliver_rows("manual", {5: 1})
    job.deliver_rows("3/all", dict.fromkeys(range(60), 0))
    job.deliver_rows("review", {50: 1})
    job.check_values()
    delete_files(paths)
    job.check_values()


@pytest.mark.xfail(
    reason="bank11/sharded_export_partly_loses: the files equal those of a compaction",
    raises=AssertionError,
    strict=True,
)
def test_unchanged_export_with_fewer_shards_overrides_an_earlier_correction(bank):
    job = Job(bank, "labels", 0)
    paths = deliver_shards(job, 0, create_values(1), [60, 60])
    job.deliver_rows("manual", {5: 1})
    job.check_values()
    deliver_shards(job, 1, create_values(1), [120])
    delete_files(paths)
    job.check_values()
