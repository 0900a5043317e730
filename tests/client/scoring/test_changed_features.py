"""A bank whose files and model no longer have the same features."""

from contextlib import suppress
from dataclasses import replace
from importlib.metadata import EntryPoint, EntryPoints

import numpy as np
import polars as pl
import pytest
from msgspec import structs

from fedspectra.client import current_state
from fedspectra.client.config import ClientConfig
from fedspectra.client.model_cache import save_model_version
from fedspectra.client.prediction import score_accounts
from fedspectra.client.readiness import ModelReadiness
from fedspectra.client.scoring.explanation import explain_score
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.graph.build import build_graph
from fedspectra.learning import architectures, create_initial_parameters
from fedspectra.protocol.errors import InputError
from tests.support.client.scoring.publisher import POLICY
from tests.support.learning.small_banks import MODEL


def create_version(bank, **fields):
    model = structs.replace(MODEL, **fields)
    parameters = create_initial_parameters(structs.replace(model, architecture="default"), 0)
    policy = structs.replace(POLICY, model=model)
    return replace(bank.model_version, version=2, policy=policy, parameters=parameters)


def follow_version(bank, latest):
    """Do what a starting client does, and return the version that then scores."""
    save_model_version(directory := bank.directory / "state", latest)
    readiness, gate = ModelReadiness(directory), VersionGate(directory)
    for _ in range(3):
        with suppress(InputError):
            readiness.ingest_files(bank.graphs, bank.source, latest)
        selection = gate.select_version(bank.graphs.current.graph, None, latest)
    return selection.model_version.version, readiness.problem


def test_earlier_version_scores_as_before_once_its_feature_has_left_the_store(bank, monkeypatch):
    directory, expected = bank.directory / "state", bank.predict_scores()["score"]
    follow_version(bank, create_version(bank, feature_names=("balance",)))
    assert bank.graphs.current.graph.feature_names == ("balance",)
    monkeypatch.setattr(current_state, "fetch_model", lambda *_: bank.model_version)
    config = ClientConfig(kit_directory=directory, state_directory=directory, source=bank.source)

    scorer, _ = current_state.load_scorer(config, 1, 1.0)

    graph = build_graph(bank.accounts, bank.transfers)
    for scores in (scorer.score_rows(), score_accounts(graph, bank.model_version, directory)):
        np.testing.assert_allclose(scores["score"], expected, rtol=1e-4)
    assert explain_score(scorer, 5, 1, bank.source).score == pytest.approx(expected[5], rel=1e-4)


def test_bank_that_was_offline_while_a_column_was_replaced_resumes(bank):
    assert follow_version(bank, bank.model_version) == (1, None)
    accounts = bank.accounts.drop("risk").with_columns(age=pl.col("balance") + 1)
    accounts.write_parquet(bank.directory / "accounts" / "0.parquet")

    result = follow_version(bank, create_version(bank, feature_names=("balance", "age")))

    assert result == (2, None) and not bank.graphs.store.read_problems()


def test_network_that_cannot_be_imported_leaves_the_bank_on_its_earlier_version(bank, monkeypatch):
    follow_version(bank, bank.model_version)
    entry_point = EntryPoint("broken", "absent_module:Network", architectures.ENTRY_POINT_GROUP)
    monkeypatch.setattr(architectures, "entry_points", lambda group: EntryPoints([entry_point]))
    bank.transfers.tail(1).write_parquet(bank.directory / "transfers" / "1.parquet")

    version, problem = follow_version(bank, create_version(bank, architecture="broken"))

    assert version == 1 and "No module named 'absent_module'" in problem
    assert bank.graphs.current.graph.row_count == bank.transfers.height + 1


def test_text_column_in_the_policy_is_refused_with_the_names_to_list(bank):
    accounts = bank.accounts.with_columns(country=pl.lit("US"))
    accounts.write_parquet(bank.directory / "accounts" / "0.parquet")
    follow_version(bank, bank.model_version)

    _, problem = follow_version(bank, create_version(bank, feature_names=("balance", "country")))

    assert '"country#0" to "country#7"' in problem
