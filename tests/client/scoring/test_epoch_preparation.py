"""A large bank scores parts under its present epoch until the next one has all of its messages."""

from dataclasses import replace

import numpy as np
import polars as pl
import pytest

from fedspectra.client.scoring import incremental
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.graph import memory
from fedspectra.graph.transfers import Overlay
from fedspectra.learning import ascending_pass, messages
from fedspectra.learning.inputs import builder
from fedspectra.repair import Repair
from fedspectra.repair.changes import Change
from fedspectra.system import memory_limit
from tests.support.client.scoring.published import has_scores, read_latest_scores
from tests.support.client.scoring.publisher import ACCOUNT_COUNT


@pytest.fixture(autouse=True)
def prepare_small_graphs(monkeypatch):
    monkeypatch.setattr(incremental, "_MIN_PREPARED_NODE_COUNT", 0)
    monkeypatch.setattr(messages, "BATCH_SIZE", 50)
    monkeypatch.setattr(ascending_pass, "_CHUNK_SIZE", 50)
    monkeypatch.setattr(messages, "_STEP_CHUNK_COUNT", 3)


def change_version(bank):
    earlier = bank.model_version
    parameters = {name: values * np.float32(0.9) for name, values in earlier.parameters.items()}
    bank.model_version = replace(earlier, version=earlier.version + 1, parameters=parameters)
    return earlier


def check_final_scores(bank):
    bank.publish_until_idle()
    assert has_scores(bank.output_directory, bank.predict_scores())
    versions = read_latest_scores(bank.output_directory)["model_version"]
    assert set(versions) == {bank.model_version.version}


def limit_memory(bank, monkeypatch, spare_bytes_per_node):
    graph = bank.graphs.current.graph
    limit = graph.storage.client_bytes + spare_bytes_per_node * graph.node_count
    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: limit)


@pytest.mark.parametrize("spare_bytes_per_node", [180, 500, 2000])
def test_each_part_has_the_exact_scores_of_its_version_throughout_the_change(
    bank, monkeypatch, spare_bytes_per_node
):
    limit_memory(bank, monkeypatch, spare_bytes_per_node)
    versions, seen = {1: change_version(bank), 2: bank.model_version}, []
    for index in range(10):
        bank.model_version = versions[2]
        bank.deliver_transfer(index, index + 100)
        scores = bank.publish_once()[0]

        seen.append(scores["model_version"][0])
        bank.model_version = versions[seen[-1]]
        assert sorted(scores["account_id"]) == [index, index + 100]
        expected = bank.predict_scores()["score"][scores["account_id"]]
        np.testing.assert_allclose(scores["score"], expected, 1e-5)
    assert seen == sorted(seen) and seen.count(1) > 2 and seen.count(2) > 2
    check_final_scores(bank)


@pytest.mark.parametrize("cause", ["version", "part"])
@pytest.mark.parametrize(
    ("spare_bytes_per_node", "min_share", "max_share"),
    [(180, 1, 1), (500, 0.2, 0.8), (2000, 0, 0)],
)
def test_second_sweep_samples_only_the_accounts_that_the_first_could_not_keep(
    bank, monkeypatch, cause, spare_bytes_per_node, min_share, max_share
):
    limit_memory(bank, monkeypatch, spare_bytes_per_node)
    if cause == "version":
        change_version(bank)
    else:
        bank.deliver_transfer(5, 590)
    while not ((current := bank.publisher._scorer._pass) and current.has_messages):
        bank.publish_once()
    sample_nodes, counts = builder.sample_nodes, []

    def count_nodes(tables, nodes, *arguments):
        counts.append(len(nodes))
        return sample_nodes(tables, nodes, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(builder, "sample_nodes", count_nodes)
        bank.publish_until_idle()

    assert min_share <= sum(counts) / ACCOUNT_COUNT <= max_share
    check_final_scores(bank)


@pytest.mark.parametrize("step_count", range(1, 16, 2))
def test_pass_never_publishes_an_accounts_score_from_before_its_last_part(bank, step_count):
    change_version(bank)
    for _ in range(step_count):
        bank.publish_once()
    bank.deliver_transfer(5, 590)
    expected = bank.predict_scores()["score"]

    frames = []
    while bank.publisher.is_due(bank.model_version):
        frames += bank.publish_once()

    scores = pl.concat(frames).filter(pl.col("account_id").is_in([5, 590]), model_version=2)
    assert len(scores) >= 2
    np.testing.assert_allclose(scores["score"], expected[scores["account_id"]], 1e-4)
    check_final_scores(bank)


def list_versions_until_idle(bank):
    versions = []
    while bank.publisher.is_due(bank.model_version):
        versions += [each for scores in bank.publish_once() for each in scores["model_version"]]
    return versions


def test_versions_that_come_during_a_pass_wait_for_its_end_and_all_but_the_last_are_skipped(bank):
    for _ in range(3):
        change_version(bank)
        bank.publish_once()

    assert list_versions_until_idle(bank) == [2] * ACCOUNT_COUNT + [4] * ACCOUNT_COUNT
    check_final_scores(bank)


@pytest.mark.parametrize("cause", ["pin", "rollback"])
def test_revoked_version_scores_no_account(bank, cause):
    earlier = change_version(bank)
    assert not bank.publish_once() and not bank.publish_once()
    bank.model_version = earlier
    if cause == "rollback":
        bank.model_version = replace(earlier, version=3, rollback_version=3)

    assert list_versions_until_idle(bank) == [bank.model_version.version] * ACCOUNT_COUNT
    check_final_scores(bank)


@pytest.mark.parametrize("cause", ["erasure", "reread", "growth"])
def test_preparation_gives_way_to_a_change_that_ends_the_present_epoch(bank, cause):
    change_version(bank)
    assert not bank.publish_once() and not bank.publish_once()
    if cause == "erasure":
        EpochStore(bank.directory / "state").erase_epochs()
    elif cause == "reread":
        bank.accounts.reverse().write_parquet(bank.directory / "accounts" / "0.parquet")
        bank.transfers[1:].write_parquet(bank.directory / "transfers" / "0.parquet")
    else:
        bank.deliver_part("transfers", bank.transfers)
    bank.deliver_transfer(5, 9)

    scores = pl.concat(bank.publish_once())

    assert set(scores["model_version"]) == {bank.model_version.version}
    check_final_scores(bank)


def test_bank_without_memory_for_two_tables_changes_its_epoch_at_once(bank, monkeypatch):
    limit_memory(bank, monkeypatch, 150)
    change_version(bank)

    assert set(pl.concat(bank.publish_once())["model_version"]) == {2}


@pytest.mark.parametrize("is_repair_later", [False, True])
def test_version_applies_if_a_repair_takes_the_memory_of_its_messages(
    bank, monkeypatch, is_repair_later
):
    limit_memory(bank, monkeypatch, 180)
    change_version(bank)
    if is_repair_later:
        with monkeypatch.context() as patch:
            patch.setattr(bank.publisher, "_is_pass_due", lambda: False)
            bank.publish_once()
    rows = np.arange(0, len(bank.transfers), 6, dtype=np.uint32)
    monkeypatch.setattr(memory, "_BYTES_PER_HIDDEN_ROW", 160)  # As with 24 rows per account.
    graph = bank.graphs.store.get_latest().with_overlay(Overlay(rows))
    bank.graphs.publish_repair(Repair(graph, (Change("copy", rows),)))

    check_final_scores(bank)
