"""Reissued overrides and copied reviews give each id its right value or a reported conflict."""

import itertools
import uuid

import polars as pl
import pytest

from tests.support.graph.delivery_histories import delete_files
from tests.support.graph.export_jobs import Job, create_values, read_rows

EXPORT = create_values(40)


@pytest.mark.parametrize("table", ["labels", "accounts"])
def test_renamed_review_that_mostly_equals_a_changed_export_stays_earlier(bank, table):
    job, names = (
        Job(bank, table, 0),
        [f"review-{uuid.uuid5(uuid.NAMESPACE_OID, index)}" for index in "123"],
    )
    job.deliver_rows("export", EXPORT)
    path = job.deliver_rows(names[0], {1: 1, 2: 1, 3: 1, 4: 0})
    job.deliver_rows(names[1], {1: 0, 10: 0, 11: 0})
    job.check_values()
    expected = job.expected | {100: 1}
    job.deliver_rows("export", EXPORT | {100: 1})
    job.move_rows([path], path.with_stem(names[2]))
    job.expected = expected
    job.check_values_despite_conflicts()


def test_small_review_stays_before_its_correction_if_both_are_renamed(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export", EXPORT)
    paths = [job.deliver_rows("review-1", {1: 0}), job.deliver_rows("review-2", {1: 1, 2: 0, 3: 0})]
    job.check_values()
    job.move_rows([job.directory / "export.csv"], job.directory / "export-1.csv")
    for index, path in enumerate(paths, 3):
        job.move_rows([path], path.with_stem(f"review-{index}"))
    job.check_values_despite_conflicts()


def test_changed_value_that_equals_a_compacted_row_applies_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export", EXPORT)
    paths = [job.deliver_rows("a", {1: 0, 2: 0, 3: 0}), job.deliver_rows("b", {4: 0, 5: 0, 6: 0})]
    job.check_values()
    expected = dict(job.expected)
    job.deliver_rows("export", EXPORT | {1: 0})
    job.expected = expected
    job.deliver_rows("d", {1: 1, 12: 0, 13: 0})
    job.move_rows(paths, job.directory / "merged.csv")
    job.check_decided_values()


def test_changed_value_of_a_compacted_review_applies_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export", EXPORT)
    paths = [job.deliver_rows("a", {1: 0, 2: 0, 3: 0}), job.deliver_rows("b", {3: 1, 4: 0})]
    job.check_decided_values()
    expected = job.expected | {1: 1}
    job.deliver_rows("export", EXPORT | {1: 0})
    job.ingest_values()
    job.deliver_rows("export", EXPORT)
    job.move_rows(paths, job.directory / "merged.csv")
    job.expected = expected
    job.check_decided_values()


@pytest.mark.parametrize("pattern", ["{}-2027-01-0{}", "{}/2027-01-0{}"])
@pytest.mark.parametrize("counts", [(5, 5, 5), (3, 8, 16), (6, 5, 4)])
def test_override_with_the_date_of_a_new_export_applies_or_conflicts(bank, pattern, counts):
    job, exports, overrides = Job(bank, "labels", 0), [], []
    for day, count in enumerate(counts, 1):
        exports.append(job.deliver_rows(pattern.format("export", day), create_values(39 + day)))
        job.check_decided_values()
        values = dict.fromkeys(range(count), 0)
        overrides.append(job.deliver_rows(pattern.format("overrides", day), values))
        delete_files(overrides[-2:-1])
        job.check_decided_values()


@pytest.mark.parametrize("name", ["review-3", "review-1-v2", "archive/review-1"])
def test_superseded_review_stays_earlier_under_a_name_without_the_date_of_the_export_or_conflicts(
    bank, name
):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export-1", EXPORT)
    path = job.deliver_rows("review-1", dict.fromkeys(range(5), 0))
    job.deliver_rows("export-2", EXPORT)
    job.check_decided_values()
    job.move_rows([path], job.directory / f"{name}.csv")
    job.check_decided_values()


@pytest.mark.parametrize("has_correction", [False, True])
def test_override_that_grows_three_times_applies_or_conflicts(bank, has_correction):
    job, paths = Job(bank, "labels", 0), []
    for index in range(4):
        job.deliver_rows("export", create_values(40 + index))
        paths.append(
            job.deliver_rows(f"overrides-{index}", dict.fromkeys(range(42, 46 + index), 0))
        )
        delete_files(paths[-2:-1])
        if has_correction and index == 1:
            job.deliver_rows("manual", {44: 1})
        job.check_decided_values()


@pytest.mark.parametrize(("source", "target"), [(1, 2), (2, 1)])
def test_appended_alert_is_a_conflict_if_it_can_have_moved(bank, source, target):
    job = Job(bank, "labels", 0)
    for boundary in (50, 51):
        job.deliver_rows(f"alerts_l{source}", dict.fromkeys(range(boundary, 100), 1))
        job.deliver_rows(f"alerts_l{target}", dict.fromkeys(range(boundary), 1))
        if boundary == 50:
            job.deliver_rows("review", {50: 0})
            job.check_values_despite_conflicts()
    assert job.check_decided_values() == {50}


def test_last_appended_decision_wins_if_most_alerts_move_at_once(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("open", dict.fromkeys(range(20), 1))
    path = job.deliver_rows("decisions", dict.fromkeys(range(50, 60), 1))
    job.check_values()
    job.deliver_rows("open", dict.fromkeys(range(11, 20), 1))
    decisions = pl.DataFrame({"account_id": [0, *range(11)], "label": [0] + [1] * 11})
    job.write_rows(path, pl.concat([read_rows(path), decisions]))
    job.check_values()


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize("boundary", [47, 53])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_review_survives_a_shift_between_shards_that_two_ingests_read(bank, table, boundary, order):
    job = Job(bank, table, 0)
    job.deliver_rows("export-0", dict.fromkeys(range(50), 1))
    job.deliver_rows("export-1", dict.fromkeys(range(50, 100), 1))
    path = job.deliver_rows("review", {48: 0, 51: 0})
    job.check_values()
    expected, shards = dict(job.expected), [range(boundary), range(boundary, 100)]
    for index in order:
        job.deliver_rows(f"export-{index}", dict.fromkeys(shards[index], 1))
        job.ingest_values()
    job.expected = expected
    job.check_values_despite_conflicts()
    path.chmod(0o640)  # The next ingest reads the whole table.
    job.check_values_despite_conflicts()


def test_growing_override_with_two_kept_exports_applies_or_conflicts(bank):
    job, paths = Job(bank, "labels", 0), []
    for day, count in enumerate((5, 8, 12)):
        for name, values in (("export", EXPORT), ("overrides", dict.fromkeys(range(count), 0))):
            paths.append(job.deliver_rows(f"{name}-{day}", values))
            delete_files(paths[-5:-4])
            job.check_decided_values()


def test_kept_review_survives_an_erasure_that_empties_the_last_renamed_shard(bank):
    job, paths = Job(bank, "labels", 0), []
    bank.add_accounts(4001 - bank.account_count)
    for first_key in (0, 1):
        delete_files(paths)
        paths = [
            job.deliver_rows(
                f"export-{first_key}-{index}",
                {key: key % 2 for key in range(start, min(start + 2000, 4001))},
            )
            for index, start in enumerate(range(first_key, 4001, 2000))
        ]
        if first_key == 0:
            job.deliver_rows("review", {5: 0})
        assert job.ingest_values()[5] == 0


def test_export_that_merges_a_delta_of_its_series_applies_or_conflicts(bank):
    job, overrides = Job(bank, "labels", 0), dict.fromkeys(range(10, 20), 0)
    bank.add_accounts(2000 - bank.account_count)
    export = {key: int(key < 40) for key in range(1990)}
    paths = [job.deliver_rows("labels-1-0100", export), job.deliver_rows("overrides-1", overrides)]
    job.clock = itertools.count(next(job.clock) + 600, 10)
    paths.append(job.deliver_rows("labels-1-0110", {1991: 0}))
    job.deliver_rows("manual", {3: 0})
    job.check_values()
    del export[70], export[71]
    job.deliver_rows("labels-2-0100", export | dict.fromkeys(range(1991, 1997), 0))
    job.deliver_rows("overrides-2", overrides)
    delete_files(paths)
    del job.expected[70], job.expected[71]
    job.check_decided_values()


@pytest.mark.parametrize(
    "pattern",
    [
        "{0}-{1}-{2:02}-{3:02}",
        "{0}/year={1}/month={2}/day={3}/part",
        "{0}_{2:02}_{3:02}_{1}",
        "{0}-{3:02}.{2:02}.{1}",
    ],
)
@pytest.mark.parametrize(
    ("review_date", "copy_date"), [((2027, 1, 20), (2027, 2, 17)), ((2026, 11, 20), (2027, 3, 1))]
)
def test_export_after_a_review_with_part_of_its_date_applies_or_conflicts(
    bank, pattern, review_date, copy_date
):
    job = Job(bank, "labels", 0)
    job.deliver_rows(pattern.format("export", 2026, 10, 1), EXPORT)
    path = job.deliver_rows(pattern.format("review", *review_date), dict.fromkeys(range(5), 0))
    job.check_values()
    job.deliver_rows(pattern.format("export", 2027, 2, 1), EXPORT | {100: 1})
    job.check_decided_values()
    job.move_rows([path], job.directory / f"{pattern.format('review', *copy_date)}.csv")
    job.check_decided_values()


def test_review_survives_a_redistribution_of_shards_that_two_ingests_read(bank):
    job = Job(bank, "labels", 0)
    for index in range(2):
        job.deliver_rows(f"export-{index}", dict.fromkeys(range(50 * index, 50 * index + 50), 1))
    job.deliver_rows("review", {1: 0, 60: 0})
    job.check_values()
    for index in range(2):
        job.deliver_rows(f"export-{index}", dict.fromkeys(range(index, 100, 2), 1))
        values = job.ingest_values()
    assert values[1] == values[60] == 0


def test_unchanged_export_in_a_dated_directory_overrides_an_earlier_correction_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    path = job.deliver_rows("day=1/export", EXPORT)
    job.deliver_rows("day=1/overrides", {5: 0})
    job.check_values()
    job.deliver_rows("day=2/export", EXPORT)
    path.unlink()
    job.check_decided_values()


def test_changed_value_wins_over_a_compaction_of_all_reviews_beside_a_new_review(bank):
    job = Job(bank, "labels", 0)
    job.deliver_rows("export", EXPORT)
    paths = [job.deliver_rows("review-1", {1: 1, 2: 1, 3: 0})]
    paths.append(job.deliver_rows("review-2", {4: 1, 5: 1, 6: 0}))
    job.check_values()
    job.deliver_rows("export", EXPORT | {1: 0})
    job.move_rows(paths, job.directory / "review-3.csv")
    job.deliver_rows("review-4", {10: 1, 11: 1})
    assert job.ingest_values()[1] == 0


@pytest.mark.parametrize("key", [10, 19])
def test_confirmed_alert_without_its_obsolete_row_applies_or_conflicts(bank, key):
    job = Job(bank, "labels", 0)
    first, second = dict.fromkeys(range(20), 1), dict.fromkeys(range(50, 60), 0)
    job.deliver_rows("cases-2027-01-08", first)
    job.deliver_rows("cases-2027-01-09", second)
    job.deliver_rows("manual", {key: 0})
    job.check_values()
    job.deliver_rows("cases-2027-01-09", {key: 1} | second)
    job.check_decided_values()
    del first[key]
    job.deliver_rows("cases-2027-01-08", first)
    job.check_decided_values()


def test_review_beside_an_erasure_that_renames_every_file_applies_or_conflicts(bank):
    job = Job(bank, "labels", 0)
    paths = [job.deliver_rows("export-1-0", dict.fromkeys(range(100), 1))]
    paths.append(job.deliver_rows("review-4", {87: 0}))
    review = [*((key, 0) for key in (0, 15, 24, 25, 56, 64, 81)), (87, 1), (94, 0), (56, 1)]
    rows = pl.DataFrame(review, ["account_id", "label"], orient="row")
    paths.append(job.write_rows(job.directory / "review-5.csv", rows))
    job.expected |= dict(review)
    job.check_values()
    del job.expected[15]
    for path, name in zip(paths, ("export-7-0", "review-8", "review-9"), strict=True):
        job.write_rows(path.with_stem(name), read_rows(path).filter(pl.col("account_id") != 15))
    job.deliver_rows("review-10", {6: 0, 64: 1, 87: 0})
    delete_files(paths)
    job.check_decided_values()


def test_log_row_after_an_edited_and_renamed_review_applies_or_conflicts(bank):
    job, rows = Job(bank, "labels", 0), [(key, int(key < 40)) for key in range(120)]
    log_path = job.deliver_rows("decisions", dict(rows))
    review_path = job.deliver_rows("review-v1", review := dict.fromkeys(range(10), 0))

    def append_decisions(values):
        rows.extend(values.items())
        job.write_rows(log_path, pl.DataFrame(rows, ["account_id", "label"], orient="row"))
        job.expected |= values

    job.check_values()
    append_decisions({1: 1, 2: 1})
    job.check_decided_values()
    append_decisions({100: 0})
    job.deliver_rows("review-v2", review | {9: 1})
    review_path.unlink()
    job.expected |= {1: 1, 2: 1}
    job.check_decided_values()


def test_review_takes_the_version_of_its_new_name(bank):
    job = Job(bank, "labels", 0)
    path = job.deliver_rows("review-1", {1: 1, 2: 1})
    job.deliver_rows("review-2", {1: 0})
    job.move_rows([path], path.with_stem("review-3"))
    job.expected[1] = 1
    job.check_values()
