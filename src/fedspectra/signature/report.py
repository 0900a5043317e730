"""The report of a snapshot, which continues the report of the snapshot before it."""

from msgspec.structs import replace

from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import APPEND_SOURCE, Evidence
from fedspectra.protocol.signature import ScoreReport
from fedspectra.signature.appended import add_appended_rows
from fedspectra.signature.compute import VolumeOrigin, compute_signature
from fedspectra.signature.stream.changes import has_only_grown

APPENDED_SHARE = 0.02
"""A stream's window is described again once about this share of its rows is new."""


def create_snapshot_report(
    snapshot: Graph,
    previous: Graph | None,
    earlier: ScoreReport | None,
    volume_origin: VolumeOrigin,
    counted_window: int | None,
    has_removed_rows: bool = False,
) -> ScoreReport:
    """Return the report of `snapshot`.

    Args:
        previous: The snapshot that a full window is compared with.
        earlier: The report of the snapshot before, if there is one.
        counted_window: The number of the last snapshot whose window statistics are known to have
            counted in a round. Until the next ones are due, an append leaves them out.
        has_removed_rows: Whether `snapshot` adds no row, and lacks some of the snapshot before.
    """
    old_row_count = snapshot.transfer_count if snapshot.is_compaction else snapshot.new_row_start
    new_row_count = snapshot.transfer_count - old_row_count
    if not old_row_count:
        is_export = previous is None or not has_only_grown(previous, snapshot)
    else:
        is_export = (
            not new_row_count and earlier is not None and "relative_volume" in earlier.scores
        )
    includes_window = (
        is_export
        or counted_window is None
        or (snapshot.snapshot - counted_window) * new_row_count
        >= APPENDED_SHARE * snapshot.transfer_count
    )
    report = ScoreReport(
        graph_version=snapshot.version,
        snapshot=snapshot.snapshot,
        snapshot_id=snapshot.snapshot_id,
        scores=compute_signature(
            snapshot,
            previous,
            volume_origin=volume_origin,
            includes_window=includes_window,
            is_export=is_export,
        ),
    )
    if earlier is None or not old_row_count:
        return report
    if not new_row_count:
        # No change of accounts or labels, compaction or expiry of a stream is a new window.
        is_new_window = is_export and has_removed_rows
        snapshot_id = snapshot.snapshot_id if is_new_window else earlier.snapshot_id
        return replace(report, snapshot_id=snapshot_id, evidence=earlier.evidence)
    if snapshot.time_kind in ("instant", "date"):
        return report
    evidence = add_appended_rows(earlier.evidence.get(APPEND_SOURCE, Evidence()), snapshot)
    return replace(report, evidence={APPEND_SOURCE: evidence})
