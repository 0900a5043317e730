"""Runs replicas and clients of two releases as processes, through the documented commands."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.system.files import write_atomically
from tests.faults.processes import REPOSITORY_DIRECTORY
from tests.support.upgrade.release_trees import RELEASES

CURRENT_TREE = REPOSITORY_DIRECTORY / "src"
TIMEOUT = 600
"""In seconds. It covers the compilation of a release's kernels."""


def poll_until(predicate, timeout=TIMEOUT):
    """Return the first true result of `predicate`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


class Consortium:
    """Three replicas and their operator. `tree` selects the release of new processes."""

    def __init__(self, directory, tree):
        self.directory, self.tree = directory, tree
        self.addresses = {each.name: each for each in allocate_local_addresses(3)}
        self.operator_kit = directory / "kits" / "operator"
        self.processes = {}
        self.replica_options = []
        (directory / "logs").mkdir()

    def run_command(self, *arguments, tree=None, check=True):
        command, environment = self._build_command(arguments, tree)
        result = subprocess.run(
            command, env=environment, cwd=self.directory, capture_output=True, text=True
        )
        with self.get_log_path("commands").open("a") as log:
            log.write(f"$ {' '.join(command[3:])}\n{result.stdout[:4000]}{result.stderr}\n")
        assert not (check and result.returncode), f"{arguments[0]} failed: {result.stderr}"
        return result

    def run_operator_command(self, name, *arguments, **options):
        return self.run_command(name, self.operator_kit, *arguments, **options)

    def query_operator(self, name):
        return json.loads(self.run_operator_command(name, "--json").stdout)

    def start_process(self, name, *arguments, tree=None):
        command, environment = self._build_command(arguments, tree)
        with self.get_log_path(name).open("a") as log:
            self.processes[name] = subprocess.Popen(
                command, env=environment, cwd=self.directory, stdout=log, stderr=log,
                start_new_session=True,
            )  # fmt: skip

    def stop_process(self, name, signal_number=signal.SIGTERM):
        """Send `signal_number` to the process alone, as a supervisor does, and wait for it."""
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait(TIMEOUT)
        del self.processes[name]

    def kill_all_processes(self):
        for process in self.processes.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def get_log_path(self, name):
        return self.directory / "logs" / f"{name}.log"

    def start_replica(self, name, tree=None):
        options = "--data-directory", f"data/{name}", *self.replica_options
        self.start_process(name, "coordinator", f"kits/replicas/{name}", *options, tree=tree)

    def wait_until_ready(self, name):
        assert poll_until(lambda: self.fetch_body("/readyz", name) is not None), f"{name} unready"

    def fetch_body(self, path, name):
        """Return the body of a successful reply from the replica `name`, or else None."""
        context = ssl.create_default_context(cafile=self.operator_kit / "authority.pem")
        context.load_cert_chain(
            self.operator_kit / "certificate.pem", self.operator_kit / "private.key"
        )
        url = self.addresses[name].url + path
        with (
            contextlib.suppress(OSError),
            urllib.request.urlopen(url, None, 20, context=context) as reply,
        ):
            return reply.read()

    def fetch_json(self, path):
        def fetch_first_body():
            names = (name for name in self.addresses if name in self.processes)
            return next(filter(None, (self.fetch_body(path, name) for name in names)), None)

        return json.loads(poll_until(fetch_first_body))

    def set_clock(self, seconds):
        """Set the time at which the clients of 0.4 and later see the next parts arrive."""
        write_atomically(self.directory / "clock", str(seconds).encode())

    def _build_command(self, arguments, tree):
        tree, program = tree or self.tree, ["-m", "fedspectra"]
        # Release 0.4 stores its feed's deadlines, so another clock after the upgrade would be late.
        if arguments[0] == "client" and tree.name in (CURRENT_TREE.name, RELEASES["0.4.0"].commit):
            program = ["-P", Path(__file__).with_name("replay_clock.py")]
        variables = {"PYTHONPATH": str(tree), "REPLAY_CLOCK": "clock", "COLUMNS": "200"}
        return [sys.executable, *map(str, (*program, *arguments))], os.environ | variables
