import numpy as np
import pytest
import torch

from fedspectra.learning.states import StateTable


@pytest.mark.parametrize("width", [1, 7, 96])
def test_states_are_read_back_within_half_a_quantization_step(width):
    generator = np.random.default_rng(width)
    magnitudes = np.append(0, 10.0 ** generator.integers(-6, 6, 49))[:, None]
    states = (generator.normal(size=(50, width)) * magnitudes).astype(np.float32)
    table = StateTable(50, width)
    table.write_states(20, torch.from_numpy(states[20:]))
    table.write_states(0, torch.from_numpy(states[:20]))
    nodes = generator.permutation(50).astype(np.uint32)
    errors = np.abs(table.read_states(nodes).numpy() - states[nodes])
    assert (errors <= 0.004 * np.abs(states[nodes]).max(axis=1, keepdims=True)).all()
    assert torch.equal(table.read_states(nodes, 1), table.read_states(nodes)[:, :1])


def test_segment_means_ignore_external_rows():
    table = StateTable(2, 2)
    table.write_states(0, torch.tensor([[1.0, -1.0], [3.0, 3.0]]))
    means = table.average_states(np.array([0, -1, 1, -1], np.int32), np.array([0, 3, 3, 4]))
    np.testing.assert_allclose(means, [[2, 1], [0, 0], [0, 0]], rtol=1e-6)
