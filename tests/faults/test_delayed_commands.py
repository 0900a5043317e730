"""A paused replica resumes an operator's request after later commands have completed."""

import asyncio
import contextlib
import signal

import pytest

from fedspectra.operator import OperatorClient
from fedspectra.transport import ConnectionPool
from tests.faults.cluster import ClusterSettings, create_policy, run_cluster
from tests.faults.observer import TIMEOUT


@contextlib.asynccontextmanager
async def delay_request(cluster, path_prefix, step):
    """Pause the first such request's replica after `step`, and keep its connection open."""
    send_request, delayed = ConnectionPool.send_request, []

    async def send_or_delay_request(pool, method, path, *arguments, **options):
        if delayed or not path.startswith(path_prefix):
            return await send_request(pool, method, path, *arguments, **options)
        (replica,) = [r for address, r in cluster.machines.items() if address.port == pool.port]
        replica.send_command("arm_failpoint", step=step, moment="after", action="pause")
        await cluster.observer.read_latest_version(replica.name)
        request = send_request(pool, method, path, *arguments, inactivity_timeout=TIMEOUT)
        delayed.extend([replica, asyncio.create_task(request)])
        await replica.failpoint_reached.wait()
        raise TimeoutError

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ConnectionPool, "send_request", send_or_delay_request)
        yield delayed
    replica, request = delayed
    replica.send_signal(signal.SIGCONT)
    await request


async def test_delayed_policy_change_does_not_undo_a_later_one(tmp_path):
    async with (
        run_cluster(tmp_path, ClusterSettings()) as cluster,
        OperatorClient(tmp_path / "kits" / "operator", TIMEOUT) as operator,
    ):
        async with delay_request(cluster, "/v1/policy", "replicate_version"):
            for percent in (61, 62):
                version = await operator.set_policy(create_policy(quorum_percent=percent))
            records = await operator.get_audit_log()
        assert await operator.get_audit_log() == records
        assert await cluster.observer.read_latest_version(cluster.replicas[0].name) == version
