"""The mean of recent model versions, which scores use so that alerts do not change every round."""

import logging
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np

from fedspectra.client.downloads import Download, VersionClient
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

    def __init__(self, versions: VersionClient) -> None:
        self._versions = versions
        self._downloads: dict[int, Download] = {}

    async def add_average(self, latest: Download) -> ModelVersion:
        """Return the version of `latest` with the fields that the recent versions give."""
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
        first_version, rollback_version = min(recent), 0
        if (header := recent[first_version].known.header).origin == "rollback":
            with suppress(RejectedError, UnavailableError):
                version = first_version - 1
                recent[version] = known.get(version) or await self._download_version(version)
                # A change of the policy is a rollback to the parent's model.
                if recent[version].known.header.model_digest != header.model_digest:
                    rollback_version = first_version
        self._downloads = recent
        return replace(
            latest.model_version,
            averaged_parameters=average,
            rollback_version=rollback_version,
            published_auprcs=auprcs,
        )

    async def _download_version(self, version: int) -> Download:
        link_seconds = min(_SLOW_LINK_FACTOR * self._versions.download_seconds, _MAX_LINK_SECONDS)
        timeout = _FETCH_TIMEOUT + link_seconds
        return await self._versions.download_version(version, timeout, needs_entry=False)
