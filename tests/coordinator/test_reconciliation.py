import dataclasses
import shutil

import msgspec
import pytest

from fedspectra.coordinator.restore import restore_replica
from fedspectra.operator import OperatorClient
from fedspectra.operator.backup import write_backup
from fedspectra.operator.certificates import create_observer_kit
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.mailbox import MAILBOX_PATH, MailboxReply, MailboxRequest
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import create_update, encode_update, run_cluster
from tests.support.coordinator.reconciliation import create_network, run_steps
from tests.support.reconciliation import Rounds


def list_flagged(manifest):
    return [each.client_id for each in manifest.contributors if each.flagged]


async def test_failover_changes_no_score_and_an_observer_recomputes_the_weights(tmp_path):
    network, manifests = create_network(), []
    async with run_cluster(tmp_path, dict.fromkeys(network.ids, 100), replica_count=3) as cluster:
        await run_steps(cluster, network, manifests, 8)
        await cluster.stop_replicas(0)
        await run_steps(cluster, network, manifests, 7)
        rounds = Rounds(network)
        for step, manifest in enumerate(manifests):
            entries = rounds.run_steps([step]).entries.values()
            assert [(each.evidence, each.counterparty_counts) for each in entries] == [
                (each.evidence, each.counterparty_counts) for each in manifest.contributors
            ]
        assert list_flagged(manifests[-1]) == ["b02"]
        create_observer_kit(tmp_path / "operator", "auditor", tmp_path / "auditor")
        verifier = await verify_replica(cluster.addresses[2].url, tmp_path / "auditor")
        assert verifier.version_count == 16


async def test_restore_keeps_an_incident_and_later_ones_are_found(tmp_path):
    network, manifests = create_network(), []
    network.scale_rows(4, 0.8, 18)
    async with run_cluster(tmp_path, dict.fromkeys(network.ids, 100)) as cluster:
        await run_steps(cluster, network, manifests, 12)
        async with OperatorClient(cluster.get_kit_directory("operator")) as operator:
            await write_backup(operator, tmp_path / "backup")
        config = cluster.replicas[0].config
        await cluster.stop_replicas(0)
        shutil.rmtree(cluster.get_data_directory(0))
        await restore_replica(config, 12, tmp_path / "backup")
        await cluster.start_replicas(0)
        await run_steps(cluster, network, manifests, 12, skipped_version_count=1)
    assert [list_flagged(manifests[step]) for step in (11, 17)] == [["b02"], ["b02"]]
    assert list_flagged(manifests[-1]) == ["b02", "b04"]
    assert sum(len(each.incidents) for each in manifests[-1].contributors) == 2


async def test_counts_of_release_0_3_are_dropped_and_refused_from_a_later_release(tmp_path):
    def create_body(release):
        report = msgspec.structs.replace(create_update().report, release=release)
        return (
            encode_update("a", 0, dataclasses.replace(create_update(), report=report)) + b"\0\x80"
        )

    async with run_cluster(tmp_path, {"a": 100}) as cluster:
        with pytest.raises(RejectedError, match="followed by a zero byte"):
            await cluster.request("a", "POST", "/v1/updates", create_body("0.4.0"))
        await cluster.request("a", "POST", "/v1/updates", create_body("0.3.0"))
        (entry,) = (await cluster.wait_for_manifest(1)).contributors
        assert (entry.release, entry.evidence) == ("0.3.0", {})


async def test_ambiguous_bank_codes_are_refused(tmp_path):
    async with run_cluster(tmp_path, dict.fromkeys(("b00", "b01", "b03"), 100)) as cluster:
        async with OperatorClient(cluster.get_kit_directory("operator")) as operator:
            enrollments = await operator.get_enrollments()
            await operator.enroll("b00", 100, enrollments["b00"].key_digest, ["DEUTDEFFXXX"])
            await operator.enroll("b00", 200, enrollments["b00"].key_digest)
            for code, message in (
                ("deutdeff", "names 'b00'"),
                ("b03", "names 'b03'"),
                (" ", "invalid"),
            ):
                with pytest.raises(RejectedError, match=message):
                    await operator.enroll("b01", 100, enrollments["b01"].key_digest, [code])
        body = msgspec.msgpack.encode(MailboxRequest())
        response = await cluster.request("b00", "POST", MAILBOX_PATH, body)
        members = msgspec.msgpack.decode(response.body, type=MailboxReply).members
        assert members == {"b00": ("B00", "DEUTDEFF")}
