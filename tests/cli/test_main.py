import re

from typer.testing import CliRunner

from fedspectra.cli.main import app


def test_version_names_the_release_and_the_protocol():
    result = CliRunner().invoke(app, ["--version"])
    assert re.fullmatch(r"fedspectra \d+\.\d+\.\d+, protocol version 4\n", result.output)
