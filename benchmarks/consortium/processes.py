"""Starting pinned processes."""

import contextlib
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from benchmarks.consortium.workload import Workload

REPOSITORY = Path(__file__).parents[2]
CORES = sorted(os.sched_getaffinity(0))
SERVER_CORES = CORES[: max(len(CORES) // 2, 1)]
CLIENT_CORES = CORES[len(CORES) // 2 :]
TIMEOUT = 900


@contextlib.contextmanager
def run_process(
    command: Sequence[object], cores: Sequence[int], log_path: Path, **environment: str
) -> Iterator[subprocess.Popen]:
    """Run `command` on `cores`, and terminate it at the end of the block."""
    with log_path.open("a") as log:
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)],
            cwd=REPOSITORY,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1", **environment},
            stdout=log,
            stderr=log,
        )
    with process:
        try:
            yield process
        finally:
            process.terminate()


def check_processes(processes: Sequence[subprocess.Popen], log_path: Path) -> None:
    """Raise if a process has failed."""
    if any(process.poll() for process in processes):
        raise RuntimeError(f"a process failed:\n{log_path.read_text()[-4000:]}")


def split_clients(
    workload: Workload, cores: Sequence[int] = CLIENT_CORES, shard: slice = slice(None)
) -> dict[int, range]:
    """Return the client indices of `shard` for each of `cores`, which runs them in one process."""
    indices = range(workload.client_count)[shard]
    return {core: indices[start :: len(cores)] for start, core in enumerate(cores[: len(indices)])}
