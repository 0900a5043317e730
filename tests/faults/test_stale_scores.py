import threading
from collections import Counter

import numpy as np

from benchmarks.detection.generators.economy import Settings, generate_snapshots, plan_consortium
from fedspectra.client import updates
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.tensors import encode_delta, encode_tensors, round_delta
from fedspectra.signature import compute_signature
from fedspectra.signature.compute import create_volume_origin
from tests.faults import real_banks
from tests.faults.client_network import CURRENT_CLIENT
from tests.faults.cluster import run_cluster

TRAINING_COUNT = 14
DATA = Settings(
    bank_count=10,
    snapshot_count=5,
    account_count_range=(1000, 1200),
    columns=("amount", "timestamp", "transfer_id"),
    corrupted_fraction=0.2,
    fault_kinds=("replayed_batch",),
    fault_rates=(0.5,),
    timings=("from_start",),
    benign_events=False,
)


class RacingBank:
    """Makes a bank publish its new graph versions only while it is training on an older one."""

    def __init__(self, directory, snapshots):
        self.client = real_banks.create_client(directory, snapshots[0].bank_id)
        self.races = Counter()
        self.trained_graphs = {}
        self.snapshot_graphs = {}
        self.is_stopping = False
        self._directory = directory
        self._snapshots = iter(snapshots)
        self._condition = threading.Condition()
        self._is_training = False
        self._active_count = 0
        self._write_next_snapshot()
        owners = {"ingest_snapshot": self.client.graphs, "update_repair": self.client.repairer}
        for step, owner in owners.items():
            setattr(owner, step, self._delay_step(step, getattr(owner, step)))

    def train_update(self, train_update, graph, *arguments):
        with self._condition:
            self._is_training = True
            self._condition.notify_all()
        result = train_update(graph, *arguments)
        with self._condition:
            self._condition.wait_for(lambda: not self._active_count)
            self._is_training = False
        self.trained_graphs[compute_digest(encode_delta(round_delta(result.delta)))] = graph
        return result

    def stop(self):
        with self._condition:
            self.is_stopping = True
            self._condition.notify_all()

    def _write_next_snapshot(self):
        if snapshot := next(self._snapshots, None):
            for table in ("accounts", "transfers"):
                frame = getattr(snapshot, table)
                real_banks.write_table(self._directory, snapshot.bank_id, table, frame)

    def _delay_step(self, step, function):
        graphs = self.client.graphs

        def run_step(*arguments, **options):
            with self._condition:
                self._active_count += 1
                self._condition.wait_for(
                    lambda: self._is_training or self.is_stopping or not graphs.current
                )
            before = graphs.current
            try:
                # Every third version leaves the files as they are, so that a repair can be used.
                if step == "ingest_snapshot" and before and len(self.trained_graphs) % 3 == 0:
                    self._write_next_snapshot()
                function(*arguments, **options)
                if step == "ingest_snapshot":
                    snapshot = graphs.store.open_version(graphs.current.report.snapshot_id)
                    self.snapshot_graphs[snapshot.snapshot] = snapshot
                if before and before.graph.version != graphs.current.graph.version:
                    self.races[step] += self._is_training
            finally:
                with self._condition:
                    self._active_count -= 1
                    self._condition.notify_all()

        return run_step


def compute_degree_laplacian(graph):
    """Return d'Ld / d'd from the graph's rows, without the product's kernels.

    As docs/windows.md defines it, both sums omit the nodes above the 20th largest degree.
    """
    chunks = list(graph.iter_transfers())
    src, dst = (np.concatenate([getattr(c, end) for c in chunks]) for end in ("src", "dst"))
    degrees = np.bincount(np.concatenate([src, dst])).astype(float)
    is_kept = degrees <= np.sort(degrees)[-20]
    differences = (degrees[src] - degrees[dst])[is_kept[src] & is_kept[dst]]
    return np.square(differences).sum() / np.square(degrees[is_kept]).sum()


async def test_every_counted_score_describes_the_graph_that_was_trained_on(tmp_path, monkeypatch):
    snapshots = {plan.bank_id: list(generate_snapshots(plan)) for plan in plan_consortium(DATA)}
    accounts = {name: each[0].accounts for name, each in snapshots.items()}
    settings = real_banks.create_settings(accounts, round_deadline=0.5, wait_for_all_clients=True)
    train_update = updates.train_update
    monkeypatch.setattr(
        updates,
        "train_update",
        lambda *arguments: banks[CURRENT_CLIENT.get()].train_update(train_update, *arguments),
    )

    async with run_cluster(tmp_path, settings) as cluster:
        banks = {name: RacingBank(tmp_path, each) for name, each in snapshots.items()}
        async with real_banks.run_clients(cluster, [b.client for b in banks.values()]) as tasks:
            try:
                while min(len(bank.trained_graphs) for bank in banks.values()) < TRAINING_COUNT:
                    await real_banks.wait_for_commit(cluster, tasks)
            finally:
                for bank in banks.values():
                    bank.stop()
        assert await cluster.check_promises() == []

    repaired_count = 0
    for manifest in cluster.record.iter_manifests():
        for entry in manifest["contributors"]:
            bank = banks[entry["client_id"]]
            delta = cluster.record.read_payload(entry["update_digest"]).tensors
            graph = bank.trained_graphs[compute_digest(encode_tensors(delta))]
            previous = bank.snapshot_graphs.get(graph.snapshot - 1)
            scores = entry["repaired_scores"] or entry["scores"]
            assert (entry["graph_version"], entry["snapshot"]) == (graph.version, graph.snapshot)
            origin = create_volume_origin(bank.snapshot_graphs[1])
            assert scores == compute_signature(graph, previous, volume_origin=origin)
            assert entry["scores"] == compute_signature(
                bank.snapshot_graphs[graph.snapshot], previous, volume_origin=origin
            )
            assert scores["degree_laplacian"] == float(f"{compute_degree_laplacian(graph):.3g}")
            repaired_count += entry["repaired_scores"] is not None
    races = sum((bank.races for bank in banks.values()), Counter())
    assert races["ingest_snapshot"] >= len(banks)
    assert races["update_repair"] > 0
    assert repaired_count > 0
