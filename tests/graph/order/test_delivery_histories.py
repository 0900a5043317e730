"""Files that replace others give each id its right value or a reported conflict."""

import itertools
import time

import polars as pl
import pytest

from tests.support.graph.delivery_histories import (
    ScheduledJob,
    check_steps,
    delete_files,
    deliver_alerts,
    deliver_exports,
)
from tests.support.graph.export_jobs import ACCOUNT_COUNT, Job, create_values, deliver_shards


@pytest.mark.parametrize("seed", [*range(2, 8), 10, 19, 27, 33, 54, 66, 76, 84, 90, 100, 156])
def test_newest_delivery_wins_among_exports_and_corrections_or_conflicts(bank, seed):
    job = ScheduledJob(bank, seed)
    check_steps(job, deliver_exports(job))


@pytest.mark.parametrize("seed", [*range(4), 11, 16, 41, 63, 79, 92, 111, 128, 139, 151, 1149])
def test_reviews_survive_the_compactions_of_their_alerts(bank, seed):
    job = ScheduledJob(bank, seed)
    for _ in deliver_alerts(job):
        job.check_values_despite_conflicts()


def test_export_with_as_many_rows_as_two_equal_deleted_ones_is_not_their_union_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    paths = [job.deliver_rows(f"{day}/all", dict.fromkeys(range(30), 0)) for day in (1, 2)]
    job.deliver_rows("manual", {5: 1})
    job.deliver_rows("3/all", dict.fromkeys(range(60), 0))
    job.deliver_rows("review", {50: 1})
    job.check_decided_values()
    delete_files(paths)
    job.check_decided_values()


def write_shards(job, name, values, count):
    """Write `values` to `count` files, without changing `job.expected`."""
    rows = pl.DataFrame({"account_id": [*values], "label": [*values.values()]})
    return [
        job.write_rows(job.directory / f"{name}-{index}.csv", rows.gather_every(count, index))
        for index in range(count)
    ]


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize(("old_count", "new_count"), [(1, 1), (4, 4), (4, 2), (2, 1), (10, 1)])
@pytest.mark.parametrize("is_review_first", [False, True])
def test_erasure_under_new_names_keeps_corrections_beside_a_new_review(
    bank, table, old_count, new_count, is_review_first
):
    job, values = Job(bank, table, 0), create_values(20)
    paths = write_shards(job, "first", values, old_count)
    job.ingest_values()
    job.deliver_rows("review-1", {0: 0, 1: 0, 2: 0, 3: 0})
    job.check_values()
    del values[50]
    if is_review_first:
        job.deliver_rows("review-2", {10: 0, 60: 1})
    write_shards(job, "second", values, new_count)
    delete_files(paths)
    if not is_review_first:
        job.deliver_rows("review-2", {10: 0, 60: 1})
    job.check_values_despite_conflicts()


@pytest.mark.parametrize("interval", [1, 300])
@pytest.mark.parametrize("is_review_merged", [False, True])
def test_compaction_keeps_corrections_beside_an_unread_review(bank, interval, is_review_merged):
    job = Job(bank, "labels", 0)
    job.clock = itertools.count(int(time.time()) - 20 * interval, interval)
    paths = deliver_shards(job, 0, dict.fromkeys(range(100), 1), [25] * 4)
    job.deliver_rows("review-1", {0: 0, 30: 0})
    job.check_values()
    review_path = job.deliver_rows("review-2", {1: 0})
    job.move_rows(paths + [review_path] * is_review_merged, job.directory / "merged.csv")
    job.check_values_despite_conflicts()


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize(("old_count", "new_count"), [(2, 1), (3, 2), (4, 2)])
def test_export_with_fewer_shards_after_a_correction_applies_or_conflicts(
    bank, table, old_count, new_count
):
    job = Job(bank, table, 0)
    job.clock = itertools.count(int(time.time()) - 1800, 90)
    paths = write_shards(job, "first", create_values(20), old_count)
    job.ingest_values()
    job.deliver_rows("manual", {50: 1, 51: 1})
    job.check_values()
    job.expected = create_values(21)
    write_shards(job, "second", job.expected, new_count)
    delete_files(paths)
    job.check_decided_values()


@pytest.mark.parametrize("review_size", [1, 20])
def test_export_overrides_an_earlier_correction_beside_a_new_review_or_conflicts(bank, review_size):
    job = Job(bank, "labels", 0)
    paths = write_shards(job, "first", create_values(20), 3)
    job.ingest_values()
    job.deliver_rows("review-1", {50: 1, 51: 1})
    job.check_values()
    job.expected = create_values(21)
    write_shards(job, "second", job.expected, 2)
    delete_files(paths)
    job.deliver_rows("review-2", dict.fromkeys(range(60, 60 + review_size), 1))
    job.check_decided_values()


@pytest.mark.parametrize("agreeing_count", [0, 10])
def test_reissued_override_with_one_more_row_applies_or_conflicts(bank, agreeing_count):
    job = Job(bank, "labels", 0)
    overrides, paths = dict.fromkeys([*range(100, 100 + agreeing_count), *range(5)], 0), {}
    for day in range(3):
        overrides[5 + day] = 0
        for name, values in (("export", create_values(20 + day)), ("overrides", overrides)):
            expired = [paths[name]] if day else []
            paths[name] = job.deliver_rows(f"{name}-{day}", values)
            delete_files(expired)
            job.check_decided_values()


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize("shard_count", [1, 4])
@pytest.mark.parametrize("review_size", [2, 15])
@pytest.mark.parametrize("order", ["export first", "review first", "changed export first"])
def test_review_survives_if_it_is_rewritten_with_its_export(
    bank, table, shard_count, review_size, order
):
    job, review = Job(bank, table, 0), dict.fromkeys(range(review_size), 0)
    paths = write_shards(job, "first", create_values(20), shard_count)
    job.ingest_values()
    paths.append(job.deliver_rows("review-1", review))
    job.check_values()
    values = create_values(21 if order == "changed export first" else 20)
    deliveries = [("second", values, shard_count), ("review-2", review, 1)]
    for delivery in deliveries[:: -1 if order == "review first" else 1]:
        write_shards(job, *delivery)
    delete_files(paths)
    job.expected = values | review
    job.check_values_despite_conflicts()


def test_export_that_is_rewritten_with_an_earlier_review_applies_or_conflicts(bank):
    job, values = Job(bank, "labels", 0), create_values(20)
    job.deliver_rows("first", values)
    paths = [job.deliver_rows("review", dict.fromkeys(range(4), 0))]
    job.check_values()
    paths.append(job.deliver_rows("second", values))
    job.check_decided_values()
    for path, name in zip(paths, ("a", "b"), strict=True):
        job.move_rows([path], job.directory / f"{name}.csv")
    job.check_decided_values()


def test_withdrawn_override_ends_with_an_unchanged_export_while_two_nights_are_kept_or_conflicts(
    bank,
):
    job, nights = Job(bank, "labels", 0), []
    for night, count in enumerate((5, 5, 4)):
        deliveries = {"export": create_values(20), "overrides": dict.fromkeys(range(count), 0)}
        nights.append([job.deliver_rows(f"{name}-{night}", v) for name, v in deliveries.items()])
        delete_files(nights[0] if night == 2 else ())
        job.check_decided_values()


def test_nightly_overrides_win_if_a_middle_shard_has_none_of_their_ids(bank):
    job, paths = Job(bank, "labels", 0), []
    for night in range(3):
        values = {key: int(key % 30 < 10 + night) for key in range(ACCOUNT_COUNT)}
        expired, paths = paths, deliver_shards(job, night, values, [30] * 4)
        paths.append(job.deliver_rows(f"overrides-{night}", dict.fromkeys((0, 1, 30, 90), 0)))
        delete_files(expired)
        job.check_values_despite_conflicts()


def add_account_to_export(job, shard_count):
    """Replace an export of 70% of the table's rows by one with one more id, after a correction."""
    job.deliver_rows("history", dict.fromkeys(range(85, ACCOUNT_COUNT), 0))
    values = {key: int(key < 20) for key in range(85)}
    paths = write_shards(job, "first", {key: values[key] for key in range(84)}, shard_count)
    job.ingest_values()
    job.deliver_rows("manual", {50: 1})
    job.check_values()
    write_shards(job, "second", values, shard_count)
    delete_files(paths)
    job.expected |= values


def test_sharded_export_that_adds_an_id_after_a_correction_applies_or_conflicts(bank):
    add_account_to_export(job := Job(bank, "labels", 0), 4)
    job.check_decided_values()


def test_single_file_export_that_only_adds_an_id_overrides_an_earlier_correction_or_conflicts(bank):
    add_account_to_export(job := Job(bank, "labels", 0), 1)
    job.check_decided_values()


def test_fraud_list_with_fewer_shards_overrides_an_earlier_correction_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    paths = write_shards(job, "first", dict.fromkeys(range(100), 1), 3)
    job.ingest_values()
    job.deliver_rows("manual", {5: 0})
    job.check_values()
    job.expected = dict.fromkeys(range(110), 1)
    write_shards(job, "second", job.expected, 2)
    delete_files(paths)
    job.check_decided_values()


def test_unchanged_export_with_fewer_shards_overrides_an_earlier_correction_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    paths = deliver_shards(job, 0, create_values(1), [60, 60])
    job.deliver_rows("manual", {5: 1})
    job.check_values()
    deliver_shards(job, 1, create_values(1), [120])
    delete_files(paths)
    job.check_decided_values()


def test_reviews_survive_a_repartition_of_their_alerts_with_an_unread_row(bank):
    job = ScheduledJob(bank, 1198)
    for _ in deliver_alerts(job):
        job.check_values_despite_conflicts()


@pytest.mark.parametrize("override_count", [5, 10])
def test_unchanged_or_doubled_override_applies_or_conflicts(bank, override_count):
    job = Job(bank, "labels", 0)
    paths = [job.deliver_rows("export-0", create_values(20))]
    paths.append(job.deliver_rows("overrides-0", dict.fromkeys(range(5), 0)))
    job.check_values()
    job.deliver_rows("export-1", create_values(21))
    paths[0].unlink()
    job.check_decided_values()
    job.deliver_rows("overrides-1", dict.fromkeys(range(override_count), 0))
    paths[1].unlink()
    job.check_values_despite_conflicts()


def test_correction_in_the_ingest_of_an_export_applies_or_conflicts(bank):
    job = ScheduledJob(bank, 4081)
    check_steps(job, itertools.islice(deliver_exports(job), 0, 5, 2))


def test_nightly_override_of_much_larger_shards_applies_or_conflicts(bank):
    job, paths = Job(bank, "accounts", 0), []
    for night in range(4):
        values = {key: int(key % 100 < 10 + night) for key in range(20_000)}
        job.clock = itertools.count(int(time.time()) - (5 - night) * 86_400)
        expired, paths = paths, write_shards(job, f"export-{night}", values, 2)
        overrides = dict.fromkeys((11, 12, 13), 0)
        paths.append(job.deliver_rows(f"overrides-{night}", overrides))
        delete_files(expired)
        job.check_decided_values()
