import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.signature.stream.monitor import StreamMonitor
from tests.support.detection.streams import STEP, replay_rows
from tests.support.signature.stream.feeds import ACCOUNT_COUNT, HISTORY_END, create_feed


def measure_silence(seed, is_kept):
    """Return the `silent_accounts` deviations of a day at a bank whose accounts are all alike."""
    rng, count = np.random.default_rng(seed), 150 * 4 * 288
    senders = rng.integers(3000, size=count)
    times = np.sort(rng.integers(-3 * 86_400, 86_400, count))
    columns = {"src": senders, "dst": (7 * senders + rng.integers(1, 6, count)) % 3000}
    rows = pl.DataFrame(columns | {"amount": rng.random(count), "timestamp": HISTORY_END + times})
    rows = rows.filter((pl.col("timestamp") < HISTORY_END) | is_kept)
    graph = build_graph(pl.DataFrame({"account_id": range(3000)}), rows)
    stop = int(times.searchsorted(0))
    intervals = StreamMonitor.fit(graph, stop, ())[0].add_rows(graph, stop, len(rows), ())
    return [each.scores["silent_accounts"].deviation for each in intervals if each.scores]


@pytest.mark.parametrize("seed", range(4))
def test_accounts_that_were_busiest_by_chance_do_not_seem_to_fall_silent(seed):
    assert max(measure_silence(seed, pl.lit(True))) <= 3.5


def test_lost_accounts_still_fall_silent_where_all_are_alike():
    assert max(measure_silence(0, pl.col("src").hash() % 4 > 0)) >= 5


def list_evidence_with_one_off_payees(change_rows):
    """Return the alarms after `change_rows` at a bank whose 40 counterparties do not reconcile."""
    rows, row_number = create_feed().transfers, pl.int_range(pl.len())
    code = (row_number.hash(1) % 40).cast(pl.String)
    for column in ("src", "dst"):
        is_own = pl.col(column) < ACCOUNT_COUNT
        rows = rows.with_columns(
            pl.when(is_own).then(column).otherwise(10_000 + row_number).alias(column),
            pl.when(is_own).then(pl.lit("own")).otherwise(code).alias(f"{column}_bank"),
        )
    rows = pl.concat([rows.filter(STEP < 10), change_rows(rows.filter(STEP >= 10))])
    return [name for each in replay_rows(rows).incidents.values() for name in each.evidence]


def test_lost_counterparty_banks_are_flagged_where_no_external_account_recurs():
    is_lost = pl.any_horizontal(pl.col("src_bank", "dst_bank").is_in([*map(str, range(10))]))
    assert list_evidence_with_one_off_payees(lambda rows: rows) == []
    assert "silent_banks" in list_evidence_with_one_off_payees(lambda rows: rows.filter(~is_lost))
