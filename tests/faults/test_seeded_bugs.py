"""Each scenario passes on the real coordinator, and violates a promise with a seeded bug."""

import asyncio
from random import Random

import pytest

from tests.faults.cluster import run_cluster
from tests.faults.injection.targets import OUTAGE_DURATION, kill_all
from tests.faults.manual_rounds import create_banks, create_settings, read_waiting_round, run_round
from tests.faults.seeded_bugs import SEEDED_BUGS

ACCOUNT_COUNTS = {"first": 5999, "second": 1, "absent": 4000}


async def roll_back_acknowledged_version(cluster, banks):
    behind, rolled_back, intact = cluster.replicas
    await rolled_back.copy_disk()
    await behind.kill()
    await run_round(cluster, banks, 1, intact.name)
    await kill_all([rolled_back, intact])
    await rolled_back.roll_back_disk()
    for replica in (behind, rolled_back):
        await replica.start()
        await cluster.observer.request(replica.name, "/healthz")
    if cluster.settings.seeded_bug:
        await cluster.observer.read_latest_version(behind.name)
    else:
        with cluster.expect_outage():
            await asyncio.sleep(OUTAGE_DURATION)
        await cluster.recover_replicas()


async def damage_old_model(cluster, banks):
    for version in (1, 2):
        await run_round(cluster, banks, version)
    header = await cluster.observer.read_json("replica-1", "/v1/versions/1/header")
    cluster.replicas[0].flip_bits(f"blobs/{header['model_digest']}", 1, Random(0))


async def retry_after_commit(cluster, banks):
    bodies = [bank.create_body(0) for bank in banks]
    for _ in range(2):
        for bank, body in zip(banks, bodies, strict=True):
            await bank.send_body(body)
        await run_round(cluster, [], 1)
    await run_round(cluster, banks, 2)


async def report_below_the_quorum(cluster, banks):
    await banks[0].send_update(0)
    await read_waiting_round(cluster)
    await run_round(cluster, banks[1:], 1)


async def report_scores_of_another_graph(cluster, banks):
    await banks[0].send_body(banks[0].create_body(0, graph_version="another"))
    await run_round(cluster, banks, 1)


async def commit_one_round(cluster, banks):
    await run_round(cluster, banks, 1)


SCENARIOS = {
    "start_without_admission": (roll_back_acknowledged_version, 3, "durable_versions"),
    "skip_blob_verification": (damage_old_model, 3, "identical_bytes"),
    "forget_high_water_mark": (retry_after_commit, 1, "exactly_once"),
    "merge_half_of_the_updates": (commit_one_round, 1, "exactly_once"),
    "round_quorum_share": (report_below_the_quorum, 1, "quorum"),
    "skip_graph_version_check": (report_scores_of_another_graph, 1, "quorum"),
    "publish_skewed_weights": (commit_one_round, 1, "auditable_and_private"),
}


@pytest.mark.parametrize("is_seeded", [False, True], ids=["correct", "seeded"])
@pytest.mark.parametrize("bug", SEEDED_BUGS)
async def test_checker_reports_a_violation_only_with_the_bug(tmp_path, bug, is_seeded):
    run_scenario, replica_count, promise = SCENARIOS[bug]
    seeded_bug = bug if is_seeded else None
    settings = create_settings(ACCOUNT_COUNTS, replica_count=replica_count, seeded_bug=seeded_bug)
    async with run_cluster(tmp_path, settings) as cluster:
        await run_scenario(cluster, create_banks(cluster)[:2])
        promises = {violation.promise for violation in await cluster.check_promises()}
    assert promise in promises if is_seeded else not promises
