import json
import subprocess
import sys

from typer.testing import CliRunner

from fedspectra.cli.main import app


def test_evaluate_prints_the_same_outcome_as_text_and_json(example_dataset, example_run):
    arguments = ["evaluate", str(example_dataset), str(example_run)]
    evaluation = json.loads(CliRunner().invoke(app, [*arguments, "--json"]).output)
    lines = CliRunner().invoke(app, arguments).output.splitlines()
    assert evaluation["recall"] == 1
    assert any(evaluation["corrupted_banks"][0] in line and "caught" in line for line in lines)


def test_verify_exits_with_status_1_and_names_a_missing_version(example_run):
    (example_run / "models" / "2.safetensors").unlink()
    command = [sys.executable, "-m", "fedspectra", "verify", example_run]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert result.stderr.startswith("error: version 2:")
