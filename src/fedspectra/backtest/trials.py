"""Injects faults into a replay, from a checkpoint on. Each trial runs in a worker process."""

import multiprocessing
import os
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
import polars as pl

from fedspectra.arrays import Int64Array
from fedspectra.backtest.faults import FAULTS
from fedspectra.backtest.replay import BankReplay
from fedspectra.backtest.shared_graph import load_checkpoint, open_shared_graph
from fedspectra.detection.offline import decide_round
from fedspectra.detection.state import DetectorState
from fedspectra.graph.ingest.batches import KEY_COLUMNS
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import set_thread_count
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.signature import FaultKind

_ROLES = {column: role for role, column in KEY_COLUMNS.items()}
_BATCH_STEP_COUNT = 12
"""A fault is injected into the rows of this many steps at once."""


@dataclass
class Run:
    """A bank that is alone in its consortium."""

    bank: BankReplay
    policy: WeightingPolicy
    state: DetectorState = field(default_factory=DetectorState)
    entry: Contributor | None = None

    def run_round(self, stop: int) -> Contributor:
        """Deliver the rows before `stop` in the next step, and return the decision."""
        contribution = self.bank.run_step(stop, self.entry)
        self.state, (entry,) = decide_round(self.state, self.policy, self.bank.step, [contribution])
        self.entry = entry
        return entry


class Trial(msgspec.Struct, frozen=True):
    """One fault at one rate, from the Unix time `started_at` on."""

    rate: float
    started_at: int
    duration_seconds: int
    """The time in which it had to be caught."""
    delay_seconds: int | None
    """Until the bank is flagged. None if the fault is missed."""
    diagnosis: FaultKind | None


def start_worker() -> None:
    """Prepare this process for trials, which leave the cores to the replay of the real rows."""
    set_thread_count(1)
    os.nice(10)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    """A pool's workers would otherwise outlive a killed parent."""
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def run_trials(checkpoint: Path, name: str, stops: Int64Array, started_at: int) -> list[Trial]:
    """Return a trial of the fault `name` at each of its rates, down to the first that is missed.

    Args:
        checkpoint: The file of a `Run`, beside those of the shared graph.
        stops: The true number of rows at the checkpoint, and after each further step.
        started_at: The Unix time of the checkpoint.
    """
    trials, true_graph = [], open_shared_graph(checkpoint.parent)
    duration = SLOT_SECONDS * (len(stops) - 1)
    for rate in FAULTS[name].rates:
        graph = open_shared_graph(checkpoint.parent)
        trial = Trial(rate, started_at, duration, None, None)
        run: Run = load_checkpoint(checkpoint, graph)
        run.bank.unindexed_start = int(stops[0])
        for step, stop in enumerate(_write_faulty_rows(graph, true_graph, name, rate, stops), 1):
            if diagnosis := run.run_round(stop).diagnosis:
                trial = Trial(rate, started_at, duration, SLOT_SECONDS * step, diagnosis.kind)
                break
        trials.append(trial)
        if trial.delay_seconds is None:
            break
    return trials


def _write_faulty_rows(
    graph: Graph, true_graph: Graph, name: str, rate: float, stops: Int64Array
) -> Iterator[int]:
    """Overwrite the rows of `graph` from `stops[0]` on, and yield its row count after each step."""
    stop, own_nodes = int(stops[0]), pl.Series(graph.account_nodes)
    for first in range(0, len(stops) - 1, _BATCH_STEP_COUNT):
        bounds = stops[first : first + _BATCH_STEP_COUNT + 1]
        rows = pl.DataFrame(
            {
                _ROLES.get(key, key): column[bounds[0] : bounds[-1]]
                for key, column in true_graph.storage.columns.items()
            }
        ).with_columns(step=np.arange(len(bounds) - 1).repeat(np.diff(bounds)))
        rows = FAULTS[name].inject(rows, own_nodes, rate, int(bounds[0]))
        rows = rows.sort("step", maintain_order=True)
        for key, column in graph.storage.columns.items():
            column[stop : stop + len(rows)] = rows[_ROLES.get(key, key)].to_numpy()
        for row_count in np.bincount(rows["step"], minlength=len(bounds) - 1).tolist():
            yield (stop := stop + row_count)
