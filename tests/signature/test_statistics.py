import math

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import Overlay
from fedspectra.protocol.errors import InputError, ProtocolError
from fedspectra.protocol.signature import check_reportable, validate_signature
from fedspectra.signature import compute_signature, find_suspect_rows, sampling
from fedspectra.signature.appended import measure_appended
from fedspectra.signature.grouping import find_members, group_rows

ACCOUNT_COUNT, ROW_COUNT = 2000, 30_000
SIZE = math.log(1.2)


@pytest.fixture(scope="module")
def accounts():
    rng = np.random.default_rng(0)
    features = rng.normal(size=(10, 4))[np.arange(ACCOUNT_COUNT) % 10]
    features += rng.normal(size=features.shape)
    return pl.DataFrame(features.astype(np.float32)).with_row_index("account_id")


@pytest.fixture(scope="module")
def transfers():
    """Repeated pairs within ten communities, in time order."""
    rng = np.random.default_rng(1)
    src = rng.integers(ACCOUNT_COUNT, size=ROW_COUNT // 3)
    dst = (src + 10 * rng.integers(1, ACCOUNT_COUNT // 10, len(src))) % ACCOUNT_COUNT
    pairs = rng.integers(len(src), size=ROW_COUNT)
    return pl.DataFrame(
        {
            "src": src[pairs],
            "dst": dst[pairs],
            "amount": rng.lognormal(4, 1, ROW_COUNT).astype(np.float32),
            "timestamp": np.sort(rng.integers(30 * 86_400, size=ROW_COUNT)).astype(np.float64),
            "transfer_id": np.arange(ROW_COUNT) + 1,
        }
    )


def measure_change(accounts, before, after):
    first, second = (compute_signature(build_graph(accounts, rows)) for rows in (before, after))
    return {name: second[name] - first[name] for name in first.keys() & second.keys()}


def test_copies_raise_each_redundancy_by_the_size_of_the_fault(accounts, transfers):
    change = measure_change(accounts, transfers, pl.concat([transfers, transfers[::5]]))
    for name in ("repeated_ids", "identical_rows", "near_copies", "far_copies", "equal_amounts"):
        assert change[name] == pytest.approx(SIZE, abs=0.01)


def test_delayed_copies_are_seen_only_in_the_windows_that_cover_the_delay(accounts, transfers):
    copies = transfers[::5].with_columns(pl.col("timestamp") + 30_000)
    change = measure_change(accounts, transfers, pl.concat([transfers, copies]))
    assert (change["identical_rows"], change["near_copies"]) == (0, 0)
    assert change["far_copies"] == pytest.approx(SIZE, abs=0.01)


def test_chance_repeats_on_one_date_are_not_copies(accounts, transfers):
    dates = transfers.select("src", "dst", pl.col("timestamp") // 86_400)
    assert dates.is_duplicated().mean() > 0.05
    assert abs(compute_signature(build_graph(accounts, dates))["identical_rows"]) < 0.01


def test_standing_orders_that_reuse_their_id_are_not_repeated_ids(accounts, transfers):
    later = transfers[::5].with_columns(pl.col("timestamp") + 7 * 86_400)
    graph = build_graph(accounts, pl.concat([transfers, later]))
    assert compute_signature(graph)["repeated_ids"] == 0
    assert len(find_suspect_rows(graph)["repeated_ids"]) == 0


def test_empty_transfer_ids_are_not_repeated_ids(accounts, transfers):
    rows = transfers.with_columns(transfer_id=pl.when(pl.col("src") % 2 == 0).then("transfer_id"))
    assert compute_signature(build_graph(accounts, rows))["repeated_ids"] == 0


@pytest.mark.parametrize("placeholder", [0.0, 253_402_214_400.0, math.nan])
def test_placeholder_timestamps_are_no_gap_and_no_lost_rows(accounts, transfers, placeholder):
    is_placeholder = pl.col("transfer_id") % 50 == 0
    times = pl.when(is_placeholder).then(placeholder).otherwise(pl.col("timestamp") + 1.7e9)
    rows = transfers.with_columns(timestamp=times)
    scores = compute_signature(
        build_graph(accounts, rows[6000:]), build_graph(accounts, rows[:24_000])
    )
    assert (scores["time_gaps"], scores["lost_rows"], scores["far_copies"]) == (0, 0, 0)


@pytest.mark.parametrize("amount", [math.nan, 1.0])
def test_empty_or_constant_amounts_count_as_no_amounts(accounts, transfers, amount):
    constant = build_graph(accounts, transfers.with_columns(amount=pl.lit(amount, pl.Float32)))
    without = build_graph(accounts, transfers.drop("amount"))
    assert compute_signature(constant) == compute_signature(without)


def test_phantoms_lower_each_affinity_by_its_loading(accounts, transfers):
    phantoms = transfers[::5].with_columns(pl.col("dst").shuffle(0))
    change = measure_change(accounts, transfers, pl.concat([transfers, phantoms]))
    assert change["pair_recurrence"] == pytest.approx(-SIZE, abs=0.02)
    assert change["pair_collision"] == pytest.approx(-2 * SIZE, abs=0.06)
    assert change["feature_affinity"] == pytest.approx(-SIZE, abs=0.04)
    assert change["feature_affinity.contrast"] == pytest.approx(-SIZE, abs=0.04)
    assert change["partner_affinity"] == pytest.approx(-1.3 * SIZE, abs=0.06)


@pytest.fixture(scope="module")
def one_off_transfers():
    """Pairs that hardly repeat, from the first half of the accounts to the second half."""
    rng = np.random.default_rng(2)
    src, dst = rng.integers(ACCOUNT_COUNT // 2, size=(2, 10_000))
    return pl.DataFrame({"src": src, "dst": dst + ACCOUNT_COUNT // 2})


def test_uniform_phantoms_are_counted_without_history_or_repeats(accounts, one_off_transfers):
    src, dst = np.random.default_rng(3).integers(ACCOUNT_COUNT, size=(2, 2000))
    corrupted = pl.concat([one_off_transfers, pl.DataFrame({"src": src, "dst": dst})])
    healthy, faulty = (
        compute_signature(build_graph(accounts, rows))["account_affinity"]
        for rows in (one_off_transfers, corrupted)
    )
    assert healthy == pytest.approx(0, abs=0.01)
    assert faulty == pytest.approx(-SIZE, abs=0.03)


def test_unlikely_pairs_are_listed_only_if_there_are_many(accounts, one_off_transfers):
    assert "unlikely_pairs" not in find_suspect_rows(build_graph(accounts, one_off_transfers))
    src, dst = np.random.default_rng(3).integers(ACCOUNT_COUNT, size=(2, 3000))
    rows = pl.concat([one_off_transfers, pl.DataFrame({"src": src, "dst": dst})])
    suspects = find_suspect_rows(build_graph(accounts, rows))["unlikely_pairs"]
    assert len(suspects) > 100
    assert (suspects >= one_off_transfers.height).mean() > 0.95


def test_graph_without_structure_has_no_partner_affinity(accounts, one_off_transfers):
    scores = compute_signature(build_graph(accounts, one_off_transfers))
    assert scores["partner_affinity"] < math.log(0.1)


@pytest.mark.parametrize(
    ("name", "is_kept"),
    [
        ("silent_sender_excess", pl.col("src") // 10 % 6 != 0),
        ("silent_ids", pl.col("dst") % 12 > 1),
        ("silent_ids", pl.col("src") >= ACCOUNT_COUNT / 6),
        ("time_gaps", ~pl.col("timestamp").is_between(10 * 86_400, 15 * 86_400)),
        ("id_gaps", pl.col("transfer_id") % 6 != 0),
    ],
)
def test_drop_leaves_a_trace_of_its_size(accounts, transfers, name, is_kept):
    change = measure_change(accounts, transfers, transfers.filter(is_kept))
    assert change[name] == pytest.approx(SIZE, abs=0.03)


def test_truncated_hubs_tie_at_the_limit(accounts, transfers):
    truncated = transfers.filter(pl.int_range(pl.len()).over("src") < 25)
    assert measure_change(accounts, transfers, truncated)["flat_hubs"] > 0.8


def test_hubs_that_lose_rows_after_their_truncation_are_still_flat(accounts, transfers):
    truncated = transfers.filter(pl.int_range(pl.len()).over("src") < 30)
    thinned = truncated.sample(fraction=0.95, seed=0)
    scores = compute_signature(build_graph(accounts, thinned))
    assert scores["flat_hubs"] > 0.8
    assert compute_signature(build_graph(accounts, transfers))["flat_hubs"] == 0


@pytest.mark.parametrize("unit", [1, 1000], ids=["seconds", "milliseconds"])
def test_several_gaps_add_up(accounts, transfers, unit):
    is_lost = (pl.col("timestamp") // 86_400).is_in([3.0, 8.0, 13.0, 19.0, 25.0])
    times = (pl.col("timestamp") + 1.7e9) * unit
    before, after = (rows.with_columns(times) for rows in (transfers, transfers.filter(~is_lost)))
    change = measure_change(accounts, before, after)
    assert change["time_gaps"] == pytest.approx(SIZE, abs=0.02)


def test_closed_accounts_in_their_own_id_range_are_no_dropped_partition(accounts, transfers):
    rows = transfers.filter(pl.col("src") >= 400, pl.col("dst") >= 400)
    assert compute_signature(build_graph(accounts, rows))["silent_ids"] == 0


def test_append_of_few_senders_is_not_described(accounts, transfers):
    previous = build_graph(accounts, transfers)
    graph = build_graph(accounts, transfers.filter(pl.col("src") < 19), previous, append=True)
    assert measure_appended(graph) == {}


def test_nights_and_weekends_are_no_gap(accounts, transfers):
    hours = pl.col("timestamp") // 3600
    rows = transfers.filter(hours % 24 > 8, hours % 168 < 120)
    assert compute_signature(build_graph(accounts, rows))["time_gaps"] < 0.005


def test_sliding_window_reports_only_the_rows_lost_from_the_overlap(accounts, transfers):
    previous = build_graph(accounts, transfers[:24_000])
    healthy = compute_signature(build_graph(accounts, transfers[6000:]), previous)
    assert (healthy["lost_rows"], healthy["late_rows"]) == (0, 0)
    thinned = transfers[6000:].filter(pl.col("transfer_id") % 6 != 0)
    scores = compute_signature(build_graph(accounts, thinned), previous)
    assert (scores["lost_rows"], scores["late_rows"]) == (pytest.approx(SIZE, abs=0.005), 0)


def test_fault_in_a_small_append_is_not_diluted(accounts, transfers):
    previous = build_graph(accounts, transfers[:-300])
    appended = pl.concat([transfers[-300:], transfers[-60:]])
    graph = build_graph(accounts, appended, previous, append=True)
    assert compute_signature(graph)["repeated_ids"] < 0.005
    assert measure_appended(graph)["new.repeated_ids"] == pytest.approx(SIZE, abs=0.005)


@pytest.mark.parametrize("budget", [sampling.SAMPLE_ROW_COUNT, 4000], ids=["whole", "sampled"])
def test_append_gives_the_same_whole_graph_statistics_as_a_rebuild(
    accounts, transfers, budget, monkeypatch
):
    monkeypatch.setattr(sampling, "SAMPLE_ROW_COUNT", budget)
    transfers = transfers.with_columns(pl.col("dst") + pl.col("dst") % 3 * 10**6)
    previous = build_graph(accounts, transfers[:25_000])
    appended = compute_signature(build_graph(accounts, transfers[25_000:], previous, True))
    rebuilt = compute_signature(build_graph(accounts, transfers))
    assert appended == rebuilt


def test_sample_estimates_agree_with_the_whole_graph(accounts, transfers, monkeypatch):
    graph = build_graph(accounts, transfers)
    exact = compute_signature(graph)
    monkeypatch.setattr(sampling, "SAMPLE_ROW_COUNT", 6000)
    sampled = compute_signature(graph)
    assert sampled["sampled_rows"] == 4096
    for name in ("pair_recurrence", "pair_collision", "feature_affinity", "partner_affinity"):
        assert sampled[name] == pytest.approx(exact[name], abs=3 * sampled[name + ".error"])


@pytest.mark.parametrize("group_row_count", [1000, 1 << 18])
def test_removing_the_suspect_rows_removes_the_copies(
    accounts, transfers, monkeypatch, group_row_count
):
    monkeypatch.setattr("fedspectra.signature.suspects._GROUP_ROW_COUNT", group_row_count)
    graph = build_graph(accounts, pl.concat([transfers, transfers[:500]]))
    suspects = find_suspect_rows(graph)["repeated_ids"]
    assert suspects.tolist() == list(range(ROW_COUNT, ROW_COUNT + 500))
    repaired = compute_signature(graph.with_overlay(Overlay(suspects)))
    assert repaired == compute_signature(build_graph(accounts, transfers))


ODD_NUMBERS = st.sampled_from([math.nan, math.inf, 0.0, 1.0, -1.0, 3e38, 86_400.0, 1e-30])
ROWS = st.lists(
    st.tuples(*[st.integers(0, 9)] * 2, *[ODD_NUMBERS] * 2, st.integers(0, 50)), max_size=60
)
SCHEMA = {
    "src": pl.Int64,
    "dst": pl.Int64,
    "amount": pl.Float32,
    "timestamp": pl.Float64,
    "transfer_id": pl.Int64,
}


@settings(derandomize=True, deadline=None, max_examples=120)
@given(ROWS, ROWS, st.lists(ODD_NUMBERS, min_size=1, max_size=8), st.booleans(), st.integers(1, 4))
def test_any_graph_has_a_valid_signature(first_rows, second_rows, feature, append, repeat_count):
    accounts = pl.DataFrame({"x": pl.Series(feature, dtype=pl.Float32)}).with_row_index(
        "account_id"
    )
    first, second = (
        pl.DataFrame(rows * repeat_count, SCHEMA, orient="row")
        for rows in (first_rows, second_rows)
    )
    previous = build_graph(accounts, first)
    graph = build_graph(accounts, second, previous, append)
    validate_signature(compute_signature(graph, previous))
    find_suspect_rows(graph)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 5)), st.lists(st.integers(0, 9)))
def test_grouping_agrees_with_plain_python(keys, candidates):
    key_array = np.array(keys, np.uint64)
    groups = group_rows(key_array)
    assert groups.get_row_sizes().tolist() == [keys.count(key) for key in keys]
    members = find_members(key_array, np.array(sorted(candidates), np.uint64))
    assert members.tolist() == [key in candidates for key in keys]


@pytest.mark.parametrize(
    ("scores", "message"),
    [
        ({}, "degree_laplacian"),
        ({"degree_laplacian": 1.0, "account_17": 1.0}, "unknown statistic 'account_17'"),
        ({"degree_laplacian": math.nan}, "is nan"),
        ({"degree_laplacian": 1e300}, "is 1e\\+300"),
    ],
)
def test_invalid_signature_is_refused(scores, message):
    with pytest.raises(ProtocolError, match=message):
        validate_signature(scores)


def test_graph_of_few_accounts_is_not_reportable():
    check_reportable(20)
    with pytest.raises(InputError, match="19 accounts"):
        check_reportable(19)
