"""Recorded requests to one chosen replica, without the failover and checks of the real client."""

import asyncio
import contextlib
import itertools
import json
import random
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from fedspectra.coordinator.peer_pools import PeerPools
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.kit import read_kit
from fedspectra.transport import ConnectionPool, Response
from fedspectra.transport.configuration import ConfigurationStore
from tests.faults.checker.weights import has_earlier_rules
from tests.faults.history import FinalRead, HistoryWriter
from tests.faults.recorder import format_replica, send_recorded_request

TIMEOUT = 120.0
"""Bounds a hang. It is no speed target, so it is far above any recovery on a loaded machine."""
POLL_INTERVAL = 0.05
OBSERVATION_INTERVAL = 0.2
FINAL_READ_CONCURRENCY = 8
MAX_ANCESTOR_COUNT = 100
"""Bounds the headers that one observation reads."""


async def wait_until(description: str, condition: Callable[[], Awaitable | object]):
    """Return the first true result of `condition`, which may be a coroutine function."""
    deadline = time.monotonic() + TIMEOUT
    while True:
        result = condition()
        if result := (await result if isinstance(result, Awaitable) else result):
            return result
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT:g} s until {description}")
        await asyncio.sleep(POLL_INTERVAL)


class DirectClient:
    """Acts with the identity of one kit."""

    def __init__(self, kit_directory: Path, history: HistoryWriter) -> None:
        self.name = read_kit(kit_directory).name
        self.history = history
        self.configuration = ConfigurationStore(kit_directory)
        context = create_client_context(kit_directory)
        self.pools = PeerPools(
            lambda: self.configuration.current.replicas,
            lambda address: ConnectionPool(address.host, address.port, context),
        )

    async def try_request(self, replica: str, path: str, body: bytes = b"") -> Response | None:
        """Return the reply, or None if the outcome is unknown."""
        with contextlib.suppress(OSError):
            method = "POST" if body else "GET"
            response = await send_recorded_request(
                self.history, self.name, self.pools[replica], method, path, [body]
            )
            # A replica closes the connection of a replaced key; the next one has the kit's new key.
            is_closed = response.status == 403 and response.headers.get("Connection") == "close"
            if response.status < 500 and response.status != 429 and not is_closed:
                return response
        return None

    async def request(self, replica: str, path: str, body: bytes = b"") -> Response:
        """Repeat the request until `replica` gives a definite reply."""
        description = f"{replica} answers {path}"
        return await wait_until(description, lambda: self.try_request(replica, path, body))

    async def aclose(self) -> None:
        await self.pools.aclose()


class Observer(DirectClient):
    """An operator who reads the latest version and random older ones from every replica."""

    latest_version = 0

    def __init__(self, kit_directory: Path, history: HistoryWriter) -> None:
        super().__init__(kit_directory, history)
        self.origins = {0: "initial"}
        """The origin of each version whose header a replica has served."""

    def count_commits(self, version: int) -> int:
        """Return how many rounds were seen to commit after `version`, up to `latest_version`."""
        return sum(
            version < each <= self.latest_version and origin == "training"
            for each, origin in self.origins.items()
        )

    async def read_json(self, replica: str, path: str) -> dict:
        return json.loads((await self.request(replica, path)).body)

    async def read_latest_version(self, replica: str) -> int:
        return (await self.read_json(replica, "/v1/versions/latest/header"))["version"]

    async def run(self) -> None:
        """Observe every replica that the operator's kit has named, also after its removal."""
        observed_names = set()
        async with asyncio.TaskGroup() as tasks:
            while True:
                for name in self.pools.keys() - observed_names:
                    observed_names.add(name)
                    tasks.create_task(self._observe_replica(name))
                await asyncio.sleep(OBSERVATION_INTERVAL)
                self.configuration.read_files()

    async def read_all_versions(self, replicas: list[str]) -> None:
        """Read every version from each of `replicas`, after the load and the faults have ended."""
        addresses = [
            format_replica(self.pools[name].host, self.pools[name].port) for name in replicas
        ]
        self.history.write_event(FinalRead(time.monotonic(), addresses))
        # The first read makes the status current, and the last covers the round that it names.
        await self.read_latest_version(replicas[0])
        await self.request(replicas[0], "/v1/status")
        latest_version = max([await self.read_latest_version(name) for name in replicas])
        state_digests: dict[int, str | None] = {}

        async def read_version(replica: str, version: int) -> str | None:
            manifest = await self.read_json(replica, f"/v1/versions/{version}/manifest")
            await self.request(replica, f"/v1/versions/{version}/model")
            if manifest.get("origin") == "training":
                digest = manifest["detector_state_digest"]
                state_digests[version] = None if has_earlier_rules(manifest) else digest
            return manifest.get("origin")

        async def read_versions(replica: str) -> None:
            """Read from the latest version down, and from a restore on to its parent."""
            last = latest_version
            while last >= 0:
                versions = range(last, max(last - FINAL_READ_CONCURRENCY, -1), -1)
                origins = await asyncio.gather(*(read_version(replica, v) for v in versions))
                last = versions[-1] - 1
                if "restore" in origins:
                    path = f"/v1/versions/{versions[origins.index('restore')]}/header"
                    digest = (await self.read_json(replica, path))["parent_header_digest"]
                    last = (await self.read_json(replica, f"/v1/blobs/{digest}"))["version"]

        await asyncio.gather(*map(read_versions, replicas))
        # The checker's detector continues from the first state after an upgrade.
        for parent, version in itertools.pairwise(sorted(state_digests)):
            if state_digests[version] and not state_digests[parent]:
                await self.request(replicas[0], f"/v1/blobs/{state_digests[version]}")

    async def _record_origins(self, replica: str, header: dict) -> None:
        """Record `header`, and its ancestors with consecutive numbers up to a recorded one."""
        for _ in range(MAX_ANCESTOR_COUNT):
            self.origins[version := header["version"]] = header["origin"]
            if header["origin"] in ("initial", "restore") or version - 1 in self.origins:
                return
            response = await self.try_request(replica, f"/v1/versions/{version - 1}/header")
            if not response or response.status != 200:
                return
            header = json.loads(response.body)

    async def _observe_replica(self, replica: str) -> None:
        while True:
            if response := await self.try_request(replica, "/v1/versions/latest/header"):
                header = json.loads(response.body)
                self.latest_version = max(self.latest_version, header["version"])
                await self._record_origins(replica, header)
                # The version after the latest must not be served before it has committed.
                version = random.choice([self.latest_version + 1, random.choice([*self.origins])])
                part = random.choice(["manifest", "model"])
                await self.try_request(replica, f"/v1/versions/{version}/{part}")
            await asyncio.sleep(OBSERVATION_INTERVAL)
