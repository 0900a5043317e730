"""Run `python -m benchmarks.detection.accounts [--quick]` for faults of labels and features.

Each bank of a generated consortium has each fault in turn, while the others are healthy.
"""

import argparse
import json
from collections import defaultdict

import polars as pl

from benchmarks.detection.cases import Report
from benchmarks.detection.replay import POLICY, create_contribution
from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.weighting import create_initial_state, weigh_round

FAULTS = {
    "shuffled_labels": pl.col("label").shuffle(0),
    "inverted_labels": (1 - pl.col("label")).alias("label"),
    "zero_feature": pl.col("balance") * 0,
}
SEEDS = range(9200, 9203)


def measure_accounts(snapshot, *columns):
    """Return the report of `snapshot`, with `columns` replacing those of its accounts table."""
    graph = build_graph(snapshot.accounts.with_columns(columns), snapshot.transfers)
    scores = compute_signature(graph, includes_window=False)
    return Report(scores, graph.account_count, graph.transfer_count, 0.0, None)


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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="6 banks and one seed")
    seeds, bank_count = (SEEDS[:1], 6) if parser.parse_args().quick else (SEEDS, 20)
    flags = defaultdict(list)
    for seed in seeds:
        for name, is_flagged in list_outcomes(seed, bank_count):
            flags[name].append(is_flagged)
    print(json.dumps({name: [sum(each), len(each)] for name, each in flags.items()}))


if __name__ == "__main__":
    main()
