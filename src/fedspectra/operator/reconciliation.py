"""Recomputes the published reconciliation scores from the control totals that are retained."""

import math
import tempfile
from pathlib import Path

from fedspectra.detection.reconciliation import records
from fedspectra.detection.reconciliation.reconciler import Reconciler
from fedspectra.detection.reconciliation.statistics import (
    DRIFT,
    RECONCILIATION_SOURCES,
    SUSPECT_DEVIATION,
)
from fedspectra.operator.client import OperatorClient
from fedspectra.protocol.errors import VerificationError
from fedspectra.protocol.evidence import Score
from fedspectra.protocol.manifest import WEIGHTING_RULES, Contribution, Manifest
from fedspectra.protocol.wire import RejectedError, decode_reply

_REQUEST_TIMEOUT = 120.0


async def verify_reconciliation(url: str, kit_directory: Path, first_version: int = 0) -> list[int]:
    """Check the versions from the oldest checkpoint that `url` retains, and return their numbers.

    Checkpoints before the last one at or below `first_version` are not read. Versions under
    earlier weighting rules only advance the state.
    """
    async with OperatorClient(kit_directory, _REQUEST_TIMEOUT, url.rstrip("/")) as operator:
        return await _replay_records(operator, first_version)


async def _replay_records(operator: OperatorClient, first_version: int) -> list[int]:
    reconciler, versions = None, []
    # The list is linked backwards, and a day of 1,000 banks' totals has several gigabytes.
    with tempfile.TemporaryDirectory() as directory:
        for path in reversed(await _download_records(operator, Path(directory), first_version)):
            record, version = records.decode_record(path.read_bytes()), int(path.name)
            if record.checkpoint:
                reconciler = Reconciler(records.decode_state(record.checkpoint))
            if reconciler:
                manifest = decode_reply(await operator.get_manifest(version), Manifest)
                if manifest.weighting_rules == WEIGHTING_RULES:
                    check_scores(reconciler, record, manifest)
                    versions.append(version)
                reconciler.finish_or_reset_round(record.round_input)
    return versions


def check_scores(reconciler: Reconciler, record: records.TotalsRecord, manifest: Manifest) -> None:
    """Raise `VerificationError` unless the totals in `record` give the scores in `manifest`."""
    recomputed = reconciler.add_scores(manifest.contributors, record.round_input.totals)
    for contributor, expected_contribution in zip(manifest.contributors, recomputed, strict=True):
        published, expected = _list_scores(contributor), _list_scores(expected_contribution)
        for key in sorted(published.keys() | expected.keys()):
            if not _are_close(published.get(key), expected.get(key)):
                raise VerificationError(
                    f"version {manifest.version}: {key} of {contributor.client_id} is "
                    f"{published.get(key)}, but the control totals give {expected.get(key)}"
                )


async def _download_records(
    operator: OperatorClient, directory: Path, first_version: int
) -> list[Path]:
    """Write the retained records to `directory`, and return their paths, newest first."""
    paths, names = [], await operator.list_totals_records()
    name = names[-1] if names else None
    while name:
        try:
            content = await operator.get_totals_file(name)
        except RejectedError as error:
            if error.code != "not_found":
                raise
            break
        version, record = records.get_file_version(name), records.decode_record(content)
        paths.append(directory / str(version))
        paths[-1].write_bytes(content)
        name = None if record.checkpoint and version <= first_version else record.previous_name
    return paths


def _list_scores(contribution: Contribution) -> dict[str, Score]:
    return {
        f"{name} in interval {interval.token}": score
        for source, evidence in contribution.evidence.items()
        if source in RECONCILIATION_SOURCES
        for interval in evidence.intervals
        for name, score in interval.scores.items()
    }


def _are_close(published: Score | None, expected: Score | None) -> bool:
    """Allow one step of each rounding, because another CPU can differ in the last bit."""
    if published is None or expected is None:
        return False
    if SUSPECT_DEVIATION in (deviations := (published.deviation, expected.deviation)):
        return max(deviations) < DRIFT + 0.11  # Below `DRIFT`, it is the only step above 0.
    return (
        abs(published.deviation - expected.deviation) < 0.11
        and math.isclose(published.standard_error, expected.standard_error, rel_tol=0.51)
        and (
            math.isclose(published.rate, expected.rate, rel_tol=0.2, abs_tol=0.001)
            or published.deviation != expected.deviation
        )
    )
