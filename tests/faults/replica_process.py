"""Runs the real replica with failpoints, a skewable clock and an unreliable link to its etcd."""

import asyncio
import contextlib
import dataclasses
import json
import logging
import os
import random
import sys
from pathlib import Path

import uvloop

from fedspectra.coordinator.config import load_replica_config
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdUnavailableError
from fedspectra.coordinator.http import worker_pool
from fedspectra.coordinator.server import run_replica
from fedspectra.coordinator.storage import packing
from tests.faults.failpoints import (
    ACCEPT_STEPS,
    COMMIT_STEPS,
    OPERATOR_STEPS,
    PACK_STEPS,
    Failpoints,
    replace_function,
)
from tests.faults.processes import serve_commands
from tests.faults.seeded_bugs import SEEDED_BUGS

MAX_TRANSACTION_DELAY = 1.0


class SkewedClock:
    """Replaces the wall clock of this process."""

    def __init__(self) -> None:
        self._offset = 0.0
        replace_function("time:time", lambda read_time: lambda: read_time() + self._offset)

    def set_offset(self, offset: float) -> None:
        self._offset = offset


class UnreliableTransactions:
    """Fails transactions that were applied, or that are applied later, or both."""

    def __init__(self) -> None:
        self._probability = 0.0
        self._tasks: set[asyncio.Task] = set()
        replace_function(
            "fedspectra.coordinator.etcd.gateway:EtcdGateway.transact", self._wrap_transaction
        )

    def set_probability(self, probability: float) -> None:
        self._probability = probability

    def _wrap_transaction(self, transact):
        async def apply_later(*arguments, **options):
            await asyncio.sleep(random.random() ** 3 * MAX_TRANSACTION_DELAY)
            with contextlib.suppress(EtcdError):
                await transact(*arguments, **options)

        async def transact_unreliably(*arguments, **options):
            if random.random() >= self._probability:
                return await transact(*arguments, **options)
            schedule = random.choice([["now"], ["later"], ["now", "later"]])
            if "now" in schedule:
                await transact(*arguments, **options)
            if "later" in schedule:
                self._tasks.add(task := asyncio.create_task(apply_later(*arguments, **options)))
                task.add_done_callback(self._tasks.discard)
            raise EtcdUnavailableError("injected timeout")

        return transact_unreliably


class EtcdCrashLoop:
    """Kills the etcd child, and each later one after a random part of `max_lifetime` seconds."""

    def __init__(self) -> None:
        self._max_lifetime: float | None = None
        self._process = None
        replace_function("fedspectra.coordinator.etcd.process:_start_process", self._wrap_start)

    def set_max_lifetime(self, max_lifetime: float | None) -> None:
        self._max_lifetime = max_lifetime
        if max_lifetime is not None and self._process:
            self._process.kill()

    def _wrap_start(self, start_process):
        def start_and_kill_process(*arguments):
            self._process = process = start_process(*arguments)
            if (max_lifetime := self._max_lifetime) is not None:
                asyncio.get_running_loop().call_later(random.uniform(0, max_lifetime), process.kill)
            return process

        return start_and_kill_process


def main(kit_directory: str, data_directory: str, etcd_binary: str, options: str) -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    _, seeded_bug = json.loads(options)
    config = load_replica_config(Path(kit_directory), Path(data_directory), Path(etcd_binary))
    proxy_directory = Path(data_directory).parents[1] / "proxy-ports"

    def get_proxy_endpoint(peer):
        return peer.host, int((proxy_directory / f"{config.address.port}-{peer.port}").read_text())

    if proxy_directory.exists():
        config = dataclasses.replace(config, get_endpoint=get_proxy_endpoint)
    if version_count := os.environ.get("PACK_VERSION_COUNT"):
        packing.MAX_PACK_VERSION_COUNT = packing.UNPACKED_VERSION_COUNT = int(version_count)
    if byte_count := os.environ.get("PACK_BYTES"):
        packing.PACK_BYTES = int(byte_count)
    if demotion_timeout := os.environ.get("DEMOTION_TIMEOUT"):
        config = dataclasses.replace(config, demotion_timeout=float(demotion_timeout))
    if bank_count := os.environ.get("BANKS_PER_WORKER"):
        worker_pool.BANKS_PER_WORKER = int(bank_count)
    if seeded_bug:
        replace_function(*SEEDED_BUGS[seeded_bug])
    failpoints = Failpoints(ACCEPT_STEPS | COMMIT_STEPS | OPERATOR_STEPS | PACK_STEPS)
    serve_commands(
        {
            "arm_failpoint": failpoints.arm_failpoint,
            "crash_etcd": EtcdCrashLoop().set_max_lifetime,
            "skew_clock": SkewedClock().set_offset,
            "impair_transactions": UnreliableTransactions().set_probability,
        }
    )
    uvloop.run(run_replica(config))


if __name__ == "__main__":
    main(*sys.argv[1:])
