"""An update that a round has accepted before a rollback does not undo that rollback."""

import pytest

from fedspectra.operator.verification import verify_replica
from tests.support.coordinator.cluster import create_update, run_cluster
from tests.support.coordinator.restore.steps import open_operator

DIVERGED = create_update(1e4)


@pytest.mark.parametrize("has_later_update", [True, False])
async def test_diverged_update_is_clipped_after_a_rollback(tmp_path, has_later_update):
    async with (
        run_cluster(tmp_path, {"a": 1, "b": 1}, quorum_percent=100) as cluster,
        open_operator(cluster) as operator,
    ):
        healthy_norm = (await cluster.run_round(0, "a", "b")).contributors[0].update_norm
        for bank in "ab":
            await cluster.submit(bank, 1, DIVERGED)
        await cluster.wait_for_manifest(2)
        await cluster.submit("a", 2, DIVERGED)
        assert await operator.roll_back(1) == 3

        await (
            cluster.submit("b", 3)
            if has_later_update
            else operator.set_suspension("b", is_suspended=True)
        )

        entry = (await cluster.wait_for_manifest(4)).contributors[0]
        read_model = cluster.replicas[0].chain.read_model
        assert (await read_model(4) != await read_model(1)) == has_later_update
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))
    assert entry.clip_factor * entry.update_norm == pytest.approx(
        3 * healthy_norm * has_later_update
    )
