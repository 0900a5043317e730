"""The table of tests, read from docs/weighting.md so that the page itself is under test."""

import re
from pathlib import Path
from typing import NamedTuple

import numpy as np

PAGE = Path(__file__).parents[4] / "docs" / "weighting.md"
KINDS = ("duplicate", "phantom", "drop")
COMPARISONS = HISTORY, CONSORTIUM, PEERS = range(3)
COVARIATES = ("accounts", "internal_share", "inbound_share", "repeat_depth", "repeat_volume")
PROFILE = (*COVARIATES, "time_resolution")

_AFFINITIES = (
    *("pair_recurrence", "pair_collision", "reciprocity", "feature_affinity", "two_hop_affinity"),
    *("sender_activity", "receiver_activity"),
)
_WITH_NEW_FORM = (
    *_AFFINITIES,
    *("repeated_ids", "identical_rows", "near_copies", "far_copies", "equal_amounts"),
    *("double_pairs", "foreign_rows", "volume", "degree_cap", "silenced_senders", "time_gaps"),
    "id_gaps",
)
_WITH_ERROR = (*_AFFINITIES, "silent_excess", "far_copies", "double_pairs", "silenced_senders")


class Test(NamedTuple):
    kind: int
    comparison: int
    loadings: dict[str, float]
    is_new: bool
    floor: float
    volume_effect: float
    unreported_shift: float
    relative_shift: float
    mark: str


def _read_tests() -> list[Test]:
    tests = []
    for line in PAGE.read_text().splitlines():
        cells = [cell.strip() for cell in line.split("|")[1:-1]]
        if len(cells) != 9 or cells[0] not in KINDS:
            continue
        loadings = {name: float(a) for name, a in re.findall(r"`([\w.]+)` ([-\d.]+)", cells[1])}
        new = {f"new.{name}": max(a, -1) for name, a in loadings.items() if name in _WITH_NEW_FORM}
        effects = [float(cell or 0) for cell in cells[5:8]]
        for comparison, floor in zip(COMPARISONS, cells[2:5], strict=True):
            for form in filter(None, (loadings, new) if floor else ()):
                has_covariates = comparison == PEERS and len(form) > 1
                used = form | dict.fromkeys(COVARIATES if has_covariates else (), 0.0)
                kind, is_new = KINDS.index(cells[0]), form is new
                tests.append(Test(kind, comparison, used, is_new, float(floor), *effects, cells[8]))
    return tests


TESTS = _read_tests()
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
