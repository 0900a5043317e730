"""Upgrades of the replicas of a consortium that the released commit created and ran."""

from fedspectra.protocol.manifest import MANIFEST_FORMAT_VERSION, WEIGHTING_RULES
from tests.faults.observer import wait_until
from tests.faults.processes import REPOSITORY_DIRECTORY
from tests.support.upgrade.releases import (
    read_latest_manifest,
    restart_process,
    run_command,
    run_released_cluster,
    start_released_load,
    verify_cluster,
)


async def test_rolling_upgrade_keeps_the_promises_through_a_kill_in_the_migration(
    tmp_path, release, release_tree
):
    async with run_released_cluster(tmp_path, release_tree) as cluster:
        await start_released_load(cluster, release_tree)
        first, second, last = cluster.replicas
        for replica in (first, second):
            await restart_process(replica)
            await cluster.wait_until_ready(replica)
            await cluster.wait_for_commits(3)
            manifest = await read_latest_manifest(cluster)
            assert manifest["weighting_rules"] == release.weighting_rules
            assert "lineage" not in manifest
        await verify_cluster(cluster, release_tree)

        for replica in (first, second):
            replica.send_command(
                "arm_failpoint", step="replicate_version", moment="after", action="crash"
            )
        await last.kill()
        await wait_until(
            "a replica dies in the first new commit",
            lambda: not (first.is_running and second.is_running),
        )
        for replica in cluster.replicas:
            await restart_process(replica)
        await cluster.wait_for_commits()
        manifest = await read_latest_manifest(cluster)
        assert manifest["weighting_rules"] == WEIGHTING_RULES
        assert manifest["lineage"]["trained_round_count"] == manifest["round"]

        await restart_process(last, release_tree)
        await wait_until("the released replica exits", lambda: last.has_failed)
        await restart_process(last)
        refusal = f"has format version 6, expected {release.head_format_version}"
        assert refusal in last.log_path.read_text()
        await restart_process(cluster.loads[0])
        await cluster.wait_until_ready(last)
        await cluster.wait_for_contributions()
        has_earlier_rules = release.weighting_rules < WEIGHTING_RULES
        assert ("by earlier rules" in await verify_cluster(cluster)) == has_earlier_rules
        assert await cluster.check_promises() == []


async def test_stream_incident_stays_open_in_a_live_upgrade_with_banks_of_both_releases(
    tmp_path, release_tree
):
    def find_entry(manifest):
        return next((e for e in manifest["contributors"] if e["client_id"] == "bank-0003"), None)

    async with run_released_cluster(tmp_path, release_tree) as cluster:

        async def has_flag(is_flagged):
            entry = find_entry(await read_latest_manifest(cluster))
            return entry and entry["flagged"] == is_flagged

        await start_released_load(cluster, release_tree, is_stream=True)
        *upgraded, last = cluster.replicas
        for replica in upgraded:
            await restart_process(replica)
            await cluster.wait_until_ready(replica)
        await cluster.wait_until("no incident is open", lambda: has_flag(False))
        await cluster.wait_until("an incident opens", lambda: has_flag(True))
        first_version = await cluster.observer.read_latest_version(last.name)
        await restart_process(last)
        await cluster.wait_until_ready(last)
        await restart_process(cluster.loads[0])
        await cluster.wait_for_commits(3)
        await cluster.wait_for_contributions()

        earlier_entries, later_entries = [], []
        last_version = await cluster.observer.read_latest_version(last.name)
        for version in range(max(first_version - 16, 1), last_version + 1):
            path = f"/v1/versions/{version}/manifest"
            manifest = await cluster.observer.read_json(last.name, path)
            if entry := find_entry(manifest):
                is_later = manifest["format_version"] == MANIFEST_FORMAT_VERSION
                (later_entries if is_later else earlier_entries).append(entry)
        assert earlier_entries[-1]["flagged"] and later_entries[0]["flagged"]
        await verify_cluster(cluster)
        assert await cluster.check_promises() == []


async def test_released_backup_restores_with_every_version(tmp_path, release, release_tree):
    async with run_released_cluster(tmp_path, release_tree) as cluster:
        await start_released_load(cluster, release_tree)
        await run_command(
            release_tree, "backup", tmp_path / "kits" / "operator", tmp_path / "backup"
        )
        for replica in cluster.replicas:
            await replica.destroy()
            replica.source_tree = REPOSITORY_DIRECTORY

        options = f"--backup={tmp_path / 'backup'}", "--version-floor=1000"
        restore = await cluster.replicas[0].start_restore(*options)
        output, _ = await restore.communicate()

        assert restore.returncode == 0, output
        await cluster.recover_replicas()
        await cluster.wait_for_contributions()
        has_earlier_rules = release.weighting_rules < WEIGHTING_RULES
        assert ("Versions 1 to " in await verify_cluster(cluster)) == has_earlier_rules


async def test_replica_returns_to_the_earlier_release_before_the_takeover(tmp_path, release_tree):
    async with run_released_cluster(tmp_path, release_tree) as cluster:
        await start_released_load(cluster, release_tree)
        await restart_process(replica := cluster.replicas[0])
        await cluster.wait_until_ready(replica)
        await restart_process(replica, release_tree)
        await cluster.wait_until_ready(replica)
        await cluster.wait_for_commits()
        assert await cluster.check_promises() == []
