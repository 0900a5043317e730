"""Unchanged `fedspectra coordinator` processes, their memory and their CPU time."""

import contextlib
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import psutil

from benchmarks.consortium import processes


class Replicas(contextlib.ExitStack):
    """The replicas with kits in `kit_directory`. Their data and logs are in `data_directory`."""

    def __init__(self, kit_directory: Path, data_directory: Path, names: Sequence[str]) -> None:
        super().__init__()
        self._kit_directory, self._data_directory = kit_directory, data_directory
        self._names = names
        self.running: dict[str, subprocess.Popen] = {}

    def start_stopped(self) -> None:
        """Start each replica that is not running."""
        for name in self._names - self.running.keys():
            kit, data = self._kit_directory / name, self._data_directory / name
            command = [sys.executable, "-m", "fedspectra", "coordinator", kit]
            process = processes.run_process(
                [*command, "--data-directory", data],
                processes.SERVER_CORES,
                data.with_suffix(".log"),
            )
            self.running[name] = self.enter_context(process)

    def kill_replica(self, name: str) -> None:
        """Send SIGKILL to the server `name` and its children."""
        for process in self._list_processes(name):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        self.running.pop(name).wait()

    def check_running(self) -> None:
        """Raise RuntimeError if a replica has failed."""
        for name, process in self.running.items():
            processes.check_processes([process], self._data_directory / f"{name}.log")

    def count_lost_leaders(self) -> int:
        """Return the largest number of times that one replica has logged the loss of its leader."""
        logs = ((self._data_directory / f"{name}.log").read_text() for name in self._names)
        return max(log.count("etcd lost its leader") for log in logs)

    def measure_cpu_seconds(self) -> float:
        """Return the sum over all processes of the running replicas."""
        trees = map(self._list_processes, self.running)
        return sum(sum(process.cpu_times()[:4]) for tree in trees for process in tree)

    def measure_peak_bytes(self) -> int:
        """Return the largest sum of the peak resident sizes of one replica's processes."""
        return max(sum(map(_read_peak_bytes, self._list_processes(name))) for name in self.running)

    def group_processes(self) -> dict[str, list[psutil.Process]]:
        """Return the processes of each running replica by kind, such as `1 etcd`."""
        groups = defaultdict(list)
        for name in sorted(self.running):
            server = psutil.Process(self.running[name].pid)
            for process in (server, *server.children()):
                command = " ".join(process.cmdline())
                kind = re.search(r"http|weighting|$", command.partition(" /")[0])[0]
                kind = "etcd" if process.name() == "etcd" else kind or "server"
                groups[f"{name.rpartition('-')[2]} {kind}"].append(process)
        return groups

    def _list_processes(self, name: str) -> list[psutil.Process]:
        server = psutil.Process(self.running[name].pid)
        return [server, *server.children(recursive=True)]


def _read_peak_bytes(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10
