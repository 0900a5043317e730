import numpy as np
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature, partners
from fedspectra.simulation.generation import GenerationSettings, generate_consortium


@pytest.fixture(scope="module")
def tables():
    settings = GenerationSettings(
        bank_count=2, min_account_count=6000, size_ratio=1, snapshot_count=1
    )
    snapshot = next(generate_consortium(settings)).snapshots[0]
    return snapshot.accounts, snapshot.transfers


def test_signature_does_not_depend_on_the_order_of_either_table(tables):
    shuffled = [table.sample(fraction=1, shuffle=True, seed=1) for table in tables]
    assert compute_signature(build_graph(*shuffled)) == compute_signature(build_graph(*tables))


@pytest.mark.parametrize("candidate_count", [0, 2000, 1 << 19])
def test_each_node_gets_distinct_transfers_of_its_own(tables, monkeypatch, candidate_count):
    monkeypatch.setattr(partners, "MAX_CANDIDATE_COUNT", candidate_count)
    graph = build_graph(*tables)
    nodes = graph.account_nodes[:1000]

    found = partners.sample_partners(graph, nodes, "incoming", 4)

    counts = np.minimum(graph.in_degree[nodes], 4)
    assert np.array_equal(np.diff(found.offsets), counts)
    assert np.array_equal(found.transfers.dst, np.repeat(nodes, counts))
    assert len(np.unique(found.transfers.row)) == counts.sum()
