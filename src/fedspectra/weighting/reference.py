"""The consortium reference: what a parent state expects of a signature, and how precisely."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.weighting.fault_tests import TESTS, select_tests
from fedspectra.weighting.hypotheses import COMPARISONS, Comparison
from fedspectra.weighting.peers import PeerIndex, compute_peer_medians
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import (
    IS_APPENDED,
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
MIN_PEER_COUNT = 4
ZERO_NAMES = (
    "foreign_rows",
    "degree_cap",
    "silent_ids",
    "new.repeated_ids",
    "new.identical_rows",
    "new.near_copies",
    "new.foreign_rows",
    "new.degree_cap",
)
"""Statistics that are expected to be 0 while too few banks have reported them."""
_ZERO_INDICES = [NAME_INDEX[name] for name in ZERO_NAMES]
_IS_PEER_STATISTIC = np.isin(
    np.arange(STATISTIC_COUNT),
    [index for test in TESTS if test.comparison == "peers" for index in test.indices],
)[:, None]
_FIRST_TERMS = (
    np.array([COMPARISONS.index(test.comparison) for test in TESTS]),
    np.array([test.indices[0] for test in TESTS]),
)
_FIRST_LOADINGS = np.array([test.loadings[:1] for test in TESTS])
_JOINT_INDICES = np.flatnonzero(select_tests(lambda test: len(test.indices) > 1))


@dataclass(frozen=True)
class Residuals:
    """Some banks' statistics minus their expected values, under each comparison."""

    values: dict[Comparison, Floats]
    variances: dict[Comparison, Floats]
    peers: NDArray[np.int64]
    is_first: NDArray[np.bool_]
    """Whether most others have reported nothing since the bank's previous snapshot, so that the
    reference cannot yet show an event that is common to all."""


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
        self._median_arrival = compute_median(state.arrival)

        peers = self._peer_index.find_peers(state.latest, np.arange(len(state.client_ids)))
        differences = self._subtract_expected(state.latest, state, peers)
        sampling = compute_sampling_variances(state.latest)
        self._variations = {
            comparison: fit_variation(each, sampling) for comparison, each in differences.items()
        }
        variances = self._compute_variances(sampling, state)
        estimate = self.estimate_faults(
            Residuals(differences, variances, peers, np.zeros(len(peers), np.bool_))
        )
        self._sizes = replace_absent(estimate.size)
        scores = estimate.size / np.sqrt(estimate.variance)
        self.tail_spreads = np.maximum(compute_upper_spread(scores), 1)[:, None]
        """Per test, how much more the banks' scores vary than modelled."""
        self.bank_counts = count_present(scores)[:, None]
        """Per test, the banks that it applies to."""

    def compute_residuals(self, signatures: Floats, banks: DetectorState) -> Residuals:
        """Compare `signatures` with the other banks, and with the baselines of `banks`."""
        peers = self._peer_index.find_peers(signatures, self._state.find_banks(banks.client_ids))
        variances = self._compute_variances(compute_sampling_variances(signatures), banks)
        is_first = banks.previous_arrival >= self._median_arrival
        # The event that caused the parent's shift can have ended.
        stale_shift = is_first * np.square(self.shift)
        return Residuals(
            self._subtract_expected(signatures, banks, peers),
            {comparison: each + stale_shift for comparison, each in variances.items()},
            peers,
            is_first,
        )

    def get_baselines(self, banks: DetectorState) -> Floats:
        """Return the baselines of `banks`. For a first append, the consortium stands in."""
        is_first = IS_APPENDED & np.isnan(banks.baseline)
        return np.where(is_first, self._center - self.shift, banks.baseline)

    def estimate_faults(self, residuals: Residuals) -> Estimate:
        """Return the size of each test's fault, with one row per element of `TESTS`."""
        values, variances = (
            np.stack([each[comparison] for comparison in COMPARISONS])[_FIRST_TERMS]
            for each in (residuals.values, residuals.variances)
        )
        estimate = Estimate(values / _FIRST_LOADINGS, variances / np.square(_FIRST_LOADINGS))
        for index in _JOINT_INDICES:
            test = TESTS[index]
            joint = estimate_fault(
                self._variations[test.comparison],
                test.indices,
                test.loadings,
                residuals.values[test.comparison][test.indices],
                residuals.variances[test.comparison][test.indices],
            )
            estimate.size[index], estimate.variance[index] = joint.size, joint.variance
        return estimate

    def compute_peer_sizes(self, peers: NDArray[np.int64]) -> Floats:
        """Return, per test and bank, the size that several of the bank's `peers` reach too."""
        count = peers.shape[1]
        if count < MIN_PEER_COUNT:
            return np.zeros((len(TESTS), len(peers)))
        return np.maximum(np.sort(self._sizes[:, peers])[:, :, -2 - count // 6], 0)

    def _subtract_expected(
        self, signatures: Floats, banks: DetectorState, peers: NDArray[np.int64]
    ) -> dict[Comparison, Floats]:
        values = signatures[:STATISTIC_COUNT]
        compared = np.where(np.isnan(self._center) | (banks.accepted > 0), np.nan, values)
        return {
            "consortium": compared - self._center,
            "peers": compared - compute_peer_medians(self._peer_values, peers),
            "history": values - self.get_baselines(banks) - self.shift,
        }

    def _compute_variances(
        self, sampling: Floats, banks: DetectorState
    ) -> dict[Comparison, Floats]:
        variances = {
            comparison: compute_bank_variances(variation, sampling)
            for comparison, variation in self._variations.items()
        }
        prior = (
            PRIOR_SAMPLING * sampling
            + PRIOR_SHARE * self._variations["consortium"].variance[:, None]
        )
        history = variances["history"] + prior / (
            1 + self._variations["history"].bank_count[:, None]
        )
        variances["history"] = np.maximum(
            history, np.isnan(banks.baseline) * variances["consortium"]
        )
        return variances
