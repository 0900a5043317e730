import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.protocol.feature_layout import FeatureMapping
from fedspectra.protocol.model import ModelSpec

NAMES = tuple(f"f{index}" for index in range(140))


@pytest.fixture(scope="module")
def build_inputs():
    generator = np.random.default_rng(0)
    features = dict(zip(NAMES, generator.normal(size=(len(NAMES), 300)), strict=True))
    accounts = pl.DataFrame(
        {"account_id": np.arange(300), **features, "empty": np.full(300, np.nan)}
    )
    transfers = pl.DataFrame(generator.integers(300, size=(2000, 2)), schema=["src", "dst"])
    graph = build_graph(accounts, transfers)

    def build(names):
        builder = InputBuilder(graph, ModelSpec(feature_names=names))
        return builder.build_node_inputs(graph.account_nodes)[0]

    return build


@pytest.mark.parametrize(
    ("source", "target"),
    [
        (NAMES[:5], (*NAMES[:5], "empty")),
        (NAMES[:5], ("empty", "f4", "f0")),
        ((), ("empty",)),
        (NAMES[:3], ()),
        (NAMES[:32], (*NAMES[:32], "empty")),
        (NAMES[:128], (*NAMES[:128], "empty")),
        (NAMES, (*NAMES, "empty")),
    ],
)
def test_added_feature_is_an_empty_cell(build_inputs, source, target):
    converted = FeatureMapping(source, target).convert_node_inputs(build_inputs(source))

    # The partners' sketches are rounded to 8 bits.
    np.testing.assert_allclose(converted, build_inputs(target), atol=0.04)


@pytest.mark.parametrize(
    ("source", "target", "max_error"),
    [
        (NAMES[:5], ("f9", *NAMES[4::-1]), 0.005),
        (NAMES[:32], NAMES[:33], 0.1),
        (NAMES[:135], NAMES, 0.1),
    ],
)
def test_converted_weights_give_the_same_outputs(build_inputs, source, target, max_error):
    inputs = build_inputs(source)
    weights = np.random.default_rng(1).normal(size=(8, inputs.shape[1])).astype(np.float32)

    converted = FeatureMapping(source, target).convert_node_weights(weights)

    expected = inputs @ weights.T
    error = build_inputs(target) @ converted.T - expected
    assert np.linalg.norm(error) < max_error * np.linalg.norm(expected)
