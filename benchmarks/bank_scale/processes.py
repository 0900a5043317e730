"""Child processes whose events are timed and whose memory is sampled from outside."""

import json
import os
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

CORE_COUNT = 8
_SAMPLE_SECONDS = 0.01


def emit_event(name: str, **values: object) -> None:
    """In a child process, send an event to `run_measured`."""
    print(json.dumps({"name": name, **values}) + "\n", end="", flush=True)


def limit_cores() -> None:
    """Confine this process and its descendants to `CORE_COUNT` cores, and let them use all."""
    cores = sorted(os.sched_getaffinity(0))[-CORE_COUNT:]
    os.sched_setaffinity(0, cores)
    for name in ("NUMBA_NUM_THREADS", "POLARS_MAX_THREADS", "OMP_NUM_THREADS"):
        os.environ[name] = str(len(cores))


@contextmanager
def limit_memory(limit_gib: float | None) -> Iterator[None]:
    """Occupy the machine's memory beyond `limit_gib`, which limits the page cache as well."""
    total_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    excess_bytes = 0 if limit_gib is None else total_bytes - int(limit_gib * 2**30)
    with ThreadPoolExecutor(CORE_COUNT) as pool:
        occupied_memory = list(
            pool.map(np.ones, [max(excess_bytes, 0) // 8 // CORE_COUNT] * CORE_COUNT)
        )
    yield
    del occupied_memory


def evict_files(directory: Path) -> None:
    """Drop the files under `directory` from the page cache."""
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_anonymous_gib(process_id: int) -> float:
    """Return the resident anonymous memory of a child process, or 0 once it has exited."""
    match = re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return int(match[1]) / 2**20 if match else 0.0


def print_result(result: dict) -> None:
    """Print `result` as one line of JSON, with three significant digits."""
    rounded = json.loads(json.dumps(result), parse_float=lambda text: float(f"{float(text):.3g}"))
    print(json.dumps(rounded))


def select_events(events: list[dict], name: str) -> list[dict]:
    return [event for event in events if event["name"] == name]


def run_measured(*arguments: object, python: Path | str = sys.executable) -> list[dict]:
    """Run Python and return its events, with `elapsed_s` and `peak_anonymous_gib` up to each."""
    started_at = time.monotonic()
    command = [str(python), *map(str, arguments)]
    peak_gib = 0.0
    events = []

    def measure_usage() -> dict[str, float]:
        return {"elapsed_s": time.monotonic() - started_at, "peak_anonymous_gib": peak_gib}

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:

        def sample_memory() -> None:
            nonlocal peak_gib
            while not is_finished.wait(_SAMPLE_SECONDS):
                peak_gib = max(peak_gib, read_anonymous_gib(process.pid))

        is_finished = threading.Event()
        sampler = threading.Thread(target=sample_memory)
        sampler.start()
        try:
            for line in process.stdout:
                if line.startswith('{"name"'):
                    events.append(json.loads(line) | measure_usage())
                    progress = "{name} at {elapsed_s:.1f} s, {peak_anonymous_gib:.1f} GiB"
                    print(time.strftime("%X"), progress.format(**events[-1]), file=sys.stderr)
        except BaseException:
            process.kill()
            raise
        finally:
            is_finished.set()
            sampler.join()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    return [*events, {"name": "exit", **measure_usage()}]
