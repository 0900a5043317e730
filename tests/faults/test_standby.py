"""Each bank has two clients under load, of which none, one or both send updates."""

import signal
from random import Random

from tests.faults import history
from tests.faults.cluster import ClusterSettings, run_cluster
from tests.faults.injection.catalog import inject_fault
from tests.faults.load import LoadProcess, Workload


async def test_standbys_take_over_within_two_rounds_and_nothing_counts_twice(tmp_path):
    async with run_cluster(tmp_path, ClusterSettings()) as cluster:
        counts, random = cluster.settings.account_counts, Random(0)
        clients = sorted(counts, key=counts.get)
        small_banks = clients[:3]
        cluster.loads = [
            LoadProcess(tmp_path, small_banks, Workload(is_stream=True, delay_probability=0)),
            LoadProcess(tmp_path, clients[3:], Workload(is_stream=True)),
        ]
        await cluster.start_processes()
        await cluster.wait_for_contributions()
        primaries = [*cluster.loads]
        await cluster.start_standbys(Workload(is_stream=True))
        await cluster.wait_until(
            "every standby has a version",
            lambda: len([*tmp_path.glob("standby-state/*/*")]) >= len(clients),
        )

        # The rounds commit without the small banks, and so never pass their deadline.
        await cluster.wait_for_commits()
        await primaries[0].kill()
        await cluster.wait_for_commits(1)
        last_version = cluster.observer.latest_version
        await cluster.wait_for_contributions()
        events = history.read_events(tmp_path / "history")
        trainings = [each for each in events if isinstance(each, history.Training)]
        for bank in small_banks:
            bases = [each.base_version for each in trainings if each.client == f"{bank} (standby)"]
            assert min(bases) <= last_version + 2

        primaries[1].send_signal(signal.SIGSTOP)  # Without these banks, no round has a quorum.
        await cluster.wait_for_contributions()
        for name in ("crash_at record_update after", "kill_all_replicas", "pause_minority"):
            await inject_fault(cluster, name, random)  # This also resumes the primaries.
        await cluster.wait_for_contributions()
        assert await cluster.check_promises() == []
