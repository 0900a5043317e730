import asyncio
import json

import pytest
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.coordinator.incidents import log
from fedspectra.protocol.wire import RejectedError
from fedspectra.transport import Transport
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.incidents.rounds import BANKS, START_TIME, run_round
from tests.support.polling import wait_until


async def run_command(*arguments):
    result = await asyncio.to_thread(
        CliRunner().invoke, app, list(map(str, arguments)), catch_exceptions=False
    )
    return result.stdout


async def test_incident_is_listed_acknowledged_exported_and_closed(tmp_path):
    kit = tmp_path / "operator"
    async with run_cluster(tmp_path, BANKS) as cluster:
        assert await run_command("incidents", kit) == "No incidents.\n"
        await run_round(cluster, 0, is_faulty=True)
        (opened,) = json.loads(await run_command("incidents", kit, "--json"))
        assert (opened["bank_id"], opened["kind"], opened["rate"]) == ("a", "duplicate", 0.25)
        assert (opened["started_at"], opened["ended_at"]) == (START_TIME, None)

        await run_command("acknowledge", kit, opened["incident_id"], "--note", "ticket 7")
        assert "OPEN   'ticket 7'" in await run_command("incidents", kit, "--open")
        text = await run_command("incidents", kit, opened["incident_id"])
        assert "about 2027-01-15 08:00" in text and "Advice" in text and "ticket" not in text
        with pytest.raises(RejectedError, match="there is no incident"):
            await run_command("acknowledge", kit, "other")

        await run_round(cluster, 1, is_faulty=False)
        (closed,) = json.loads(await run_command("incidents", kit, "--json"))
        assert (closed["resolution"], closed["note"]) == ("fixed", "ticket 7")
        assert closed["ended_at"] == pytest.approx(START_TIME + 7200, abs=300)


async def test_every_replica_has_the_same_log_whatever_its_cache_holds(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "_SAVE_INTERVAL", 2)
    async with run_cluster(tmp_path, BANKS, replica_count=3) as cluster:
        for version in range(3):
            await run_round(cluster, version, is_faulty=version != 1)
        await cluster.revoke("a")
        await cluster.run_round(3, "b")
        for index in (1, 2):
            await cluster.stop_replicas(index)
            if index == 2:
                path = cluster.get_data_directory(index) / "incidents"
                path.write_bytes(path.read_bytes().replace(b"25%", b"99%"))
            await cluster.start_replicas(index)
        await wait_until(
            lambda: all(each.incidents.version == 4 for each in cluster.replicas.values())
        )

        first, *others = [await replica.read_incidents() for replica in cluster.replicas.values()]

        assert [report.resolution for report in first] == ["fixed", "revoked"]
        assert others == [first, first]


async def test_replica_far_behind_takes_the_index_of_a_peer(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "_SAVE_INTERVAL", 1)
    async with run_cluster(tmp_path, BANKS, replica_count=3) as cluster:
        for version in range(3):
            await run_round(cluster, version, is_faulty=version != 1)
        peer_log = cluster.replicas[0].incidents
        await wait_until(lambda: all(r.incidents.version == 3 for r in cluster.replicas.values()))
        await cluster.stop_replicas(2)
        (cluster.get_data_directory(2) / "incidents").unlink(missing_ok=True)
        monkeypatch.setattr(log, "find_changed_reports", lambda *_: {})
        await cluster.start_replicas(2)
        await wait_until(lambda: cluster.replicas[2].incidents.version == 3)

        assert len(peer_log.list_reports()) == 2
        assert cluster.replicas[2].incidents.list_reports() == peer_log.list_reports()


async def test_observer_can_monitor_but_not_change_or_read_the_mailbox(tmp_path):
    kit = tmp_path / "observer"
    async with run_cluster(tmp_path, BANKS) as cluster:
        await run_round(cluster, 0, is_faulty=True)
        await run_command("create-observer", tmp_path / "operator", "monitor", "--output", kit)
        assert "duplicate" in await run_command("incidents", kit)
        assert "Verified 2" in await run_command("verify", cluster.addresses[0].url, "--kit", kit)
        async with Transport(kit) as transport:
            for path in ("/metrics", "/dashboard/", "/v1/status"):
                assert (await transport.request("GET", path)).status == 200
            for method, path in [
                ("POST", "/v1/mailbox"),
                ("POST", "/v1/updates"),
                ("POST", "/v1/proofs"),
                ("POST", "/v1/rollbacks"),
                ("POST", "/v1/incidents/any/acknowledgements"),
                ("PUT", "/v1/enrollments/a"),
                ("PUT", "/v1/policy"),
            ]:
                with pytest.raises(RejectedError, match="has the role observer"):
                    await transport.request(method, path)

            await run_command("revoke-observer", tmp_path / "operator", "monitor")
            with pytest.raises(RejectedError, match="observer 'monitor' is revoked"):
                await transport.request("GET", "/metrics")


async def test_bank_lists_only_its_own_incidents_without_the_note(tmp_path):
    async with run_cluster(tmp_path, BANKS) as cluster:
        await run_round(cluster, 0, is_faulty=True)
        (report,) = json.loads(await run_command("incidents", tmp_path / "operator", "--json"))
        await run_command(
            "acknowledge", tmp_path / "operator", report["incident_id"], "--note", "x"
        )
        lists = {}
        for bank_id in "ab":
            (path := tmp_path / "bank.toml").write_text(
                f'kit_directory = "{cluster.get_kit_directory(bank_id)}"\n'
                '[input]\naccounts = "input/a.csv"\ntransfers = "input/t.csv"\n'
            )
            lists[bank_id] = json.loads(await run_command("incidents", path, "--json"))

    acknowledged_at = lists["a"][0]["acknowledged_at"]
    assert lists == {"a": [report | {"acknowledged_at": acknowledged_at, "note": None}], "b": []}
    assert acknowledged_at
