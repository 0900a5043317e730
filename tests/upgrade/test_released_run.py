"""A run directory that `simulate` wrote at commit 6a1ceb8: five banks, one of them flagged."""

import json
import tarfile
from pathlib import Path

import msgspec
import pytest
from typer.testing import CliRunner

from fedspectra import api
from fedspectra.cli.main import app
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import VerificationError
from fedspectra.protocol.policy import encode_bank_policy


@pytest.fixture
def run_directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("run-6a1ceb8.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


def test_verify_names_the_versions_and_the_commit_of_the_earlier_rules(run_directory):
    result = CliRunner().invoke(app, ["verify", str(run_directory)])
    assert result.exit_code == 0, result.exception
    assert "Versions 1 to 3 were weighed by earlier rules" in result.output
    assert "Commit 6a1ceb8" in result.output


def test_policy_keeps_the_bytes_that_its_header_names(run_directory):
    header = json.loads(json.loads((run_directory / "head.json").read_bytes())["header"])
    policy = api.load_model(run_directory).policy
    assert compute_digest(encode_bank_policy(policy)) == header["policy_digest"]


@pytest.mark.parametrize("is_flagged", [False, True])
@pytest.mark.parametrize(
    "name", ["suspicion", "trust", "staleness_discount", "clip_factor", "weight"]
)
def test_changed_decision_is_found_without_the_earlier_detector(run_directory, name, is_flagged):
    path = run_directory / "manifests" / "2.json"
    manifest = json.loads(path.read_bytes())
    entry = next(each for each in manifest["contributors"] if each["flagged"] == is_flagged)
    entry[name] = 0.123 if is_flagged else 12.3
    path.write_bytes(msgspec.json.encode(manifest))
    result = CliRunner().invoke(app, ["verify", str(run_directory)])
    assert isinstance(result.exception, VerificationError)
    assert str(result.exception).startswith("version 2: bank-")
