"""The data directories, backup and banks' state of a stopped consortium of each earlier release.

Each has an open incident and a revoked bank, and from release 0.2 on, packed versions.
"""

import json
import operator
import shutil
from random import Random

import pytest

from fedspectra.protocol.manifest import WEIGHTING_RULES
from fedspectra.simulation.generation import generate_consortium
from tests.faults.cluster import ClusterSettings, observe_cluster
from tests.faults.injection.keys import Replacement
from tests.faults.processes import REPOSITORY_DIRECTORY
from tests.support.upgrade.banks import (
    DATA,
    SETTINGS_CODE,
    count_examples,
    create_client,
    read_flags,
    write_snapshot,
)
from tests.support.upgrade.release_trees import RELEASES
from tests.support.upgrade.releases import (
    restart_process,
    run_command,
    run_python,
    run_released_cluster,
    verify_cluster,
)
from tests.support.upgrade.stored_data import (
    load_stored_data,
    lock_stored_addresses,
    renew_certificates,
)

BANK_IDS = ("bank-000", "bank-001")


async def record_consortium(directory, tree):
    settings_code = SETTINGS_CODE.replace("100_000}", '100_000, "revoked": 1}')
    operator_kit = directory / "kits" / "operator"
    await run_python(tree, "-m", "fedspectra.simulation.prepare")
    async with run_released_cluster(directory, tree, settings_code) as cluster:
        await run_command(tree, "revoke", operator_kit, "revoked")
        for bank in generate_consortium(DATA):
            write_snapshot(directory, bank, 0)
            cluster.loads.append(create_client(directory, bank.bank_id))
            await restart_process(cluster.loads[-1], tree)
        await cluster.wait_for_commits(24)
        flags = await read_flags(cluster)
        header = await cluster.observer.read_json("replica-1", "/v1/versions/latest/header")
        await run_command(tree, "backup", operator_kit, directory / "backup")
        await cluster.stop()
        shutil.copytree(
            directory / "data",
            directory / "kept",
            ignore=shutil.ignore_patterns("*.sock*", "*.tmp"),
        )
    (directory / "kept").rename(directory / "data")
    shutil.rmtree(directory / "history")
    for path in directory.glob("*.log"):
        path.unlink()
    (directory / "expected.json").write_text(json.dumps({"flags": flags, "header": header}))


@pytest.mark.parametrize("release_name", RELEASES)
@pytest.mark.parametrize("source", ["data directories", "survivor", "backup"])
async def test_consortium_continues_with_its_versions_flags_and_revocations(
    tmp_path, monkeypatch, release_name, source
):
    monkeypatch.setenv("PACK_VERSION_COUNT", "4")
    await load_stored_data(
        "consortium", release_name, tmp_path, lambda tree: record_consortium(tmp_path, tree)
    )
    renew_certificates(tmp_path / "kits")
    expected = json.loads((tmp_path / "expected.json").read_text())
    example_counts = count_examples(tmp_path, BANK_IDS)
    assert sorted(expected["flags"]) == [False, True]
    assert release_name == "0.1.0" or (any(example_counts) and any(tmp_path.glob("data/*/packs/*")))
    await run_python(REPOSITORY_DIRECTORY, "-m", "fedspectra.simulation.prepare")

    async with (
        lock_stored_addresses(release_name),
        observe_cluster(tmp_path, ClusterSettings()) as cluster,
    ):
        cluster.replicas = [
            await cluster.add_machine(each, each.name) for each in cluster.addresses
        ]
        if source != "data directories":
            for replica in cluster.replicas[source == "survivor" :]:
                await replica.destroy()
            options = [f"--backup={tmp_path / 'backup'}"] * (source == "backup")
            restore = await cluster.replicas[0].start_restore(*options)
            output, _ = await restore.communicate()
            assert restore.returncode == 0, output
        cluster.loads = [create_client(tmp_path, bank_id) for bank_id in BANK_IDS]
        await cluster.recover_replicas()
        await cluster.wait_for_contributions()

        assert await read_flags(cluster) == expected["flags"]
        assert all(map(operator.ge, count_examples(tmp_path, BANK_IDS), example_counts))
        path = f"/v1/versions/{expected['header']['version']}/header"
        for replica in cluster.replicas:
            assert await cluster.observer.read_json(replica.name, path) == expected["header"]
        if (release_name, source) == ("0.1.0", "data directories"):  # It has the oldest kits.
            for kind in ("operator", "replica"):  # The second also replaces the signing key.
                replacement = Replacement(kind, cluster, Random(0))
                await replacement.run_command()
                await replacement.finish()
        await cluster.stop_load()
        has_earlier_rules = RELEASES[release_name].weighting_rules < WEIGHTING_RULES
        assert ("Versions 1 to " in await verify_cluster(cluster)) == has_earlier_rules
        # This succeeds only if the cluster has the head and the audit log of the earlier backup.
        await run_command(
            REPOSITORY_DIRECTORY, "backup", tmp_path / "kits/operator", tmp_path / "backup"
        )
    backup = json.loads((tmp_path / "backup" / "backup.json").read_bytes())
    assert backup["enrollments"]["revoked"]["revoked"]
    for client in cluster.loads:
        assert "damaged" not in client.log_path.read_text()
