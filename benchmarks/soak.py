"""Checks the five promises over thousands of rounds and hundreds of faults.

Several clusters with 3 and 5 replicas take every fault in random order. Every other pair of them
also has HTTP workers, packs of 8 versions and a standby for each bank. One more cluster takes only
the faults that restart no process, so that a leak would accumulate.
"""

import argparse
import bisect
import json
import os
import shutil
import statistics
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from random import Random

import uvloop

from tests.faults.cluster import Cluster, ClusterSettings, run_cluster, verify_versions
from tests.faults.history import Fault
from tests.faults.injection.catalog import FAULT_GROUPS, FAULTS, inject_fault
from tests.faults.load import Workload

WORKLOAD = Workload(training_time=0.03, delay_probability=0.005, is_stream=True)
LEAK_CHECK_WORKLOAD = Workload(training_time=0.01, delay_probability=0.001, is_stream=True)
FAULTS_WITHOUT_RESTART = [
    name for name in (*FAULT_GROUPS["pause"], *FAULT_GROUPS["network"]) if "restart" not in name
]
ROUNDS_PER_SAMPLE = 100
MAX_GROWTH = 1.15
"""Bound on a resource's median in the last quarter of the rounds over that in the second."""


def sample_resources(cluster: Cluster) -> dict[str, float]:
    """Return each resource's sum over the replicas."""
    sample: dict[str, float] = Counter()
    for replica in cluster.replicas:
        processes = {"replica": replica.list_processes()[0]}
        for kind in ("etcd", "weighting"):
            [processes[kind]] = replica.list_children(kind)
        for name, process in processes.items():
            sample[f"{name}_memory_mib"] += process.memory_info().rss / 2**20
            sample[f"{name}_descriptors"] += process.num_fds()
        (database,) = replica.data_directory.glob("etcd/current/**/db")
        sample["etcd_database_mib"] += database.stat().st_size / 2**20
    for load in cluster.loads:
        sample["load_descriptors"] += load.list_processes()[0].num_fds()
    return sample


async def run_leak_check(cluster: Cluster, random: Random, round_count: int) -> dict:
    """Return each resource's median in each quarter of `round_count` rounds."""
    samples = defaultdict(lambda: [[], [], [], []])
    for index, version in enumerate(range(0, round_count, ROUNDS_PER_SAMPLE)):
        await inject_fault(cluster, random.choice(FAULTS_WITHOUT_RESTART), random)
        while cluster.observer.latest_version < version + ROUNDS_PER_SAMPLE:
            await cluster.wait_for_commits()
        for name, value in sample_resources(cluster).items():
            samples[name][4 * index * ROUNDS_PER_SAMPLE // round_count].append(value)
    return {
        name: [round(statistics.median(quarter), 1) for quarter in quarters]
        for name, quarters in samples.items()
    }


def count_peak_rates(commit_times: list[float]) -> list[int]:
    """Return the most commits in 60 s up to the middle of each quarter."""
    counts = [i - bisect.bisect(commit_times, time - 60) for i, time in enumerate(commit_times)]
    return [max(counts[: len(counts) * eighths // 8]) for eighths in (1, 3, 5, 7)]


async def run_shard(
    directory: Path, seed: str, replica_count: int, faults: list[str] | int, is_extended: bool
) -> dict:
    """Inject `faults`, or run that many rounds without a restart, and check the history."""
    random = Random(seed)
    settings = ClusterSettings(replica_count=replica_count, uses_proxies=True)
    result = {}
    if is_extended:  # Each shard has its own process.
        os.environ.update(BANKS_PER_WORKER="5", PACK_VERSION_COUNT="8")
    async with run_cluster(directory, settings) as cluster:
        if isinstance(faults, int):
            await cluster.start_load(LEAK_CHECK_WORKLOAD)
            result["resources"] = await run_leak_check(cluster, random, faults)
        else:
            await cluster.start_load(WORKLOAD)
            if is_extended:
                await cluster.start_standbys(WORKLOAD)
            for name in faults:
                await inject_fault(cluster, name, random)
        await cluster.wait_for_contributions()
        await cluster.stop_load()
        await verify_versions(directory)
        violations = await cluster.check_promises()
    if isinstance(faults, int):
        result["peak_rounds_per_minute"] = count_peak_rates(cluster.record.list_commit_times())
    return result | {
        "rounds": len(cluster.record.versions) - 1,
        "faults": len(cluster.record.events[Fault]),
        "requests": len(cluster.record.exchanges),
        "violations": [f"{each.promise}: {each.message}" for each in violations],
    }


def run_shard_process(directory: Path, *arguments) -> dict:
    try:
        result = uvloop.run(run_shard(directory, *arguments))
    except Exception:
        traceback.print_exc()
        result = {"violations": [f"progress: {traceback.format_exc(limit=0)[-400:]}"]}
    if not result["violations"]:
        shutil.rmtree(directory)
    print(directory, result | {"violations": result["violations"][:5]}, flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="each fault once; no leak check")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=500, help="faults over all shards")
    parser.add_argument("--shards", type=int, default=6, help="clusters that run at once")
    parser.add_argument("--rounds", type=int, default=5000, help="rounds of the leak check")
    options = parser.parse_args()
    fault_count = len(FAULTS) if options.quick else options.faults
    faults = (list(FAULTS) * fault_count)[:fault_count]
    Random(options.seed).shuffle(faults)
    shards = [
        ((3, 5)[i % 2], faults[i :: options.shards], i % 4 < 2) for i in range(options.shards)
    ]
    if options.rounds and not options.quick:
        shards.append((3, options.rounds, False))

    directory = Path(tempfile.mkdtemp(prefix="fedspectra-soak-"))
    with ProcessPoolExecutor(len(shards), get_context("spawn"), max_tasks_per_child=1) as executor:
        futures = [
            executor.submit(run_shard_process, directory / str(i), f"{options.seed}/{i}", *shard)
            for i, shard in enumerate(shards)
        ]
    results = [future.result() for future in futures]
    resources = results[-1].get("resources", {})
    summary = {
        **{name: sum(r.get(name, 0) for r in results) for name in ("rounds", "faults", "requests")},
        "violations": sum(len(result["violations"]) for result in results),
        "resources_by_quarter": resources,
        "peak_rounds_per_minute": results[-1].get("peak_rounds_per_minute", []),
        "growing_resources": [n for n, q in resources.items() if q[3] > MAX_GROWTH * q[1]],
    }
    if not summary["violations"]:
        directory.rmdir()
    print(json.dumps(summary))
    sys.exit(bool(summary["violations"] or summary["growing_resources"]))


if __name__ == "__main__":
    main()
