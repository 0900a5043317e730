"""The process that runs one or more simulated banks."""

import asyncio
import os
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

import pyarrow

from fedspectra.client.bank import Client
from fedspectra.client.config import ClientConfig
from fedspectra.client.correction import CorrectionFitter
from fedspectra.client.participant import Participant
from fedspectra.client.prediction import score_accounts, write_scores
from fedspectra.client.repairs import Repairer
from fedspectra.kernels.threads import set_thread_count
from fedspectra.operator.run_layout import RunLayout
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.signature.stream.store import StreamStore
from fedspectra.simulation.cluster.feed import Feed
from fedspectra.system.event_loop import run_event_loop
from fedspectra.tables import BankSource

_POLL_INTERVAL = 0.2
_START_TIME = 1_800_000_000
"""The simulated time of the first snapshot. No decision depends on its value."""


@dataclass(frozen=True, kw_only=True)
class BankPlan:
    """What one simulated bank does."""

    kit_directory: Path
    feed: Feed
    round_count: int
    """The snapshots are spread evenly over this many rounds."""
    repair: bool
    slowdown: float
    """Factor on the time that the bank takes for a round."""
    extra_round_slowdown: float = 1.0
    """The least factor after `round_count` rounds. Those rounds only serve to count a straggler's
    remaining snapshots, and at full speed they would make its updates stale."""


class SimulatedClient(Client):
    """The production client, fed with a dataset's snapshots in order."""

    poll_interval = None

    def __init__(self, plan: BankPlan) -> None:
        source = plan.feed.create_source(0)
        super().__init__(
            ClientConfig(
                kit_directory=plan.kit_directory,
                state_directory=plan.kit_directory / "state",
                source=source,
                repair=plan.repair,
                matching=plan.feed.is_stream and "src_bank" in source.columns,
            )
        )
        self._plan = plan
        self._delivered_index = 0
        self._previous_duration = 0.0

    def read_clock(self) -> float:
        """Return the simulated time, which each delivered snapshot advances by one slot."""
        return _START_TIME + SLOT_SECONDS * self._delivered_index

    def select_source(self, model_version: ModelVersion) -> BankSource | None:
        """Return the next snapshot that is due. A full window waits until the last one counted."""
        count, feed = self._count_snapshots(), self._plan.feed
        is_counted = count <= (self._entry.snapshot if self._entry else 0) and not any(
            each.queue.has_unsent_evidence for each in (self._counterparties, self._source_totals)
        )
        if not (feed.is_stream or is_counted):
            return None
        self._delivered_index = min(self._find_due_index(model_version), count)
        return feed.create_source(self._delivered_index)

    def handle_failure(self, step: str, error: FedspectraError | OSError) -> None:
        """Stop the simulation: unlike a bank's files, a dataset is never corrected later."""
        raise error

    async def produce_update(self, model_version: ModelVersion) -> Update:
        """Train, then sleep for the rest of a straggler's time."""
        # The clock skips the 5 minutes between two rounds, in which a late comparison finishes.
        await self._counterparties.wait_for_exchange()
        await self._source_totals.wait_for_comparison()
        # Part files keep arriving during the rounds that a bank misses.
        while self._plan.feed.is_stream and self._count_snapshots() < self._find_due_index(
            model_version
        ):
            self._start_ingest(model_version)
            await self._steps.wait_for_step("ingest")
        started_at = time.monotonic()
        update = await super().produce_update(model_version)
        if model_version.version > 0:  # The first round includes the process's start-up.
            slowdown = self._plan.slowdown
            if model_version.version >= self._plan.round_count:
                slowdown = max(slowdown, self._plan.extra_round_slowdown)
            # A one-time cost, such as compiling a kernel, is in only one of two rounds.
            duration = time.monotonic() - started_at
            await asyncio.sleep((slowdown - 1) * min(duration, self._previous_duration))
            self._previous_duration = duration
        return update

    def write_results(self, model_version: ModelVersion, layout: RunLayout) -> None:
        """Score every account of the last snapshot under `model_version`."""
        indices = range(self._count_snapshots(), len(self._plan.feed.snapshots))
        for index in indices:
            self.graphs.ingest_snapshot(self._plan.feed.create_source(index), model_version)
        # A new repairer fits the repair under the final version, and reports it without delay.
        repairer = Repairer(self.graphs, self.config)
        repairer.update_repair(model_version)
        assert self.graphs.current is not None
        CorrectionFitter(self.config.state_directory).update_correction(
            self.graphs.current, model_version
        )
        scores = score_accounts(
            self.graphs.current.graph, model_version, self.config.state_directory
        )
        write_scores(scores, layout.get_predictions_path(self.client_id))
        if repairer.report_path.exists():
            destination = layout.directory / "repairs" / f"{self.client_id}.parquet"
            destination.parent.mkdir(exist_ok=True)
            shutil.copyfile(repairer.report_path, destination)

    def _find_due_index(self, model_version: ModelVersion) -> int:
        snapshot_count = len(self._plan.feed.snapshots)
        return min(
            model_version.version * snapshot_count // self._plan.round_count, snapshot_count - 1
        )

    def _count_snapshots(self) -> int:
        return self.graphs.current.report.snapshot if self.graphs.current else 0


def run_banks(
    plans: list[BankPlan], layout: RunLayout, final_version_path: Path, thread_count: int
) -> None:
    """Train until `final_version_path` names the last version, then write the predictions."""
    # In production the coordinators have machines of their own, so here they get priority.
    os.nice(10)
    os.environ["POLARS_MAX_THREADS"] = str(thread_count)
    pyarrow.set_cpu_count(thread_count)
    set_thread_count(thread_count)
    # A simulated round stands for 5 minutes, within which a real bank fits its baseline.
    StreamStore.scans_in_background = False
    clients = [SimulatedClient(plan) for plan in plans]
    # Closing the event loop waits for the ingests and repairs that are still running.
    model_versions = run_event_loop(_train_clients(clients, final_version_path))
    for client, model_version in zip(clients, model_versions, strict=True):
        client.write_results(model_version, layout)


async def _train_clients(
    clients: list[SimulatedClient], final_version_path: Path
) -> list[ModelVersion]:
    """Return the final version as each of `clients` sees it."""
    tasks = [asyncio.create_task(client.run()) for client in clients]
    while not final_version_path.exists():
        failed_tasks, _ = await asyncio.wait(tasks, timeout=_POLL_INTERVAL)
        for task in failed_tasks:
            task.result()
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    final_version = int(final_version_path.read_text())
    model_versions = []
    for config in (client.config for client in clients):
        async with Participant(
            config.kit_directory, config.state_directory, averages_versions=True
        ) as participant:
            model_versions.append(await participant.fetch_version(final_version, timeout=None))
    return model_versions
