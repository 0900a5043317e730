"""Complete banks ingest, train and serve scores while their processes and the replicas fail."""

import subprocess
import sys
from random import Random

from tests.faults.bank_machines import create_dataset_settings, run_bank_machines
from tests.faults.cluster import run_cluster
from tests.faults.history import ScoreRequest
from tests.faults.injection.catalog import inject_fault


async def test_served_scores_follow_their_versions_through_crashes(tmp_path, monkeypatch):
    for name in ("NUMBA_NUM_THREADS", "POLARS_MAX_THREADS"):
        monkeypatch.setenv(name, "1")
    dataset = tmp_path / "dataset"
    options = ["--append", "--banks=2", "--min-accounts=500", "--size-ratio=1.2", "--snapshots=40"]
    subprocess.run([sys.executable, "-m", "fedspectra", "generate", dataset, *options], check=True)
    async with (
        run_cluster(tmp_path, create_dataset_settings(dataset)) as cluster,
        run_bank_machines(cluster, dataset) as banks,
    ):
        first, second = banks.machines

        async def wait_for_reply(machine, version=0):
            machine.reply = None
            await cluster.wait_until(
                f"{machine.name} serves version {version}",
                lambda: machine.reply and machine.reply["model_version"] >= version,
            )

        await banks.wait_for_first_scores()
        await wait_for_reply(first, 2)
        await first.client.kill()
        await second.server.kill()
        await wait_for_reply(first)
        await first.server.kill()
        await first.server.start()
        await wait_for_reply(first)  # From the stored state, without a client.
        await inject_fault(cluster, "kill_all_replicas", Random(0))  # It restarts every process.
        await banks.compare_final_scores()
        assert await cluster.check_promises() == []
    servers = {each.process_id for each in cluster.record.events[ScoreRequest]}
    assert len(servers) == 4
