"""A bank code that passes from a revoked bank to a new one."""

import pytest

from benchmarks.matching.network import MatchingNetwork
from fedspectra.coordinator.mailbox import Mailbox
from fedspectra.protocol.kit import Enrollment
from fedspectra.reconciliation.timeline import build_timeline
from tests.support.matching import Consortium, create_payments


@pytest.mark.parametrize("is_mailbox_replaced", [False, True])
def test_counterparties_count_the_rows_of_a_reused_code_for_its_new_owner(is_mailbox_replaced):
    series = Consortium(payments=create_payments(5, 100, 16)).series
    rows = series.pop("banka")
    network = MatchingNetwork(["former", "successor", *series], None)
    del network.enrollments["successor"]

    def run_steps(steps, owner):
        for step in steps:
            graphs = {name: each.get_snapshot(step) for name, each in series.items()}
            graphs[owner] = rows.get_snapshot(step)
            timelines = {name: build_timeline(each) for name, each in graphs.items()}
            network.run_round(step, graphs, {}, timelines=timelines)
        return {*network.sessions["bankb"].reconciler.reference_names}

    network.enrollments["former"] = Enrollment(1, "", bank_codes=("banka",))
    assert run_steps(range(6), "former") == {"former", "bankc", "bankd", "banke"}
    network.enrollments["former"] = Enrollment(1, "", revoked=True, bank_codes=("banka",))
    network.enrollments["successor"] = Enrollment(1, "", bank_codes=("banka",))
    if is_mailbox_replaced:
        network.mailbox = Mailbox()
    assert run_steps(range(6, 16), "successor") == {"successor", "bankc", "bankd", "banke"}
    counts = network.sessions["bankb"].reconciler._counts
    assert counts.days.values[counts.names.index("successor")].any()
    for name in series:
        (interval,) = network.findings[name].evidence["reconciliation"].intervals
        assert not any(score.deviation for score in interval.scores.values())
