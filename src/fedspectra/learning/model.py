"""The federated model: a network, the class prior and the link head."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from fedspectra.learning.architecture_check import check_architecture
from fedspectra.learning.architectures import find_architecture
from fedspectra.learning.inputs.builder import get_link_input_size, get_network_shape
from fedspectra.learning.inputs.subgraphs import Subgraph, apply_network
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

LINK_EMBEDDING_SIZE = 16
_PRIOR_STEP_SIZE = 0.02
_MAX_PRIOR_RATIO = 5.0
"""Bounds the step of a bank whose class shares are far from the consortium's."""

# PyTorch layers draw from the global generator, which all threads share.
_generator_lock = threading.RLock()


class ClassPrior(nn.Module):
    """Shifts logits by the bank's class frequencies, so that scores compare across banks.

    Learned pseudo-counts shrink a small bank's frequencies toward the consortium's.
    """

    def __init__(self, class_count: int) -> None:
        super().__init__()
        pseudo_counts = torch.tensor([100.0, 3.0] if class_count == 2 else [1.0] * class_count)
        self._total_count = float(pseudo_counts.sum())
        self.log_pseudo_counts = nn.Parameter(pseudo_counts.log())
        self.strength = nn.Parameter(torch.ones(1))

    def forward(self, label_counts: Tensor) -> Tensor:
        return self.strength * torch.log(label_counts + self.log_pseudo_counts.exp())

    @torch.no_grad()
    def update_pseudo_counts(self, class_counts: NDArray[np.floating]) -> None:
        """Step toward a bank's class shares. The banks' steps cancel at their weighted mean.

        The loss cannot do this: at a bank with many labels, it hardly depends on the pseudo-counts.
        """
        if class_counts.any():
            pseudo_counts = self.log_pseudo_counts.exp()
            counts = torch.from_numpy(class_counts).float().clip(min=0.5) + pseudo_counts
            ratios = self._total_count * counts / counts.sum() / pseudo_counts
            self.log_pseudo_counts.add_(_PRIOR_STEP_SIZE * (ratios.clip(max=_MAX_PRIOR_RATIO) - 1))


class LinkHead(nn.Module):
    """Embeds nodes so that `payer . payee` is the log-odds that a transfer between them is real.

    The alternative is a random pairing that preserves degrees.
    """

    def __init__(self, input_size: int) -> None:
        super().__init__()
        self.hidden = nn.Linear(input_size, 4 * LINK_EMBEDDING_SIZE)
        self.output = nn.Linear(4 * LINK_EMBEDDING_SIZE, 2 * LINK_EMBEDDING_SIZE)

    def forward(self, link_inputs: Tensor) -> Tensor:
        """Return [node, 2, LINK_EMBEDDING_SIZE]: each node as a payer, and as a payee."""
        embeddings: Tensor = self.output(torch.relu(self.hidden(link_inputs)))
        return embeddings.view(len(link_inputs), 2, LINK_EMBEDDING_SIZE)


class FederatedModel(nn.Module):
    """Everything that a model version holds."""

    def __init__(self, model: ModelSpec) -> None:
        super().__init__()
        self.network = find_architecture(model.architecture)(get_network_shape(model))
        self.prior = ClassPrior(model.class_count)
        self.link_head = LinkHead(get_link_input_size(model))
        # Dropout shifts the mean logit, so a bias is fitted without it, outside of training mode.
        self.calibration = nn.Parameter(torch.zeros(model.class_count))

    def forward(self, subgraph: Subgraph, label_counts: NDArray[np.floating]) -> Tensor:
        """Return [account, class] logits. `label_counts` is the input of the class prior."""
        offsets = self.compute_offsets(torch.from_numpy(label_counts).float())
        return apply_network(self.network, subgraph) + offsets

    def compute_offsets(self, other_label_counts: Tensor) -> Tensor:
        """Return what is added to the network's logits of accounts."""
        offsets: Tensor = self.prior(other_label_counts)
        return offsets if self.training else offsets + self.calibration


def create_initial_parameters(model: ModelSpec, seed: int) -> Tensors:
    """Return the parameters of version 0, or raise `ConfigurationError` for an unfit network."""
    with seed_global_generator(seed):
        check_architecture(model)
    module = construct_model(model, seed)
    return {name: tensor.detach().numpy() for name, tensor in module.named_parameters()}


def instantiate_model(model: ModelSpec, parameters: Tensors) -> FederatedModel:
    """Return a model in evaluation mode that holds a copy of `parameters`."""
    module = construct_model(model, seed=0)
    expected = {name: tuple(tensor.shape) for name, tensor in module.named_parameters()}
    for name in sorted(expected.keys() | parameters.keys()):
        actual = parameters[name].shape if name in parameters else None
        if actual != expected.get(name):
            raise ConfigurationError(
                f"parameter {name!r} has shape {actual} in the model version, but "
                f"{expected.get(name)} in the installed architecture {model.architecture!r}. "
                "Install the release that the consortium uses."
            )
    for name, tensor in module.named_parameters():
        tensor.detach().numpy()[...] = parameters[name]
    return module.eval()


def construct_model(model: ModelSpec, seed: int) -> FederatedModel:
    """Return a model whose parameters are initialized from `seed`."""
    with seed_global_generator(seed):
        # Callers spread chunks over the graph's thread pool, so each operation gets one thread.
        torch.set_num_threads(1)
        return FederatedModel(model)


@contextmanager
def seed_global_generator(seed: int) -> Iterator[None]:
    """Give this thread PyTorch's global generator, seeded, and restore its state afterwards."""
    with _generator_lock, torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(seed)
        yield
