"""Runs the commands of docs/operator-guide.md."""

import json
import re
import time

from tests.support.cli.operator_guide import (
    find_free_port_pair,
)
from tests.support.guides import read_code_blocks, run_shell_script


def test_commands_take_a_consortium_from_init_to_restore(tmp_path):
    script = read_code_blocks("operator-guide.md", "sh")
    for address in set(re.findall(r"localhost:\d+", script)):
        script = script.replace(address, f"localhost:{find_free_port_pair()}")
    started_at = time.time()
    output = run_shell_script(script, tmp_path)
    actions = re.findall(r"Z  operator  (\S+)", output)
    assert actions == [*["enroll"] * 2, "accept-baseline", "rollback", *["renew"] * 5, "revoke"]
    status = json.loads(output.splitlines()[-1])
    assert status["head"]["origin"] == "restore"
    assert 1000 * started_at < status["head"]["version"] < 1000 * time.time()
    assert [(bank["client_id"], bank["revoked"]) for bank in status["clients"]] == [
        ("alpine", True),
        ("baltic", False),
    ]
    assert "Traceback" not in "".join(log.read_text() for log in tmp_path.glob("*.log"))
