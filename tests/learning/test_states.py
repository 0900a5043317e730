import numpy as np
import pytest

from fedspectra.learning.states import allocate_state_records, decode_states, encode_states


@pytest.mark.parametrize("tag_count", [0, 6, 39])
@pytest.mark.parametrize("width", [1, 7, 32, 97])
def test_states_are_read_back_within_half_a_quantization_step(width, tag_count):
    generator = np.random.default_rng(width)
    magnitudes = np.append(0, 10.0 ** generator.integers(-6, 6, 49))[:, None]
    states = (generator.normal(size=(50, width + 3)) * magnitudes).astype(np.float32)
    tags = generator.integers(2**32, size=(50, tag_count), dtype=np.uint32)
    records = allocate_state_records(50, width, tag_count)
    encode_states(states, width, tags, records)
    indices = generator.integers(50, size=600, dtype=np.uint32)
    decoded = np.full((600, width + 1), 7, np.float32)
    decode_states(records, indices, width, tag_count, decoded)
    expected = states[indices, :width]
    errors = np.abs(decoded[:, :width] - expected)
    assert (errors <= 0.004 * np.abs(expected).max(axis=1, keepdims=True)).all()
    assert (decoded[:, width] == 7).all()
    np.testing.assert_array_equal(records[:, :tag_count], tags)
