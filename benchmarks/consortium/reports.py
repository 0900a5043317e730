"""What an update carries beside its tensors: a real bank's report."""

import copy
import itertools
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from fedspectra.operator.run_layout import RunLayout
from fedspectra.protocol.evidence import MAX_INTERVAL_COUNT, SLOT_SECONDS, STREAM_SOURCE
from fedspectra.protocol.limits import MAX_METADATA_BYTES
from fedspectra.protocol.signature import ScoreReport

_RECORDED_BANK_COUNT = 4
_RECORDED_ROUND_COUNT = 16
_PERIOD = 10
_SPARE_BYTES = 1200
"""For one interval and the rest of an update's metadata."""


def load_reports(path: Path | None) -> bytes:
    """Return the result of `record_reports`, from or to the file `path` if one is given."""
    if path and path.exists():
        return path.read_bytes()
    content = record_reports(_RECORDED_ROUND_COUNT)
    if path:
        path.write_bytes(content)
    return content


def extend_reports(content: bytes, round_count: int) -> bytes:
    """Return at least `round_count` reports per bank. The added ones repeat at later times."""
    banks = json.loads(content)
    for reports in banks:
        while len(reports) < round_count:
            report = copy.deepcopy(reports[-_PERIOD])
            report["snapshot"] += _PERIOD
            _advance_times(report["feed"], "latest_time", "observed_at", "deadlines")
            for source, evidence in report["evidence"].items():
                previous = next(
                    each["evidence"][source] for each in reports[::-1] if source in each["evidence"]
                )
                evidence["previous_token"] = previous["intervals"][-1]["token"]
                for number, interval in enumerate(evidence["intervals"]):
                    interval["token"] = f"{len(reports):08}-{number}"
                    _advance_times(interval, "start_time", "end_time")
            reports.append(report)
    return json.dumps(banks).encode()


def _advance_times(fields: dict, *names: str) -> None:
    for name in filter(fields.get, names):
        fields[name] = np.add(fields[name], _PERIOD * SLOT_SECONDS).tolist()


def enlarge_reports(content: bytes) -> bytes:
    """Return the reports of `content`, filled with new intervals nearly to the size limit."""
    banks = json.loads(content)
    for reports in banks:
        template = reports[-1]["evidence"][STREAM_SOURCE]["intervals"][-1]
        for number, report in enumerate(reports):
            sources = report["evidence"] = {}
            for index in itertools.count():
                source, position = divmod(index, MAX_INTERVAL_COUNT)
                slot = number * MAX_INTERVAL_COUNT + position
                start = template["start_time"] + slot * SLOT_SECONDS
                times = {"start_time": start, "end_time": start + SLOT_SECONDS}
                evidence = sources.setdefault(
                    f"source-{source}" if source else STREAM_SOURCE,
                    {"previous_token": str(slot - 1), "intervals": []},
                )
                evidence["intervals"].append(template | times | {"token": str(slot)})
                if len(msgspec.json.encode(report)) > MAX_METADATA_BYTES - _SPARE_BYTES:
                    break
    return json.dumps(banks).encode()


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
