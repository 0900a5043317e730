import numpy as np
import pytest
import torch

from fedspectra.learning.states import StateFile, StateTable, encode_records


@pytest.mark.parametrize("width", [1, 7, 96])
def test_states_are_read_back_within_half_a_quantization_step(width, tmp_path):
    generator = np.random.default_rng(width)
    magnitudes = np.append(0, 10.0 ** generator.integers(-6, 6, 49))[:, None]
    states = (generator.normal(size=(50, width)) * magnitudes).astype(np.float32)
    tags = generator.integers(2**32, size=(50, 3), dtype=np.uint32)
    nodes = np.sort(generator.choice(50, 30, replace=False)).astype(np.uint32)
    with (tmp_path / "states").open("w+b") as file:
        stored = StateFile(file, 50, width, tag_count=3)
        stored.write_states(20, torch.from_numpy(states[20:]), tags[20:])
        stored.write_states(0, torch.from_numpy(states[:20]), tags[:20])
        decoded, decoded_tags = stored.read_states(nodes)
        tables = {size: stored.load_table(size) for size in (1, None)}
    errors = np.abs(decoded.numpy() - states[nodes])
    assert (errors <= 0.004 * np.abs(states[nodes]).max(axis=1, keepdims=True)).all()
    np.testing.assert_array_equal(decoded_tags, tags[nodes])
    for size, table in tables.items():
        table_states, table_tags = table.read_states(nodes[::-1].copy())
        assert torch.equal(table_states.flip(0), decoded[:, :size])
        np.testing.assert_array_equal(table_tags[::-1], tags[nodes])


def test_segment_means_ignore_nodes_with_negative_tag():
    table = StateTable(3, width=2, tag_count=1)
    states = np.array([[1, -1], [3, 3], [9, 9]], np.float32)
    table.write_records(0, encode_records(states, np.array([[0], [1], [2**32 - 1]], np.uint32)))
    means, _ = table.average_states(np.array([0, 2, 1, 2], np.uint32), np.array([0, 3, 3, 4]))
    np.testing.assert_allclose(means, [[2, 1], [0, 0], [0, 0]], rtol=1e-6)


def test_states_survive_the_release_of_their_pages(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.learning.states._MIN_RELEASED_BYTES", 0)
    nodes = np.arange(5000, dtype=np.uint32)
    with (tmp_path / "states").open("w+b") as file:
        stored = StateFile(file, len(nodes), width=8, tag_count=1)
        stored.write_states(0, torch.ones(len(nodes), 8), nodes[:, None])
        for _ in range(2):
            np.testing.assert_array_equal(stored.read_states(nodes)[1][:, 0], nodes)
