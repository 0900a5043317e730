"""Child processes that are restarted when killed and never outlive their parent."""

import asyncio
import contextlib
import logging
import multiprocessing
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Literal, NoReturn

import msgspec

from fedspectra.protocol.errors import FedspectraError
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.1
_SHUTDOWN_TIMEOUT = 3.0


@dataclass(frozen=True, kw_only=True)
class ProcessSpec:
    """How to start one process."""

    name: str
    role: Literal["coordinator", "client"]
    target: Callable[[], None]
    url: str | None = None
    bank_ids: tuple[str, ...] | None = None


class ProcessSupervisor:
    """Runs the processes of a local cluster, and lists them in `cluster_path` while they run."""

    def __init__(self, cluster_path: Path, log_directory: Path) -> None:
        self._cluster_path = cluster_path
        self._log_directory = log_directory
        self._processes: dict[ProcessSpec, BaseProcess] = {}
        log_directory.mkdir(exist_ok=True)

    def start_processes(self, specs: list[ProcessSpec]) -> None:
        """Start a process for each of `specs`."""
        for spec in specs:
            self._processes[spec] = self._start_process(spec)
        entries = [
            {"role": spec.role, "name": spec.name, "pid": process.pid}
            | ({"url": spec.url} if spec.url else {"bank_ids": spec.bank_ids})
            for spec, process in self._processes.items()
        ]
        write_atomically(self._cluster_path, msgspec.json.encode({"processes": entries}))

    async def run_to_completion(self, spec: ProcessSpec) -> None:
        """Run a short-lived process that is not part of the cluster."""
        process = await asyncio.to_thread(self._start_process, spec)
        try:
            while process.exitcode is None:
                await asyncio.sleep(_POLL_INTERVAL)
        finally:
            _kill_group(process)
        if process.exitcode != 0:
            self._raise_failure(spec, process)

    def kill_process(self, name: str) -> None:
        """Send SIGKILL to the process called `name`."""
        next(process for spec, process in self._processes.items() if spec.name == name).kill()

    async def supervise_processes(self) -> None:
        """Restart killed processes until every client has finished. Raise a child's own error."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL)
            exit_codes = {spec: process.exitcode for spec, process in self._processes.items()}
            if {code for spec, code in exit_codes.items() if spec.role == "client"} == {0}:
                return
            for spec, exit_code in exit_codes.items():
                if exit_code is None or (exit_code == 0 and spec.role == "client"):
                    continue
                # A segmentation fault or an error would only recur after a restart.
                if exit_code not in (0, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT):
                    self._raise_failure(spec, self._processes[spec])
                logger.info("%s %s was killed; restarting it", spec.role, spec.name)
                _kill_group(self._processes[spec])
                self.start_processes([spec])

    def stop_processes(self) -> None:
        """End every process. A replica gets time to stop its etcd member first."""
        for process in self._processes.values():
            process.terminate()
        deadline = time.monotonic() + _SHUTDOWN_TIMEOUT
        for process in self._processes.values():
            process.join(max(0, deadline - time.monotonic()))
            _kill_group(process)
        self._cluster_path.unlink(missing_ok=True)

    def _start_process(self, spec: ProcessSpec) -> BaseProcess:
        # Clients fork from a server that has imported PyTorch once, which saves each of them
        # seconds and shares the memory. A coordinator starts afresh and never loads PyTorch.
        fork_server = multiprocessing.get_context("forkserver")
        fork_server.set_forkserver_preload(["fedspectra.simulation.cluster.worker"])
        context = fork_server if spec.role == "client" else multiprocessing.get_context("spawn")
        arguments = (spec.target, self._log_directory / f"{spec.name}.log")
        process = context.Process(target=_run_child, args=arguments, daemon=True)
        process.start()
        return process

    def _raise_failure(self, spec: ProcessSpec, process: BaseProcess) -> NoReturn:
        log_path = self._log_directory / f"{spec.name}.log"
        log = log_path.read_text(errors="replace") if log_path.exists() else ""
        last_line = log.strip().rpartition("\n")[2]
        raise FedspectraError(
            f"{spec.role} {spec.name} exited with status {process.exitcode}: {last_line} "
            f"(log: {log_path})"
        )


def _kill_group(process: BaseProcess) -> None:
    process.kill()
    with contextlib.suppress(ProcessLookupError, PermissionError):
        assert process.pid is not None
        os.killpg(process.pid, signal.SIGKILL)
    process.join()


def _run_child(target: Callable[[], None], log_path: Path) -> None:
    # In its own process group the child does not receive the terminal's Ctrl-C, and the
    # supervisor can end it together with its children.
    os.setpgid(0, 0)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    with log_path.open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    try:
        target()
    except (FedspectraError, OSError) as error:
        print(str(error).replace("\n", " "), file=sys.stderr, flush=True)
        os._exit(1)  # Unlike sys.exit, this does not wait for threads that would log afterwards.


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os.killpg(0, signal.SIGKILL)
