import numpy as np
import polars as pl
import pytest

from benchmarks.quality.late_labels.tuning_ledger import LedgerSettings, generate_timelines
from fedspectra.graph.build import build_graph
from fedspectra.repair import repair_stream
from fedspectra.simulation.injection import Fault, inject_fault
from tests.support.repair.exports import DAY, MODEL, PARAMETERS, create_incident

(BANK,) = generate_timelines(LedgerSettings(bank_sizes=(6000,), day_count=28))


def estimate_fault(mode, kind, first_day=21, diagnosed_day=21):
    """Return the residual fault of a stream with 30% of `mode` from `first_day` on."""
    accounts, rows = BANK.export_tables(28)
    is_faulty = pl.col("timestamp") >= BANK.epoch + first_day * DAY
    if mode:
        faulty = inject_fault(rows.filter(is_faulty), accounts["account_id"], Fault(mode, 0.3), 0)
        rows = pl.concat([rows.remove(is_faulty), faulty])
    onset = {"started_at": int(BANK.epoch + diagnosed_day * DAY)}
    incident = create_incident(kind, 0.3, **(onset if diagnosed_day else {"first_snapshot": 1}))
    return repair_stream(build_graph(accounts, rows), [incident], PARAMETERS, MODEL).residual_fault


@pytest.mark.parametrize(
    ("mode", "kind", "expected_rates"),
    [
        ("random_drop", "drop", (0.3, 0, 0)),
        ("join_fanout", "phantom", (0, 0.3, 0)),
        ("uniform_phantom", "phantom", (0, 0, 0.3)),
        ("wrong_join", "phantom", (0.3, 0.3, 0)),
        ("duplicate_and_drop", "duplicate", (0.15, 0, 0)),
    ],
)
def test_rates_are_measured_from_the_rows(mode, kind, expected_rates):
    rates = estimate_fault(mode, kind).rates

    assert rates.drop == pytest.approx(expected_rates[0], abs=0.05)
    assert sum(rates[1:]) == pytest.approx(sum(expected_rates[1:]), abs=0.05)
    assert (rates.uniform_phantom > rates.join_phantom) == (expected_rates[2] > 0)


@pytest.mark.parametrize("mode", [None, "duplicate_jittered"])
@pytest.mark.parametrize("kind", ["duplicate", "phantom", "drop"])
def test_healthy_or_fully_repaired_stream_has_no_residual_fault(mode, kind):
    assert estimate_fault(mode, kind) is None


def test_short_incident_has_no_residual_fault():
    assert estimate_fault("wrong_join", "phantom", first_day=27.8, diagnosed_day=27.8) is None


def test_onset_before_the_diagnosed_one_is_found_in_the_rows():
    fault = estimate_fault("join_fanout", "phantom", first_day=18, diagnosed_day=25)

    assert (fault.start_time - BANK.epoch) / DAY == pytest.approx(18, abs=0.3)


def test_fault_that_spans_the_history_has_the_diagnosed_rate():
    fault = estimate_fault("uniform_phantom", "phantom", first_day=0, diagnosed_day=0)

    assert fault.start_time is None
    np.testing.assert_allclose(fault.rates, (0, 0, 0.3), atol=0.05)


def estimate_fault_with_volumes(shares):
    """Return the residual fault of a healthy stream whose weeks have `shares` of their rows."""
    accounts, rows = BANK.export_tables(28)
    weeks = ((rows["timestamp"].to_numpy() - BANK.epoch) // (7 * DAY)).clip(0, 3).astype(int)
    rows = rows.filter(np.random.default_rng(0).random(len(rows)) < np.array(shares)[weeks])
    incident = create_incident("duplicate", 0.3, started_at=int(BANK.epoch + 21 * DAY))
    return repair_stream(build_graph(accounts, rows), [incident], PARAMETERS, MODEL).residual_fault


def test_one_busy_reference_week_is_no_drop():
    assert estimate_fault_with_volumes([0.7, 0.7, 1, 0.7]) is None


def test_quiet_week_is_no_drop():
    assert estimate_fault_with_volumes([1, 1, 1, 0.8]) is None


@pytest.mark.parametrize("drop_rate", [0, 0.3])
def test_incomplete_day_with_dates_only_is_no_drop(drop_rate):
    accounts, rows = BANK.export_tables(28)
    days = (pl.col("timestamp") - BANK.epoch) / DAY
    is_lost = pl.Series(np.random.default_rng(0).random(len(rows)) < drop_rate) & (days > 25)
    rows = rows.filter(~is_lost, days < 27.3).with_columns(
        timestamp=BANK.epoch + DAY * days.floor()
    )
    incident = create_incident("drop", 0.3, started_at=int(BANK.epoch + 24.5 * DAY))

    fault = repair_stream(build_graph(accounts, rows), [incident], PARAMETERS, MODEL).residual_fault

    assert (fault.rates.drop if fault else 0) == pytest.approx(drop_rate, abs=0.08)
