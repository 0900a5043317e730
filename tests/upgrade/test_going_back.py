"""The steps of "Going back" in docs/upgrades.md."""

import shutil

from tests.faults.processes import REPOSITORY_DIRECTORY
from tests.upgrade.releases import (
    read_latest_manifest,
    restart_process,
    run_command,
    run_released_cluster,
    start_released_load,
    verify_cluster,
)


async def test_earlier_release_runs_again_after_the_documented_steps(
    tmp_path, release, release_tree
):
    operator_kit, backup_directory = tmp_path / "kits" / "operator", tmp_path / "backup"
    async with run_released_cluster(tmp_path, release_tree) as cluster:
        await start_released_load(cluster, release_tree)
        await run_command(release_tree, "backup", operator_kit, backup_directory)
        for replica in cluster.replicas:
            await restart_process(replica)
            await cluster.wait_until_ready(replica)
        await cluster.wait_for_commits(3)
        await run_command(REPOSITORY_DIRECTORY, "backup", operator_kit, backup_directory)

        for replica in cluster.replicas:
            await replica.destroy()
            replica.source_tree = release_tree
        shutil.copy(
            backup_directory / "backup-before-upgrade.json", backup_directory / "backup.json"
        )
        # The released load derives 32-bit snapshot numbers from the version, unlike a real bank.
        restored, version_floor = cluster.replicas[0], 100_000
        await run_command(
            release_tree,
            *("restore", restored.kit_directory, f"--data-directory={restored.data_directory}"),
            *(f"--backup={backup_directory}", f"--version-floor={version_floor}"),
        )
        await cluster.recover_replicas()
        await cluster.wait_for_contributions()

        manifest = await read_latest_manifest(cluster)
        assert manifest["version"] > version_floor
        assert manifest.get("weighting_rules", 1) == release.weighting_rules
        await verify_cluster(cluster, release_tree)
