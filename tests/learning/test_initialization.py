import numpy as np
import pytest
import torch
from msgspec import structs
from torch import nn

from fedspectra.learning import architectures, create_initial_parameters
from fedspectra.learning.initialization import plan_initialization
from fedspectra.learning.network import DefaultNetwork
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import decode_tensors, encode_tensors


class Gate(nn.Linear):
    def forward(self, inputs):
        return inputs * super().forward(inputs).sigmoid()


class Scale(nn.Module):
    def __init__(self, size):
        super().__init__()
        self.weight = nn.Parameter(torch.ones(size))

    def forward(self, inputs):
        return inputs * self.weight


@pytest.mark.parametrize("feature_count", [0, 3, 40])
@pytest.mark.parametrize(
    ("create_layer", "is_kept"),
    [
        (nn.Identity, True),
        (lambda _: nn.Dropout(), True),
        (lambda size: Gate(size, size), False),
        (nn.LayerNorm, False),
        (lambda size: nn.LayerNorm(size, elementwise_affine=False), False),
        (Scale, False),
    ],
)
def test_added_feature_keeps_the_weights_or_starts_a_new_network(
    monkeypatch, create_layer, is_kept, feature_count
):
    def create_network(shape):
        network = DefaultNetwork(shape)
        network.encoder = nn.Sequential(create_layer(shape.node_input_size), network.encoder)
        return network

    monkeypatch.setitem(architectures._factories, "custom", create_network)
    source = ModelSpec(feature_names=(*map(str, range(feature_count)),), architecture="custom")
    target = structs.replace(source, feature_names=(*source.feature_names, "added"))
    trained = {name: each + 1 for name, each in create_initial_parameters(source, 0).items()}

    initialization = plan_initialization(source, target)

    converted = decode_tensors(initialization.convert_model(encode_tensors(trained), target))
    name = "network.classifier.weight"
    assert np.array_equal(converted[name], trained[name]) == is_kept
    assert initialization.is_new_network != is_kept
    assert is_kept or converted["network.encoder.1.weight"].any(axis=0).all()


@pytest.mark.parametrize("class_count", [2, 3, 256])
@pytest.mark.parametrize("hidden_size", [2, 3, 4, 5, 8, 64, 512])
def test_default_network_is_always_kept(hidden_size, class_count):
    source = ModelSpec(feature_names=("a", "b"), hidden_size=hidden_size, class_count=class_count)
    target = structs.replace(source, feature_names=("b", "c"))
    assert not plan_initialization(source, target).is_new_network
