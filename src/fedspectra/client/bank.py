"""The bank's process: it ingests and repairs continuously, and trains once per round."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import cached_property, partial
from typing import NoReturn

import uvloop

from fedspectra.client.config import ClientConfig
from fedspectra.client.metrics import ClientMetrics
from fedspectra.client.model_cache import load_model_version, save_model_version
from fedspectra.client.participant import Participant
from fedspectra.client.scored_graphs import ScoredGraph, ScoredGraphs
from fedspectra.client.state_lock import try_lock_state
from fedspectra.client.updates import create_update
from fedspectra.graph.tables import BankSource
from fedspectra.protocol.allocator import share_malloc_arena
from fedspectra.protocol.errors import (
    ConfigurationError,
    FedspectraError,
    StorageError,
    unwrap_exception_group,
)
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.update import ModelVersion, Update

logger = logging.getLogger(__name__)

INGEST_SHARE_OF_DEADLINE = 0.25
"""A round waits this share of its deadline for an ingest, then trains on the previous graph."""
_RETRY_DELAY_FACTOR = 4


class Client:
    """One bank in the consortium.

    Ingest waits for neither a round nor a quorum, so several snapshots can pass between two
    updates. Ingest, repair and compaction run in threads.
    """

    poll_interval: float | None = 5.0
    """Seconds between two checks of the input files. None checks them only once per round."""

    def __init__(self, config: ClientConfig) -> None:
        self.config = config
        self.client_id = read_kit(config.kit_directory, "bank").name
        self.metrics = ClientMetrics(config.kit_directory)
        self._entry: Contributor | None = None
        self._model_version: ModelVersion | None = None
        self._pinned: ScoredGraph | None = None
        self._steps: dict[str, asyncio.Task[None]] = {}
        self._task_group = asyncio.TaskGroup()
        self._repaired_snapshot_id: str | None = None
        self._repair_version = 0

    @cached_property
    def graphs(self) -> ScoredGraphs:
        """The bank's graph versions."""
        return ScoredGraphs.open_or_reset(self.config.state_directory)

    async def run(self) -> NoReturn:
        """Take part in every round until cancelled."""
        share_malloc_arena()
        with ExitStack() as stack:
            if not stack.enter_context(try_lock_state(self.config.state_directory)):
                raise ConfigurationError(
                    f"{self.config.state_directory} is in use by another fedspectra process. "
                    "Stop that process, or give each client its own state_directory."
                )
            if self.config.metrics_port is not None:
                stack.enter_context(self.metrics.serve_metrics(self.config.metrics_port))
            participant = Participant(self.config.kit_directory, self.config.state_directory)
            self._model_version = load_model_version(self.config.state_directory)
            with unwrap_exception_group():
                async with self._task_group:
                    self._task_group.create_task(self._poll_files())
                    await participant.run(self.produce_update, self.observe_version)

    def observe_version(self, model_version: ModelVersion) -> None:
        """Record the decision about the bank, and use the time until the round starts."""
        self.metrics.record_version(model_version)
        self._model_version = model_version
        self._start_step(
            "model_saving", lambda: save_model_version(self.config.state_directory, model_version)
        )
        if model_version.entry and model_version.entry != self._entry:
            self._log_decision(model_version.version, model_version.entry)
            self._entry = model_version.entry
            for counted in (self._pinned, self.graphs.current):
                if counted and counted.graph.version == self._entry.graph_version:
                    self.graphs.record_decision(counted, self._entry)
        if self._get_diagnosis():
            # A flagged bank ingests early, so that a paced round finds the repair finished.
            self._start_ingest(model_version)
            self._start_repair(model_version)
        elif self.graphs.current and self.graphs.current.report.repaired_scores is not None:
            self._start_step("repair", self.graphs.remove_overlay)

    async def produce_update(self, model_version: ModelVersion) -> Update:
        """Bring the graph up to date, pin one version of it, and train on that version."""
        policy = model_version.policy
        self._start_ingest(model_version)
        if ingest := self._steps.get("ingest"):
            timeout = INGEST_SHARE_OF_DEADLINE * policy.rounds.round_deadline
            await asyncio.wait([ingest], timeout=timeout if self.graphs.current else None)
        self._pinned = pinned = self.graphs.current
        assert pinned is not None, "a failed first ingest cancels the round"
        with self.metrics.step_seconds.labels("training").time():
            update = await asyncio.to_thread(create_update, pinned, model_version, self.client_id)
        self._start_step("compaction", self.graphs.compact_store)
        return update

    def select_source(self, model_version: ModelVersion) -> BankSource | None:
        """Return the files to ingest now, or None to keep the current snapshot."""
        return self.config.source

    def handle_failure(self, step: str, error: FedspectraError | OSError) -> None:
        """Report a failed background step. The bank keeps training if it has a graph."""
        if self.graphs.current is None:
            raise error
        if not self.graphs.store.directory.exists():
            raise StorageError(
                f"{self.graphs.store.directory} was deleted. Start the client again to rebuild it."
            ) from error
        self.metrics.step_failures.labels(step).inc()
        logger.error(
            "%s: %s failed, so training continues on snapshot %d: %s",
            self.client_id,
            step,
            self.graphs.current.report.snapshot,
            error,
        )

    def _get_diagnosis(self) -> Diagnosis | None:
        """Return the diagnosis that a repair should act on, if any."""
        return self._entry.diagnosis if self._entry and self.config.repair else None

    async def _poll_files(self) -> None:
        """Ingest whatever has changed, under the latest version that the bank has received."""
        delay = self.poll_interval
        while self.poll_interval and delay:
            await asyncio.sleep(delay)
            if (model_version := self._model_version) is None:
                continue
            before, started_at = self.graphs.current, time.monotonic()
            self._start_ingest(model_version)
            await asyncio.wait([self._steps["ingest"]])
            delay = self.poll_interval
            if self.graphs.current is before:
                # A large invalid file must not keep the machine busy with retries.
                delay += _RETRY_DELAY_FACTOR * (time.monotonic() - started_at)
            else:
                self._start_step("compaction", self.graphs.compact_store)
                if self._get_diagnosis():
                    self._start_repair(model_version)

    def _start_ingest(self, model_version: ModelVersion) -> None:
        if source := self.select_source(model_version):
            self._start_step("ingest", partial(self.graphs.ingest_snapshot, source, model_version))

    def _start_repair(self, model_version: ModelVersion) -> None:
        def repair_if_due() -> None:
            current, diagnosis = self.graphs.current, self._get_diagnosis()
            if current is None or diagnosis is None:
                return
            # Early versions are poor judges, so a lasting snapshot is repaired again each time
            # that the version number has doubled.
            is_repaired = current.graph.snapshot_id == self._repaired_snapshot_id
            if is_repaired and model_version.version < 2 * self._repair_version:
                return
            self.graphs.repair_snapshot(diagnosis, model_version)
            self._repaired_snapshot_id = current.graph.snapshot_id
            self._repair_version = model_version.version

        self._start_step("repair", repair_if_due, after=self._steps.get("ingest"))

    def _start_step(
        self, step: str, function: Callable[[], None], after: asyncio.Task[None] | None = None
    ) -> None:
        """Run `function` in a thread once `after` is done, unless `step` is already running."""

        async def run_step() -> None:
            if after:
                await after
            try:
                with self.metrics.step_seconds.labels(step).time():
                    await asyncio.to_thread(function)
            except (FedspectraError, OSError) as error:
                self.handle_failure(step, error)

        if step not in self._steps or self._steps[step].done():
            self._steps[step] = self._task_group.create_task(run_step())

    def _log_decision(self, version: int, entry: Contributor) -> None:
        summary = (
            f"{self.client_id}: version {version}: snapshot {entry.snapshot} has "
            f"trust {entry.trust:.3f} and weight {entry.weight:.3g}"
        )
        if entry.diagnosis is None:
            logger.info("%s", summary)
            return
        diagnosis = entry.diagnosis
        evidence = ", ".join(f"{name} {value:+.1f}" for name, value in diagnosis.evidence.items())
        logger.warning(
            "%s. The bank is FLAGGED: %s fault in about %.0f%% of the rows since snapshot %d "
            "(deviations: %s). `fedspectra inspect` lists suspect rows.",
            summary,
            diagnosis.kind,
            100 * diagnosis.rate,
            diagnosis.first_snapshot,
            evidence,
        )


def run_client(config: ClientConfig) -> NoReturn:
    """Take part in every round as the bank that `config` describes, until interrupted."""
    uvloop.run(Client(config).run())
