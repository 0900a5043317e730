"""The loop that gives each new state of the bank to the scoring threads."""

import asyncio
import logging
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from fedspectra.client.config import ClientConfig
from fedspectra.client.serving.channels import Channels
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.client.serving.pool import ScoringPool
from fedspectra.client.serving.state import StateFollower
from fedspectra.kernels.threads import get_thread_count

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.1
_RETRY_DELAY = 1.0


class StateLoader:
    """Scores the tasks of `channels` with the latest state of the bank that `config` describes."""

    def __init__(self, config: ClientConfig, channels: Channels, metrics: SharedMetrics) -> None:
        self.follower = StateFollower(config.state_directory, config.source)
        self.has_state = asyncio.Event()
        self._pool = ScoringPool(channels, get_thread_count())
        self._metrics, self._problem = metrics, ""

    async def follow_state(self) -> NoReturn:
        """Load each new state. While that fails, the previous one answers if its version may."""
        loop, executor = asyncio.get_running_loop(), ThreadPoolExecutor(1, "loading")
        try:
            while True:
                delay = await loop.run_in_executor(executor, self._load_state)
                if not self._problem:
                    self.has_state.set()
                await asyncio.sleep(delay)
        finally:
            executor.submit(self._pool.stop_threads)
            await asyncio.to_thread(executor.shutdown)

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
