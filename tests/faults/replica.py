"""One replica's machine: its processes and its disk."""

import asyncio
import contextlib
import json
import random
import resource
import shutil
import signal
import sys
from pathlib import Path
from typing import Literal

import numpy as np
import psutil

from tests.faults.processes import ControlledProcess


class Replica(ControlledProcess):
    def __init__(
        self,
        directory: Path,
        name: str,
        etcd_binary: Path,
        machine_name: str,
        seeded_bug: str | None,
    ) -> None:
        self.name = name
        self.disk_fault_count = 0
        """How often the disk was emptied, rolled back, damaged or restored."""
        self.data_directory = directory / "data" / machine_name
        self._copy_directory = directory / "copies" / machine_name
        self.kit_directory = directory / "kits" / "replicas" / machine_name
        self._etcd_binary = etcd_binary
        paths = [self.kit_directory, self.data_directory, etcd_binary]
        # The released tree's replica process expects its proxy ports as the first option.
        arguments = [*map(str, paths), json.dumps([{}, seeded_bug])]
        super().__init__(
            "tests.faults.replica_process", arguments, directory / f"{machine_name}.log"
        )

    def list_children(self, kind: Literal["etcd", "weighting"]) -> list[psutil.Process]:
        """Return the running child of that kind, if there is one."""
        children = []
        for child in self.list_processes()[1:]:
            with contextlib.suppress(psutil.Error):
                if child.name().startswith("etcd") == (kind == "etcd"):
                    children.append(child)
        return children

    async def destroy(self) -> None:
        """Kill the replica and erase its disk."""
        await self.kill()
        self.disk_fault_count += 1
        await asyncio.to_thread(shutil.rmtree, self.data_directory, ignore_errors=True)

    async def copy_disk(self) -> None:
        """Take a snapshot of the running replica's disk, as a hypervisor does."""
        self._copy_directory.parent.mkdir(exist_ok=True)
        self.send_signal(signal.SIGSTOP)
        while not all(
            process.status() in ("stopped", "zombie") for process in self.list_processes()
        ):
            await asyncio.sleep(0.01)
        command = ["cp", "-a", "--sparse=always", self.data_directory, self._copy_directory]
        # The exit status is 1 if a system call that was in progress renames a file meanwhile.
        await (await asyncio.create_subprocess_exec(*command)).wait()
        self.send_signal(signal.SIGCONT)

    async def roll_back_disk(self) -> None:
        """Kill the replica and restore the snapshot that `copy_disk` took."""
        await self.destroy()
        self._copy_directory.rename(self.data_directory)

    async def start_restore(self, *options: str) -> asyncio.subprocess.Process:
        """Start the operator's `restore` command on this stopped replica."""
        self.disk_fault_count += 1
        return await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "fedspectra", "restore", self.kit_directory, *options),
            f"--data-directory={self.data_directory}",
            f"--etcd-binary={self._etcd_binary}",
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )

    def discard_copy(self) -> None:
        shutil.rmtree(self._copy_directory, ignore_errors=True)

    def flip_bits(self, pattern: str, file_count: int, generator: random.Random) -> None:
        """Flip one bit of a non-zero byte in up to `file_count` files that match `pattern`."""
        self.disk_fault_count += 1
        paths = sorted(path for path in self.data_directory.glob(pattern) if path.is_file())
        for path in generator.sample(paths, min(file_count, len(paths))):
            # etcd preallocates its files with zeros, where a flipped bit would not be read.
            if len(offsets := np.flatnonzero(content := np.fromfile(path, np.uint8))):
                offset = offsets[generator.randrange(len(offsets))]
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(bytes([content[offset] ^ (1 << generator.randrange(8))]))

    def set_disk_full(self, is_full: bool) -> None:
        """Make every write to a file fail, in etcd too. A file size limit needs no privileges."""
        limits = (0 if is_full else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
        # The second pass covers an etcd that was started during the first.
        for _ in range(2):
            for process in self.list_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.rlimit(resource.RLIMIT_FSIZE, limits)
