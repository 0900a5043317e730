import numpy as np
import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import Overlay
from fedspectra.repair import extend_repair, repair_stream
from fedspectra.repair.changes import Change, Repair, apply_changes
from fedspectra.repair.pairs import PairClassifier
from fedspectra.repair.periods import merge_incidents
from fedspectra.tables import BankSource
from fedspectra.tables.keys import compute_node_keys
from tests.support.repair.exports import (
    DAY,
    MODEL,
    PARAMETERS,
    corrupt_rows,
    create_accounts,
    create_graph,
    create_incident,
    export_days,
    get_changed_rows,
    read_rows,
    repair_snapshot,
)
from tests.support.repair.stream import (
    ONSET,
    append_rows,
)


def repair_since_onset(snapshot, kind, **fields):
    incident = create_incident(kind, 0.3, started_at=ONSET, **fields)
    return repair_stream(snapshot, [incident], PARAMETERS, MODEL)


@pytest.mark.parametrize("mode", ["replayed_batch", "duplicate_new_id", "duplicate_jittered"])
def test_copies_are_hidden_in_the_incident_and_in_later_appends(mode):
    snapshot = append_rows(
        create_graph(export_days(0, 40)), corrupt_rows(export_days(40, 43), mode)[0]
    )
    repair = repair_since_onset(snapshot, "duplicate")

    snapshot = append_rows(snapshot, corrupt_rows(export_days(43, 45), mode)[0])
    repaired_rows = read_rows(extend_repair(repair, snapshot).graph)

    clean_rows = read_rows(create_graph(export_days(0, 45)))
    assert set(clean_rows) <= set(repaired_rows)
    assert len(repaired_rows) - len(clean_rows) <= 0.1 * (snapshot.row_count - len(clean_rows))


def test_updated_overlay_index_equals_a_new_one_as_the_window_slides(tmp_path, monkeypatch):
    store, paths = GraphStore(tmp_path / "store"), []
    create_accounts().write_parquet(tmp_path / "accounts.parquet")
    for day in range(40, 50):
        paths.append(tmp_path / f"{day}.parquet")
        corrupt_rows(export_days(day, day + 1), "replayed_batch", seed=day)[0].write_parquet(
            paths[-1]
        )

    def ingest_parts(start, stop):
        parts = tuple(paths[start:stop])
        return store.ingest(BankSource(accounts=tmp_path / "accounts.parquet", transfers=parts))

    def list_rows(graph):
        nodes = np.arange(graph.node_count)
        return [
            graph.gather_transfers(nodes, each).transfers.row.tolist()
            for each in ("outgoing", "incoming")
        ]

    repair = repair_since_onset(ingest_parts(0, 6), "duplicate")
    list_rows(repair.graph)
    for window in ((0, 7), (1, 8), (2, 8), (3, 10)):
        repair = extend_repair(repair, snapshot := ingest_parts(*window))
        expected = list_rows(snapshot.with_overlay(Overlay(repair.graph.overlay.removed_rows)))
        monkeypatch.setattr(repair.graph.overlay, "build_adjacency", None)
        assert list_rows(repair.graph) == expected


def test_incidents_with_a_short_gap_are_repaired_as_one():
    incidents = [
        create_incident("phantom", 0.3, started_at=start * 3600, ended_at=end * 3600)
        for start, end in ((10, 20), (30, 40), (100, 110))
    ]

    periods = [
        (each.started_at / 3600, each.ended_at / 3600) for each in merge_incidents(incidents)
    ]

    assert periods == [(10, 40), (100, 110)]


def test_incident_is_located_within_a_day_whose_rows_mostly_have_only_a_date():
    time = pl.col("timestamp") + 20_000 * DAY
    times = pl.when(pl.col("transfer_id") % 10 == 0).then(time).otherwise(time // DAY * DAY)
    rows, injected = corrupt_rows(export_days(40.5, 41).with_columns(times), "replayed_batch")
    snapshot = append_rows(create_graph(export_days(0, 40.5).with_columns(times)), rows)
    incident = create_incident("duplicate", 0.3, started_at=int(20_040.5 * DAY))

    repair = repair_stream(snapshot, [incident], PARAMETERS, MODEL)

    assert get_changed_rows(repair, "repeated_id") == {
        snapshot.new_row_start + row for row in injected
    }


def test_copies_from_before_the_estimated_onset_are_hidden_too():
    rows, injected = corrupt_rows(export_days(30, 42), "duplicate_new_id")
    snapshot = append_rows(create_graph(export_days(0, 30)), rows)

    hidden_rows = get_changed_rows(repair_since_onset(snapshot, "duplicate"), "copy")

    assert len(hidden_rows) == pytest.approx(len(injected), rel=0.01)


def test_fault_from_the_end_of_the_first_snapshot_leaves_the_history_alone():
    history = export_days(0, 40, ("amount", "timestamp"))
    history = pl.concat([history, history.gather_every(50)]).sort("timestamp")
    rows, _ = corrupt_rows(export_days(40, 44, ("amount", "timestamp")), "duplicate_new_id")
    snapshot = append_rows(create_graph(history), rows)

    repair = repair_since_onset(snapshot, "duplicate", first_snapshot=1)

    assert min(get_changed_rows(repair, "copy")) > 0.9 * history.height


@pytest.mark.parametrize(("dropped_count", "judged_share"), [(0, 0), (60, 0.3), (10_000, 1)])
def test_refit_judges_only_the_rows_whose_sample_disagrees(
    dropped_count, judged_share, monkeypatch
):
    monkeypatch.setattr("fedspectra.repair.rows.SAMPLE_ROW_COUNT", 3000)
    rows, _ = corrupt_rows(export_days(40, 60), "duplicate_new_id")
    snapshot = append_rows(create_graph(export_days(0, 40)), rows)
    complete = repair_since_onset(snapshot, "duplicate")
    (expected,) = complete.changes
    outdated = Change("copy", expected.rows[dropped_count:])
    current = Repair(apply_changes(snapshot, [outdated], None), (outdated,), complete.row_filter)
    classify_range, judged = PairClassifier.classify_range, []

    def record_range(classifier, graph, judged_rows):
        judged.extend(row for row in judged_rows if row >= snapshot.new_row_start)
        return classify_range(classifier, graph, judged_rows)

    monkeypatch.setattr(PairClassifier, "classify_range", record_range)
    incident = create_incident("duplicate", 0.3, started_at=ONSET)
    graph = repair_stream(snapshot, [incident], PARAMETERS, MODEL, current).graph
    current.graph.inherit_indexes(snapshot)
    graph.inherit_indexes(current.graph)

    assert len(judged) / rows.height == pytest.approx(judged_share, abs=0.15)
    np.testing.assert_array_equal(graph.overlay.removed_rows, expected.rows)
    kept = graph.gather_transfers(np.arange(graph.node_count), "incoming").transfers.row
    assert set(kept) == set(range(snapshot.row_count)) - set(expected.rows)


@pytest.mark.parametrize(
    ("kind", "is_repaired"), [("duplicate", True), ("drop", False), ("swapped", False)]
)
def test_hidden_rows_restore_trust_only_for_a_fault_that_adds_rows(kind, is_repaired):
    rows, _ = corrupt_rows(export_days(40, 43), "replayed_batch")

    repair = repair_since_onset(append_rows(create_graph(export_days(0, 40)), rows), kind)

    assert repair.graph.overlay is not None
    assert (repair.unrepaired_share < 1) == is_repaired


@pytest.mark.parametrize("gap_days", [0, 2])
@pytest.mark.parametrize("kind", ["amount_scale", "swapped", "drop", "phantom", "duplicate"])
def test_hidden_rows_of_a_closed_incident_do_not_repair_the_open_one(kind, gap_days):
    snapshot = create_graph(export_days(0, 40))
    snapshot = append_rows(snapshot, corrupt_rows(export_days(40, 46), "replayed_batch")[0])
    rows = export_days(46, 47 + gap_days)
    rows = corrupt_rows(rows, "replayed_batch")[0] if kind == "duplicate" else rows
    snapshot = append_rows(snapshot, rows.sort("timestamp"))
    closed = create_incident(
        "duplicate", 0.3, started_at=ONSET, closed_version=2, ended_at=int(46 * DAY)
    )
    opened = create_incident(kind, 0.3, started_at=int((46 + gap_days) * DAY))

    incidents = merge_incidents([closed, opened])
    repair = repair_stream(snapshot, incidents, PARAMETERS, MODEL, None, opened)

    assert repair.graph.overlay is not None
    assert repair.unrepaired_share <= 0.3 if kind == "duplicate" else repair.unrepaired_share >= 0.8


def test_closed_incident_leaves_later_rows_alone():
    snapshot = create_graph(export_days(0, 40))
    for start in (40, 45):
        rows = corrupt_rows(export_days(start, start + 3), "duplicate_new_id")[0]
        snapshot = append_rows(snapshot, rows)

    repair = repair_since_onset(snapshot, "duplicate", closed_version=2, ended_at=int(44 * DAY))
    hidden_rows = get_changed_rows(extend_repair(repair, append_rows(snapshot, rows)), "copy")

    assert max(hidden_rows) < snapshot.new_row_start


@pytest.mark.parametrize("mode", ["replayed_batch", "duplicate_new_id"])
@pytest.mark.parametrize(
    "sort_key",
    [-(pl.col("timestamp") // DAY), -pl.col("timestamp"), pl.col("src"), pl.col("src") % 2],
    ids=["newest_file_first", "newest_row_first", "by_sender", "partitioned"],
)
def test_copies_of_closed_incidents_are_hidden_in_any_row_order(sort_key, mode):
    parts, incidents = [export_days(0, 40)], []
    for start in (40, 50):
        parts += [corrupt_rows(export_days(start, start + 3), mode)[0]]
        parts += [export_days(start + 3, start + 10)]
        period = {"started_at": int(start * DAY), "ended_at": int((start + 3) * DAY)}
        incidents.append(create_incident("duplicate", 0.3, closed_version=2, **period))
    snapshot = create_graph(pl.concat(parts).sort(sort_key, maintain_order=True))

    repair = repair_stream(snapshot, incidents, PARAMETERS, MODEL)

    assert repair.graph.transfer_count == export_days(0, 60).height
    assert all((np.diff(each.rows.astype(np.int64)) > 0).all() for each in repair.changes)


@pytest.mark.parametrize("kind", ["duplicate", "phantom", "drop"])
def test_healthy_stream_with_reused_references_and_real_repeats_is_unchanged(kind):
    def export_rows(start, stop):
        rows = export_days(start, stop).with_columns(transfer_id=pl.col("amount").hash() // 2)
        repeats = rows.gather_every(20).with_columns(pl.col("transfer_id") + 1)
        return pl.concat([rows, repeats]).sort("timestamp")

    snapshot = append_rows(create_graph(export_rows(0, 40)), export_rows(40, 50))

    assert repair_since_onset(snapshot, kind).graph.overlay is None


@pytest.mark.parametrize("first_snapshot", [1, 2], ids=["no_clean_history", "clean_history"])
@pytest.mark.parametrize("column", ["transfer_id", "dst_bank"])
def test_phantoms_with_a_defect_are_hidden(column, first_snapshot):
    def export_rows(start, stop):
        rows = export_days(start, stop).with_columns(pl.col("dst") % 500)
        routed = rows.with_columns(src_bank=pl.col("src") % 50, dst_bank=pl.col("dst") % 50)
        return rows if column == "transfer_id" else routed.drop("transfer_id")

    rows, injected = corrupt_rows(export_rows(40, 60), "join_fanout")
    snapshot = append_rows(create_graph(export_rows(0, 40)), rows)

    repair = repair_since_onset(snapshot, "phantom", first_snapshot=first_snapshot)

    hidden = {row - snapshot.new_row_start for row in get_changed_rows(repair, "phantom")}
    assert len(hidden & injected) > 0.85 * len(injected)
    assert len(hidden - injected) < 0.05 * len(hidden)


def test_change_from_random_to_sequential_ids_hides_no_row():
    history = export_days(0, 40).with_columns(pl.col("transfer_id").hash().reinterpret(signed=True))
    snapshot = append_rows(create_graph(history), export_days(40, 60))

    assert repair_since_onset(snapshot, "phantom").graph.overlay is None


@pytest.mark.parametrize("fields", [{}, {"closed_version": 2, "ended_at": int(50 * DAY)}])
@pytest.mark.parametrize("first_reversed_day", [0, 30])
def test_descending_ids_hide_no_row(first_reversed_day, fields):
    parts = [export_days(0, first_reversed_day), export_days(first_reversed_day, 60).reverse()]

    repair = repair_since_onset(create_graph(pl.concat(parts)), "phantom", **fields)

    assert repair.graph.overlay is None


BACKFILL_LIKE_PHANTOMS = pytest.mark.xfail(
    reason="a backfill and phantoms both have ids out of order", raises=AssertionError, strict=True
)


@pytest.mark.parametrize(
    ("kind", "is_open", "sort_key"),
    [
        ("drop", False, "src"),
        ("drop", False, "transfer_id"),
        ("duplicate", False, "src"),
        pytest.param("phantom", False, "src", marks=BACKFILL_LIKE_PHANTOMS),
        pytest.param("drop", True, "src", marks=BACKFILL_LIKE_PHANTOMS),
    ],
)
def test_backfill_of_one_off_payments_is_not_hidden(kind, is_open, sort_key):
    is_late = pl.col("timestamp").is_between(ONSET, 43 * DAY) & (pl.col("transfer_id") % 2 == 0)
    is_late &= pl.len().over("src", "dst") == 1
    rows = export_days(0, 43 if is_open else 60)
    snapshot = append_rows(create_graph(rows.remove(is_late)), rows.filter(is_late).sort(sort_key))
    fields = {} if is_open else {"closed_version": 2, "ended_at": int(43 * DAY)}

    assert not repair_since_onset(snapshot, kind, **fields).changes


@pytest.mark.xfail(
    reason="only its position showed when a row with an old timestamp was delivered",
    raises=AssertionError,
    strict=True,
)
def test_replay_of_old_rows_stays_hidden_after_a_compaction():
    replayed = export_days(20, 21)
    parts = [export_days(43, 46), export_days(41, 43), replayed, export_days(0, 41)]
    snapshot = create_graph(pl.concat(parts))

    repair = repair_since_onset(snapshot, "duplicate", closed_version=2, ended_at=int(43 * DAY))

    assert len(get_changed_rows(repair, "repeated_id")) == len(replayed)


@pytest.mark.xfail(
    reason="the incident's range has all rows after the newest file",
    raises=AssertionError,
    strict=True,
)
def test_repair_of_an_open_incident_counts_after_a_compaction():
    rows, _ = corrupt_rows(export_days(40, 43), "replayed_batch")

    repair = repair_since_onset(create_graph(pl.concat([rows, export_days(0, 40)])), "duplicate")

    assert repair.unrepaired_share <= 0.3


def test_phantoms_without_a_defect_are_reported_by_their_endpoints():
    def export_rows(start, stop):
        rows = export_days(start, stop, ("amount", "timestamp"))
        return rows.with_columns(
            dst=pl.when(pl.col("dst") % 10 > 0).then(pl.col("dst") % 9).otherwise("dst")
        )

    rows, injected = corrupt_rows(export_rows(40, 60), "uniform_phantom", 0.5)
    snapshot = append_rows(create_graph(export_rows(0, 40)), rows)

    changes = repair_since_onset(snapshot, "phantom").changes

    suspects = set(np.concatenate([change.rows for change in changes]) - snapshot.new_row_start)
    assert len(suspects & injected) > max(0.6 * len(injected), 0.7 * len(suspects))


@pytest.mark.usefixtures("accept_every_change")
def test_added_rows_survive_new_labels_but_not_the_erasure_of_their_account():
    clean = export_days(0, 40)
    snapshot = create_graph(
        clean.filter((pl.col("src") != 7) & (pl.col("dst") != 7) & (pl.col("src") != 8))
    )
    repair = repair_snapshot(snapshot, create_graph(clean), "drop", 0.005)
    accounts = create_accounts().filter(pl.col("account_id") != 7)

    extended = extend_repair(
        repair, create_graph(clean.clear(), accounts, previous=snapshot, append=True)
    )

    (erased_key,) = compute_node_keys(pl.Series([7])).tolist()
    expected = [row for row in read_rows(repair.graph) if erased_key not in row[:2]]
    assert snapshot.row_count < len(expected) < repair.graph.transfer_count
    assert read_rows(extended.graph) == expected


@pytest.mark.xfail(reason="K17: a true repeated payment equals a copy with a new id", strict=True)
def test_true_identical_payment_stays_among_copies_with_new_ids():
    rows = export_days(40, 43)
    repeat = rows.tail(1).with_columns(transfer_id=pl.lit(10**9, pl.Int64))
    faulty = pl.concat([corrupt_rows(rows, "duplicate_new_id")[0], repeat])
    snapshot = append_rows(create_graph(export_days(0, 40)), faulty)

    hidden_rows = repair_since_onset(snapshot, "duplicate").graph.overlay.removed_rows

    assert snapshot.row_count - 1 not in hidden_rows


@pytest.mark.xfail(
    reason="K17: a phantom without a defect equals a true single payment",
    raises=AssertionError,
    strict=True,
)
def test_phantoms_without_a_defect_are_reported_precisely():
    rows = export_days(40, 60, ("amount", "timestamp"))
    rows, injected = corrupt_rows(rows, "uniform_phantom", 0.2)
    snapshot = append_rows(create_graph(export_days(0, 40, ("amount", "timestamp"))), rows)

    changes = repair_since_onset(snapshot, "phantom").changes

    suspects = {row - snapshot.new_row_start for change in changes for row in change.rows.tolist()}
    assert len(suspects & injected) >= 0.8 * len(suspects) > 0


@pytest.mark.parametrize(("partner_count", "is_hidden"), [(10, True), (2, False)])
def test_fixtures_are_hidden_but_a_sparse_ring_is_not(partner_count, is_hidden):
    rows, generator = export_days(40, 43, ("amount", "timestamp")), np.random.default_rng(0)
    added, ids = rows.sample(2000, with_replacement=True, seed=0), create_accounts()["account_id"]
    senders = generator.integers(10, size=len(added))
    receivers = 10 + (senders + generator.integers(partner_count, size=len(added))) % 10
    added = added.with_columns(
        src=ids[senders], dst=ids[receivers], amount=generator.uniform(1, 99, len(added))
    )
    history = create_graph(export_days(0, 40, ("amount", "timestamp")))
    snapshot = append_rows(history, pl.concat([rows, added.cast(rows.schema)]))

    changes = repair_since_onset(snapshot, "phantom").changes

    start = snapshot.row_count - len(added)
    hidden_rows = {row for change in changes for row in change.rows.tolist()}
    assert hidden_rows == set(range(start, snapshot.row_count) if is_hidden else ())


def test_few_true_repeats_are_no_copies_of_a_large_fault():
    rows = export_days(40, 50)
    repeats = rows.tail(len(rows) // 200).with_columns(pl.col("transfer_id") + 10**9)
    snapshot = append_rows(create_graph(export_days(0, 40)), pl.concat([rows, repeats]))

    assert "copy" not in {each.reason for each in repair_since_onset(snapshot, "phantom").changes}


@pytest.mark.parametrize("order", [(3, 2, 1, 0), (3, 1, 2, 0), (3, 2, 0, 1)])
def test_copies_stay_hidden_after_a_compaction_has_reordered_the_parts(order):
    faulty = [corrupt_rows(export_days(day, day + 2), "replayed_batch")[0] for day in (40, 42)]
    parts, clean = [export_days(0, 40), *faulty, export_days(44, 46)], export_days(0, 46)
    snapshot = create_graph(pl.concat([parts[index] for index in order], how="diagonal_relaxed"))
    end_time = int(ONSET + 4 * DAY)

    repair = repair_since_onset(snapshot, "duplicate", ended_at=end_time, closed_version=9)

    assert set(read_rows(create_graph(clean))) <= set(read_rows(repair.graph))
    assert repair.graph.transfer_count - len(clean) <= 0.1 * (snapshot.row_count - len(clean))
