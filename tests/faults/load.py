"""A process of banks that run the real protocol client on synthetic updates."""

import asyncio
import dataclasses
import logging
import ssl
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from fedspectra.client.participant import Participant
from fedspectra.pki.keys import CertificateError
from fedspectra.protocol.errors import unwrap_exception_group
from fedspectra.protocol.tensors import encode_tensors
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.protocol.wire import RejectedError
from tests.faults.client_network import CURRENT_CLIENT, ClientNetwork
from tests.faults.failpoints import CLIENT_STEPS, Failpoints
from tests.faults.history import HistoryWriter, Training
from tests.faults.processes import ControlledProcess, serve_commands
from tests.faults.stream import SyntheticWorker, add_stream_report, count_versions
from tests.faults.workload import create_update

READY_PROBABILITY = 0.6
"""That an update is ready for a proposed model, so that only some rounds have a ready quorum."""
EVIDENCE_TIMEOUT = 1.0
RESTART_DELAY = 0.5
"""A revoked bank stops. It is restarted, because it may be enrolled again."""


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """How long the banks train. Durations are in seconds."""

    training_time: float = 0.1
    jitter: float = 0.5
    """A training takes `training_time` times a uniform factor of `1 - jitter` to `1 + jitter`."""
    delay_probability: float = 0.02
    """Chance that a training takes up to `max_delay` longer, and so races a seal."""
    max_delay: float = 1.0
    stragglers: tuple[str, ...] = ()
    """Banks whose every training takes 10 times as long."""
    is_stream: bool = False
    """Whether updates are float16, have stream evidence, and reconcile through the mailbox."""
    is_standby: bool = False
    """Whether the process runs each bank's second client."""


class LoadProcess(ControlledProcess):
    """The parent's handle on a process of `clients`."""

    def __init__(self, directory: Path, clients: list[str], workload: Workload) -> None:
        self.clients, self.is_standby = clients, workload.is_standby
        arguments = [str(directory), msgspec.json.encode(workload).decode(), *clients]
        super().__init__(
            __name__,
            arguments,
            directory / f"{'standby' if workload.is_standby else 'load'}-{clients[0]}.log",
        )


def record_training(history: HistoryWriter, client: str, version: ModelVersion) -> None:
    parameters = history.write_content(encode_tensors(version.parameters))
    history.write_event(Training(client, time.monotonic(), version.version, parameters))


class Load:
    def __init__(self, directory: Path, workload: Workload) -> None:
        self._directory = directory
        self._workload = workload
        self._history = HistoryWriter(directory / "history")
        failpoints = Failpoints(CLIENT_STEPS)
        serve_commands(
            {
                "arm_failpoint": failpoints.arm_failpoint,
                "impair_requests": ClientNetwork(self._history).impair_requests,
                "set_workload": self._set_workload,
            }
        )

    async def run_clients(self, clients: list[str]) -> None:
        await asyncio.gather(*map(self._run_client, clients))

    def _set_workload(self, **fields) -> None:
        self._workload = msgspec.structs.replace(self._workload, **fields)

    async def _run_client(self, client: str) -> None:
        CURRENT_CLIENT.set(client)
        random, is_standby = np.random.default_rng(), self._workload.is_standby

        async def produce_update(version: ModelVersion) -> Update:
            # The two clients of a bank may train on versions in any order.
            record_training(self._history, f"{client} (standby)" if is_standby else client, version)
            workload = self._workload
            duration = workload.training_time * (1 + workload.jitter * random.uniform(-1, 1))
            if client in workload.stragglers:
                duration *= 10
            if random.random() < workload.delay_probability:
                duration += random.uniform(0, workload.max_delay)
            step = count_versions(self._directory / "base-versions", version.version)
            update = create_update(client, step, version.parameters, random)
            if (proposal := version.policy.proposal) and random.random() < READY_PROBABILITY:
                report = msgspec.structs.replace(update.report, ready_proposal=proposal.version)
                update = dataclasses.replace(update, report=report)
            if workload.is_stream:
                worker.start_step(update, version, step)
            await asyncio.sleep(duration)
            if not workload.is_stream:
                return update
            update = add_stream_report(update, client, version, step)
            return await worker.add_evidence(update, EVIDENCE_TIMEOUT)

        kit_directory = self._directory / "kits" / "banks" / client
        state_directory = self._directory / ("standby-state" if is_standby else "state") / client
        while True:
            try:
                participant = Participant(kit_directory, state_directory, is_standby=is_standby)
                worker = SyntheticWorker(kit_directory, state_directory)
                with unwrap_exception_group():
                    async with asyncio.TaskGroup() as tasks:
                        tasks.create_task(worker.run(participant))
                        await participant.run(produce_update)
            except RejectedError as error:
                if error.code != "forbidden":
                    raise
            except (CertificateError, ssl.SSLError):
                # Only a kit with a new key may fail, until its certificate follows.
                markers = (kit_directory / "request.pem", self._directory / f"new-key-{client}")
                if not any(path.exists() for path in markers):
                    raise
            await asyncio.sleep(RESTART_DELAY)


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    load = Load(Path(sys.argv[1]), msgspec.json.decode(sys.argv[2], type=Workload))
    uvloop.run(load.run_clients(sys.argv[3:]))
