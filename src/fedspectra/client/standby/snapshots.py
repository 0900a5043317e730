"""Names a bank's snapshots so that its two clients, which number them separately, agree.

A standby reports its numbers above `STANDBY_OFFSET`, so each client knows which numbers of an entry
are its own. Both identify a snapshot by its transfers, so no window or append counts twice.
"""

import hmac
from pathlib import Path

from msgspec.structs import replace

from fedspectra.graph.version import Graph
from fedspectra.pki.keys import derive_secret
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.signature import ScoreReport

STANDBY_OFFSET = 1_000_000_000
UNKNOWN_SNAPSHOT = 0
"""The imported number of a snapshot that only the other client has."""
_MAX_ID_COUNT = 64


class SnapshotNames:
    """Translates between the names of one client's snapshots and those in the manifests."""

    def __init__(self, kit_directory: Path, *, is_standby: bool) -> None:
        self._secret = derive_secret(kit_directory, "snapshots")
        self._offset = STANDBY_OFFSET * is_standby
        self.is_shared = is_standby
        """Whether the bank may have two clients. Otherwise a report keeps its names."""
        self._last_shared_id: str | None = None
        self._shared_ids: dict[str, str] = {}
        """By the id of each recently reported snapshot."""
        self.informed_snapshot = 0
        """The number of this client's snapshot when it last learned a decision."""

    def export_report(
        self, report: ScoreReport, graph: Graph, entry: Contributor | None = None
    ) -> ScoreReport:
        """Return `report`, which describes `graph`, with the names that both clients use.

        A snapshot that the bank's latest `entry` has under its own id keeps that id, because it
        would count again under another.
        """
        if not self.is_shared:
            return report
        ids = self._shared_ids = dict([*self._shared_ids.items()][-_MAX_ID_COUNT:])
        if report.snapshot_id not in ids:
            # An export that repeats the previous one is a new window, and a fault.
            shared_id = self._compute_shared_id(graph)
            is_repeated, self._last_shared_id = shared_id == self._last_shared_id, shared_id
            is_published = entry is not None and entry.snapshot_id == report.snapshot_id
            keeps_id = is_repeated or is_published
            ids[report.snapshot_id] = report.snapshot_id if keeps_id else shared_id
        evidence = {
            source: replace(
                each,
                previous_token=each.previous_token
                and ids.get(each.previous_token, each.previous_token),
                intervals=tuple(
                    replace(
                        interval,
                        token=ids.get(interval.token, interval.token),
                        snapshot=interval.snapshot + self._offset,
                    )
                    for interval in each.intervals
                ),
            )
            for source, each in report.evidence.items()
        }
        snapshot, snapshot_id = report.snapshot + self._offset, ids[report.snapshot_id]
        return replace(report, snapshot=snapshot, snapshot_id=snapshot_id, evidence=evidence)

    def is_own_number(self, snapshot: int) -> bool:
        """Return whether this client has reported the number `snapshot`."""
        return (snapshot >= STANDBY_OFFSET) == (self._offset > 0)

    def has_own_names(self, entry: Contributor) -> bool:
        """Return whether `import_entry` would leave `entry` as it is."""
        numbers = entry.snapshot, *(each.first_snapshot for each in entry.incidents)
        return self._offset == 0 and max(numbers) < STANDBY_OFFSET

    def import_entry(
        self, entry: Contributor, graph: Graph | None, previous: Contributor | None = None
    ) -> Contributor:
        """Return `entry` with this client's names, given its `graph` and the `previous` result.

        A snapshot of the other client gets the number 0 unless `graph` has its transfers.
        """
        latest, graph_version = UNKNOWN_SNAPSHOT, entry.graph_version
        if self.is_own_number(entry.snapshot):
            latest = entry.snapshot - self._offset
        elif graph and self._compute_shared_id(graph) == entry.snapshot_id:
            latest, graph_version = graph.snapshot, graph.version

        # Counting back fails after a downtime, whose backlog is one snapshot. An incident that
        # opened meanwhile then begins after the snapshots that this client already had.
        known = {each.opened_version: each for each in previous.incidents} if previous else {}
        lower_bounds = {}
        for each in entry.incidents:
            if each.opened_version in known:
                lower_bounds[each.first_snapshot] = known[each.opened_version].first_snapshot
            elif each.opened_version <= entry.base_version:
                lower_bounds[each.first_snapshot] = self.informed_snapshot + 1
        self.informed_snapshot = graph.snapshot if graph else 0

        def import_number(snapshot: int) -> int:
            if self.is_own_number(snapshot):
                return snapshot - self._offset
            is_comparable = not self.is_own_number(entry.snapshot)
            number = latest - is_comparable * max(entry.snapshot - snapshot, 0)
            bound = lower_bounds.get(snapshot, 1)
            return max(number, min(bound, latest) if latest else bound)

        diagnosis = entry.diagnosis
        return replace(
            entry,
            snapshot=latest,
            graph_version=graph_version,
            diagnosis=diagnosis
            and replace(diagnosis, first_snapshot=import_number(diagnosis.first_snapshot)),
            incidents=tuple(
                replace(each, first_snapshot=import_number(each.first_snapshot))
                for each in entry.incidents
            ),
        )

    def _compute_shared_id(self, graph: Graph) -> str:
        content = repr(graph.storage.layout.sum_rows()).encode()
        return hmac.new(self._secret, content, "sha256").hexdigest()[:32]
