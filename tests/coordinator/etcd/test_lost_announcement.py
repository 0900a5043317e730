"""etcd serves no client until it has committed its attributes, which it proposes every 6 s."""

import contextlib
import dataclasses
import re

import pytest

from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.operator import OperatorClient
from tests.support.coordinator.cluster import Cluster
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.coordinator.links import Link, run_linked_cluster
from tests.support.operator.keys import replace_replica_key
from tests.support.polling import TIMEOUT, wait_until

pytestmark = pytest.mark.xfail(
    reason="K25: etcd does not repeat its announcement to a new leader",
    raises=AssertionError,
    strict=True,
)


class EtcdLog:
    """The elections and warnings of the etcd processes that `binary` starts."""

    def __init__(self, path):
        self.binary, self._path, self._offset = path.with_suffix(".sh"), path, 0
        self.binary.write_text(
            f'#!/bin/sh\nexec {find_etcd_binary(allow_install=True)} "$@" '
            f"--log-level=info --log-outputs={path}\n"
        )
        self.binary.chmod(0o755)
        path.touch()

    def skip_to_next_start(self):
        self._offset = len(self._path.read_text())

    def read_text(self):
        return self._path.read_text()[self._offset :].partition("starting etcd server")[2]

    def follows_first_leader(self):
        """etcd logs its leader before it sends its announcement, so a cut from then drops that."""
        match = re.search(r"(\w+) elected leader (\w+)", text := self.read_text())
        has_ended = "lost leader" in text or "starting etcd server" in text
        return match and match[1] != match[2] and not has_ended


def drop_announcements(links, logs):
    for log in logs:
        log.skip_to_next_start()
    for link in links:
        link.is_cut = lambda: any(log.follows_first_leader() for log in logs)


async def test_starting_member_serves_without_a_timeout_after_it_has_lost_its_leader(tmp_path):
    cluster, links = MemberCluster(tmp_path, 3), [Link() for _ in range(3)]
    async with contextlib.AsyncExitStack() as stack:
        for index, local in enumerate(allocate_local_addresses(3)):
            config, endpoint = cluster.configs[index], (local.host, local.peer_port)
            stack.push_async_callback(links[index].aclose)
            await links[index].relay((config.address.host, config.address.peer_port), endpoint)
            cluster.configs[index] = dataclasses.replace(config, etcd_listen_address=endpoint)
        await stack.enter_async_context(cluster)
        await cluster.stop_members(0)
        await cluster.write_key(1, "key", b"value")  # Member 0 now lags, so it cannot be elected.
        log = EtcdLog(tmp_path / "etcd.log")
        cluster.configs[0] = dataclasses.replace(cluster.configs[0], etcd_binary=log.binary)
        drop_announcements(links, [log])
        cluster.start_members(0)
        await cluster.wait_until_ready()
        assert "failed to publish" not in log.read_text()


async def test_key_replacement_beside_a_partition_commits_without_a_timeout(tmp_path, monkeypatch):
    """The command restarts the other two members. It repeats, as both may be elected."""
    logs = [EtcdLog(tmp_path / f"etcd-{index}.log") for index in range(3)]
    load_config = Cluster.load_config

    def load_logging_config(cluster, index):
        return dataclasses.replace(load_config(cluster, index), etcd_binary=logs[index].binary)

    monkeypatch.setattr(Cluster, "load_config", load_logging_config)
    async with (
        run_linked_cluster(tmp_path, {"a": 1}) as cluster,
        OperatorClient(tmp_path / "operator", TIMEOUT) as operator,
    ):
        await cluster.stop_replicas(2)
        for version in range(6):
            drop_announcements(cluster.links, logs)
            kit_directory = tmp_path / f"kit-{version}"
            await replace_replica_key(operator, "replica-3", kit_directory, force=True)
            await wait_until(lambda: all("elected leader" in log.read_text() for log in logs[:2]))
            await cluster.run_round(version, "a")
            assert not any("failed to publish" in log.read_text() for log in logs), version
