"""Runs the kernels' tests again with `NUMBA_BOUNDSCHECK=1`, which Numba reads at its import."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CHECKED_TESTS = {
    "index": (
        *("kernels/test_gather.py", "kernels/test_simd.py", "graph/test_adjacency.py"),
        *("graph/test_kernels.py", "graph/test_node_set.py", "graph/test_row_keys.py"),
    ),
    "model": (
        *("learning/inputs/test_selection.py", "learning/inputs/test_sampling.py"),
        *("learning/test_fused.py", "learning/test_messages.py", "learning/test_payments.py"),
    ),
}
SOURCE = """
import numpy as np
from fedspectra.kernels import simd
from fedspectra.kernels.atomics import load_acquire
from fedspectra.kernels.compilation import compile_kernel

@compile_kernel
def access_array(values, kind, index):
    if kind == 0:
        values[index] = 1
    elif kind == 1:
        simd.store(values, index - 31, simd.load(values, 0))
    elif kind == 2:
        simd.store(values, 0, simd.load(values, index - 2, 3))
    else:
        values[0] = load_acquire(values, (index,))

for kind in range(4):
    for index in (39, 40):
        try:
            access_array(np.zeros(100, np.uint32)[:40], kind, index)
        except IndexError:
            print(kind, index)
"""


def run_python(*arguments, is_checked=True):
    return subprocess.run(
        [sys.executable, *arguments],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"NUMBA_BOUNDSCHECK": str(int(is_checked))},
        capture_output=True,
        text=True,
    )


def test_checks_cover_vectors_and_atomics_despite_cached_unchecked_code(tmp_path):
    (path := tmp_path / "unsafe_kernel.py").write_text(SOURCE)

    unchecked, checked = (run_python(path, is_checked=each) for each in (False, True))

    assert (unchecked.returncode, unchecked.stdout) == (0, "")
    assert checked.stdout.splitlines() == [f"{kind} 40" for kind in range(4)]


@pytest.mark.parametrize("group", CHECKED_TESTS)
def test_kernels_access_no_element_outside_their_arrays(tmp_path, group):
    paths = [f"tests/{each}" for each in CHECKED_TESTS[group]]

    result = run_python("-m", "pytest", "-q", "--without-etcd", f"--basetemp={tmp_path}", *paths)

    assert result.returncode == 0, result.stdout + result.stderr
