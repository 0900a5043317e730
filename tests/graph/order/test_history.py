"""The saved history keeps a correction through faults, moves and changes of options."""

import shutil
import time

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.protocol.errors import StorageError
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.order_options import SourceOrder
from tests.support.graph.export_jobs import Job, LabelFiles, create_values, read_conflict_ids


@pytest.fixture(params=["labels", "accounts"])
def job(bank, request):
    """A job whose correction of id 5 wins only because it arrived after the export."""
    job = Job(bank, request.param, 0)
    job.deliver_rows("export", create_values(20))
    job.deliver_rows("correction", {5: 0})
    job.check_values()
    return job


@pytest.mark.parametrize("suffix", ["json", "arrow"])
@pytest.mark.parametrize("damage", ["deleted", "emptied", "flipped"])
def test_damaged_history_is_created_again_from_the_snapshot(job, caplog, suffix, damage):
    path = min(job.store.directory.glob(f"row-order/{job.table}*.{suffix}"))
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content if damage == "flipped" else b"")
    if damage == "deleted":
        path.unlink()
    job.deliver_rows("appeal", {6: 0})
    job.check_values()
    assert ("is damaged" in caplog.text) != ((suffix, damage) == ("json", "deleted"))
    caplog.clear()
    job.erase_account(50)
    job.check_values()
    assert not caplog.text


def test_copy_does_not_win_if_the_history_is_lost_meanwhile(job):
    shutil.rmtree(job.store.directory / "row-order")
    job.move_rows([job.directory / "export.csv"], job.directory / "moved.csv")
    assert job.ingest_values()[5] == 0
    assert job.check_decided_values() == {5}


@pytest.mark.parametrize("change", ["part", "declaration"])
def test_failure_between_history_and_snapshot_loses_no_change(job, monkeypatch, change):
    def fail_write(*_):
        raise OSError("no space")

    if change == "part":
        job.deliver_rows("appeal", {5: 2})
    else:
        declarations = {"export.csv": SourceOrder(priority=1)}
        job.source = replace(job.source, label_sources=declarations, account_sources=declarations)
        job.expected[5] = 1
    with monkeypatch.context() as patch:
        patch.setattr("fedspectra.graph.storage.records.write_record", fail_write)
        with pytest.raises(StorageError):
            job.ingest_values()
    job.check_values()


def test_correction_survives_a_move_of_the_whole_table(job):
    moved = shutil.copytree(job.directory, job.directory.with_name("moved"))
    job.source = replace(job.source, **{job.table: moved})
    job.check_values()


@pytest.mark.parametrize("options", [{"features": ("y",)}, {"id_matching": "loose"}])
def test_update_survives_a_change_of_input_options(bank, options):
    source = replace(bank.source, accounts=bank.directory / "rows", account_updates=True)
    source.accounts.mkdir()
    for name, value in (("z", 1.0), ("a", 2.0)):
        rows = pl.DataFrame({"account_id": ["ab-01"], "x": value, "y": value})
        rows.write_parquet(source.accounts / f"{name}.parquet")
        bank.store.ingest(source)
    for changed_source in (replace(source, **options), source):
        assert bank.store.ingest(changed_source).features[0, 0] == 2
        assert not read_conflict_ids(bank.store)


@pytest.mark.parametrize(
    ("names", "has_conflict"), [("za", True), ("az", True), ("12", False), ("zam", True)]
)
def test_equal_updates_that_differ_in_a_new_feature_keep_the_latest(bank, names, has_conflict):
    source = replace(bank.source, accounts=bank.directory / "rows", account_updates=True)
    source.accounts.mkdir()
    for index, name in enumerate(names):
        rows = pl.DataFrame({"account_id": [2], "x": 1.0, "y": float(index)})
        rows.write_parquet(source.accounts / f"{name}.parquet")
        bank.store.ingest(replace(source, features=("x",)))

    graph = bank.store.ingest(replace(source, features=("x", "y")))

    assert graph.features.tolist() == [[1, len(names) - 1]]
    assert read_conflict_ids(bank.store) == ({2} if has_conflict else set())


def test_appends_write_only_the_entries_of_their_ids(bank):
    files, directory = LabelFiles(bank), bank.store.directory / "row-order"
    files.deliver_part("export.csv", [(key, 0) for key in range(5000)])
    (base_path,) = directory.glob("*.arrow")
    for key in range(40):
        files.deliver_part(f"delta-{key}.csv", [(key, 1), (key // 2 + 100, key)])
    assert not files.check_decided_labels({key: int(key < 40) for key in range(50)})
    assert base_path.exists()
    assert len([*directory.glob("*.arrow")]) <= 5


@pytest.mark.parametrize("is_only_file", [False, True])
def test_removed_id_leaves_the_history_after_an_hour(bank, monkeypatch, is_only_file):
    files, key = LabelFiles(bank), compute_node_keys(pl.Series([7])).tobytes()

    def is_saved():
        return any(key in path.read_bytes() for path in bank.store.directory.glob("row-order/*"))

    files.deliver_part("alerts.csv", [(7, 1), (2, 1)])
    if is_only_file:
        (files.directory / "alerts.csv").unlink()
    else:
        files.deliver_part("alerts.csv", [(2, 1)])
        files.deliver_part("review.csv", [(2, 0)])
    files.ingest_labels()
    snapshot, now = bank.store.get_latest().snapshot, time.time() + 3700
    assert is_saved()
    monkeypatch.setattr("time.time", lambda: now)
    assert not files.check_decided_labels({2: 0})
    assert (is_saved(), bank.store.get_latest().snapshot) == (False, snapshot)
