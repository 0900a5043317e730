"""Rows that move between files give each id its right value or a reported conflict."""

import itertools
import time

import numpy as np
import polars as pl
import pytest

from tests.support.graph.delivery_histories import delete_files
from tests.support.graph.export_jobs import Job, read_rows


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
        job.check_values_despite_conflicts()


@pytest.mark.parametrize("table", ["labels", "accounts"])
def test_review_beside_a_rewritten_and_a_new_one_applies_or_conflicts(bank, table):
    job = Job(bank, table, 0)
    values, review = {key: int(key < 40) for key in range(120)}, dict.fromkeys(range(12), 0)
    paths = [job.deliver_rows("export/part-a", values), job.deliver_rows("reviews/part-b", review)]
    job.deliver_rows("reviews/part-c", {10: 1, 11: 1})
    job.check_decided_values()
    del values[0], review[0], job.expected[0]
    expected = dict(job.expected)
    job.deliver_rows("export/part-d", values)
    job.deliver_rows("reviews/part-e", review)
    job.expected = expected
    delete_files(paths)
    job.deliver_rows("reviews/part-f", {20: 0, 21: 0})
    job.check_decided_values()


@pytest.mark.parametrize("target", ["new file", "file with a common id"])
def test_row_that_moves_to_a_file_of_corrections_is_new_or_conflicts(bank, target):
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
    job.check_decided_values()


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
    job.check_values_despite_conflicts()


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
    job.check_values_despite_conflicts()


def test_review_survives_an_erasure_that_empties_the_last_renamed_shard(bank):
    job, review = Job(bank, "labels", 0), dict.fromkeys(range(10, 4000, 100), 0)
    bank.add_accounts(4001 - bank.account_count)
    paths = write_ranges(job, range(4000), 2, "first")
    paths += [job.deliver_rows("first-2", {4000: 1}), job.deliver_rows("review-1", review)]
    job.check_values()
    del job.expected[0]
    job.deliver_rows("review-2", review)
    write_ranges(job, range(1, 4001), 2, "second")
    delete_files(paths)
    job.check_values_despite_conflicts()


@pytest.mark.parametrize("changed_key", [500, 1500, 4000])
def test_export_that_merges_a_small_delta_file_applies_or_conflicts(bank, changed_key):
    job, review = Job(bank, "labels", 0), dict.fromkeys(range(10, 4000, 100), 0)
    bank.add_accounts(4001 - bank.account_count)
    values = {key: int(key % 10 != 3) for key in range(4000)}
    paths = [job.deliver_rows("export-1", values), job.deliver_rows("review-1", review)]
    paths.append(job.deliver_rows("delta", {changed_key: 0}))
    job.deliver_rows("manual", {5: 0})
    job.check_values()
    job.deliver_rows("export-2", values | {changed_key: 0})
    job.deliver_rows("review-2", review)
    delete_files(paths)
    job.check_decided_values()


def replace_override_shards(job, shards):
    """Overwrite `export.csv` with a new value for id 50, then replace its overrides by `shards`."""
    values = {key: int(key < 40) for key in range(120)}
    job.deliver_rows("export", values)
    paths = [
        job.deliver_rows(f"overrides-1-{index}", dict.fromkeys(keys, 0))
        for index, keys in enumerate([(0, 1, 2), (3, 4, 50)])
    ]
    job.check_values()
    job.deliver_rows("export", values | {50: 1})
    for index, keys in enumerate(shards):
        job.deliver_rows(f"overrides-2-{index}", dict.fromkeys(keys, 0))
    delete_files(paths)


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize("shards", [[(0, 1, 2, 5), (3, 4, 50)], [(0, 1, 2), (3, 4, 50), (5, 6)]])
def test_grown_override_shard_of_an_overwritten_export_applies_or_conflicts(bank, table, shards):
    replace_override_shards(job := Job(bank, table, 0), shards)
    job.check_decided_values()


def test_grown_override_shard_after_a_correction_applies_or_conflicts(bank):
    job, paths = Job(bank, "labels", 0), []
    for day, shards in enumerate([[(0, 1, 2), (3, 4)], [(0, 1, 2, 5), (3, 4)]]):
        job.deliver_rows("export", {key: int(key < 40 or key == 100 + day) for key in range(120)})
        delete_files(paths)
        paths = [
            job.deliver_rows(f"overrides-{day}-{index}", dict.fromkeys(keys, 0))
            for index, keys in enumerate(shards)
        ]
        if day == 0:
            job.deliver_rows("manual", {3: 1})
        job.check_decided_values()


def test_unchanged_override_shard_of_an_overwritten_export_applies_or_conflicts(bank):
    replace_override_shards(job := Job(bank, "labels", 0), [(0, 1, 2), (3, 4, 50)])
    job.check_decided_values()


@pytest.mark.parametrize("table", ["labels", "accounts"])
def test_last_appended_decision_wins_if_it_equals_a_removed_alert(bank, table):
    job, alerts = Job(bank, table, 0), dict.fromkeys(range(20), 1)
    job.deliver_rows("open", alerts)
    path = job.deliver_rows("decisions", dict.fromkeys(range(50, 60), 1))
    job.check_values()
    del alerts[5]
    job.deliver_rows("open", alerts)
    decisions = pl.DataFrame({"account_id": [5, 5], "label": [0, 1]})
    job.write_rows(path, pl.concat([read_rows(path), decisions]))
    job.check_values()


def test_review_survives_a_shift_between_fraud_lists_with_unrelated_names(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("north", dict.fromkeys(range(50), 1))
    job.deliver_rows("south", dict.fromkeys(range(50, 100), 1))
    job.deliver_rows("review", {49: 0})
    job.check_values()
    job.deliver_rows("north", dict.fromkeys(range(49), 1))
    job.deliver_rows("south", dict.fromkeys(range(49, 100), 1))
    job.expected[49] = 0
    job.check_values_despite_conflicts()


def test_cleared_alert_that_moves_to_the_confirmed_file_applies_or_conflicts(bank):
    job, alerts = Job(bank, "labels", 0), dict.fromkeys(range(20), 1)
    confirmed = dict.fromkeys(range(50, 60), 1)
    job.deliver_rows("open", alerts)
    job.deliver_rows("confirmed", confirmed)
    job.deliver_rows("review", {5: 0})
    job.check_values()
    del alerts[5]
    job.deliver_rows("open", alerts)
    job.deliver_rows("confirmed", confirmed | {5: 1})
    job.check_decided_values()


def test_export_that_merges_a_large_delta_file_applies_or_conflicts(bank):
    job, review = Job(bank, "labels", 0), dict.fromkeys(range(10, 30), 0)
    values = {key: int(key < 40) for key in range(119)}
    paths = [job.deliver_rows("export-1", values), job.deliver_rows("review-1", review)]
    paths.append(job.deliver_rows("delta", {119: 1}))
    job.deliver_rows("manual", {5: 0})
    job.check_values()
    job.deliver_rows("export-2", values | {119: 1})
    job.deliver_rows("review-2", review)
    delete_files(paths)
    job.check_decided_values()


def test_review_beside_a_rewritten_one_and_a_changed_export_applies_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    values, review = {key: int(key < 40) for key in range(120)}, dict.fromkeys(range(12), 0)
    job.deliver_rows("export", values)
    path = job.deliver_rows("reviews/part-b", review)
    job.deliver_rows("reviews/part-c", {10: 1, 11: 1})
    job.check_decided_values()
    expected = dict(job.expected)
    job.deliver_rows("export", values | {20: 0})
    job.move_rows([path], path.with_name("part-d.csv"))
    job.expected = expected
    job.deliver_rows("reviews/part-e", {20: 0, 21: 0})
    job.check_decided_values()


@pytest.mark.parametrize("interval_seconds", [40, 300])
def test_review_survives_an_erasure_that_empties_the_last_shard_of_a_slow_export(
    bank, interval_seconds
):
    job, review = Job(bank, "labels", 0), dict.fromkeys(range(10, 4000, 100), 0)
    job.clock = itertools.count(int(time.time()) - 3000, interval_seconds)
    bank.add_accounts(4001 - bank.account_count)
    paths = write_ranges(job, range(4000), 2, "first")
    paths += [job.deliver_rows("first-2", {4000: 1}), job.deliver_rows("review-1", review)]
    job.check_values()
    del job.expected[0]
    job.deliver_rows("review-2", review)
    write_ranges(job, range(1, 4001), 2, "second")
    delete_files(paths)
    job.check_values_despite_conflicts()


@pytest.mark.parametrize("table", ["labels", "accounts"])
def test_renamed_review_stays_before_a_later_one_whose_value_the_export_takes(bank, table):
    job, values = Job(bank, table, 0), {key: int(key < 40) for key in range(120)}
    job.deliver_rows("export", values)
    path = job.deliver_rows("reviews/b", dict.fromkeys(range(10), 0) | {10: 1, 11: 1})
    job.deliver_rows("reviews/c", {10: 0, 11: 0})
    job.check_values()
    expected = dict(job.expected)
    job.deliver_rows("export", values | {10: 0})
    job.move_rows([path], path.with_name("d.csv"))
    job.expected = expected
    job.deliver_rows("reviews/e", {20: 0, 21: 0})
    job.check_values_despite_conflicts()


@pytest.mark.parametrize("prefix", ["reviews/", "reviews-"])
def test_correction_beside_compacted_reviews_and_an_export_applies_or_conflicts(bank, prefix):
    job, values = Job(bank, "labels", 0), {key: int(key < 40) for key in range(120)}
    job.deliver_rows("export", values)
    paths = [
        job.deliver_rows(f"{prefix}{start}", dict.fromkeys(range(start, start + 6), 0))
        for start in (0, 6)
    ]
    job.deliver_rows("manual", {2: 1, 10: 1})
    job.check_decided_values()
    expected = job.expected | {100: 1, 20: 0}
    job.deliver_rows("export", values | {100: 1})
    job.deliver_rows(f"{prefix}merged", dict.fromkeys([*range(12), 20], 0))
    job.expected = expected
    delete_files(paths)
    job.check_decided_values()


def move_cleared_alert(job, source, target):
    """Clear id 49 in a review, then move its fraud label from the file `source` to `target`."""
    for boundary in (50, 49):
        job.deliver_rows(source, dict.fromkeys(range(boundary), 1))
        job.deliver_rows(target, dict.fromkeys(range(boundary, 100), 1))
        if boundary == 50:
            job.deliver_rows("review", {49: 0})
            job.check_values()


@pytest.mark.parametrize(
    "names",
    [
        ("fraud.open", "fraud.confirmed"),
        ("fraud.new", "fraud.done"),
        ("alerts_l1", "alerts_l2"),
    ],
)
def test_alert_that_moves_to_a_file_with_the_same_prefix_applies_or_conflicts(bank, names):
    move_cleared_alert(job := Job(bank, "labels", 0), *names)
    job.check_decided_values()


@pytest.mark.parametrize(
    "names",
    [
        ("fraud", "fraud-1"),
        ("fraud_2", "fraud"),
        ("part-09", "part-0a"),
        ("xaa", "xab"),
        ("fraud.0", "fraud.1"),
        ("xaz", "xba"),
        ("a_part", "b_part"),
    ],
)
def test_review_survives_a_shift_between_fraud_lists_with_shard_names(bank, names):
    move_cleared_alert(job := Job(bank, "labels", 0), *names)
    job.expected[49] = 0
    job.check_values_despite_conflicts()


def test_export_that_merges_the_delta_of_a_slow_export_applies_or_conflicts(bank):
    job, review = Job(bank, "labels", 0), dict.fromkeys(range(10, 4000, 100), 0)
    job.clock = itertools.count(int(time.time()) - 3000, 40)
    bank.add_accounts(4001 - bank.account_count)
    paths = write_ranges(job, range(4000), 2, "first")
    paths += [job.deliver_rows("delta", {4000: 1}), job.deliver_rows("review-1", review)]
    job.deliver_rows("manual", {5: 0})
    job.check_values()
    job.expected = {}
    write_ranges(job, range(1, 4001), 2, "second")
    job.deliver_rows("review-2", review)
    delete_files(paths)
    job.check_decided_values()
