"""The faults. Each is injected into a ready cluster under load; `inject_fault` then recovers it.

A fault that leaves a healthy majority waits for commits before it ends, so a cluster that only
recovers together with the faulty replica fails.
"""

import asyncio
import contextlib
import functools
import itertools
import re
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from random import Random

from fedspectra.client.operator import OperatorClient
from tests.faults import history
from tests.faults.cluster import Cluster
from tests.faults.failpoints import ACCEPT_STEPS, CLIENT_STEPS, COMMIT_STEPS
from tests.faults.manual_rounds import change_account_count
from tests.faults.observer import TIMEOUT
from tests.faults.processes import ControlledProcess
from tests.faults.replica import Replica

Fault = Callable[[Cluster, Random], Awaitable[None]]

OUTAGE_DURATION = 2.5
"""Longer than an election, a takeover and a client's failover."""


async def inject_fault(cluster: Cluster, name: str, random: Random) -> None:
    start = time.monotonic()
    try:
        await FAULTS[name](cluster, random)
        await cluster.recover()
        await cluster.wait_for_commits()
    except Exception as error:
        error.add_note(f"during the fault {name}; the logs are in {cluster.directory}")
        raise
    cluster.history.write_event(history.Fault(name, start, time.monotonic()))


def split_replicas(cluster: Cluster, random: Random) -> tuple[list[Replica], list[Replica]]:
    """Return a random largest minority, and the other replicas."""
    replicas = random.sample(cluster.replicas, len(cluster.replicas))
    return replicas[: len(replicas) // 2], replicas[len(replicas) // 2 :]


async def kill_all(processes: list[Replica]) -> None:
    await asyncio.gather(*(process.kill() for process in processes))


async def reach_failpoint(cluster: Cluster, process: ControlledProcess, **failpoint) -> None:
    process.failpoint_reached.clear()
    process.send_command("arm", **failpoint)
    await cluster.wait_until(f"a process reaches {failpoint}", process.failpoint_reached.is_set)


async def stop_replica_at(
    cluster: Cluster, random: Random, step: str, moment: str, action: str
) -> Replica:
    """Crash or pause one replica at `step`, and wait until the others commit without it."""
    if step in COMMIT_STEPS:
        replica = await cluster.wait_until("a replica aggregates", lambda: find_aggregator(cluster))
    else:
        replica = random.choice(cluster.replicas)
    # The step is reached only by a replica that has clients.
    others = [each.port for each in cluster.addresses if each.name != replica.name]
    cluster.loads[0].send_command("impair", unreachable_ports=others * (step in ACCEPT_STEPS))
    call_count = random.randint(1, 8) if step in ("merge_update", "write_blob") else 1
    await reach_failpoint(
        cluster, replica, step=step, moment=moment, action=action, call_count=call_count
    )
    cluster.loads[0].send_command("impair")
    if action == "crash":
        await replica.kill()
    await cluster.wait_for_commits()
    return replica


async def find_aggregator(cluster: Cluster) -> Replica | None:
    """Return the replica that aggregates while all are healthy."""
    statuses = (await cluster.observer.read_json(cluster.replicas[0].name, "/v1/status"))[
        "replicas"
    ]
    if not all(status["is_healthy"] for status in statuses):
        return None
    return cluster.replicas[[status["is_aggregator"] for status in statuses].index(True)]


async def crash_at(step: str, moment: str, cluster: Cluster, random: Random) -> None:
    await stop_replica_at(cluster, random, step, moment, "crash")


async def pause_at(step: str, moment: str, cluster: Cluster, random: Random) -> None:
    await stop_replica_at(cluster, random, step, moment, "pause")


async def destroy_at(step: str, moment: str, cluster: Cluster, random: Random) -> None:
    await (await stop_replica_at(cluster, random, step, moment, "crash")).destroy()


async def kill_minority(cluster: Cluster, random: Random) -> None:
    await kill_all(split_replicas(cluster, random)[0])
    await cluster.wait_for_commits()


async def kill_majority(cluster: Cluster, random: Random) -> None:
    await kill_all(split_replicas(cluster, random)[1])
    with cluster.expect_outage():
        await asyncio.sleep(OUTAGE_DURATION)


async def kill_all_replicas(cluster: Cluster, random: Random) -> None:
    await kill_all(cluster.replicas)


async def restart_required_replicas(cluster: Cluster, random: Random) -> None:
    """Kill every replica, and start only a majority and one more: 3 of 3, or 4 of 5."""
    await kill_all(cluster.replicas)
    for replica in random.sample(cluster.replicas, len(cluster.replicas) // 2 + 2):
        await replica.start()
    await cluster.wait_for_commits()


async def kill_etcd_member(cluster: Cluster, random: Random) -> None:
    for process in random.choice(cluster.replicas).list_processes()[1:]:
        process.kill()
    await cluster.wait_for_commits()


async def pause_minority(cluster: Cluster, random: Random) -> None:
    for replica in split_replicas(cluster, random)[0]:
        replica.send_signal(signal.SIGSTOP)
    await cluster.wait_for_commits()


async def partition_minority(direction: str, cluster: Cluster, random: Random) -> None:
    minority, majority = split_replicas(cluster, random)
    links = [(inside.name, outside.name) for inside in minority for outside in majority]
    if direction != "inbound":
        cluster.network.block_links(links)
    if direction != "outbound":
        cluster.network.block_links((target, source) for source, target in links)
    await asyncio.sleep(OUTAGE_DURATION)
    await cluster.wait_for_commits()


async def partition_one_link(cluster: Cluster, random: Random) -> None:
    """Cut two replicas off from each other, while both reach the rest."""
    names = [replica.name for replica in random.sample(cluster.replicas, 2)]
    cluster.network.block_links(itertools.permutations(names))
    await asyncio.sleep(OUTAGE_DURATION)
    await cluster.wait_for_commits()


async def partition_all(cluster: Cluster, random: Random) -> None:
    cluster.network.block_links(itertools.permutations([r.name for r in cluster.replicas], 2))
    with cluster.expect_outage():
        await asyncio.sleep(OUTAGE_DURATION)


async def partition_clients(cluster: Cluster, random: Random) -> None:
    """Let each group of banks reach only one replica."""
    for load in cluster.loads:
        unreachable = random.sample(cluster.addresses, len(cluster.addresses) - 1)
        load.send_command("impair", unreachable_ports=[address.port for address in unreachable])
    await cluster.wait_for_commits(5)
    for load in cluster.loads:
        load.send_command("impair")


async def reset_connections(cluster: Cluster, random: Random) -> None:
    for _ in range(10):
        cluster.network.reset_connections()
        await asyncio.sleep(random.uniform(0, 0.3))


async def lose_and_duplicate_messages(cluster: Cluster, random: Random) -> None:
    for load in cluster.loads:
        load.send_command("impair", probability=0.3)
    await cluster.wait_for_commits(10)
    for load in cluster.loads:
        load.send_command("impair")


@contextlib.contextmanager
def impair_transactions(cluster: Cluster) -> Iterator[None]:
    for replica in cluster.replicas:
        replica.send_command("impair_transactions", probability=0.3)
    yield
    for replica in cluster.replicas:
        replica.send_command("impair_transactions", probability=0)


async def lose_and_delay_transactions(cluster: Cluster, random: Random) -> None:
    with impair_transactions(cluster):
        await cluster.wait_for_commits(10)


async def skew_clocks(cluster: Cluster, random: Random) -> None:
    """Step every wall clock by up to a day, and leave it there."""
    for replica in cluster.replicas:
        replica.send_command("skew_clock", offset=random.uniform(-86_400, 86_400))
    await cluster.wait_for_commits(3)


async def roll_back_disk(cluster: Cluster, random: Random) -> None:
    replica = random.choice(cluster.replicas)
    await replica.copy_disk()
    await cluster.wait_for_commits(5)
    await replica.roll_back_disk()


async def flip_bits(pattern: str, cluster: Cluster, random: Random) -> None:
    replica = random.choice(cluster.replicas)
    await replica.kill()
    replica.flip_bits(pattern, 200, random)


async def alter_account_counts(cluster: Cluster, random: Random) -> None:
    """Flip a bit of each account count in etcd's database, which has no checksums.

    A random flip nearly always hits a free page. These leave valid records with wrong values.
    """
    replica = await cluster.wait_until("a replica aggregates", lambda: find_aggregator(cluster))
    await replica.kill()
    (path,) = replica.data_directory.glob("etcd/current/**/db")
    content, count = re.subn(
        rb'(?<="account_count":\d)\d', lambda match: bytes([match[0][0] ^ 1]), path.read_bytes()
    )
    assert count, f"{path} has no account counts"
    path.write_bytes(content)


async def wipe_then_destroy(cluster: Cluster, random: Random) -> None:
    """Wipe one replica and, as soon as it reports ready, destroy another."""
    wiped, destroyed = random.sample(cluster.replicas, 2)
    await wiped.destroy()
    await wiped.start()
    await cluster.wait_until_ready(wiped)
    await destroyed.destroy()
    await cluster.wait_for_commits()


async def destroy_minority(cluster: Cluster, random: Random) -> None:
    await asyncio.gather(*(replica.destroy() for replica in split_replicas(cluster, random)[0]))
    await cluster.wait_for_commits()


async def reunite_outdated_majority(is_wiped: bool, cluster: Cluster, random: Random) -> None:
    """The sequence in which plain etcd erases an acknowledged write.

    A minority misses some commits. Then the others die, one of them loses those commits too, and
    it starts together with the minority.
    """
    behind, (damaged, *intact) = split_replicas(cluster, random)
    if not is_wiped:
        await damaged.copy_disk()
    await kill_all(behind)
    await cluster.wait_for_commits(3)
    await kill_all([damaged, *intact])
    await (damaged.destroy() if is_wiped else damaged.roll_back_disk())
    with cluster.expect_outage():
        for replica in (damaged, *behind):
            await replica.start()
        for replica in (damaged, *behind):
            await cluster.observer.request(replica.name, "/healthz")
        await asyncio.sleep(OUTAGE_DURATION)


async def fill_disks(is_everywhere: bool, cluster: Cluster, random: Random) -> None:
    replicas = cluster.replicas if is_everywhere else split_replicas(cluster, random)[0]
    for replica in replicas:
        replica.set_disk_full(True)
    await asyncio.sleep(OUTAGE_DURATION)
    if not is_everywhere:
        await cluster.wait_for_commits()
    for replica in replicas:
        replica.set_disk_full(False)


async def crash_clients_at(
    step: str, moment: str, loses_state: bool, cluster: Cluster, random: Random
) -> None:
    load = random.choice(cluster.loads)
    await reach_failpoint(cluster, load, step=step, moment=moment, action="crash")
    await load.kill()
    for client in load.clients if loses_state else ():
        shutil.rmtree(cluster.directory / "state" / client, ignore_errors=True)
    await load.start()
    await cluster.wait_for_contributions()


async def change_enrolment(cluster: Cluster, random: Random) -> None:
    """Revoke a bank, kill every replica, and enrol the bank again with another size."""
    client = random.choice(list(cluster.settings.account_counts))
    await change_account_count(cluster, client, 0)
    await kill_all_replicas(cluster, random)
    await cluster.recover()
    await cluster.wait_for_commits()
    await change_account_count(cluster, client, random.randint(1_000_000, 40_000_000))


async def roll_back_model(cluster: Cluster, random: Random) -> None:
    """Publish an older model in the middle of a round, while etcd's replies are being lost."""
    source_version = random.randint(0, cluster.observer.latest_version)
    with impair_transactions(cluster):
        async with OperatorClient(cluster.directory / "kits" / "operator", TIMEOUT) as operator:
            version = await operator.roll_back(source_version)
    cluster.history.write_event(history.Rollback(source_version, version))


async def overlap_faults(cluster: Cluster, random: Random) -> None:
    """Inject faults without waiting for recovery in between. Only a minority loses disks."""
    victims = split_replicas(cluster, random)[0]
    for victim in victims:
        await victim.copy_disk()
    disk_faults = [each.roll_back_disk for each in victims] + [each.destroy for each in victims]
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
                cluster.network.heal()
            case "disk" if disk_faults:
                await disk_faults.pop(0)()
            case "start":
                await cluster.start_processes()
        await asyncio.sleep(random.uniform(0, 1))
    for victim in victims:
        victim.discard_copy()


def _name_faults(*faults: Callable | tuple) -> dict[str, Fault]:
    """Return faults by name. A tuple is a function and its first arguments."""
    calls = [fault if isinstance(fault, tuple) else (fault,) for fault in faults]
    return {
        " ".join([function.__name__, *map(str, arguments)]): functools.partial(function, *arguments)
        for function, *arguments in calls
    }


FAULT_GROUPS = {
    # The steps follow each other, so `after` one of them is also `before` the next.
    "accept": _name_faults(
        *((crash_at, step, "after") for step in ACCEPT_STEPS),
        (destroy_at, "record_update", "after"),
    ),
    "commit": _name_faults(
        (crash_at, "seal_round", "before"),
        *((crash_at, step, "after") for step in COMMIT_STEPS),
        (destroy_at, "commit_version", "after"),
    ),
    "pause": _name_faults(
        (pause_at, "record_update", "before"),
        (pause_at, "seal_round", "before"),
        (pause_at, "merge_update", "after"),
        (pause_at, "commit_version", "before"),
        pause_minority,
        skew_clocks,
    ),
    "network": _name_faults(
        *((partition_minority, direction) for direction in ("both", "inbound", "outbound")),
        partition_one_link,
        partition_all,
        partition_clients,
        reset_connections,
        lose_and_duplicate_messages,
        lose_and_delay_transactions,
    ),
    "restart": _name_faults(
        kill_minority,
        kill_majority,
        kill_all_replicas,
        restart_required_replicas,
        kill_etcd_member,
        *((reunite_outdated_majority, is_wiped) for is_wiped in (False, True)),
    ),
    "disk": _name_faults(
        roll_back_disk,
        destroy_minority,
        wipe_then_destroy,
        alter_account_counts,
        *(
            (flip_bits, pattern)
            for pattern in ("[bs]*/*", "etcd/current/**/*.wal", "etcd/current/**/db", "**/*")
        ),
        *((fill_disks, is_everywhere) for is_everywhere in (False, True)),
    ),
    "overlap": _name_faults(overlap_faults, change_enrolment, roll_back_model),
    "client": _name_faults(
        (crash_clients_at, "save_update", "before", False),
        *((crash_clients_at, step, "after", False) for step in CLIENT_STEPS),
        (crash_clients_at, "send_update", "after", True),
    ),
}
FAULTS = {name: fault for group in FAULT_GROUPS.values() for name, fault in group.items()}
