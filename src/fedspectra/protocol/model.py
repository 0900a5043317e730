"""The consortium's model schema and training settings."""

from collections import Counter
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from fedspectra.protocol.base import Message

MAX_FEATURE_COUNT = 20_000
MAX_CLASS_COUNT = 256

Share = Annotated[float, Meta(ge=0, lt=1)]


class ModelSpec(Message, frozen=True, kw_only=True):
    """What every bank needs to construct the same model."""

    feature_names: Annotated[tuple[str, ...], Meta(max_length=MAX_FEATURE_COUNT)]
    class_count: Annotated[int, Meta(ge=2, le=MAX_CLASS_COUNT)] = 2
    architecture: str = "default"
    """Name of a model that is installed at every bank. Code is never sent over the wire."""
    hidden_size: Annotated[int, Meta(ge=2, le=512)] = 64

    def __post_init__(self) -> None:
        repeated = [name for name, count in Counter(self.feature_names).items() if count > 1]
        if repeated:
            raise ValueError(f"feature_names has {repeated[0]!r} more than once")

    def has_same_network(self, other: "ModelSpec") -> bool:
        """Return whether `other` differs at most in its features."""
        return replace(other, feature_names=self.feature_names) == self


class ModelProposal(Message, frozen=True, kw_only=True):
    """A change of the model that waits for the banks, or for the end of a round."""

    model: ModelSpec
    version: int
    """The first version that has this proposal. Its manifest has the `initialization`."""
    rollback_version: int | None = None
    """The version of `model` to which a rollback returns. That waits for no bank."""


class TrainingSpec(Message, frozen=True, kw_only=True):
    """Local training and the server optimizer.

    With `step` the sum of weight x clip factor x delta over the contributors:
    `momentum = server_momentum * momentum + step`, `model += server_learning_rate * momentum`.
    """

    local_steps: Annotated[int, Meta(ge=1, le=256)] = 8
    batch_size: Annotated[int, Meta(ge=2, le=4096)] = 256
    learning_rate: Annotated[float, Meta(gt=0, le=1)] = 0.02
    weight_decay: Share = 0.1
    dropout: Share = 0.3
    """Rate on the node inputs. The edge inputs, which are fewer, get half of it."""
    phantom_rate: Share = 0.3
    """Invented transfers per real one, in a random quarter of a bank's rounds."""
    server_learning_rate: Annotated[float, Meta(gt=0, le=10)] = 1.0
    server_momentum: Share = 0.8


class Direction(Message, frozen=True, array_like=True):
    """How an update of the network relates to its base version."""

    restoring: float
    """The cosine with the reversed movement of the model in the last few rounds. Most of that is
    noise, which training undoes."""
    decay: float
    """The share of the values that moved by their weight decay, less the share that moved against
    it by as much."""
    overlap: float
    """The correlation of the values' magnitudes with those of that movement."""
    size: float
    """The root mean square of the values, over `learning_rate` times `local_steps`."""


class ValidationMetrics(Message, frozen=True, kw_only=True):
    """Quality of the base version on a bank's held-out labels; None with too few labels."""

    auprc: float | None = None
    loss: float | None = None
