"""Reissued lists of overrides are new, and copies of successive reviews keep their position."""

import uuid

import polars as pl
import pytest

from tests.graph.delivery_histories import delete_files
from tests.graph.test_export_jobs import Job, create_values, read_rows

EXPORT = create_values(40)


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize("create_id", [str, lambda index: uuid.uuid5(uuid.NAMESPACE_OID, index)])
def test_renamed_review_that_mostly_equals_a_changed_export_stays_earlier(bank, table, create_id):
    job, names = Job(bank, table, 0), [f"review-{create_id(index)}" for index in "123"]
    job.deliver_rows("export", EXPORT)
    path = job.deliver_rows(names[0], {1: 1, 2: 1, 3: 1, 4: 0})
    job.deliver_rows(names[1], {1: 0, 10: 0, 11: 0})
    job.check_values()
    expected = job.expected | {100: 1}
    job.deliver_rows("export", EXPORT | {100: 1})
    job.move_rows([path], path.with_stem(names[2]))
    job.expected = expected
    job.check_values()


def test_small_review_stays_before_its_correction_if_both_are_renamed(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export", EXPORT)
    paths = [job.deliver_rows("review-1", {1: 0}), job.deliver_rows("review-2", {1: 1, 2: 0, 3: 0})]
    job.check_values()
    job.move_rows([job.directory / "export.csv"], job.directory / "export-1.csv")
    for index, path in enumerate(paths, 3):
        job.move_rows([path], path.with_stem(f"review-{index}"))
    job.check_values()


def test_new_review_does_not_take_the_position_of_an_equal_compacted_row(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export", EXPORT)
    paths = [job.deliver_rows("a", {1: 0, 2: 0, 3: 0}), job.deliver_rows("b", {4: 0, 5: 0, 6: 0})]
    job.check_values()
    job.deliver_rows("c", {1: 0, 10: 0, 11: 0})
    job.deliver_rows("d", {1: 1, 12: 0, 13: 0})
    job.move_rows(paths, job.directory / "merged.csv")
    job.check_values()


def test_changed_value_wins_if_its_earlier_value_is_in_a_compacted_review(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export", EXPORT)
    paths = [job.deliver_rows("a", {1: 0, 2: 0, 3: 0}), job.deliver_rows("b", {3: 1, 4: 0})]
    job.check_values()
    expected = job.expected | {1: 1}
    job.deliver_rows("export", EXPORT | {1: 0})
    job.ingest_values()
    job.deliver_rows("export", EXPORT)
    job.move_rows(paths, job.directory / "merged.csv")
    job.expected = expected
    job.check_values()


@pytest.mark.parametrize("pattern", ["{}-2027-01-0{}", "{}/2027-01-0{}"])
@pytest.mark.parametrize("counts", [(5, 5, 5), (3, 8, 16), (6, 5, 4)])
def test_overrides_with_the_date_of_a_new_export_win_in_a_later_ingest(bank, pattern, counts):
    job, exports, overrides = Job(bank, "labels", 0), [], []
    for day, count in enumerate(counts):
        exports.append(job.deliver_rows(pattern.format("export", day), create_values(40 + day)))
        job.check_values()
        values = dict.fromkeys(range(count), 0)
        overrides.append(job.deliver_rows(pattern.format("overrides", day), values))
        delete_files(overrides[-2:-1])
        job.check_values()


@pytest.mark.parametrize("name", ["review-3", "review-1-v2", "archive/review-1"])
def test_superseded_review_stays_earlier_under_a_name_without_the_date_of_the_export(bank, name):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export-1", EXPORT)
    path = job.deliver_rows("review-1", dict.fromkeys(range(5), 0))
    job.deliver_rows("export-2", EXPORT)
    job.check_values()
    job.move_rows([path], job.directory / f"{name}.csv")
    job.check_values()


@pytest.mark.parametrize("has_correction", [False, True])
def test_overrides_that_grow_three_times_within_an_hour_win(bank, has_correction):
    job, paths = Job(bank, "labels", 0), []
    for index in range(4):
        job.deliver_rows("export", create_values(40 + index))
        paths.append(
            job.deliver_rows(f"overrides-{index}", dict.fromkeys(range(42, 46 + index), 0))
        )
        delete_files(paths[-2:-1])
        if has_correction and index == 1:
            job.deliver_rows("manual", {44: 1})
        job.check_values()


@pytest.mark.parametrize(("source", "target", "label"), [(1, 2, 1), (2, 1, 0)])
def test_appended_alert_is_new_unless_a_shard_boundary_can_have_moved(bank, source, target, label):
    job = Job(bank, "labels", 0)
    for boundary in (50, 51):
        job.deliver_rows(f"alerts_l{source}", dict.fromkeys(range(boundary, 100), 1))
        job.deliver_rows(f"alerts_l{target}", dict.fromkeys(range(boundary), 1))
        if boundary == 50:
            job.deliver_rows("review", {50: 0})
            job.check_values()
    assert job.ingest_values()[50] == label


def test_last_appended_decision_wins_if_most_alerts_move_at_once(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("open", dict.fromkeys(range(20), 1))
    path = job.deliver_rows("decisions", dict.fromkeys(range(50, 60), 1))
    job.check_values()
    job.deliver_rows("open", dict.fromkeys(range(11, 20), 1))
    decisions = pl.DataFrame({"account_id": [0, *range(11)], "label": [0] + [1] * 11})
    job.write_rows(path, pl.concat([read_rows(path), decisions]))
    job.check_values()
