"""Rewritten rows keep their position, whatever other files change in the same ingest."""

import numpy as np
import pytest

from tests.graph.delivery_histories import delete_files
from tests.graph.test_export_jobs import Job


def write_ranges(job, keys, shard_count, name="export"):
    """Write the labels of `keys` to `shard_count` files of equal size. Keep `job.expected`."""
    values = {key: int(key % 10 != 3) for key in keys}
    expected = dict(job.expected)
    paths = [
        job.deliver_rows(f"{name}-{index}", {key: values[key] for key in shard.tolist()})
        for index, shard in enumerate(np.array_split(keys, shard_count))
    ]
    job.expected = values | expected
    return paths


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize("row_counts", [(100, 104, 112), (112, 108, 100)])
def test_overrides_survive_a_shift_of_the_shard_boundaries(bank, table, row_counts):
    job = Job(bank, table, 0)
    for row_count in row_counts:
        job.expected = {}
        write_ranges(job, range(row_count), 4)
        job.deliver_rows("overrides", dict.fromkeys((25, 27, 50, 54, 76, 82), 0))
        job.check_values()


@pytest.mark.parametrize("table", ["labels", "accounts"])
def test_rewritten_review_stays_before_a_later_one_if_a_new_review_arrives(bank, table):
    job = Job(bank, table, 0)
    values, review = {key: int(key < 40) for key in range(120)}, dict.fromkeys(range(12), 0)
    paths = [job.deliver_rows("export/part-a", values), job.deliver_rows("reviews/part-b", review)]
    job.deliver_rows("reviews/part-c", {10: 1, 11: 1})
    job.check_values()
    del values[0], review[0], job.expected[0]
    expected = dict(job.expected)
    job.deliver_rows("export/part-d", values)
    job.deliver_rows("reviews/part-e", review)
    job.expected = expected
    delete_files(paths)
    job.deliver_rows("reviews/part-f", {20: 0, 21: 0})
    job.check_values()


@pytest.mark.parametrize("target", ["new file", "file with a common id"])
def test_row_that_moves_to_a_file_of_corrections_is_new(bank, target):
    job, values = Job(bank, "labels", 0), dict.fromkeys(range(100), 1)
    corrections = {} if target == "new file" else dict.fromkeys(range(10, 14), 0)
    job.deliver_rows("export", values)
    job.deliver_rows("review", {5: 0})
    if corrections:
        job.deliver_rows("corrections", corrections)
    job.check_values()
    del values[5]
    job.deliver_rows("export", values)
    job.deliver_rows("corrections", corrections | {5: 1})
    job.check_values()


@pytest.mark.parametrize("row_count", [2000, 2400, 4000])
def test_review_survives_an_erasure_that_moves_one_row_between_renamed_shards(bank, row_count):
    job, review = Job(bank, "labels", 0), dict.fromkeys(range(10, 3 * row_count // 4, 300), 0)
    bank.add_accounts(row_count - bank.account_count)
    paths = write_ranges(job, range(row_count), 4, "first")
    paths.append(job.deliver_rows("review-1", review))
    job.check_values()
    del job.expected[0]
    job.deliver_rows("review-2", review)
    write_ranges(job, range(1, row_count), 4, "second")
    delete_files(paths)
    job.check_values()


@pytest.mark.xfail(
    reason="bank15/shifted_shards_revert_overrides: the moved row counts as new",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize("target", ["new shard", "shard in a later ingest"])
def test_override_survives_if_its_row_moves_to_a_new_or_later_shard(bank, target):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export-0", dict.fromkeys(range(50), 1))
    if target != "new shard":
        job.deliver_rows("export-1", dict.fromkeys(range(50, 100), 1))
    job.deliver_rows("overrides", {49: 0})
    job.check_values()
    job.deliver_rows("export-0", dict.fromkeys(range(49), 1))
    if target != "new shard":
        job.ingest_values()
    job.deliver_rows("export-1", dict.fromkeys(range(49, 100), 1))
    job.deliver_rows("overrides", {49: 0})
    job.check_values()
