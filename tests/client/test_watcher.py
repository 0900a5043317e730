import time

import pytest

from fedspectra.client.watcher import PartWatcher
from fedspectra.tables import BankSource


@pytest.mark.parametrize(
    ("added_name", "deleted_count", "is_noticed"),
    [("9.csv", 0, True), ("9.csv", 1, True), ("9.csv.tmp", 0, False), ("9.csv", 4, False)],
    ids=["append", "slide", "temporary file", "replaced table"],
)
def test_only_an_appended_part_is_noticed_at_once(tmp_path, added_name, deleted_count, is_noticed):
    for index in range(4):
        (tmp_path / f"{index}.csv").touch()
    watcher = PartWatcher(BankSource(accounts=tmp_path, transfers=tmp_path))
    watcher._detect_new_part({tmp_path})

    (tmp_path / added_name).touch()
    for index in range(deleted_count):
        (tmp_path / f"{index}.csv").unlink()

    assert watcher._detect_new_part({tmp_path}) == is_noticed
    assert not watcher._detect_new_part({tmp_path})


@pytest.mark.parametrize(("replaced_count", "is_noticed"), [(1, True), (4, False)])
def test_corrected_part_is_noticed_once_the_directory_has_settled(
    tmp_path, monkeypatch, replaced_count, is_noticed
):
    for name in ("0.csv", "1.csv", "2.csv", "3.csv", "0.tmp", "1.tmp", "2.tmp", "3.tmp"):
        (tmp_path / name).touch()
    watcher = PartWatcher(BankSource(accounts=tmp_path, transfers=tmp_path))
    watcher._detect_new_part({tmp_path})

    for index in range(replaced_count):
        (tmp_path / f"{index}.tmp").rename(tmp_path / f"{index}.csv")

    monkeypatch.setattr(time, "monotonic", lambda: 0)
    assert not watcher._detect_new_part({tmp_path})
    monkeypatch.setattr(time, "monotonic", lambda: 1)
    assert watcher._detect_new_part({tmp_path}) == is_noticed
    assert not watcher._detect_new_part({tmp_path})
