"""What a bank receives and produces in one round."""

from dataclasses import dataclass, field

from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.tensors import Tensors


@dataclass(frozen=True)
class ModelVersion:
    """A committed version as one bank sees it."""

    version: int
    policy: Policy
    parameters: Tensors
    entry: Contributor | None
    """The bank's entry in the version that counted its previous update, if that is known."""
    disagreements: tuple[Disagreement, ...] = ()
    """Where the bank's counts differ from its counterparties', while it is flagged. The client
    adds them for its repair."""
    averaged_parameters: Tensors = field(default_factory=dict)
    """The mean of `parameters` and those of the versions just before. Scores use it, if present."""
    rollback_version: int = 0
    """The first of those versions if it returned to an earlier model, and otherwise 0."""
    published_auprcs: tuple[float, ...] = ()
    """The validation AUPRCs in the headers of those versions."""


@dataclass(frozen=True)
class Update:
    """The result of local training on one graph version."""

    graph_version: str
    delta: Tensors
    """Trained parameters minus the base version's parameters."""
    report: ScoreReport
    validation: ValidationMetrics
    has_no_training_data: bool = False
    """Tells a zero `delta` without labels and internal transfers from one after failed training."""
