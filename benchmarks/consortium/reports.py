"""What an update carries beside its tensors: a real bank's report."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from fedspectra.operator.run_layout import RunLayout
from fedspectra.protocol.signature import ScoreReport

_RECORDED_BANK_COUNT = 4


def record_reports(round_count: int) -> bytes:
    """Return a JSON list of [bank][round] `ScoreReport`s, from a simulation of healthy streams."""
    with tempfile.TemporaryDirectory() as name:
        dataset, run = Path(name, "dataset"), RunLayout(Path(name, "run"))
        options = f"--append --banks {_RECORDED_BANK_COUNT} --snapshots {round_count}".split()
        for arguments in (
            ["generate", dataset, *options, "--corrupted-share", "0", "--size-ratio", "2"],
            ["simulate", dataset, "--output", run.directory],
        ):
            command = [sys.executable, "-m", "fedspectra", *arguments]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        reports: dict[str, list[dict]] = {}
        for version in run.list_versions():
            for entry in json.loads(run.get_manifest_path(version).read_bytes())["contributors"]:
                fields = {key: entry[key] for key in ScoreReport.__struct_fields__ if key in entry}
                reports.setdefault(entry["client_id"], []).append(fields)
    return json.dumps([*reports.values()]).encode()
