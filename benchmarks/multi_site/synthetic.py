"""Banks that run the real protocol client, but sleep in place of training."""

import asyncio
import logging
import multiprocessing
import os
from pathlib import Path

import numpy as np
import uvloop

from fedspectra.client.participant import Participant
from fedspectra.protocol.update import ModelVersion, Update
from tests.faults.workload import create_update

VALUE_COUNT = 25_000
"""As many as the default model has."""
WORK_SECONDS = 2.0
STRAGGLER_STRIDE = 50
STRAGGLER_SLOWDOWN = 10.0


def run_shard(directory: Path, shard: int, shard_count: int) -> None:
    """Run every `shard_count`-th bank, in one process per core, until interrupted."""
    banks = list(enumerate(sorted((directory / "kits" / "banks").iterdir())))[shard::shard_count]
    count = min(len(os.sched_getaffinity(0)), len(banks))
    with multiprocessing.Pool(count) as pool:
        pool.map(_run_process, [banks[start::count] for start in range(count)])


def _run_process(banks: list[tuple[int, Path]]) -> None:
    async def run_banks() -> None:
        await asyncio.gather(*(_run_bank(*bank) for bank in banks))

    logging.basicConfig(level=logging.INFO, format="%(created).2f %(message)s")
    uvloop.run(run_banks())


async def _run_bank(index: int, kit_directory: Path) -> None:
    random = np.random.default_rng(index)

    async def produce_update(base: ModelVersion) -> Update:
        await asyncio.sleep(WORK_SECONDS * (1 if index % STRAGGLER_STRIDE else STRAGGLER_SLOWDOWN))
        return create_update(kit_directory.name, base.version, base.parameters, random)

    await Participant(kit_directory, kit_directory / "state").run(produce_update)
