"""Full windows of `fedspectra generate` with bank columns, with and without reconciliation."""

from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from benchmarks.matching.network import MatchingNetwork
from fedspectra.detection.offline import create_empty_contribution
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.reconciliation.timeline import build_timeline
from fedspectra.signature.compute import VolumeOrigin, compute_signature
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
    for index, exports in enumerate(zip(*map(_iter_exports, banks), strict=True)):
        reports, graphs = zip(*exports, strict=True)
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


def _iter_exports(bank) -> Iterator[tuple[Contribution, Graph]]:
    """Yield each export's contribution and graph. As in a client, its signature has the change of
    volume and the comparison with the previous export."""
    previous = None
    for index, snapshot in enumerate(bank.snapshots):
        graph = build_graph(snapshot.accounts, snapshot.transfers, previous)
        scores = compute_signature(graph, previous, volume_origin=VolumeOrigin(0.0, 0))
        contribution = replace(
            create_empty_contribution(bank.bank_id, graph.account_count, index),
            base_version=index * ROUNDS_PER_SNAPSHOT,
            graph_version=str(index),
            snapshot_id=str(index),
            scores=scores,
        )
        yield contribution, graph
        previous = graph
