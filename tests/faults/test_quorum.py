import asyncio
import subprocess
import sys

import pytest

from tests.faults.cluster import create_policy, run_cluster
from tests.faults.manual_rounds import (
    change_account_count,
    create_banks,
    create_settings,
    read_contributors,
    read_waiting_round,
    run_round,
)


@pytest.mark.parametrize("enrolled_count", [10_000, 40_000_000])
async def test_one_account_below_the_quorum_waits_and_the_quorum_commits(tmp_path, enrolled_count):
    counts = {"most": enrolled_count * 3 // 5 - 1, "last": 1, "absent": enrolled_count * 2 // 5}
    async with run_cluster(tmp_path, create_settings(counts, replica_count=1)) as cluster:
        most, last, _ = create_banks(cluster)
        await most.send_update(0)
        status = await read_waiting_round(cluster)
        assert (status["number"], status["phase"]) == (1, "quorum")
        await last.send_update(0)
        assert (await read_contributors(cluster, 1)).keys() == {"most", "last"}
        assert await cluster.check_promises() == []


async def test_round_with_the_quorum_waits_for_the_third_contributor(tmp_path):
    counts, policy = {"large": 97, "b": 1, "c": 1, "absent": 1}, create_policy(round_deadline=0.0)
    settings = create_settings(counts, policy=policy, replica_count=1)
    async with run_cluster(tmp_path, settings) as cluster:
        large, second, third, _ = create_banks(cluster)
        for bank in (large, second):
            await bank.send_update(0)
        assert (await read_waiting_round(cluster))["number"] == 1
        assert (await run_round(cluster, [third], 1)).keys() == {"large", "b", "c"}
        assert await cluster.check_promises() == []


async def test_slow_large_bank_delays_the_round_until_it_reports_or_is_revoked(tmp_path):
    async with run_cluster(tmp_path, create_settings({"large": 41, "b": 30, "c": 29})) as cluster:
        large, *others = create_banks(cluster)
        for bank in others:
            await bank.send_update(0, "replica-2")
        status = await read_waiting_round(cluster)
        assert status["missing_clients"] == ["large"]
        assert status["missing_quorum_share"] == pytest.approx(0.01)
        assert "large" in status["reason"]
        command = [sys.executable, "-m", "fedspectra", "status", tmp_path / "kits" / "operator"]
        output = await asyncio.to_thread(subprocess.check_output, command, text=True)
        assert status["reason"] in " ".join(output.split())
        assert (await run_round(cluster, [large], 1)).keys() == {"large", "b", "c"}

        for bank in others:
            await bank.send_update(1, "replica-3")
        assert (await read_waiting_round(cluster))["number"] == 2
        await change_account_count(cluster, "large", 0)
        assert (await read_contributors(cluster, 2)).keys() == {"b", "c"}
        assert (await large.send_update(2))["code"] == "forbidden"
        assert await cluster.check_promises() == []


async def test_enrollment_changes_keep_the_accepted_updates_and_the_quorum(tmp_path):
    counts = {"revoked": 30, "second": 30, "absent": 40, "new": 1}
    async with run_cluster(tmp_path, create_settings(counts)) as cluster:
        revoked, second, _, new = create_banks(cluster)
        await change_account_count(cluster, "new", 0)
        await revoked.send_update(0)
        await change_account_count(cluster, "revoked", 0)
        await change_account_count(cluster, "new", 10)
        await second.send_update(0, "replica-2")
        assert (await read_waiting_round(cluster))["phase"] == "quorum"
        assert (await run_round(cluster, [new], 1)).keys() == {"revoked", "second", "new"}
        assert await cluster.check_promises() == []


async def test_enrollment_change_that_races_the_seal_cannot_break_the_quorum(tmp_path):
    async with run_cluster(tmp_path, create_settings({"reporting": 60, "absent": 40})) as cluster:
        reporting, _ = create_banks(cluster)

        async def grow_absent_bank(delay):
            await asyncio.sleep(delay)
            await change_account_count(cluster, "absent", 41)

        async def send_update(version, delay):
            await asyncio.sleep(delay)
            await reporting.send_update(version - 1, "replica-2")

        for version in range(1, 21):
            await asyncio.gather(send_update(version, 0.02), grow_absent_bank(0.002 * version))
            await change_account_count(cluster, "absent", 40)
            await read_contributors(cluster, version)
        assert await cluster.check_promises() == []
