import re
from dataclasses import replace

import numpy as np
import pytest

from fedspectra.detection.reconciliation.diagnosis import describe_disagreement
from fedspectra.reconciliation.series import CREDIT, DEBIT, IRREGULAR, MARKS
from tests.support.reconciliation import FIRST_SLOT, START, Network, Rounds


@pytest.mark.parametrize(
    ("factor", "direction", "batch_share", "statistic"),
    [
        (0.96, slice(None), 0.0, "missing_rows"),
        (0.9, CREDIT, 0.0, "missing_credits"),
        (0.9, DEBIT, 0.0, "missing_debits"),
        (1.05, slice(None), 0.0, "extra_rows"),
        (0.85, slice(None), 0.4, "missing_rows"),
    ],
)
def test_fault_opens_one_incident_at_its_bank_until_it_is_fixed(
    factor, direction, batch_share, statistic
):
    network = Network(batch_share=batch_share, step_count=60)
    network.scale_rows(3, factor, 10, 30, direction)
    ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
    assert (name, incident.kind) == ("b03", "drop" if factor < 1 else "phantom")
    assert statistic in incident.evidence
    assert incident.rate == pytest.approx(abs(1 - factor), rel=0.35)
    assert incident.started_at == pytest.approx((FIRST_SLOT + START + 10) * 300, abs=900)
    assert incident.opened_version <= 20
    assert 31 < incident.closed_version <= 44


def test_rows_with_the_wrong_counterparty_are_found_although_their_number_is_right():
    network = Network(sizes=(1,) * 30, row_count=150)
    rows = network.counts[START + 10 :, 0, :, 1:]
    moved = network.rng.binomial(rows, 0.2)
    rows += network.rng.multinomial(moved.sum(axis=2), [1 / 29] * 29) - moved
    ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
    assert (name, set(incident.evidence)) == ("b00", {"misrouted_rows"})


def test_drop_that_spans_the_history_is_found_and_its_fix_is_no_new_fault():
    network = Network(step_count=60)
    network.scale_rows(5, 0.94, stop_step=20)
    ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
    assert (name, incident.kind, incident.is_open) == ("b05", "drop", False)
    assert incident.opened_version == 2 and "missing_daily_rows" in incident.evidence


def test_lasting_fault_does_not_become_the_baseline():
    network = Network(sizes=(1,) * 6, step_count=800)
    network.scale_rows(2, 0.9, 10)
    ((name, (incident,)),) = Rounds(network).run_steps(range(0, 800, 4)).incidents.items()
    assert (name, incident.is_open) == ("b02", True)


@pytest.mark.parametrize("factor", [0.5, 0.95, 1.3])
@pytest.mark.parametrize(("sizes", "faulty"), [((10,) + (1,) * 19, [0]), ((1,) * 30, [4, 5, 6])])
def test_large_bank_or_shared_defect_blames_no_healthy_bank(sizes, faulty, factor):
    network = Network(sizes, step_count=30)
    for bank in faulty:
        network.scale_rows(bank, factor, 8)
    assert [*Rounds(network).run_steps().incidents] == [network.ids[bank] for bank in faulty]


def test_one_counterparty_cannot_open_an_incident_at_another_bank():
    network = Network((10,) + (1,) * 5)
    network.counts[START + 8 :, 0, :, 1] += network.counts[START + 8 :, 0, :, 1] // 12
    assert "b01" not in Rounds(network).run_steps().incidents


@pytest.mark.parametrize("batch_share", [0.0, 0.4])
@pytest.mark.parametrize("size", [0.3, 3])
def test_change_of_business_that_counterparties_confirm_is_no_incident(size, batch_share):
    network = Network(batch_share=batch_share)
    changed = Network((size,) + (1,) * 11, batch_share=batch_share, seed=1)
    network.counts[START + 10 :] = changed.counts[START + 10 :]
    assert Rounds(network).run_steps().incidents == {}


@pytest.mark.parametrize("change", [(-START, 36), (-START, -66), (10, 12), (10, -12), (10, 36)])
def test_time_zone_or_clock_change_is_no_incident_and_a_later_drop_is_found(change):
    network = Network(step_count=70)
    network.clock_changes = {1: change, 2: change}
    network.scale_rows(2, 0.9, 55)
    ((name, (incident,)),) = Rounds(network).run_steps().incidents.items()
    assert name == "b02" and incident.opened_version > 55


def test_absent_and_slow_banks_are_no_evidence():
    network = Network()
    network.scale_rows(11, 0.9, 20)

    def is_present(bank, step):
        return (False, step < 10, step % 10 == 3, step > 15, True)[min(bank, 4)]

    assert [*Rounds(network).run_steps(is_present=is_present).incidents] == ["b11"]


def test_flagged_bank_alone_has_disagreements():
    network = Network(step_count=30)
    network.counts[START + 12 :, 3, CREDIT, 4:] //= 2
    rounds = Rounds(network).run_steps()
    ((name, listed),) = [
        (k, v.disagreements) for k, v in rounds.findings.items() if v.disagreements
    ]
    start_time = (FIRST_SLOT + START + 12) * 300
    assert name == "b03"
    assert {each.counterparty for each in listed} == set(network.ids[4:])
    assert {(each.direction, each.kind, each.start_time, each.end_time) for each in listed} == {
        ("credit", "missing", start_time, start_time + 7200)
    }
    text = describe_disagreement(
        rounds.incidents[name][0], rounds.entries[name].counterparty_counts
    )
    assert re.fullmatch(
        r"lacks \d\d% of the credits that 8 of 11 counterparties report, since .* 10:00 bank time",
        text,
    )


def test_full_window_is_flagged_in_its_first_round_and_released_by_a_corrected_export():
    rounds = Rounds(network := Network(step_count=0))
    true_counts = np.copy(network.counts)

    def export_windows(snapshot, accepted=()):
        sent = {
            name: replace(network.create_counts(bank, 0), snapshot=snapshot)
            for bank, name in enumerate(network.ids)
        }
        rounds.run_round(sent, accepted)
        return {name: each[-1].kind for name, each in rounds.incidents.items() if each[-1].is_open}

    assert export_windows(1) == export_windows(2) == {}
    network.scale_rows(1, 0.92)
    network.scale_rows(2, 1.1)
    assert export_windows(3) == export_windows(4) == {"b01": "drop", "b02": "phantom"}
    network.counts[:, 1] = true_counts[:, 1]
    assert export_windows(5) == {"b02": "phantom"}
    assert export_windows(6, accepted=("b02",)) == export_windows(7) == {}


@pytest.mark.parametrize("factor", [0.0, 0.7, 0.85, 1.3])
def test_shared_defect_blames_no_healthy_bank_among_many_large_ones(factor):
    network = Network((1,) * 60, step_count=14, row_count=3000)
    for bank in range(12):
        network.scale_rows(bank, factor, 8)
    assert [*Rounds(network).run_steps().incidents] == network.ids[:12]


@pytest.mark.parametrize(
    ("factor", "expected"), [(0.88, []), (1.15, ["b05"]), (0.75, ["b05"]), (0.6, ["b05"])]
)
def test_lasting_deficit_is_an_unexported_product_where_records_are_messy(factor, expected):
    network = Network(batch_share=0.3, step_count=12)
    network.scale_rows(5, factor)
    assert [*Rounds(network).run_steps().incidents] == expected


def test_excess_with_some_counterparties_is_their_unexported_product():
    network = Network(batch_share=0.3, step_count=12)
    network.counts[:, 6:, :, 5] = network.rng.binomial(network.counts[:, 6:, :, 5], 0.75)
    assert Rounds(network).run_steps().incidents == {}


def test_partition_that_the_whole_history_lacks_is_found():
    network = Network((1,) * 3 + (8,) * 12, batch_share=0.3, step_count=6)
    network.counts[:, 5, :, :3] = 0
    rounds = Rounds(network).run_steps()
    assert [*rounds.incidents] == ["b05"]
    assert {each.counterparty for each in rounds.findings["b05"].disagreements} == {
        "b00",
        "b01",
        "b02",
    }


def test_counterparties_whose_code_nobody_knows_are_no_evidence():
    network = Network(batch_share=0.3, step_count=6)
    network.counts[:, :, :, :3] = 0
    assert Rounds(network).run_steps().incidents.keys() <= {"b00", "b01", "b02"}


def test_lost_partition_is_blamed_on_the_side_that_has_no_rows():
    network = Network(batch_share=0.4, step_count=20)
    network.counts[START + 10 :, 2:5, :, 7] = 0
    incidents = Rounds(network).run_steps().incidents
    assert [*incidents] == ["b02", "b03", "b04"]
    assert all("missing_counterparties" in each.evidence for (each,) in incidents.values())


def test_posting_with_the_rows_of_only_some_references_is_marked():
    network = Network((1,) * 5, step_count=14)
    network.counts[START + 8 : START + 12, 1, CREDIT, 2:4] *= 10
    mirror = Rounds(network).run_steps().reconcilers["b02"]._references["b01"].mirror
    assert (mirror.slots.values[MARKS, -5:-1] & IRREGULAR[CREDIT]).all()


def test_change_in_the_mix_of_rails_is_no_excess():
    """The bank's customers send more batch payments, and those of the others fewer."""
    network = Network((1,) * 6, step_count=40, batch_share=0.4, row_count=3000)
    network.scale_rows(1, 1.3, 8, direction=DEBIT)
    rows = network.counts[START + 8 :, :, DEBIT, 1]
    rows[:] = network.rng.binomial(rows, 0.9)
    assert Rounds(network).run_steps().incidents == {}


def test_one_late_part_is_no_incident():
    network = Network(step_count=20)
    network.scale_rows(3, 0.3, 10, 11)
    assert Rounds(network).run_steps().incidents == {}
