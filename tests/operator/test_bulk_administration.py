"""Enrolling and renewing many banks with one command each."""

import asyncio
import shutil
import time
from dataclasses import replace
from datetime import timedelta
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedspectra.client import renewal
from fedspectra.client.config import ClientConfig
from fedspectra.client.health import Health
from fedspectra.client.participant import Participant
from fedspectra.coordinator.certificates import CertificateRegistry
from fedspectra.operator import OperatorClient, client
from fedspectra.operator.applications import read_applications
from fedspectra.operator.certificates import (
    enroll_bank,
    enroll_banks,
    renew_bank_certificates,
    write_request,
)
from fedspectra.operator.client import EnrollmentRequest
from fedspectra.pki import layout
from fedspectra.pki.authority import Authority, encode_certificate, read_certificate
from fedspectra.protocol.errors import FedspectraError, InputError, VerificationError
from fedspectra.tables import BankSource
from tests.support.coordinator.cluster import Cluster, run_cluster
from tests.support.polling import TIMEOUT, wait_until

NAMES = ("c", "d", "e", "f", "g")
TABLE = "bank_id,account_count,bank_codes\nc,1,C1 C2\nd,2,\ne,3,\nf,4,\ng,5,G1\n"


@pytest.fixture
async def operator(tmp_path):
    cluster = Cluster(tmp_path, {"a": 100, "b": 100}, 3, {})
    await cluster.start_replicas(0, 1, 2)
    async with OperatorClient(tmp_path / "operator", 60) as operator:
        yield operator
    await cluster.close()


@pytest.fixture
def read_table(tmp_path):
    (directory := tmp_path / "requests").mkdir()
    for name in NAMES:
        write_request(tmp_path / "kits" / name)
        shutil.copy(tmp_path / "kits" / name / layout.REQUEST, directory / f"{name}.pem")

    def read(text):
        (directory / "banks.csv").write_bytes(text.encode())
        return read_applications(directory, tmp_path / "kits", is_suspended=False)

    return read


async def test_batch_with_an_error_changes_nothing_and_a_repetition_completes(
    tmp_path, operator, read_table, monkeypatch
):
    monkeypatch.setattr(client, "MAX_BATCH_LENGTH", 3)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="7 banks would exceed"):
        patch.setattr(client, "MAX_BANK_COUNT", 6)
        await enroll_banks(operator, read_table(TABLE))
    with pytest.raises(InputError, match=r"'C1' of 'g' already names 'c'.* first 3 of 5 changes"):
        await enroll_banks(operator, read_table(TABLE.replace("G1", "C1")))
    assert [*await operator.get_enrollments()] == ["a", "b", "c", "d", "e"]

    digests = await enroll_banks(operator, read_table(TABLE))

    enrollments = await operator.get_enrollments()
    assert [enrollments[name].account_count for name in NAMES] == [1, 2, 3, 4, 5]
    assert {name: enrollments[name].key_digest for name in NAMES} == digests
    assert enrollments["c"].bank_codes == ("C1", "C2")
    assert tuple(record.subject for record in await operator.get_audit_log()) == NAMES
    async with Participant(tmp_path / "kits" / "g", tmp_path / "state") as participant:
        assert (await participant.fetch_version()).version == 0


async def test_two_requests_with_one_key_are_refused(tmp_path, operator, read_table):
    shutil.copy(tmp_path / "requests" / "c.pem", tmp_path / "requests" / "d.pem")

    with pytest.raises(FedspectraError, match="the key of 'd' is already enrolled as 'c'"):
        await enroll_banks(operator, read_table(TABLE))


def test_table_may_be_saved_by_a_spreadsheet(read_table):
    saved = "\ufeff" + TABLE.replace(",", " ; ").replace("\n", "\r\n") + ";;\r\n"

    assert read_table(saved) == read_table(TABLE)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (TABLE.replace("account_count", "accounts"), "has the columns"),
        (TABLE + "c,1,\n", "line 7 repeats the bank 'c'"),
        (TABLE.replace("d,2", "d,2.000"), "line 3: account_count is '2.000'"),
        (TABLE.replace("d,2", "d,2,000"), "line 3 has 4 fields"),
        (TABLE + "h,1,\n", "h.pem is missing"),
        (TABLE.replace("d,2,\n", ""), "lacks 1 of the requests, first d.pem"),
        (TABLE + "../c,1,\n", "is invalid"),
    ],
)
def test_invalid_table_is_refused(read_table, text, message):
    with pytest.raises(InputError, match=message):
        read_table(text)


async def test_running_client_installs_its_renewed_certificate(tmp_path, operator, monkeypatch):
    monkeypatch.setattr(renewal, "_ROUND_COUNT", 1e-4)
    monkeypatch.setattr(renewal, "_POLL_INTERVAL", 0.01)
    kit, authority = tmp_path / "banks" / "a", Authority.load(operator.kit_directory)
    key = read_certificate(path := kit / layout.CERTIFICATE).public_key()
    expiring = authority.issue_certificate(key, "bank", "a", lifetime=timedelta(days=3))
    path.write_bytes(encode_certificate(expiring))
    source = BankSource(accounts=tmp_path / "accounts", transfers=tmp_path / "transfers")
    config = ClientConfig(kit_directory=kit, state_directory=tmp_path / "state", source=source)

    async with (
        Participant(kit, config.state_directory) as participant,
        asyncio.TaskGroup() as tasks,
    ):
        task = tasks.create_task(renewal.follow_renewals(config, participant, Health()))
        while not await operator.get_bank_certificates():
            await asyncio.sleep(0.01)
        assert await renew_bank_certificates(operator) == (1, ["b"])
        await wait_until(lambda: read_certificate(path) != expiring)
        task.cancel()

    renewed = read_certificate(path)
    assert renewed.not_valid_after_utc > expiring.not_valid_after_utc + timedelta(days=300)
    assert [(each.action, each.subject) for each in await operator.get_audit_log()] == [
        ("renew", "a")
    ]
    renewal.install_certificate(config, encode_certificate(expiring))
    assert read_certificate(path) == renewed
    with pytest.raises(VerificationError, match="another party"):
        renewal.install_certificate(
            replace(config, kit_directory=kit.with_name("b")), path.read_bytes()
        )
    await operator.revoke("a")
    assert await renew_bank_certificates(operator) == (0, ["b"])


async def test_running_client_presents_its_renewed_certificate(tmp_path, operator, monkeypatch):
    kit, authority = tmp_path / "banks" / "a", Authority.load(operator.kit_directory)
    renewed = read_certificate(path := kit / layout.CERTIFICATE)
    expiring = authority.issue_certificate(
        renewed.public_key(), "bank", "a", lifetime=timedelta(days=3)
    )
    await operator.publish_bank_certificates([path.read_text()])
    path.write_bytes(encode_certificate(expiring))
    source = BankSource(accounts=tmp_path / "accounts", transfers=tmp_path / "transfers")
    config = ClientConfig(kit_directory=kit, state_directory=tmp_path / "state", source=source)
    expiries, observe_bank = [], CertificateRegistry.observe_bank

    def record_expiry(registry, identity, release):
        expiries.append(identity.expires_at)
        observe_bank(registry, identity, release)

    monkeypatch.setattr(CertificateRegistry, "observe_bank", record_expiry)
    # The error ends `follow_renewals` after its first request.
    monkeypatch.setattr(renewal, "random", SimpleNamespace(uniform=Mock(side_effect=EOFError)))
    async with Participant(kit, config.state_directory) as participant:
        await participant.request_record("GET", "/v1/versions/latest/bundle")
        with pytest.raises(EOFError):
            await renewal.follow_renewals(config, participant, Health())
        assert expiries[-1] == expiring.not_valid_after_utc.timestamp()
        async with asyncio.timeout(TIMEOUT):  # A connection is replaced only while none is in use.
            while expiries[-1] != renewed.not_valid_after_utc.timestamp():
                await participant.request_record("GET", "/v1/versions/latest/bundle")


@pytest.mark.parametrize(("day_count", "expected"), [(2, (1, ["b"])), (4, (0, ["a", "b"]))])
async def test_renewal_names_a_bank_whose_certificate_has_expired(
    tmp_path, monkeypatch, day_count, expected
):
    async with (
        run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster,
        OperatorClient(tmp_path / "operator", 60) as operator,
    ):
        key = read_certificate(path := tmp_path / "banks" / "a" / layout.CERTIFICATE).public_key()
        authority, lifetime = Authority.load(operator.kit_directory), timedelta(days=3)
        path.write_bytes(
            encode_certificate(authority.issue_certificate(key, "bank", "a", lifetime=lifetime))
        )
        for target in ("/v1/certificate", "/v1/versions/latest/bundle"):
            await cluster.request("a", "GET", target)
        clock = SimpleNamespace(time=lambda: time.time() + day_count * 86_400)
        monkeypatch.setattr("fedspectra.operator.certificates.time", clock)

        assert await renew_bank_certificates(operator) == expected


async def test_repeated_enrollment_suspends_only_the_new_banks(operator):
    requests = {name: EnrollmentRequest(1, name * 64, None, True) for name in "cd"}
    await operator.enroll_banks({"c": requests["c"]})
    await operator.set_suspension("c", is_suspended=False)
    await operator.enroll_banks(requests)
    enrollments = await operator.get_enrollments()
    assert (enrollments["c"].suspended, enrollments["d"].suspended) == (False, True)


async def test_enrolling_one_bank_again_can_suspend_it(tmp_path, operator):
    write_request(kit := tmp_path / "kit")
    for is_suspended in (False, True):
        await enroll_bank(operator, "c", kit / layout.REQUEST, 1, kit, is_suspended=is_suspended)
        assert (await operator.get_enrollments())["c"].suspended == is_suspended


async def test_banks_with_many_codes_are_enrolled_in_requests_within_the_body_limit(operator):
    requests = {
        f"bank-{index}": EnrollmentRequest(
            1, f"{index:064x}", [f"{index}-{number:050}" for number in range(256)]
        )
        for index in range(100)
    }
    await operator.enroll_banks(requests)
    assert requests.keys() <= (await operator.get_enrollments()).keys()


async def test_bank_with_a_read_only_kit_presents_its_renewal_after_the_expiry(
    tmp_path, operator, monkeypatch
):
    kit, authority = tmp_path / "banks" / "a", Authority.load(operator.kit_directory)
    valid = (path := kit / layout.CERTIFICATE).read_bytes()
    key = read_certificate(path).public_key()
    expired = authority.issue_certificate(key, "bank", "a", lifetime=timedelta(seconds=-1))
    path.write_bytes(encode_certificate(expired))
    source = BankSource(accounts=tmp_path / "accounts", transfers=tmp_path / "transfers")
    config = ClientConfig(kit_directory=kit, state_directory=tmp_path / "state", source=source)
    config.state_directory.mkdir()
    write_certificate = renewal._write_certificate

    def write_outside_kit(target, content):
        if target.parent == kit:
            raise PermissionError("read-only")
        write_certificate(target, content)

    monkeypatch.setattr(renewal, "_write_certificate", write_outside_kit)
    assert [renewal.install_certificate(config, valid) for _ in range(2)] == [True, False]
    async with Participant(kit, config.state_directory) as participant:
        assert await participant.request_record("GET", "/v1/certificate") == valid
