"""Faults that coincide with each other or with an operator's change."""

import asyncio
import json
import signal
from random import Random

import msgspec

from fedspectra.operator import OperatorClient
from fedspectra.protocol.policy import Policy
from tests.faults import history
from tests.faults.cluster import Cluster
from tests.faults.injection.crashes import kill_all_replicas
from tests.faults.injection.messages import impair_transactions
from tests.faults.injection.targets import find_aggregator, kill_all, split_replicas
from tests.faults.manual_rounds import change_account_count, set_suspension
from tests.faults.observer import TIMEOUT


async def change_enrollment(cluster: Cluster, random: Random) -> None:
    """Revoke a bank, kill every replica, and enroll the bank again with another size."""
    client = random.choice(list(cluster.settings.account_counts))
    await change_account_count(cluster, client, 0)
    await kill_all_replicas(cluster, random)
    await cluster.recover_replicas()
    await cluster.wait_for_commits()
    await change_account_count(cluster, client, random.randint(1_000_000, 40_000_000))


async def suspend_banks(cluster: Cluster, random: Random) -> None:
    """Suspend the two largest banks while etcd's replies are lost, and kill every replica."""
    counts = cluster.settings.account_counts
    clients = sorted(counts, key=counts.get)[-2:]
    with impair_transactions(cluster):
        for client in clients:
            await set_suspension(cluster, client, is_suspended=True)
    await cluster.wait_for_commits()
    await kill_all_replicas(cluster, random)
    await cluster.recover_replicas()
    await cluster.wait_for_commits()
    await kill_all(split_replicas(cluster, random)[0])
    for client in clients:
        await set_suspension(cluster, client, is_suspended=False)
    await cluster.recover_replicas()
    await cluster.wait_for_contributions()


async def roll_back_model(cluster: Cluster, random: Random) -> None:
    """Publish an older model in the middle of a round, while etcd's replies are being lost."""

    async def choose_version() -> list[int]:
        """Return a random version, or nothing if it was skipped or has another model."""
        version = random.choice([*cluster.observer.origins])
        path = f"/v1/versions/{version}/manifest"
        response = await cluster.observer.request(cluster.replicas[0].name, path)
        if response.status != 200:
            return []
        hidden_size = json.loads(response.body)["policy"]["model"]["hidden_size"]
        return [version] * (hidden_size == cluster.settings.policy.model.hidden_size)

    (source_version,) = await cluster.wait_until("a version exists", choose_version)
    with impair_transactions(cluster):
        async with OperatorClient(cluster.directory / "kits" / "operator", TIMEOUT) as operator:
            version = await operator.roll_back(source_version)
    cluster.history.write_event(history.Rollback(source_version, version))


async def crash_in_policy_change(step: str, cluster: Cluster, random: Random) -> None:
    """Kill the replica that publishes a new policy after `step`, and repeat the command."""
    kit_directory = cluster.directory / "kits" / "operator"
    policy = _create_random_policy(cluster.settings.policy, random)
    # At any other replica than the aggregator, only the policy change reaches `step`.
    aggregator = await cluster.wait_until("a replica aggregates", lambda: find_aggregator(cluster))
    replica = random.choice([each for each in cluster.replicas if each is not aggregator])
    (url,) = [address.url for address in cluster.addresses if address.name == replica.name]
    async with OperatorClient(kit_directory, TIMEOUT, url) as operator:
        earlier_records = await operator.get_audit_log()
        replica.failpoint_reached.clear()
        replica.send_command("arm_failpoint", step=step, moment="after", action="crash")
        await cluster.wait_for_commits(1)
        attempt = asyncio.create_task(operator.set_policy(policy))
        await cluster.wait_until(f"a replica reaches {step}", replica.failpoint_reached.is_set)
        attempt.cancel()
        await asyncio.wait([attempt])
    await replica.kill()
    with impair_transactions(cluster):
        async with OperatorClient(kit_directory, TIMEOUT) as operator:
            await operator.set_policy(policy)
            (record,) = [r for r in await operator.get_audit_log() if r not in earlier_records]
    version = int(record.subject.removeprefix("version "))
    cluster.history.write_event(history.PolicyChange(version, msgspec.to_builtins(policy)))


def _create_random_policy(policy: Policy, random: Random) -> Policy:
    sections = msgspec.to_builtins(policy)
    sections["training"].update(
        server_learning_rate=random.uniform(0.5, 1), server_momentum=random.choice([0, 0.5, 0.8])
    )
    sections["rounds"].update(
        quorum_percent=random.randint(60, 70), min_contributors=random.randint(1, 8)
    )
    sections["weighting"].update(
        max_size_share=random.uniform(0.05, 0.3),
        clip_multiple=random.uniform(1, 4),
        false_incident_rate=random.uniform(0.2, 5),
    )
    return msgspec.convert(sections, Policy)


async def overlap_faults(cluster: Cluster, random: Random) -> None:
    """Inject faults without waiting for recovery in between. A minority loses disks."""
    disk_targets = split_replicas(cluster, random)[0]
    await disk_targets[0].copy_disk()
    disk_faults = [
        disk_targets[0].roll_back_disk,
        *(disk_target.destroy for disk_target in disk_targets),
    ]
    random.shuffle(disk_faults)
    for _ in range(16):
        replica, other = random.sample(cluster.replicas, 2)
        match random.choice(["kill", "pause", "partition", "heal", *2 * ["disk", "start"]]):
            case "kill":
                await replica.kill()
            case "pause":
                replica.send_signal(signal.SIGSTOP)
            case "partition":
                cluster.network.block_links([(replica.name, other.name)])
            case "heal":
                cluster.network.unblock_links()
            case "disk" if disk_faults:
                await disk_faults.pop(0)()
            case "start":
                await cluster.start_processes()
        await asyncio.sleep(random.uniform(0, 1))
    disk_targets[0].discard_copy()
