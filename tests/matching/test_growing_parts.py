"""A bank that replaces its latest part with each export is compared like one that appends."""

import numpy as np
import polars as pl
import pytest

from fedspectra.backtest.replay import ReplayedSnapshot
from fedspectra.graph.appends import KnownRows, find_append
from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import TransferPart
from fedspectra.reconciliation.counting import RowCounter
from fedspectra.reconciliation.timeline import build_timeline
from tests.support.matching import Consortium, create_payments, drop_rows, select_faulty

STEP = pl.col("step")
STEPS_PER_PART = 10


class GrowingSeries:
    """Snapshots whose rows are read again. A part grows for `STEPS_PER_PART` steps."""

    def __init__(self, rows, is_newest_first=False):
        self.rows, self.is_newest_first = rows, is_newest_first

    def get_snapshot(self, step):
        rows = self.rows.filter(step >= STEP).with_columns(part=-(-STEP // STEPS_PER_PART))
        order = -pl.col("timestamp") if self.is_newest_first else STEP
        rows = rows.sort("part", order, maintain_order=True)
        parts, start = [], 0
        for (index,), each in rows.group_by("part", maintain_order=True):
            digest = f"{index} {each.hash_rows().sum()}"
            parts.append(TransferPart(str(index), digest, start, start := start + len(each)))
        graph = build_graph(pl.DataFrame({"account_id": range(5000)}), rows.drop("step", "part"))
        snapshot = ReplayedSnapshot(graph, step, tuple(parts), graph.account_count, graph.row_count)
        snapshot.new_row_start *= step % STEPS_PER_PART == 1
        return snapshot


def create_consortium(change, is_newest_first):
    consortium = Consortium({"banka": change}, create_payments(5, 150, 24, 2 * 288))
    consortium.series["banka"] = GrowingSeries(consortium.rows["banka"], is_newest_first)
    return consortium


@pytest.mark.parametrize("is_newest_first", [False, True])
def test_matching_flags_a_loss_in_a_growing_part(is_newest_first):
    consortium = create_consortium(drop_rows(0.4, 15, 24), is_newest_first).run_steps(24)
    assert consortium.scored_steps["banka"] == consortium.scored_steps["bankb"]
    ((incident,),) = consortium.get_incidents().values()
    assert incident.evidence.keys() == {"unrecorded_rows"}
    assert 15 <= incident.opened_version <= 19


@pytest.mark.parametrize("is_newest_first", [False, True])
def test_repair_gets_only_phantoms_from_a_growing_part(is_newest_first):
    def add_phantoms(rows):
        phantoms = rows.filter(select_faulty(0.3, 8, 24)).with_columns(pl.col("amount") + 10**4)
        return pl.concat([rows, phantoms])

    consortium = create_consortium(add_phantoms, is_newest_first).run_steps(16)
    rows = consortium.network.sessions["banka"].matching.matched_rows.extra.rows
    assert (consortium.series["banka"].get_snapshot(16).get_column("amount")[rows] > 10**4).all()
    assert consortium.get_incidents().keys() == {"banka"}
    assert is_newest_first or len(rows) > 50


@pytest.mark.parametrize("is_newest_first", [False, True])
def test_counts_of_a_growing_part_equal_those_of_appended_parts(is_newest_first):
    consortium = Consortium(payments=create_payments(3, 100, 13, 288))
    results = []
    for series in (
        consortium.series["banka"],
        GrowingSeries(consortium.rows["banka"], is_newest_first),
    ):
        counter, timeline = RowCounter(), None
        for step in range(14):
            graph = series.get_snapshot(step)
            timeline = build_timeline(graph, timeline)
            names = [code if code in ("BANKB", "BANKC") else None for code in graph.bank_codes]
            counts = counter.count_rows(graph, timeline, names)
        slots = counts.slots
        totals = slots.values.sum(axis=0).tolist()
        results.append((counts.late_share, counts.recount_serial, slots.end, totals, timeline.gaps))
    assert results[0] == results[1]
    assert results[0][0] is not None


@pytest.mark.parametrize("column", [None, "src", "amount", "timestamp", "dst_bank"])
def test_growth_that_changes_an_earlier_row_is_no_append(column):
    series = GrowingSeries(create_payments(3, 20, 3, 1), is_newest_first=True)
    _, known = find_append(KnownRows(), series.get_snapshot(2))
    if column:
        changed = pl.lit("other") if column == "dst_bank" else pl.col(column) + 1
        value = pl.when(pl.int_range(pl.len()) == 45).then(changed).otherwise(column)
        series.rows = series.rows.with_columns(value.alias(column))
    append, _ = find_append(known, series.get_snapshot(3))
    if column:
        assert append is None
    else:
        assert (append.start, np.flatnonzero(~append.is_known).tolist()) == (40, [*range(20)])
