import json
import shutil
import time

import pytest

from fedspectra.client.erasures import apply_erasures
from fedspectra.client.standby.directives import load_directives, update_directives
from tests.support.client.examples import create_version
from tests.support.client.state_bank import ACCOUNT_COUNT, Machine
from tests.support.learning.examples.streams import get_time, list_examples

STEP_SECONDS = 400 * 86_400


def step_clock(monkeypatch, seconds, read_time=time.time):
    monkeypatch.setattr(time, "time", lambda: read_time() + seconds)


@pytest.mark.parametrize("seconds", [STEP_SECONDS, -STEP_SECONDS])
def test_wrong_wall_clock_lets_nothing_expire(bank, monkeypatch, seconds):
    machine, counts = Machine(bank), []
    for week, offset in enumerate([min(seconds, 0), 0, seconds, 0], 1):
        step_clock(monkeypatch, offset)
        machine.run_command("erase", 1000 + week)
        machine.exchange_directives()
        bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[week])
        counts.append(machine.ingest().current.derived.examples.count_examples())
    assert 0 < counts[0] < counts[1] < counts[2] < counts[3]
    assert len(load_directives(machine.state).erasures) == 4


def test_examples_and_erasures_expire_once_the_replicas_confirm_the_time(machine, monkeypatch):
    machine.run_command("erase", 1000)
    step_clock(monkeypatch, STEP_SECONDS)
    machine.bank.version_time = expected_time = machine.bank.version_time + STEP_SECONDS
    machine.exchange_directives()
    machine.bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[3])
    machine.ingest()
    assert list_examples(machine.load_examples())["captured_at"].min() >= expected_time
    assert not load_directives(machine.state).erasures


def test_erasure_under_a_clock_that_was_ahead_spares_new_customers(machine, monkeypatch):
    step_clock(monkeypatch, STEP_SECONDS)
    machine.run_command("erase", 50)
    step_clock(monkeypatch, 0)
    machine.exchange_directives()
    machine.bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[50])
    machine.ingest()
    assert machine.list_stores_with(50) == {"examples", "spool"}
    assert sum(50 in row[:2] for row in machine.read_spooled_rows()) == 4


def test_erasure_holds_although_all_clocks_were_behind(machine, monkeypatch):
    machine.run_command("erase", 50)
    step_clock(monkeypatch, -STEP_SECONDS)
    machine.bank.version_time -= STEP_SECONDS
    machine.exchange_directives()
    step_clock(monkeypatch, 0)
    shutil.rmtree(machine.state / "spool")
    machine.ingest()
    assert not machine.list_stores_with(50)


def test_examples_of_a_clock_that_was_ahead_expire_by_observed_time(bank, monkeypatch):
    machine, read_monotonic = Machine(bank), time.monotonic
    step_clock(monkeypatch, STEP_SECONDS)
    graphs = machine.ingest()
    step_clock(monkeypatch, 0)
    bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[1])
    graphs.ingest_snapshot(machine.config.source, create_version())
    earlier = list_examples(machine.load_examples())
    monkeypatch.setattr(time, "monotonic", lambda: read_monotonic() + 366 * 86_400)
    bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[2])
    graphs.ingest_snapshot(machine.config.source, create_version())
    assert (
        list_examples(machine.load_examples())["captured_at"].min() > earlier["captured_at"].max()
    )


@pytest.fixture
def omit_topic_ends(monkeypatch):
    """As if the brokers did not answer `erase`."""
    monkeypatch.setattr("fedspectra.tables.sources.kafka.KafkaSource.read_end", lambda _: None)


@pytest.mark.usefixtures("omit_topic_ends")
@pytest.mark.parametrize("is_rebooted", [False, True])
def test_erasure_of_a_fast_clock_covers_exactly_the_earlier_records(
    machine, monkeypatch, tmp_path, is_rebooted
):
    machine.bank.deliver_week(range(ACCOUNT_COUNT))  # These records are not spooled yet.
    step_clock(monkeypatch, STEP_SECONDS)
    machine.run_command("erase", 50)
    step_clock(monkeypatch, 0)
    if is_rebooted:
        (path := tmp_path / "boot_id").write_text("another")
        monkeypatch.setattr("fedspectra.tables.erasure_ages._BOOT_ID_PATH", path)
        update_directives(machine.state, lambda stored: stored)  # As the client's start does.
    time.sleep(0.002)  # A record's timestamp has whole milliseconds.
    machine.bank.deliver_week(range(ACCOUNT_COUNT))
    for _ in range(2):
        machine.ingest()
        assert sum(50 in row[:2] for row in machine.read_spooled_rows()) == 4
        machine.exchange_directives()
        shutil.rmtree(machine.state / "spool")


@pytest.mark.xfail(
    reason="without the topic's end offsets, timestamps decide which records an erasure covers",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.usefixtures("omit_topic_ends")
@pytest.mark.parametrize(("seconds", "is_rebooted"), [(300, False), (STEP_SECONDS, True)])
def test_erasure_of_a_fast_clock_that_reaches_no_broker_drops_no_later_record(
    machine, monkeypatch, tmp_path, seconds, is_rebooted
):
    step_clock(monkeypatch, seconds)
    machine.run_command("erase", 50)
    step_clock(monkeypatch, 0)
    time.sleep(0.002)  # A record's timestamp has whole milliseconds.
    machine.bank.deliver_week(range(ACCOUNT_COUNT))
    if is_rebooted:
        (path := tmp_path / "boot_id").write_text("another")
        monkeypatch.setattr("fedspectra.tables.erasure_ages._BOOT_ID_PATH", path)
        update_directives(machine.state, lambda stored: stored)  # As the client's start does.
    machine.ingest()
    assert sum(50 in row[:2] for row in machine.read_spooled_rows()) == 4


@pytest.mark.usefixtures("omit_topic_ends")
def test_records_that_a_slow_clock_has_spared_are_erased_once_it_is_corrected(bank, monkeypatch):
    machine = Machine(bank)
    step_clock(monkeypatch, 7200)  # The true time, two hours after the latest version.
    machine.run_command("erase", 50)
    bank.deliver_week(range(ACCOUNT_COUNT))
    step_clock(monkeypatch, 0)
    machine.ingest()
    assert "spool" in machine.list_stores_with(50)
    step_clock(monkeypatch, 7200)
    machine.ingest()
    assert "spool" not in machine.list_stores_with(50)


def test_erased_record_of_a_producer_that_was_ahead_is_not_read_again(machine):
    record = json.dumps({"src": 50, "dst": 51, "timestamp": int(get_time(14))})
    timestamp = int(1000 * (time.time() + 3600))
    machine.bank.producer.produce("payments", record, partition=0, timestamp=timestamp)
    machine.bank.producer.flush(30)
    machine.ingest()
    machine.run_command("erase", 50)
    shutil.rmtree(machine.state / "spool")
    machine.ingest()
    assert "spool" not in machine.list_stores_with(50)


@pytest.mark.parametrize("seconds", [300, STEP_SECONDS, -STEP_SECONDS])
def test_erasure_covers_the_offsets_before_it_on_both_machines(
    machine, monkeypatch, tmp_path, seconds
):
    standby = Machine(machine.bank, "standby")
    machine.bank.deliver_week(range(ACCOUNT_COUNT))  # These records are not spooled yet.
    step_clock(monkeypatch, seconds)
    machine.run_command("erase", 50)
    step_clock(monkeypatch, 0)
    machine.bank.deliver_week(range(ACCOUNT_COUNT))
    (path := tmp_path / "boot_id").write_text("another")
    monkeypatch.setattr("fedspectra.tables.erasure_ages._BOOT_ID_PATH", path)
    standby.ingest()  # It has not heard of the erasure yet.
    update_directives(standby.state, lambda _: load_directives(machine.state))
    assert not apply_erasures(standby.config).errors
    for each in (machine, standby) * 2:
        each.ingest()
        assert sum(50 in row[:2] for row in each.read_spooled_rows()) == 4
        shutil.rmtree(each.state / "spool")


def test_examples_expire_without_a_new_snapshot(bank, monkeypatch):
    machine, read_monotonic = Machine(bank), time.monotonic
    graphs = machine.ingest()
    for day_count in (364, 366):
        monkeypatch.setattr(time, "monotonic", lambda n=day_count: read_monotonic() + n * 86_400)
        graphs.ingest_snapshot(machine.config.source, create_version())
        for examples in (machine.load_examples(), graphs.current.derived.examples):
            assert bool(examples.count_examples()) == (day_count < 365)
