"""Who is in which fraud ring, when a ring is active, and when its accounts are labelled."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float64Array, Int64Array
from fedspectra.simulation.dataset import count_banks
from fedspectra.simulation.generation.population import Population
from fedspectra.simulation.generation.settings import (
    DAY_SECONDS,
    EARLIEST_RING_START,
    GenerationSettings,
)

RING_SIZE = 5
_LABEL_DELAYS = (14 * DAY_SECONDS, 42 * DAY_SECONDS)
_DORMANT_SHARE = 0.05
_NEW_PATTERN_BANK_SHARE = 0.15
_NEW_PATTERN_START = 21 * DAY_SECONDS
_NEW_PATTERN_SPREAD = 63 * DAY_SECONDS


@dataclass(frozen=True)
class Lifecycles:
    """Times by account, in seconds from the start of the first window."""

    fraud_start_times: Float64Array
    label_times: Float64Array
    """When the bank learns of a fraud account; minus infinity for a label without a time."""
    closing_times: Float64Array
    """The account has no later transfer; minus infinity for a dormant account."""
    has_new_pattern: NDArray[np.bool_]


def draw_members(population: Population, rng: np.random.Generator) -> Int64Array:
    """Return the fraud accounts. Each `RING_SIZE` consecutive ones are a ring, collector first."""
    members = np.flatnonzero(population.is_fraud)
    # Most rings stay inside one bank; a third of the members are recruited anywhere.
    banks = population.bank_indices[members]
    is_remote = rng.random(len(members)) < 0.33
    banks[is_remote] = rng.permutation(banks[is_remote])
    return members[np.argsort(banks + rng.random(len(members)))]


def draw_lifecycles(
    population: Population,
    members: Int64Array,
    settings: GenerationSettings,
    rng: np.random.Generator,
) -> Lifecycles:
    """Return static labels for full windows, and late labels for a stream.

    In a stream, a fraud account is labelled and closed 14 to 42 days after its ring starts. A new
    pattern begins at a few banks, and reaches the others six weeks later.
    """
    count = len(population.is_fraud)
    start_times, label_times = np.full(count, -np.inf), np.full(count, -np.inf)
    closing_times, has_new_pattern = np.full(count, np.inf), np.zeros(count, np.bool_)
    if settings.append:
        collector_ranks = np.arange(len(members)) // RING_SIZE * RING_SIZE
        starts = rng.uniform(EARLIEST_RING_START, settings.duration, len(members))[collector_ranks]
        opening_times = population.opening_times[members]
        start_times[members] = np.where(
            opening_times > 0, np.maximum(starts, opening_times), starts
        )
        delays = rng.uniform(*_LABEL_DELAYS, len(members))
        label_times[members] = np.round(start_times[members] + delays)
        closing_times[(rng.random(count) < _DORMANT_SHARE) & ~population.is_merchant] = -np.inf
        closing_times[members] = label_times[members]
        first_bank_count = count_banks(_NEW_PATTERN_BANK_SHARE, settings.bank_count)
        is_first_bank = population.bank_indices[members] < first_bank_count
        is_new = starts > np.where(is_first_bank, _NEW_PATTERN_START, _NEW_PATTERN_SPREAD)
        has_new_pattern[members] = (is_new & (rng.random(len(members)) < 0.5))[collector_ranks]
    return Lifecycles(start_times, label_times, closing_times, has_new_pattern)
