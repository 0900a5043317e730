import dataclasses
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from benchmarks.model_safety.columns import generate_days
from fedspectra.client.feature_monitor import FeatureMonitor
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.updates import create_report
from fedspectra.graph.build import build_graph
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.update import ModelVersion, Update

TABLES = [*generate_days(1000, 70, seed=0)]
VERSION = ModelVersion(1, Policy(model=ModelSpec(feature_names=())), {}, None)
DIAGNOSIS = Diagnosis(kind="features", rate=1, first_snapshot=2, evidence={"feature_columns": 4.0})
INCIDENT = SimpleNamespace(is_open=True, is_accepted=False, evidence=DIAGNOSIS.evidence)
FLAGGED_VERSION = dataclasses.replace(VERSION, entry=SimpleNamespace(incidents=[INCIDENT]))


def check_table(directory, table, version=VERSION):
    """Return the messages of a restarted monitor."""
    transfers = table.head(2).select(src="account_id", dst=pl.col("account_id").reverse())
    return (
        FeatureMonitor(directory)
        .record_snapshot(build_graph(table, transfers), version)
        .list_messages(())
    )


@pytest.mark.parametrize(
    ("columns", "expected"),
    [
        ({"age": pl.when(pl.col("account_id") % 10 == 0).then("age")}, ['"age" is empty for 90%']),
        ({"tenure_days": pl.col("tenure_days") / 30}, ['"tenure_days" has 0.033']),
        (
            {"month_2": "month_3", "month_3": "month_2"},
            [
                '"month_2" has the earlier values of "month_3"',
                '"month_3" has the earlier values of "month_2"',
            ],
        ),
        ({"account_id": pl.col("account_id").shuffle(0)}, ['"age", "segment", "tenure_days"']),
    ],
)
def test_fault_names_its_columns_until_it_is_fixed(tmp_path, columns, expected):
    assert check_table(tmp_path, TABLES[0]) == []

    for table in TABLES[1:4]:
        messages = check_table(tmp_path, table.with_columns(**columns))
        assert len(messages) == len(expected) and all(map(str.__contains__, messages, expected))

    assert check_table(tmp_path, TABLES[4]) == []


def test_second_faulty_column_is_reported_and_is_no_baseline(tmp_path):
    assert check_table(tmp_path, TABLES[0]) == []
    for table, name in zip(TABLES[1:], ["age", "tenure_days", "tenure_days"], strict=False):
        (message,) = check_table(tmp_path, table.with_columns(pl.col(name) * 100))
        assert f'"{name}" has' in message
    assert check_table(tmp_path, TABLES[4]) == []


def test_columns_that_drift_during_a_long_incident_are_no_fault(tmp_path):
    assert check_table(tmp_path, TABLES[0]) == []
    for day, table in enumerate(TABLES[1:12]):
        table = table.with_columns(pl.col("age") * 100, pl.col("tenure_days") * 1.5**day)
        (message,) = check_table(tmp_path, table)
        assert '"age" has' in message


@pytest.mark.parametrize(
    "columns",
    [
        {"age": pl.col("age") * 100},
        {"age": pl.when(pl.col("account_id") % 10 == 0).then("age")},
    ],
)
def test_incident_outlasts_a_lost_profile_until_a_correction(tmp_path, columns):
    faulty = TABLES[0].with_columns(**columns)
    for table in (faulty, faulty.with_columns(pl.col("tenure_days") + 1)):
        (message,) = check_table(tmp_path, table, FLAGGED_VERSION)
        assert "no profile" in message
    for table in TABLES[2:4]:
        assert check_table(tmp_path, table, FLAGGED_VERSION) == []


def test_another_wrong_join_is_no_correction_after_a_lost_profile(tmp_path):
    for seed, table in enumerate(TABLES[:3]):
        table = table.with_columns(pl.col("account_id").shuffle(seed))
        assert check_table(tmp_path, table, FLAGGED_VERSION)


@pytest.mark.parametrize("is_misjoined", [False, True])
def test_rolling_sums_lose_their_order_during_a_downtime(tmp_path, is_misjoined):
    amounts = np.random.default_rng(1).gamma(2, 50, (2, 20, len(TABLES[0])))
    transfers = TABLES[0].head(2).select(src="account_id", dst=pl.col("account_id").reverse())

    def check_day(monitor, day, ids=TABLES[0]["account_id"]):
        inflow, outflow = amounts[:, day : day + 7].sum(axis=1)
        table = TABLES[0].select("age", account_id=ids, inflow=inflow, outflow=outflow)
        return monitor.record_snapshot(build_graph(table, transfers), VERSION).messages

    monitor = FeatureMonitor(tmp_path)
    assert not any(check_day(monitor, day) for day in range(4))
    ids = TABLES[0]["account_id"].shuffle(0) if is_misjoined else TABLES[0]["account_id"]
    assert bool(check_day(FeatureMonitor(tmp_path), 11, ids)) == is_misjoined


def test_weekends_month_ends_and_churn_are_no_fault(tmp_path):
    assert not any(check_table(tmp_path, table) for table in TABLES)


@pytest.mark.parametrize(
    "table",
    [
        pytest.param(TABLES[1].with_columns(pl.col("account_id") + 10_000), id="other ids"),
        pytest.param(TABLES[1].rename({"age": "new"}), id="other features"),
        pytest.param(TABLES[1].sample(fraction=1, shuffle=True, seed=0), id="other order"),
        pytest.param(
            pl.concat([TABLES[1], TABLES[1].with_columns(pl.col("account_id") + 10_000)]),
            id="merger",
        ),
    ],
)
def test_changed_table_is_no_fault(tmp_path, table):
    assert check_table(tmp_path, TABLES[0]) == check_table(tmp_path, table) == []


def test_damaged_profile_is_replaced(tmp_path, caplog):
    (tmp_path / "feature-profile.npz").write_bytes(b"PK")

    assert check_table(tmp_path, TABLES[0]) == [] and "is unreadable" in caplog.text
    assert check_table(tmp_path, TABLES[1].with_columns(pl.col("age") * 12))


def test_only_the_banks_own_report_names_the_column_and_an_acceptance_ends_the_fault(
    tmp_path, files
):
    graphs, name = (
        ScoredGraphs(tmp_path),
        max(files.policy.model.feature_names, key=lambda each: files.accounts[each].n_unique()),
    )
    files.ingest_into(graphs)
    healthy = create_report(graphs.current, None)
    files.accounts.with_columns(pl.col(name) * 100).write_parquet(files.source.accounts)

    files.ingest_into(graphs)

    report = create_report(graphs.current, None)
    assert report.has_faulty_columns and not healthy.has_faulty_columns
    assert report.scores.keys() <= healthy.scores.keys() and name not in repr(report)
    version = files.create_version(1, Update(report.graph_version, {}, report, None), DIAGNOSIS)
    (incident_report,) = FeatureMonitor(tmp_path).create_reports(version.entry)
    assert f'Column "{name}" has 100 times' in incident_report.summary

    accepted = replace(version.entry.incidents[0], is_accepted=True, closed_version=2)
    entry = replace(version.entry, incidents=(accepted,), diagnosis=None)
    assert not create_report(graphs.current, entry).has_faulty_columns
    version = dataclasses.replace(version, version=2, entry=entry)
    files.append_part()
    graphs.ingest_snapshot(files.source, version)
    assert not create_report(graphs.current, None).has_faulty_columns
    files.accounts.with_columns(pl.col(name) * np.float32(1e4)).write_parquet(files.source.accounts)
    graphs.ingest_snapshot(files.source, version)
    assert create_report(graphs.current, entry).has_faulty_columns
