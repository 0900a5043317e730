"""The running client's loops that select the scoring version and publish its scores."""

import asyncio
import logging
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

from fedspectra.client.health import Health, Hold
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.gate import Selection, VersionGate
from fedspectra.client.scoring.publisher import ScorePublisher
from fedspectra.client.steps import StepRunner
from fedspectra.protocol.update import ModelVersion

logger = logging.getLogger(__name__)

_CHECK_INTERVAL = 0.02
_RETRY_DELAY = 2.0
_MAX_IDLE_SECONDS = 10.0
_IDLE_FACTOR = 5
"""Between two assessments, the gate is idle for this multiple of the time that one takes."""


class ScoringLoops:
    """Runs its work as `steps`, and reports the scoring version in `health`."""

    def __init__(self, state_directory: Path, steps: StepRunner, health: Health) -> None:
        self._gate, self._steps, self._health = VersionGate(state_directory), steps, health
        self._model_version: ModelVersion | None = None

    async def select_versions(
        self, graphs: ScoredGraphs, get_latest_version: Callable[[], ModelVersion | None]
    ) -> NoReturn:
        """Pass each new version through the gate, and follow the bank's pin."""
        judged_version, due_at = None, 0.0
        judged_inputs: object = None
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            latest, newest = get_latest_version(), graphs.get_newest()
            if latest is None or newest is None or newest[0].is_outdated:
                continue
            # `model_problem` ends when a missing architecture is installed.
            inputs = (
                self._gate.read_revision().pinned,
                newest[0].feature_names,
                self._health.model_problem,
            )
            started_at = time.monotonic()
            if inputs == judged_inputs and (latest is judged_version or started_at < due_at):
                continue
            select_version = partial(self._gate.select_version, *newest, latest)
            if selection := await self._steps.run_step("gate", select_version):
                self._record_selection(selection, latest)
                judged_version, judged_inputs = latest, inputs
                idle_seconds = _IDLE_FACTOR * (time.monotonic() - started_at)
                due_at = time.monotonic() + min(idle_seconds, _MAX_IDLE_SECONDS)
            else:
                await asyncio.sleep(_RETRY_DELAY)

    async def publish_scores(self, publisher: ScorePublisher) -> NoReturn:
        """Keep the live scores current. Until the first selection, the stored one applies."""
        self._model_version = self._model_version or self._gate.load_serving_version()
        publisher.accept_offers()
        while True:
            if self._model_version and publisher.is_due(self._model_version):
                publish_scores = partial(publisher.publish_scores, self._model_version)
                await self._steps.run_step("scoring", publish_scores)
                if "scoring" in self._health.step_errors:
                    await asyncio.sleep(_RETRY_DELAY)
            else:
                await asyncio.sleep(_CHECK_INTERVAL)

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
