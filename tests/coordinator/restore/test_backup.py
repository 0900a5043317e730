"""A repeated backup only extends its directory, and every backup restores."""

import asyncio
import json
import secrets

import msgspec
import pytest

from fedspectra.coordinator.audit import create_audit_entry
from fedspectra.operator.backup import write_backup
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import AuditRecord, read_backup
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.steps import (
    back_up,
    get_audit_actions,
    open_operator,
    restore_cluster,
    stop_cluster,
)

FORMAT_2_FIELDS = "authority_digest", "version", "header_digest", "enrollments", "audit_log"


def write_format_2(path, **changes):
    """Rewrite the backup file `path` as the earlier releases wrote it."""
    fields = json.loads(path.read_bytes())
    content = {name: fields[name] for name in FORMAT_2_FIELDS} | {"format_version": 2} | changes
    path.write_text(json.dumps(content))


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(("version_floor", "round_count"), [(0, 0), (0, 1), (0, 3), (100, 1)])
async def test_backup_refuses_a_chain_without_its_head(tmp_path, version_floor, round_count):
    """The other chain is shorter, equally long, longer, or skips the number."""
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await back_up(cluster, "initial")
        for version in range(2):
            await cluster.run_round(version, "a")
        await back_up(cluster)
        files = read_files(tmp_path / "backup")
        await stop_cluster(cluster, 0)
        await restore_cluster(cluster, version_floor, "initial")
        for offset in range(round_count):
            await cluster.run_round(version_floor + 1 + offset, "a")
        with pytest.raises(InputError, match=r"has version 2 with .* which the cluster lacks"):
            await back_up(cluster)
        assert read_files(tmp_path / "backup") == files


async def test_backup_of_a_new_cluster_on_empty_disks_keeps_the_earlier_one_restorable(tmp_path):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}, 3) as cluster:
        async with open_operator(cluster) as operator:
            await operator.revoke("b")
        expected = [await cluster.run_round(version, "a") for version in range(2)]
        await back_up(cluster)
        files = read_files(tmp_path / "backup")
        await stop_cluster(cluster, 0, 1, 2)
        for index in range(3):
            (cluster.load_config(index).kit_directory / "started").unlink()
        await cluster.start_replicas(0, 1, 2)
        with pytest.raises(InputError, match="which the cluster lacks"):
            await back_up(cluster)
        assert read_files(tmp_path / "backup") == files

        await stop_cluster(cluster, 0, 1, 2)
        assert (await restore_cluster(cluster, 1000, "backup")).version == 2
        assert [await cluster.wait_for_manifest(version) for version in (1, 2)] == expected
        assert [bank.revoked for bank in (await cluster.get_status()).clients] == [False, True]
        assert await get_audit_actions(cluster) == ["revoke", "restore"]


async def test_backup_refuses_a_cluster_without_its_audit_records(tmp_path):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        await back_up(cluster, "initial")
        async with open_operator(cluster) as operator:
            await operator.revoke("b")
        await back_up(cluster)
        await stop_cluster(cluster, 0)
        await restore_cluster(cluster, 100, "initial")
        with pytest.raises(InputError, match="the audit record 'revoke b'"):
            await back_up(cluster)
        assert read_backup(tmp_path / "backup").enrollments["b"].revoked


async def test_previous_head_stays_restorable(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await back_up(cluster)
        write_format_2(tmp_path / "backup" / "backup.json")
        for version in range(3):
            await cluster.run_round(version, "a")
            await back_up(cluster)
        await back_up(cluster)
        for name, version in (("-previous", 2), ("", 3)):
            await stop_cluster(cluster, 0)
            result = await restore_cluster(cluster, None, f"backup/backup{name}.json")
            assert result.version == version


async def test_concurrent_backups_do_not_share_a_directory(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        results = await asyncio.gather(back_up(cluster), back_up(cluster), return_exceptions=True)
    assert results[0].version == 0
    assert "another `fedspectra backup`" in str(results[1])


async def test_backup_has_the_enrollments_of_its_audit_log(tmp_path):
    """A revocation follows each of the backup's requests."""
    banks = {f"b{index}": 1 for index in range(20)}
    async with (
        run_cluster(tmp_path, banks) as cluster,
        open_operator(cluster) as operator,
        open_operator(cluster) as revoker,
    ):
        send_request, remaining_ids = operator._transport.request, list(banks)

        async def request_and_revoke(*arguments, **options):
            response = await send_request(*arguments, **options)
            await revoker.revoke(remaining_ids.pop())
            return response

        operator._transport.request = request_and_revoke
        await revoker.revoke(remaining_ids.pop())
        backup, _ = await write_backup(operator, tmp_path / "backup")
    revoked_ids = {key for key, enrollment in backup.enrollments.items() if enrollment.revoked}
    assert revoked_ids == {record.subject for record in backup.audit_log} != set()


async def test_restore_applies_a_revocation_that_only_the_audit_log_of_a_backup_has(tmp_path):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        async with open_operator(cluster) as operator:
            enrollments = msgspec.to_builtins(await operator.get_enrollments())
            await operator.revoke("b")
        await back_up(cluster)
        write_format_2(tmp_path / "backup" / "backup.json", enrollments=enrollments)
        await stop_cluster(cluster, 0)
        await restore_cluster(cluster, 100, "backup")
        assert [bank.revoked for bank in (await cluster.get_status()).clients] == [False, True]


async def test_enrollments_and_audit_log_above_the_etcd_request_limit_are_restored(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        replica = cluster.replicas[0]
        for index in range(200):
            codes = tuple(f"{index}-{number}".ljust(64, "€") for number in range(256))
            enrollment = Enrollment(1, secrets.token_hex(32), bank_codes=codes)
            record = AuditRecord(
                recorded_at=0, operator="", action="enroll", subject="", detail=" ".join(codes)
            )
            entry = create_audit_entry(secrets.token_hex(16), [record])
            await replica.metadata.change_enrollments(
                lambda _, changes={f"b{index}": enrollment}: changes, [entry]
            )
        backup = await back_up(cluster)
        for part in (backup.enrollments, backup.audit_log):
            assert len(msgspec.json.encode(part)) > 8 << 20
        await stop_cluster(cluster, 0)
        await restore_cluster(cluster, 100, "backup")
        assert cluster.replicas[0].state.enrollments == backup.enrollments
        assert await get_audit_actions(cluster) == ["enroll"] * 200 + ["restore"]
