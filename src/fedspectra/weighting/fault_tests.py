"""The tests that the hypotheses give: one per comparison, on the whole graph or the new rows."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.signature import APPENDED_NAMES, FAULT_KINDS, NEW_PREFIX, PROFILE_NAMES
from fedspectra.weighting.hypotheses import COMPARISONS, HYPOTHESES, Comparison, Hypothesis, Margin
from fedspectra.weighting.statistics import NAME_INDEX, Floats


@dataclass(frozen=True)
class FaultTest:
    """One comparison of a hypothesis. A statistic with loading 0 is a control."""

    hypothesis: Hypothesis
    comparison: Comparison
    margin: Margin
    indices: list[int]
    """The statistics' rows in the matrix of signatures."""
    loadings: Floats


def _list_tests(hypothesis: Hypothesis) -> list[FaultTest]:
    """Return the tests of `hypothesis` on the whole graph and on the appended rows."""
    # A score that involves several rows has only one of them among the appended rows.
    appended = {
        NEW_PREFIX + name: max(loading, -1)
        for name, loading in hypothesis.loadings.items()
        if name in APPENDED_NAMES
    }
    tests = []
    for comparison in COMPARISONS:
        if (margin := getattr(hypothesis, comparison)) is None:
            continue
        forms = [hypothesis.loadings]
        if appended and comparison == "history":
            forms.append(appended)
        for loadings in forms:
            has_controls = comparison == "peers" and len(loadings) > 1
            terms = loadings | dict.fromkeys(PROFILE_NAMES[:-1] if has_controls else (), 0.0)
            indices = [NAME_INDEX[name] for name in terms]
            vector = np.array(list(terms.values()), np.float64)
            tests.append(FaultTest(hypothesis, comparison, margin, indices, vector))
    return tests


TESTS = tuple(test for hypothesis in HYPOTHESES for test in _list_tests(hypothesis))


def select_tests(condition: Callable[[FaultTest], bool]) -> NDArray[np.bool_]:
    """Return whether each element of `TESTS` meets `condition`."""
    return np.array([condition(test) for test in TESTS])


IS_HISTORY = select_tests(lambda test: test.comparison == "history")
KIND_INDICES = np.array([FAULT_KINDS.index(test.hypothesis.kind) for test in TESTS])
IS_DROP = select_tests(lambda test: test.hypothesis.kind == "drop")
IS_DIFFERENCE = select_tests(lambda test: test.hypothesis.fix_response == "difference")
