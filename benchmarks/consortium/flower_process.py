"""Flower's server, or a group of its clients: `flower_process ROLE DIRECTORY PORT [INDEX...]`.

This is Flower's fastest path: the legacy gRPC server with in-place FedAvg, no evaluation, no TLS
and no disk. It runs in Flower's own environment.
"""

import json
import logging
import resource
import sys
import threading
import time
from pathlib import Path

import flwr
import numpy as np
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays

from benchmarks.consortium.trace import TraceWriter
from benchmarks.consortium.workload import (
    Workload,
    check_step,
    get_account_count,
)


class RecordingStrategy(flwr.server.strategy.FedAvg):
    """Adds the mean update to the model, and keeps each version for checking after the run."""

    def __init__(self, workload: Workload) -> None:
        self.client_count = workload.client_count
        self.models = [np.zeros(workload.model_bytes // 4, np.float32)]
        self.cpu_seconds: dict[int, float] = {}
        super().__init__(
            fraction_evaluate=0.0,
            min_fit_clients=workload.client_count,
            min_available_clients=workload.client_count,
            accept_failures=False,
            initial_parameters=ndarrays_to_parameters(self.models[:1]),
            on_fit_config_fn=lambda round_number: {"version": round_number - 1},
        )

    def aggregate_fit(self, server_round, results, failures):
        assert len(results) == self.client_count, f"{len(results)} results, failures {failures}"
        step, metrics = super().aggregate_fit(server_round, results, failures)
        self.models.append(self.models[-1] + parameters_to_ndarrays(step)[0].astype(np.float32))
        self.cpu_seconds[server_round] = time.process_time()
        return ndarrays_to_parameters(self.models[-1:]), metrics


class PatternClient(flwr.client.NumPyClient):
    """Records when each version arrives, and returns the workload's update."""

    def __init__(
        self, workload: Workload, pattern: np.ndarray, index: int, trace: TraceWriter
    ) -> None:
        self.workload, self.pattern, self.index, self.trace = workload, pattern, index, trace

    def fit(self, parameters, config):
        for kind in ("download", "start"):
            self.trace.record_event(kind, config["version"], self.index)
        delta = self.pattern * np.float32(
            self.workload.get_update_scale(self.index, config["version"])
        )
        return [delta], get_account_count(self.index), {}


def run_server(workload: Workload, directory: Path, address: str) -> None:
    strategy = RecordingStrategy(workload)
    server = flwr.server.Server(client_manager=flwr.server.SimpleClientManager(), strategy=strategy)
    config = flwr.server.ServerConfig(num_rounds=workload.measured_versions[-1] + 1)
    flwr.server.start_server(server_address=address, server=server, config=config)
    peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
    indices, pattern = range(workload.client_count), workload.create_pattern()
    for version in range(1, len(strategy.models)):
        scale = np.average(
            [workload.get_update_scale(index, version - 1) for index in indices],
            weights=[get_account_count(index) for index in indices],
        )
        check_step(strategy.models[version] - strategy.models[version - 1], pattern, scale, version)
    versions = workload.measured_versions
    cpu_seconds = strategy.cpu_seconds[versions[-1]] - strategy.cpu_seconds[versions[0] - 1]
    usage = {"cpu_seconds": cpu_seconds, "peak_bytes": peak_bytes}
    (directory / "server.json").write_text(json.dumps(usage))


def run_clients(workload: Workload, directory: Path, address: str, indices: list[int]) -> None:
    pattern, trace = workload.create_pattern(), TraceWriter(directory, indices[0])
    threads = [
        threading.Thread(
            target=flwr.client.start_client,
            kwargs={
                "server_address": address,
                "client": PatternClient(workload, pattern, index, trace).to_client(),
                "insecure": True,
            },
        )
        for index in indices
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    logging.getLogger("flwr").setLevel(logging.ERROR)
    role, directory, address = sys.argv[1], Path(sys.argv[2]), f"127.0.0.1:{sys.argv[3]}"
    if role == "server":
        run_server(Workload.read(directory), directory, address)
    else:
        run_clients(Workload.read(directory), directory, address, list(map(int, sys.argv[4:])))
