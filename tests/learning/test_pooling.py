import numpy as np
import pytest
import torch

from fedspectra.learning.pooling import pool_messages


def pool_with_torch(sources, source_indices, edge_terms, offsets):
    messages = torch.relu(sources[source_indices, : edge_terms.shape[1]] + edge_terms)
    segments = torch.repeat_interleave(offsets.diff())[:, None].expand_as(messages)
    empty = torch.zeros(len(offsets) - 1, messages.shape[1])
    return [
        empty.scatter_reduce(0, segments, messages, reduction).view(len(empty) // 2, -1)
        for reduction in ("sum", "amax")
    ]


@pytest.mark.parametrize("seed", range(5))
def test_values_and_gradients_match_pytorch(seed):
    generator = np.random.default_rng(seed)
    offsets = torch.from_numpy(np.append(0, generator.integers(5, size=20).cumsum()))
    source_indices = torch.from_numpy(generator.integers(6, size=int(offsets[-1])))
    sources, edge_terms, weights = (
        torch.tensor(generator.normal(size=shape), dtype=torch.float32, requires_grad=True)
        for shape in [(6, 13), (len(source_indices), 9), (2, 10, 18)]
    )
    results = []
    for pool in (pool_messages, pool_with_torch):
        pooled = torch.stack(list(pool(sources, source_indices, edge_terms, offsets)))
        results.append(
            [pooled, *torch.autograd.grad((pooled * weights).sum(), (sources, edge_terms))]
        )
    torch.testing.assert_close(*results)


def test_tied_maxima_share_one_gradient():
    edge_terms = torch.ones(3, 1, requires_grad=True)
    indices, offsets = torch.zeros(3, dtype=torch.int64), torch.tensor([0, 3, 3])
    _, maxima = pool_messages(torch.zeros(1, 1), indices, edge_terms, offsets)
    assert torch.autograd.grad(maxima.sum(), edge_terms)[0].sum() == 1
