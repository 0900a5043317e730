import pytest
from msgspec.structs import replace

from fedspectra.detection.reconciliation.statistics import DAILY_SOURCE
from fedspectra.protocol.evidence import STREAM_SOURCE, Evidence, FeedStatus, Interval, Score
from fedspectra.protocol.wire import RELEASE
from tests.support.weighting.rounds import PHANTOMS, RANDOM_DROP, REPLAY, Consortium, list_flagged


@pytest.fixture
def consortium():
    consortium = Consortium()
    assert consortium.run_snapshots(3) == [[]] * 3
    return consortium


def test_fault_is_diagnosed_in_its_first_round_and_keeps_its_first_snapshot(consortium):
    for _ in range(3):
        consortium.ingest_snapshot({4: PHANTOMS})
        contributors = consortium.run_round()
        diagnosis = contributors[4].diagnosis
        assert list_flagged(contributors) == [4]
        assert (diagnosis.kind, diagnosis.first_snapshot) == ("phantom", 4)
        assert diagnosis.rate == pytest.approx(0.22, abs=0.03)
        assert diagnosis.evidence["partner_affinity"] > 5


def test_trust_returns_with_the_first_fixed_snapshot(consortium):
    assert consortium.run_snapshots(3, {4: PHANTOMS}) == [[4]] * 3
    assert consortium.run_snapshots(2) == [[]] * 2


@pytest.mark.parametrize("bank_count", [1, 2, 10])
def test_repeated_ids_are_flagged_without_history_or_healthy_peers(bank_count):
    corrupted = list(range(min(bank_count, 2)))
    flagged = Consortium(bank_count).run_snapshots(12, dict.fromkeys(corrupted, REPLAY))
    assert flagged == [corrupted] * 12


@pytest.mark.parametrize("volume", [0.7, -0.7], ids=["payday", "holiday"])
@pytest.mark.parametrize("history_length", [1, 3])
def test_consortium_wide_event_and_its_end_flag_nobody(volume, history_length):
    consortium = Consortium()
    consortium.run_snapshots(history_length)
    event = {"relative_volume": volume, "pair_recurrence": volume / 3}
    assert consortium.run_snapshots(2, common=event) + consortium.run_snapshots(3) == [[]] * 5


def test_drop_seen_only_in_the_volume_is_flagged_once_the_peers_have_reported(consortium):
    assert consortium.run_snapshots(1, {4: RANDOM_DROP}) == [[]]
    contributors = consortium.run_round()
    assert list_flagged(contributors) == [4]
    assert contributors[4].diagnosis.kind == "drop"
    assert contributors[4].diagnosis.rate == pytest.approx(0.26, abs=0.03)


def test_early_reporters_of_a_holiday_are_not_flagged_while_the_others_lag(consortium):
    consortium.ingest_snapshot(common=RANDOM_DROP)
    for _ in range(3):
        assert list_flagged(consortium.run_round(consortium.list_contributions()[:3])) == []


def test_spike_of_one_bank_does_not_become_its_baseline(consortium):
    flagged = consortium.run_snapshots(1, {4: {"relative_volume": 0.7}}) + consortium.run_snapshots(
        3
    )
    assert flagged == [[]] * 4


def test_erratic_bank_is_not_flagged_for_a_drop_that_flags_a_steady_one(consortium):
    for volume in (0.05, -0.03) * 8:
        consortium.run_snapshots(1, {4: {"relative_volume": volume}})
    consortium.run_snapshots(1, {index: {"relative_volume": -0.1} for index in (4, 5)})
    assert list_flagged(consortium.run_round()) == [5]


def test_merger_is_not_flagged_and_starts_a_new_baseline(consortium):
    merger = {
        "accounts": 0.6,
        "relative_volume": -0.3,
        "feature_affinity": -0.2,
        "pair_recurrence": -0.2,
    }
    assert consortium.run_snapshots(5, {4: merger}) == [[]] * 5
    corrupted = merger | {name: merger.get(name, 0) + offset for name, offset in PHANTOMS.items()}
    assert consortium.run_snapshots(1, {4: corrupted}) == [[4]]


def test_fix_of_an_undetected_fault_is_not_flagged():
    consortium = Consortium()
    assert consortium.run_snapshots(3, {4: PHANTOMS}) == [[]] * 3
    assert consortium.run_snapshots(5) == [[]] * 5


@pytest.mark.parametrize(("fault", "bank_count"), [(RANDOM_DROP, 5), (PHANTOMS, 12)])
def test_lasting_fault_at_several_banks_stays_one_incident_each(consortium, fault, bank_count):
    changes = dict.fromkeys(range(bank_count), fault)
    consortium.run_snapshots(1, changes)
    assert consortium.run_snapshots(30, changes) == [[*changes]] * 30
    assert [len(each.incidents) for each in consortium.run_round()[:5]] == [1] * 5


def test_unusual_first_window_without_an_alarm_becomes_the_baseline():
    consortium, unusual = Consortium(), {"repeated_ids": 0.013}
    assert consortium.run_snapshots(2, {4: unusual}) == [[]] * 2
    assert consortium.run_round()[4].suspicion > 2.8
    assert consortium.run_snapshots(1, {4: unusual | PHANTOMS}) == [[4]]


def test_lost_volume_origin_is_no_drop_and_no_fix(consortium):
    consortium.run_snapshots(2, {5: RANDOM_DROP})
    origins = {4: {"relative_volume": -1, "volume_origin": 7}, 5: {"volume_origin": 7}}
    assert consortium.run_snapshots(3, origins) == [[5]] * 3


@pytest.mark.parametrize("snapshot_id", ["same", "other"])
@pytest.mark.parametrize("fault", [RANDOM_DROP, {"lost_rows": 0.3}])
def test_first_signature_of_a_standby_closes_no_incident(fault, snapshot_id):
    consortium, comparisons = Consortium(), {"lost_rows": 0, "late_rows": 0}
    consortium.run_snapshots(3, common=comparisons)
    consortium.run_snapshots(1, {4: fault}, comparisons)
    assert list_flagged(consortium.run_round()) == [4]
    for _ in range(3):
        contributions = consortium.list_contributions()
        primary = contributions[4]
        scores = {name: each for name, each in primary.scores.items() if name not in comparisons}
        scores |= {"relative_volume": scores["relative_volume"] + 0.3, "volume_origin": 7}
        standby_id = primary.snapshot_id if snapshot_id == "same" else "standby"
        contributions[4] = replace(primary, scores=scores, snapshot_id=standby_id)
        assert list_flagged(consortium.run_round(contributions)) == [4]


def run_stream_round(consortium, changes, slot_deviation=0.0):
    """Return the contributors of a round of appends. Bank 4's slots have `slot_deviation`."""
    consortium.ingest_snapshot(changes)
    contributions = []
    for index, each in enumerate(consortium.list_contributions()):
        scores = {"repeated_ids": Score(slot_deviation * (index == 4))}
        interval = Interval(
            token=each.snapshot_id, snapshot=each.snapshot, weight=12, scores=scores
        )
        del each.scores["relative_volume"]
        evidence = {STREAM_SOURCE: Evidence(intervals=(interval,))}
        contributions.append(replace(each, evidence=evidence, feed=FeedStatus(window_start=0)))
    return consortium.run_round(contributions)


def test_window_of_a_stream_does_not_add_up_over_rounds(consortium):
    changes = {4: {"repeated_ids": 0.015}}
    suspicions = [run_stream_round(consortium, changes)[4].suspicion for _ in range(20)]
    assert 0.5 < min(suspicions) <= max(suspicions) < 4


def test_fault_that_spans_the_history_of_a_stream_lasts_until_the_window_is_clean():
    consortium = Consortium()
    assert consortium.run_snapshots(1, {4: REPLAY}) == [[4]]
    for slot_deviation in (0, 0, 6, 6, 0, 0, 0):
        assert list_flagged(run_stream_round(consortium, {4: REPLAY}, slot_deviation)) == [4]
    assert list_flagged(run_stream_round(consortium, {})) == []


def test_rows_of_a_fault_that_slots_have_closed_do_not_keep_the_incident_open(consortium):
    for slot_deviation, changes in ((6, {}), (6, {4: REPLAY}), (0, {4: REPLAY}), (0, {4: REPLAY})):
        contributor = run_stream_round(consortium, changes, slot_deviation)[4]
        assert contributor.flagged == (slot_deviation > 0)
    assert not run_stream_round(consortium, {})[4].flagged
    assert run_stream_round(consortium, {4: REPLAY})[4].flagged


def test_evidence_advances_per_snapshot_and_not_per_round(consortium):
    consortium.run_snapshots(1, {4: RANDOM_DROP})
    assert all(list_flagged(consortium.run_round()) == [4] for _ in range(20))


def test_slow_ramp_is_not_absorbed_by_the_baseline(consortium):
    for step in range(1, 9):
        ramp = {name: offset * step / 10 for name, offset in PHANTOMS.items()}
        flagged = consortium.run_snapshots(1, {4: ramp})
    assert flagged == [[4]]


def test_accepted_baseline_clears_the_flag_and_later_faults_are_still_caught(consortium):
    assert consortium.run_snapshots(2, {4: REPLAY}) == [[4]] * 2
    assert list_flagged(consortium.run_round(accepted_baselines=["bank-04"])) == []
    assert consortium.run_snapshots(2, {4: REPLAY}) == [[]] * 2
    assert consortium.run_snapshots(1, {4: REPLAY | {"repeated_ids": 0.4}}) == [[4]]


@pytest.mark.parametrize(("remaining", "trust"), [(0.0, 0.5), (0.1, 0.01)])
def test_repaired_bank_stays_flagged_and_regains_trust_only_with_clean_scores(
    consortium, remaining, trust
):
    consortium.ingest_snapshot({0: {"repeated_ids": 0.2}})
    first, *others = consortium.list_contributions()
    repaired = replace(first, repaired_scores=first.scores | {"repeated_ids": remaining})
    contributor = consortium.run_round([repaired, *others])[0]
    assert (contributor.flagged, contributor.trust) == (True, trust)


@pytest.mark.parametrize(("persistence", "kind"), [(0, "drop"), (-0.3, "phantom")])
def test_lost_pairs_are_a_drop_only_if_no_new_pairs_replace_them(persistence, kind):
    consortium, common = Consortium(), {"pair_retention": -0.1, "pair_persistence": -0.1}
    consortium.run_snapshots(3, common=common)
    changes = {4: {"pair_retention": -0.3, "pair_persistence": persistence}}
    for _ in range(3):
        consortium.ingest_snapshot(changes, common)
        assert consortium.run_round()[4].diagnosis.kind == kind


def test_delayed_copies_are_flagged_among_banks_with_many_identical_rows():
    shares = [0.0, 0.004, 0.008, 0.012, 0.04] * 24
    changes = dict(enumerate({"identical_rows": each, "near_copies": each} for each in shares))
    changes[1]["near_copies"] += 0.1
    consortium = Consortium(len(shares))
    consortium.run_snapshots(1, changes)
    assert list_flagged(consortium.run_round()) == [1]


@pytest.mark.parametrize("name", ["near_copies", "id_gaps", "time_gaps"])
@pytest.mark.parametrize("is_stream", [False, True])
def test_copies_and_gaps_in_a_first_window_are_flagged_only_if_no_stream_follows(name, is_stream):
    consortium = Consortium()
    assert consortium.run_snapshots(1, {4: {name: 0.3}}, {name: 0, "identical_rows": 0}) == [[]]
    contributions = consortium.list_contributions()
    # A large bank's first appends have no evidence, because it fits its baseline meanwhile.
    for omitted_name in ("accounts", "relative_volume"):
        if is_stream:
            contributions = [
                replace(
                    each,
                    snapshot=2,
                    snapshot_id="2",
                    release=RELEASE,
                    scores={
                        key: value for key, value in each.scores.items() if key != omitted_name
                    },
                )
                for each in consortium.list_contributions()
            ]
        assert consortium.run_round(contributions)[4].trust == (1 if is_stream else 0.01)


@pytest.mark.parametrize("was_accepted", [False, True])
@pytest.mark.parametrize(
    ("statistic", "correction"),
    [("missing_daily_rows", {"late_rows": 0.3}), ("extra_daily_rows", {"lost_rows": 0.3})],
)
def test_export_that_corrects_a_fault_of_the_counts_closes_its_incident(
    statistic, correction, was_accepted
):
    consortium, comparisons = Consortium(), {"lost_rows": 0, "late_rows": 0}

    def export_window(deviation, changes=None):
        consortium.ingest_snapshot({4: changes or {}}, comparisons)
        contributions, snapshot = consortium.list_contributions(), consortium.snapshot
        interval = Interval(
            token=str(snapshot), snapshot=snapshot, scores={statistic: Score(deviation)}
        )
        evidence = {DAILY_SOURCE: Evidence(intervals=(interval,))}
        contributions[4] = replace(contributions[4], evidence=evidence)
        return [list_flagged(consortium.run_round(contributions)) for _ in range(2)]

    consortium.run_snapshots(3, common=comparisons)
    if was_accepted:
        assert export_window(6) == [[4]] * 2
        assert list_flagged(consortium.run_round(accepted_baselines=["bank-04"])) == []
        assert export_window(0) == [[]] * 2
    assert export_window(6) == [[4]] * 2
    assert export_window(0, correction) == export_window(0) == [[]] * 2
    assert export_window(0, correction) == [[4]] * 2


def test_truncated_export_is_a_drop_although_its_shared_rows_are_intact():
    consortium, common = Consortium(), {"lost_rows": 0, "late_rows": 0}
    consortium.run_snapshots(3, common=common)
    consortium.run_snapshots(1, {4: {"relative_volume": -0.18}}, common)
    assert list_flagged(contributors := consortium.run_round()) == [4]
    assert contributors[4].diagnosis.kind == "drop"


@pytest.mark.xfail(reason="a local holiday has the signature of a random drop", strict=True)
def test_holiday_at_a_few_banks_is_not_flagged(consortium):
    holiday = {index: {"relative_volume": -0.15} for index in range(4)}
    assert consortium.run_snapshots(4, holiday) + consortium.run_snapshots(1) == [[]] * 5


@pytest.mark.xfail(reason="an acquirer's equal payments have the signature of copies", strict=True)
def test_bank_with_many_equal_payments_from_its_first_export_is_not_flagged():
    common = {"near_copies": 0.002, "far_copies": 0.005, "equal_amounts": 0.01, "double_pairs": 0.0}
    acquirer = {
        "near_copies": 0.06,
        "far_copies": 0.08,
        "equal_amounts": 0.12,
        "double_pairs": 0.06,
    }
    assert Consortium().run_snapshots(4, {4: acquirer}, common) == [[]] * 4
