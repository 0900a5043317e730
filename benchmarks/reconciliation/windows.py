"""Full windows of `fedspectra generate` with bank columns, with and without reconciliation."""

from collections import Counter

from msgspec.structs import replace

from benchmarks.matching.network import MatchingNetwork
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ModelSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy
from fedspectra.reconciliation.timeline import build_timeline
from fedspectra.signature import compute_signature
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import generate_consortium
from fedspectra.simulation.generation.settings import OPTIONAL_COLUMNS, GenerationSettings
from fedspectra.weighting import create_initial_state, weigh_round

ROUNDS_PER_SNAPSHOT = 2
POLICY = Policy(model=ModelSpec(feature_names=()))


def count_window_outcomes(seed: int, messiness: float, bank_count: int) -> Counter:
    """Return the number of snapshots by (is reconciled, is faulty, is flagged)."""
    settings = GenerationSettings(
        seed=seed,
        bank_count=bank_count,
        size_ratio=10,
        columns=OPTIONAL_COLUMNS,
        messiness=messiness,
        faults=FaultSettings(corrupted_share=0.1),
    )
    banks = list(generate_consortium(settings))
    ids = [bank.bank_id for bank in banks]
    networks = {False: MatchingNetwork((), None), True: MatchingNetwork(ids, None)}
    states, entries = dict.fromkeys(networks, create_initial_state()), {False: {}, True: {}}
    outcomes = Counter()
    for index in range(settings.snapshot_count):
        reports, graphs = zip(*(_report_snapshot(bank, index) for bank in banks), strict=True)
        graphs = dict(zip(ids, graphs, strict=True))
        timelines = {name: build_timeline(graph) for name, graph in graphs.items()}
        for key, network in networks.items():
            for version in range(index * ROUNDS_PER_SNAPSHOT, (index + 1) * ROUNDS_PER_SNAPSHOT):
                evidence = network.run_round(version, graphs, entries[key], timelines=timelines)
                scored = [replace(i, evidence=evidence.get(i.client_id, {})) for i in reports]
                result = weigh_round(scored, states[key], POLICY, version)
                states[key] = result.state
                entries[key] = {each.client_id: each for each in result.contributors}
            for bank in banks:
                is_flagged = entries[key][bank.bank_id].flagged
                outcomes[key, bool(bank.snapshots[index].fault), is_flagged] += 1
    return outcomes


def _report_snapshot(bank, index: int) -> tuple[Contribution, Graph]:
    graph = build_graph(bank.snapshots[index].accounts, bank.snapshots[index].transfers)
    graph.snapshot = index + 1
    contribution = Contribution(
        client_id=bank.bank_id,
        update_id="",
        update_digest="",
        base_version=index * ROUNDS_PER_SNAPSHOT,
        graph_version=str(index),
        account_count=graph.account_count,
        snapshot=index + 1,
        snapshot_id=str(index),
        scores=compute_signature(graph),
        repaired_scores=None,
        update_norm=1.0,
        validation=ValidationMetrics(),
    )
    return contribution, graph
