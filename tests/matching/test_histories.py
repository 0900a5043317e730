"""What a start costs: the size of a history, and how often it is sent."""

import zlib
from collections import Counter, defaultdict
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from benchmarks.matching.network import START_TIME
from fedspectra.coordinator.mailbox import Mailbox
from fedspectra.matching.history_rows import (
    HISTORY_SLOTS,
    HistoryRows,
    decode_history,
    encode_history,
)
from fedspectra.matching.keys import PairKey
from fedspectra.matching.ledger import PEER
from fedspectra.matching.sampling import RowSampler
from fedspectra.protocol.evidence import DAY_SECONDS, SLOT_SECONDS
from fedspectra.reconciliation.session import Bundle
from fedspectra.reconciliation.timeline import build_timeline
from tests.support.matching import Consortium, create_payments

BANK_COUNT = 4
LINK_COUNT = BANK_COUNT * (BANK_COUNT - 1)


def create_history(row_count, flag_mask):
    random = np.random.default_rng(row_count)
    ages, flags = (
        random.integers(HISTORY_SLOTS, size=row_count),
        random.integers(16, size=row_count),
    )
    cells = np.sort(ages << 4 | flags & flag_mask).astype(np.uint16)
    return HistoryRows(cells, random.integers(1 << 16, size=row_count, dtype=np.uint16))


@pytest.mark.parametrize("row_count", [0, 1, 20, 2600, 130_000])
@pytest.mark.parametrize("key_kinds", [(), (1,), (0, 1)])
def test_decoding_returns_the_rows_of_the_requested_kinds(row_count, key_kinds):
    history = create_history(row_count, 15)
    is_requested = np.isin(history.cells >> 3 & 1, key_kinds)
    decoded = decode_history(encode_history(history, key_kinds))
    assert np.array_equal(decoded, np.array(history)[:, is_requested])


def test_row_of_a_typical_pair_takes_under_20_bits():
    assert 8 * len(encode_history(create_history(2600, 4), (0,))) < 20 * 2600


@pytest.mark.parametrize("columns", [{"amount"}, {"amount", "end_to_end_key"}])
@pytest.mark.parametrize("rows_per_slot", [440, 890, 990, 1790])
def test_histories_of_a_start_among_400_banks_leave_2_of_8_megabytes(rows_per_slot, columns):
    """Keys, counts and the first rounds take those. One day of rows stands for seven."""
    random, row_count = np.random.default_rng(0), 288 * rows_per_slot
    values = {
        "timestamp": np.linspace(0, DAY_SECONDS, row_count),
        "src_bank": np.zeros(row_count, np.uint16),
        "dst_bank": random.integers(1, 400, row_count),
    }
    graph = SimpleNamespace(
        snapshot_row_count=row_count,
        transfer_parts=(),
        time_kind="instant",
        get_column=values.get,
        has_column={*values, *columns}.__contains__,
    )
    levels = RowSampler(2, None).select_levels(graph, np.arange(-1, 399))
    key, counts = PairKey(bytes(32), "banka", "bankb"), np.bincount(values["dst_bank"] - 1)
    histories = (
        create_history(7 * len(columns) * counts[peer] >> level, 4 | 8 * (len(columns) - 1))
        for peer, level in levels.items()
    )
    size = sum(len(key.encrypt_envelope(encode_history(each, (0, 1)))) for each in histories)
    assert 2e6 < size < 6e6


@pytest.mark.parametrize(
    "content",
    [
        b"",
        b"\xff" * 8,
        zlib.compress(b"\0\0", wbits=-15),
        zlib.compress(b"\0", wbits=-15) + b"x",
        zlib.compress(b"\0\xff", wbits=-15) + b"xx",
        zlib.compress(bytes(1 << 20), wbits=-15) + b"xx",
    ],
    ids=["empty", "no_deflate", "no_hashes", "odd_length", "too_old", "too_many_cells"],
)
def test_malformed_history_is_refused(content):
    with pytest.raises(ValueError, match="history"):
        decode_history(content)


class Start:
    """Counts what the banks send. `get_delay` returns the rounds that an item takes, or None."""

    def __init__(self, get_delay=lambda step, kinds: 0):
        consortium = Consortium(payments=create_payments(BANK_COUNT, 40, 20))
        self.network, self.series, self.get_delay = consortium.network, consortium.series, get_delay
        self.counts, self.queues, self.scored_steps = (
            Counter(),
            defaultdict(list),
            defaultdict(list),
        )

    def run_steps(self, steps):
        for self.step in steps:
            graphs = {name: each.get_snapshot(self.step) for name, each in self.series.items()}
            timelines = {name: build_timeline(each) for name, each in graphs.items()}
            results = self.network.run_round(self.step, graphs, {}, self.delay_items, timelines)
            for name in (name for name, each in results.items() if "matching" in each):
                self.scored_steps[name].append(self.step)
        return self

    def delay_items(self, sender, items):
        for item in items:
            self.counts.update(kinds := self.list_kinds(sender, item))
            if (delay := self.get_delay(self.step, kinds)) is not None:
                self.queues[sender].append((self.step + delay, item))
        posted, queue, self.queues[sender] = [], self.queues[sender], []
        for step, item in queue:
            if step > self.step or any(each.bank == item.bank for _, each in self.queues[sender]):
                self.queues[sender].append((step, item))
            else:
                posted.append(item)
        return posted

    def list_kinds(self, sender, item):
        if item.content[:1] != b"\x03":
            return ["key"]
        key = self.network.keys[item.bank].derive_pair_key(sender, self.network.keys[sender].offer)
        bundle = msgspec.msgpack.decode(key.decrypt_envelope(item.content[1:]), type=Bundle)
        update = bundle.counts and bundle.counts.update
        kinds = ["hashes" for each in bundle.hashes if isinstance(each.rows, bytes)]
        return kinds + ["counts"] * bool(update and update.is_history)


def test_start_sends_everything_once_and_has_evidence_a_round_after_the_first_append(monkeypatch):
    calls, sample_history = [], RowSampler.sample_history
    monkeypatch.setattr(
        RowSampler, "sample_history", lambda *args: calls.append(1) or sample_history(*args)
    )
    start = Start().run_steps(range(5))
    assert start.counts == dict.fromkeys(("key", "counts", "hashes"), LINK_COUNT)
    assert start.scored_steps == {name: [2, 3, 4] for name in start.series}
    assert len(calls) == BANK_COUNT


@pytest.mark.parametrize(("kind", "delay"), [("hashes", 1), ("hashes", 12), ("counts", 1)])
def test_delayed_history_is_sent_once(kind, delay):
    start = Start(lambda step, kinds: delay * (kind in kinds)).run_steps(range(delay + 7))
    assert start.counts[kind] == LINK_COUNT
    assert all(delay + 6 in start.scored_steps[name] for name in start.series)


def test_lost_history_is_sent_once_more_however_late_that_copy_is():
    start = Start(lambda step, kinds: (None if step < 2 else 6) if "hashes" in kinds else 0)
    start.run_steps(range(16))
    assert start.counts["hashes"] == 2 * LINK_COUNT
    assert all(15 in start.scored_steps[name] for name in start.series)


def test_new_mailbox_ends_the_backoff_of_a_start():
    start = Start(lambda step, kinds: None if step < 16 else 0).run_steps(range(16))
    start.network.mailbox = Mailbox()
    start.run_steps(range(16, 21))
    assert all(20 in start.scored_steps[name] for name in start.series)


def assert_all_rows_have_matched(start):
    for session in start.network.sessions.values():
        ledger = session.matching._exchange.matcher._ledger
        assert len(set(ledger.rows["peer"][-30:])) == BANK_COUNT - 1
        assert not len(ledger._pending.unmatched)


@pytest.mark.parametrize(
    ("event", "history_count"),
    [("restart", 6), ("downtime", 6), ("correction", 6), ("two_restarts", 10)],
)
def test_pairs_of_a_restarted_bank_exchange_their_histories_once(event, history_count):
    start = Start().run_steps(range(6))
    series, first_step = start.series["banka"], 6
    if event == "downtime":
        del start.series["banka"]
        start.run_steps(range(6, first_step := 11)).series["banka"] = series
    start.network.restart_bank("banka")
    if event == "correction":
        series.parts = (series.parts[0]._replace(digest="new"), *series.parts[1:])
    if event == "two_restarts":
        start.network.restart_bank("bankb")
    start.counts.clear()
    start.run_steps(range(first_step, 18))

    assert start.counts["hashes"] == history_count
    assert_all_rows_have_matched(start)
    assert all(first_step + 3 in start.scored_steps[name] for name in start.series)


def test_rows_that_arrive_with_the_next_sessions_first_envelope_are_matched():
    start = Start().run_steps(range(6))
    start.get_delay = lambda step, kinds: max(8 - step, 0)
    # The peers get the rows of step 6 together with the first envelope of the new session.
    start.run_steps([6]).network.sessions["banka"].matching._exchange = None
    start.counts.clear()
    start.run_steps(range(7, 14))
    assert start.counts["hashes"] == 2 * (BANK_COUNT - 1)
    assert_all_rows_have_matched(start)


@pytest.mark.parametrize(("delayed_step", "history_count"), [(1, 9), (5, 0)])
def test_delayed_envelopes_of_ended_sessions_do_not_stop_matching(delayed_step, history_count):
    """Step 1 has the first envelopes of the sessions, which name no session of the recipient."""
    start, delayed = Start(), {}
    delay_items = start.delay_items

    def record_items(sender, items):
        if start.step == delayed_step:
            delayed.setdefault(sender, [each for each in items if each.bank == "banka"])
        return delay_items(sender, items)

    start.delay_items = record_items
    start.run_steps(range(6))
    for name in start.series:
        start.network.restart_bank(name)
    start.run_steps(range(6, 11)).counts.clear()
    assert sum(map(len, delayed.values())) == BANK_COUNT - 1
    start.network.sent_items = delayed
    start.network.deliver_items(10)
    start.run_steps(range(11, 18))

    assert start.counts["hashes"] == history_count
    ledger = start.network.sessions["banka"].matching._exchange.matcher._ledger
    latest_rows = ledger.rows[ledger.rows["slot"] == START_TIME // SLOT_SECONDS + 17]
    assert len(set(latest_rows["peer"][latest_rows["holder"] == PEER])) == BANK_COUNT - 1
    assert_all_rows_have_matched(start)
