import os
import subprocess
import sys

KERNEL_IMPORT = "from fedspectra.kernels.compilation import compile_kernel\n"
SOURCES = {
    "__init__": "",
    "constants": "OFFSET = 1\n",
    "unrelated": "NAME = 'a'\n",
    "callee": KERNEL_IMPORT
    + "from . import constants\n"
    + "@compile_kernel\ndef add_offset(value): return value + constants.OFFSET\n",
    "caller": KERNEL_IMPORT
    + "from package.callee import add_offset\nfrom package.unrelated import NAME\n"
    + "@compile_kernel\ndef run_kernel(value): return call_callee(value)\n"
    + "@compile_kernel\ndef call_callee(value): return add_offset(value)\n",
}
PROGRAM = (
    "from package.caller import run_kernel; print(run_kernel(10), len(run_kernel.stats.cache_hits))"
)


def test_kernel_is_recompiled_exactly_when_a_dependency_changes(tmp_path):
    package = tmp_path / "package"
    package.mkdir()
    for name, source in SOURCES.items():
        (package / f"{name}.py").write_text(source)

    def edit_and_run(name, old, new):
        """Return the kernel's result and its cache hit count in a new process."""
        (package / f"{name}.py").write_text(SOURCES[name].replace(old, new))
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        command = [sys.executable, "-B", "-c", PROGRAM]
        output = subprocess.check_output(command, cwd=tmp_path, env=environment)
        return tuple(map(int, output.split()))

    assert edit_and_run("unrelated", "'a'", "'a'") == (11, 0)
    assert edit_and_run("unrelated", "'a'", "'b'") == (11, 1)
    assert edit_and_run("constants", "1", "2") == (12, 0)
    assert edit_and_run("callee", "+", "*") == (20, 0)
