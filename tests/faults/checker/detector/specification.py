"""The tables of docs/weighting.md, read from the page so that it is itself under test."""

import re
from pathlib import Path
from typing import NamedTuple

import numpy as np

PAGE = Path(__file__).parents[4] / "docs" / "weighting.md"
KINDS = ("duplicate", "phantom", "drop")
COMPARISONS = HISTORY, CONSORTIUM, PEERS = range(3)
COVARIATES = ("accounts", "internal_share", "inbound_share", "repeat_depth", "repeat_volume")
PROFILE = (*COVARIATES, "time_resolution")

_WITH_BOTH_FORMS = (
    *("pair_recurrence", "pair_collision", "reciprocity", "feature_affinity", "partner_affinity"),
    *("account_affinity", "sender_activity", "receiver_activity", "identical_rows", "near_copies"),
    *("far_copies", "equal_amounts", "double_pairs", "silenced_senders"),
)
_WITH_NEW_FORM = (
    *_WITH_BOTH_FORMS,
    *("repeated_ids", "foreign_rows", "degree_cap", "flat_hubs", "id_gaps"),
)
_WITH_ERROR = (*_WITH_BOTH_FORMS, "silent_sender_excess", "silent_receiver_excess")


class Test(NamedTuple):
    kind: int
    comparison: int
    loadings: dict[str, float]
    scale: float
    floor: float
    unreported_shift: float
    mark: str


def _read_rows(column_count: int) -> list[list[str]]:
    """Return the rows of the page's tables that have `column_count` columns, without headers."""
    bodies = re.findall(r"^\|[-|]+\n((?:\|.*\n)+)", PAGE.read_text(), re.MULTILINE)
    rows = [line.split("|")[1:-1] for body in bodies for line in body.splitlines()]
    return [[cell.strip() for cell in row] for row in rows if len(row) == column_count]


def _read_tests() -> list[Test]:
    tests = []
    for kind, terms, *margins, shift, mark in _read_rows(7):
        loadings = {name: float(a) for name, a in re.findall(r"`([\w.]+)` ([-\d.]+)", terms)}
        new = {f"new.{name}": max(a, -1) for name, a in loadings.items() if name in _WITH_NEW_FORM}
        for comparison, margin in zip(COMPARISONS, margins, strict=True):
            if not margin:
                continue
            numbers = [float(number) for number in (*margin.split(","), shift)]
            for form in (loadings, new) if new and comparison == HISTORY else (loadings,):
                has_covariates = comparison == PEERS and len(form) > 1
                used = form | dict.fromkeys(COVARIATES if has_covariates else (), 0.0)
                tests.append(Test(KINDS.index(kind), comparison, used, *numbers, mark))
    return tests


def _read_coefficients(test: Test) -> list[float]:
    """Return the test's coefficient in each row of the allowance's table."""
    cells = [row[2 + test.comparison] for row in _read_rows(5)]
    return [getattr(test, cell.strip("`")) if "`" in cell else float(cell) for cell in cells]


TESTS = _read_tests()
COEFFICIENTS = np.array([_read_coefficients(test) for test in TESTS]).T
"""Indexed by the allowance's cause and by test."""
NAMES = sorted(
    {name for test in TESTS for name in test.loadings}
    | {*PROFILE, "sampled_rows", "new.sampled_rows"}
)
INDEX = {name: index for index, name in enumerate(NAMES)}
IS_NEW = np.array([name.startswith("new.") for name in NAMES])
HAS_ERROR = np.array(
    [n.removeprefix("new.").removesuffix(".contrast") in _WITH_ERROR for n in NAMES]
)
COLUMNS = Test(*(np.array(column) for column in zip(*TESTS, strict=True)))
"""Each field of the tests as an array."""


def get_indices(*names: str) -> list[int]:
    return [INDEX[name] for name in names]


def _group_tests(length: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the tests of `length` statistics, with their statistics and loadings as matrices."""
    tests = [index for index, test in enumerate(TESTS) if len(test.loadings) == length]
    statistics = [get_indices(*TESTS[index].loadings) for index in tests]
    loadings = [list(TESTS[index].loadings.values()) for index in tests]
    return np.array(tests), np.array(statistics), np.array(loadings)


TEST_GROUPS = [_group_tests(length) for length in {len(test.loadings) for test in TESTS}]
