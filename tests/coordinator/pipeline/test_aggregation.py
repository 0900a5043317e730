import numpy as np
import pytest

from fedspectra.coordinator.pipeline.aggregation import apply_step, sum_updates
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.tensors import decode_tensors, encode_tensors


@pytest.mark.parametrize("value_count", [7, 1 << 18], ids=["one thread", "four threads"])
def test_sum_has_the_documented_bits_in_any_arrival_order(value_count):
    rng = np.random.default_rng(0)
    deltas = rng.standard_normal((8, value_count), np.float32)
    coefficients = [(f"{index:03d}", rng.random()) for index in range(300)]

    def read_delta(client_id):
        return deltas[int(client_id) % len(deltas)]

    expected = sum(
        sum(
            coefficient * read_delta(client_id).astype(np.float64)
            for client_id, coefficient in coefficients[start : start + 128]
        )
        for start in range(0, len(coefficients), 128)
    )
    rng.shuffle(coefficients)
    np.testing.assert_array_equal(
        sum_updates(dict(coefficients), read_delta, value_count), expected
    )


def test_server_momentum_carries_over_between_rounds():
    training = TrainingSpec(server_learning_rate=2.0, server_momentum=0.5)
    model, optimizer_state = encode_tensors({"weight": np.zeros(1, np.float32)}), None
    values = []
    for step in (1.0, 0.0, 1.0):
        model, optimizer_state = apply_step(model, optimizer_state, np.array([step]), training)
        values.append(decode_tensors(model)["weight"][0])
    assert values == [2.0, 3.0, 5.5]


def test_omitting_deltas_of_zeros_changes_no_bit():
    zeros = np.float32([0.0, -0.0, -0.0, 0.0])
    deltas = {"a": zeros, "b": np.float32([-0.0, -0.0, 1, 1]), "c": -zeros, "d": zeros}
    coefficients = dict.fromkeys(deltas, 0.25)
    expected = sum_updates(coefficients, deltas.get, 4)
    assert sum_updates(coefficients, {"b": deltas["b"]}.get, 4).tobytes() == expected.tobytes()
