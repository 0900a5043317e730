"""Runs a network on a small synthetic subgraph, to refuse one that cannot be federated."""

import numpy as np
import torch
from torch import Tensor

from fedspectra.learning.architectures import find_architecture
from fedspectra.learning.inputs.builder import get_network_shape
from fedspectra.learning.inputs.subgraphs import Hop, Subgraph, apply_network
from fedspectra.learning.network import Network, NetworkShape
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import ModelSpec

_SEGMENT_SIZES = (0, 0, 0, 1, 1, 0, 2, 3, 32, 32, 5, 1)
"""The payee and payer counts of six accounts."""
_NODE_COUNT = len(_SEGMENT_SIZES) // 2


def check_architecture(model: ModelSpec) -> None:
    """Raise `ConfigurationError` unless the scores are a finite function of the parameters alone.

    It draws from PyTorch's global generator.
    """
    factory, shape = find_architecture(model.architecture), get_network_shape(model)
    try:
        network = factory(shape)
        defect = _find_structural_defect(network)
        defect = defect or _find_behavioural_defect(network, factory(shape), shape)
    except Exception as error:  # The network is the user's code, which can raise any type.
        raise ConfigurationError(
            f"architecture {model.architecture!r} fails on a test graph: {error!r}"
        ) from error
    if defect:
        raise ConfigurationError(f"architecture {model.architecture!r} {defect}")


def _find_structural_defect(network: Network) -> str | None:
    if network.hop_count < 1:
        return (
            f"has hop_count {network.hop_count}. Use at least 1; `propagate` may return its "
            "targets unchanged."
        )
    for name, tensor in network.named_parameters():
        if torch.nn.parameter.is_lazy(tensor):
            return f"has the lazy parameter {name!r}. Give its layer an input size."
        if tensor.dtype != torch.float32:
            return f"has parameter {name!r} of type {tensor.dtype}. Use float32."
    for name, layer in network.named_modules():
        if getattr(layer, "running_mean", None) is not None:
            return f"keeps batch statistics in layer {name!r}. Use LayerNorm."
    return None


def _find_behavioural_defect(network: Network, copy: Network, shape: NetworkShape) -> str | None:
    """Return what is wrong with `network`, given another instance `copy` of its architecture."""
    subgraph = create_test_subgraph(shape, network.hop_count)

    def compute_logits(instance: Network, start: int = 0, stop: int = _NODE_COUNT) -> Tensor:
        return apply_network(instance, subgraph.select_accounts(np.arange(start, stop)))

    training_logits, logits = compute_logits(network.train()), compute_logits(network.eval())
    if logits.shape != (_NODE_COUNT, shape.class_count) or logits.dtype != torch.float32:
        return (
            f"returns {logits.dtype} logits of shape {tuple(logits.shape)} for {_NODE_COUNT} "
            "accounts. `classify` must return float32 [account, class_count]."
        )
    training_logits.sum().backward()  # type: ignore[no-untyped-call]
    gradients = [each.grad for each in network.parameters() if each.grad is not None]
    if not all(each.isfinite().all() for each in (logits, *gradients)):
        return (
            "gives non-finite scores or gradients on a test graph. Check that it handles an "
            "account without payees or payers, whose degree is 0."
        )
    if not _is_close(logits, compute_logits(network)):
        return "gives other scores on each call. Make its random layers depend on `self.training`."
    copy.load_state_dict(dict(network.named_parameters()), strict=False)
    changed = [
        name for name, values in network.named_buffers() if not values.equal(copy.get_buffer(name))
    ]
    if changed or not _is_close(logits, compute_logits(copy.eval())):
        return (
            "has random or changing state outside its parameters "
            f"({', '.join(changed) or 'in an attribute'}), which a model version does not carry. "
            "Remove it, or if it is constant, make it an nn.Parameter with requires_grad=False."
        )
    separate = [compute_logits(network, start, start + 2) for start in range(0, _NODE_COUNT, 2)]
    if not _is_close(logits, torch.cat(separate)):
        return (
            "gives scores that depend on the other accounts of a batch. Normalize each row alone."
        )
    return None


def create_test_subgraph(shape: NetworkShape, hop_count: int) -> Subgraph:
    """Return six accounts with random inputs. The edges depend only on the edge input size."""
    generator, offsets = np.random.default_rng(0), np.cumsum([0, *_SEGMENT_SIZES])
    hop = Hop(
        np.arange(_NODE_COUNT),
        generator.integers(_NODE_COUNT, size=offsets[-1]),
        generator.standard_normal((offsets[-1], shape.edge_input_size), np.float32),
        offsets,
    )
    inputs = generator.standard_normal((_NODE_COUNT, shape.node_input_size), np.float32)
    return Subgraph(np.arange(_NODE_COUNT, dtype=np.uint64), inputs, (hop,) * hop_count)


def _is_close(first: Tensor, second: Tensor) -> bool:
    return torch.allclose(first, second, rtol=1e-3, atol=1e-4)
