"""The exhaustive search at a quick depth. `benchmarks.rejoin_search` goes deeper."""

from itertools import product

import pytest

from tests.faults.model.faults import KINDS_WITHOUT_RESTORES
from tests.faults.model.reverted_fixes import REVERTED_FIXES, search_without_fix
from tests.faults.model.search import Bounds, search_states

SEARCHES = {
    "3 replicas": [Bounds(3, 1, kinds) for kinds in product(KINDS_WITHOUT_RESTORES, repeat=2)],
    "3 replicas, restores": [
        Bounds(3, 1, kinds)
        for kinds in [
            ("restore", "rollback"),
            ("rollback", "restore"),
            ("empty disk", "restore"),
            ("discarding restore", "empty disk"),
        ]
    ],
    "5 replicas": [Bounds(5, 1, ("rollback", kind)) for kind in KINDS_WITHOUT_RESTORES],
    "5 replicas, restores": [Bounds(5, 1, ("discarding restore",))],
}


@pytest.mark.parametrize("name", SEARCHES)
def test_no_sequence_loses_a_version_or_halts_for_good(name):
    for bounds in SEARCHES[name]:
        assert search_states(bounds).counterexample == [], bounds


@pytest.mark.parametrize("name", [name for name in REVERTED_FIXES if "leftover" not in name])
def test_search_finds_the_bug_of_a_reverted_fix(name):
    assert REVERTED_FIXES[name][2] in search_without_fix(name).counterexample[-1]
