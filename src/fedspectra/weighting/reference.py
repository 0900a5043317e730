"""The consortium reference: what a parent state expects of a signature, and how precisely."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.weighting.hypotheses import TESTS, Comparison, FaultTest
from fedspectra.weighting.peers import PeerIndex, compute_peer_medians
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import (
    MIN_BANK_COUNT,
    NAME_INDEX,
    STATISTIC_COUNT,
    Floats,
    compute_center,
    compute_median,
    compute_sampling_variances,
    compute_upper_spread,
    count_present,
    replace_absent,
)
from fedspectra.weighting.variation import (
    Estimate,
    compute_bank_variances,
    estimate_fault,
    fit_variation,
)

PRIOR_SHARE = 0.03
"""Until banks have a history, a snapshot's variance is taken as this share of that among banks."""
PRIOR_SAMPLING = 2
"""A difference of two snapshots has the sampling variance of both."""
PEER_MEDIAN = 0.7
"""The median absolute score among a bank's peers from which its scores are scaled down."""
SMALL_SAMPLE_BANKS = 10
"""A spread from n banks is uncertain, so its square is widened by this number over n."""
ZERO_NAMES = (
    "foreign_rows",
    "degree_cap",
    "new.repeated_ids",
    "new.identical_rows",
    "new.near_copies",
    "new.foreign_rows",
    "new.degree_cap",
)
"""Statistics that are expected to be 0 while too few banks have reported them."""
_IS_PEER_STATISTIC = np.isin(
    np.arange(STATISTIC_COUNT),
    [index for test in TESTS if test.comparison == "peers" for index in test.indices],
)[:, None]
_ZERO_INDICES = [NAME_INDEX[name] for name in ZERO_NAMES]


@dataclass(frozen=True)
class Residuals:
    """Some banks' statistics minus their expected values, under each comparison."""

    values: dict[Comparison, Floats]
    variances: dict[Comparison, Floats]
    peers: NDArray[np.int64]


class Reference:
    """How the banks of `state` differ from each other and from their own baselines."""

    def __init__(self, state: DetectorState) -> None:
        self._state = state
        self._peer_index = PeerIndex(state.latest)
        values = state.latest[:STATISTIC_COUNT]
        self._center = compute_center(values)[:, None]
        self._center[_ZERO_INDICES] = replace_absent(self._center[_ZERO_INDICES])
        self._center[NAME_INDEX["repeated_ids"]] = 0
        self._peer_values = np.where(_IS_PEER_STATISTIC, values, np.nan)
        self.shift = replace_absent(compute_center(values - state.baseline))[:, None]
        """The median change from the baseline: what the whole consortium has in common."""
        self.median_arrival = compute_median(state.arrival)

        peers = self._peer_index.find_peers(state.latest, np.arange(len(state.client_ids)))
        differences = self._subtract_expected(state.latest, state, peers)
        sampling = compute_sampling_variances(state.latest)
        self._variations = {
            comparison: fit_variation(each, sampling) for comparison, each in differences.items()
        }
        residuals = Residuals(differences, self._compute_variances(sampling), peers)
        estimates = [self.estimate_fault(test, residuals) for test in TESTS]
        scores = np.array([each.size / np.sqrt(each.variance) for each in estimates])
        self._spreads = np.maximum(compute_upper_spread(scores), 1)[:, None]
        self.bank_counts = np.maximum(count_present(scores), SMALL_SAMPLE_BANKS)[:, None]
        """Per test, the banks that it applies to; at least `SMALL_SAMPLE_BANKS`."""
        has_center = count_present(scores) >= MIN_BANK_COUNT
        self._absolute_scores = np.where(has_center[:, None], np.abs(scores), np.nan)

    def compute_residuals(self, signatures: Floats, banks: DetectorState) -> Residuals:
        """Compare `signatures` with the other banks, and with the baselines of `banks`."""
        peers = self._peer_index.find_peers(signatures, self._state.find_banks(banks.client_ids))
        return Residuals(
            self._subtract_expected(signatures, banks, peers),
            self._compute_variances(compute_sampling_variances(signatures)),
            peers,
        )

    def estimate_fault(
        self, test: FaultTest, residuals: Residuals, extra_variances: Floats | float = 0.0
    ) -> Estimate:
        """Return the size of the fault of `test`. `extra_variances` has a row per statistic."""
        return estimate_fault(
            self._variations[test.comparison],
            test.indices,
            test.loadings,
            residuals.values[test.comparison][test.indices],
            residuals.variances[test.comparison][test.indices] + extra_variances,
        )

    def compute_calibrations(self, residuals: Residuals) -> Floats:
        """Return, per test and bank, how much more other banks' scores vary than modelled."""
        local = compute_peer_medians(self._absolute_scores, residuals.peers) / PEER_MEDIAN
        spread = np.fmax(local, self._spreads)
        return np.asarray(np.square(spread) * (1 + SMALL_SAMPLE_BANKS / self.bank_counts))

    def _subtract_expected(
        self, signatures: Floats, banks: DetectorState, peers: NDArray[np.int64]
    ) -> dict[Comparison, Floats]:
        values = signatures[:STATISTIC_COUNT]
        compared = np.where(np.isnan(self._center) | (banks.accepted > 0), np.nan, values)
        return {
            "consortium": compared - self._center,
            "peers": compared - compute_peer_medians(self._peer_values, peers),
            "history": values - banks.baseline - self.shift,
        }

    def _compute_variances(self, sampling: Floats) -> dict[Comparison, Floats]:
        variances = {
            comparison: compute_bank_variances(variation, sampling)
            for comparison, variation in self._variations.items()
        }
        prior = (
            PRIOR_SAMPLING * sampling
            + PRIOR_SHARE * self._variations["consortium"].variance[:, None]
        )
        variances["history"] += prior / (1 + self._variations["history"].bank_count[:, None])
        return variances
