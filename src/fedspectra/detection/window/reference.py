"""What the banks of a parent version expect of a window, and how precisely."""

from collections.abc import Collection, Sequence
from statistics import median

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection.window.hypotheses import TESTS, Comparison
from fedspectra.detection.window.matrices import (
    NAMES,
    compute_center,
    compute_median,
    compute_sampling_variances,
    compute_tail_factors,
    count_outliers,
    count_present,
    replace_absent,
    stack_signatures,
)
from fedspectra.detection.window.record import WindowRecord
from fedspectra.detection.window.variation import Estimate, Variation


class Windows:
    """The latest windows of one or more `records`, as matrices of shape (statistic, bank)."""

    def __init__(self, records: Sequence[WindowRecord]) -> None:
        self.records = records
        signatures = [record.latest for record in records]
        self.values = stack_signatures(signatures)
        self.sampling_variances = compute_sampling_variances(signatures, self.values)
        length = max(1, *(len(record.history) for record in records))
        padded = [(*record.history, *[{}] * length)[:length] for record in records]
        past = np.stack([stack_signatures(each) for each in zip(*padded, strict=True)], axis=2)
        self.baselines = compute_median(past)
        self.past_deviations = replace_absent(past - self.baselines[..., None]).swapaxes(1, 2)


class Reference:
    """How the banks of `records` differ from each other and from their own baselines.

    The robust summaries set aside a few faulty banks. If more have an alarm, these are left out, so
    that they do not clear each other. If most have one, a common event is the likelier cause.
    """

    def __init__(self, records: Collection[WindowRecord]) -> None:
        healthy = [record for record in records if record.kind is None]
        alarm_count = len(records) - len(healthy)
        has_many_alarms = count_outliers(len(records)) < alarm_count <= len(records) / 2
        members = healthy if has_many_alarms else [*records]
        windows = Windows(members or [WindowRecord()])
        self._center = compute_center(windows.values)
        self._center[NAMES.index("repeated_ids")] = 0
        self.shift = replace_absent(compute_center(windows.values - windows.baselines))
        """The median change from the baseline: what the whole consortium has in common."""
        arrivals = [each.arrival for each in members if not each.is_appending]
        self._median_arrival = median(arrivals or [1])
        self.is_streaming = 2 * len(arrivals) < len(members)
        """Whether most banks append rows."""
        self._variations = {
            comparison: Variation(residuals)
            for comparison, residuals in self.compute_residuals(windows).items()
        }
        self._tail_factors = np.ones((len(TESTS), 1))
        estimate = self.estimate_faults(windows)
        self._tail_factors = compute_tail_factors(estimate.size / estimate.standard_error)
        self.bank_counts = count_present(estimate.size)[:, None]
        """Per test, the number of banks that it applies to."""

    def is_early(self, record: WindowRecord) -> bool:
        """Return whether most banks have exported nothing since `record`'s previous window.

        The reference then cannot show an event that is common to all.
        """
        return not record.is_appending and record.previous_arrival >= self._median_arrival

    def compute_residuals(self, windows: Windows) -> dict[Comparison, Float64Array]:
        """Return the statistics of `windows` minus their expected values.

        A bank's history stands in for the consortium if it is accepted, or the others are too few.
        """
        history = windows.values - windows.baselines - self.shift
        uses_history = np.isnan(self._center) | [each.is_accepted for each in windows.records]
        consortium = np.where(uses_history, history, windows.values - self._center)
        return {"consortium": consortium, "history": history}

    def estimate_faults(self, windows: Windows) -> Estimate:
        """Return the estimates of all `TESTS`, as matrices of shape (test, bank)."""
        residuals = self.compute_residuals(windows)
        estimates = [
            self._variations[comparison].estimate_fault(
                hypothesis.loadings,
                residuals[comparison],
                windows.sampling_variances,
                windows.past_deviations,
            )
            for hypothesis, comparison in TESTS
        ]
        sizes, errors, own_variations = np.stack(estimates, axis=1)
        return Estimate(sizes, errors * self._tail_factors, own_variations)
