import importlib
import sys

import pytest

SOURCE = """
from fedspectra.kernels.compilation import compile_kernel

@compile_kernel
def add_one(value):
    return value + 1
"""


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
def test_damaged_cache_file_is_replaced(tmp_path, monkeypatch, caplog, suffix):
    def load_kernel():
        sys.modules.pop("cached_kernel", None)
        kernel = importlib.import_module("cached_kernel").add_one
        assert kernel(1) == 2
        return kernel

    monkeypatch.setattr("numba.config.CACHE_DIR", str(tmp_path / "cache"))
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "cached_kernel.py").write_text(SOURCE)
    load_kernel()
    (path,) = tmp_path.rglob(f"*.{suffix}")
    path.write_bytes(b"")

    assert not load_kernel().stats.cache_hits
    assert "is damaged" in caplog.text
    assert load_kernel().stats.cache_hits
