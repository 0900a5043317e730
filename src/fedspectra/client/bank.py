"""The bank's loop: ingest, score, repair, train and submit, once per round."""

import asyncio
import logging
import zlib
from collections.abc import Callable
from contextlib import ExitStack
from functools import cached_property
from typing import NoReturn

import uvloop
from msgspec.structs import replace

from fedspectra.client.config import ClientConfig
from fedspectra.client.metrics import ClientMetrics
from fedspectra.client.participant import Participant
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.state_lock import try_lock_state
from fedspectra.graph.tables import BankSource
from fedspectra.learning import train_update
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


class Client:
    """One bank in the consortium.

    The next snapshot is ingested only after an update on the current one has been counted, so the
    detector sees the new rows of every snapshot. Ingest, repair and compaction run in threads, and
    no round waits for a repair or a compaction.
    """

    def __init__(self, config: ClientConfig) -> None:
        self.config = config
        self.client_id = read_kit(config.kit_directory, "bank").name
        self.metrics = ClientMetrics(config.kit_directory)
        self._entry: Contributor | None = None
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
            with unwrap_exception_group():
                async with self._task_group:
                    await participant.run(self.produce_update, self.observe_version)

    def observe_version(self, model_version: ModelVersion) -> None:
        """Record the decision about the bank, and use the time until the round starts."""
        self.metrics.record_version(model_version)
        if model_version.entry and model_version.entry != self._entry:
            self._log_decision(model_version.version, model_version.entry)
            self._entry = model_version.entry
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
        pinned = self.graphs.current
        assert pinned is not None, "a failed first ingest cancels the round"
        seed = zlib.crc32(f"{self.client_id} {model_version.version}".encode())
        with self.metrics.step_seconds.labels("training").time():
            arguments = (model_version.parameters, policy.model, policy.training, seed)
            result = await asyncio.to_thread(train_update, pinned.graph, *arguments)
        self._start_step("compaction", self.graphs.compact_store)
        return Update(pinned.graph.version, result.delta, pinned.report, result.validation)

    def select_source(self, model_version: ModelVersion) -> BankSource:
        """Return the files to ingest for the round that trains on `model_version`."""
        return replace(self.config.source, features=model_version.policy.model.feature_names)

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

    def _start_ingest(self, model_version: ModelVersion) -> None:
        current, entry = self.graphs.current, self._entry
        counted = (entry.snapshot, entry.snapshot_id) if entry else None
        if current and counted != (current.report.snapshot, current.report.snapshot_id):
            return
        source = self.select_source(model_version)
        is_trusted = bool(current and entry and not entry.flagged)
        self._start_step(
            "ingest",
            lambda: self.graphs.ingest_snapshot(source, is_current_trusted=is_trusted),
        )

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
