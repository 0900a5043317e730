"""What a bank receives and produces in one round."""

from dataclasses import dataclass, field

from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.lineage import VersionRanges
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.model import TrainingSpec, ValidationMetrics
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
    """This field and the next three are those of the version's `Lineage`."""
    skipped_ranges: VersionRanges = ()
    network_version: int = 0
    trained_round_count: int | None = None
    """None if the lineage is unknown, as in a version that release 0.4 has saved."""
    trained_with: TrainingSpec | None = None
    """The settings that have trained `parameters`, if the version only republishes them."""
    published_auprcs: tuple[float, ...] = ()
    """The validation AUPRCs in the headers of the averaged versions."""
    held_ranges: VersionRanges = ()
    """In the gate's copies, the earlier versions that it has held back or never seen."""

    @property
    def adaptation_training(self) -> TrainingSpec:
        """The settings that adapt this version to a bank. So a rollback scores as its source."""
        return self.trained_with or self.policy.training

    def find_skipping_restore(self, version: int) -> int:
        """Return the version of the restore that has lost or discarded `version`, or else 0."""
        return next((end for start, end in self.skipped_ranges if start <= version < end), 0)

    def is_successor_of(self, version: int) -> bool:
        """Return whether `version` is this one, or an earlier one that is not withdrawn."""
        is_skipped = self.find_skipping_restore(version)
        return self.rollback_version <= version <= self.version and not is_skipped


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
