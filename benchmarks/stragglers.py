"""Measures what 2% of 400 banks, each 10 times slower, do to the rounds and to the weights.

One cluster runs back-to-back rounds in periods that alternate between no stragglers and 8.
"""

import argparse
import itertools
import json
import sys
import tempfile
from pathlib import Path
from random import Random

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.detection.generators.economy import Settings
from fedspectra.protocol.policy import WeightingPolicy
from tests.faults.cluster import ClusterSettings, create_account_counts, create_policy, run_cluster
from tests.faults.cohorts import compare_cohorts, create_rounds
from tests.faults.load import Workload
from tests.faults.workload import create_parameters

CLIENT_COUNT = 400
MODEL_VALUE_COUNT = 16_384
WORKLOAD = Workload(training_time=1.0, jitter=0.1, delay_probability=0)
LOAD_PROCESS_COUNT = 3
COHORT_SAMPLE_COUNT = 20


async def measure_rounds(directory: Path, period_count: int, round_count: int) -> dict:
    account_counts = create_account_counts(CLIENT_COUNT)
    stragglers = set(Random(0).sample(sorted(account_counts), CLIENT_COUNT // 50))
    settings = ClusterSettings(
        account_counts=account_counts,
        policy=create_policy(),
        parameters=create_parameters(MODEL_VALUE_COUNT),
    )
    periods = {False: [], True: []}
    async with run_cluster(directory, settings) as cluster:
        await cluster.start_load(WORKLOAD, LOAD_PROCESS_COUNT)
        for has_stragglers in [False, True] * period_count:
            for load in cluster.loads:
                load.send_command("set_workload", stragglers=sorted(stragglers) * has_stragglers)
            if not has_stragglers:
                await cluster.wait_for_contributions()
            await cluster.wait_for_commits(1)
            first_version = cluster.observer.latest_version + 1
            periods[has_stragglers].append(range(first_version, first_version + round_count))
            for _ in range(round_count):
                await cluster.wait_for_commits(1)
        violations = await cluster.check_promises()
    for violation in violations[:5]:
        print(violation)
    commit_times = [0.0, *cluster.record.list_commit_times()]
    cohorts = [set()] + [
        {entry["client_id"] for entry in manifest["contributors"]}
        for manifest in cluster.record.iter_manifests()
    ]
    summary = {}
    for has_stragglers, name in ((False, "without_stragglers"), (True, "with_stragglers")):
        times = [
            [commit_times[v] - commit_times[v - 1] for v in p] for p in periods[has_stragglers]
        ]
        summary[name] = {
            "rounds": period_count * round_count,
            "p50_seconds": round(float(np.percentile(times, 50)), 3),
            "p99_seconds": round(float(np.percentile(times, 99)), 3),
            "p99_seconds_by_period": np.percentile(times, 99, axis=1).round(3).tolist(),
        }
    gaps = [
        np.diff([period[0] - 1, *(v for v in period if client in cohorts[v]), period[-1] + 1]).max()
        for period, client in itertools.product(periods[True], stragglers)
    ]
    included = [len(cohorts[v] - stragglers) for period in periods[True] for v in period]
    without, with_ = (summary[name]["p99_seconds"] for name in summary)
    return summary | {
        "p99_ratio": round(with_ / without, 3),
        "minimum_share_of_other_clients": round(
            min(included) / (CLIENT_COUNT - len(stragglers)), 4
        ),
        "maximum_rounds_between_contributions": int(max(gaps)),
        "violations": len(violations),
    }


def measure_weight_swing(bank_count: int) -> dict:
    """Return how far 2% absent banks move a weight, apart from the divisor that all share."""
    settings = Settings(bank_count=bank_count, snapshot_count=4, account_count_range=(1000, 10_000))
    rounds = create_rounds(settings)
    summary = {}
    for aggregation in ("fidelity", "fedsdr"):
        policy = replace(create_policy(), weighting=WeightingPolicy(aggregation=aggregation))
        random, swings, changed_count = Random(0), [], 0
        for _ in range(COHORT_SAMPLE_COUNT):
            for pairs in compare_cohorts(rounds, policy, 0.02, random):
                ratios = np.array([partial.weight / full.weight for full, partial in pairs])
                swings.append(ratios.max() / ratios.min() - 1)
                changed_count += any(full.trust != partial.trust for full, partial in pairs)
        summary[aggregation] = {
            "cohorts": len(swings),
            "cohorts_with_changed_trust": changed_count,
            "median_swing": round(float(np.median(swings)), 6),
            "maximum_swing": round(float(max(swings)), 6),
        }
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="one period of 25 rounds each way")
    options = parser.parse_args()
    period_count, round_count = (1, 25) if options.quick else (3, 40)
    with tempfile.TemporaryDirectory() as directory:
        summary = uvloop.run(measure_rounds(Path(directory), period_count, round_count))
    summary["weights"] = measure_weight_swing(100 if options.quick else CLIENT_COUNT)
    print(json.dumps(summary))
    sys.exit(bool(summary["violations"]))


if __name__ == "__main__":
    main()
