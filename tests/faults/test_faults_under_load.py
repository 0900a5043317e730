from random import Random

import pytest

from tests.faults.cluster import (
    ClusterSettings,
    create_account_counts,
    create_policy,
    run_cluster,
    verify_versions,
)
from tests.faults.injection.catalog import FAULT_GROUPS, MODEL_FAULTS, inject_fault
from tests.faults.load import Workload
from tests.faults.workload import create_parameters


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("group", FAULT_GROUPS)
async def test_promises_hold_under_faults(tmp_path, group, replica_count):
    uses_proxies = group in ("network", "overlap", "crash_loop", "replicas") or group.endswith(
        "_key"
    )
    settings = ClusterSettings(replica_count=replica_count, uses_proxies=uses_proxies)
    random = Random(replica_count)
    async with run_cluster(tmp_path, settings) as cluster:
        await cluster.start_load(Workload(is_stream=True))
        for name in FAULT_GROUPS[group]:
            await inject_fault(cluster, name, random)
        await cluster.wait_for_contributions()
        await verify_versions(tmp_path)
        assert await cluster.check_promises() == []


async def test_promises_hold_while_the_model_changes(tmp_path):
    random = Random(0)
    async with run_cluster(tmp_path, ClusterSettings()) as cluster:
        await cluster.start_load(Workload())
        for name in MODEL_FAULTS:
            await inject_fault(cluster, name, random)
        await cluster.wait_for_contributions()
        await verify_versions(tmp_path)
        assert await cluster.check_promises() == []
        assert len(cluster.record.model_changes) == 2 * len(MODEL_FAULTS)


async def test_promises_hold_in_paced_rounds(tmp_path):
    settings = ClusterSettings(policy=create_policy(round_interval=1.0, round_deadline=0.8))
    random = Random(0)
    async with run_cluster(tmp_path, settings) as cluster:
        await cluster.start_load(Workload())
        for name in ("skew_clocks", "crash_at commit_version after", "kill_all_replicas"):
            await inject_fault(cluster, name, random)
        await cluster.wait_for_contributions()
        assert await cluster.check_promises() == []


async def test_promises_hold_when_faults_interrupt_large_transfers(tmp_path):
    """A model of 1 MiB spans many TLS records, and is validated and summed in threads."""
    settings = ClusterSettings(
        account_counts=create_account_counts(4),
        parameters=create_parameters(1 << 18),
        uses_proxies=True,
    )
    random = Random(0)
    async with run_cluster(tmp_path, settings) as cluster:
        await cluster.start_load(Workload(training_time=0.2))
        for name in (
            "reset_connections",
            "pause_minority",
            "partition_minority outbound",
            "lose_and_duplicate_messages",
            "crash_at write_segment after",
            "destroy_minority",
        ):
            await inject_fault(cluster, name, random)
        await cluster.wait_for_contributions()
        assert await cluster.check_promises() == []


async def test_promises_hold_with_http_workers(tmp_path, monkeypatch):
    """The updates are large enough to be validated in the workers."""
    monkeypatch.setenv("BANKS_PER_WORKER", "4")
    settings = ClusterSettings(
        account_counts=create_account_counts(8),
        parameters=create_parameters(1 << 14),
        uses_proxies=True,
    )
    random = Random(0)
    async with run_cluster(tmp_path, settings) as cluster:
        await cluster.start_load(Workload())
        await cluster.wait_for_commits()
        assert all(len(each.list_children("weighting")) > 1 for each in cluster.replicas)
        for name in (
            "kill_weighting_processes",  # It kills the workers too.
            "reset_connections",
            "pause_minority",
            "crash_at issue_receipt after",
            "change_enrollment",
            "kill_all_replicas",
        ):
            await inject_fault(cluster, name, random)
        await cluster.wait_for_contributions()
        assert await cluster.check_promises() == []
