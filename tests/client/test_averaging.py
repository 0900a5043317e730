from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from fedspectra.client.averaging import VersionAverager
from fedspectra.client.model_cache import save_model_version
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy
from tests.support.client.version_chain import VersionChain

POLICY = Policy(model=ModelSpec(feature_names=()))
PARAMETERS = {"weight": np.float32([0])}
WITH_AND_WITHOUT_LINEAGE = pytest.mark.parametrize("first_lineage_version", [0, 10**6])


def create_chain(round_count, first_lineage_version=0):
    """Return versions whose one parameter is a thousandth of their trained rounds."""
    chain = VersionChain(POLICY, PARAMETERS, first_lineage_version)
    train_rounds(chain, round_count)
    return chain


def train_rounds(chain, count):
    for _ in range(count):
        chain.train_round()


def compute_averages(chain, directory, versions):
    averager = VersionAverager(chain, directory)
    averaged = (chain.fetch_version(directory, each, averager) for each in versions)
    return [round(1000 * each.averaged_parameters["weight"].item(), 2) for each in averaged]


def test_average_depends_on_the_version_alone_and_downloads_each_version_once(tmp_path):
    chain = create_chain(104)
    assert compute_averages(chain, tmp_path, (3, 100, 101, 104)) == [3, 96.5, 97.5, 100.5]
    assert chain.requested_versions == [*range(99, 92, -1), 103, 102]


def test_average_excludes_the_versions_before_a_rollback(tmp_path):
    chain = create_chain(99)
    chain.roll_back(50)
    train_rounds(chain, 2)
    assert compute_averages(chain, tmp_path, (99, 100, 102)) == [95.5, 50, 51]


def test_unavailable_version_shortens_the_average(tmp_path, caplog):
    chain = create_chain(100)
    chain.lost_version = 97
    assert compute_averages(chain, tmp_path, [100]) == [99]
    assert "only the versions after 97" in caplog.text


@WITH_AND_WITHOUT_LINEAGE
@pytest.mark.parametrize("has_rollback", [False, True])
def test_missed_rollback_is_reported_but_a_change_of_the_policy_is_not(
    tmp_path, first_lineage_version, has_rollback
):
    chain = create_chain(40, first_lineage_version)
    VersionGate(tmp_path).accept_version(chain.fetch_version(tmp_path))
    chain.roll_back(20) if has_rollback else chain.set_policy()
    chain.set_policy()
    chain.train_round(skipped_count=1000)
    train_rounds(chain, 30)
    # Release 0.4 has saved a later version without noticing the rollback.
    save_model_version(tmp_path, replace(chain.latest, version=chain.latest_version - 1))

    assert chain.fetch_version(tmp_path).rollback_version == (41 if has_rollback else 0)


@WITH_AND_WITHOUT_LINEAGE
def test_rounds_of_a_new_network_count_neither_policies_nor_skipped_numbers(
    tmp_path, first_lineage_version
):
    chain = create_chain(40, first_lineage_version)
    chain.start_network(structs.replace(POLICY.model, hidden_size=8), PARAMETERS)
    chain.set_policy()
    chain.train_round(skipped_count=1000)
    chain.train_round()

    latest = chain.fetch_version(tmp_path)

    assert (latest.network_version, latest.trained_round_count) == (41, 2)


@WITH_AND_WITHOUT_LINEAGE
def test_rollback_is_adapted_with_the_settings_of_its_source(tmp_path, first_lineage_version):
    chain, faulty = create_chain(40, first_lineage_version), TrainingSpec(learning_rate=1.0)
    chain.set_policy(training=faulty)
    train_rounds(chain, 5)
    chain.roll_back(41)
    chain.train_round()

    settings = [chain.fetch_version(tmp_path, each).adaptation_training for each in (41, 47, 48)]

    assert settings == [POLICY.training, POLICY.training, faulty]


def test_following_headers_without_a_lineage_takes_no_request_per_round(tmp_path):
    chain = create_chain(100, 10**6)
    save_model_version(tmp_path, chain.fetch_version(tmp_path, 60))
    chain.header_request_count = 0

    compute_averages(chain, tmp_path, range(61, 101))

    assert chain.header_request_count == 0
