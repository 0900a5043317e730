"""The kits of the replicas, and the supervisor of one replica."""

import asyncio
import contextlib
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import aiohttp

from benchmarks.full_size.events import write_event
from benchmarks.full_size.machine import FEDSPECTRA, Machine, SupervisedProcess
from benchmarks.full_size.plan import Plan
from fedspectra.coordinator.etcd.storage import SOCKET_NAME
from fedspectra.operator import OperatorClient
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.kit import ReplicaAddress, read_kit
from fedspectra.protocol.status import ClusterStatus

_KILL_SHARE = 0.1
_POLL_INTERVAL, _ARMED_POLL_INTERVAL = 1.0, 0.02


def write_kits(plan: Plan, kits: Path, addresses: Sequence[ReplicaAddress]) -> None:
    """Write `plan` and the kits of the operator and the replicas to the new directory `kits`."""
    from benchmarks.full_size.workload import FEATURE_NAMES
    from fedspectra.coordinator.consortium import create_consortium
    from fedspectra.learning import create_initial_parameters
    from fedspectra.protocol.model import ModelSpec
    from fedspectra.protocol.policy import Policy, RoundPolicy

    model = ModelSpec(feature_names=FEATURE_NAMES)
    policy = Policy(model=model, rounds=RoundPolicy(round_interval=plan.interval))
    create_consortium(kits, policy, create_initial_parameters(model, plan.seed), addresses)
    plan.write(kits)


def run_replica(kits: Path, index: int, directory: Path, output_directory: Path) -> None:
    """Supervise the replica `index` of `kits` until SIGTERM."""
    plan, address = Plan.read(kits), read_kit(kits / "operator").replicas[index]
    machine = Machine(address.name, kits, directory, output_directory)
    kit = shutil.copytree(kits / "replicas" / address.name, machine.directory / "kit")
    process = SupervisedProcess(machine, address.name, [*FEDSPECTRA, "coordinator", kit])
    kills = {"aggregator": plan.kill_aggregator_round, "follower": plan.kill_follower_round}

    async def supervise_replica() -> None:
        operator = OperatorClient(machine.operator_kit, 5, address.url)
        async with operator, asyncio.TaskGroup() as tasks:
            tasks.create_task(process.run())
            tasks.create_task(process.record_usage(1))
            tasks.create_task(_record_etcd_terms(process))
            for role, number in kills.items():
                if number is not None:
                    tasks.create_task(_kill_during_uploads(plan, process, operator, role, number))

    asyncio.run(machine.run(supervise_replica()))


async def _record_etcd_terms(process: SupervisedProcess) -> NoReturn:
    """Record each change of the term or the leader that the replica's etcd member reports."""
    recorded = None
    while True:
        await asyncio.sleep(_POLL_INTERVAL)
        paths = (Path(f"/proc/{each.pid}/cwd/{SOCKET_NAME}") for each in process.list_processes())
        with contextlib.suppress(OSError, aiohttp.ClientError, KeyError):
            for path in filter(Path.is_socket, paths):
                connector, timeout = aiohttp.UnixConnector(str(path)), aiohttp.ClientTimeout(5)
                async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
                    reply = await session.post("http://localhost/v3/maintenance/status", json={})
                    status = await reply.json()
                term, leader = int(status["raftTerm"]), status.get("leader")
                if recorded != (term, leader):
                    recorded, is_leader = (term, leader), leader == status["header"]["member_id"]
                    write_event(process.event_path, "etcd", term=term, is_leader=is_leader)


async def _kill_during_uploads(
    plan: Plan, process: SupervisedProcess, operator: OperatorClient, role: str, number: int
) -> None:
    """Kill the replica, if it has `role` before the uploads of the round `number`.

    If those pass between two polls, kill it in the next round.
    """
    await operator.wait_for_version(number - 1)
    status = await _read_status(operator)
    if _find_replica(status, role) != status.replica:
        return
    while True:
        current = (status := await _read_status(operator)).round
        reported_count = len(current.reported_clients)
        if _KILL_SHARE * plan.banks <= reported_count < plan.banks and (
            current.phase != "aggregating"
        ):
            process.kill_processes(
                plan.replica_downtime, role=role, round=current.number, reported=reported_count
            )
            return
        await asyncio.sleep(min(max(-current.elapsed_seconds, _ARMED_POLL_INTERVAL), 10))


async def _read_status(operator: OperatorClient) -> ClusterStatus:
    while True:
        with contextlib.suppress(FedspectraError):
            if (status := await operator.get_status()).has_majority:
                return status
        await asyncio.sleep(_POLL_INTERVAL)


def _find_replica(status: ClusterStatus, role: str) -> str:
    """Return the name of the aggregator, or else of the last other replica."""
    is_aggregator = role == "aggregator"
    return max(each.name for each in status.replicas if each.is_aggregator == is_aggregator)
