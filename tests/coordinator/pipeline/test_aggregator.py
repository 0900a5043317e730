import msgspec
import pytest

from fedspectra.coordinator.pipeline import driver
from fedspectra.coordinator.weighting.messages import StartRound
from fedspectra.coordinator.weighting.process import WeightingProcess
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.weighting import create_initial_state
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until


async def preload_update(cluster, client_id):
    """Return the first replica's aggregator, once it has scored an update for round 2."""
    await cluster.run_round(0, "a", "b")
    await cluster.submit(client_id, 1)
    aggregator = cluster.replicas[0].driver._aggregator
    await wait_until(lambda: aggregator._started_round and aggregator._added_count == 1)
    return aggregator


def get_weights(manifest):
    return {each.client_id: each.weight for each in manifest.contributors}


async def test_round_commits_after_its_weighting_process_is_killed(tmp_path):
    async with run_cluster(tmp_path, {"a": 50, "b": 50}) as cluster:
        (await preload_update(cluster, "a")).process._process.kill()
        assert get_weights(await cluster.run_round(1, "b")) == {"a": 0.5, "b": 0.5}


async def test_account_count_that_changes_after_scoring_is_the_one_that_is_weighed(tmp_path):
    async with run_cluster(tmp_path, {"a": 50, "b": 50}) as cluster:
        await preload_update(cluster, "a")
        await cluster.replicas[0].metadata.change_enrollment(
            "a", lambda enrollment: msgspec.structs.replace(enrollment, account_count=450)
        )
        assert get_weights(await cluster.run_round(1, "b")) == pytest.approx({"a": 0.75, "b": 0.25})


async def test_segment_damaged_after_scoring_is_repaired_before_the_sum(tmp_path, monkeypatch):
    # A standby, whose copy is intact, would otherwise commit the round on a busy machine.
    monkeypatch.setattr(driver, "_TAKEOVER_DELAY", 3600.0)
    async with run_cluster(tmp_path, {"a": 50, "b": 50}, 3) as cluster:
        replica = cluster.replicas[0]
        await wait_until(lambda: not replica.health.is_degraded())
        await preload_update(cluster, "a")
        [batch] = replica.state.batches
        path = replica.store.disk.segment_directory / batch.segment
        content = path.read_bytes()
        path.write_bytes(bytes(len(content)))
        assert get_weights(await cluster.run_round(1, "b")) == {"a": 0.5, "b": 0.5}
        assert path.read_bytes() == content


async def test_failure_of_the_weighting_process_names_its_cause(tmp_path):
    start = StartRound(
        parent_state=b"damaged",
        parent_version=0,
        policy=Policy(model=ModelSpec(feature_names=("x",))),
        revoked_clients=(),
    )
    async with WeightingProcess(tmp_path) as process:
        with pytest.raises(UnavailableError, match="the detector state is damaged"):
            await process.start_round(start)
        await process.start_round(
            msgspec.structs.replace(start, parent_state=create_initial_state())
        )
        assert await process.add_updates([], {}) == set()
