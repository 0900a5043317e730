import numpy as np
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.protocol.evidence import FeedStatus
from fedspectra.reconciliation.counting import RowCounter
from fedspectra.reconciliation.series import CREDIT, DEBIT
from fedspectra.reconciliation.timeline import build_timeline
from tests.support.counted_rows import (
    ACCOUNTS,
    create_rows,
)

NAMES = {"B": "b", "BBBBDEFF": "b", "C": "c"}
END = 20_000 * 86_400 + 7_200 + 100


def count_all(graph, counter=None):
    names = [NAMES.get(code) for code in graph.bank_codes]
    return (counter or RowCounter()).count_rows(graph, build_timeline(graph), names)


def assert_equal_counts(counts, expected):
    for first, second in ((counts.slots, expected.slots), (counts.days, expected.days)):
        order = [counts.names.index(name) for name in expected.names]
        assert first.end == second.end
        np.testing.assert_array_equal(first.is_known, second.is_known)
        np.testing.assert_array_equal(first.values[order], second.values)


@pytest.mark.parametrize("block_row_count", [1 << 20, 1000])
def test_counts_equal_those_of_the_rows_that_name_one_other_member(monkeypatch, block_row_count):
    for module in ("counting", "timeline"):
        monkeypatch.setattr(f"fedspectra.reconciliation.{module}.BLOCK_ROW_COUNT", block_row_count)
    rows = create_rows(np.random.default_rng(1).permutation(np.arange(END, END - 250_000, -7)))
    counts = count_all(build_graph(ACCOUNTS, rows))
    indices = {"b": counts.names.index("b"), "c": counts.names.index("c")}
    indices["bbbbdeffxxx"] = indices["b"]
    for periods, seconds in ((counts.slots, 300), (counts.days, 86_400)):
        assert periods.end == END // seconds or block_row_count == 1000  # It samples the times.
        expected = np.zeros_like(periods.values)
        for *_, payer, payee, time, channel in rows.iter_rows():
            period = time // seconds - periods.end
            if -expected.shape[2] <= period < 0 and (payer in indices) != (payee in indices):
                direction, code = (CREDIT, payer) if payer in indices else (DEBIT, payee)
                stop = 4 if channel == "instant" else 2
                is_counted = time % 86_400 > 0 or periods is counts.days
                expected[indices[code], direction:stop:2, period] += is_counted
        np.testing.assert_array_equal(periods.values, expected)
    assert counts.slots.values.shape[1] == 4 and counts.days.values.shape[1] == 2
    assert counts.days.is_known.tolist() == [False] * 12 + [True] * 2


def test_counts_do_not_depend_on_accounts_or_amounts():
    rows = create_rows(np.arange(END - 100_000, END, 7))
    changed = count_all(build_graph(ACCOUNTS, rows.with_columns(src=1, dst=2, amount=3)))
    assert_equal_counts(changed, count_all(build_graph(ACCOUNTS, rows)))


def test_appended_late_and_early_rows_give_the_counts_of_a_new_counter():
    rng, counter, start = np.random.default_rng(0), RowCounter(), END - 9000
    graph = build_graph(ACCOUNTS, create_rows(np.arange(END - 250_000, start, 7)))
    serial = count_all(graph, counter).recount_serial
    for step in range(12):
        times = start + 300 * step + rng.integers(300, size=300)
        times[: (3, 120)[step == 6]] -= rng.integers(-2000, 90_000 if step != 6 else 3000)
        graph = build_graph(ACCOUNTS, create_rows(times, step), graph, append=True)
        assert_equal_counts(counts := count_all(graph, counter), count_all(graph))
    assert counts.recount_serial == serial


def test_lost_first_shard_is_counted_again():
    times, counter = np.arange(END - 250_000, END, 7), RowCounter()
    shards = [create_rows(times[index::3], index) for index in range(3)]
    for kept in (shards, shards[1:]):
        graph = build_graph(ACCOUNTS, kept[0])
        for shard in kept[1:]:
            graph = build_graph(ACCOUNTS, shard, graph, append=True)
        np.testing.assert_array_equal(
            count_all(graph, counter).days.values.sum(axis=0),
            count_all(graph).days.values.sum(axis=0),
        )


def test_bank_without_bank_columns_or_timestamps_has_no_timeline():
    rows = create_rows(np.arange(END - 1000, END))
    assert build_timeline(build_graph(ACCOUNTS, rows.drop("src_bank", "dst_bank"))) is None
    assert build_timeline(build_graph(ACCOUNTS, rows.drop("timestamp"))) is None


def test_rows_dated_in_the_future_complete_no_slot():
    times = np.append(np.arange(END - 50_000, END, 5), [END + 40_000, 20_003 * 86_400])
    assert build_timeline(build_graph(ACCOUNTS, create_rows(times))).end_slot == END // 300


@pytest.mark.parametrize(("late_share", "waited_slot_count"), [(0.02, 0), (0.3, 3)])
def test_slot_is_reported_once_few_of_its_rows_are_still_to_come(late_share, waited_slot_count):
    times = np.arange(END - 30_000, END)
    steps = (times - END) // 300 + 3 * (np.random.default_rng(0).random(len(times)) < late_share)
    graph = build_graph(ACCOUNTS, create_rows(times[steps < -8]))
    timeline = build_timeline(graph)
    assert timeline.late_share is None
    for step in range(-8, 0):
        graph = build_graph(ACCOUNTS, create_rows(times[steps == step]), graph, append=True)
        timeline = build_timeline(graph, timeline)
    assert timeline.end_slot == END // 300 - waited_slot_count
    is_pending = steps[times // 300 == timeline.end_slot - 1] >= 0
    assert timeline.late_share == pytest.approx(is_pending.mean(), abs=0.025)


@pytest.mark.parametrize(("allowed_lateness", "open_slot_count"), [(900, 3), (86_400, 48)])
def test_slots_are_open_for_the_declared_lateness_up_to_4_hours(allowed_lateness, open_slot_count):
    graph = build_graph(ACCOUNTS, create_rows(np.arange(END - 30_000, END - 100)))
    assert count_all(graph).open_slot is None
    timeline = build_timeline(graph, allowed_lateness=allowed_lateness)
    counts = RowCounter().count_rows(graph, timeline, [NAMES.get(i) for i in graph.bank_codes])
    assert counts.open_slot == END // 300 - open_slot_count


def test_mostly_elapsed_slot_is_reported_but_completes_no_day():
    midnight = 20_000 * 86_400
    graph = build_graph(ACCOUNTS, create_rows(np.arange(midnight - 30_000, midnight - 360)))
    part = create_rows(np.arange(midnight - 360, midnight - 59))
    counts = count_all(build_graph(ACCOUNTS, part, graph, append=True))
    assert (counts.slots.end, counts.elapsed_share) == (midnight // 300, 0.8)
    assert counts.days.end == 19_999


def test_timestamps_that_are_rounded_to_hours_give_days_but_no_slots():
    rows = create_rows(np.arange(END - 250_000, END, 50) // 3600 * 3600)
    counts = count_all(build_graph(ACCOUNTS, rows))
    assert counts.days and not counts.slots


def test_slots_and_day_of_an_absent_part_are_unknown_until_it_arrives():
    midnight = 20_000 * 86_400
    graph = build_graph(ACCOUNTS, create_rows(np.arange(midnight - 30_000, midnight - 600)))
    for slot, unknown_slots, day_end in [
        (-2, [], 19_999),
        (1, [-1, 0], 19_999),
        (0, [-1], 19_999),
        (-1, [], 19_999),
        (2, [], 20_000),
    ]:
        times = midnight + 300 * slot + np.arange(0.5, 300)
        graph = build_graph(ACCOUNTS, create_rows(times.astype(int)), graph, append=True)
        counts = count_all(graph)
        slots = np.arange(counts.slots.end - 7, counts.slots.end) - midnight // 300
        assert (slots[~counts.slots.is_known[-7:]].tolist(), counts.days.end) == (
            unknown_slots,
            day_end,
        )


def test_rows_far_ahead_of_the_feed_complete_no_slot():
    graph = build_graph(ACCOUNTS, create_rows(np.arange(END - 30_000, END)))
    graph = build_graph(ACCOUNTS, create_rows(END + 70_000 + np.arange(3)), graph, append=True)
    feed = FeedStatus(window_start=0, latest_time=END)
    assert build_timeline(graph, None, feed).end_slot == END // 300
