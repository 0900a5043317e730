"""A pin from the bank's other machine applies also if the state directory cannot store it."""

import asyncio
import errno
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedspectra.client.health import Health
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.gate_files import GateFiles, SelectionError
from fedspectra.client.standby import directives
from fedspectra.client.standby.exchange import DirectiveExchange
from fedspectra.client.standby.pin_lock import read_announced_pin
from tests.support.client.examples import create_version
from tests.support.client.state_bank import Machine


@pytest.mark.parametrize(
    ("function_name", "code"), [("write_record", errno.ENOSPC), ("create_directory", errno.EROFS)]
)
def test_pin_and_its_end_reach_other_processes(machine, monkeypatch, function_name, code):
    standby = Machine(machine.bank, "standby")
    standby.exchange_directives()
    (serving_gate := VersionGate(standby.state)).accept_version(accepted := create_version())
    participant = SimpleNamespace(is_standby=True, request_record=machine.bank.request_record)
    exchange = DirectiveExchange(standby.config, participant, SimpleNamespace(is_shared=True))

    def receive_pin(version):
        directives.record_pin(machine.state, version)
        machine.exchange_directives()
        revision = serving_gate.read_revision()
        with monkeypatch.context() as patch:
            patch.setattr(directives, function_name, Mock(side_effect=OSError(code, "refused")))
            with pytest.raises(OSError, match="refused"):
                asyncio.run(exchange.run(Health()))
        assert serving_gate.read_revision() != revision

    receive_pin(22)
    with pytest.raises(SelectionError, match="pinned version 22"):
        serving_gate.load_selection()
    receive_pin(None)
    assert serving_gate.load_serving_version().version == accepted.version
    assert GateFiles(standby.state).read_pin().accepted_version == 22


READ_ONLY_DISK = pytest.mark.xfail(
    reason="on a read-only disk only a lock announces the pin, and it ends with the client",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("is_read_only", [False, pytest.param(True, marks=READ_ONLY_DISK)])
def test_pin_reaches_a_process_that_starts_after_the_client_has_stopped(
    machine, monkeypatch, is_read_only
):
    standby = Machine(machine.bank, "standby")
    standby.exchange_directives()
    directives.record_pin(machine.state, 22)
    machine.exchange_directives()
    participant = SimpleNamespace(is_standby=True, request_record=machine.bank.request_record)
    exchange = DirectiveExchange(standby.config, participant, SimpleNamespace(is_shared=True))
    with monkeypatch.context() as patch:
        refuse_write = Mock(
            side_effect=OSError(errno.EROFS if is_read_only else errno.ENOSPC, "no")
        )
        patch.setattr(directives, "write_record", refuse_write)
        for name in ("touch", "rename") if is_read_only else ("touch",):
            patch.setattr(Path, name, refuse_write)
        with pytest.raises(OSError, match="no"):
            asyncio.run(exchange.run(Health()))
    exchange._pin_lock = None  # The kernel releases it at the client's exit.
    assert GateFiles(standby.state).read_pin().version == 22

    standby.exchange_directives()
    assert read_announced_pin(standby.state) == directives.Pin()
    assert GateFiles(standby.state).read_pin() == directives.load_directives(machine.state).pin
