"""`python -m benchmarks.bank_memory.counterparties DIRECTORY SECONDS`: the bank's 399 peers.

Every so many seconds, each exchanges counts and hashes of its own side of the bank's latest files,
with the client's code and through the replicas. They send no updates.
"""

import asyncio
import sys
import time
from pathlib import Path

import polars as pl

from benchmarks.bank_scale.dataset import OTHER_BANK_CODES, OWN_BANK_CODE
from fedspectra.client.config import ClientConfig
from fedspectra.client.counterparties import CounterpartyWorker
from fedspectra.client.health import Health
from fedspectra.client.metrics import ClientMetrics
from fedspectra.client.participant import Participant
from fedspectra.client.steps import StepRunner
from fedspectra.graph.build import build_graph
from fedspectra.reconciliation.session import Round
from fedspectra.reconciliation.timeline import build_timeline
from fedspectra.tables import BankSource

_HISTORY_SHARE = 0.1
"""Of the bank's files: nine days."""


class Counterparty:
    def __init__(self, directory: Path, name: str, tasks: asyncio.TaskGroup) -> None:
        kit_directory = directory / "run" / "banks" / name
        config = ClientConfig(
            kit_directory=kit_directory,
            state_directory=kit_directory / "state",
            source=BankSource(accounts=directory / "accounts", transfers=directory / "transfers"),
            matching=True,
        )
        config.state_directory.mkdir(exist_ok=True)
        health = Health.load(config.state_directory)
        steps = StepRunner(health, ClientMetrics(kit_directory, health), print)
        self._worker = CounterpartyWorker(config, steps)
        tasks.create_task(self._worker.run(Participant(kit_directory, config.state_directory)))
        self._accounts, self._graph, self._timeline = pl.DataFrame(), None, None

    async def run_round(self, new_rows: pl.DataFrame | None) -> None:
        if new_rows is not None:
            ids = new_rows.select(account_id="own_id", feature=0.0)
            self._accounts = pl.concat([self._accounts, ids]).unique(maintain_order=True)
            rows = new_rows.drop("own_id", "bank")
            self._graph = build_graph(self._accounts, rows, self._graph, append=True)
            self._timeline = build_timeline(self._graph, self._timeline)
        if self._graph:
            self._worker.start_round(Round(self._graph, self._timeline, time.time(), None))
            await self._worker.wait_for_exchange()


def _read_rows(paths: list[Path]) -> pl.DataFrame:
    """Return the rows with a counterparty, with its code as `bank` and its account as `own_id`."""
    when_inbound = pl.when(pl.col("dst_bank") == OWN_BANK_CODE)
    return (
        pl.scan_parquet(paths)
        .filter(pl.col("src_bank") != pl.col("dst_bank"))
        .with_columns(
            bank=when_inbound.then("src_bank").otherwise("dst_bank"),
            own_id=when_inbound.then("src").otherwise("dst"),
        )
        .collect()
    )


async def run_counterparties(directory: Path, round_interval: float) -> None:
    paths = sorted((directory / "transfers").glob("part-*"))
    last_path = paths[-2 - int(_HISTORY_SHARE * (len(paths) - 2))]
    async with asyncio.TaskGroup() as tasks:
        peers = {name: Counterparty(directory, name, tasks) for name in OTHER_BANK_CODES}
        while True:
            started_at, rows = time.monotonic(), {}
            if paths := sorted(p for p in last_path.parent.glob("part-*") if p > last_path):
                rows, last_path = _read_rows(paths).partition_by("bank", as_dict=True), paths[-1]
            for name, peer in peers.items():
                await peer.run_round(rows.get((name,)))
            print(f"A round took {time.monotonic() - started_at:.1f} s", flush=True)
            await asyncio.sleep(started_at + round_interval - time.monotonic())


if __name__ == "__main__":
    asyncio.run(run_counterparties(Path(sys.argv[1]), float(sys.argv[2])))
