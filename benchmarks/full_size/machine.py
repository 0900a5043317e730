"""What the supervisors of replicas and of banks share: processes, and the machine's usage."""

import asyncio
import contextlib
import os
import shutil
import signal
import sys
import time
from collections.abc import Coroutine, Sequence
from pathlib import Path
from typing import NoReturn

import psutil

from benchmarks.full_size.events import export_files, write_event

REPOSITORY = Path(__file__).parents[2]
FEDSPECTRA = (sys.executable, "-m", "fedspectra")
_USAGE_INTERVAL, _EXPORT_INTERVAL = 0.5, 30.0


class Machine:
    """A supervisor's new `directory`, whose logs and events are copied to `output_directory`."""

    def __init__(self, name: str, kits: Path, directory: Path, output_directory: Path) -> None:
        self.directory = directory.absolute() / name
        self.log_directory = self.directory / "logs"
        self.log_directory.mkdir(parents=True)
        self.operator_kit = shutil.copytree(kits / "operator", self.directory / "operator")
        self._name, self._output_directory = name, output_directory

    async def run(self, supervisor: Coroutine[None, None, None]) -> None:
        """Await `supervisor` until it ends or SIGTERM arrives, and record the usage meanwhile."""
        task = asyncio.create_task(supervisor)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        recording = asyncio.gather(self._record_usage(), self._export_periodically())
        try:
            with contextlib.suppress(asyncio.CancelledError):
                await task
        finally:
            recording.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await recording
            export_files(self.log_directory, self._output_directory)

    def get_event_path(self, name: str) -> Path:
        return self.log_directory / f"{name}.events"

    async def _export_periodically(self) -> NoReturn:
        while True:
            await asyncio.sleep(_EXPORT_INTERVAL)
            await asyncio.to_thread(export_files, self.log_directory, self._output_directory)

    async def _record_usage(self) -> NoReturn:
        """Record the cumulative counters of the usable cores, the busiest link and the disks."""
        cores = sorted(os.sched_getaffinity(0))
        while True:
            all_times, disk = psutil.cpu_times(percpu=True), psutil.disk_io_counters()
            times, memory = [all_times[core] for core in cores], psutil.virtual_memory()
            links = [v for name, v in psutil.net_io_counters(pernic=True).items() if name != "lo"]
            write_event(
                self.log_directory / f"{self._name}.usage",
                "usage",
                cores=len(cores),
                busy=round(sum(t.user + t.nice + t.system + t.softirq for t in times), 2),
                iowait=round(sum(each.iowait for each in times), 2),
                steal=round(sum(each.steal for each in times), 2),
                sent_kb=max((each.bytes_sent for each in links), default=0) // 1000,
                received_kb=max((each.bytes_recv for each in links), default=0) // 1000,
                read_kb=disk.read_bytes // 1000 if disk else 0,
                written_kb=disk.write_bytes // 1000 if disk else 0,
                used_mib=(memory.total - memory.available) >> 20,
            )
            await asyncio.sleep(_USAGE_INTERVAL)


class SupervisedProcess:
    """Runs `command` until cancelled, starts it again after each exit, and records both."""

    def __init__(
        self, machine: Machine, name: str, command: Sequence[object], **environment: str
    ) -> None:
        self.event_path = machine.get_event_path(name)
        self._log_path = machine.log_directory / f"{name}.log"
        self._command, self._environment = [*map(str, command)], os.environ | environment
        self._process: psutil.Popen | None = None
        self._planned_downtime: float | None = None

    async def run(self) -> NoReturn:
        while True:
            with self._log_path.open("a") as log:
                process = self._process = psutil.Popen(
                    self._command, cwd=REPOSITORY, env=self._environment, stdout=log, stderr=log
                )
            write_event(self.event_path, "start")
            try:
                while process.poll() is None:
                    await asyncio.sleep(0.1)
            finally:
                if process.poll() is None:
                    process.terminate()
                    await asyncio.to_thread(process.wait)
            downtime, self._planned_downtime = self._planned_downtime, None
            status = process.returncode
            write_event(self.event_path, "exit", status=status, is_planned=downtime is not None)
            await asyncio.sleep(1 if downtime is None else downtime)

    def list_processes(self) -> list[psutil.Process]:
        """Return the running process and its descendants."""
        with contextlib.suppress(psutil.Error):
            if self._process and self._process.poll() is None:
                return [self._process, *self._process.children(recursive=True)]
        return []

    def kill_processes(self, downtime: float, **fields: object) -> None:
        """Send SIGKILL to all processes, and start again after `downtime` seconds."""
        if processes := self.list_processes():
            self._planned_downtime = downtime
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            write_event(self.event_path, "kill", **fields)

    async def record_usage(self, interval: float) -> NoReturn:
        """Record the CPU seconds and the memory of all processes every `interval` seconds."""
        while True:
            await asyncio.sleep(interval)
            with contextlib.suppress(psutil.Error):
                if processes := self.list_processes():
                    memory = [each.memory_info() for each in processes]
                    write_event(
                        self.event_path,
                        "usage",
                        cpu=round(sum(sum(each.cpu_times()[:2]) for each in processes), 1),
                        rss_mib=sum(each.rss for each in memory) >> 20,
                        anonymous_mib=sum(each.rss - each.shared for each in memory) >> 20,
                    )


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(max(unix_time - time.time(), 0))
