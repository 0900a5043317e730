"""The commands in deploy/ must parse, although no test can run them there."""

import re
import shlex
from pathlib import Path

import pytest
import typer

from fedspectra.cli.main import app

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


@pytest.mark.parametrize(
    ("file_name", "pattern"),
    [
        ("systemd/fedspectra-client.service", r"ExecStart=\S+/fedspectra (.*)"),
        ("systemd/fedspectra-coordinator.service", r"ExecStart=\S+/fedspectra (.*)"),
        ("compose.yaml", r"command: \[(.*)\]"),
        ("compose.yaml", r"--rm operator (.*)"),
    ],
)
def test_deployed_command_matches_the_command_line(file_name, pattern):
    text = re.sub(r"\\\n#?", "", (DEPLOY_DIRECTORY / file_name).read_text())
    lines = re.findall(pattern, text.replace("/etc/fedspectra/client.toml", __file__))
    assert lines
    for line in lines:
        name, *arguments = shlex.split(line.replace(",", ""))
        typer.main.get_command(app).commands[name].make_context(name, arguments)
