"""Runs the commands of docs/operator-guide.md."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
from pathlib import Path

from fedspectra.coordinator.consortium import LOCAL_PORTS
from fedspectra.coordinator.etcd.binary import find_etcd_binary

GUIDE = Path(__file__).parents[2] / "docs" / "operator-guide.md"


def find_free_port_pair():
    while True:
        port = random.SystemRandom().choice(LOCAL_PORTS[:-1:2])
        with contextlib.suppress(OSError), socket.socket() as first, socket.socket() as second:
            first.bind(("127.0.0.1", port))
            second.bind(("127.0.0.1", port + 1))
            return port


def test_commands_take_a_consortium_from_init_to_restore(tmp_path):
    script = "".join(re.findall(r"```sh\n(.*?)```", GUIDE.read_text(), re.DOTALL))
    for address in set(re.findall(r"localhost:\d+", script)):
        script = script.replace(address, f"localhost:{find_free_port_pair()}")
    directories = [Path(sys.executable).parent, find_etcd_binary(allow_install=True).parent]
    path = os.pathsep.join([*map(str, directories), os.environ["PATH"]])
    with (tmp_path / "output").open("w") as output_file:
        shell = subprocess.Popen(
            ["bash", "-eu", "-c", script],
            cwd=tmp_path,
            env={**os.environ, "PATH": path},
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        shell.wait()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    output = (tmp_path / "output").read_text()
    assert shell.returncode == 0, output
    actions = re.findall(r"Z  operator  (\S+)", output)
    assert actions == ["enroll", "accept-baseline", "rollback", *["renew"] * 5, "revoke"]
    status = json.loads(output.splitlines()[-1])
    assert (status["head"]["version"], status["head"]["origin"]) == (1001, "restore")
    assert [(bank["client_id"], bank["revoked"]) for bank in status["clients"]] == [
        ("alpine", True)
    ]
    assert "Traceback" not in "".join(log.read_text() for log in tmp_path.glob("*.log"))
