"""Parts that arrive during the background scan of a large bank, and have no successor yet."""

import pytest

from fedspectra.signature.stream import store
from tests.support.signature.stream.running_bank import FAULTS, RunningBank

SCAN_END_IS_IGNORED = pytest.mark.xfail(
    reason="Only a new snapshot scores the rows that arrived during a scan",
    raises=AssertionError,
    strict=True,
)


def deliver_copies(directory):
    """Return a bank whose first append has three slots of rows with copies, after its scan."""
    bank = RunningBank(directory)
    for _ in range(3):
        bank.step += 1
        bank.write_part(f"part-{bank.step}", FAULTS["duplicate"](bank.get_rows(bank.step)))
    bank.poll()
    if bank.stream._scan:
        bank.stream._scan.result()
    for _ in range(3):
        bank.poll()
        bank.run_round()
    return bank


@pytest.mark.parametrize("is_large", [False, pytest.param(True, marks=SCAN_END_IS_IGNORED)])
def test_fault_is_flagged_without_a_further_part(tmp_path, monkeypatch, is_large):
    if is_large:
        monkeypatch.setattr(store, "MAX_SAMPLE_ROW_COUNT", 1000)
    assert deliver_copies(tmp_path).describe_incidents() == [("duplicate", True)]


def test_next_part_flags_the_fault_that_arrived_during_the_scan(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "MAX_SAMPLE_ROW_COUNT", 1000)
    bank = deliver_copies(tmp_path)
    bank.run_steps(1)
    assert [kind for kind, _ in bank.describe_incidents()] == ["duplicate"]


@pytest.mark.parametrize("is_large", [False, pytest.param(True, marks=SCAN_END_IS_IGNORED)])
def test_feed_that_stops_after_a_restart_loses_trust(tmp_path, monkeypatch, is_large):
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    if is_large:
        monkeypatch.setattr(store, "MAX_SAMPLE_ROW_COUNT", 1000)
    bank.step += 1
    bank.write_part(f"part-{bank.step}", bank.get_rows(bank.step))
    bank.graphs.ingest(bank.source)
    bank.restart()
    if bank.stream._scan:
        bank.stream._scan.result()
    assert bank.run_steps(12, deliver=lambda *_: None)[-1].trust < 1
