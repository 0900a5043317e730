"""Copies of an erased id that an erasure does not reach."""

import pytest

from tests.support.client.state_bank import Machine


@pytest.mark.xfail(
    reason="the replicas keep 1 MiB of a bank's directives", raises=AssertionError, strict=True
)
def test_erasure_of_100_000_ids_reaches_the_standby(machine):
    standby = Machine(machine.bank, "standby")
    standby.ingest()
    machine.run_command("erase", 50, *range(1000, 101_000))
    for each in (machine, standby):
        each.exchange_directives()
    assert not standby.list_stores_with(50)


@pytest.mark.xfail(reason="only `log_file` itself is edited", raises=AssertionError, strict=True)
def test_erasure_reaches_a_rotated_log(machine):
    machine.log_reply(50)
    rotated_path = machine.log_path.rename(f"{machine.log_path}.1")
    machine.run_command("erase", 50)
    assert '"account_id":50,' not in rotated_path.read_text()
