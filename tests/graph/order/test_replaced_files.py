"""Which rows of labels and account updates are new when files are edited or replaced."""

import itertools
import uuid

import numpy as np
import polars as pl
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace

from tests.support.graph.export_jobs import FRAUD_ROWS, LabelFiles

CLEARED_ROWS = [(key, 0) for key in range(4)]
OTHER_ROWS = [(key, 0) for key in range(20, 50)]


@pytest.fixture
def files(bank):
    return LabelFiles(bank)


def create_name(files, directory, number):
    (files.directory / directory).mkdir(exist_ok=True)
    return f"{directory}/part-{number:05}-{uuid.uuid5(uuid.NAMESPACE_OID, str(number))}.csv"


def run_steps(files, steps, *, is_polled):
    """Write each (name, rows) of `steps`, or delete the name without rows. Return the labels."""
    for name, rows in steps:
        if rows:
            files.write_part(name, rows)
        else:
            (files.directory / name).unlink()
        if is_polled:
            files.ingest_labels()
    labels = files.ingest_labels().copy()
    min(files.directory.rglob("*.csv")).chmod(0o640)
    np.testing.assert_array_equal(files.ingest_labels(), labels, "a second read differs")
    return labels


@pytest.mark.parametrize("seed", range(6))
def test_last_row_of_an_id_applies_after_any_edit_of_a_single_file(files, seed):
    generator, rows = np.random.default_rng(seed), []
    for _ in range(25):
        start, stop = sorted(generator.integers(len(rows) + 1, size=2))
        start, stop = [(0, start), (stop, len(rows)), (start, start), (start, stop)][seed % 4]
        added = generator.integers([4, 2], size=(generator.integers(6), 2)).tolist()
        rows[start:stop] = added if seed % 4 else []
        rows += added if generator.random() < 0.6 else []
        files.write_part("log.csv", OTHER_ROWS + rows)
        labels = files.ingest_labels()
        assert {key: labels[key] for key, _ in rows} == dict(rows)


def test_correction_after_the_removal_of_a_wrong_row_applies_or_conflicts(files):
    log = [*OTHER_ROWS, (2, 1), (2, 2)]
    steps = [("log.csv", log), ("review.csv", [(2, 0)]), ("log.csv", [*log, (2, 1)])]
    run_steps(files, steps, is_polled=True)
    assert files.check_decided_labels({2: 1}) == {2}
    assert run_steps(files, [("log.csv", log)], is_polled=True)[2] == 0


def test_sorted_compaction_keeps_corrections_through_later_reads(files):
    rows = FRAUD_ROWS + CLEARED_ROWS
    run_steps(files, [("1.csv", rows), ("2.csv", OTHER_ROWS)], is_polled=False)
    steps = [("3.csv", sorted(rows + OTHER_ROWS)), ("1.csv", None), ("2.csv", None)]
    assert run_steps(files, steps, is_polled=False)[:10].sum() == 6


@pytest.mark.parametrize("is_polled", [False, True])
@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_overwritten_partition_keeps_later_corrections(files, order, is_polled):
    old, *new = (create_name(files, "month=1", number) for number in range(3))
    steps = [(old, FRAUD_ROWS), (create_name(files, "month=2", 3), CLEARED_ROWS + OTHER_ROWS)]
    assert run_steps(files, steps, is_polled=True)[:10].sum() == 6
    steps = [(old, None), (new[0], FRAUD_ROWS[:9:2]), (new[1], FRAUD_ROWS[1:9:2])]
    labels = run_steps(files, [steps[index] for index in order], is_polled=is_polled)
    assert labels[:9].tolist() == [0] * 4 + [1] * 5


@pytest.mark.parametrize("is_polled", [False, True])
@pytest.mark.parametrize("is_deleted_first", [False, True])
@pytest.mark.parametrize("layout", ["files", "directories"])
@pytest.mark.parametrize("changed_count", [2, 40])
def test_newest_export_wins_although_it_equals_the_deleted_one(
    files, is_polled, is_deleted_first, layout, changed_count
):
    names = [
        f"{day}.csv" if layout == "files" else create_name(files, f"day={day}", day)
        for day in (8, 9, 10)
    ]
    exports = [[(key, int(key < count)) for key in range(50)] for count in (0, changed_count)]
    run_steps(files, zip(names, exports, strict=False), is_polled=True)
    steps = [(names[2], exports[0]), (names[0], None)][:: -1 if is_deleted_first else 1]
    assert not run_steps(files, steps, is_polled=is_polled).any()


@pytest.mark.parametrize("layout", ["numbered", "generated", "partitioned"])
@pytest.mark.parametrize("row_counts", [(20, 1), (1, 20)])
def test_repeated_decision_after_its_first_part_expires_applies_or_conflicts(
    files, layout, row_counts
):
    names = [
        create_name(files, "all" if layout == "generated" else f"day={day}", day)
        for day in range(3)
    ]
    names = [f"{day}.csv" for day in range(3)] if layout == "numbered" else names
    first, last = ([(2, 1), *((key, 0) for key in range(3, 2 + count))] for count in row_counts)
    steps = [(names[0], first), (names[1], [(2, 0), *OTHER_ROWS]), (names[0], None)]
    run_steps(files, [*steps, (names[2], last)], is_polled=True)
    assert files.check_decided_labels({2: 1}) == ({2} if layout == "generated" else set())


def test_newest_export_wins_although_it_has_rows_of_several_deleted_ones(files):
    exports = [[(key, label) for key in range(50)] for label in range(4)]
    run_steps(files, [(f"{day}.csv", rows) for day, rows in enumerate(exports)], is_polled=True)
    rows = [(key, key % 3) for key in range(50)]
    steps = [*((f"{day}.csv", None) for day in range(3)), ("4.csv", rows)]
    files.write_part("other.csv", [(key, 0) for key in range(100, 300)])
    assert run_steps(files, steps, is_polled=False).tolist() == [label for _, label in rows]


def create_export(cleared_count):
    """Return the labels of all accounts: fraud for 0 to 9, except the first `cleared_count`."""
    return [(key, int(cleared_count <= key < 10)) for key in range(50)]


@pytest.mark.parametrize("names", [("export-1.csv", "export-2.csv"), ("old.csv", "new.csv")])
@pytest.mark.parametrize("is_appended", [False, True])
def test_correction_is_a_conflict_if_a_replaced_export_had_its_rows(files, names, is_appended):
    earlier_rows = OTHER_ROWS if is_appended else []
    steps = [(names[0], create_export(0)), ("manual.csv", [(49, 0), *earlier_rows])]
    run_steps(files, steps, is_polled=False)
    steps = [(names[1], create_export(4)), (names[0], None)]
    assert run_steps(files, steps, is_polled=False).sum() == 6
    steps = [("manual.csv", [(49, 0), *earlier_rows, *FRAUD_ROWS[:4]])]
    assert run_steps(files, steps, is_polled=False).sum() == 6
    assert files.check_decided_labels({}) >= {0, 1, 2, 3}


@pytest.mark.parametrize("pattern", ["{day}/part-{shard}.csv", "export-{day}-part{shard}.csv"])
@pytest.mark.parametrize("is_polled", [False, True])
def test_newest_sharded_export_wins(files, pattern, is_polled):
    generator = np.random.default_rng(0)
    for day, cleared_count in enumerate([0, 4, 0]):
        (files.directory / str(day)).mkdir()
        shards = np.array_split(generator.permutation(create_export(cleared_count)), 2)
        steps = [(pattern.format(day=day, shard=i), each.tolist()) for i, each in enumerate(shards)]
        steps += [(pattern.format(day=0, shard=i), None) for i in range(2) if day == 2]
        assert run_steps(files, steps, is_polled=is_polled).sum() == 10 - cleared_count


def test_newest_export_wins_over_or_conflicts_with_a_rotated_one(files):
    for cleared_count in (0, 4, 0, 4, 4, 0):
        if (path := files.directory / "current.csv").exists():
            path.rename(path.with_stem("previous"))
        steps = [("current.csv", create_export(cleared_count))]
        run_steps(files, steps, is_polled=False)
        assert files.check_decided_labels(dict(create_export(cleared_count))) <= {0, 1, 2, 3}


@pytest.mark.parametrize("name", ["2026.csv", "merged-2027-02.csv", "archive/all.csv"])
def test_compaction_that_writes_before_it_deletes_keeps_corrections(files, name):
    (files.directory / "archive").mkdir()
    parts = {"2026-11.csv": FRAUD_ROWS[:5], "2026-12.csv": FRAUD_ROWS[5:]}
    run_steps(files, [*parts.items(), ("2027-01.csv", CLEARED_ROWS + OTHER_ROWS)], is_polled=True)
    steps = [(name, FRAUD_ROWS), *((each, None) for each in parts)]
    assert run_steps(files, steps, is_polled=True)[:10].sum() == 6


@pytest.mark.parametrize(
    "names",
    [
        [f"labels-{day}-{uuid.UUID(int=9 - day)}.csv" for day in range(3)],
        ["30.01.2027.csv", "31.01.2027.csv", "01.02.2027.csv"],
        ["30Jan2027/all.csv", "31Jan2027/all.csv", "01Feb2027/all.csv"],
    ],
)
@pytest.mark.parametrize("is_polled", [False, True])
def test_export_that_mostly_repeats_the_previous_one_wins_under_any_name(files, names, is_polled):
    for name in names:
        (files.directory / name).parent.mkdir(exist_ok=True)
    run_steps(files, [(names[0], create_export(0)), (names[1], create_export(4))], is_polled=True)
    steps = [(names[0], None), (names[2], create_export(0))]
    assert run_steps(files, steps, is_polled=is_polled).sum() == 10


def test_overwritten_partition_of_an_earlier_export_stays_earlier(files):
    old, latest, new = (create_name(files, f"day={n % 2}", n) for n in range(3))
    run_steps(files, [(old, create_export(0)), (latest, create_export(4))], is_polled=True)
    steps = [(old, None), (new, create_export(0)[:-1])]
    assert run_steps(files, steps, is_polled=False)[:10].sum() == 6


def test_delta_deletion_from_an_earlier_export_keeps_it_earlier(bank):
    source = replace(bank.source, labels=bank.directory / "labels")
    for rows in (create_export(0), create_export(4)[:-1]):
        frame = pl.DataFrame(rows, ["account_id", "label"], orient="row")
        write_deltalake(source.labels, frame, mode="append")
        bank.store.ingest(source)
    DeltaTable(source.labels).delete("account_id = 49")
    assert bank.store.ingest(source).labels[:10].sum() == 6
