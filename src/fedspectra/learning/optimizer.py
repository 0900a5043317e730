"""The local optimizer. `torch.optim` is not used because it imports the compiler stack."""

from collections.abc import Iterable

import torch
from torch import Tensor, nn

_MOMENTUM_DECAY = 0.9
_VARIANCE_DECAY = 0.99
_EPSILON = 1e-3


class Adam:
    """Adam with decoupled weight decay, on one flat vector that the parameters are views of.

    `damping` times the gradient's root mean square is added to each coordinate's divisor. A large
    value approaches normalized SGD.
    """

    def __init__(
        self,
        parameters: Iterable[nn.Parameter],
        learning_rate: float,
        damping: float = 0.0,
        weight_decay: float = 0.0,
    ) -> None:
        self._parameters = [parameter for parameter in parameters if parameter.requires_grad]
        self._learning_rate = learning_rate
        self._damping = damping
        self._weight_decay = weight_decay
        self._values = nn.utils.parameters_to_vector(self._parameters).detach()
        nn.utils.vector_to_parameters(self._values, self._parameters)
        self._momentum = torch.zeros_like(self._values)
        self._variance = torch.zeros_like(self._values)
        self._step_count = 0

    def minimize_loss(self, loss: Tensor) -> None:
        """Take one step down the gradient of `loss`."""
        gradients = torch.autograd.grad(loss, self._parameters, materialize_grads=True)
        gradient = torch.cat([gradient.reshape(-1) for gradient in gradients])
        self._step_count += 1
        self._momentum.lerp_(gradient, 1 - _MOMENTUM_DECAY)
        self._variance.lerp_(gradient.square_(), 1 - _VARIANCE_DECAY)
        variance = self._variance / (1 - _VARIANCE_DECAY**self._step_count)
        offset = _EPSILON + self._damping * variance.mean().sqrt().item()
        step_size = self._learning_rate / (1 - _MOMENTUM_DECAY**self._step_count)
        self._values.mul_(1 - self._learning_rate * self._weight_decay)
        self._values.addcdiv_(self._momentum, variance.sqrt_().add_(offset), value=-step_size)
