"""A restore after the kit's private key or certificate has changed."""

import shutil
from datetime import timedelta

import pytest

from fedspectra.client import renewal
from fedspectra.client.standby.directives import load_directives, record_pin
from fedspectra.operator.certificates import write_request
from fedspectra.pki import layout
from fedspectra.pki.authority import Authority, encode_certificate, read_certificate
from fedspectra.pki.tls import locate_certificate
from tests.support.client.state_bank import Machine


def erase_and_replace_key(machine):
    machine.run_command("erase", 50)
    record_pin(machine.state, 7)
    machine.exchange_directives()
    shutil.rmtree(machine.state)
    write_request(machine.config.kit_directory, new_key=True)


@pytest.mark.parametrize("starts_before_restore", [False, True])
def test_erasure_and_pin_since_the_backup_apply_under_a_new_key(
    machine, starts_before_restore, caplog
):
    machine.run_command("backup-bank", path := machine.directory / "backup.zip")
    erase_and_replace_key(machine)
    if starts_before_restore:
        machine.exchange_directives(is_standby=False)
    machine.run_command("restore-bank", path)
    caplog.clear()
    assert machine.list_stores_with(50)
    machine.exchange_directives()
    assert not machine.list_stores_with(50)
    # The replicas now have them under the new key, which is the only one of this machine.
    (standby := Machine(machine.bank, "standby")).exchange_directives()
    assert load_directives(standby.state).pin.version == 7
    assert "replaced key" not in caplog.text


def test_directives_under_an_unknown_key_are_reported(machine, caplog):
    machine.exchange_directives()
    assert "replaced key" not in caplog.text
    erase_and_replace_key(machine)
    machine.exchange_directives()
    assert [r.levelname for r in caplog.records if "replaced key" in r.message] == ["ERROR"]


def test_new_key_with_an_intact_state_is_no_error(machine, caplog):
    machine.exchange_directives()
    write_request(machine.config.kit_directory, new_key=True)
    machine.exchange_directives()
    assert "replaced key" not in caplog.text


@pytest.mark.xfail(
    reason="new-key-lost-erasures: the backup lacks the key of the directives",
    raises=AssertionError,
    strict=True,
)
def test_erasure_applies_under_a_key_that_is_later_than_the_backup(machine):
    machine.run_command("backup-bank", path := machine.directory / "backup.zip")
    write_request(machine.config.kit_directory, new_key=True)
    erase_and_replace_key(machine)
    machine.run_command("restore-bank", path)
    machine.exchange_directives()
    assert not machine.list_stores_with(50)


@pytest.mark.parametrize(
    "case",
    [
        "renewal",
        "later_kit",
        "damaged",
        pytest.param(
            "renewal_after_backup",
            marks=pytest.mark.xfail(
                reason="restore-lost-renewed-certificate: only the state has the renewal",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_read_only_kit_has_its_latest_certificate_after_a_restore(machine, monkeypatch, case):
    kit_directory, write_certificate = machine.config.kit_directory, renewal._write_certificate
    kit_path, backup_path = kit_directory / layout.CERTIFICATE, machine.directory / "backup.zip"
    authority = Authority.load(machine.bank.directory / "operator")

    def issue_certificate(day_count):
        key, lifetime = read_certificate(kit_path).public_key(), timedelta(days=day_count)
        return encode_certificate(authority.issue_certificate(key, "bank", "bank", (), lifetime))

    def write_outside_kit(path, content):
        if path == kit_path:  # File modes do not restrict root.
            raise PermissionError("read-only")
        write_certificate(path, content)

    monkeypatch.setattr(renewal, "_write_certificate", write_outside_kit)
    kit_path.write_bytes(issue_certificate(1))
    renewal.install_certificate(machine.config, expected := issue_certificate(10))
    if case == "damaged":
        (machine.state / layout.CERTIFICATE).write_bytes(b"damaged")
        expected = kit_path.read_bytes()
    machine.run_command("backup-bank", backup_path)
    if case == "later_kit":
        kit_path.write_bytes(expected := issue_certificate(20))
    elif case == "renewal_after_backup":
        renewal.install_certificate(machine.config, expected := issue_certificate(20))
    shutil.rmtree(machine.state)
    machine.run_command("restore-bank", backup_path)
    assert locate_certificate(kit_directory, machine.state).read_bytes() == expected
