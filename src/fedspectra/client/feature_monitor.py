"""Keeps the last healthy profile of the bank's feature columns, and the faults against it."""

import io
import logging
import time
from collections.abc import Sequence
from dataclasses import fields
from pathlib import Path

import msgspec
import numpy as np

from fedspectra.detection.accounts import COLUMN_STATISTIC
from fedspectra.detection.incident_reports import create_reports
from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.notification import IncidentReport
from fedspectra.protocol.update import ModelVersion
from fedspectra.signature.feature_columns import ProfileComparison, TableProfile, create_profile
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)

_FORMAT_VERSION = 1


class ColumnFaults(msgspec.Struct, frozen=True):
    """The faulty columns of one snapshot."""

    messages: dict[str, str] = {}
    """By column."""
    first_version: int = 0
    """The bank's latest model version when the faults began."""

    def list_messages(self, incidents: Sequence[Incident]) -> list[str]:
        """Return the messages, or none if an operator has accepted them in one of `incidents`."""
        is_accepted = any(
            each.is_accepted
            and COLUMN_STATISTIC in each.evidence
            and (each.closed_version or 0) > self.first_version
            for each in incidents
        )
        return [] if is_accepted else [*dict.fromkeys(self.messages.values())]


class _Record(msgspec.Struct, frozen=True):
    faults: ColumnFaults = ColumnFaults()
    stabilities: dict[str, float] = {}
    """By column: its lowest rank correlation between two consecutive healthy tables."""


class FeatureMonitor:
    """Compares each accounts table with the last healthy one. Opening it reads nothing."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "feature-profile.npz"
        self._state: tuple[TableProfile | None, _Record] | None = None
        self._checked_table: object = None

    def load_faults(self) -> ColumnFaults:
        """Return the faults of the snapshot that was recorded last."""
        return self._load_state()[1].faults

    def create_reports(self, entry: Contributor) -> list[IncidentReport]:
        """Return the reports of the bank's incidents. An open one names its faulty columns."""
        reports = create_reports(entry, time.time())
        if entry.diagnosis and COLUMN_STATISTIC in entry.diagnosis.evidence and reports:
            messages = self.load_faults().list_messages(entry.incidents)
            summary = ". ".join([reports[-1].summary, *messages])
            reports[-1] = msgspec.structs.replace(reports[-1], summary=summary)
        return reports

    def record_snapshot(self, snapshot: Graph, model_version: ModelVersion) -> ColumnFaults:
        """Return the faults of `snapshot`. Without any, it becomes the baseline."""
        baseline, record = self._state = self._state or self._load_state()
        incidents = model_version.entry.incidents if model_version.entry else ()
        known = record.faults
        is_accepted = bool(known.messages and not known.list_messages(incidents))
        if (table := snapshot.storage.layout.accounts) == self._checked_table and not is_accepted:
            return known
        profile, messages, stabilities = create_profile(snapshot), {}, dict(record.stabilities)
        if baseline and (comparison := ProfileComparison(baseline, profile)).is_comparable:
            messages = {} if is_accepted else comparison.find_faults(stabilities)
            # The baseline is older than one table then, so the other columns may have drifted.
            messages = {
                name: messages[name] for name in known.messages or messages if name in messages
            }
            if comparison.has_changed and not messages and (is_accepted or not known.messages):
                for name, correlation in comparison.get_correlations().items():
                    stabilities[name] = min(correlation, stabilities.get(name, 1.0))
        faults = ColumnFaults(
            messages, known.first_version if known.messages else model_version.version
        )
        if messages.keys() != known.messages.keys() and not is_accepted:
            logger.warning(
                "%s.",
                ". ".join(faults.list_messages(())) or "The feature columns are healthy again",
            )
        self._save_state(
            baseline if messages and baseline else profile, _Record(faults, stabilities)
        )
        self._checked_table = table
        return faults

    def _load_state(self) -> tuple[TableProfile | None, _Record]:
        if not self._path.exists():
            return None, _Record()
        content = io.BytesIO(self._path.read_bytes())
        try:
            arrays = dict(np.load(content))
            version, names, account_count, record = msgspec.json.decode(
                arrays.pop("header").tobytes(), type=tuple[int, tuple[str, ...], int, _Record]
            )
            if version != _FORMAT_VERSION:
                raise ValueError(f"it has format version {version}")
            return TableProfile(names, account_count, **arrays), record
        except Exception as error:  # Damaged ZIP and NPY headers raise many types.
            logger.warning("%s is unreadable (%s); the next table replaces it", self._path, error)
            return None, _Record()

    def _save_state(self, profile: TableProfile, record: _Record) -> None:
        header = msgspec.json.encode(
            (_FORMAT_VERSION, profile.names, profile.account_count, record)
        )
        arrays = {each.name: getattr(profile, each.name) for each in fields(profile)[2:]}
        np.savez(content := io.BytesIO(), header=np.frombuffer(header, np.uint8), **arrays)
        write_atomically(self._path, content.getvalue())
        self._state = profile, record
