"""Rewriting, copying and compacting files changes no value, whether or not it is a conflict."""

import itertools
import shutil

import pytest

from fedspectra.graph.store import GraphStore
from tests.support.graph.export_jobs import Job, LabelFiles, read_conflict_ids, read_rows

OTHER_ROWS = [(key, 0) for key in range(10, 30)]


@pytest.mark.parametrize("table", ["labels", "accounts"])
@pytest.mark.parametrize("seed", range(3))
def test_only_new_values_change_an_account(bank, table, seed):
    job, values = Job(bank, table, seed), itertools.count(2)
    job.store = GraphStore(bank.store.directory, bank.directory / "order")
    job.deliver_rows("first", dict.fromkeys(range(50), 0))
    job.check_values()
    for step, action in enumerate(["add", "add", "rewrite", "copy", "compact", "change"] * 4):
        paths = job.generator.permutation(sorted(job.directory.iterdir())).tolist()
        if action == "add":
            ids = job.generator.choice(50, 20, replace=False).tolist()
            job.deliver_rows(f"part-{99 - step}", dict.fromkeys(ids, next(values)))
        elif action == "rewrite":
            job.write_rows(paths[0], read_rows(paths[0]).reverse())
        elif action == "copy":
            for path in paths:
                job.move_rows([path], path)
        elif action == "compact":
            job.move_rows(paths[:2], job.directory / f"part-{step}.csv")
        else:
            rows = read_rows(paths[0])
            rows[0, "label"] = job.expected[rows["account_id"][0]] = next(values)
            job.write_rows(paths[0], rows)
        if job.generator.random() < 0.2:
            shutil.rmtree(bank.store.directory)
        job.store = GraphStore(bank.store.directory, bank.directory / "order")
        assert job.expected.items() <= job.ingest_values().items()


@pytest.mark.parametrize(
    ("name", "added_rows", "conflict_ids"), [("1.csv", [(40, 0)], {2, 40}), ("backup.csv", [], {2})]
)
def test_newest_export_wins_over_an_edit_or_copy_of_an_older_one(
    bank, name, added_rows, conflict_ids
):
    files = LabelFiles(bank)
    files.deliver_part("1.csv", [(2, 1), *OTHER_ROWS])
    files.deliver_part("2.csv", [(2, 0), *OTHER_ROWS])
    assert files.deliver_part(name, [(2, 1), *added_rows, *OTHER_ROWS])[2] == 0
    assert read_conflict_ids(bank.store) == conflict_ids
