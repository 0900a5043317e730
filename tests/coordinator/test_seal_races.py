"""An update that is recorded just before a seal gets its bank's acceptance."""

from fedspectra.coordinator.rounds.state import create_sealed_head
from tests.coordinator.cluster import run_cluster
from tests.coordinator.restore.steps import open_operator


async def test_seal_from_an_earlier_view_misses_no_acceptance(tmp_path):
    async with run_cluster(tmp_path, {"a": 9, "late": 1}) as cluster:
        replica = cluster.replicas[0]
        async with open_operator(cluster) as operator:
            await operator.accept_baseline("late")
        await replica.synchronize()
        basis = replica.metadata.view
        await cluster.submit("late", 0)
        await replica.metadata.seal_round(basis, create_sealed_head(basis.state))
        assert replica.state.head.seal is None
        assert (await cluster.run_round(0, "a")).accepted_baselines == ("late",)
