"""The consortium reference of a parent state, and the suspicion of a signature under it."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.signature import NEW_PREFIX
from fedspectra.weighting.hypotheses import HYPOTHESES, Hypothesis
from fedspectra.weighting.population import (
    SPREAD_LEVELS,
    SPREAD_QUANTILE,
    Estimate,
    Population,
    estimate_fault,
    fit_population,
)
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import (
    NAME_INDEX,
    STATISTIC_COUNT,
    Floats,
    compute_quantiles,
    compute_sampling_variances,
)

Comparison = Literal["peers", "history"]
COMPARISONS: tuple[Comparison, ...] = ("peers", "history")
TESTS = tuple((hypothesis, comparison) for hypothesis in HYPOTHESES for comparison in COMPARISONS)

MINIMUM_PEER_COUNT = 5
SMALL_SAMPLE_BANKS = 10
ACCOUNT_SENSITIVITY = 0.5
"""Standard deviation of any estimate that a unit change of `accounts` (a merger) causes."""


@dataclass(frozen=True)
class Evidence:
    """The results of all tests: one row per element of `TESTS`, one column per bank."""

    scores: Floats
    """Estimate over its standard deviation; 0 where the test does not apply."""
    sizes: Floats
    deviations: dict[Comparison, Floats]
    """Per statistic: the residual over the population's standard deviation."""


class Reference:
    """How the banks of `state` differ from each other and from their own baselines."""

    def __init__(self, state: DetectorState) -> None:
        values = state.latest[:STATISTIC_COUNT]
        variances = compute_sampling_variances(state.latest)
        self.populations: dict[Comparison, Population] = {
            "peers": fit_population(values, variances),
            "history": fit_population(values - state.baseline, variances),
        }
        self.shift = np.nan_to_num(self.populations["history"].center)[:, None]
        """The median change from the baseline: what the whole consortium has in common."""
        self._median_arrival = compute_quantiles(state.arrival[None], [0.5])[0]
        estimates = self._estimate_faults(
            state.latest, state, self._compute_residuals(state.latest, state)
        )
        scores = np.array([each.size / np.sqrt(each.variance) for each in estimates])
        _, median, high = compute_quantiles(scores, SPREAD_LEVELS)
        self._offsets = np.fmax(median, 0)
        self._spreads = np.fmax((high - median) / SPREAD_QUANTILE, 1)
        self._bank_counts = np.count_nonzero(~np.isnan(scores), axis=1)

    def is_settled(self, banks: DetectorState) -> NDArray[np.bool_]:
        """Return whether most peers have reported a new snapshot since each bank's previous one."""
        return np.asarray(banks.previous_arrival < self._median_arrival)

    def test_signatures(self, signatures: Floats, banks: DetectorState) -> Evidence:
        """Test `signatures` against the peers, and against the baselines of `banks`."""
        residuals = self._compute_residuals(signatures, banks)
        estimates = self._estimate_faults(signatures, banks, residuals)
        change = np.nan_to_num(residuals["history"])
        is_provisional = ~self.is_settled(banks) & (banks.flag_count == 0)
        scores = np.zeros((len(TESTS), len(banks.client_ids)))
        for index, (hypothesis, comparison) in enumerate(TESTS):
            estimate, bank_count = estimates[index], self._bank_counts[index]
            if bank_count < MINIMUM_PEER_COUNT and not hypothesis.is_zero_when_healthy:
                continue
            floor = hypothesis.peer_floor if comparison == "peers" else hypothesis.history_floor
            variance = (
                estimate.variance
                * np.square(self._spreads[index])
                * (1 + SMALL_SAMPLE_BANKS / max(bank_count, MINIMUM_PEER_COUNT))
                + floor * floor
                + _compute_allowance(hypothesis, comparison, change)
            )
            size = estimate.size - self._offsets[index] * np.sqrt(estimate.variance)
            is_skipped = is_provisional & hypothesis.needs_peer_confirmation
            scores[index] = np.where(is_skipped, 0, np.nan_to_num(size / np.sqrt(variance)))
        return Evidence(
            scores,
            np.array([estimate.size for estimate in estimates]),
            {
                comparison: residuals[comparison] / np.sqrt(population.variance)[:, None]
                for comparison, population in self.populations.items()
            },
        )

    def _compute_residuals(
        self, signatures: Floats, banks: DetectorState
    ) -> dict[Comparison, Floats]:
        values = signatures[:STATISTIC_COUNT]
        center = np.nan_to_num(self.populations["peers"].center)[:, None]
        return {
            "peers": np.where(banks.accepted, np.nan, values - center),
            "history": values - banks.baseline - self.shift,
        }

    def _estimate_faults(
        self, signatures: Floats, banks: DetectorState, residuals: dict[Comparison, Floats]
    ) -> list[Estimate]:
        variances = compute_sampling_variances(signatures)
        estimates = []
        for hypothesis, comparison in TESTS:
            indices = [NAME_INDEX[name] for name in hypothesis.loadings]
            estimates.append(
                estimate_fault(
                    self.populations[comparison],
                    indices,
                    np.array(list(hypothesis.loadings.values()), np.float64),
                    residuals[comparison][indices],
                    variances[indices],
                )
            )
        return estimates


def _compute_allowance(hypothesis: Hypothesis, comparison: Comparison, change: Floats) -> Floats:
    """Return the variance that a change of the bank's size explains without a fault."""
    prefix = NEW_PREFIX if next(iter(hypothesis.loadings)).startswith(NEW_PREFIX) else ""
    allowance: Floats = np.square(
        hypothesis.volume_sensitivity * change[NAME_INDEX[prefix + "volume"]]
    )
    if comparison == "history":
        allowance += np.square(ACCOUNT_SENSITIVITY * change[NAME_INDEX["accounts"]])
    return allowance
