"""The mean of recent model versions, which scores use so that alerts do not change every round."""

import logging
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from fedspectra.client.downloads import Download, VersionClient
from fedspectra.client.lineage import LineageTracker
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.tensors import Tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.protocol.wire import RejectedError

logger = logging.getLogger(__name__)

_MAX_VERSION_COUNT = 8
_FETCH_TIMEOUT = 5.0
_SLOW_LINK_FACTOR = 4
"""The timeout grows by this multiple of the latest download, so a slow link misses no version."""
_MAX_LINK_SECONDS = 300.0


def list_averaged_versions(version: int) -> range:
    """Return the versions that the scores of `version` average, newest first.

    They are at most the latest fifth, since early versions improve quickly. The caller stops after
    a version whose origin is not `training`, so that a rollback takes full effect at once.
    """
    return range(version, version - min(max(version // 5, 1), _MAX_VERSION_COUNT), -1)


def average_parameters(versions: Sequence[Tensors]) -> Tensors:
    """Return the mean of each tensor over one or more `versions`."""
    return {
        name: np.asarray(np.mean([each[name] for each in versions], axis=0)) for name in versions[0]
    }


class VersionAverager:
    """Keeps the recent versions that a bank has received, and downloads those that it missed."""

    def __init__(self, versions: VersionClient, state_directory: Path) -> None:
        self._versions, self._lineages = versions, LineageTracker(versions, state_directory)
        self._downloads: dict[int, Download] = {}

    async def add_average(self, latest: Download, timeout: float | None = None) -> ModelVersion:
        """Return the version of `latest` with the fields that its ancestors give.

        A request that its lineage needs raises `UnavailableError` after `timeout` seconds.
        """
        known, recent = self._downloads | {latest.model_version.version: latest}, {}
        for version in list_averaged_versions(latest.model_version.version):
            try:
                recent[version] = known.get(version) or await self._download_version(version)
            except (RejectedError, UnavailableError) as error:
                logger.warning("Scores average only the versions after %d: %s", version, error)
                break
            if recent[version].known.header.origin != "training":
                break
        average = average_parameters([each.model_version.parameters for each in recent.values()])
        auprcs = tuple(
            filter(None, (each.known.header.validation.auprc for each in recent.values()))
        )
        header, trained_with = latest.known.header, None
        lineage = await self._lineages.get_lineage(header, timeout)
        if header.origin in ("rollback", "restore") and lineage.trained_version != header.version:
            with suppress(RejectedError):  # A restore may have lost that version.
                trained = known.get(lineage.trained_version)
                trained = trained or await self._versions.download_version(
                    lineage.trained_version, timeout, needs_entry=False
                )
                trained_with = trained.model_version.policy.training
                recent[lineage.trained_version] = trained
        self._downloads = recent
        return replace(
            latest.model_version,
            averaged_parameters=average,
            rollback_version=lineage.rollback_version,
            skipped_ranges=lineage.skipped_ranges,
            network_version=lineage.network_version,
            trained_round_count=lineage.trained_round_count,
            trained_with=trained_with,
            published_auprcs=auprcs,
        )

    async def _download_version(self, version: int) -> Download:
        link_seconds = min(_SLOW_LINK_FACTOR * self._versions.download_seconds, _MAX_LINK_SECONDS)
        timeout = _FETCH_TIMEOUT + link_seconds
        return await self._versions.download_version(version, timeout, needs_entry=False)
