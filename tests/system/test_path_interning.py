"""Python 3.12.0 to 3.12.6 never free an interned string, so a replica interns no file name."""

import pathlib
import sys
from types import SimpleNamespace

import pytest

from fedspectra.system import path_interning


def is_name_interned():
    first, second = (pathlib.Path("/".join(["blobs", "name"])).name for _ in range(2))
    return first is second


@pytest.mark.skipif(sys.version_info >= (3, 13), reason="`pathlib` is a package since 3.13")
@pytest.mark.parametrize(
    ("version", "expected"),
    [((3, 11, 9), True), ((3, 12, 0), False), ((3, 12, 6), False), ((3, 12, 7), True)],
)
def test_only_the_leaking_versions_stop_interning(tmp_path, monkeypatch, version, expected):
    monkeypatch.setattr(pathlib, "sys", sys)
    monkeypatch.setattr(
        path_interning, "sys", SimpleNamespace(**vars(sys) | {"version_info": version})
    )
    path_interning.disable_path_interning()
    assert is_name_interned() == expected
    (tmp_path / "file").touch()
    assert list(tmp_path.rglob("*")) == [tmp_path / "file"]
