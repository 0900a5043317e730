"""Which banks have which fault in which snapshots."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, get_args

import numpy as np

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import count_banks
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, FaultMode

Timing = Literal["from_start", "later", "ramp", "intermittent", "recovering"]
TIMINGS: tuple[Timing, ...] = get_args(Timing)


@dataclass(frozen=True, kw_only=True)
class FaultSettings:
    """The corrupted banks take `modes`, `rates` and `timings` in turn."""

    corrupted_share: float = 0.05
    """Share of the banks, rounded up."""
    modes: tuple[FaultMode, ...] = tuple(FAULT_KINDS_BY_MODE)
    rates: tuple[float, ...] = (0.1, 0.2, 0.3, 0.5)
    timings: tuple[Timing, ...] = TIMINGS
    corrupt_largest: bool = False
    """Corrupt the largest banks instead of random ones."""
    shared_defect: bool = False
    """Give all corrupted banks the same fault in the same snapshots."""
    is_shuffled: bool = True
    """Combine the modes, rates and timings at random, instead of by their positions."""

    def __post_init__(self) -> None:
        if not 0 <= self.corrupted_share <= 1:
            raise InputError(f"corrupted_share is {self.corrupted_share}; it must be from 0 to 1.")
        for mode in self.modes:
            for rate in self.rates:
                Fault(mode, rate)
        for timing in self.timings:
            if timing not in TIMINGS:
                raise InputError(f"fault timing {timing!r} is not one of {', '.join(TIMINGS)}.")


def schedule_faults(
    account_counts: Sequence[int],
    snapshot_count: int,
    settings: FaultSettings,
    rng: np.random.Generator,
) -> list[list[Fault | None]]:
    """Return the fault of each bank in each snapshot."""
    bank_count = len(account_counts)
    corrupted_count = count_banks(settings.corrupted_share, bank_count)
    if settings.corrupt_largest:
        candidates = np.argsort(account_counts)[::-1]
    else:
        candidates = rng.permutation(bank_count)
    corrupted = candidates[:corrupted_count]

    def draw_indices(option_count: int) -> list[int]:
        if not settings.is_shuffled:
            return [index % option_count for index in range(corrupted_count)]
        balanced = np.resize(rng.permutation(option_count), corrupted_count)
        return [int(index) for index in rng.permutation(balanced)]

    schedule: list[list[Fault | None]] = [[None] * snapshot_count for _ in range(bank_count)]
    for bank, mode_index, rate_index, timing_index in zip(
        corrupted,
        draw_indices(len(settings.modes)),
        draw_indices(len(settings.rates)),
        draw_indices(len(settings.timings)),
        strict=True,
    ):
        mode, rate = settings.modes[mode_index], settings.rates[rate_index]
        factors = _draw_rate_factors(settings.timings[timing_index], snapshot_count, rng)
        schedule[bank] = [Fault(mode, rate * factor) if factor else None for factor in factors]
    if settings.shared_defect:
        for bank in corrupted:
            schedule[bank] = schedule[corrupted[0]]
    return schedule


def _draw_rate_factors(timing: Timing, count: int, rng: np.random.Generator) -> list[float]:
    """Return the factor of the fault's rate in each of `count` snapshots."""
    if timing == "from_start" or count == 1:
        return [1.0] * count
    start = int(rng.integers(1, count // 2 + 1))
    remaining_count = count - start
    period = max(count // 6, 1)
    factors = {
        "later": [1.0] * remaining_count,
        "ramp": [(index + 1) / remaining_count for index in range(remaining_count)],
        "intermittent": [float(index // period % 2 == 0) for index in range(remaining_count)],
        "recovering": [float(index < remaining_count / 3) for index in range(remaining_count)],
    }
    return [0.0] * start + factors[timing]
