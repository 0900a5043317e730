"""The loop that gives each new state of the bank to the scoring threads."""

import asyncio
import logging
import os
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from fedspectra.client.config import ClientConfig
from fedspectra.client.participant import Participant
from fedspectra.client.serving.channels import Channels
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.client.serving.pool import ScoringPool
from fedspectra.client.serving.state import StateFollower
from fedspectra.kernels.threads import get_thread_count
from fedspectra.protocol.errors import FedspectraError

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.1
_RETRY_DELAY = 1.0
_ROLLBACK_TIMEOUT = 10.0
"""Seconds for which a start on a read-only state waits for the replicas."""
_ROLLBACK_RETRY_DELAY = 30.0


class StateLoader:
    """Scores the tasks of `channels` with the latest state of the bank that `config` describes."""

    def __init__(self, config: ClientConfig, channels: Channels, metrics: SharedMetrics) -> None:
        self.follower = StateFollower(config.state_directory, config.source)
        self.has_state = asyncio.Event()
        self._pool = ScoringPool(channels, get_thread_count())
        self._config, self._metrics, self._problem = config, metrics, ""

    async def follow_state(self) -> NoReturn:
        """Load each new state. While that fails, the previous one answers if its version may."""
        loop, executor = asyncio.get_running_loop(), ThreadPoolExecutor(1, "loading")
        check = asyncio.create_task(self._check_rollback())
        try:
            await asyncio.wait([check], timeout=_ROLLBACK_TIMEOUT)
            while True:
                delay = await loop.run_in_executor(executor, self._load_state)
                if not self._problem:
                    self.has_state.set()
                await asyncio.sleep(delay)
        finally:
            check.cancel()
            executor.submit(self._pool.stop_threads)
            await asyncio.to_thread(executor.shutdown)

    async def _check_rollback(self) -> None:
        """Ask the replicas for the latest rollback until they answer, if the state is read-only.

        A client that has since stopped may have been unable to record it.
        """
        config = self._config
        while config.state_directory.exists() and not os.access(config.state_directory, os.W_OK):
            try:
                async with Participant(
                    config.kit_directory, config.state_directory, averages_versions=True
                ) as participant:
                    latest = await participant.fetch_version()
            except (FedspectraError, OSError) as error:
                logger.warning("Cannot ask the replicas for the latest rollback: %s", error)
                await asyncio.sleep(_ROLLBACK_RETRY_DELAY)
            else:
                await asyncio.to_thread(self.follower.note_rollback, latest)
                return

    def _load_state(self) -> float:
        """Take one step, and return the seconds until the next."""
        try:
            self._pool.use_state(self.follower.refresh_state())
        except Exception as error:  # A custom network can raise any type.
            self._metrics.record_failure("loading")
            if (problem := str(error) or repr(error)) != self._problem:
                logger.warning("Cannot load the bank's state: %s", problem)
            self._problem = problem
            selection, version = self.follower.selection, self._pool.model_version
            self._pool.report_problem(
                problem,
                can_score=bool(selection and selection.allows_version(version)),
                is_ready=bool(selection and selection.is_followed_by(version)),
            )
            return _RETRY_DELAY
        self._problem = ""
        return _POLL_INTERVAL
