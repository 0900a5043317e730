import shutil

from benchmarks.detection.generators.economy import Settings, generate_snapshots, plan_consortium
from tests.faults import real_banks
from tests.faults.cluster import run_cluster
from tests.faults.history import Exchange, read_events
from tests.faults.manual_rounds import ManualBank, read_contributors

DATA = Settings(bank_count=1, snapshot_count=1, account_count_range=(1000, 1000))


async def test_bank_that_lost_its_graphs_and_outbox_after_a_receipt_counts_once(tmp_path):
    snapshot = next(generate_snapshots(plan_consortium(DATA)[0]))
    for table in ("accounts", "transfers"):
        real_banks.write_table(tmp_path, "bank", table, getattr(snapshot, table))
    # Each bank has half of the accounts, so a round stays open until the test sends the other.
    settings = real_banks.create_settings(dict.fromkeys(["bank", "other"], snapshot.accounts))

    async with run_cluster(tmp_path, settings) as cluster:
        other = ManualBank(cluster, "other")

        def list_statuses():
            events = read_events(tmp_path / "history")
            return [
                event.status
                for event in events
                if isinstance(event, Exchange) and event.client == "bank" and event.request
            ]

        client = real_banks.create_client(tmp_path, "bank")
        async with real_banks.run_clients(cluster, [client]) as tasks:
            await real_banks.wait_until(tasks, lambda: 200 in list_statuses())
        shutil.rmtree(tmp_path / "state" / "bank")
        client = real_banks.create_client(tmp_path, "bank")
        async with real_banks.run_clients(cluster, [client]) as tasks:
            await real_banks.wait_until(tasks, lambda: 409 in list_statuses())
            for version in (1, 2):
                await other.send_update(version - 1)
                entries = await read_contributors(cluster, version)
                assert entries["bank"]["base_version"] == version - 1
        assert await cluster.check_promises() == []
