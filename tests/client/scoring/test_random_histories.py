"""Live scores against `predict`, over seeded histories of deliveries, repairs and restarts."""

from dataclasses import replace

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.transfers import Overlay
from fedspectra.learning import messages
from fedspectra.repair import Repair
from fedspectra.repair.changes import Change
from tests.support.client.scoring.published import has_scores
from tests.support.client.scoring.publisher import ACCOUNT_COUNT
from tests.support.learning.small_banks import create_graph, train_federated

STEP_COUNT = 30


class History:
    """Each public method makes one random change to `bank`."""

    def __init__(self, bank, seed):
        self._bank, self._generator, self._count = bank, np.random.default_rng(seed), 0
        self._paths = []

    def _write_part(self, table, frame, path=None):
        self._count += 1
        # Names without a number have no order, so labels can conflict.
        name = "".join(chr(ord("a") + int(digit)) for digit in f"{self._count:03}")
        frame.write_parquet(path := path or self._bank.directory / table / f"{name}.parquet")
        self._ingest_files()
        return path

    def _ingest_files(self):
        self._bank.graphs.ingest_snapshot(self._bank.source, self._bank.model_version)

    def _draw_transfers(self):
        generator, count = self._generator, int(self._generator.choice([1, 5, 60]))
        src, dst = (generator.random((2, count)) ** 6 * (ACCOUNT_COUNT + 200)).astype(int)
        rows = self._bank.transfers.sample(count, seed=self._count)
        return rows.with_columns(src=src, dst=dst)

    def append_part(self):
        self._paths.append(self._write_part("transfers", self._draw_transfers()))

    def correct_part(self):
        if self._paths:
            rows = pl.read_parquet(path := self._generator.choice(self._paths))
            self._write_part("transfers", pl.concat([rows[1:], self._draw_transfers()[:1]]), path)

    def delete_part(self):
        if self._paths:
            self._paths.pop(self._generator.integers(len(self._paths))).unlink()
            self._ingest_files()

    def fit_repair(self):
        """Hide one of two rows of the same payee, so that a refit often keeps its degree."""
        snapshot = self._bank.graphs.store.get_latest()
        rows = (np.arange(0, 600, 60) + self._generator.integers(2, size=10)).astype(np.uint32)
        graph = snapshot.with_overlay(Overlay(rows))
        self._bank.graphs.publish_repair(Repair(graph, (Change("copy", rows),)))

    def remove_repair(self):
        self._bank.graphs.publish_repair(None)

    def update_account(self):
        account = self._bank.accounts[int(self._generator.integers(ACCOUNT_COUNT))]
        self._write_part("accounts", account.with_columns(pl.col("risk") + self._count))

    def add_account(self):
        account_id = pl.lit(ACCOUNT_COUNT + self._count, pl.Int64)  # It was an external node.
        label = pl.lit(None, pl.Int16)
        self._write_part(
            "accounts", self._bank.accounts[0].with_columns(account_id=account_id, label=label)
        )

    def change_labels(self):
        account_ids = self._generator.choice(5, 2, replace=False)
        labels = self._generator.integers(2, size=2)
        self._write_part("labels", pl.DataFrame({"account_id": account_ids, "label": labels}))

    def change_version(self):
        version = self._bank.model_version
        parameters = {
            name: values * np.float32(0.99) for name, values in version.parameters.items()
        }
        self._bank.model_version = replace(
            version, version=version.version + 1, parameters=parameters
        )

    def compact_store(self):
        self._bank.graphs.compact_store()

    def restart_client(self):
        self._bank.restart_publisher()


@pytest.fixture(scope="module")
def trained_parameters():
    return train_federated([create_graph(0)], round_count=5)


def describe_nodes(graph):
    """Return by node key its transfers, as (payer, payee, amount, time), and its account."""
    (rows,), keys = graph.iter_transfers(), graph.node_keys
    columns = (keys[rows.src], keys[rows.dst], rows.amount, rows.timestamp)
    nodes = {key: ([], []) for key in keys.tolist()}
    for transfer in sorted(zip(*(column.tolist() for column in columns), strict=True)):
        for key in transfer[:2]:
            nodes[key][0].append(transfer)
    for row, key in enumerate(keys[graph.account_nodes].tolist()):
        nodes[key][1].extend([graph.labels[row], graph.features[row].tobytes()])
    return nodes


def add_partners(nodes, keys):
    return keys | {key for own in keys & nodes.keys() for row in nodes[own][0] for key in row[:2]}


@pytest.mark.parametrize("keeps_messages", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_live_scores_equal_predict(bank, trained_parameters, monkeypatch, seed, keeps_messages):
    """A changed account is scored at once. Only a change two hops away may wait for the pass."""
    if keeps_messages:
        monkeypatch.setattr(messages, "_MAX_REFRESHED_NODE_COUNT", 0)
    bank.model_version = replace(bank.model_version, parameters=trained_parameters)
    history, generator = History(bank, [seed, keeps_messages]), np.random.default_rng(seed)
    actions = [name for name in vars(History) if not name.startswith("_")]
    bank.publish_until_idle()
    nodes, changed_since_pass = describe_nodes(bank.graphs.current.graph), set()

    for action in generator.choice([*actions, "append_part", "fit_repair"], STEP_COUNT):
        getattr(history, action)()
        published = bank.publish_once()

        graph, earlier_nodes, expected = bank.graphs.current.graph, nodes, bank.predict_scores()
        nodes = describe_nodes(graph)
        changed = {key for key in nodes if nodes[key] != earlier_nodes.get(key)}
        changed_since_pass |= changed
        account_keys = graph.node_keys[graph.account_nodes].tolist()
        scores = {row[0]: row[1] for frame in published for row in frame.rows()}
        outdated = add_partners(nodes, changed_since_pass) - changed if keeps_messages else set()
        inexact = add_partners(nodes, outdated)
        for key, (account_id, score) in zip(account_keys, expected.rows(), strict=True):
            if key in changed:
                assert account_id in scores, action
                assert key in inexact or scores[account_id] == pytest.approx(score, 1e-5), action
        if generator.random() < 0.5:
            bank.publish_until_idle()
            assert has_scores(bank.output_directory, expected), action
            changed_since_pass.clear()
