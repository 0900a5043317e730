"""The level of each test: a fault's size over all that could explain it without a fault."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.window.hypotheses import TESTS
from fedspectra.detection.window.matrices import MIN_BANK_COUNT, NAMES, replace_absent
from fedspectra.detection.window.reference import Reference, Windows
from fedspectra.detection.window.variation import Estimate

Margins = dict[str, float]
"""The fields of `WindowMargins`."""
KINDS = np.array([[test.hypothesis.kind] for test in TESTS])
_IS_HISTORY = np.array([[test.comparison == "history"] for test in TESTS])
_IS_SEASONAL = np.array([[test.hypothesis.is_seasonal] for test in TESTS])
_IS_DIFFERENCE = np.array([[test.hypothesis.is_difference] for test in TESTS])
_IS_SKEWED = np.array([[test.hypothesis.is_skewed] for test in TESTS])
_ROUTINE_SIZES = np.array([[test.hypothesis.routine_size] for test in TESTS])
_IS_VOLUME = np.array([[test.hypothesis.name == "relative_volume"] for test in TESTS])
_MOVES_WITH_MERGER = _IS_HISTORY | (_IS_DIFFERENCE & (KINDS != "drop"))


class WindowScores(NamedTuple):
    """The results of all `TESTS`, as matrices of shape (test, bank)."""

    levels: Float64Array
    sizes: Float64Array
    """0 where a test does not apply."""
    terms: dict[str, Float64Array]


def score_windows(reference: Reference, windows: Windows, margins: Margins) -> WindowScores:
    """Run every test on `windows`."""
    estimate = Estimate(*map(replace_absent, reference.estimate_faults(windows)))
    previous_kinds = np.array([record.previous_kind or "" for record in windows.records])
    is_early = (previous_kinds != KINDS) & list(map(reference.is_early, windows.records))
    terms = compute_terms(reference, windows, estimate, is_early)
    variances = sum(np.square(multiple * terms[name]) for name, multiple in margins.items())
    thresholds, sizes = np.sqrt(variances), estimate.size

    # Until the other banks have reported, a lower volume can be a holiday.
    sizes[_IS_VOLUME & is_early] = 0
    may_stream = [record.delivery in ("unknown", "stream") for record in windows.records]
    sizes[(_ROUTINE_SIZES > 0) & may_stream] = 0
    # How many pairs recur varies with the calendar, which only the other banks can show.
    sizes[(_IS_SEASONAL & _IS_DIFFERENCE & (reference.bank_counts < MIN_BANK_COUNT)).ravel()] = 0
    # Against a faulty window, the fix of a drop adds rows, and any other fix removes rows.
    kinds = np.array([each.previous_kind or each.corrected_kind or "" for each in windows.records])
    sizes[_IS_DIFFERENCE & (kinds != "") & (kinds != KINDS)] = 0
    # The fix of duplicates or phantoms that were never detected also removes rows.
    shows_fix = _IS_HISTORY & (KINDS != "drop") & (sizes / thresholds <= PARAMETERS.fix_level)
    fixed_sizes = np.where(shows_fix, -sizes, 0).max(axis=0)
    sizes[(_IS_VOLUME | _IS_DIFFERENCE) & (sizes < PARAMETERS.fix_multiple * fixed_sizes)] = 0
    return WindowScores(sizes / thresholds, sizes, terms)


def compute_terms(
    reference: Reference, windows: Windows, estimate: Estimate, is_early: BoolArray
) -> dict[str, Float64Array]:
    """Return, by name, what can move a test's size without a fault. Shapes are (test, bank).

    `is_early` is true where `reference` cannot yet show an event that is common to all banks.
    """
    changes = replace_absent(reference.compute_residuals(windows)["history"])
    errors, ones = estimate.standard_error, np.ones_like(estimate.size)
    reference_errors = errors * ~_IS_HISTORY / np.sqrt(np.maximum(reference.bank_counts, 8))
    return {
        "floor": ones,
        "routine_size": ones * ~_IS_HISTORY * _ROUTINE_SIZES,
        "error": errors,
        "consortium_error": errors * (~_IS_HISTORY & (KINDS != "duplicate")),
        "few_banks": reference_errors,
        "skewness": reference_errors * _IS_SKEWED,
        "unreported_event": errors * (_IS_SEASONAL & is_early),
        "merger": np.abs(changes[NAMES.index("accounts")]) * _MOVES_WITH_MERGER,
        "own_variation": estimate.own_variation * _IS_HISTORY,
    }
