import numpy as np
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.learning.labels import draw_balanced_sample, group_labelled_accounts
from tests.support.learning.small_banks import create_frames


def test_held_out_accounts_are_a_tenth_and_independent_of_the_row_order(monkeypatch):
    monkeypatch.setattr("fedspectra.learning.labels._CHUNK_SIZE", 700)
    accounts, transfers = create_frames(0, account_count=3000)
    held_out_ids = []
    for table in (accounts, accounts.reverse()):
        graph = build_graph(table, transfers)
        training, held_out = group_labelled_accounts(graph, graph.labels, class_count=2)
        for label in (0, 1):
            expected = np.flatnonzero(graph.labels == label).tolist()
            assert sorted([*training[label], *held_out[label]]) == expected
        held_out_ids.append(set(table["account_id"].gather(np.concatenate(held_out))))
    assert held_out_ids[0] == held_out_ids[1]
    assert len(held_out_ids[0]) == pytest.approx(300, rel=0.2)


@pytest.mark.parametrize(
    ("sizes", "expected_counts"),
    [
        ((1000, 3), (97, 3)),
        ((1000, 500), (50, 50)),
        ((20, 0), (20, 0)),
        ((4, 900, 60), (4, 48, 48)),
    ],
)
def test_balanced_sample_takes_rare_classes_whole_and_reports_its_rates(sizes, expected_counts):
    labels = np.repeat(np.arange(len(sizes)), sizes)
    class_rows = [np.flatnonzero(labels == label) for label in range(len(sizes))]
    sample = draw_balanced_sample(class_rows, 100, np.random.default_rng(0))
    counts = np.bincount(labels[np.unique(sample.rows)], minlength=len(sizes))
    assert tuple(counts) == expected_counts
    np.testing.assert_allclose(counts / sample.inclusion_rates, sizes, rtol=1e-5)
