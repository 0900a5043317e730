"""etcd serves no client until it has committed its attributes, which it proposes every 6 s."""

import contextlib
import dataclasses

import pytest

from fedspectra.coordinator.consortium import allocate_local_addresses
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.coordinator.links import Link


def write_etcd_log(cluster, index):
    """Return the path at which the member's next etcd logs its elections and warnings."""
    wrapper, log_path = cluster.directory / "etcd-wrapper", cluster.directory / "etcd.log"
    wrapper.write_text(
        f'#!/bin/sh\nexec {cluster.configs[index].etcd_binary} "$@" '
        f"--log-level=info --log-outputs={log_path}\n"
    )
    wrapper.chmod(0o755)
    log_path.touch()
    cluster.configs[index] = dataclasses.replace(cluster.configs[index], etcd_binary=wrapper)
    return log_path


@pytest.mark.xfail(
    reason="K25: etcd does not repeat its announcement to a new leader",
    raises=AssertionError,
    strict=True,
)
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
        log_path = write_etcd_log(cluster, 0)

        def has_first_leader():
            """etcd logs its leader before it sends the announcement, so the cut always drops it."""
            log = log_path.read_text()
            return "elected leader" in log and "lost leader" not in log

        for link in links:
            link.is_cut = has_first_leader
        cluster.start_members(0)
        await cluster.wait_until_ready()
        assert "failed to publish" not in log_path.read_text()
