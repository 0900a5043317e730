"""Which features a bank ingests while its accounts table keeps its stored rows."""

import dataclasses

import pytest
from msgspec.structs import replace

from fedspectra.client.readiness import ModelReadiness
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.protocol.errors import InputError
from fedspectra.tables.sources.local import LocalSource


def remove_last_feature(version):
    model = replace(version.policy.model, feature_names=version.policy.model.feature_names[:-1])
    return dataclasses.replace(version, policy=replace(version.policy, model=model))


def test_missing_column_holds_no_accounts_once_the_model_has_dropped_it(tmp_path, files):
    graphs, version = ScoredGraphs(tmp_path), files.create_version(0)
    *names, dropped_name = files.policy.model.feature_names
    ModelReadiness(tmp_path).ingest_files(graphs, files.source, version)
    files.accounts.drop(dropped_name).write_parquet(files.source.accounts)
    with pytest.raises(InputError, match=dropped_name):
        ModelReadiness(tmp_path).ingest_files(graphs, files.source, version)

    ModelReadiness(tmp_path).ingest_files(graphs, files.source, remove_last_feature(version))

    assert graphs.current.graph.feature_names == tuple(names)
    assert not graphs.store.read_problems()


def test_transfers_continue_beside_vanished_accounts_after_a_feature_is_removed(tmp_path, files):
    graphs, version = ScoredGraphs(tmp_path), files.create_version(0)
    ModelReadiness(tmp_path).ingest_files(graphs, files.source, version)
    files.accounts.head(40).write_parquet(files.source.accounts)
    ModelReadiness(tmp_path).ingest_files(graphs, files.source, version)
    files.append_part()

    ModelReadiness(tmp_path).ingest_files(graphs, files.source, remove_last_feature(version))

    graph = graphs.current.graph
    assert (graph.account_count, graph.transfer_count) == (len(files.accounts), files.row_count)


def test_outage_that_ends_between_two_reads_abandons_no_model(tmp_path, files, monkeypatch):
    version, readiness = files.create_version(0), ModelReadiness(tmp_path)
    earlier, latest = version.policy.model, remove_last_feature(version).policy.model
    list_parts = LocalSource.list_parts

    def fail_once(_):
        monkeypatch.setattr(LocalSource, "list_parts", list_parts)
        raise InputError("the source is unreachable")

    monkeypatch.setattr(LocalSource, "list_parts", fail_once)
    arguments = latest, [latest, earlier], files.source, earlier.feature_names
    assert readiness._find_abandoned_models(*arguments) == {}
