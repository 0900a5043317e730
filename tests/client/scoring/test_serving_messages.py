"""The messages that `fedspectra serve` keeps for a large graph."""

from dataclasses import replace

import numpy as np
import polars as pl
import pytest

from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.serving import keeper
from fedspectra.client.serving.state import StateFollower
from fedspectra.learning.epoch import Epoch
from fedspectra.learning.inputs.sampling import NO_NODE
from fedspectra.learning.payments import Payments
from fedspectra.system import memory_limit
from tests.support.client.scoring.publisher import ACCOUNT_COUNT

ROWS = np.arange(ACCOUNT_COUNT)


class Server:
    def __init__(self, bank):
        self._bank, self._directory = bank, bank.directory / "state"
        self._follower = StateFollower(self._directory, bank.source)
        self._keeper = keeper.MessageKeeper()

    def take_step(self):
        self.latest = self._follower.refresh_state()
        return self._keeper.add_messages(self.latest)

    def complete_messages(self):
        state = self.take_step()
        while self._keeper.has_pending_nodes:
            state = self.take_step()
        return state

    def pin_version(self, version, **fields):
        model_version = replace(self._bank.model_version, version=version, **fields)
        VersionGate(self._directory).pin_version(model_version)


@pytest.fixture
def server(bank, monkeypatch):
    monkeypatch.setattr(keeper, "_MIN_NODE_COUNT", 0)
    monkeypatch.setattr(keeper, "_STEP_NODE_COUNT", 100)
    (server := Server(bank)).pin_version(5)
    return server


def predict_scores(state, endpoints=None, rows=ROWS):
    """Return the scores of `rows`, with a payment between the account rows `endpoints`."""
    nodes = state.graph.account_nodes[endpoints or [0, 0]][None]
    keys, nodes = state.graph.node_keys[nodes], nodes if endpoints else np.full_like(nodes, NO_NODE)
    payments = Payments(nodes, keys, np.float32([5000]), np.array([1.71e9]))
    return state.predictor.predict_probabilities(payments, np.zeros_like(rows), rows)[:, 1]


def count_messages(state):
    return np.count_nonzero(state.predictor.messages.revisions[: state.graph.node_count])


def test_complete_messages_give_exact_scores_and_are_really_read(server):
    state = server.complete_messages()

    assert count_messages(state) == state.graph.node_count
    np.testing.assert_allclose(predict_scores(state), predict_scores(server.latest), 1e-5)
    state.predictor.messages.records[:] = 0
    assert not np.allclose(predict_scores(state), predict_scores(server.latest), 1e-3)


def test_payment_with_kept_messages_has_most_of_its_exact_effect(server):
    state, rows = server.complete_messages(), np.array([5, 9])

    kept, exact = (predict_scores(each, [5, 9], rows) for each in (state, server.latest))

    effect = np.abs(exact - predict_scores(server.latest, rows=rows))
    assert (np.abs(kept - exact) < 0.1 * effect).all()


def test_changed_nodes_are_encoded_again_and_an_old_table_is_replaced(bank, server, monkeypatch):
    earlier = server.complete_messages().predictor.messages
    records = earlier.records.copy()
    bank.deliver_transfer(5, 9)

    state = server.complete_messages()

    assert state.graph is server.latest.graph and count_messages(state) == state.graph.node_count
    changed = np.flatnonzero((state.predictor.messages.records != records).any(axis=1))
    assert changed.tolist() == sorted(state.graph.account_nodes[[5, 9]])
    monkeypatch.setattr(keeper, "_MAX_TABLE_AGE", 0)
    state = server.complete_messages()
    np.testing.assert_allclose(predict_scores(state), predict_scores(server.latest), 1e-5)


@pytest.mark.parametrize("changed_count", [3, 300])
@pytest.mark.parametrize("change", ["label", "feature", "burst"])
def test_scores_two_hops_from_a_changed_account_are_exact_at_once(
    bank, server, monkeypatch, change, changed_count
):
    monkeypatch.setattr(Epoch, "is_valid_for", lambda *_: True)
    earlier = server.complete_messages().predictor.messages
    accounts = bank.accounts.filter(label=0).head(changed_count)
    if change == "burst":
        rows = accounts.select(src="account_id", dst=pl.col("account_id").reverse())
        rows = rows.join(bank.transfers.tail(300).drop("src", "dst"), how="cross")
        bank.deliver_part("transfers", rows.cast(bank.transfers.schema))
    elif change == "label":
        bank.deliver_part("labels", accounts.select("account_id", label=1))
    else:
        bank.deliver_part("accounts", accounts.with_columns(pl.col("risk") + 5))

    for advance in (server.take_step, server.complete_messages):
        state = advance()
        np.testing.assert_allclose(predict_scores(state), predict_scores(server.latest), 1e-5)

    assert state.predictor.messages.records is earlier.records
    assert count_messages(state) == state.graph.node_count


def test_later_version_applies_with_its_messages_and_new_parts_meanwhile(bank, server):
    server.complete_messages()
    server.pin_version(6)
    assert [server.take_step().scorer.epoch.version for _ in range(3)] == [5] * 3
    bank.deliver_transfer(5, 9)

    state = server.take_step()
    assert (state.scorer.epoch.version, state.graph) == (5, server.latest.graph)
    state = server.complete_messages()
    assert state.scorer.epoch.version == 6 and count_messages(state) == state.graph.node_count


@pytest.mark.parametrize("cause", ["earlier_pin", "rollback", "erasure"])
def test_revoked_epoch_and_its_messages_end_at_once(bank, server, cause):
    server.complete_messages()
    if cause == "erasure":
        EpochStore(bank.directory / "state").erase_epochs()
    elif cause == "rollback":
        server.pin_version(6, rollback_version=6)
    else:
        server.pin_version(4)

    state = server.take_step()

    assert state is server.latest and count_messages(state) == 0


def test_no_message_is_kept_without_spare_memory(bank, server, monkeypatch):
    graph = server.take_step().graph
    limit = graph.storage.client_bytes + 400 * graph.node_count
    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: limit)

    assert count_messages(Server(bank).complete_messages()) == 0
