"""The busy cores of each kind of process during a round, which show its bottleneck."""

import contextlib
import time
from collections.abc import Mapping, Sequence

import numpy as np
import psutil

from benchmarks.consortium.trace import Trace

_SAMPLE_INTERVAL = 0.1
_STEP_SECONDS = 0.25


class Timeline:
    """Samples the CPU time of each of the `groups` of processes."""

    def __init__(self, groups: Mapping[str, Sequence[psutil.Process]]) -> None:
        self._groups = groups
        self._times: list[float] = []
        self._cpu_seconds: dict[str, list[float]] = {name: [] for name in self._groups}

    def record_sample(self) -> None:
        """Add a sample, unless the previous one is recent."""
        if self._times and time.time() - self._times[-1] < _SAMPLE_INTERVAL:
            return
        self._times.append(time.time())
        for name, processes in self._groups.items():
            self._cpu_seconds[name].append(sum(map(_read_cpu_seconds, processes)))

    def format_round(self, trace: Trace, version: int) -> str:
        """Return a row of tenths of a core per group, and of hundreds of banks per event."""
        start = min(each.time for each in trace.list_events("start", version - 1))
        end = np.percentile([each.time for each in trace.list_events("download", version)], 99)
        edges = np.arange(start, end + _STEP_SECONDS, _STEP_SECONDS)
        rows = {
            name: 10 * np.diff(np.interp(edges, self._times, values)) / _STEP_SECONDS
            for name, values in self._cpu_seconds.items()
        }
        for kind in ("admission", "receipt", "download"):
            times = [each.time for each in trace.list_events(kind, version)]
            rows[kind] = np.histogram(times, edges)[0] / 100
        lines = (f"{name}: {' '.join(f'{each:.0f}' for each in row)}" for name, row in rows.items())
        return "\n".join([f"version {version}, in steps of {_STEP_SECONDS} s", *lines])


def _read_cpu_seconds(process: psutil.Process) -> float:
    with contextlib.suppress(psutil.NoSuchProcess):
        return sum(process.cpu_times()[:4])  # With the children that it has waited for.
    return 0.0
