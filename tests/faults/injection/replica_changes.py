"""Changes of the replicas, each with a fault in its middle. Their number ends unchanged."""

import asyncio
import contextlib
import itertools
from functools import partial
from random import Random

from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.operator import OperatorClient, replica_changes
from fedspectra.operator.certificates import write_request
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.wire import RejectedError
from tests.faults.cluster import Cluster
from tests.faults.injection.targets import OUTAGE_DURATION, kill_all
from tests.faults.observer import TIMEOUT
from tests.faults.replica import Replica

INTERRUPTIONS = ("kill command", "kill replica", "kill all", "partition")
MAX_INTERRUPTION_DELAY = 1.0
"""About as long as a change takes after its first phase is published."""


async def resize_replicas(cluster: Cluster, random: Random) -> None:
    """Go from 3 replicas to 5 and back, or from 5 to 3 and back, with every interruption once."""
    steps = [add_replica, add_replica, remove_replica, remove_replica]
    steps = steps if len(cluster.replicas) == 3 else steps[::-1]
    for step, interruption in zip(steps, random.sample(INTERRUPTIONS, 4), strict=True):
        await step(cluster, random, interruption)
        await cluster.recover_replicas()
        await cluster.wait_for_commits()


async def move_replica(state: str, cluster: Cluster, random: Random) -> None:
    """Move a `running` or `dead` replica. It then returns with its old disk, and must stay out."""
    old = random.choice(cluster.replicas)
    await old.copy_disk()
    if state == "dead":
        await old.kill()
    await move_to_new_machine(cluster, random, random.choice(INTERRUPTIONS), old.name)
    await old.roll_back_disk()
    await old.start()
    await cluster.wait_until(
        "the old process learns of its move",
        lambda: "is not a replica in configuration" in old.log_path.read_text()[-300:],
    )
    await cluster.wait_for_commits()
    await old.destroy()


async def replace_dead_replica(cluster: Cluster, random: Random) -> None:
    """Remove a replica whose machine is lost, and add one with another name."""
    lost = random.choice(cluster.replicas)
    await lost.destroy()
    # A restart beside a lost replica can halt the cluster, so the addition takes none.
    steps = [
        partial(add_replica, cluster, random, "kill command"),
        partial(remove_replica, cluster, random, random.choice(INTERRUPTIONS), lost),
    ]
    for step in steps if len(cluster.replicas) == 3 else steps[::-1]:
        await step()


async def move_to_new_machine(
    cluster: Cluster, random: Random, interruption: str, name: str
) -> None:
    command, new = await _prepare_join(cluster, replica_changes.move_replica, name)
    await _run_change(cluster, random, interruption, command, new)


async def add_replica(cluster: Cluster, random: Random, interruption: str) -> None:
    name = f"replica-{len(cluster.machines) + 1}"
    command, new = await _prepare_join(cluster, replica_changes.add_replica, name)
    await _run_change(cluster, random, interruption, command, new)


async def remove_replica(
    cluster: Cluster, random: Random, interruption: str, replica: Replica | None = None
) -> None:
    replica = replica or random.choice(cluster.replicas)
    command = partial(replica_changes.remove_replica, name=replica.name)
    await _run_change(cluster, random, interruption, command)
    await replica.destroy()


async def _prepare_join(cluster: Cluster, command, name: str) -> tuple[partial, Replica]:
    """Return `command` with the address and certificate request of a new machine, and that one."""
    used_ports = {port for each in cluster.machines for port in (each.port, each.peer_port)}
    candidates = (allocate_local_addresses(1)[0] for _ in itertools.count())
    free = next(each for each in candidates if used_ports.isdisjoint({each.port, each.peer_port}))
    address = ReplicaAddress(name, cluster.addresses[0].host, free.port, free.peer_port)
    replica = await cluster.add_machine(address, f"{name}-at-{address.port}")
    write_request(replica.kit_directory)
    paths = {
        "request_path": replica.kit_directory / "request.pem",
        "output_directory": replica.kit_directory,
    }
    return partial(command, address=address, **paths), replica


async def _run_change(
    cluster: Cluster, random: Random, interruption: str, command, new: Replica | None = None
) -> None:
    """Run `command`, interrupt it, and repeat it twice. `new` starts once its kit is written."""
    kit_directory = cluster.directory / "kits" / "operator"
    running = [replica for replica in cluster.replicas if replica.is_running]
    async with OperatorClient(kit_directory, TIMEOUT) as operator:

        async def are_healthy() -> bool:
            statuses = (await operator.get_status()).replicas
            healthy_names = {each.name for each in statuses if each.is_healthy or each.slow_cause}
            return healthy_names == {replica.name for replica in running}

        await cluster.wait_until("exactly the running replicas are healthy", are_healthy)
        sequence = (await operator.get_configuration()).sequence
        attempt = asyncio.create_task(command(operator))

        async def wait_for_command(description: str, condition) -> None:
            await cluster.wait_until(
                description, lambda: (attempt.done() and attempt.result()) or condition()
            )

        if new:
            await wait_for_command("the kit is written", (new.kit_directory / "kit.json").exists)
            await new.start()
            running.append(new)
        await wait_for_command(
            "the change begins", lambda: operator.configuration.current.sequence > sequence
        )
        await asyncio.sleep(random.uniform(0, MAX_INTERRUPTION_DELAY))
        await _interrupt_change(cluster, random, interruption, running)
        attempt.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await attempt
    async with asyncio.timeout(TIMEOUT), OperatorClient(kit_directory, TIMEOUT) as operator:
        try:
            await command(operator)
        except RejectedError as error:
            # The last request of the cancelled command may still have been in progress.
            assert error.code == "conflict"
            await command(operator)
        final, records = await operator.get_configuration(), await operator.get_audit_log()
        await command(operator)
        assert await operator.get_audit_log() == records
    assert final.change is None
    cluster.select_replicas(final.replicas)


async def _interrupt_change(
    cluster: Cluster, random: Random, interruption: str, running: list[Replica]
) -> None:
    target = random.choice(running)
    if interruption == "partition":
        links = [(target.name, other.name) for other in running]
        cluster.network.block_links([*links, *(link[::-1] for link in links)])
        await asyncio.sleep(OUTAGE_DURATION)
        cluster.network.unblock_links()
    elif interruption != "kill command":
        killed = running if interruption == "kill all" else [target]
        await kill_all(killed)
        for replica in killed:
            await replica.start()
