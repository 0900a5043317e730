import tomllib
from pathlib import Path

import numpy as np
import pytest
import torch
from sklearn.metrics import average_precision_score

from fedspectra.graph.build import build_graph
from fedspectra.learning import (
    create_initial_parameters,
    predict_accounts,
    predict_scores,
    register_architecture,
)
from fedspectra.learning.network import DefaultNetwork
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import ModelSpec
from tests.learning.small_banks import (
    MODEL,
    compute_log_odds,
    create_frames,
    create_graph,
    train_federated,
)

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "custom_model"


@pytest.fixture
def example_model(tmp_path, monkeypatch):
    """Write the metadata that installing the example would, and return its spec."""
    project = tomllib.loads((EXAMPLE_DIRECTORY / "pyproject.toml").read_text())["project"]
    ((group, entries),) = project["entry-points"].items()
    ((name, target),) = entries.items()
    metadata_directory = tmp_path / "attention_network-0.1.0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text(f"Name: {project['name']}\n")
    (metadata_directory / "entry_points.txt").write_text(f"[{group}]\n{name} = {target}\n")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    return ModelSpec(feature_names=MODEL.feature_names, architecture=name)


@pytest.mark.filterwarnings("ignore:`torch.jit.script` is deprecated")  # Raised by PyG's import.
def test_installed_pyg_example_trains_and_predicts(example_model):
    parameters = train_federated([create_graph(0), create_graph(1)], example_model, round_count=4)
    assert any("convolutions.1" in name for name in parameters)
    accounts, transfers = create_frames(2)
    graph = build_graph(accounts, transfers)
    scores = predict_scores(graph, parameters, example_model)
    assert average_precision_score(accounts["label"], scores[:, 1]) > 0.7
    batch_scores = predict_accounts(graph, parameters, example_model, np.arange(50))
    np.testing.assert_allclose(
        compute_log_odds(scores[:50]), compute_log_odds(batch_scores), atol=0.2
    )

    accounts[0, "label"] = 1 - accounts[0, "label"]
    graph = build_graph(accounts, transfers)
    relabelled = predict_accounts(graph, parameters, example_model, np.arange(50))
    assert relabelled[0, 1] == batch_scores[0, 1]


def test_import_path_is_not_an_architecture():
    model = ModelSpec(feature_names=(), architecture="torch.nn:Identity")
    with pytest.raises(ConfigurationError, match=r"not installed; available: .*default"):
        create_initial_parameters(model, 0)


def test_registered_name_cannot_be_replaced():
    with pytest.raises(ConfigurationError, match="'default' is already registered"):
        register_architecture("default", lambda shape: DefaultNetwork(shape))


def test_layer_with_batch_statistics_is_refused():
    def create_network(shape):
        network = DefaultNetwork(shape)
        network.normalization = torch.nn.BatchNorm1d(shape.hidden_size)
        return network

    register_architecture("batch_normalized", create_network)
    with pytest.raises(ConfigurationError, match=r"'network\.normalization' .* Use LayerNorm"):
        create_initial_parameters(ModelSpec(feature_names=(), architecture="batch_normalized"), 0)


def test_logits_of_the_wrong_shape_are_refused():
    class OneLogitNetwork(DefaultNetwork):
        def classify(self, states):
            return super().classify(states)[:, :1]

    register_architecture("one_logit", OneLogitNetwork)
    model = ModelSpec(feature_names=(), architecture="one_logit")
    with pytest.raises(ConfigurationError, match=r"OneLogitNetwork.classify .* \(600, 1\)"):
        predict_scores(create_graph(0), create_initial_parameters(model, 0), model)
