import asyncio
import dataclasses

from msgspec.structs import replace
from yarl import URL

from fedspectra.coordinator.incidents.notifier import Notifier
from fedspectra.protocol.model import ValidationMetrics
from tests.support.coordinator.cluster import create_update, run_cluster

BANKS = dict.fromkeys("abc", 10)


async def test_operator_is_told_of_a_fallen_validation_and_of_holding_banks(tmp_path):
    async with run_cluster(tmp_path, BANKS, wait_for_all_clients=True) as cluster:
        notifier = Notifier(cluster.replicas[0], URL("http://127.0.0.1/unused"))

        async def run_rounds(*auprcs, holding=""):
            """Return the text of each notification that holds afterwards, by its id."""
            for auprc in auprcs:
                version = (await cluster.get_status()).head.version
                update = dataclasses.replace(
                    create_update(), validation=ValidationMetrics(auprc=auprc)
                )
                reports = {
                    key: replace(update.report, holds_version=key in holding) for key in BANKS
                }
                await asyncio.gather(
                    *(
                        cluster.submit(key, version, dataclasses.replace(update, report=each))
                        for key, each in reports.items()
                    )
                )
                await cluster.wait_for_manifest(version + 1)
            return {
                each.id: each.text
                for each in await notifier._list_conditions()
                if each.event == "model_degraded"
            }

        assert (
            await run_rounds(0.02, 0.3, 0.3, 0.4, 0.3, 0.45, 0.3, 0.4, 0.1, 0.4, holding="a") == {}
        )
        fallen = await run_rounds(0.05, 0.05)
        assert "from 0.300 to 0.150" in fallen["validation-fallen-since-12"]
        both = await run_rounds(0.1, holding="ab")
        assert both.keys() == {"validation-fallen-since-12", "versions-held-since-13"}
        assert "2 of 3 banks" in both["versions-held-since-13"]
        assert (
            b"fedspectra_holding_banks 2.0"
            in (await cluster.request("operator", "GET", "/metrics")).body
        )
        assert await run_rounds(0.4, 0.4, 0.4) == {}
