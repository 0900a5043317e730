"""The bank's process: it ingests and repairs continuously, and trains once per round."""

import asyncio
import itertools
import logging
import time
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import cached_property, partial
from typing import NoReturn

import msgspec

from fedspectra.client.clock_steps import ClockSteps
from fedspectra.client.config import ClientConfig
from fedspectra.client.correction import CorrectionFitter
from fedspectra.client.counterparties import CounterpartyWorker
from fedspectra.client.feature_monitor import FeatureMonitor
from fedspectra.client.feed import FeedObserver
from fedspectra.client.health import Health
from fedspectra.client.metrics import ClientMetrics
from fedspectra.client.model_cache import load_model_version, save_model_version
from fedspectra.client.notifier import Notifier
from fedspectra.client.participant import Participant
from fedspectra.client.readiness import ModelReadiness
from fedspectra.client.renewal import follow_renewals
from fedspectra.client.repairs import Repairer
from fedspectra.client.scored_graphs import ScoredGraph, ScoredGraphs
from fedspectra.client.scoring.loops import ScoringLoops
from fedspectra.client.scoring.publisher import ScorePublisher
from fedspectra.client.source_totals import SourceTotalsWorker
from fedspectra.client.standby.exchange import DirectiveExchange
from fedspectra.client.standby.snapshots import UNKNOWN_SNAPSHOT, SnapshotNames
from fedspectra.client.steps import StepRunner
from fedspectra.client.updates import create_update
from fedspectra.client.volume_origins import SharedOrigin
from fedspectra.client.watcher import PartWatcher
from fedspectra.detection.explanation import get_advice, summarize_fault
from fedspectra.detection.incident_reports import format_report
from fedspectra.detection.reconciliation.diagnosis import describe_disagreement
from fedspectra.protocol.errors import (
    ConfigurationError,
    FedspectraError,
    translate_os_errors,
    unwrap_exception_group,
)
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.reconciliation.session import Round
from fedspectra.system.allocator import share_malloc_arena
from fedspectra.system.event_loop import run_event_loop
from fedspectra.system.locks import try_lock_state
from fedspectra.tables import BankSource

logger = logging.getLogger(__name__)

INGEST_SHARE_OF_DEADLINE = 0.25
"""A round waits this share of its deadline for an ingest, then trains on the previous graph."""
EVIDENCE_TIMEOUT = 1.0
"""Seconds that a trained update waits for comparisons that could not run before its round. Later
evidence goes with the next."""
_RETRY_DELAY_FACTOR = 4
_MAX_RETRY_DELAY = 60.0
_MAX_COMPACTION_INTERVAL = 600.0
"""Garbage collection also erases closed accounts, so it runs even if nothing has changed."""
_WARNING_INTERVAL = 300.0
_LOCK_RETRY_DELAY = 0.2
_CLIENT_LOCK_NAME = "running.lock"
"""Unlike the lock of the state, no command takes it."""


class Client:
    """One bank in the consortium.

    Ingest waits for neither a round nor a quorum, so several snapshots can pass between two
    updates. Ingest, repair, compaction and scoring run in threads.
    """

    poll_interval: float | None = 5.0
    """Seconds between two checks of the input files. None checks them only once per round."""

    def __init__(self, config: ClientConfig, *, is_standby: bool = False) -> None:
        """A standby sends updates only while the bank's other client sends none."""
        self.config, self._is_standby = config, is_standby
        self.client_id = read_kit(config.kit_directory, "bank").name
        self._snapshot_names = SnapshotNames(config.kit_directory, is_standby=is_standby)
        self.health = Health.load(config.state_directory).without_steps()
        self.metrics = ClientMetrics(config.kit_directory, self.health)
        self._steps = StepRunner(self.health, self.metrics, self.handle_failure)
        self._notifier = Notifier(config.kit_directory, config.state_directory, self.health)
        self._readiness = ModelReadiness(config.state_directory)
        self._entry: Contributor | None = None
        """The latest decision about the bank, also from before a restart."""
        self._logged_entry: Contributor | None = None
        self._model_version: ModelVersion | None = None
        self._observed_version: int | None = None
        self._saved_version: ModelVersion | None = None
        self._has_checked_input = self._is_other_client_active = self._is_prepared = False
        self._clock_steps, self._shared_origin = ClockSteps(config.state_directory), SharedOrigin()
        self._ingested_source = config.source
        self._source_totals = SourceTotalsWorker(config.feed.lateness_seconds, self._steps)
        self._counterparties = CounterpartyWorker(config, self._steps)

    @cached_property
    def graphs(self) -> ScoredGraphs:
        """The bank's graph versions."""
        config = self.config
        feed = FeedObserver(config.state_directory, config.feed, self.read_clock)
        return ScoredGraphs.open_or_reset(config.state_directory, config.examples, feed)

    @cached_property
    def repairer(self) -> Repairer:
        """Repairs `graphs`."""
        return Repairer(self.graphs, self.config)

    @cached_property
    def _correction_fitter(self) -> CorrectionFitter:
        return CorrectionFitter(self.config.state_directory)

    @cached_property
    def _publisher(self) -> ScorePublisher | None:
        if (directory := self.config.scores_directory) is None:
            return None
        return ScorePublisher(self.graphs, self.config.state_directory, directory)

    async def run(self) -> NoReturn:
        """Take part in every round until cancelled."""
        share_malloc_arena()
        with ExitStack() as stack:
            if not stack.enter_context(
                try_lock_state(self.config.state_directory, _CLIENT_LOCK_NAME)
            ):
                raise ConfigurationError(
                    f"{self.config.state_directory} is in use by another fedspectra process. "
                    "Stop that process, or give each client its own state_directory."
                )
            await self._wait_for_state(stack)
            if self.config.metrics_port is not None:
                stack.enter_context(
                    self.metrics.serve_metrics(self.config.metrics_host, self.config.metrics_port)
                )
            participant = Participant(
                self.config.kit_directory,
                self.config.state_directory,
                averages_versions=True,
                is_standby=self._is_standby,
            )
            self.metrics.last_contact.set_function(lambda: participant.last_contact_at or 0)
            if saved := load_model_version(self.config.state_directory):
                self._model_version = self._saved_version = saved
                self._entry = saved.entry
                self.metrics.record_version(saved)
                if current := self.graphs.current:
                    self._snapshot_names.informed_snapshot = current.graph.snapshot
            with unwrap_exception_group():
                async with self._steps.task_group as tasks:
                    if self.poll_interval:
                        exchange = DirectiveExchange(self.config, participant, self._snapshot_names)
                        run_exchange = partial(exchange.run, self.health)
                        tasks.create_task(self._steps.run_loop("directives", run_exchange))
                        follow_erasures = partial(exchange.follow_erasures, self.health)
                        tasks.create_task(self._steps.run_loop("erasing", follow_erasures))
                        await exchange.wait_for_first_exchange()
                        poll_files = partial(self._poll_files, self.poll_interval)
                        tasks.create_task(self._steps.run_loop("polling", poll_files))
                        report_health = partial(self._report_health, self.poll_interval)
                        tasks.create_task(self._steps.run_loop("reporting", report_health))
                        renew = partial(follow_renewals, self.config, participant, self.health)
                        tasks.create_task(self._steps.run_loop("renewal", renew))
                    scoring = ScoringLoops(self.config, self._steps, self.health)
                    if self.poll_interval or self._publisher:
                        select_versions = partial(
                            scoring.select_versions, self.graphs, lambda: self._model_version
                        )
                        tasks.create_task(self._steps.run_loop("selecting", select_versions))
                    if self._publisher:
                        publish_scores = partial(scoring.publish_scores, self._publisher)
                        tasks.create_task(self._steps.run_loop("publishing", publish_scores))
                    if self.config.webhook_url:
                        run_notifier = partial(self._notifier.run, self.config.webhook_url)
                        tasks.create_task(self._steps.run_loop("notifying", run_notifier))
                    run_mailbox = partial(self._counterparties.run, participant)
                    tasks.create_task(self._steps.run_loop("mailbox", run_mailbox))
                    observe = partial(self._steps.call_step, "observing", self.observe_version)
                    prepare = self.prepare_round if self.poll_interval else None
                    await participant.run(self._produce_update_until_done, observe, prepare)

    async def _wait_for_state(self, stack: ExitStack) -> None:
        """Own the state directory until `stack` ends. `predict` owns it during its own ingest."""
        for attempt in itertools.count():
            with ExitStack() as lock:
                if lock.enter_context(try_lock_state(self.config.state_directory)):
                    stack.push(lock.pop_all())
                    return
            if attempt == 1:
                logger.info("Waiting for the process that uses %s", self.config.state_directory)
            await asyncio.sleep(_LOCK_RETRY_DELAY)

    def observe_version(self, model_version: ModelVersion) -> None:
        """Record the decision about the bank, and use the time until the round starts."""
        model_version = self._import_version(model_version)
        self.metrics.record_version(model_version)
        self._notifier.observe_version(model_version)
        self._model_version = model_version
        self.health.rounds = model_version.policy.rounds
        # After a deferred update, the bank downloads the same version again.
        if model_version.version != self._observed_version:
            self._observed_version = model_version.version
            self.health.version_received_at = time.time()
        if model_version.entry and model_version.entry != self._logged_entry:
            self._log_decision(model_version.version, model_version.entry)
            self._entry = self._logged_entry = model_version.entry
            self.graphs.record_decision(self._entry)
        self._steps.start_step("model_saving", self._save_version)
        if self._entry and self._entry.flagged and self.config.repair:
            # A flagged bank ingests early, so that a paced round finds the repair finished.
            self._start_ingest(model_version)
        self._start_repair(model_version)

    async def prepare_round(self, lead_time: float) -> None:
        """Run the comparisons in the `lead_time` before the round, so that no update waits."""
        current, version = self.graphs.current, self._model_version
        if (
            current
            and version
            and self._has_checked_input
            and not self._may_lag_other_client(version)
        ):
            self._start_comparisons(current)
            self._is_prepared = True
            await asyncio.sleep(lead_time / 3)  # The counterparties post their items meanwhile.
            await self._counterparties.wait_for_exchange(lead_time / 3)

    async def produce_update(self, model_version: ModelVersion) -> Update:
        """Bring the graph up to date, pin one version of it, and train on that version."""
        model_version = self._import_version(model_version)
        self._start_ingest(model_version)
        timeout = INGEST_SHARE_OF_DEADLINE * model_version.policy.rounds.round_deadline
        has_graph = self.graphs.current and not self._may_lag_other_client(model_version)
        if not await self._steps.wait_for_step("ingest", timeout if has_graph else None):
            logger.warning(
                "%s: ingest is still running after %g s, so this round trains on older data",
                self.client_id,
                timeout,
            )
        has_checked_input, observed_at = self._has_checked_input, None
        pinned = self.graphs.pin_current()
        # Before the first ingest has ended, the deliveries of a downtime may still be unread.
        if has_checked_input:
            observed_at = self.read_clock() - self._measure_clock_steps(pinned)
        is_prepared, self._is_prepared = self._is_prepared, False
        if is_prepared:
            for worker in (self._counterparties, self._source_totals):
                worker.observe_round(pinned.graph, self._entry)
        else:
            self._start_comparisons(pinned)
        train = partial(
            create_update, pinned, model_version, self.client_id, observed_at=observed_at
        )
        # Without the bank's scores, the round could lose its quorum and the detector its evidence.
        can_train = self._readiness.can_train(model_version)
        trained = await self._steps.run_step("training", train) if can_train else None
        update = trained or train(skip_training=True)
        if not can_train and self._readiness.ready_proposal:
            # The switch needs a round with a quorum, to which a failed update does not count.
            update = replace(update, has_no_training_data=True)
        report = msgspec.structs.replace(
            update.report,
            ready_proposal=self._readiness.ready_proposal,
            set_aside_tables=tuple(sorted(self.health.refusals)),
            holds_version=self.health.hold is not None,
        )
        evidence_timeout = 0.0 if is_prepared else EVIDENCE_TIMEOUT
        update = await self._add_evidence(replace(update, report=report), evidence_timeout)
        self._steps.start_step("compaction", self.graphs.compact_store)
        report = self.graphs.remove_inherited_window(update.report)
        report = self._shared_origin.convert_report(report)
        report = self._snapshot_names.export_report(report, pinned.graph, self._entry)
        return replace(update, report=report)

    async def _produce_update_until_done(self, model_version: ModelVersion) -> Update:
        return await self._steps.retry_step("updating", partial(self.produce_update, model_version))

    def _may_lag_other_client(self, model_version: ModelVersion) -> bool:
        """Return whether the other client may have reported later files than this one has read."""
        entry = model_version.entry or self._entry
        if entry is None or not self._is_other_client_active:
            return False
        is_unchecked = time.time() - self.health.checked_at > self.health.rounds.round_deadline
        return entry.snapshot == UNKNOWN_SNAPSHOT or is_unchecked or not self._has_checked_input

    def _start_comparisons(self, scored: ScoredGraph) -> None:
        graph, now = scored.graph, self.read_clock()
        self._counterparties.start_round(Round(graph, scored.derived.timeline, now, self._entry))
        self._source_totals.start_round(self._ingested_source, graph, now, self._entry)

    async def _add_evidence(self, update: Update, timeout: float) -> Update:
        """Return `update` with the comparisons' evidence, and report one that keeps failing."""
        deadline = time.monotonic() + timeout
        for worker in (self._counterparties, self._source_totals):
            update = await worker.add_evidence(update, max(deadline - time.monotonic(), 0))
        if (problem := self._counterparties.problem) is None:
            self.health.step_errors.pop("comparison", None)
        elif self.health.step_errors.get("comparison") != problem:
            self.health.step_errors["comparison"] = problem
            logger.error("%s: %s", self.client_id, problem)
        return update

    def _import_version(self, model_version: ModelVersion) -> ModelVersion:
        """Return `model_version` with this client's names for the snapshots in its entry."""
        names, entry = self._snapshot_names, model_version.entry
        if entry is not None:
            self._is_other_client_active = not names.is_own_number(entry.snapshot)
        if entry is None or names.has_own_names(entry):
            return model_version
        if not names.is_own_number(entry.snapshot):
            self._counterparties.observe_takeover(entry.update_id)
        current = self.graphs.current
        if current and not names.is_own_number(entry.snapshot):
            current = self.graphs.pin_current()  # The decision may make it the trusted snapshot.
        if not names.is_own_number(entry.snapshot):
            self.graphs.inherit_window(entry)
        graph = current.graph if current else None
        imported = names.import_entry(entry, graph, self._entry)
        if current and not names.is_own_number(entry.snapshot) and imported.snapshot:
            self._shared_origin.observe_scores(current.report.scores, entry.scores)
        return replace(model_version, entry=imported)

    def _measure_clock_steps(self, current: ScoredGraph | None) -> float:
        feed = current.derived.stream.feed if current else None
        return self._clock_steps.measure_steps(feed.deadlines if feed else None)

    def read_clock(self) -> float:
        """Return the Unix time by which the arrivals of deliveries are measured."""
        return time.time()

    def select_source(self, model_version: ModelVersion) -> BankSource | None:
        """Return the files to ingest now, or None to keep the current snapshot."""
        return self.config.source

    def handle_failure(self, step: str, error: FedspectraError | OSError) -> None:
        """Report a failed step. The bank keeps taking part if it has a graph."""
        if step == "ingest" and self.graphs.current is None:
            raise error
        logger.error("%s: %s failed, and will be tried again: %s", self.client_id, step, error)

    async def _poll_files(self, interval: float) -> NoReturn:
        """Ingest whatever has changed, under the latest version that the bank has received."""
        compacted_at, watcher = time.monotonic(), PartWatcher(self.config.source)
        while True:
            await self._steps.wait_for_step("ingest")  # A round's ingest may predate the new part.
            before, started_at = self.graphs.current, time.monotonic()
            if self._model_version:
                self._start_ingest(self._model_version)
                self._start_repair(self._model_version)
            await self._steps.wait_for_step("ingest")
            is_changed = self.graphs.current is not before
            if is_changed or started_at - compacted_at > _MAX_COMPACTION_INTERVAL:
                self._steps.start_step("compaction", self.graphs.compact_store)
                compacted_at = started_at
            # A large invalid file must not keep the machine busy with retries.
            wasted_seconds = 0 if is_changed else time.monotonic() - started_at
            delay = interval + min(_RETRY_DELAY_FACTOR * wasted_seconds, _MAX_RETRY_DELAY)
            if self._publisher:
                self._publisher.is_part_expected = False
                self._publisher.is_part_expected = await watcher.wait_for_part(
                    self.graphs.current.graph if self.graphs.current else None, delay
                )
            else:
                await asyncio.sleep(delay)

    async def _report_health(self, interval: float) -> NoReturn:
        """Log what is overdue, and publish the health for `predict`, even while a step hangs."""
        warning_times: dict[str, float] = {}
        save_health = partial(self.health.save, self.config.state_directory)
        while True:
            await asyncio.sleep(interval)
            self._steps.start_step("health_saving", save_health)
            if self._model_version is not self._saved_version:
                self._steps.start_step("model_saving", self._save_version)
            for subject, message in self.health.list_delays().items():
                if time.time() - warning_times.get(subject, 0) > _WARNING_INTERVAL:
                    warning_times[subject] = time.time()
                    logger.warning("%s: %s", self.client_id, message)

    def _save_version(self) -> None:
        """Save the latest version with the latest decision, which a restart's repair needs."""
        while (latest := self._model_version) and latest is not self._saved_version:
            entry = latest.entry or self._entry
            save_model_version(self.config.state_directory, replace(latest, entry=entry))
            self._saved_version = latest

    def _start_ingest(self, model_version: ModelVersion) -> None:
        def ingest_files(source: BankSource) -> None:
            started_at = time.time()
            self._measure_clock_steps(self.graphs.current)
            try:
                self._readiness.ingest_files(self.graphs, source, model_version)
            except Exception as error:
                self.health.record_failed_ingest(self.graphs, started_at, error)
                raise
            finally:
                self._has_checked_input, self.health.model_problem = True, self._readiness.problem
            self._ingested_source = source
            self.health.record_ingest(self.graphs, started_at)
            self.health.save(self.config.state_directory)

        if source := self.select_source(model_version):
            self._steps.start_step("ingest", partial(ingest_files, source))

    def _start_repair(self, model_version: ModelVersion) -> None:
        def repair_graph(decided: ModelVersion) -> None:
            decided = self._readiness.substitute_model(decided)
            self.repairer.update_repair(decided, self._counterparties.matched_rows)
            if current := self.graphs.current:
                self._correction_fitter.update_correction(current, decided)

        disagreements = self._counterparties.disagreements
        repair = partial(
            repair_graph, replace(model_version, entry=self._entry, disagreements=disagreements)
        )
        self._steps.start_step("repair", repair, after="ingest")

    def _log_decision(self, version: int, entry: Contributor) -> None:
        summary = (
            f"{self.client_id}: version {version}: snapshot {entry.snapshot} has "
            f"trust {entry.trust:.3f} and weight {entry.weight:.3g}"
        )
        first_version = (
            logged.base_version + 1 if (logged := self._logged_entry) else entry.base_version
        )
        for report in FeatureMonitor(self.config.state_directory).create_reports(entry):
            is_open_at_start = logged is None and report.closed_version is None
            if is_open_at_start or (report.closed_version or report.opened_version) > first_version:
                logger.warning("%s", format_report(report))
        if entry.diagnosis is None:
            logger.info("%s", summary)
            return
        diagnosis = entry.diagnosis
        evidence = ", ".join(f"{name} {value:+.1f}" for name, value in diagnosis.evidence.items())
        logger.warning(
            "%s. The bank is FLAGGED: %s fault since snapshot %d: %s (deviations: %s). %s",
            summary,
            diagnosis.cause,
            diagnosis.first_snapshot,
            summarize_fault(diagnosis),
            evidence,
            get_advice(diagnosis),
        )
        if entry.incidents and (
            text := describe_disagreement(entry.incidents[-1], entry.counterparty_counts)
        ):
            logger.warning("%s %s.", self.client_id, text)


def run_client(config: ClientConfig, *, is_standby: bool = False) -> NoReturn:
    """Take part in every round as the bank that `config` describes, until interrupted."""
    with suppress(RuntimeError):
        asyncio.get_running_loop()
        raise ConfigurationError(
            "run_client cannot start in a running event loop. Use `await Client(config).run()`."
        )
    with translate_os_errors():
        run_event_loop(Client(config, is_standby=is_standby).run())
