"""The weighting process scores a backlog in forked processes, with the same result."""

import pytest

from fedspectra.coordinator.rounds.records import Seal, StoredUpdate
from fedspectra.coordinator.storage.disk import compute_checksum
from fedspectra.coordinator.weighting.messages import PendingUpdate, StartRound
from fedspectra.coordinator.weighting.process import WeightingProcess
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.weighting import create_initial_state
from tests.support.coordinator.cluster import encode_update

COUNTS = {f"bank-{index:03}": 100 + index for index in range(800)}
POLICY = Policy(model=ModelSpec(feature_names=("x",)))


def write_updates(directory, version, create_body=encode_update):
    updates = []
    for name, count in COUNTS.items():
        (directory / name).write_bytes(body := create_body(name, version))
        stored = StoredUpdate(name, version, "", count / 7, 0, len(body), compute_checksum(body))
        updates.append(PendingUpdate(name, stored, count))
    return updates


async def start_round(process, state, version):
    await process.start_round(
        StartRound(parent_state=state, parent_version=version, policy=POLICY, revoked_clients=())
    )


async def test_result_does_not_depend_on_the_size_of_the_requests(tmp_path):
    seal = Seal(account_counts=COUNTS, accepted_baselines=(), revoked_clients=())
    state = create_initial_state()
    async with WeightingProcess(tmp_path) as process:
        for version in range(2):
            updates, results = write_updates(tmp_path, version), []
            for length in (100, len(updates)):
                await start_round(process, state, version)
                for start in range(0, len(updates), length):
                    assert not await process.add_updates(updates[start : start + length], {})
                results.append(
                    (await process.weigh_updates(seal, 0), await process.encode_weights())
                )
            assert results[0] == results[1]
            assert results[0][0].keys() == COUNTS.keys()
            state = results[0][1].detector_state


async def test_damaged_segment_or_failure_in_a_forked_process_is_reported(tmp_path):
    updates = write_updates(tmp_path, 0)
    (tmp_path / "bank-001").unlink()
    async with WeightingProcess(tmp_path) as process:
        await start_round(process, create_initial_state(), 0)
        assert await process.add_updates(updates, {}) == {"bank-001"}
        updates = write_updates(
            tmp_path, 0, lambda name, _: b"?" if name == "bank-001" else encode_update(name, 0)
        )
        with pytest.raises(UnavailableError, match="the weighting process failed"):
            await process.add_updates(updates, {})
