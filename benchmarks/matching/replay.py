"""Replays one consortium through matching, alone or with the detector."""

import argparse
from dataclasses import replace
from itertools import pairwise

import numpy as np
import polars as pl

from benchmarks.matching.network import MatchingNetwork
from benchmarks.matching.vendor import add_defect
from benchmarks.stream_detection.evaluation import _remove_scores
from benchmarks.stream_detection.generators import Locations, load_feeds
from benchmarks.stream_detection.replay import BankRun, decide_consortium, replay_consortium
from benchmarks.stream_detection.summary import collect_outcomes, describe_events
from fedspectra.backtest.replay import ReplayedSnapshot
from fedspectra.detection.matching_statistics import (
    MATCHING_SOURCE,
    UNMATCHED_ROWS,
    UNRECORDED_ROWS,
)
from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.matching.parameters import Parameters
from fedspectra.protocol.policy import WeightingPolicy

START_ROUND_COUNT = 8
"""The rounds in which the banks agree on keys and exchange their histories."""


class SnapshotSeries:
    """The snapshots of a bank whose `transfers` have arrived up to `stops[step]` in each step."""

    def __init__(self, account_ids: pl.Series, transfers: pl.DataFrame, stops: list[int]) -> None:
        self._graph = build_graph(account_ids.to_frame("account_id"), transfers.drop("step"))
        bounds = enumerate(pairwise([0, *stops]))
        self.parts = tuple(TransferPart(str(step), str(step), *each) for step, each in bounds)

    def get_snapshot(self, step: int) -> Graph:
        graph, parts = self._graph, self.parts[: step + 1]
        return ReplayedSnapshot(graph, step, parts, graph.account_count, graph.row_count)


def replay_matching(arguments: argparse.Namespace, consortium) -> tuple[dict, list[str], dict]:
    """Return the outcomes of `consortium` by variant, its events, and the highest costs."""
    bank_ids, feeds = load_feeds(consortium, Locations(arguments.cache, arguments.streams, None))
    if arguments.vendor_defect:
        feeds = add_defect(bank_ids, feeds, arguments.vendor_defect)
    network = MatchingNetwork(bank_ids[:: arguments.period], Parameters(**dict(arguments.set)))
    if arguments.with_detector:
        variants = _replay_with_detector(feeds, network)
    else:
        variants = {"matching alone": _replay_alone(feeds, network)}
    outcomes = {name: list(map(collect_outcomes, runs)) for name, runs in variants.items()}
    events = [
        f"{name}: {event}"
        for name, runs in variants.items()
        for run in runs
        for event in describe_events(run)
    ]
    sizes = np.array([*network.request_bytes.values()])
    seconds = np.array([*network.cpu_seconds.values()])
    costs = {
        "start_bytes": int(sizes[:, :START_ROUND_COUNT].sum(axis=1).max()),
        "mean_round_bytes": int(sizes[:, START_ROUND_COUNT:].mean(axis=1).max()),
        "max_round_bytes": int(sizes[:, START_ROUND_COUNT:].max()),
        "mean_round_cpu_seconds": round(seconds[:, START_ROUND_COUNT:].mean(axis=1).max(), 4),
    }
    return outcomes, events, costs


def _replay_alone(feeds, network: MatchingNetwork) -> list[BankRun]:
    """Return the runs of `feeds`, flagged wherever matching alarms."""
    banks = []
    for feed in feeds:
        stops = feed.list_part_stops()
        run = BankRun(feed.bank_id, 0.0, feed.incidents, np.diff(stops, prepend=0).tolist())
        banks.append((run, SnapshotSeries(feed.account_ids, feed.transfers, stops)))
    for step in range(len(stops)):
        graphs = {run.bank_id: series.get_snapshot(step) for run, series in banks}
        evidence = network.run_round(step, graphs, {})
        for run, _ in banks:
            run.flags.append(_has_alarm(evidence.get(run.bank_id, {})))
    return [run for run, _ in banks]


def _replay_with_detector(feeds, network: MatchingNetwork) -> dict[str, list[BankRun]]:
    """Return the detector's runs of `feeds`, and those with only or without matching's scores."""
    runs, alone, without = replay_consortium(feeds, network), [], []
    for run in runs:
        flags = [_has_alarm(each.evidence) for each in run.contributions]
        alone.append(replace(run, flags=flags, trusts=[], incidents={}, contributions=[]))
        names = (UNMATCHED_ROWS, UNRECORDED_ROWS)
        contributions = [_remove_scores(each, names) for each in run.contributions]
        without.append(replace(run, contributions=contributions))
    decide_consortium(without, WeightingPolicy())
    return {"detector": runs, "without matching": without, "matching alone": alone}


def _has_alarm(evidence: dict) -> bool:
    intervals = evidence[MATCHING_SOURCE].intervals if MATCHING_SOURCE in evidence else ()
    return any(score.deviation for each in intervals for score in each.scores.values())
