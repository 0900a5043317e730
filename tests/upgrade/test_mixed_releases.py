"""Processes of this release beside those of an earlier one."""

import asyncio
import subprocess
import sys

import pytest

from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.wire import RejectedError
from fedspectra.transport import Transport, Upload
from tests.support.upgrade import release_trees
from tests.support.upgrade.release_trees import Release, extract_release
from tests.support.upgrade.releases import restart_process, run_released_cluster


async def test_only_an_upgraded_replica_refuses_an_update_as_invalid(tmp_path, release_tree):
    body = b"a body that no release decodes"
    upload = Upload(
        compute_digest(body), f"/v1/updates/0/{compute_digest(body)}?bytes=1", needs_admission=False
    )
    async with (
        run_released_cluster(tmp_path, release_tree) as cluster,
        Transport(tmp_path / "kits" / "banks" / "bank-0000") as transport,
    ):
        for replica in cluster.replicas[:2]:
            await restart_process(replica)
            await cluster.wait_until_ready(replica)
        await cluster.wait_until_ready(cluster.replicas[2])
        with pytest.raises(UnavailableError, match="needs an upgrade"):
            await transport.request("POST", "/v1/updates", body, timeout=10, upload=upload)

        await restart_process(cluster.replicas[2])
        with pytest.raises(RejectedError) as error:
            await transport.request("POST", "/v1/updates", body, timeout=120, upload=upload)
        assert error.value.code == "invalid"


@pytest.mark.parametrize("release_arguments", [[], ["0.2.9"]])
async def test_weighting_process_refuses_a_replica_of_another_release(tmp_path, release_arguments):
    command = [sys.executable, "-m", "fedspectra.coordinator.weighting", tmp_path, tmp_path]
    result = await asyncio.to_thread(
        subprocess.run, [*command, *release_arguments], input="", capture_output=True, text=True
    )
    assert result.returncode == 1
    assert "was installed over the running replica" in result.stderr


@pytest.mark.parametrize(
    ("has_whole_history", "expected"), [(True, AssertionError), (False, pytest.skip.Exception)]
)
def test_missing_release_commit_skips_only_in_a_shallow_clone(
    tmp_path, monkeypatch, has_whole_history, expected
):
    monkeypatch.setattr(release_trees, "has_whole_history", lambda: has_whole_history)
    with pytest.raises(expected, match="lacks commit 0000000"):
        extract_release(Release("0.0.0", "0000000", 1, 1), tmp_path)
