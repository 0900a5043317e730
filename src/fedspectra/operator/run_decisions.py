"""Checks a simulation's decisions table against its manifests."""

from pathlib import Path

from fedspectra.operator.run_layout import read_run_table
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import VerificationError
from fedspectra.protocol.manifest import Manifest

_COLUMNS = ("bank_id", "suspicion", "flagged", "diagnosis", "trust", "weight", "snapshot")


class DecisionsVerifier:
    """Accepts exactly one row per contributor of the versions 1 to `last_version`."""

    def __init__(self, path: Path, last_version: int) -> None:
        table, expected_columns = read_run_table(path), ["version", *_COLUMNS]
        if sorted(table.columns) != sorted(expected_columns):
            raise VerificationError(
                f"{path} has the columns {table.columns}, expected {expected_columns}"
            )
        groups = table.sort("bank_id").group_by("version")
        self._rows = {version: rows.select(_COLUMNS).rows() for (version,), rows in groups}
        for version in self._rows:
            if not isinstance(version, int) or not 1 <= version <= last_version:
                raise VerificationError(f"version {version}: it is in {path} but has no manifest")
        self._path = path
        self._snapshots: dict[ClientId, dict[int, str]] = {}

    def verify_version(self, manifest: Manifest) -> None:
        """Raise `VerificationError` unless the rows of the version are those of `manifest`."""
        rows = self._rows.get(manifest.version, [])
        entries = sorted(manifest.contributors, key=lambda each: each.client_id)
        expected_rows = [
            (
                each.client_id,
                each.suspicion,
                each.flagged,
                each.diagnosis.kind if each.diagnosis else None,
                each.trust,
                each.weight,
            )
            for each in entries
        ]
        if [row[:-1] for row in rows] != expected_rows:
            raise VerificationError(
                f"version {manifest.version}: {self._path} differs from the manifest"
            )
        for entry, (*_, name) in zip(entries, rows, strict=True):
            if not self._add_snapshot(entry.client_id, entry.snapshot, name):
                raise VerificationError(
                    f"version {manifest.version}: {self._path} differs from the manifest, in "
                    f"which {entry.client_id} has snapshot {entry.snapshot}, not {name!r}"
                )

    def _add_snapshot(self, client_id: ClientId, number: int, name: object) -> bool:
        """Return whether `name` can be the directory of the bank's snapshot `number`.

        The manifest has only the number, which is the name's position in sorted order.
        """
        names = self._snapshots.setdefault(client_id, {})
        if not isinstance(name, str):
            return False
        if number in names:
            return names[number] == name
        is_ordered = all(
            other_name != name and (other_number < number) == (other_name < name)
            for other_number, other_name in names.items()
        )
        names[number] = name
        return is_ordered
