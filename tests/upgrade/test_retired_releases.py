"""Programs of retired releases, as their headers identify them, are told to upgrade."""

import asyncio

import pytest

from fedspectra.coordinator.http import messages
from fedspectra.pki.tls import create_client_context
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.polling import wait_until

ADVICE = "runs fedspectra 0.3 or earlier, which cannot work with release 0.5.0. Stop it, install"
RETIRED_HEADERS = ["Prefer: processing\r\nContent-Length: 0", "User-Agent: fedspectra/0.2.0"]
SUPPORTED_HEADERS = ["User-Agent: fedspectra/0.3.0", "User-Agent: curl/8", "Content-Length: 0"]


async def request_bundle(cluster, header_lines):
    address, context = cluster.addresses[0], create_client_context(cluster.get_kit_directory("a"))
    reader, writer = await asyncio.open_connection(address.host, address.port, ssl=context)
    head = f"GET /v1/versions/0/bundle HTTP/1.1\r\nHost: x\r\n{header_lines}\r\nConnection: close"
    writer.write(f"{head}\r\n\r\n".encode())
    reply = await reader.read()
    writer.close()
    await writer.wait_closed()
    return reply.decode(errors="replace")


async def test_only_retired_banks_are_refused(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        for header_lines in (*RETIRED_HEADERS, *SUPPORTED_HEADERS):
            reply, is_retired = (
                await request_bundle(cluster, header_lines),
                header_lines in RETIRED_HEADERS,
            )
            assert reply.split()[1] == ("403" if is_retired else "200")
            assert (f"a {ADVICE}" in reply) == is_retired
            assert "Fedspectra-Protocol: 4\r\n" in reply


@pytest.mark.parametrize(
    ("replica_count", "headers"), [(3, {}), (5, {}), (3, {"Fedspectra-Release": "0.3.0"})]
)
async def test_member_does_not_start_beside_a_retired_replica(
    tmp_path, monkeypatch, replica_count, headers
):
    async with MemberCluster(tmp_path, replica_count) as cluster:
        await cluster.stop_members(2)
        with monkeypatch.context() as patch:
            patch.setattr(messages, "_VERSION_HEADERS", headers)
            cluster.start_members(2)
            await wait_until(lambda: f"replica-1 {ADVICE}" in cluster.members[2].waiting_reason)
            assert not (await cluster.members[2].read_status()).is_voting
        await cluster.wait_until_ready()
