"""Each header records the latest rollback, and the age of its network."""

from msgspec import UNSET
from msgspec.structs import astuple, replace

from fedspectra.client.downloads import VersionClient
from fedspectra.coordinator.storage.lineages import read_lineage
from fedspectra.protocol.lineage import Lineage
from fedspectra.transport import Transport
from tests.support.coordinator.model_changes import MODEL, SMALLER, WIDER, run_consortium
from tests.support.coordinator.restore.steps import back_up, restore_cluster, stop_cluster

EXPECTED_LINEAGES = [
    (0, 0, 0, 0),
    (0, 0, 0, 0),  # A proposal of another feature.
    (0, 0, 1, 2),
    (0, 0, 1, 2),  # Its switch.
    (0, 0, 2, 4),
    (0, 0, 2, 4),  # A proposal of another network.
    (0, 0, 3, 6),
    (0, 7, 0, 7),  # Its switch.
    (0, 7, 1, 8),
    (0, 7, 2, 9),
    (10, 7, 1, 8),  # A rollback to version 8.
    (10, 7, 1, 8),  # A new policy.
    (10, 7, 2, 12),
    (10, 7, 2, 12),  # A proposal of the rollback to version 2.
    (14, 0, 1, 2),  # Its switch.
    (14, 0, 2, 15),
]


async def commit_history(consortium):
    cluster, operator = consortium.cluster, consortium.operator
    await consortium.switch_model(WIDER)
    await consortium.run_round(3, WIDER)
    await consortium.propose_model(SMALLER)
    await consortium.run_round(5, WIDER, a=5, b=5)
    await cluster.wait_for_manifest(7)
    await consortium.run_round(7, SMALLER)
    policy = (await consortium.run_round(8, SMALLER)).policy
    await operator.roll_back(8)
    await operator.set_policy(replace(policy, rounds=replace(policy.rounds, staleness_limit=5)))
    await consortium.run_round(11, SMALLER)
    await operator.roll_back(2)
    await cluster.wait_for_manifest(14)
    await consortium.run_round(14, MODEL)


async def check_derived_lineages(chain, monkeypatch):
    """Compare the recorded lineages with the derived ones, for an upgrade at each version."""
    headers = {version: await chain.read_header(version) for version in chain.versions}
    for upgrade_version in [*headers, max(headers) + 1]:

        async def read_header(version, upgrade_version=upgrade_version):
            header = headers[version]
            return header if version >= upgrade_version else replace(header, lineage=UNSET)

        with monkeypatch.context() as patch:
            patch.setattr(chain, "read_header", read_header)
            lineages = [await read_lineage(chain, version) for version in headers]
        assert lineages == [header.lineage for header in headers.values()]


async def test_recorded_lineage_equals_that_derived_for_headers_of_release_0_4(
    tmp_path, monkeypatch
):
    async with run_consortium(tmp_path) as consortium:
        await commit_history(consortium)
        chain = consortium.cluster.replicas[0].chain
        headers = [await chain.read_header(version) for version in chain.versions]
        assert [astuple(each.lineage) for each in headers] == [(*e, ()) for e in EXPECTED_LINEAGES]
        await check_derived_lineages(chain, monkeypatch)


async def test_restore_records_its_skipped_numbers_and_a_repeated_rollback(tmp_path, monkeypatch):
    async with run_consortium(tmp_path) as consortium:
        cluster = consortium.cluster
        for base_version in range(3):
            await consortium.run_round(base_version)
        await back_up(cluster)
        await consortium.operator.roll_back(1)
        await stop_cluster(cluster)

        await restore_cluster(cluster, 100, "backup", discard_later_data=True)

        assert astuple((await cluster.wait_for_manifest(101)).lineage) == (0, 0, 3, 3, ((4, 101),))
        assert astuple((await cluster.wait_for_manifest(102)).lineage) == (102, 0, 1, 1, ())
        await check_derived_lineages(cluster.replicas[0].chain, monkeypatch)


def test_bounded_ranges_cover_the_numbers_of_every_restore():
    lineage = Lineage()
    for version in range(10, 210, 10):
        lineage = lineage.add_restore(version - 5, version)

    assert lineage.skipped_ranges == ((6, 130), *((end - 4, end) for end in range(140, 210, 10)))


async def test_bank_reads_a_header_by_its_version(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        await consortium.run_round(0)
        cluster = consortium.cluster
        async with Transport(cluster.get_kit_directory("a")) as transport:
            client, chain = VersionClient(transport), cluster.replicas[0].chain
            assert await client.fetch_version_header(0, None) == await chain.read_header(0)
            assert await client.fetch_version_header(2, None) is None
