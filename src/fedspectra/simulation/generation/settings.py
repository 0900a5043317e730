"""The generator's settings, and the time range that they imply."""

from dataclasses import dataclass, field
from functools import cached_property

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import check_setting_ranges
from fedspectra.simulation.fault_schedule import FaultSettings

OPTIONAL_COLUMNS = ("amount", "timestamp", "transfer_id")
DAY_SECONDS = 86_400
WINDOW_SECONDS = 28 * DAY_SECONDS
"""Length of a full window."""


@dataclass(frozen=True, kw_only=True)
class GenerationSettings:
    """What `generate_consortium` generates. Equal settings give equal frames."""

    bank_count: int = 20
    min_account_count: int = 1000
    size_ratio: float = 40.0
    """Upper bound of the largest bank's size over `min_account_count`."""
    snapshot_count: int = 4
    step_share: float = 0.25
    """Time between snapshots as a share of the 28-day window."""
    append: bool = False
    """Snapshots after the first have only the new rows, instead of a sliding window."""
    columns: tuple[str, ...] | None = OPTIONAL_COLUMNS
    """The optional columns of every bank; None gives each bank a random subset."""
    fraud_share: float = 0.02
    withheld_share: float = 0.4
    """Share of the accounts whose label the bank does not have."""
    event_share: float = 0.15
    """Share of the banks with growth, a merger or a fraud wave."""
    payday: bool = True
    """One snapshot after the first has a consortium-wide payday."""
    faults: FaultSettings = field(default_factory=FaultSettings)
    seed: int = 0

    def __post_init__(self) -> None:
        check_setting_ranges(self)
        for column in self.columns or ():
            if column not in OPTIONAL_COLUMNS:
                raise InputError(f"column {column!r} is not one of {', '.join(OPTIONAL_COLUMNS)}.")

    @cached_property
    def end_times(self) -> list[float]:
        """The end of each snapshot, in seconds from the start of the first window."""
        return [
            WINDOW_SECONDS * (1 + self.step_share * index) for index in range(self.snapshot_count)
        ]

    @property
    def duration(self) -> float:
        """Seconds from the start of the first window to the end of the last."""
        return self.end_times[-1]
