"""A group of banks without training: `client_process DIRECTORY INDEX...`."""

import asyncio
import json
import signal
import sys
import time
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.coordinator.workload import Workload, get_update_scale
from fedspectra.client.participant import Participant
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import SIGNATURE_NAMES, ScoreReport
from fedspectra.protocol.update import ModelVersion, Update

_SIGNATURE_COUNT = 16


def format_client_id(index: int) -> str:
    return f"bank-{index:05d}"


async def run_bank(
    workload: Workload, pattern: np.ndarray, directory: Path, index: int, fetches: list
) -> None:
    client_id = format_client_id(index)
    # Every statistic, on a new snapshot in every round: the most work that the detector can get.
    values = np.random.default_rng(index).normal(
        0.1, 0.001, (_SIGNATURE_COUNT, len(SIGNATURE_NAMES))
    )
    signatures = [
        {name: float(f"{value:.6g}") for name, value in zip(SIGNATURE_NAMES, row, strict=True)}
        for row in values
    ]

    async def produce_update(base: ModelVersion) -> Update:
        fetches.append((base.version, time.time()))
        if base.version > workload.last_version:
            await asyncio.Event().wait()
        if work_seconds := workload.get_work_seconds(index):
            await asyncio.sleep(work_seconds)
        graph_version = f"{index:016x}{base.version:016x}"
        return Update(
            graph_version=graph_version,
            delta={"values": pattern * np.float32(get_update_scale(index, base.version))},
            report=ScoreReport(
                graph_version=graph_version,
                snapshot=base.version + 1,
                snapshot_id=graph_version,
                scores=signatures[base.version % _SIGNATURE_COUNT],
            ),
            validation=ValidationMetrics(auprc=0.5, loss=0.1),
        )

    participant = Participant(directory / "banks" / client_id, directory / "state" / client_id)
    await participant.run(produce_update)


async def main(directory: Path, indices: list[int]) -> None:
    workload, fetches, stopped = Workload.read(directory), [], asyncio.Event()
    pattern = workload.create_pattern()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopped.set)
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(run_bank(workload, pattern, directory, index, fetches))
            for index in indices
        ]
        await stopped.wait()
        for task in tasks:
            task.cancel()
    (directory / f"clients-{indices[0]}.json").write_text(json.dumps(fetches))


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1]), list(map(int, sys.argv[2:]))))
