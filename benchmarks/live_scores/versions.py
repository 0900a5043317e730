"""The work that each new version causes at a bank, without rounds or parts beside it."""

import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import torch

from benchmarks.bank_scale.cluster import POLICY
from benchmarks.live_scores.feed import PartFeed
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.publisher import ScorePublisher
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.allocator import share_malloc_arena
from fedspectra.tables import BankSource

_FIRST_VERSION = 20
"""The gate does not test the earliest versions."""


def measure_versions(feed: PartFeed, version_count: int) -> dict[str, list[float]]:
    """Return the seconds of each phase, for a start and for `version_count` later versions."""
    share_malloc_arena()
    torch.set_num_threads(1)
    seconds, directory = defaultdict(list), feed.dataset.directory
    parameters = create_initial_parameters(POLICY.model, seed=0)

    @contextmanager
    def time_phase(name: str) -> Iterator[None]:
        started_at, cpu_seconds = time.monotonic(), time.process_time()
        yield
        seconds[f"{name}_s"].append(time.monotonic() - started_at)
        seconds[f"{name}_cpu_s"].append(time.process_time() - cpu_seconds)

    with tempfile.TemporaryDirectory(dir=directory) as name:
        graphs = ScoredGraphs(state_directory := Path(name))
        source = BankSource(
            **{each: directory / each for each in ("accounts", "transfers", "labels")}
        )
        graphs.ingest_snapshot(source, ModelVersion(1, POLICY, parameters, None))
        publisher = ScorePublisher(graphs, state_directory, state_directory / "scores")
        gate, epochs = VersionGate(state_directory), EpochStore(state_directory)
        for version in range(_FIRST_VERSION, _FIRST_VERSION + version_count + 1):
            parameters = {key: values * np.float32(0.99) for key, values in parameters.items()}
            model_version = ModelVersion(version, POLICY, parameters, None)
            with time_phase("epoch"):
                epochs.get_epoch(*graphs.get_newest(), model_version)
            with time_phase("gate"):
                gate.select_version(*graphs.get_newest(), model_version)
            with time_phase("pass"):
                while publisher.is_due(model_version):
                    publisher.publish_scores(model_version)
    return seconds
