"""Chromium, through `fedspectra dashboard`, against a live cluster."""

import asyncio
import re
from urllib.parse import urlsplit

from playwright.sync_api import expect

from fedspectra.coordinator.dashboard import routes
from fedspectra.operator import OperatorClient
from tests.support.browser import open_page
from tests.support.coordinator.cluster import create_update, run_cluster
from tests.support.coordinator.dashboard.browser import (
    run_dashboard,
    run_in_loop,  # noqa: F401
)
from tests.support.coordinator.incidents.rounds import run_round
from tests.support.polling import wait_until

BANKS = {"a": 9000, "b": 10_000, "c-2": 200, "c-10": 100}


async def test_refresh_updates_the_rows_and_keeps_what_the_user_did(tmp_path, run_in_loop):  # noqa: F811
    def use_dashboard():
        with run_dashboard(tmp_path) as url, open_page(url) as page:
            page.set_viewport_size({"width": 390, "height": 800})
            names, search = (
                page.locator("#banks tbody tr:visible td:first-child"),
                page.get_by_role("searchbox"),
            )
            page.get_by_role("button", name="Bank", exact=True).click()
            expect(names).to_have_text(["a", "b", "c-2", "c-10"])
            page.get_by_role("button", name="Accounts").click()
            expect(names).to_have_text(["b", "a", "c-2", "c-10"])
            assert names.first.bounding_box()["x"] > 0
            page.get_by_role("spinbutton", name="Last version").fill("1")
            search.fill("flagged")
            search.select_text()
            expect(page.locator("#no-match")).to_be_visible()

            run_in_loop(run_round(cluster, 1, is_faulty=True))

            expect(names).to_have_text(["a"])
            expect(search).to_be_focused()
            assert search.evaluate("input => input.selectionEnd - input.selectionStart") == 7
            assert page.locator("#banks").evaluate("table => table.parentNode.scrollLeft") > 0
            expect(page.get_by_role("spinbutton", name="Last version")).to_have_value("1")
            page.locator("#attention table").get_by_role("link", name="a").click()
            expect(page.locator(".diagnosis")).to_contain_text("duplicates of about 25%")
            expect(page.locator("svg[role=img]:visible")).to_have_count(4)
            expect(page.locator("main")).to_contain_text("in 2 of the 2 versions shown")
            page.go_back()
            page.reload()
            expect(names).to_have_text(["a"])
            page.goto(f"{url}bank?id=a&last=1")
            expect(page.locator("main")).to_contain_text("in 1 of the 1 versions shown")

    async with run_cluster(tmp_path, BANKS, round_deadline=0) as cluster:
        await run_round(cluster, 0, is_faulty=False)
        await asyncio.to_thread(use_dashboard)


async def test_suspended_and_stopped_banks_are_shown_as_such(tmp_path, monkeypatch):
    def use_dashboard():
        with run_dashboard(tmp_path) as url, open_page(url) as page:
            expect(page.locator("#row-a .badge")).to_have_text(["flagged", "suspended"])
            expect(page.locator("#warning-suspended a")).to_have_text(["a"])
            expect(page.locator("#row-c-2 .badge")).to_have_text(["absent"])
            expect(page.locator("#row-b .badge")).to_have_text(["healthy"])
            expect(page.locator("#round")).to_contain_text("0 of 3 banks have reported")
            expect(page.locator("#round")).to_contain_text("with 46.6% of the accounts")
            page.locator("#row-a a").click()
            expect(page.locator("h1 .badge")).to_have_text(["flagged", "suspended"])
            expect(page.locator(".diagnosis")).to_contain_text(re.compile(r"Started 2027-01-15"))

    # No bank reports while the page is open, which would otherwise count as a stall.
    monkeypatch.setattr(routes, "_find_awaited_banks", lambda *_: ())
    async with run_cluster(tmp_path, BANKS, round_deadline=0) as cluster:
        await cluster.submit("c-2", 0, create_update())
        await run_round(cluster, 0, is_faulty=False)
        await run_round(cluster, 1, is_faulty=True)
        async with OperatorClient(cluster.get_kit_directory("operator")) as operator:
            await operator.set_suspension("a", is_suspended=True)
        await asyncio.to_thread(use_dashboard)


async def test_filters_links_and_layout_of_a_narrow_page(tmp_path):
    def use_dashboard():
        with run_dashboard(tmp_path) as url, open_page(url.removesuffix("/")) as page:
            page.set_viewport_size({"width": 390, "height": 800})
            expect(page.locator("#attention")).to_contain_text(long_id)
            assert page.evaluate("document.documentElement.scrollWidth") == 390
            assert page.locator("svg.large text").first.bounding_box()["height"] >= 9
            rows = page.locator(".sortable tbody tr:visible")
            page.get_by_role("searchbox").fill(" flagged ")
            page.get_by_role("link", name="Last 300").click()
            page.wait_for_url(re.compile("count=300"))
            expect(rows).to_have_count(1)
            page.get_by_role("button", name="Show").click()
            page.wait_for_url(re.compile("first="))
            expect(rows).to_have_count(1)

            page.get_by_role("link", name="Incidents").click()
            for text in (rows.locator("code").inner_text(), "2027-01-15"):
                page.get_by_role("searchbox").fill("no such incident")
                expect(rows).to_have_count(0)
                page.get_by_role("searchbox").fill(text)
                expect(rows).to_have_count(1)

    long_id = "w" * 60
    async with run_cluster(tmp_path, BANKS | {long_id: 100}, round_deadline=0) as cluster:
        await run_round(cluster, 0, is_faulty=True)
        await asyncio.to_thread(use_dashboard)


async def test_stall_marks_every_missing_bank_and_follows_a_revocation(tmp_path, run_in_loop):  # noqa: F811
    def use_dashboard():
        with run_dashboard(tmp_path) as url, open_page(url) as page:
            expect(page.locator("#reason")).to_contain_text("quorum lacks 60.00%")
            expect(page.locator("#banks").get_by_text("not reported")).to_have_count(1000)
            run_in_loop(cluster.revoke("bank-7"))
            expect(page.locator("#row-bank-7")).to_contain_text("revoked")

    banks = {f"bank-{index}": 100 for index in range(1000)}
    async with run_cluster(tmp_path, banks, round_interval=300, round_deadline=0) as cluster:
        await asyncio.to_thread(use_dashboard)


async def test_pages_explain_an_outage_and_recover_from_it(tmp_path, run_in_loop):  # noqa: F811
    def use_dashboard():
        with run_dashboard(tmp_path) as url:
            pass
        with run_dashboard(tmp_path, urlsplit(url).port), open_page(f"{url}bank?id=none") as page:
            page.get_by_role("link", name="All banks").click()
            page.locator("#row-a a").click()
            run_in_loop(cluster.stop_replicas(1, 2))
            expect(page.locator("#majority")).to_be_visible()
            page.get_by_role("link", name="All banks").click()
            expect(page.locator("#reason")).to_contain_text("waits for a majority of the replicas")

            run_in_loop(cluster.stop_replicas(0))
            expect(page.locator("#connection-error")).to_be_visible()
            page.reload()
            expect(page.locator("body")).to_contain_text("No replica answers")
            run_in_loop(cluster.start_replicas(0, 1, 2))
            expect(page.locator("#banks")).to_be_visible()

    async with run_cluster(tmp_path, BANKS, replica_count=3) as cluster:
        await asyncio.to_thread(use_dashboard)


async def test_restarted_replica_keeps_an_absent_banks_flag_and_the_rounds_age(tmp_path):
    banks = {"a": 1, "b": 9}
    async with run_cluster(tmp_path, banks, staleness_limit=1, round_deadline=5.0) as cluster:
        await run_round(cluster, 0, is_faulty=True)
        for version in range(1, 4):
            await cluster.run_round(version, "b")
        await asyncio.sleep(1)
        before = await cluster.get_status()

        await cluster.stop_replicas(0)
        await cluster.start_replicas(0)
        await wait_until(lambda: cluster.replicas[0].incidents.version == 4)

        after = await cluster.get_status()
        assert [client.flagged for client in after.clients] == [True, False]
        assert after.round.elapsed_seconds > before.round.elapsed_seconds
