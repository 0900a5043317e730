"""`fedspectra serve` computes each reply from the present graph alone."""

import numpy as np

from fedspectra.client.config import ClientConfig
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.serving.channels import Channels
from fedspectra.client.serving.loading import StateLoader
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.client.serving.pool import ScoringPool
from fedspectra.learning.payments import PaymentPredictor, Payments


def test_payments_after_a_part_have_their_exact_scores(bank, monkeypatch):
    states, directory = [], bank.directory / "state"
    monkeypatch.setattr(ScoringPool, "use_state", lambda _, state: states.append(state))
    VersionGate(directory).pin_version(bank.model_version)
    config = ClientConfig(kit_directory=directory, state_directory=directory, source=bank.source)
    loader = StateLoader(config, Channels(1), SharedMetrics(1))
    for payee in (9, 10):
        bank.deliver_transfer(5, payee)
        loader._load_state()
    state, rows = states[-1], np.arange(200)
    nodes = state.graph.account_nodes[rows].reshape(-1, 2)
    values = np.full(100, 5000, np.float32), np.full(100, 1.71e9)
    arguments = Payments(nodes, state.graph.node_keys[nodes], *values), rows // 2, rows
    exact = PaymentPredictor(state.scorer.predictor)
    exact.weights = None
    np.testing.assert_allclose(
        state.predictor.predict_probabilities(*arguments),
        exact.predict_probabilities(*arguments),
        1e-4,
    )
