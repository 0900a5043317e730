import time

import numpy as np
import polars as pl
import pytest
from sklearn.metrics import average_precision_score

from fedspectra.graph.build import build_graph
from fedspectra.learning import create_initial_parameters, predict_scores, train_update
from fedspectra.learning.examples import Examples, advance_examples, eviction
from fedspectra.learning.examples.eviction import find_touched_examples
from fedspectra.learning.label_log import find_account_rows, has_transfers
from fedspectra.protocol.model import TrainingSpec
from fedspectra.tables.keys import compute_node_keys
from tests.support.learning.examples.streams import (
    MODEL,
    TIMELINE,
    draw_training_keys,
    get_time,
    list_examples,
    replay_weeks,
)


@pytest.mark.parametrize("is_dated", [True, False])
def test_model_finds_fraud_before_its_label_and_spares_dormant_accounts(is_dated):
    graph, examples = replay_weeks(84, is_dated)
    parameters = create_initial_parameters(MODEL, 0)
    for seed in range(6):
        delta = train_update(graph, parameters, MODEL, TrainingSpec(), seed, examples).delta
        parameters = {name: parameters[name] + delta[name] for name in delta}
    scores = predict_scores(graph, parameters, MODEL, examples=examples)[:, 1]
    outcomes = TIMELINE.get_outcomes(84)
    assert average_precision_score(outcomes[outcomes >= 0], scores[outcomes >= 0]) > 0.4
    is_dormant = ~has_transfers(graph, np.arange(graph.account_count)) & (outcomes == 0)
    assert scores[is_dormant].mean() < scores[outcomes == 1].mean() / 4


def test_fraud_is_trained_on_after_its_transfers_have_left_the_window():
    graph, examples = replay_weeks(84)
    keys = np.array([*draw_training_keys(graph, examples, label=1)], np.uint64)
    assert np.count_nonzero(~has_transfers(graph, find_account_rows(graph, keys))) > 10


def test_labels_of_a_downtime_get_examples_of_the_day_before_them():
    previous, examples = replay_weeks(42)
    graph = TIMELINE.build_snapshot(52)
    examples = advance_examples(examples, graph, previous, MODEL)
    table, entries = list_examples(examples), examples.log.entries
    entries = entries[entries["time"] > get_time(43)]
    entries = entries[has_transfers(graph, find_account_rows(graph, entries["key"]))]
    lead_times = examples.log.find_entries(table["key"])["time"] - table["cutoff"]
    assert len(entries) > 5
    assert np.isin(entries["key"], table["key"][(lead_times > 0) & (lead_times <= 86_400)]).all()


def test_undated_labels_of_a_downtime_get_examples_with_its_transfers():
    previous, examples = replay_weeks(42, is_dated=False)
    graph = TIMELINE.build_snapshot(52, is_dated=False)
    examples = advance_examples(examples, graph, previous, MODEL)
    labelled = TIMELINE.accounts.filter(
        pl.col("labelled_at").is_between(get_time(43), get_time(52))
    )
    keys = compute_node_keys(labelled["account_id"])
    keys = keys[has_transfers(graph, find_account_rows(graph, keys))]
    table = list_examples(examples)
    lead_times = examples.log.find_entries(table["key"])["time"] - table["cutoff"]
    if len(keys) <= 5 or not np.isin(keys, table["key"][lead_times > 0]).all():
        pytest.fail("the scenario needs more than 5 new labels, each with an example before it")
    assert np.isin(keys, table["key"][(lead_times > 0) & (table["cutoff"] > get_time(42))]).all()
    shown = table[np.isin(table["key"], keys) & (lead_times > 0)]
    label_times = dict(
        zip(compute_node_keys(labelled["account_id"]), labelled["labelled_at"], strict=True)
    )
    assert all(each["cutoff"] <= label_times[each["key"]] + 86_400 for each in shown)


def test_undated_label_keeps_its_arrival_time_through_a_rebuild():
    _, examples = replay_weeks(56, is_dated=False)
    rebuilt = advance_examples(examples, TIMELINE.build_snapshot(56, is_dated=False), None, MODEL)
    assert [each.name for each in rebuilt.segments] == [each.name for each in examples.segments]
    labelled = TIMELINE.accounts.filter(
        pl.col("labelled_at").is_between(get_time(42), get_time(49))
    )
    times = rebuilt.log.find_entries(compute_node_keys(labelled["account_id"]))["time"]
    assert len(times) > 0
    np.testing.assert_allclose(times, get_time(49), atol=3600, rtol=0)


def test_corrected_label_withdraws_its_examples_and_those_that_show_it():
    graph, examples = replay_weeks(56)
    cases = draw_training_keys(graph, examples, label=1)
    accounts, transfers = TIMELINE.export_tables(56)
    is_kept = compute_node_keys(accounts["account_id"]) % 2 == 0
    corrected = build_graph(accounts.with_columns(pl.col("label") * is_kept), transfers)
    updated = advance_examples(examples, corrected, graph, MODEL)
    remaining = draw_training_keys(corrected, updated, label=1)
    assert remaining
    assert remaining < {key for key in cases if key % 2 == 0}

    restored = advance_examples(updated, graph, corrected, MODEL)
    assert draw_training_keys(graph, restored, label=1) == cases


def test_examples_outlive_their_account_until_the_retention_ends(monkeypatch):
    graph, examples = replay_weeks(56)
    accounts, transfers = TIMELINE.export_tables(56)
    pruned = build_graph(accounts.filter(pl.col("label").is_null()), transfers)
    updated = advance_examples(examples, pruned, graph, MODEL)
    assert draw_training_keys(pruned, updated, 1) == draw_training_keys(graph, examples, 1)

    next_year = time.time() + 366 * 86_400
    monkeypatch.setattr(time, "time", lambda: next_year)
    expired = advance_examples(updated, pruned, None, MODEL)
    assert (expired.count_examples(), len(expired.log.entries)) == (0, 0)


def test_incident_that_is_found_late_evicts_only_the_examples_that_it_touches():
    graph, examples = replay_weeks(56)
    incident = (get_time(37), get_time(38))
    before, after = map(
        list_examples, (examples, advance_examples(examples, graph, None, MODEL, [incident]))
    )
    faulty = TIMELINE.transfers.filter(pl.col("timestamp").is_between(*incident))
    degrees = TIMELINE.transfers["src"].value_counts().filter(pl.col("count") <= 32)
    payers = compute_node_keys(faulty.join(degrees, "src")["src"])
    assert np.isin(before["key"][before["cutoff"] > incident[0]], payers).any()
    later = after[after["cutoff"] > incident[0]]
    assert len(later) > 0
    assert not np.isin(later["key"], payers).any()
    assert len(after) - len(later) == np.count_nonzero(before["cutoff"] <= incident[0])


def test_open_incident_touches_every_later_example():
    _, examples = replay_weeks(56)
    for segment in examples.segments:
        is_touched = find_touched_examples(segment, [(get_time(41), np.inf)])
        np.testing.assert_array_equal(is_touched, segment.examples["cutoff"] > get_time(41))


def test_byte_bound_keeps_old_examples_and_prefers_fraud(monkeypatch):
    graph, examples = replay_weeks(84)
    monkeypatch.setattr(eviction, "MAX_BYTE_COUNT", 300_000)
    bounded = advance_examples(examples, graph, None, MODEL)
    assert sum(segment.byte_count for segment in bounded.segments) <= 600_000
    table = list_examples(bounded)
    assert table["cutoff"].min() < get_time(28)
    assert np.mean(bounded.log.find_entries(table["key"])["label"]) > 0.3


def test_labels_dated_after_the_last_transfer_are_trained_on():
    accounts, transfers = TIMELINE.export_tables(56)
    graph = build_graph(accounts.with_columns(labelled_at=get_time(1000)), transfers)
    rows = np.flatnonzero(graph.labels == 1)
    keys = graph.node_keys[graph.account_nodes[rows[has_transfers(graph, rows)]]]
    assert draw_training_keys(graph, None, label=1) == set(keys[keys % 100 >= 10].tolist()) != set()


def test_first_undated_labels_are_dated_by_the_closure_of_their_accounts():
    graph = TIMELINE.build_snapshot(84, is_dated=False)
    entries = advance_examples(Examples(), graph, None, MODEL).log.entries
    late = entries[entries["is_late"]]
    expected = TIMELINE.accounts["labelled_at"].to_numpy()[find_account_rows(graph, late["key"])]
    assert len(late) > 10
    assert 0 < np.median(expected - late["time"]) < 4 * 86_400
