"""Daylight saving time begins or ends at any share of the banks."""

import numpy as np
import pytest

from tests.support.reconciliation import START, Network, Rounds


def create_network(seed, share, step_count):
    """Return 24 banks, of which about `share` change their clocks by an hour at step 10."""
    rng = np.random.default_rng(seed)
    sizes = tuple(rng.lognormal(0, 1, 24))
    network = Network(sizes, step_count, row_count=(30, 3000)[seed % 2], seed=seed)
    return network, np.flatnonzero(rng.random(24) < share).tolist()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("share", "offset"), [(0.75, -12), (0.5, -12), (0.75, 12)])
def test_clock_change_at_many_banks_is_no_incident(share, offset, seed):
    network, banks = create_network(seed, share, 45)
    network.clock_changes = dict.fromkeys(banks, (10, offset))
    assert Rounds(network).run_steps().incidents == {}


@pytest.mark.parametrize("faulty_bank", [0, 11])
def test_drop_after_most_clocks_went_back_is_found(faulty_bank):
    network = Network(step_count=70)
    network.clock_changes = dict.fromkeys(range(9), (10, -12))
    network.scale_rows(faulty_bank, 0.9, 55)
    ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
    assert name == network.ids[faulty_bank] and incident.opened_version > 55


def test_absent_reference_keeps_its_offset_if_its_old_counts_recur():
    network = Network(sizes=(1,) * 6, row_count=3000)
    network.counts[START + 21 : START + 45] = network.counts[START - 27 : START - 3]
    rounds = Rounds(network).run_steps(range(4))
    rounds.run_steps([45], is_present=lambda bank, step: bank != 1)
    assert rounds.reconcilers["b00"]._list_mirrors()["b01"].offset == 0
