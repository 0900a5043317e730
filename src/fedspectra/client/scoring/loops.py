"""The running client's loops that select the scoring version and publish its scores."""

import asyncio
import logging
import time
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from fedspectra.client.config import ClientConfig
from fedspectra.client.health import Health, Hold
from fedspectra.client.prediction import fetch_model
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.gate import Selection, VersionGate
from fedspectra.client.scoring.gate_files import SelectionError
from fedspectra.client.scoring.publisher import ScorePublisher
from fedspectra.client.steps import StepRunner
from fedspectra.graph.version import Graph
from fedspectra.learning.examples import Examples
from fedspectra.protocol.update import ModelVersion

logger = logging.getLogger(__name__)

_CHECK_INTERVAL = 0.02
_RETRY_DELAY = 2.0
_MAX_IDLE_SECONDS = 10.0
_IDLE_FACTOR = 5
"""Between two assessments, the gate is idle for this multiple of the time that one takes."""


class ScoringLoops:
    """Runs its work as `steps`, and reports the scoring version in `health`."""

    def __init__(self, config: ClientConfig, steps: StepRunner, health: Health) -> None:
        self._gate = VersionGate(config.state_directory, partial(fetch_model, config))
        self._state_directory, self._steps, self._health = config.state_directory, steps, health
        self._model_version: ModelVersion | None = None

    async def select_versions(
        self, graphs: ScoredGraphs, get_latest_version: Callable[[], ModelVersion | None]
    ) -> NoReturn:
        """Pass each new version through the gate, and follow the bank's pin."""
        judged_version, due_at, saved_at = None, 0.0, 0.0
        judged_inputs: object = None
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            latest, newest = get_latest_version(), graphs.get_newest()
            if latest is None or newest is None or newest[0].is_outdated:
                continue
            # A change of these ends the idle time. `model_problem` ends when a missing
            # architecture is installed.
            revision = self._gate.read_revision()
            inputs = (
                revision.pinned,
                latest.rollback_version,
                latest.skipped_ranges,
                newest[0].feature_names,
                self._health.model_problem,
            )
            started_at = time.monotonic()
            if judged_inputs == (inputs, revision.accepted) and (
                latest is judged_version or started_at < due_at
            ):
                if self._gate.has_pending_versions and started_at > saved_at + _RETRY_DELAY:
                    await asyncio.to_thread(self._gate.save_pending_versions)
                    saved_at = time.monotonic()
                continue
            select_version = partial(self._select_version, *newest, latest)
            if selection := await self._steps.run_step("gate", select_version):
                self._record_selection(selection, latest)
                judged_version = latest
                judged_inputs = inputs, self._gate.read_revision().accepted
                idle_seconds = _IDLE_FACTOR * (time.monotonic() - started_at)
                due_at = time.monotonic() + min(idle_seconds, _MAX_IDLE_SECONDS)
            else:
                judged_inputs = None
                await asyncio.sleep(_RETRY_DELAY)

    async def publish_scores(self, publisher: ScorePublisher) -> NoReturn:
        """Keep the live scores current. Until the first selection, the stored one applies."""
        if self._model_version is None:
            self._model_version = VersionGate(self._state_directory).load_serving_version()
        publisher.accept_offers()
        while True:
            if self._model_version and publisher.is_due(self._model_version):
                publish_scores = partial(publisher.publish_scores, self._model_version)
                await self._steps.run_step("scoring", publish_scores)
                if "scoring" in self._health.step_errors:
                    await asyncio.sleep(_RETRY_DELAY)
            else:
                if self._model_version is None:
                    publisher.suspend_scoring()
                await asyncio.sleep(_CHECK_INTERVAL)

    def _select_version(
        self, graph: Graph, examples: Examples | None, latest: ModelVersion
    ) -> Selection:
        try:
            return self._gate.select_version(graph, examples, latest)
        except SelectionError:
            self._model_version = self._health.scoring_version = None
            raise

    def _record_selection(self, selection: Selection, latest: ModelVersion) -> None:
        self._model_version, health = selection.model_version, self._health
        health.scoring_version, health.is_pinned = self._model_version.version, selection.is_pinned
        if selection.hold_message:
            first_version = health.hold.first_version if health.hold else latest.version
            health.hold = Hold(first_version, selection.hold_message)
            logger.warning("%s", selection.hold_message)
        elif health.hold:
            health.hold = None
            logger.info("No version is held back any more; scores use %d", health.scoring_version)
