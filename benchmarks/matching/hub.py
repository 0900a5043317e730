"""The traffic and time of hashes and counts at a bank with rows for every other in each round.

python -m benchmarks.matching.hub [--quick] [--banks N] [--rows N] [--days N] [--references]
"""

import argparse
import gc
import json

import numpy as np
import polars as pl

from benchmarks.matching.network import START_TIME, MatchingNetwork
from benchmarks.matching.replay import START_ROUND_COUNT, SnapshotSeries
from fedspectra.reconciliation.timeline import build_timeline

HISTORY_DAY_COUNT, RESTART_STEP = 2, 21
STEP_COUNT = RESTART_STEP + START_ROUND_COUNT - 1
ACCOUNT_COUNT = 10_000


def create_rows(
    peer: int,
    rows_per_step: float,
    day_count: int = HISTORY_DAY_COUNT,
    has_references: bool = False,
) -> pl.DataFrame:
    """Return the instant payments between the bank "hub" and the bank with the index `peer`."""
    random = np.random.default_rng(peer)
    steps = np.arange(-288 * day_count, STEP_COUNT + 1)
    steps = steps.repeat(random.poisson(rows_per_step, len(steps)))
    count, names = len(steps), pl.Series(["hub", f"peer{peer}"])
    payers = random.integers(2, size=count)
    columns = {"amount": random.integers(1, 10**5, count) / 100, "step": steps.clip(0)}
    for name, sides in (("src", payers), ("dst", 1 - payers)):
        columns[name] = sides * peer * ACCOUNT_COUNT + random.integers(ACCOUNT_COUNT, size=count)
        columns[f"{name}_bank"] = names.gather(sides)
    columns["timestamp"] = START_TIME + 300 * (steps - random.random(count))
    if has_references:
        columns["end_to_end_id"] = random.integers(1, 2**62, count)
    return pl.DataFrame(columns)


def create_series(index: int, rows: pl.DataFrame) -> SnapshotSeries:
    """Return the snapshots of the bank with `index`, whose `rows` are sorted by step."""
    stops = rows["step"].to_numpy().searchsorted(range(STEP_COUNT + 1), "right").tolist()
    return SnapshotSeries(pl.Series(index * ACCOUNT_COUNT + np.arange(ACCOUNT_COUNT)), rows, stops)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--banks", type=int, default=400)
    parser.add_argument("--rows", type=int, default=20_000, help="the hub's rows per round")
    parser.add_argument("--days", type=int, default=HISTORY_DAY_COUNT, help="of history")
    parser.add_argument("--references", action="store_true", help="add end_to_end_id")
    parser.add_argument("--quick", action="store_true")
    arguments = parser.parse_args()
    bank_count, row_count = (10, 500) if arguments.quick else (arguments.banks, arguments.rows)
    options = row_count / (bank_count - 1), arguments.days, arguments.references
    rows = {peer: create_rows(peer, *options) for peer in range(1, bank_count)}
    series = {f"peer{peer}": create_series(peer, each) for peer, each in rows.items()}
    series["hub"] = create_series(0, pl.concat(rows.values()).sort("step"))
    network = MatchingNetwork(series)
    gc.disable()  # A collection would charge the hub for the objects of all banks.
    for step in range(STEP_COUNT + 1):
        if step == RESTART_STEP:
            network.restart_bank("hub")
        graphs = {name: each.get_snapshot(step) for name, each in series.items()}
        timelines = {name: build_timeline(each) for name, each in graphs.items()}
        evidence = network.run_round(step, graphs, {}, timelines=timelines)["hub"]
    scores = evidence["matching"].intervals[0].scores.values()
    assert not any(score.deviation for score in scores), f"the healthy hub has the scores {scores}"
    sizes, seconds = network.request_bytes["hub"], network.cpu_seconds["hub"]
    result = {
        "start_bytes": sum(sizes[:START_ROUND_COUNT]),
        "start_cpu_seconds": round(sum(seconds[:START_ROUND_COUNT]), 2),
        "max_round_bytes": max(sizes[START_ROUND_COUNT:RESTART_STEP]),
        "max_round_cpu_seconds": round(max(seconds[START_ROUND_COUNT:RESTART_STEP]), 3),
        "restart_bytes": sum(sizes[RESTART_STEP:]),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
