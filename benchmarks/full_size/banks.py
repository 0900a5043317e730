"""The supervisor of one machine's banks: their tables, their clients and their deliveries."""

import asyncio
import contextlib
import json
import multiprocessing
import os
import shutil
import sys
from collections.abc import Awaitable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.full_size.events import select_events, write_event
from benchmarks.full_size.machine import FEDSPECTRA, Machine, SupervisedProcess, sleep_until
from benchmarks.full_size.plan import Plan, get_bank_id
from benchmarks.full_size.workload import Workload, get_hidden_path
from fedspectra.operator import OperatorClient
from fedspectra.operator.certificates import write_request
from fedspectra.protocol.evidence import SLOT_SECONDS

_CONFIGURATION = """[input]
accounts = "accounts"
transfers = "transfers"
[input.columns]
src_bank = "src_bank"
dst_bank = "dst_bank"
[reconciliation]
matching = true
[output]
scores = "scores"
"""
_ENROLLMENT_ATTEMPT_COUNT = 5


def run_banks(
    kits: Path, banks: Sequence[int], start_time: int, directory: Path, output_directory: Path
) -> None:
    """Run `banks` until the plan's last round has been scored, or until SIGTERM."""
    plan = Plan.read(kits)
    machine = Machine(f"machine-{min(banks):03}", kits, directory, output_directory)
    asyncio.run(machine.run(_supervise_banks(plan, machine, banks, start_time)))


async def _supervise_banks(
    plan: Plan, machine: Machine, banks: Sequence[int], start_time: int
) -> None:
    await _enroll_banks(plan, machine, banks)
    core_count, account_counts = len(os.sched_getaffinity(0)), plan.account_counts
    writers = ProcessPoolExecutor(min(core_count, len(banks)), multiprocessing.get_context("spawn"))
    async with OperatorClient(machine.operator_kit) as operator, asyncio.TaskGroup() as tasks:
        clients, bank_tasks = {}, []
        for bank in banks:
            directory = machine.directory / get_bank_id(bank)
            share = account_counts[bank] / account_counts[banks].sum()
            clients[bank] = _create_client(machine, directory, max(1, round(share * core_count)))
            writing = writers.submit(Workload(plan, bank, start_time).write_tables, directory)
            # The banks' exports end between 2 and 30 s after their slot.
            delivery_time = start_time + SLOT_SECONDS + 2 + bank * 7 % 29
            run = _run_bank(
                plan, clients[bank], directory, asyncio.wrap_future(writing), delivery_time
            )
            bank_tasks.append(tasks.create_task(run))
        writers.shutdown(wait=False)
        if plan.restart_round is not None:
            await operator.wait_for_version(plan.restart_round - 1)
            await _wait_for_update(clients.values(), plan.restart_round - 1)
            for bank in filter(plan.is_restarted, banks):
                clients[bank].kill_processes(0, round=plan.restart_round)
        await operator.wait_for_version(plan.rounds)
        await asyncio.sleep(plan.interval / 3)
        for task in bank_tasks:
            task.cancel()


async def _wait_for_update(clients: Iterable[SupervisedProcess], base_version: int) -> None:
    """Return once one of `clients` has trained on `base_version` or a later version."""
    with contextlib.ExitStack() as stack:
        paths = filter(Path.exists, (each.event_path for each in clients))
        files = [stack.enter_context(path.open()) for path in paths]
        while True:
            lines = (line for file in files for line in file.readlines())
            # A read during a write can return a part of a line.
            events = (json.loads(each) for each in lines if each[0] + each[-1] == "{\n")
            if any(each["base"] >= base_version for each in select_events(events, "update")):
                return
            await asyncio.sleep(0.02)


async def _enroll_banks(plan: Plan, machine: Machine, banks: Sequence[int]) -> None:
    requests, certificates = machine.directory / "requests", machine.directory / "certificates"
    requests.mkdir()
    rows = ["bank_id,account_count\n"]
    for bank in banks:
        kit = machine.directory / get_bank_id(bank) / "kit"
        write_request(kit)
        shutil.copy(kit / "request.pem", requests / f"{get_bank_id(bank)}.pem")
        rows.append(f"{get_bank_id(bank)},{plan.account_counts[bank]}\n")
    (requests / "banks.csv").write_text("".join(rows))
    arguments = (machine.operator_kit, requests, "--output", certificates, "--timeout", "120")
    for _ in range(_ENROLLMENT_ATTEMPT_COUNT):
        command = await asyncio.create_subprocess_exec(
            *FEDSPECTRA, "enroll-all", *arguments, stdout=asyncio.subprocess.DEVNULL
        )
        if await command.wait() == 0:
            break
    else:
        raise RuntimeError(f"enroll-all has failed {_ENROLLMENT_ATTEMPT_COUNT} times")
    for bank_id in map(get_bank_id, banks):
        kit = machine.directory / bank_id / "kit"
        shutil.copytree(certificates / bank_id, kit, dirs_exist_ok=True)


def _create_client(machine: Machine, directory: Path, thread_count: int) -> SupervisedProcess:
    (config_path := directory / "bank.toml").write_text(_CONFIGURATION)
    tracer = (sys.executable, "-m", "benchmarks.full_size.traced_client")
    command = [*tracer, machine.get_event_path(directory.name), "client", config_path]
    variables = ("NUMBA_NUM_THREADS", "POLARS_MAX_THREADS", "OMP_NUM_THREADS")
    environment = dict.fromkeys(variables, str(thread_count))
    return SupervisedProcess(machine, directory.name, command, **environment)


async def _run_bank(
    plan: Plan, client: SupervisedProcess, directory: Path, writing: Awaitable, delivery_time: int
) -> None:
    """Start `client` after `writing`, and deliver one part per slot from `delivery_time`."""
    await writing
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(client.run())
        tasks.create_task(client.record_usage(10))
        for part in range(plan.part_count):
            await sleep_until(delivery_time + part * SLOT_SECONDS)
            path = get_hidden_path(directory, part)
            path.rename(path.with_name(path.name.removeprefix(".")))
            write_event(client.event_path, "delivery", part=part)
