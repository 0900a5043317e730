"""Helpers that test_participant.py shares with other tests."""

import asyncio
import contextlib
import time

from fedspectra.client.participant import Participant
from tests.support.coordinator.cluster import create_update


class Bank:
    """A participant that records the versions that it trains on, and those that it observes."""

    def __init__(self, cluster, name, value=1.0):
        self.versions = []
        self.observed_versions = []
        self.trained_at = []
        self.update = create_update(value)
        self.kit_directory = cluster.get_kit_directory(name)
        self.state_directory = cluster.directory / "state" / name

    async def produce_update(self, version):
        self.versions.append(version)
        self.trained_at.append(time.monotonic())
        return self.update

    @contextlib.asynccontextmanager
    async def run(self):
        participant = Participant(self.kit_directory, self.state_directory)
        task = asyncio.create_task(
            participant.run(self.produce_update, self.observed_versions.append)
        )
        try:
            yield task
        finally:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task


def count_updates(cluster):
    return len(cluster.replicas[0].state.updates)
