"""Run `python -m benchmarks.detection.accounts [--quick]` for faults of labels and features.

Each bank of a generated consortium has each fault in turn, while the others are healthy. Healthy
streams with late labels, fraud waves and a new fraud pattern give the false incidents.
"""

import argparse
import json
from collections import defaultdict
from dataclasses import replace

import polars as pl

from benchmarks.detection.cases import Report
from benchmarks.detection.replay import POLICY, create_contribution
from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.simulation.generation.settings import STREAM_DEFAULTS
from fedspectra.weighting import create_initial_state, weigh_round

FAULTS = {
    "shuffled_labels": pl.col("label").shuffle(0),
    "inverted_labels": (1 - pl.col("label")).alias("label"),
    "zero_feature": pl.col("balance") * 0,
}
SEEDS = range(9400, 9403)
WINDOW_DAY_COUNT = 28


def measure_accounts(snapshot, *columns):
    """Return the report of `snapshot`, with `columns` replacing those of its accounts table."""
    graph = build_graph(snapshot.accounts.with_columns(columns), snapshot.transfers)
    scores = compute_signature(graph, includes_window=False)
    return Report(scores, graph.account_count, 0.0, None)


def weigh_reports(reports, state, version):
    contributions = [
        create_contribution(index, version, report, version) for index, report in enumerate(reports)
    ]
    return weigh_round(contributions, state, POLICY, version)


def list_outcomes(seed, bank_count):
    """Yield the name of a case and whether the bank is flagged, for every bank and case."""
    settings = GenerationSettings(
        bank_count=bank_count,
        min_account_count=2000,
        size_ratio=10,
        snapshot_count=2,
        faults=FaultSettings(corrupted_share=0),
        seed=seed,
    )
    histories = [bank.snapshots for bank in generate_consortium(settings)]
    state = create_initial_state()
    for version, timing in enumerate(("without_history", "with_history")):
        healthy = [measure_accounts(history[version]) for history in histories]
        for index, history in enumerate(histories):
            for name, column in FAULTS.items():
                reports = healthy.copy()
                reports[index] = measure_accounts(history[version], column)
                contributors = weigh_reports(reports, state, version).contributors
                yield f"{name}_{timing}", contributors[index].flagged
        result = weigh_reports(healthy, state, version)
        state = result.state
        yield from (("healthy", each.flagged) for each in result.contributors)


def list_stream_outcomes(seed, bank_count, day_count):
    """Yield a name and whether the bank is flagged, for every day of every bank's stream."""
    settings = replace(
        STREAM_DEFAULTS,
        bank_count=bank_count,
        min_account_count=2000,
        size_ratio=10,
        snapshot_count=day_count,
        step_share=1 / WINDOW_DAY_COUNT,
        columns=("amount", "timestamp"),
        event_share=0.6,
        faults=FaultSettings(corrupted_share=0),
        seed=seed,
    )
    histories = [list(measure_stream(bank.snapshots)) for bank in generate_consortium(settings)]
    state = create_initial_state()
    for version, reports in enumerate(zip(*histories, strict=True)):
        result = weigh_reports(reports, state, version)
        state = result.state
        yield from (("healthy_stream_days", each.flagged) for each in result.contributors)


def measure_stream(snapshots):
    """Yield the report of the sliding window after each of a bank's appended `snapshots`."""
    rows = snapshots[0].transfers.clear()
    for snapshot in snapshots:
        start_time = snapshot.due_at - WINDOW_DAY_COUNT * 86_400
        rows = pl.concat([rows, snapshot.transfers]).filter(pl.col("timestamp") >= start_time)
        yield measure_accounts(replace(snapshot, transfers=rows))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="6 banks and one seed")
    is_quick = parser.parse_args().quick
    seeds, bank_count, day_count = (SEEDS[:1], 6, 3) if is_quick else (SEEDS, 20, 100)
    flags = defaultdict(list)
    for seed in seeds:
        stream_outcomes = list_stream_outcomes(seed, bank_count, day_count)
        for name, is_flagged in (*list_outcomes(seed, bank_count), *stream_outcomes):
            flags[name].append(is_flagged)
    print(json.dumps({name: [sum(each), len(each)] for name, each in flags.items()}))


if __name__ == "__main__":
    main()
