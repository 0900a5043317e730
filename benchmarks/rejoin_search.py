"""Exhaustive search of the rejoin, restore and membership rules, deeper than in the tests."""

import argparse
import gc
import json
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from tests.faults.model.faults import FAULT_KINDS, KINDS_WITHOUT_RESTORES
from tests.faults.model.reverted_fixes import (
    ADDITION_BESIDE_DEMOTION,
    REVERTED_FIXES,
    SEQUENCES,
    search_without_fix,
)
from tests.faults.model.search import Bounds, SearchResult, search_states

CHANGES = [(3, "add"), (3, "move"), (3, "move lost"), (4, "remove"), (4, "remove lost"), (4, "add")]
"""The number of replicas, and a change that is searched together with one fault."""


def list_change_bounds(is_quick: bool) -> list[Bounds]:
    """Return the searches with 4 replicas, or with changes of the replicas."""
    bounds = [Bounds(count, 1, (change,)) for count, change in CHANGES]
    if is_quick:
        return bounds
    for (count, change), kind in product(CHANGES, ["crash", "empty disk", "rollback", "restore"]):
        write_count = int(kind != "restore")
        bounds += [Bounds(count, write_count, kinds) for kinds in [(change, kind), (kind, change)]]
    bounds += [Bounds(4, 1, kinds) for kinds in product(KINDS_WITHOUT_RESTORES, repeat=2)]
    return [
        Bounds(3, 1, ("add", "remove", "rollback")),
        Bounds(3, 1, ("add", "empty disk", "crash")),
        *(Bounds(4, 1, ("move", kind)) for kind in ("remove", "remove lost")),
        *(Bounds(5, 1, ("remove", kind)) for kind in ("crash", "rollback")),
        *(Bounds(4, 1, ("move", kind)) for kind in ("crash", "rollback")),
        *bounds,
    ]


def list_demotion_bounds() -> list[Bounds]:
    """Return the searches in which a voter is demoted."""
    rollback = ("version", "rollback")
    return [
        ADDITION_BESIDE_DEMOTION,
        Bounds(3, 0, ("demotion", "demotion", *rollback)),
        Bounds(3, 1, ("demotion", "crash", "rollback")),
        Bounds(3, 1, ("demotion", "add")),
        Bounds(5, 0, ("demotion", *rollback)),
        *(Bounds(3, 1, ("demotion", kind)) for kind in FAULT_KINDS),
        *(Bounds(3, 1, (kind, "demotion")) for kind in FAULT_KINDS),
    ]


def list_bounds(is_quick: bool) -> list[Bounds]:
    """Return one search per sequence of fault kinds."""
    # Replicas, writes, the kinds of faults, and their number.
    groups = [(3, 1, FAULT_KINDS, 1), (5, 1, KINDS_WITHOUT_RESTORES, 1)]
    if not is_quick:
        groups = [
            (3, 2, FAULT_KINDS, 2),
            (3, 1, KINDS_WITHOUT_RESTORES, 3),
            (5, 2, KINDS_WITHOUT_RESTORES, 2),
        ]
    bounds = [
        Bounds(replica_count, write_count, sequence)
        for replica_count, write_count, kinds, fault_count in groups
        for sequence in product(kinds, repeat=fault_count)
    ]
    # On 5 replicas, a restore is combined only with the faults that change what a disk proves.
    pairs = list(
        product(
            ["restore beside a running majority", "discarding restore"], ["rollback", "empty disk"]
        )
    )
    pairs += [pair[::-1] for pair in pairs]
    return bounds if is_quick else [*SEQUENCES, *(Bounds(5, 1, pair) for pair in pairs), *bounds]


def run_search(bounds: Bounds) -> tuple[SearchResult, float]:
    """Return the result of one search, and its CPU seconds."""
    gc.disable()  # The states have no reference cycles.
    start = time.process_time()
    result = search_states(bounds)
    print(" | ".join([str(bounds), str(result.state_count), *result.counterexample]), flush=True)
    return result, time.process_time() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        bounds = list_change_bounds(arguments.quick) + list_bounds(arguments.quick)
        bounds += [] if arguments.quick else list_demotion_bounds()
        outcomes = list(pool.map(run_search, bounds))
        reverted = list(pool.map(search_without_fix, REVERTED_FIXES))
    summary = {
        "search_count": len(outcomes),
        "state_count": sum(result.state_count for result, _ in outcomes),
        "violation_count": sum(bool(result.counterexample) for result, _ in outcomes),
        "reverted_fix_count": len(reverted),
        "missed_bug_count": sum(not result.counterexample for result in reverted),
        "cpu_seconds": round(sum(seconds for _, seconds in outcomes)),
    }
    print(json.dumps(summary))
    sys.exit(bool(summary["violation_count"] or summary["missed_bug_count"]))


if __name__ == "__main__":
    main()
