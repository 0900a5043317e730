"""The production `Client` with two hooks.

One publishes the next append as a round starts, and the other reports when the version that counts
the round's update has been committed and fetched.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import polars as pl
import uvloop

from benchmarks.bank_scale.appends import list_appends, publish_append
from benchmarks.bank_scale.processes import emit_event
from fedspectra.client.bank import Client
from fedspectra.client.config import load_client_config
from fedspectra.learning import predict_accounts
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.signature.degrees import compute_degree_laplacian
from fedspectra.tables.keys import compute_node_keys


class MeasuredClient(Client):
    poll_interval = None

    def __init__(self, config_path: Path, round_count: int) -> None:
        super().__init__(load_client_config(config_path))
        self.dataset_directory = config_path.parent.parent
        self.remaining_count = round_count
        self.appends = list_appends(self.dataset_directory)
        self.started_at: float | None = None
        self.expected_snapshot = 0
        self.last_version: ModelVersion | None = None

    async def produce_update(self, model_version: ModelVersion) -> Update:
        is_first_round = self.started_at is None
        if is_first_round:
            emit_event("ready")
            self.graphs.compact_store = partial(self._time_compaction, self.graphs.compact_store)
        self.started_at = time.monotonic()
        self.expected_snapshot = self.graphs.current.report.snapshot if self.graphs.current else 1
        if not is_first_round and self.appends:
            publish_append(self.appends.pop(0))
            self.expected_snapshot += 1
        return await super().produce_update(model_version)

    def observe_version(self, model_version: ModelVersion) -> None:
        super().observe_version(model_version)
        if self.started_at is None:
            return
        assert model_version.entry.snapshot == self.expected_snapshot, "the round skipped an append"
        emit_event("round", seconds=time.monotonic() - self.started_at)
        self.remaining_count -= 1
        if self.remaining_count == 0:
            self.last_version = model_version
            raise asyncio.CancelledError

    def _time_compaction(self, compact_store: Callable[[], None]) -> None:
        started_at = time.monotonic()
        compact_store()
        emit_event("compaction", seconds=time.monotonic() - started_at)


def run_rounds(config_path: Path, round_count: int) -> None:
    """Run the rounds, then write the last model's scores of the test accounts."""
    emit_event("imported")
    client = MeasuredClient(config_path, round_count)
    with contextlib.suppress(asyncio.CancelledError):
        uvloop.run(client.run())

    graph, version = client.graphs.current.graph, client.last_version
    ids = pl.read_parquet(client.dataset_directory / "test.parquet")["account_id"]
    rows = graph.account_rows[graph.find_nodes(compute_node_keys(ids))]
    scores = predict_accounts(graph, version.parameters, version.policy.model, rows)[:, 1]
    pl.DataFrame({"score": scores}).write_parquet(client.dataset_directory / "scores.parquet")
    # The peer omits no hub, unlike the signature.
    degree_laplacian = compute_degree_laplacian(graph, includes_hubs=True)
    emit_event("graph", transfer_count=graph.transfer_count, degree_laplacian=degree_laplacian)
