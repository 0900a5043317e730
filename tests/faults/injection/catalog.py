"""The faults. Each is injected into a ready cluster under load; `inject_fault` then recovers it.

A fault that leaves a healthy majority waits for commits before it ends, so a cluster that only
recovers together with the faulty replica fails.
"""

import functools
import itertools
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from random import Random

from tests.faults import history
from tests.faults.cluster import Cluster
from tests.faults.failpoints import ACCEPT_STEPS, CLIENT_STEPS, COMMIT_STEPS
from tests.faults.injection import (
    combinations,
    crash_loops,
    crashes,
    demotions,
    disks,
    keys,
    messages,
    model_changes,
    replica_changes,
    restores,
)

Fault = Callable[[Cluster, Random], Awaitable[None]]


async def inject_fault(cluster: Cluster, name: str, random: Random) -> None:
    start, version = time.monotonic(), cluster.observer.latest_version
    disks_before = _describe_disks(cluster)
    try:
        await FAULTS[name](cluster, random)
        await cluster.recover_replicas()
        await cluster.wait_for_commits()
        if _describe_disks(cluster) == disks_before:
            # The checker accepts a skip to the floor at any time.
            origins = cluster.observer.origins
            assert [each for each in origins if each > version and origins[each] == "restore"] == []
    except Exception as error:
        error.add_note(f"during the fault {name}; the logs are in {cluster.directory}")
        raise
    cluster.history.write_event(history.Fault(name, start, time.monotonic()))


def _describe_disks(cluster: Cluster) -> list[tuple[Path, int]]:
    return [(each.data_directory, each.disk_fault_count) for each in cluster.replicas]


def _name_faults(*faults: Callable | tuple) -> dict[str, Fault]:
    """Return faults by name. A tuple is a function and its first arguments."""
    calls = [fault if isinstance(fault, tuple) else (fault,) for fault in faults]
    return {
        " ".join([function.__name__, *map(str, arguments)]): functools.partial(function, *arguments)
        for function, *arguments in calls
    }


FAULT_GROUPS = {
    # The steps follow each other, so `after` one of them is also `before` the next.
    "accept": _name_faults(
        *((crashes.crash_at, step, "after") for step in ACCEPT_STEPS),
        (crashes.destroy_at, "record_update", "after"),
    ),
    "commit": _name_faults(
        (crashes.crash_at, "seal_round", "before"),
        *((crashes.crash_at, step, "after") for step in COMMIT_STEPS),
        (crashes.destroy_at, "commit_version", "after"),
    ),
    "pause": _name_faults(
        (crashes.pause_at, "record_update", "before"),
        (crashes.pause_at, "seal_round", "before"),
        (crashes.pause_at, "merge_update", "after"),
        (crashes.pause_at, "commit_version", "before"),
        crashes.pause_minority,
        crashes.skew_clocks,
    ),
    "network": _name_faults(
        *(
            (messages.partition_minority, direction)
            for direction in ("both", "inbound", "outbound")
        ),
        messages.partition_one_link,
        messages.partition_all,
        messages.partition_clients,
        messages.reset_connections,
        messages.lose_and_duplicate_messages,
        messages.lose_and_delay_transactions,
        messages.restart_beside_cut_link,
    ),
    "restart": _name_faults(
        crashes.kill_minority,
        crashes.kill_majority,
        crashes.kill_all_replicas,
        crashes.restart_required_replicas,
        crashes.kill_etcd_member,
        crashes.kill_weighting_processes,
        *(
            (disks.start_outdated_majority, damage)
            for damage in ("rollback", "wipe+wipe", "rollback+wipe")
        ),
    ),
    "disk": _name_faults(
        disks.roll_back_disk,
        disks.destroy_minority,
        disks.wipe_then_destroy,
        disks.alter_account_counts,
        *(
            (disks.flip_bits, pattern)
            for pattern in ("[bs]*/*", "etcd/current/**/*.wal", "etcd/current/**/db", "**/*")
        ),
        *((disks.fill_disks, extent) for extent in ("minority", "all")),
    ),
    "overlap": _name_faults(
        combinations.overlap_faults,
        combinations.change_enrollment,
        combinations.roll_back_model,
        (combinations.crash_in_policy_change, "replicate_version"),
        (combinations.crash_in_policy_change, "commit_version"),
    ),
    "suspension": _name_faults(combinations.suspend_banks),
    "crash_loop": _name_faults(
        crash_loops.crash_etcd_of_minority,
        (crash_loops.crash_etcd_beside_outdated_majority, "rollback+wipe"),
        crash_loops.overlap_etcd_crashes,
    ),
    "restore": _name_faults(
        *((restores.restore_backup, state) for state in ("empty", "intact")),
        restores.restore_survivor,
        restores.start_restored_replica_last,
    ),
    "replica_key": _name_faults(*((fault, "replica") for fault in keys.KEY_FAULTS)),
    "other_key": _name_faults(
        (keys.crash_in_replacement, "signing"),
        (keys.crash_in_replacement, "operator"),
        (keys.restore_before_replacement, "signing"),
    ),
    "replicas": _name_faults(
        replica_changes.resize_replicas,
        *((replica_changes.move_replica, state) for state in ("running", "dead")),
        replica_changes.replace_dead_replica,
    ),
    "client": _name_faults(
        (crashes.crash_clients_at, "save_update", "before", "intact"),
        *((crashes.crash_clients_at, step, "after", "intact") for step in CLIENT_STEPS),
        (crashes.crash_clients_at, "send_update", "after", "lost"),
    ),
}
FAULTS = {name: fault for group in FAULT_GROUPS.values() for name, fault in group.items()}
MODEL_FAULTS = _name_faults(
    (model_changes.change_model, "pause", "before"), (model_changes.change_model, "crash", "after")
)
FAULTS |= MODEL_FAULTS | _name_faults(demotions.restart_beside_demoted_replica)
FAULTS |= _name_faults(*itertools.product(keys.KEY_FAULTS, keys.KEY_KINDS))
