import pytest

from tests.support.client.state_bank import ACCOUNT_COUNT, Machine, StateBank


@pytest.fixture
def bank(tmp_path, monkeypatch):
    return StateBank(tmp_path, monkeypatch)


@pytest.fixture
def machine(bank):
    """A machine that has ingested two weeks, one at a time."""
    machine = Machine(bank)
    machine.ingest()
    bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[1, 2])
    machine.ingest()
    return machine
