"""What replicas of release 0.3 have stored: packs, control totals and the operator's changes."""

import json

import pytest

from tests.faults.cluster import verify_versions
from tests.faults.processes import REPOSITORY_DIRECTORY
from tests.support.upgrade.release_trees import RELEASES, extract_release
from tests.support.upgrade.releases import (
    restart_process,
    run_command,
    run_released_cluster,
    start_released_load,
)


@pytest.mark.parametrize("source", ["stopped replicas", "survivor", "backup"])
async def test_packed_versions_and_revocations_of_release_0_3_are_kept(
    tmp_path, monkeypatch, source
):
    monkeypatch.setenv("PACK_VERSION_COUNT", "4")
    tree = extract_release(RELEASES["0.3.0"])
    operator_kit, backup_directory = tmp_path / "kits" / "operator", tmp_path / "backup"
    async with run_released_cluster(tmp_path, tree) as cluster:
        first, *others = cluster.replicas
        await start_released_load(cluster, tree, is_stream=True)
        await run_command(tree, "revoke", operator_kit, "bank-0001")
        await cluster.wait_until(
            "2 packs exist", lambda: len([*first.data_directory.glob("packs/*")]) >= 2
        )
        await run_command(tree, "backup", operator_kit, backup_directory)
        backup = json.loads((backup_directory / "backup.json").read_bytes())

        if source == "stopped replicas":
            for replica in cluster.replicas:
                await replica.kill()
                replica.source_tree = REPOSITORY_DIRECTORY
            await cluster.recover_replicas()
        else:
            await restart_process(first, tree)  # A ready replica has every version.
            await cluster.wait_until_ready(first)
            await (first.destroy() if source == "backup" else first.kill())
            for replica in others:
                await replica.destroy()
            options = [f"--backup={backup_directory}"] * (source == "backup")
            restore = await first.start_restore("--version-floor=100000", *options)
            output, _ = await restore.communicate()
            assert restore.returncode == 0, output
            for replica in cluster.replicas:
                replica.source_tree = REPOSITORY_DIRECTORY
            await cluster.recover_replicas()
        await restart_process(cluster.loads[0])
        await cluster.wait_for_contributions()

        await cluster.stop_load()
        # This succeeds only if the cluster has the head and the audit log of the earlier backup.
        await run_command(REPOSITORY_DIRECTORY, "backup", operator_kit, backup_directory)
        extended = json.loads((backup_directory / "backup.json").read_bytes())
        assert extended["version"] > backup["version"]
        assert extended["enrollments"] == backup["enrollments"]
        assert extended["enrollments"]["bank-0001"]["revoked"]
        await verify_versions(tmp_path)
        await cluster.wait_until(
            "the totals are deleted", lambda: not any(first.data_directory.glob("totals/*"))
        )
