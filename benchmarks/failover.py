"""Measures the delay that the loss of one replica's machine adds at peak load.

400 banks send 64 KiB updates back to back, without training time. The replica and its etcd are
stopped, so that no peer gets a TCP reset, and are killed only after the measurement. The added
delay is the longest of the next rounds minus the median round before the loss; the longest,
because a commit that was already in flight would hide the delay.

It also times the recovery from a total outage after which four of five replicas return.
"""

import argparse
import asyncio
import bisect
import json
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
import uvloop

from tests.faults.checker.record import Record
from tests.faults.cluster import ClusterSettings, create_account_counts, create_policy, run_cluster
from tests.faults.history import Training
from tests.faults.injection.targets import OUTAGE_DURATION, find_aggregator, kill_all
from tests.faults.load import Workload
from tests.faults.workload import create_parameters

CLIENT_COUNT = 400
MODEL_VALUE_COUNT = 16_384
LOAD_PROCESS_COUNT = 3
LOSSES_PER_CLUSTER = 10
"""Bounds the size of one history."""
ROUNDS_BEFORE_LOSS = 5
ROUNDS_AFTER_LOSS = 3


def count_retrainings(record: Record) -> int:
    """Count the trainings that were repeated, or whose update was refused."""
    trainings = Counter((each.client, each.base_version) for each in record.events[Training])
    refused = {each.request for each in record.exchanges if each.status == 409}
    return trainings.total() - len(trainings) + len(refused)


async def measure_losses(directory: Path, replica_count: int, count: int, random: Random) -> dict:
    settings = ClusterSettings(
        replica_count=replica_count,
        account_counts=create_account_counts(CLIENT_COUNT),
        policy=create_policy(),
        parameters=create_parameters(MODEL_VALUE_COUNT),
    )
    losses = []
    async with run_cluster(directory, settings) as cluster:
        await cluster.start_load(Workload(training_time=0, delay_probability=0), LOAD_PROCESS_COUNT)
        for _ in range(count):
            aggregator = await cluster.wait_until("all recover", lambda: find_aggregator(cluster))
            await cluster.wait_for_commits(ROUNDS_BEFORE_LOSS)
            await asyncio.sleep(random.random() / 2)
            replica = random.choice(cluster.replicas)
            # A restarted replica has no banks until they probe it, and its loss would be free.
            await cluster.wait_until(
                f"{replica.name} has its banks",
                lambda replica=replica: (
                    replica.list_processes()[0].num_fds() > 0.9 * CLIENT_COUNT / replica_count
                ),
            )
            losses.append((time.monotonic(), replica is aggregator))
            replica.send_signal(signal.SIGSTOP)
            await cluster.wait_for_commits(ROUNDS_AFTER_LOSS)
            await replica.kill()
            await cluster.recover_replicas()
        violations = await cluster.check_promises()
    commit_times = cluster.record.list_commit_times()
    round_times = np.diff(commit_times).tolist()
    samples = []
    for lost_at, is_aggregator in losses:
        index = bisect.bisect(commit_times, lost_at) - 1
        normal = statistics.median(round_times[max(index - ROUNDS_BEFORE_LOSS, 0) : index])
        delay = max(round_times[index : index + ROUNDS_AFTER_LOSS]) - normal
        samples.append({"delay": delay, "round_time": normal, "is_aggregator": is_aggregator})
        print(json.dumps(samples[-1]), flush=True)
    for violation in violations[:5]:
        print(violation)
    retraining_count = count_retrainings(cluster.record)
    return {"samples": samples, "retrainings": retraining_count, "violations": len(violations)}


async def measure_restarts(directory: Path, count: int, random: Random) -> dict:
    """Return the seconds from starting four of five killed replicas to readiness and a commit."""
    start_times, ready_seconds = [], []
    async with run_cluster(directory, ClusterSettings(replica_count=5)) as cluster:
        await cluster.start_load(Workload())
        for _ in range(count):
            await cluster.wait_for_commits(ROUNDS_BEFORE_LOSS)
            await kill_all(cluster.replicas)
            await asyncio.sleep(OUTAGE_DURATION)
            start_times.append(time.monotonic())
            for replica in (replicas := random.sample(cluster.replicas, 4)):
                await replica.start()
            for replica in replicas:
                await cluster.wait_until_ready(replica)
            ready_seconds.append(round(time.monotonic() - start_times[-1], 1))
            await cluster.wait_for_commits(ROUNDS_AFTER_LOSS)
            await cluster.recover_replicas()
        assert not await cluster.check_promises()
    commit_times = cluster.record.list_commit_times()
    commit_seconds = [
        round(commit_times[bisect.bisect(commit_times, at)] - at, 1) for at in start_times
    ]
    return {"ready": ready_seconds, "first_commit": commit_seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="5 losses")
    parser.add_argument("--losses", type=int, default=100)
    parser.add_argument("--replicas", type=int, default=3, choices=(3, 5))
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    loss_count, random = 5 if options.quick else options.losses, Random(options.seed)
    results = []
    for start in range(0, loss_count, LOSSES_PER_CLUSTER):
        count = min(LOSSES_PER_CLUSTER, loss_count - start)
        with tempfile.TemporaryDirectory() as directory:
            results.append(
                uvloop.run(measure_losses(Path(directory), options.replicas, count, random))
            )
    with tempfile.TemporaryDirectory() as directory:
        restart_times = uvloop.run(
            measure_restarts(Path(directory), 1 if options.quick else 5, random)
        )
    samples = [sample for result in results for sample in result["samples"]]
    delays = [sample["delay"] for sample in samples]
    summary = {
        "four_of_five_restart_seconds": restart_times,
        "losses": len(samples),
        "aggregator_losses": sum(sample["is_aggregator"] for sample in samples),
        "median_round_seconds": round(statistics.median(s["round_time"] for s in samples), 3),
        **{
            f"{name}_added_seconds": round(float(np.percentile(delays, percent)), 3)
            for name, percent in (("p50", 50), ("p99", 99), ("max", 100))
        },
        **{name: sum(result[name] for result in results) for name in ("retrainings", "violations")},
    }
    print(json.dumps(summary))
    sys.exit(bool(summary["violations"]))


if __name__ == "__main__":
    main()
