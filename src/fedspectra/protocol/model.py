"""The consortium's model schema and training settings."""

from fedspectra.protocol.base import Message


class ModelSpec(Message, frozen=True, kw_only=True):
    """What every bank needs to construct the same model."""

    feature_names: tuple[str, ...]
    class_count: int = 2
    architecture: str = "default"
    """Name of a model that is installed at every bank. Code is never sent over the wire."""
    hidden_size: int = 32


class TrainingSpec(Message, frozen=True, kw_only=True):
    """Local training and the server optimizer.

    With `step` the sum of weight x clip factor x delta over the contributors:
    `momentum = server_momentum * momentum + step`, `model += server_learning_rate * momentum`.
    """

    local_steps: int = 8
    batch_size: int = 256
    learning_rate: float = 0.01
    server_learning_rate: float = 1.0
    server_momentum: float = 0.0


class ValidationMetrics(Message, frozen=True, kw_only=True):
    """Quality of the base version on a bank's held-out labels; None with too few labels."""

    auprc: float | None = None
    loss: float | None = None
