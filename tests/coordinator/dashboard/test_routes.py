import asyncio

import aiohttp
import pytest
from playwright.sync_api import expect

from fedspectra.client.operator.dashboard_proxy import serve_dashboard
from fedspectra.protocol.wire import RejectedError
from tests.browser import open_page
from tests.coordinator.cluster import run_cluster
from tests.polling import wait_until

BANKS = {"bank-9": 9000, "bank-10": 10_000, "bank-2": 200}


async def test_browser_sorts_filters_and_follows_the_round(tmp_path):
    loop = asyncio.get_running_loop()

    def run_in_loop(coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, loop).result()

    def use_dashboard():
        with open_page(url) as page:
            names = page.locator("#banks tbody tr:visible td:first-child")
            expect(page.locator("#reason")).to_contain_text("quorum lacks 60.00%")
            page.get_by_role("button", name="Accounts").click()
            expect(names).to_have_text(["bank-10", "bank-9", "bank-2"])
            page.get_by_role("button", name="Bank", exact=True).click()
            expect(names).to_have_text(["bank-2", "bank-9", "bank-10"])
            page.get_by_role("searchbox").fill("inactive")
            page.get_by_role("searchbox").blur()
            expect(names).to_have_text(["bank-2"])

            run_in_loop(cluster.run_round(1, "bank-9", "bank-10"))
            expect(page.locator("#subtitle")).to_contain_text("Version 2")
            expect(names).to_have_text(["bank-2"])

            page.get_by_role("searchbox").fill("")
            page.locator("#banks").get_by_role("link", name="bank-9").click()
            expect(page.locator("main")).to_contain_text("in 2 of the 2 versions shown")
            expect(page.get_by_role("img", name="degree_laplacian")).to_be_visible()
            page.get_by_role("spinbutton", name="Last version").fill("1")
            page.get_by_role("button", name="Show").click()
            expect(page.locator("main")).to_contain_text("in 1 of the 1 versions shown")

            run_in_loop(cluster.stop_replicas(0))
            expect(page.locator("#connection-error")).to_be_visible()

    async with (
        run_cluster(tmp_path, BANKS, round_deadline=0) as cluster,
        serve_dashboard(tmp_path / "operator", 0) as url,
    ):
        await cluster.run_round(0, "bank-9", "bank-10")
        await asyncio.to_thread(use_dashboard)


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
            (url + "bank?id=<b>", 404, "bank '<b>' is not enrolled"),
            (url + "?first=-1", 400, "first is '-1'"),
        ]:
            async with session.get(target) as response:
                assert response.status == status
                assert text in await response.text()
                assert response.content_type == ("text/html" if status == 200 else "text/plain")


async def test_replica_without_a_majority_says_so(tmp_path):
    async with run_cluster(tmp_path, BANKS, replica_count=3) as cluster:
        await cluster.stop_replicas(1, 2)
        await wait_until(lambda: not cluster.replicas[0].is_ready)
        response = await cluster.request("operator", "GET", "/dashboard/")
        assert b"has no contact with a majority" in response.body
