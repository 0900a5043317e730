"""Tests whether a network's weights still mean the same once its features have changed."""

from dataclasses import replace

import numpy as np
import torch
from msgspec import structs

from fedspectra.learning.architecture_check import create_test_subgraph
from fedspectra.learning.inputs.builder import get_network_shape
from fedspectra.learning.inputs.subgraphs import apply_network
from fedspectra.learning.model import construct_model
from fedspectra.protocol.feature_layout import FeatureMapping
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import NETWORK_PREFIX

_KEPT_NAMES = ("a", "b")
_SOURCE_NAMES, _TARGET_NAMES = ("a", "removed", "b"), ("added", "b", "a", "also_added")
"""They are few, because the conversion of a sketch of many features is only an estimate."""
_WEIGHT_NOISE = 0.1


def can_convert_network(model: ModelSpec, node_input_axes: dict[str, int]) -> bool:
    """Return whether the network of `model` survives a conversion of its `node_input_axes`.

    With random weights, it must give the same logits after features are added, removed and
    reordered, if the removed ones were 0. And each added input must get a gradient.
    """
    specs = [structs.replace(model, feature_names=each) for each in (_SOURCE_NAMES, _TARGET_NAMES)]
    source, target = (construct_model(each, seed=0).network.eval() for each in specs)
    mapping, generator = FeatureMapping(_SOURCE_NAMES, _TARGET_NAMES), np.random.default_rng(0)
    with torch.no_grad():
        for name, tensor in source.named_parameters():
            tensor.add_(torch.tensor(generator.normal(0, _WEIGHT_NOISE, tensor.shape)))
            values = tensor.numpy()
            if (axis := node_input_axes.get(NETWORK_PREFIX + name)) is not None:
                converted = mapping.convert_node_weights(np.moveaxis(values, axis, -1))
                values = np.moveaxis(converted, -1, axis)
            target.get_parameter(name).copy_(torch.tensor(values))

    shape = get_network_shape(structs.replace(model, feature_names=_KEPT_NAMES))
    subgraph = create_test_subgraph(shape, source.hop_count)
    # For so few features, inputs convert as weights do: by a signed permutation, with added zeros.
    source_inputs, target_inputs = (
        FeatureMapping(_KEPT_NAMES, each).convert_node_weights(subgraph.node_inputs)
        for each in (_SOURCE_NAMES, _TARGET_NAMES)
    )
    is_added = np.abs(target_inputs).sum(axis=0) == 0
    target_inputs[:, is_added] = generator.standard_normal((len(target_inputs), is_added.sum()))
    expected = apply_network(source, replace(subgraph, node_inputs=source_inputs))
    logits = apply_network(target, replace(subgraph, node_inputs=target_inputs))
    if not torch.allclose(logits, expected, rtol=1e-3, atol=1e-4):
        return False

    logits.square().sum().backward()  # type: ignore[no-untyped-call]
    has_gradient = np.zeros_like(is_added)
    for name, axis in node_input_axes.items():
        if (gradient := target.get_parameter(name.removeprefix(NETWORK_PREFIX)).grad) is not None:
            has_gradient |= gradient.movedim(axis, 0).reshape(len(is_added), -1).any(dim=1).numpy()
    return bool(has_gradient[is_added].all())
