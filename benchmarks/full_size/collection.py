"""Collects the consortium's own record from the running replicas."""

import asyncio
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import msgspec

from benchmarks.full_size.events import export_files, write_event
from benchmarks.full_size.machine import FEDSPECTRA
from benchmarks.full_size.plan import PLAN_FILE
from fedspectra.operator import OperatorClient
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.kit import read_kit

_TIMEOUT = 120.0
_OMITTED_FIELDS = ("scores", "repaired_scores", "validation", "direction", "update_norm")
"""These are most of a contributor's bytes, and the report does not read them."""


def collect_record(kits: Path, output_directory: Path) -> None:
    """Write the plan, each replica's versions, the incidents and the result of `verify`."""
    with tempfile.TemporaryDirectory() as temporary:
        kit = shutil.copytree(kits / "operator", Path(temporary, "operator"))
        (path := Path(temporary, "logs", "consortium.record")).parent.mkdir()
        write_event(path, "plan", plan=json.loads((kits / PLAN_FILE).read_bytes()))
        asyncio.run(_read_versions(kit, path))
        command = [*FEDSPECTRA, "verify", read_kit(kit).replicas[0].url, "--kit", kit]
        result = subprocess.run(command, capture_output=True, text=True)
        write_event(path, "verify", status=result.returncode, output=result.stdout + result.stderr)
        export_files(path.parent, output_directory)


async def _read_versions(kit: Path, path: Path) -> None:
    async with OperatorClient(kit, _TIMEOUT) as operator:
        head = json.loads((await operator.get_signed_header()).header)
        for incident in await operator.get_incidents():
            write_event(path, "incident", **msgspec.to_builtins(incident))
    for index, replica in enumerate(operator.kit.replicas):
        write_event(path, "replica", name=replica.name, address=f"{replica.host}:{replica.port}")
        async with OperatorClient(kit, _TIMEOUT, replica.url) as operator:
            for version in range(head["version"] + 1):
                header = (await operator.get_signed_header(version)).header.encode()
                manifest = await operator.get_manifest(version)
                write_event(
                    path,
                    "copy",
                    replica=replica.name,
                    version=version,
                    header=compute_digest(header),
                    manifest=compute_digest(manifest),
                    model=compute_digest(await operator.get_model(version)),
                )
                if index == 0:
                    write_event(path, "version", **_summarize_version(header, manifest))


def _summarize_version(header: bytes, manifest: bytes) -> dict[str, object]:
    content = json.loads(manifest)
    for contributor in content["contributors"]:
        for name in _OMITTED_FIELDS:
            contributor.pop(name, None)
        if not contributor["flagged"]:
            for evidence in contributor.get("evidence", {}).values():
                for interval in evidence.get("intervals", ()):
                    interval.pop("scores", None)
    return {"digest": compute_digest(header), "header": json.loads(header), "manifest": content}
