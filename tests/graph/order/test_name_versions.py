"""Which names give their files an order."""

import pytest

from fedspectra.graph.order.name_versions import infer_versions
from tests.support.graph.export_jobs import LabelFiles

FIRST_UUID = "f47ac10b-58cc-4372-a567-0e02b2c3d479"
SECOND_UUID = "20270101-1111-4372-8567-202701010000"


@pytest.mark.parametrize(
    "names",
    [
        ["9.csv", "10.csv", "11.parquet", "1000.csv.gz"],
        [f"delta-{number:04}.csv" for number in range(101, 113)],
        [f"delta-{number:04}.csv" for number in range(95, 1300)],
        ["f_0101.csv", "f_0109.csv"],
        ["f_0131.csv", "f_0201.csv", "f_0229.csv"],
        ["f_2612.csv", "f_2701.csv"],
        ["labels_v9.csv", "labels_v10.csv"],
        ["bank7-delta-9.csv", "bank7-delta-10.csv"],
        ["delta-00000009.csv", "delta-00000010.csv"],
        ["delta-101230.csv", "delta-101231.csv", "delta-101232.csv"],
        ["labels-1798761600.csv", "labels-1798848000.csv"],
        ["labels-2026-12-31.csv", "labels-2027-1-2.csv", "labels-2027-01-10-part3.csv"],
        ["20261231_labels.csv", "20270101_labels.csv"],
        ["2026/12/31/part-9.csv", "2027/01/01/part-0.csv"],
        ["year=2026/month=12/day=31/0.csv", "year=2027/month=1/day=1/0.csv"],
        ["dt=2027-01-01/hour=9/a.csv", "dt=2027-01-01/hour=10/a.csv", "dt=2027-01-02/hour=0/a.csv"],
        ["l_20270101_000000.csv", "l_20270101_000500.csv", "l_20270101_130000.csv"],
        ["20270101-101500123.csv", "20270101-101500456.csv", "20270101-102000001.csv"],
        ["l_202701010905.csv", "l_202701011000.csv"],
        ["l-2027-01-01T09:05:00Z.csv", "l-2027-01-01T10:00:00Z.csv"],
        ["30.01.2027.csv", "01.02.2027.csv"],
        ["01-30-2027.csv", "02-01-2027.csv"],
        ["l_31.01.27.csv", "l_01.02.27.csv"],
        ["l_27-01-05.csv", "l_27-01-06.csv"],
        ["2027/01/05/09/a.csv", "2027/01/05/13/a.csv", "2027/01/06/00/a.csv"],
        ["l_20270105.csv", "l_20270105_v2.csv", "l_20270105_v10.csv", "l_20270106.csv"],
        ["30012027.csv", "01022027.csv"],
        ["31Dec2026.csv", "30Jan2027.csv", "01Feb2027.csv"],
        ["labels-2026-12.csv", "labels-2027-01.csv"],
        ["labels-202612.csv", "labels-202701.csv"],
        ["2026-W52.csv", "2027-W01.jsonl", "2027-W02.csv"],
        ["labels_2026Q4.csv", "labels_2027Q1.csv"],
        ["December 2026.csv", "January 2027.csv"],
        [f"labels-1-{FIRST_UUID}.csv", f"labels-2-{SECOND_UUID}.csv"],
        [
            f"batch=9/part-00007-{FIRST_UUID}-c000.csv",
            f"batch=10/part-00000-{SECOND_UUID}-c000.csv",
        ],
    ],
)
def test_names_of_one_series_are_ordered(names):
    results = [infer_versions(names[::-1], None)[name] for name in names]
    assert len({result.series for result in results}) == 1
    assert results == sorted({*results})


@pytest.mark.parametrize(
    "names",
    [
        ["part-00000.parquet", "part-00001.parquet"],
        ["labels-00000-of-00002.csv", "labels-00001-of-00002.csv"],
        ["labels-000000000000.csv", "labels-000000000001.csv"],
        ["data_0_0_0.csv", "data_0_1_0.csv"],
        ["000000_0", "000001_0"],
        ["labels_0000_part_00.parquet", "labels_0001_part_00.parquet"],
        ["labels-2027-01-05-0.csv", "labels-2027-01-05-1.csv"],
        ["labels_20270105_0000.csv", "labels_20270105_0001.csv"],
        [f"part-00000-{FIRST_UUID}-c000.csv", f"part-00000-{SECOND_UUID}-c001.csv"],
        [f"{FIRST_UUID}-0.parquet", f"{SECOND_UUID}-1.parquet"],
        [f"00000-{FIRST_UUID}.parquet", f"00001-{SECOND_UUID}.parquet"],
        ["labels.1.csv", "labels.2.csv"],
        ["labels.csv.1", "labels.csv.2"],
        ["483920.csv", "917465.csv"],
        ["export-1-0.csv", "export-2-0.csv"],
        ["alerts-1.csv", "reviews-2.csv"],
        ["01-02-2027.csv", "02-01-2027.csv"],
        ["case_1017.csv", "case_1042.csv"],
        ["branch_id=7/labels.csv", "branch_id=12/labels.csv"],
        ["f_1230.csv", "f_1231.csv", "f_0101.csv"],
        ["f_3112.csv", "f_0101.csv"],
        ["f_3101.csv", "f_0102.csv"],
        ["mon.csv", "tue.csv"],
    ],
)
def test_shards_rotations_and_ambiguous_names_are_not_ordered(names):
    results = {result[:2] for result in infer_versions(names, None).values()}
    assert len({series for series, _ in results}) == len(results)


@pytest.mark.parametrize(
    ("date_order", "latest"), [("day-first", "01-02"), ("month-first", "02-01")]
)
def test_date_order_selects_the_reading_of_ambiguous_dates(date_order, latest):
    results = infer_versions(["01-02-2027.csv", "02-01-2027.csv"], date_order)
    assert max(results, key=results.get) == f"{latest}-2027.csv"


def test_dates_without_a_year_give_no_wrong_label_across_new_year(bank):
    files = LabelFiles(bank)
    files.deliver_part("f_1231.csv", [(2, 1), (4, 1), (6, 1)])
    files.deliver_part("f_1230.csv", [(4, 0), (6, 0)])
    files.write_part("f_0101.csv", [(2, 0), (4, 0)])
    assert files.check_decided_labels({2: 0, 4: 0, 6: 1}) - {6} == {4}
    assert files.ingest_labels()[6] == 1


@pytest.mark.parametrize(
    "names",
    [
        ["labels_31", "labels_01"],
        ["labels_27", "labels_28", "labels_05"],
        ["day=6/a", "day=0/a"],
        ["delta-470", "delta-1"],
        ["labels_1", "labels_2", "labels_3", "labels_1"],
        ["labels_2027-01-04", "labels_2027-01-05", "labels_2027-01-04"],
        ["labels_2027-01-05_17", "labels_2027-01-05_09"],
        ["labels_20270104_1", "labels_20270105_10", "labels_20270105_9"],
        ["labels_20270105_0002", "labels_20270105_0001"],
        ["labels_20270105_2", "labels_20270105"],
        ["run8_2027-01-05", "run7_2027-01-05"],
        ["01-02-2027", "02-01-2027"],
        ["02-01-2027", "01-02-2027"],
        ["export-12-0", "export-11-3"],
        ["f_0101", "f_1231"],
        ["labels_0101", "labels_1201"],
        ["labels_20270105_1300", "labels_20270105_v2"],
        ["labels_20270105_9731", "labels_20270105_2864"],
    ],
)
def test_uncertain_name_that_contradicts_its_arrival_is_a_conflict(bank, names):
    files = LabelFiles(bank)
    for name in names[:-2]:
        files.deliver_part(f"{name}.csv", [(4, 1)])
    files.deliver_part(f"{names[-2]}.csv", [(2, 1)])
    assert files.deliver_part(f"{names[-1]}.csv", [(2, 0), (6, 1)])[2] == 1
    files.write_part("other.csv", [(8, 1)])
    assert files.check_decided_labels({6: 1, 8: 1}) == {2}


def test_restart_before_the_first_ingest_is_a_conflict(bank):
    files = LabelFiles(bank)
    for day, label in ((30, 1), (31, 1), (1, 0), (2, 0)):
        files.write_part(f"labels_{day:02}.csv", [(2, label)])
    assert files.check_decided_labels({}) == {2}


@pytest.mark.parametrize(
    "numbers", [[2, 1], [5, 3, 4, 2, 1], [*range(12, 0, -1)], [1, *range(3, 13), 2]]
)
def test_late_number_is_no_conflict(bank, numbers):
    files = LabelFiles(bank)
    for number in numbers:
        files.deliver_part(f"labels_{number:02}.csv", [(2, int(number == max(numbers)))])
    assert not files.check_decided_labels({2: 1})


def test_hours_that_arrive_in_order_can_restore_a_value(bank):
    files = LabelFiles(bank)
    for hour, label in ((9, 1), (13, 0), (17, 1)):
        files.write_part(f"labels_2027-01-05_{hour:02}.csv", [(2, label)])
        assert not files.check_decided_labels({2: label})


@pytest.mark.parametrize("numbers", [[10, 2], [3, 4, 5, 1], [107, 108, 105]])
def test_counter_that_falls_below_all_its_numbers_is_a_conflict(bank, numbers):
    files = LabelFiles(bank)
    for number in numbers:
        files.deliver_part(f"labels_{number:02}.csv", [(2, int(number != numbers[-1]))])
    assert files.check_decided_labels({}) == {2}


@pytest.mark.parametrize(
    "times",
    [
        [" 12.05.00 AM", " 09.00.00 AM", " 12.05.00 PM", " 01.10.00 PM", " 14.00.00"],
        [" at 9.15.00\u202fam", " at 12.05.00\u202fpm", " at 1.10.00\u202fpm"],
        ["_9am", "_11am", "_1pm"],
        ["_1205AM", "_930AM", "_0110PM"],
        ["T0230+0200", "T0210+0100", "T0005-0500"],
    ],
)
def test_time_in_a_name_can_have_twelve_hours_or_an_offset(times):
    names = [f"labels_2026-10-10{time}.csv" for time in times]
    versions = infer_versions(names, None)
    assert len({each.series for each in versions.values()}) == 1
    ordered = [versions[name].version for name in names]
    assert ordered == sorted({*ordered})


def test_monthly_names_are_not_ordered_across_the_end_of_a_year():
    assert not infer_versions(["labels_1201.csv", "labels_0101.csv"], None)


def test_number_that_fills_a_gap_of_one_ingest_is_late(bank):
    files = LabelFiles(bank)
    for number in (101, 102, 104, 105):
        files.write_part(f"labels_{number}.csv", [(2, 0)])
    files.ingest_labels()
    files.write_part("labels_103.csv", [(2, 1)])
    assert not files.check_decided_labels({2: 0})
