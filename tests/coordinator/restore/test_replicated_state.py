"""Every item of the replicated state survives each kind of restore."""

import shutil

import msgspec
import pytest

from fedspectra.coordinator.audit import record_operation
from fedspectra.coordinator.certificates import read_bank_certificates
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.restore import restore_replica
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.bank_records import CERTIFICATE_PATH, DIRECTIVES_PATH
from fedspectra.protocol.operator import AuditRecord, PolicyChange
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.reconciliation import create_network, run_steps
from tests.support.coordinator.restore.replicated_state import (
    revoke_observer,
    set_quorum,
)
from tests.support.coordinator.restore.steps import (
    back_up,
    get_audit_actions,
    open_operator,
    restore_cluster,
    stop_cluster,
)
from tests.support.polling import wait_until

CURSOR_KEY = "/fedspectra/notifications/version"
KINDS = "backup", "survivor", "survivor without etcd"


async def restore_by_kind(cluster, kind, version_floor=1000):
    await back_up(cluster)
    await cluster.stop_replicas(0)
    await cluster.start_replicas(0)  # A ready replica has every file.
    other_indices = range(1, len(cluster.addresses))
    await stop_cluster(cluster, *other_indices, *[0] * (kind == "backup"))
    if kind == "survivor without etcd":
        shutil.rmtree(cluster.get_data_directory(0) / "etcd")
    await restore_cluster(cluster, version_floor, "backup" if kind == "backup" else None)


async def read_state(cluster):
    replica = cluster.replicas[0]
    await replica.synchronize()
    head, gateway = replica.state.head, replica.member.gateway
    async with open_operator(cluster) as operator:
        return {
            "model": head.header.model_digest,
            "optimizer state": head.header.optimizer_state_digest,
            "detector state": head.header.detector_state_digest,
            "policy": replica.chain.latest.policy,
            "applied acceptances": head.baseline_acceptance_counts,
            "enrollments": await operator.get_enrollments(),
            "audit log": [e for e in await operator.get_audit_log() if e.action != "restore"],
            "incidents": await operator.get_incidents(),
            "webhook cursor": [item.value for item in (await gateway.read_range(CURSOR_KEY)).items],
            "directives": (await cluster.request("b00", "GET", DIRECTIVES_PATH)).body,
            "certificates": await read_bank_certificates(gateway),
            "configuration": replica.config.configuration.signed,
        }


@pytest.mark.parametrize("kind", KINDS)
async def test_restore_keeps_all_replicated_state(tmp_path, kind):
    network, manifests = create_network(), []
    async with run_cluster(tmp_path, dict.fromkeys(network.ids, 100), replica_count=3) as cluster:
        async with open_operator(cluster) as operator:
            await cluster.request("b00", "GET", CERTIFICATE_PATH)
            await cluster.request("b00", "POST", DIRECTIVES_PATH, b"erasures")
            await operator.accept_baseline("b00")
            await run_steps(cluster, network, manifests, 14)
            [incident] = await operator.get_incidents()
            await operator.acknowledge_incident(incident.incident_id, "known")
            await operator.accept_baseline("b02")
            await operator.enroll("revoked", 1, "0" * 64)
            await operator.revoke("revoked")
        await revoke_observer(cluster, "contractor")
        await set_quorum(cluster, 80)
        await cluster.replicas[0].member.gateway.transact(success=[Put(CURSOR_KEY, b"7")])
        expected = await read_state(cluster)
        assert expected["applied acceptances"] == {"b00": 1}
        assert expected["directives"] and expected["certificates"]

        await restore_by_kind(cluster, kind)

        assert await read_state(cluster) == expected
        await run_steps(cluster, network, manifests, 3, skipped_version_count=1001 - 14)
        assert manifests[14].accepted_baselines == ("b02",)
        url, kit = cluster.addresses[0].url, cluster.get_kit_directory("operator")
        await verify_replica(url, kit)


async def test_acceptance_in_a_sealed_round_is_applied_after_a_restore(tmp_path, monkeypatch):
    async def skip_commit(*arguments):
        pass

    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        async with open_operator(cluster) as operator:
            await operator.accept_baseline("a")
        monkeypatch.setattr(cluster.replicas[0].metadata, "commit_version", skip_commit)
        await cluster.submit("a", 0)
        await wait_until(lambda: cluster.replicas[0].state.head.seal)
        await stop_cluster(cluster)
        await restore_cluster(cluster, 100)
        assert (await cluster.run_round(101, "a")).accepted_baselines == ("a",)


@pytest.mark.parametrize(("source_versions", "expected"), [([1], 1), ([3], 2), ([1, 5], 1)])
async def test_older_backup_keeps_the_audited_policy_and_rollback(
    tmp_path, source_versions, expected
):
    """Version 2 is restored. Version 3 is trained from it, and version 5 is the first rollback."""
    async with run_cluster(tmp_path, {"a": 1}) as cluster, open_operator(cluster) as operator:
        for version in range(2):
            await cluster.run_round(version, "a")
        await back_up(cluster)
        await cluster.run_round(2, "a")
        await cluster.run_round(3, "a")
        for index, source_version in enumerate(source_versions):
            await operator.roll_back(source_version)
            await cluster.run_round(5 + 2 * index, "a")
        await set_quorum(cluster, 80)
        await stop_cluster(cluster)

        result = await restore_cluster(cluster, 100, "backup", discard_later_data=True)

        version = 102 if expected == 2 else 103
        assert f"version {version} keeps the later policy" in result.detail
        assert cluster.replicas[0].chain.latest.policy.rounds.quorum_percent == 80
        assert await operator.get_model(version) == await operator.get_model(expected)
        assert (await cluster.run_round(version, "a")).policy.rounds.quorum_percent == 80
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))


async def test_restore_names_an_audited_policy_whose_files_are_lost(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await set_quorum(cluster, 80)
        digest = cluster.replicas[0].state.head.header.manifest_digest
        await stop_cluster(cluster)
        (cluster.get_data_directory(0) / "blobs" / digest).unlink()
        assert "the policy of version 1 is lost" in (await restore_cluster(cluster, 100)).detail


async def test_any_surviving_data_directory_keeps_an_observer_revoked(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=3) as cluster:
        await back_up(cluster)
        await revoke_observer(cluster, "contractor")
        await cluster.stop_replicas(2)
        await cluster.start_replicas(2)  # A ready replica has saved every revocation.
        await stop_cluster(cluster, 0, 1)
        shutil.rmtree(cluster.get_data_directory(2) / "etcd")
        await restore_cluster(cluster, 100, "backup")
        assert await get_audit_actions(cluster) == ["restore", "revoke-observer"]


@pytest.mark.parametrize("is_saved_by_release_0_2", [False, True])
async def test_key_that_release_0_1_readmitted_stays_enrolled_until_its_next_revocation(
    tmp_path, is_saved_by_release_0_2
):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        replica = cluster.replicas[0]
        key_digest = replica.state.enrollments["b"].key_digest
        for action, prefix in (("revoke", ""), ("enroll", "1 accounts, ")):
            detail = f"{prefix}key {key_digest}"
            record = AuditRecord(
                recorded_at=0, operator="operator", action=action, subject="b", detail=detail
            )
            await record_operation(replica.member.gateway, action, record)
        if is_saved_by_release_0_2:
            (directory := cluster.get_data_directory(0) / "revoked-keys-v1").mkdir()
            (directory / f"{key_digest}.b").touch()
        for _ in range(2):
            await cluster.stop_replicas(0)
            await cluster.start_replicas(0)
            await cluster.run_round(cluster.replicas[0].state.version, "a", "b")

        await back_up(cluster)
        async with open_operator(cluster) as operator:
            await operator.revoke("b")
        await cluster.stop_replicas(0)
        await cluster.start_replicas(0)
        await stop_cluster(cluster)
        shutil.rmtree(cluster.get_data_directory(0) / "etcd")
        await restore_cluster(cluster, 100, "backup")
        assert cluster.replicas[0].state.enrollments["b"].revoked


async def test_key_that_only_release_0_2_has_saved_is_revoked_again(tmp_path):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        key_digest = cluster.replicas[0].state.enrollments["b"].key_digest
        await cluster.stop_replicas(0)
        (directory := cluster.get_data_directory(0) / "revoked-keys-v1").mkdir()
        (directory / f"{key_digest}.b").touch()
        await cluster.start_replicas(0)
        assert cluster.replicas[0].state.enrollments["b"].revoked
        assert await get_audit_actions(cluster) == ["revoke"]


@pytest.mark.parametrize("kind", KINDS)
async def test_request_that_was_applied_before_a_restore_changes_nothing(tmp_path, kind):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        policy = cluster.replicas[0].chain.latest.policy
        await set_quorum(cluster, 70)
        body = msgspec.json.encode(PolicyChange(operation_id="1" * 32, policy=policy))
        await cluster.request("operator", "PUT", "/v1/policy", body)
        await set_quorum(cluster, 90)
        await restore_by_kind(cluster, kind)
        await cluster.request("operator", "PUT", "/v1/policy", body)
        assert cluster.replicas[0].chain.latest.policy.rounds.quorum_percent == 90
        assert await get_audit_actions(cluster) == ["set-policy"] * 3 + ["restore"]


async def test_newer_backup_after_mistaken_restores_keeps_its_changes(tmp_path):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        await back_up(cluster, "older")
        async with open_operator(cluster) as operator:
            await operator.revoke("b")
        newer = await back_up(cluster, "newer")
        await stop_cluster(cluster, 0)
        for _ in range(2):
            await restore_replica(cluster.load_config(0), 100, tmp_path / "older")
        await restore_cluster(cluster, 100, "newer")
        assert cluster.replicas[0].state.enrollments == newer.enrollments
        assert "revoke" in await get_audit_actions(cluster)


async def test_restore_names_a_policy_of_a_branch_that_the_earlier_restore_has_not_read(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        await back_up(cluster)
        await set_quorum(cluster, 80)
        await stop_cluster(cluster)
        branch = cluster.get_data_directory(0).rename(tmp_path / "branch")
        await restore_cluster(cluster, 100, "backup")
        await stop_cluster(cluster)
        options = {"source_paths": [branch], "discard_later_data": True}

        repeated = await restore_replica(cluster.load_config(0), 200, None, **options)
        result = await restore_cluster(cluster, 200, **options)

        for each in (repeated, result):
            assert "the set-policy of version 1 is lost, so repeat it" in each.detail
        await stop_cluster(cluster)
        assert "lost" not in (await restore_cluster(cluster, 300)).detail
