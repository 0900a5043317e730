"""A run directory that `simulate` wrote at commit 09fe4e6: three banks, two of them flagged."""

import json
import tarfile
from pathlib import Path

import msgspec
import pytest
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.operator.run_verification import verify_run
from fedspectra.protocol.errors import VerificationError
from fedspectra.protocol.manifest import Contribution
from fedspectra.weighting import weigh_round
from fedspectra.weighting.verification import decode_manifest


@pytest.fixture
def run_directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("run-09fe4e6.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


def test_verify_names_the_versions_and_the_commit_of_rules_2(run_directory):
    result = CliRunner().invoke(app, ["verify", str(run_directory)])
    assert result.exit_code == 0, result.exception
    assert "Versions 1 to 5 were weighed by earlier rules" in result.output
    assert "Commit 09fe4e6" in result.output


@pytest.mark.parametrize("is_flagged", [False, True])
@pytest.mark.parametrize(
    "name", ["flagged", "cursors", "trust", "staleness_discount", "clip_factor", "weight"]
)
def test_changed_decision_is_found_without_the_detector_of_rules_2(run_directory, name, is_flagged):
    path = run_directory / "manifests" / "4.json"
    manifest = json.loads(path.read_bytes())
    entry = next(each for each in manifest["contributors"] if each["flagged"] == is_flagged)
    entry[name] = {"flagged": not is_flagged, "cursors": {}}.get(name, 0.723)
    path.write_bytes(msgspec.json.encode(manifest))
    result = CliRunner().invoke(app, ["verify", str(run_directory)])
    assert isinstance(result.exception, VerificationError)
    assert str(result.exception).startswith("version 4: bank-")


def test_first_round_of_the_current_rules_keeps_the_open_incidents(run_directory):
    manifest = decode_manifest(5, (run_directory / "manifests" / "5.json").read_bytes())
    state = (run_directory / "states" / manifest.detector_state_digest).read_bytes()
    contributions = [
        Contribution(**{name: getattr(each, name) for name in Contribution.__struct_fields__})
        for each in manifest.contributors
    ]
    entries = weigh_round(contributions, state, manifest.policy, 5).contributors
    assert [each.flagged for each in entries] == [False, True, True]
    assert [each.incidents for each in entries] == [
        each.incidents for each in manifest.contributors
    ]


@pytest.mark.xfail(
    reason="K37: the detector of rules 2 is not kept", raises=AssertionError, strict=True
)
def test_verify_recomputes_the_suspicions_of_rules_2(run_directory):
    assert not verify_run(run_directory, 0).earlier_versions
