"""The client and PyG's sampled inference on the same parts, run alternately."""

import os
import statistics
import time
from unittest import mock

from benchmarks.bank_scale.cluster import run_cluster
from benchmarks.bank_scale.comparison import install_peer
from benchmarks.bank_scale.processes import run_measured, select_events
from benchmarks.live_scores.feed import PartFeed
from benchmarks.live_scores.running_bank import CLIENT_SETTINGS, run_bank

_REPEAT_COUNT = 3
_PAUSE_SECONDS = 1.0
_WARM_UP_SECONDS = 10.0
"""For the detector's pass over the history, which follows each start."""
_PEER_VARIANTS = ("fanouts_32_4", "fanouts_32_32")
"""The second reads as many transfers per node as the client."""


def compare_with_peer(feed: PartFeed, part_count: int) -> dict:
    """Return the median seconds per part of each run. The runs share `part_count` parts."""
    peer_python, run_length = install_peer(), max(part_count // _REPEAT_COUNT, 1)
    medians: dict[str, list[float]] = {name: [] for name in ("fedspectra", *_PEER_VARIANTS)}
    paths = [feed.dataset.directory / f"next-{index}.parquet" for index in range(run_length)]
    for _ in range(_REPEAT_COUNT):
        for index, path in enumerate(paths, feed.count_delivered_parts() + 1):
            feed.create_part(index).write_parquet(path)
        with mock.patch.dict(os.environ, THP_MEM_ALLOC_ENABLE="1"):
            command = ("-m", "benchmarks.live_scores.peer", feed.dataset.directory, *paths)
            events = run_measured(*command, python=peer_python)
        with (
            run_cluster(feed.dataset, CLIENT_SETTINGS, round_interval=300) as config_path,
            run_bank(feed, config_path) as bank,
        ):
            bank.time_part("warm_up")
            time.sleep(_WARM_UP_SECONDS)
            for event in select_events(events, _PEER_VARIANTS[0]):
                time.sleep(_PAUSE_SECONDS)
                assert bank.time_part("part").height == event["account_count"]
        seconds = bank.read_durations().filter(stage="part")["seconds"]
        medians["fedspectra"].append(seconds.tail(run_length).median())
        for name in _PEER_VARIANTS:
            medians[name].append(
                statistics.median(e["seconds"] for e in select_events(events, name))
            )
    own_seconds = statistics.median(medians["fedspectra"])
    speedups = {name: statistics.median(medians[name]) / own_seconds for name in _PEER_VARIANTS}
    return {"seconds": medians, "speedup": speedups}
