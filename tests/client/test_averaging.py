import asyncio
from types import SimpleNamespace

import numpy as np

from fedspectra.client.averaging import VersionAverager
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.update import ModelVersion


class Chain:
    """Versions whose one parameter is their number."""

    download_seconds = 0.0

    def __init__(self, rollback_version=None, lost_version=None, policy_version=None):
        self.rollback_version, self.lost_version = rollback_version or policy_version, lost_version
        self.policy_version = policy_version
        self.requested_versions = []
        self.averager = VersionAverager(self)

    def create_download(self, version):
        header = SimpleNamespace(
            origin="rollback" if version == self.rollback_version else "training",
            validation=SimpleNamespace(auprc=None),
            model_digest=version - (version == self.policy_version),
        )
        model_version = ModelVersion(version, None, {"weight": np.float32([version])}, None)
        return SimpleNamespace(known=SimpleNamespace(header=header), model_version=model_version)

    async def download_version(self, version, timeout, needs_entry):
        self.requested_versions.append(version)
        if version == self.lost_version:
            raise UnavailableError("no replica answered")
        return self.create_download(version)

    def compute_average(self, version):
        averaged = asyncio.run(self.averager.add_average(self.create_download(version)))
        return averaged.averaged_parameters["weight"].item()


def test_average_depends_on_the_version_alone_and_downloads_each_version_once():
    chain = Chain()
    assert [chain.compute_average(each) for each in (3, 100, 101, 104)] == [3, 96.5, 97.5, 100.5]
    assert chain.requested_versions == [*range(99, 92, -1), 103, 102]


def test_average_excludes_the_versions_before_a_rollback():
    chain = Chain(rollback_version=100)
    assert [chain.compute_average(each) for each in (99, 100, 102)] == [95.5, 100, 101]


def test_rollback_is_reported_but_a_change_of_the_policy_is_not():
    for chain, expected in ((Chain(rollback_version=100), 100), (Chain(policy_version=100), 0)):
        model_version = asyncio.run(chain.averager.add_average(chain.create_download(102)))
        assert model_version.rollback_version == expected


def test_unavailable_version_shortens_the_average(caplog):
    assert Chain(lost_version=97).compute_average(100) == 99
    assert "only the versions after 97" in caplog.text
