"""A consortium's versions in memory, in place of a `VersionClient`."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np

from fedspectra.client.averaging import VersionAverager
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.update import ModelVersion
from fedspectra.protocol.wire import RejectedError


class VersionChain:
    """Its headers have a lineage from `first_lineage_version` on, like an upgraded cluster's."""

    download_seconds = 0.0

    def __init__(self, policy, parameters, first_lineage_version=0):
        self.downloads, self.lineages, self.latest_version = {}, {}, None
        self.first_lineage_version, self.lost_version = first_lineage_version, None
        self.requested_versions, self.header_request_count = [], 0
        self._append_version("initial", policy, parameters, Lineage(), 0)

    @property
    def latest(self):
        return self.downloads[self.latest_version].model_version

    def train_round(self, skipped_count=0):
        version = self.latest_version + 1 + skipped_count
        parameters = {
            name: values + np.float32(1e-3) for name, values in self.latest.parameters.items()
        }
        lineage = self.lineages[self.latest_version]
        lineage = msgspec.structs.replace(
            lineage, trained_round_count=lineage.trained_round_count + 1, trained_version=version
        )
        self._append_version("training", self.latest.policy, parameters, lineage, version)

    def set_policy(self, **fields):
        policy = msgspec.structs.replace(self.latest.policy, **fields)
        lineage = self.lineages[self.latest_version]
        self._append_version("rollback", policy, self.latest.parameters, lineage)

    def start_network(self, model, parameters):
        version, rollback = self.latest_version + 1, self.lineages[self.latest_version]
        lineage = Lineage(
            rollback_version=rollback.rollback_version,
            network_version=version,
            trained_version=version,
            skipped_ranges=rollback.skipped_ranges,
        )
        policy = msgspec.structs.replace(self.latest.policy, model=model)
        self._append_version("model_change", policy, parameters, lineage)

    def roll_back(self, source_version):
        source = self.downloads[source_version].model_version
        policy = msgspec.structs.replace(self.latest.policy, model=source.policy.model)
        lineage = msgspec.structs.replace(
            self.lineages[source_version],
            rollback_version=self.latest_version + 1,
            skipped_ranges=(),
        )
        self._append_version("rollback", policy, source.parameters, lineage)

    def restore_version(self, source_version):
        """Drop the versions after `source_version`, and publish that one above a floor."""
        source, version = self.downloads[source_version].model_version, self.latest_version + 100
        for each in [each for each in self.downloads if each > source_version]:
            del self.downloads[each]
        lineage, self.latest_version = self.lineages[source_version], source_version
        lineage = lineage.add_restore(source_version, version)
        self._append_version("restore", source.policy, source.parameters, lineage, version)

    def fetch_version(self, state_directory, version=None, averager=None):
        """Return what a process of the bank in `state_directory` gets for `version`."""
        averager = averager or VersionAverager(self, state_directory)

        async def fetch():
            number = self.latest_version if version is None else version
            return await averager.add_average(self._get_download(number))

        return asyncio.run(fetch())

    async def download_version(self, version, timeout, needs_entry):
        self.requested_versions.append(version)
        if version == self.lost_version:
            raise UnavailableError("no replica answered")
        return self._get_download(version)

    async def fetch_header(self, digest, timeout):
        self.header_request_count += 1
        return self.downloads[int(digest)].known.header

    async def fetch_version_header(self, version, timeout):
        return await self.fetch_header(version, timeout)

    async def fetch_policy(self, header, timeout):
        return self.downloads[header.version].model_version.policy

    def _get_download(self, version):
        if version not in self.downloads:
            raise RejectedError("not_found", f"version {version} was skipped")
        return self.downloads[version]

    def _append_version(self, origin, policy, parameters, lineage, version=None):
        version = self.latest_version + 1 if version is None else version
        header = SimpleNamespace(
            version=version,
            origin=origin,
            lineage=lineage if version >= self.first_lineage_version else msgspec.UNSET,
            model_digest=lineage.trained_version,
            parent_header_digest=str(self.latest_version) if version else None,
            resolve_ancestor=lambda digest: digest,
            validation=SimpleNamespace(auprc=None),
        )
        self.downloads[version] = SimpleNamespace(
            known=SimpleNamespace(header=header),
            model_version=ModelVersion(version, policy, parameters, None),
        )
        self.lineages[version], self.latest_version = lineage, version
