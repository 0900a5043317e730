"""The exhaustive search at a quick depth. `benchmarks.rejoin_search` goes deeper."""

from itertools import permutations, product

import pytest

from tests.faults.model.faults import KINDS_WITHOUT_RESTORES
from tests.faults.model.reverted_fixes import (
    CONCURRENT_REJOINS,
    RESTORE_BESIDE_DAMAGE,
    REVERTED_FIXES,
    search_without_fix,
)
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
            ("restore", "restore"),
            ("restore", "crash loop"),
            ("restore beside a running majority", "rollback"),
        ]
    ],
    "5 replicas": [Bounds(5, 1, ("rollback", kind)) for kind in KINDS_WITHOUT_RESTORES],
    "5 replicas, restores": [
        Bounds(5, 1, (kind,))
        for kind in ("discarding restore", "restore beside a running majority")
    ],
    "4 replicas": [Bounds(4, 1, ("empty disk", "rollback"))],
    "concurrent rejoins": [CONCURRENT_REJOINS],
    "damaged disk and restore": [RESTORE_BESIDE_DAMAGE],
    "unreadable disk": [
        Bounds(3, 1, kinds)
        for kind in ("crash", "empty disk", "restore")
        for kinds in permutations([kind, "unreadable disk"])
    ],
    "disk loss during a join": [
        Bounds(3, 0, ("restore beside empty disks", "empty disk")),
        Bounds(3, 0, ("add", "empty disk")),
    ],
    "demotions": [
        Bounds(3, 1, ("demotion", "rollback")),
        Bounds(3, 1, ("demotion", "crash")),
        Bounds(3, 1, ("empty disk", "demotion")),
        Bounds(3, 0, ("demotion", "restore")),
        Bounds(3, 0, ("demotion", "move lost")),
        Bounds(3, 1, ("lost replica", "settled demotion", "crash")),
        Bounds(5, 1, ("lost replica", "lost replica", "settled demotion", "crash")),
        Bounds(5, 1, ("lost replica", "settled demotion", "lost replica", "crash")),
        Bounds(5, 1, ("lost replica", "settled demotion", "rollback")),
    ],
    "changes of the replicas": [
        Bounds(3, 1, ("add", "rollback")),
        Bounds(3, 1, ("add", "remove")),
        Bounds(3, 1, ("move",)),
        Bounds(4, 1, ("remove", "crash")),
    ],
}
SLOW_SEARCHES = ("log from before a change votes",)


@pytest.mark.parametrize("name", SEARCHES)
def test_no_sequence_loses_a_version_or_halts_for_good(name):
    for bounds in SEARCHES[name]:
        assert search_states(bounds).counterexample == [], bounds


@pytest.mark.parametrize("name", [name for name in REVERTED_FIXES if name not in SLOW_SEARCHES])
def test_search_finds_the_bug_of_a_reverted_fix(name):
    assert REVERTED_FIXES[name][2] in search_without_fix(name).counterexample[-1]
