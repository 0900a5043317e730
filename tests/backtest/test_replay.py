"""A replay and its trials give what a client's stores give for the same files."""

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.backtest import faults
from fedspectra.backtest.deliveries import plan_deliveries
from fedspectra.backtest.replay import BankReplay
from fedspectra.backtest.shared_graph import open_shared_graph, save_checkpoint, write_shared_graph
from fedspectra.backtest.trials import Run, run_trials
from fedspectra.client.config import load_client_config
from fedspectra.detection.detector import Detector
from fedspectra.detection.offline import create_empty_contribution
from fedspectra.detection.state import DetectorState
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.evidence import STREAM_SOURCE
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.signature.feed.schedule import FeedObservation
from fedspectra.signature.stream.store import StreamStore
from tests.support.backtest import create_transfers, is_in_hours, split_by_period, write_bank
from tests.support.signature.stream.feeds import HISTORY_END

TRANSFERS = create_transfers(3)
START_TIME, ONSET = HISTORY_END - 2 * 3600, 6
HISTORY = TRANSFERS.remove(is_in_hours(-2, 0))
PARTS = split_by_period(TRANSFERS.filter(is_in_hours(-2, 0)), 300)


def repeat_rows(rows, *_):
    return pl.concat([rows, rows.filter(pl.col("transfer_id") % 16 == 0)])


FAULTY_PARTS = [*PARTS[:ONSET], *map(repeat_rows, PARTS[ONSET:])]


@pytest.fixture(scope="module")
def client_decisions(tmp_path_factory):
    """The suspicion, trust and flag after each of `FAULTY_PARTS`, through files and `Detector`."""
    directory = tmp_path_factory.mktemp("client")
    config = load_client_config(write_bank(directory, []))
    graphs, stream = GraphStore(directory / "graphs"), StreamStore(directory / "stream")
    state, decisions, incidents, cursor = DetectorState(), [], None, None
    for step, part in enumerate([HISTORY, *FAULTY_PARTS]):
        part.write_parquet(directory / f"transfers/part-{step}.parquet")
        time = START_TIME + 300 * step
        observation = FeedObservation(time, time if step else None, None, config.feed)
        report = stream.record_snapshot(
            graphs.ingest(config.source), incidents, cursor, observation
        )
        contribution = replace(
            create_empty_contribution("bank", 3000, step),
            evidence={STREAM_SOURCE: report.select_evidence(cursor)} if report.intervals else {},
            feed=report.feed and replace(report.feed, observed_at=time),
        )
        detector = Detector(state, WeightingPolicy(), step)
        (decision,) = detector.decide_contributions([contribution])
        state = detector.advance_state({"bank": decision.bank}, ())
        incidents, cursor = decision.bank.incidents, decision.bank.cursors.get(STREAM_SOURCE)
        decisions.append((decision.suspicion, decision.trust, decision.diagnosis is not None))
    return decisions


def start_run(directory, parts):
    """Return a run of `HISTORY` and `parts`, whose files are in reverse order, and its stops."""
    config = load_client_config(write_bank(directory, [HISTORY, *parts][::-1]))
    graph = GraphStore(directory / "graphs").ingest(config.source)
    order, stops, *_ = plan_deliveries(graph, config.feed)
    write_shared_graph(graph, order, directory)
    bank = BankReplay("bank", open_shared_graph(directory), START_TIME, config.feed)
    return Run(bank, WeightingPolicy()), stops[-len(parts) - 1 :]


def test_replay_gives_the_decisions_of_a_client(tmp_path, client_decisions):
    run, stops = start_run(tmp_path, FAULTY_PARTS)

    entries = [run.run_round(stop) for stop in stops.tolist()]

    assert [(each.suspicion, each.trust, each.flagged) for each in entries] == client_decisions
    assert (entries[ONSET].flagged, entries[-1].flagged) == (False, True)


def test_trial_predicts_the_delay_of_a_client(tmp_path, client_decisions, monkeypatch):
    fault = faults.InjectedFault("duplicate", "", repeat_rows, (), (0.06, 0.06))
    monkeypatch.setitem(faults.FAULTS, "repeated_rows", fault)
    run, stops = start_run(tmp_path, PARTS)
    for stop in stops[: ONSET + 1].tolist():
        run.run_round(stop)
    save_checkpoint(run, tmp_path / "checkpoint")

    trials = run_trials(tmp_path / "checkpoint", "repeated_rows", stops[ONSET:], 0)

    flagged_step = [is_flagged for *_, is_flagged in client_decisions].index(True)
    assert [each.delay_seconds for each in trials] == [300 * (flagged_step - ONSET)] * 2
    assert not any(run.run_round(stop).flagged for stop in stops[ONSET + 1 :].tolist())
