import random

import pytest

from fedspectra.detection.accumulation import RoundContext, add_evidence, list_findings
from fedspectra.detection.state import BankState
from fedspectra.protocol.evidence import Evidence, Interval, Score

CONTEXT = RoundContext(version=1)
HEALTHY, FAULTY = Score(0.0, 0.02), Score(8.0, 0.02, 0.2)


def create_intervals(scores, name="id_gaps", token_prefix=""):
    return [
        Interval(
            token=f"{token_prefix}{index}",
            snapshot=index + 1,
            start_time=300 * index,
            end_time=300 * (index + 1),
            scores=score if isinstance(score, dict) else {name: score},
        )
        for index, score in enumerate(scores)
    ]


def accumulate(intervals, bank=None):
    bank = bank or BankState()
    add_evidence(bank, {"stream": Evidence(intervals=tuple(intervals))}, CONTEXT)
    return bank


def test_incident_has_the_onset_end_and_rate_of_the_fault():
    bank = accumulate(create_intervals([HEALTHY] * 5 + [FAULTY] * 10 + [HEALTHY] * 12))
    (incident,) = bank.incidents
    assert (incident.kind, incident.rate, incident.first_snapshot) == ("drop", 0.2, 6)
    assert (incident.started_at, incident.ended_at, incident.is_open) == (1500, 4500, False)
    assert not bank.accumulators


def test_age_of_the_first_score_moves_the_onset_back():
    bank = accumulate(create_intervals([HEALTHY] * 5 + [Score(8.0, 0.02, 0.2, age=3)] * 3))
    assert bank.incidents[0].started_at == 600


def test_lasting_fault_is_one_open_incident():
    (incident,) = accumulate(create_intervals([FAULTY] * 2000)).incidents
    assert incident.is_open


@pytest.mark.parametrize("score", [Score(0.0, 4.0), {}], ids=["few rows", "missing"])
def test_slots_that_cannot_show_the_fault_do_not_close_its_incident(score):
    (incident,) = accumulate(create_intervals([FAULTY] * 10 + [score] * 100)).incidents
    assert incident.is_open


def test_volume_alone_lowers_trust_and_opens_no_incident():
    bank = accumulate(create_intervals([FAULTY] * 100, "volume"))
    assert not bank.incidents
    assert [finding.trust for finding in list_findings(bank, CONTEXT)] == [0.5]


def test_volume_makes_other_evidence_of_a_drop_count_sooner():
    weak = {"id_gaps": Score(2.0, 0.1)}
    alone, supported = (
        accumulate(create_intervals([scores] * 100)).incidents[0]
        for scores in (weak, weak | {"volume": FAULTY})
    )
    assert supported.detected_at < alone.detected_at


@pytest.mark.parametrize("seed", range(20))
def test_repeated_and_overlapping_reports_count_each_interval_once(seed):
    generator = random.Random(seed)
    intervals = create_intervals([Score(generator.gauss(1.2, 2), 0.05) for _ in range(80)])
    bank, stop = BankState(), 0
    while stop < len(intervals):
        start, stop = generator.randint(0, stop), stop + generator.randint(0, 5)
        accumulate(intervals[start:stop], bank)
    assert bank == accumulate(intervals)


def test_bank_that_lost_its_log_resumes_at_the_time_of_the_cursor():
    scores = [Score(1.5, 0.05)] * 10
    bank = accumulate(create_intervals(scores[:6]))
    accumulate(create_intervals(scores[:2], token_prefix="old"), bank)
    accumulate(create_intervals(scores, token_prefix="rebuilt"), bank)
    assert bank.accumulators == accumulate(create_intervals(scores)).accumulators


def test_unknown_statistic_is_no_evidence():
    assert not accumulate(create_intervals([FAULTY] * 10, "retired")).accumulators


def test_fault_with_growing_pauses_is_one_incident_that_ends_with_its_last_slot():
    scores = [FAULTY] * 3
    for pause in (4, 10, 25):
        scores += [HEALTHY] * pause + [FAULTY]
    (incident,) = accumulate(create_intervals(scores + [HEALTHY] * 96)).incidents
    assert (incident.started_at, incident.ended_at) == (0, 300 * len(scores))


def test_fault_that_returns_soon_after_its_incident_closed_then_stays_one_incident():
    incidents = accumulate(create_intervals(([FAULTY] * 3 + [HEALTHY] * 12) * 8)).incidents
    assert [each.is_open for each in incidents] == [False, True]


def test_fault_that_returns_after_four_hours_ends_as_soon_as_the_first():
    scores = [FAULTY] * 3 + [HEALTHY] * 48 + [FAULTY] * 3 + [HEALTHY] * 6
    assert [each.is_open for each in accumulate(create_intervals(scores)).incidents] == [False] * 2


def test_evidence_accumulates_across_slots_without_a_score_and_fades_without_any():
    assert accumulate(create_intervals(([Score(3.0, 0.1)] + [{}] * 11) * 4)).incidents
    assert not accumulate(create_intervals([Score(3.0, 0.1)] + [{}] * 72)).accumulators


@pytest.mark.parametrize(
    ("rates", "expected_rate"),
    [
        ({"dormant_pairs": 0.26, "new_pairs": 0.13, "repeated_legs": 0.11}, 0.195),
        ({"new_pairs": 0.2, "internal_pairs": 0.02}, 0.2),
        ({"id_gaps": 0.3, "time_gaps": 0.2}, 0.3),
    ],
    ids=["phantoms", "side_effect", "drop"],
)
def test_rate_of_phantoms_is_the_mean_of_their_two_highest_estimates(rates, expected_rate):
    scores = {name: Score(8.0, 0.02, rate) for name, rate in rates.items()}
    (incident,) = accumulate(create_intervals([scores] * 10)).incidents
    assert incident.rate == expected_rate
