"""No size below the limit of banks halts the commits."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from fedspectra.coordinator.certificates import CertificateRegistry
from fedspectra.coordinator.enrollment import validate_enrollments
from fedspectra.coordinator.pipeline.validation import validate_update
from fedspectra.coordinator.rounds.admission import UpdateKey
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT, MAX_BANK_COUNT, MAX_MODEL_BYTES
from fedspectra.protocol.wire import read_inactivity_timeout
from tests.support.coordinator.cluster import create_update, encode_update, run_cluster
from tests.support.polling import wait_until

ENROLLMENTS = {f"bank-{n:05}": Enrollment(1 + n, f"{n:064x}") for n in range(MAX_BANK_COUNT)}


def test_enrollment_past_the_limit_is_refused():
    enrollment = Enrollment(1, 64 * "f")
    validate_enrollments({"bank-00000": enrollment}, ENROLLMENTS, ())
    with pytest.raises(InputError, match="exceeds the limit of 12000 banks"):
        validate_enrollments({"another": enrollment}, ENROLLMENTS, ())


async def test_blob_of_a_large_manifest_reaches_a_majority(tmp_path):
    blob = np.random.default_rng(0).bytes(2 * MAX_MODEL_BYTES + 1)
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.replicas[0].store.store_blobs({(digest := compute_digest(blob)): blob}, False)
        assert blob in (cluster.replicas[index].store.disk.read_blob(digest) for index in (1, 2))


async def test_certificates_of_all_banks_are_recorded_after_one_burst(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        replica = cluster.replicas[0]
        for name, enrollment in ENROLLMENTS.items():
            identity = SimpleNamespace(name=name, key_digest=enrollment.key_digest, expires_at=7.0)
            replica.certificates.observe_bank(identity, "0.4.0")
        await replica.certificates.exchange_records()
        reader = CertificateRegistry(replica.member.gateway, replica.config.kit_directory)
        await reader.exchange_records()
    for name, enrollment in ENROLLMENTS.items():
        assert reader.get_bank_certificate(name, enrollment.key_digest).expires_at == 7.0


async def test_advised_timeout_grows_with_the_number_of_banks(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.coordinator.load.monitor._BANKS_PER_TIMEOUT", 1)
    async with run_cluster(tmp_path, dict.fromkeys("abcd", 1)) as cluster:
        await cluster.run_round(0, *"abcd")
        response = await cluster.request("a", "GET", "/v1/versions/latest/header")
    assert read_inactivity_timeout(response.headers) == 2 * INACTIVITY_TIMEOUT


async def test_held_and_stale_updates_of_many_banks_share_their_records(tmp_path):
    tail = [f"bank-{index}" for index in range(300)]
    async with run_cluster(
        tmp_path, dict.fromkeys([*tail, "x", "y"], 1), min_contributors=3
    ) as cluster:
        replica, update = (
            cluster.replicas[0],
            replace(create_update(0.0), has_no_training_data=True),
        )
        layout, enrollments = replica.chain.latest.layout, replica.state.enrollments

        def validate_body(name):
            body = encode_update(name, 0, update)
            return validate_update(body, layout, name, enrollments[name].key_digest)

        receipts = asyncio.gather(
            *(replica.acceptor.accept_deferred_update(validate_body(name)) for name in tail)
        )
        await wait_until(lambda: len(replica.state.deferrals) == len(tail))
        await asyncio.gather(*(replica.acceptor._reject_stale(UpdateKey(n, 0, "")) for n in tail))
        await wait_until(lambda: replica.state.rejections)
        assert replica.metadata.record_count <= 4
        assert len((await cluster.run_round(0, "x", "y")).contributors) == len(tail) + 2
        assert {each.round for each in await receipts} == {1}
