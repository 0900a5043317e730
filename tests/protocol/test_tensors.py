import pickle

import numpy as np
import pytest

from fedspectra.protocol.tensors import TensorLayout, encode_delta, encode_tensors, round_delta


def create_delta(scale):
    values = (scale * np.random.default_rng(0).normal(size=(30, 4))).astype(np.float32)
    return {"weight": values.T, "bias": values[0], "scalar": values[0, 0, ...]}


@pytest.mark.parametrize(
    ("delta", "value_bytes"),
    [
        (round_delta(create_delta(0.01)), 2),
        (create_delta(0.01), 4),
        (round_delta(create_delta(1e-8)), 4),
        (round_delta(create_delta(1e6)), 4),
        ({"large": np.float32([2.0**20])}, 4),
    ],
)
def test_delta_is_encoded_exactly_and_in_float16_if_it_fits(delta, value_bytes):
    exact, content = encode_tensors(delta), encode_delta(delta)
    layout = TensorLayout.from_model(exact)
    selected = layout.select_precision(content)
    assert len(content) == len(selected.header) + value_bytes * layout.value_count
    assert np.array_equal(selected.get_values(content), layout.get_values(exact))


@pytest.mark.parametrize("scale", [0, 1e-8, 1e-5, 0.01, 1e6])
def test_rounding_loses_at_most_a_thousandth_of_the_norm(scale):
    delta = create_delta(scale)
    error = round_delta(delta)["weight"] - delta["weight"]
    assert np.linalg.norm(error) <= 1e-3 * np.linalg.norm(delta["weight"])


def test_pickles_of_a_layout_load_as_one_object():
    layout = TensorLayout.from_model(encode_tensors(create_delta(1)))
    first, second = (pickle.loads(pickle.dumps(layout)) for _ in range(2))
    assert first is second and first == layout
