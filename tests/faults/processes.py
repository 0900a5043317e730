"""Child processes that take JSON commands on stdin and report failpoint hits on stdout."""

import asyncio
import contextlib
import ctypes
import json
import os
import signal
import sys
import threading
from collections.abc import Callable, Mapping
from pathlib import Path

import psutil

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
_PR_SET_PDEATHSIG = 1


class ControlledProcess:
    """A restartable Python module in its own process group, which stands for one machine."""

    def __init__(self, module: str, arguments: list[str], log_path: Path) -> None:
        self.log_path = log_path
        self.source_tree = REPOSITORY_DIRECTORY
        self.failpoint_reached = asyncio.Event()
        self._command = [sys.executable, "-m", module, *arguments]
        self._process: asyncio.subprocess.Process | None = None

    @property
    def pid(self) -> int:
        return self._process.pid

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    @property
    def has_failed(self) -> bool:
        """Whether the process exited by itself."""
        return self._process is not None and self._process.returncode not in (None, -signal.SIGKILL)

    async def start(self) -> None:
        self._process = await asyncio.create_subprocess_exec(
            *self._command,
            cwd=self.source_tree,
            env={**os.environ, "PYTHONPATH": str(self.source_tree)},
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            start_new_session=True,
        )
        self._readers = asyncio.gather(self._read_hits(), self._copy_log())

    async def kill(self) -> None:
        """Kill the process and its children, and wait until they are gone."""
        if self._process is not None:
            self.send_signal(signal.SIGKILL)
            await self._process.wait()
            await self._readers
            self._process.stdin.close()

    async def stop(self, number: signal.Signals) -> None:
        """Send `number` to the process alone, as a supervisor does, and wait for its exit."""
        self._process.send_signal(number)
        await self._process.wait()
        await self.kill()
        self._process = None

    def send_signal(self, number: signal.Signals) -> None:
        if self.is_running:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def send_command(self, name: str, **arguments: object) -> None:
        if self.is_running:
            self._process.stdin.write(json.dumps([name, arguments]).encode() + b"\n")

    def list_processes(self) -> list[psutil.Process]:
        """Return the process and its children."""
        if self.is_running:
            with contextlib.suppress(psutil.Error, OSError):
                # `psutil.Process.children` reads the parent of every process of the machine.
                children = Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split()
                return [psutil.Process(int(pid)) for pid in (self.pid, *children)]
        return []

    async def _read_hits(self) -> None:
        async for _ in self._process.stdout:
            self.failpoint_reached.set()

    async def _copy_log(self) -> None:
        # Through a pipe, so that a simulated full disk does not affect the log.
        with self.log_path.open("ab", buffering=0) as log:
            while chunk := await self._process.stderr.read(1 << 16):
                log.write(chunk)


def serve_commands(handlers: Mapping[str, Callable[..., None]]) -> None:
    """In the child: apply commands in a thread, and exit when the parent does, even if paused."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))

    def read_commands() -> None:
        # Unbuffered, because a daemon thread must not hold the lock of `sys.stdin` at exit.
        for line in os.fdopen(0, "rb", buffering=0):
            name, arguments = json.loads(line)
            handlers[name](**arguments)

    threading.Thread(target=read_commands, daemon=True).start()
