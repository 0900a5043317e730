"""The generator's settings, and the time range that they imply."""

from dataclasses import dataclass, field
from functools import cached_property

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import check_setting_ranges
from fedspectra.simulation.fault_schedule import FaultSettings

BASIC_COLUMNS = ("amount", "timestamp", "transfer_id")
ROUTING_COLUMNS = ("src_bank", "dst_bank", "end_to_end_id", "channel")
OPTIONAL_COLUMNS = BASIC_COLUMNS + ROUTING_COLUMNS
DAY_SECONDS = 86_400
WINDOW_SECONDS = 28 * DAY_SECONDS
"""Length of a full window."""
EARLIEST_RING_START = -2 * WINDOW_SECONDS
"""A stream's first accounts table has closed fraud accounts whose transfers have expired."""
_STREAM_START_HOUR = 9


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
    """Snapshots after the first have only the new rows, and fraud labels arrive late."""
    columns: tuple[str, ...] | None = BASIC_COLUMNS
    """The optional columns of every bank; None gives each bank a random subset."""
    messiness: float = 0.0
    """How much two banks' records of one payment differ, from 0 (not at all) to 1."""
    fraud_share: float = 0.02
    """Share of the accounts that are in an active ring at any time."""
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
        first_end = WINDOW_SECONDS + self.append * _STREAM_START_HOUR * 3600
        return [float(first_end + self.step * index) for index in range(self.snapshot_count)]

    @property
    def step(self) -> int:
        """Seconds between snapshots."""
        return round(WINDOW_SECONDS * self.step_share)

    @property
    def total_fraud_share(self) -> float:
        """Share of the accounts that are ever in a ring. In a stream, one lasts about a window."""
        if not self.append:
            return self.fraud_share
        return min(self.fraud_share * (self.duration - EARLIEST_RING_START) / WINDOW_SECONDS, 0.5)

    @property
    def duration(self) -> float:
        """Seconds from the start of the first window to the end of the last."""
        return self.end_times[-1]


STREAM_DEFAULTS = GenerationSettings(
    min_account_count=10_000,
    snapshot_count=72,
    step_share=300 / WINDOW_SECONDS,
    append=True,
    columns=OPTIONAL_COLUMNS,
)
"""A history of 28 days, then one part file every 5 minutes for 6 hours."""
