"""A revoked party is refused at every point of a request, and at every process."""

import asyncio
import contextlib
import stat

import msgspec
import pytest

from fedspectra.operator import OperatorClient, keys
from fedspectra.operator.certificates import create_observer_kit
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.limits import MAX_CONCURRENT_REQUESTS
from fedspectra.protocol.operator import RollbackRequest
from tests.support.coordinator.api.access import (
    readmit_bank,
    request_status,
)
from tests.support.coordinator.cluster import encode_update, run_cluster
from tests.support.polling import TIMEOUT, wait_until


@contextlib.asynccontextmanager
async def start_post(address, kit_directory, path, body):
    """Yield, once the handler reads the body, a function that sends it and returns the status."""
    context = create_client_context(kit_directory)
    reader, writer = await asyncio.open_connection(address.host, address.port, ssl=context)
    head = f"POST {path} HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\n"
    writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode())
    assert b" 100 " in await reader.readuntil(b"\r\n\r\n")

    async def send_body():
        writer.write(body)
        return int((await reader.readline()).split()[1])

    try:
        yield send_body
    finally:
        writer.transport.abort()


async def test_upload_with_a_revoked_key_does_not_count_after_readmission(tmp_path):
    async with (
        run_cluster(tmp_path, {"a": 1, "b": 9}) as cluster,
        OperatorClient(tmp_path / "operator") as operator,
        start_post(
            *cluster.addresses, tmp_path / "banks/a", "/v1/updates", encode_update("a", 0)
        ) as send_body,
    ):
        await readmit_bank(operator, "a", tmp_path / "new")
        assert await send_body() == 403
        assert not cluster.replicas[0].state.updates


async def test_update_that_is_being_stored_does_not_count_after_readmission(tmp_path, monkeypatch):
    async with (
        run_cluster(tmp_path, {"a": 1, "b": 9}) as cluster,
        OperatorClient(tmp_path / "operator") as operator,
    ):
        store = cluster.replicas[0].store
        store_segment = store.store_segment

        async def readmit_and_store(*arguments):
            monkeypatch.undo()
            await readmit_bank(operator, "a", tmp_path / "new")
            await store_segment(*arguments)

        monkeypatch.setattr(store, "store_segment", readmit_and_store)
        reply = await cluster.request_replica(0, "a", "POST", "/v1/updates", encode_update("a", 0))
        assert reply.status == 403
        assert not cluster.replicas[0].state.updates


async def test_request_of_a_replaced_operator_key_changes_nothing(tmp_path):
    body = msgspec.json.encode(RollbackRequest(operation_id="0" * 32, source_version=0))
    async with (
        run_cluster(tmp_path, {"a": 1}) as cluster,
        start_post(*cluster.addresses, tmp_path / "operator", "/v1/rollbacks", body) as send_body,
    ):
        await keys.replace_operator_key(tmp_path / "operator", TIMEOUT)
        assert await send_body() == 403
        assert cluster.replicas[0].state.version == 0


async def test_revoked_observer_is_refused_in_a_long_poll_and_in_an_outage(tmp_path):
    async with (
        run_cluster(tmp_path, {"a": 1}, 3) as cluster,
        OperatorClient(tmp_path / "operator") as operator,
    ):
        for name in ("revoked", "current"):
            create_observer_kit(operator.kit_directory, name, tmp_path / name)
        first, second, _ = cluster.addresses
        assert await request_status(first, tmp_path / "revoked", "/metrics") == 200
        path = "/v1/versions/next/manifest?after=0"
        long_poll = asyncio.create_task(request_status(second, tmp_path / "revoked", path))
        await asyncio.sleep(0.5)

        await operator.revoke_observer("revoked")
        await cluster.run_round(0, "a")
        assert await long_poll == 403

        await cluster.replicas[0].synchronize()
        await cluster.stop_replicas(1, 2)
        await wait_until(lambda: not cluster.replicas[0].is_ready)
        for path in ("/v1/status", "/metrics", "/dashboard/"):
            assert await request_status(first, tmp_path / "revoked", path) == 403
            assert await request_status(first, tmp_path / "current", path) == 200
        await wait_until(lambda: not cluster.replicas[0].member.has_leader)
        await cluster.replicas[0].audit_log.refresh(serializable=True)


async def test_observer_has_a_limit_on_concurrent_requests(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        create_observer_kit(tmp_path / "operator", "auditor", kit := tmp_path / "auditor")
        path = "/v1/versions/next/header?after=0"
        polls = [
            asyncio.create_task(request_status(cluster.addresses[0], kit, path))
            for _ in range(MAX_CONCURRENT_REQUESTS + 1)
        ]
        await asyncio.wait(polls, return_when=asyncio.FIRST_COMPLETED)
        await cluster.run_round(0, "a")
        assert sorted(await asyncio.gather(*polls)) == [200] * MAX_CONCURRENT_REQUESTS + [429]


@pytest.mark.parametrize("is_existing", [False, True])
async def test_other_users_cannot_enter_the_directories_of_updates(tmp_path, is_existing):
    paths = [tmp_path / "data" / "0" / name for name in ("segments", "blobs")]
    for path in paths * is_existing:
        path.mkdir(parents=True)
        path.chmod(0o755)
    async with run_cluster(tmp_path, {"a": 1}):
        assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o700] * 2
