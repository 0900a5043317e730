"""Real clients that only map their bank columns, through a lost mailbox and a restart."""

import asyncio
import json

import numpy as np
import polars as pl
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.transport.failover import order_replicas
from tests.faults import real_banks
from tests.faults.client_network import CURRENT_CLIENT
from tests.faults.cluster import run_cluster

BANKS = ("banka", "bankb", "bankc", "bank-2")
ACCOUNT_COUNT, ROW_COUNT = 300, 24_000
COLUMNS = {"src_bank": "src_bank", "dst_bank": "dst_bank"}


def create_ledger():
    rng = np.random.default_rng(0)
    columns = {"timestamp": 20_000 * 86_400 + np.sort(rng.integers(5 * 86_400, size=ROW_COUNT))}
    for side in ("src", "dst"):
        columns[side] = rng.integers(len(BANKS) * ACCOUNT_COUNT, size=ROW_COUNT)
        columns[f"{side}_bank"] = np.array(BANKS)[columns[side] // ACCOUNT_COUNT]
    return pl.DataFrame(columns | {"amount": rng.integers(1, 10**5, ROW_COUNT) / 100})


async def list_disagreements(directory, bank):
    arguments = ["disagreements", str(directory / "kits" / "banks" / bank), "--json"]
    CURRENT_CLIENT.set(bank)
    result = await asyncio.to_thread(CliRunner().invoke, app, arguments, catch_exceptions=False)
    return {(each["counterparty"], each["kind"]) for each in json.loads(result.stdout)}


async def test_drop_is_flagged_and_listed_until_it_is_corrected(tmp_path):
    ledger, accounts = create_ledger(), {}

    def write_transfers(bank, kept_share):
        rows = ledger.filter(pl.any_horizontal(pl.col(*COLUMNS) == bank))
        rows = rows.filter(pl.int_range(pl.len()) % 100 < 100 * kept_share)
        real_banks.write_table(tmp_path, bank, "transfers", rows)

    for index, bank in enumerate(BANKS):
        ids = index * ACCOUNT_COUNT + pl.int_range(ACCOUNT_COUNT, eager=True)
        accounts[bank] = pl.DataFrame(
            {"account_id": ids, "f0": ids % 7, "label": (ids % 20 == 0).cast(int)}
        )
        real_banks.write_table(tmp_path, bank, "accounts", accounts[bank])
        write_transfers(bank, 0.85 if bank == "bank-2" else 1)
    settings = real_banks.create_settings(accounts, round_deadline=5.0, min_contributors=4)
    expected = {(bank, "missing") for bank in BANKS[:3]}

    async with run_cluster(tmp_path, settings) as cluster:

        def create_clients():
            return [real_banks.create_client(tmp_path, each, columns=COLUMNS) for each in BANKS]

        async def read_incidents():
            name, version = cluster.replicas[0].name, cluster.observer.latest_version
            manifest = await cluster.observer.read_json(name, f"/v1/versions/{version}/manifest")
            return [
                (entry["client_id"], "closed_version" not in incident)
                for entry in manifest["contributors"]
                for incident in entry.get("incidents", ())
                if "missing_daily_rows" in incident["evidence"]
            ]

        async def wait_for_list(tasks, listed):
            for _ in range(40):
                await real_banks.wait_for_commit(cluster, tasks)
                if await list_disagreements(tmp_path, "bank-2") == listed:
                    return
            raise AssertionError(f"the list is not {listed}")

        async with real_banks.run_clients(cluster, create_clients()) as tasks:
            await wait_for_list(tasks, expected)
            assert await list_disagreements(tmp_path, "banka") == set()
            await order_replicas(cluster.replicas, "bank-2")[0].kill()  # It has the list.
            await wait_for_list(tasks, expected)
            await cluster.recover_replicas()
        async with real_banks.run_clients(cluster, create_clients()) as tasks:
            for _ in range(6):
                await real_banks.wait_for_commit(cluster, tasks)
            assert await read_incidents() == [("bank-2", True)]
            await wait_for_list(tasks, expected)
            write_transfers("bank-2", 1)
            await wait_for_list(tasks, set())
            await real_banks.wait_for_commit(cluster, tasks)
            assert await read_incidents() == [("bank-2", False)]
        assert await cluster.check_promises() == []
