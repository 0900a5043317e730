"""Keeps the last healthy profile of the bank's feature columns, and the faults against it."""

import io
import logging
import time
from collections.abc import Mapping, Sequence
from dataclasses import fields
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from fedspectra.detection.accounts import COLUMN_STATISTIC
from fedspectra.detection.incident_reports import create_reports
from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.notification import IncidentReport
from fedspectra.protocol.update import ModelVersion
from fedspectra.signature.feature_columns import (
    ProfileComparison,
    TableProfile,
    create_profile,
    select_static_columns,
)
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)

_FORMAT_VERSION = 1
_ARRAY_NAMES = [each.name for each in fields(TableProfile)[2:]]
_UNKNOWN_FAULTS = {
    "": "This client has no profile of the feature columns from before the incident. It ends when "
    "a table corrects a column, or else needs `accept-baseline`"
}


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


class _State(NamedTuple):
    baseline: TableProfile | None = None
    """The last healthy table, or the last table while the faults are `_UNKNOWN_FAULTS`."""
    record: _Record = _Record()
    previous: TableProfile | None = None
    """The last table, if it is not `baseline`."""


class FeatureMonitor:
    """Compares each accounts table with the last healthy one. Opening it reads nothing."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "feature-profile.npz"
        self._state: _State | None = None
        self._checked_table: object = None
        self._snapshot_count = 0

    def load_faults(self) -> ColumnFaults:
        """Return the faults of the snapshot that was recorded last."""
        return self._load_state().record.faults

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
        state = self._state = self._state or self._load_state()
        incidents = model_version.entry.incidents if model_version.entry else ()
        known, stabilities = state.record.faults, dict(state.record.stabilities)
        self._snapshot_count += 1
        # After a start, the stored snapshot and then the first ingest follow any number of tables.
        may_follow_gap = self._snapshot_count <= 2
        has_incident = any(each.is_open and COLUMN_STATISTIC in each.evidence for each in incidents)
        is_accepted = bool(known.messages and not known.list_messages(incidents))
        is_accepted |= known.messages == _UNKNOWN_FAULTS and not has_incident
        if (table := snapshot.storage.layout.accounts) == self._checked_table and not is_accepted:
            return known
        profile, messages = create_profile(snapshot), {}
        if state.baseline is None:
            messages = _UNKNOWN_FAULTS if has_incident else {}
        elif known.messages == _UNKNOWN_FAULTS:
            # A correction is the reverse of a fault. That of a wrong join looks like another one.
            is_corrected = _find_faults(profile, state.baseline, dict.fromkeys(profile.names, 0.0))
            messages = {} if is_accepted or is_corrected else _UNKNOWN_FAULTS
        elif (comparison := ProfileComparison(state.baseline, profile)).is_comparable:
            is_distant = may_follow_gap and not known.messages
            expected = select_static_columns(stabilities) if is_distant else stabilities
            messages = {} if is_accepted else comparison.find_faults(expected)
            if state.previous:
                # The baseline is older than one table, so only a sudden change is a new fault.
                names = known.messages | _find_faults(state.previous, profile, stabilities)
                messages = {name: text for name, text in messages.items() if name in names}
            is_consecutive = not may_follow_gap and (is_accepted or not known.messages)
            if comparison.has_changed and not messages and is_consecutive:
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
        record = _Record(faults, stabilities)
        if messages and messages != _UNKNOWN_FAULTS:
            self._save_state(_State(state.baseline, record, profile))
        else:
            self._save_state(_State(profile, record))
        self._checked_table = table
        return faults

    def _load_state(self) -> _State:
        if not self._path.exists():
            return _State()
        try:
            arrays = dict(np.load(io.BytesIO(self._path.read_bytes())))
            version, names, account_count, record = msgspec.json.decode(
                arrays.pop("header").tobytes(), type=tuple[int, tuple[str, ...], int, _Record]
            )
            if version != _FORMAT_VERSION:
                raise ValueError(f"it has format version {version}")
            baseline = TableProfile(names, account_count, *(arrays[each] for each in _ARRAY_NAMES))
            if "previous_names" not in arrays:
                return _State(baseline, record)
            previous = TableProfile(
                tuple(arrays["previous_names"].tolist()),
                int(arrays["previous_account_count"]),
                *(arrays[f"previous_{each}"] for each in _ARRAY_NAMES),
            )
            return _State(baseline, record, previous)
        except Exception as error:  # Damaged ZIP and NPY headers raise many types.
            logger.warning("%s is unreadable (%s); the next table replaces it", self._path, error)
            return _State()

    def _save_state(self, state: _State) -> None:
        baseline, record, previous = state
        assert baseline is not None
        header = msgspec.json.encode(
            (_FORMAT_VERSION, baseline.names, baseline.account_count, record)
        )
        arrays = {name: getattr(baseline, name) for name in _ARRAY_NAMES}
        if previous:
            arrays |= {f"previous_{name}": value for name, value in vars(previous).items()}
        np.savez(content := io.BytesIO(), header=np.frombuffer(header, np.uint8), **arrays)
        write_atomically(self._path, content.getvalue())
        self._state = state


def _find_faults(
    baseline: TableProfile, current: TableProfile, stabilities: Mapping[str, float]
) -> dict[str, str]:
    comparison = ProfileComparison(baseline, current)
    return comparison.find_faults(stabilities) if comparison.is_comparable else {}
