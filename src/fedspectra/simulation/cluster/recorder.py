"""Copies each committed version from the cluster to the output directory."""

import asyncio
from collections.abc import Mapping
from pathlib import Path

import msgspec
import polars as pl

from fedspectra.operator import OperatorClient
from fedspectra.operator.run_layout import RunLayout
from fedspectra.pki.layout import VERIFICATION_KEY
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.wire import VersionHeader, decode_message
from fedspectra.simulation.dataset import SnapshotFiles
from fedspectra.system.files import write_atomically

_DECISION_SCHEMA = {
    "version": pl.Int64,
    "bank_id": pl.String,
    "snapshot": pl.String,
    "suspicion": pl.Float64,
    "flagged": pl.Boolean,
    "diagnosis": pl.String,
    "trust": pl.Float64,
    "weight": pl.Float64,
}


class RunRecorder:
    """Writes the versions as they commit, and collects their decisions."""

    def __init__(self, layout: RunLayout, banks: Mapping[str, list[SnapshotFiles]]) -> None:
        self._layout = layout
        self._banks = banks
        self._decisions: list[tuple[object, ...]] = []

    async def record_version(
        self, operator: OperatorClient, version: int
    ) -> tuple[VersionHeader, Manifest]:
        """Wait for `version`, write its files, and return its header and manifest."""
        await operator.wait_for_version(version)
        signed_header = await operator.get_signed_header(version)
        header = decode_message(signed_header.header, VersionHeader)
        state_digest = header.detector_state_digest
        content = await operator.get_manifest(version)
        # A manifest follows the files that it names, for readers of a running simulation.
        files = {
            self._layout.get_model_path(version): await operator.get_model(version),
            self._layout.get_state_path(state_digest): await operator.get_blob(state_digest),
            self._layout.get_manifest_path(version): content,
            self._layout.head_path: msgspec.json.encode(signed_header),
        }
        if version == 0:
            key = (operator.kit_directory / VERIFICATION_KEY).read_bytes()
            files = {self._layout.verification_key_path: key, **files}
        await asyncio.to_thread(_write_files, files)
        manifest = decode_message(content, Manifest)
        for entry in manifest.contributors:
            snapshots = self._banks[entry.client_id]
            self._decisions.append(
                (
                    version,
                    entry.client_id,
                    snapshots[entry.snapshot - 1].name,
                    entry.suspicion,
                    entry.flagged,
                    entry.diagnosis.kind if entry.diagnosis else None,
                    entry.trust,
                    entry.weight,
                )
            )
        return header, manifest

    async def record_audit_log(self, operator: OperatorClient) -> None:
        """Write the operator's changes so far, which include the acknowledgements."""
        content = msgspec.json.encode(await operator.get_audit_log())
        await asyncio.to_thread(write_atomically, self._layout.audit_log_path, content)

    def write_decisions(self) -> None:
        """Write a row per contributor of each recorded version."""
        decisions = pl.DataFrame(self._decisions, schema=_DECISION_SCHEMA, orient="row")
        decisions.write_parquet(self._layout.decisions_path)


def _write_files(files: Mapping[Path, bytes]) -> None:
    for path, content in files.items():
        path.parent.mkdir(exist_ok=True)
        write_atomically(path, content)
