import re

import aiohttp
import pytest

from fedspectra.coordinator.dashboard import routes
from fedspectra.operator.dashboard_proxy import serve_dashboard
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until

BANKS = {"bank-9": 9000, "bank-10": 10_000, "bank-2": 200}


async def test_only_the_operator_gets_pages(tmp_path):
    async with run_cluster(tmp_path, BANKS) as cluster:
        for path in ("/dashboard/", "/dashboard/bank?id=bank-9", "/dashboard/round"):
            assert (await cluster.request("operator", "GET", path)).status == 200
            with pytest.raises(RejectedError, match="needs the role operator"):
                await cluster.request("bank-9", "GET", path)


async def test_proxy_needs_its_token_and_forwards_only_the_dashboard(tmp_path):
    async with (
        run_cluster(tmp_path, BANKS),
        serve_dashboard(tmp_path / "operator", 0) as url,
        aiohttp.ClientSession() as session,
    ):
        for target, status, text in [
            (url, 200, "No trained version"),
            (url[:-1] + "x/", 404, "Use the URL"),
            (url + "..%2Fv1%2Fstatus", 404, "Not Found"),
            (url + "bank?id=<b>", 404, "bank '&lt;b&gt;' is not enrolled"),
            (url + "?first=-1", 400, "first is '-1'"),
        ]:
            async with session.get(target) as response:
                assert response.status == status
                assert text in await response.text()


async def test_replica_without_a_majority_says_so(tmp_path):
    async with run_cluster(tmp_path, BANKS, replica_count=3) as cluster:
        await cluster.stop_replicas(1, 2)
        await wait_until(lambda: not cluster.replicas[0].is_ready)
        response = await cluster.request("operator", "GET", "/dashboard/")
        assert b"has no contact with a majority" in response.body


async def test_large_consortium_lists_inactive_and_large_banks_and_samples_fewer_versions(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(routes, "_MAX_LISTED_BANK_COUNT", 2)
    monkeypatch.setattr(routes, "_MAX_SAMPLED_ENTRY_COUNT", 8)
    async with run_cluster(tmp_path, BANKS | {"absent": 1}, round_deadline=1) as cluster:
        for version in range(3):
            await cluster.run_round(version, *BANKS)
        overview = (await cluster.request("operator", "GET", "/dashboard/")).body.decode()
        page = (await cluster.request("operator", "GET", "/dashboard/bank?id=bank-2")).body.decode()
    assert re.findall('id="row-(.*?)"', overview) == ["absent", "bank-10"]
    assert "omit the smaller banks: 2 healthy." in overview
    assert "2 evenly spaced samples" in page
