import errno
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from msgspec import structs
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.client import current_state
from fedspectra.client.config import ClientConfig
from fedspectra.client.scoring import gate
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.gate_files import SelectionError
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.client.standby.directives import record_pin
from fedspectra.graph.build import build_graph
from fedspectra.learning import create_initial_parameters
from fedspectra.learning.assessment import Assessment, Verdict, judge_candidate
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.update import ModelVersion
from tests.support.client.scoring.live_scores import wait_for_scores
from tests.support.client.scoring.published import read_latest_scores
from tests.support.client.scoring.publisher import POLICY
from tests.support.learning.small_banks import (
    MODEL,
    create_frames,
    create_graph,
    remove_labels,
    train_federated,
)
from tests.support.polling import wait_until


@pytest.fixture(scope="module")
def parameters():
    return train_federated([create_graph(0, account_count=2000)])


@pytest.fixture(params=["labelled", "unlabelled"])
def graph(request):
    accounts, transfers = create_frames(1, account_count=2000)
    return build_graph(
        accounts if request.param == "labelled" else remove_labels(accounts), transfers
    )


@pytest.fixture
def select_version(tmp_path, graph, parameters):
    """Offer a version whose classifier is scaled by `factor` to the gate of a restarted process."""

    def select(version, factor=1.0, policy=POLICY, **fields):
        scaled = {
            name: values * np.float32(factor if name == "network.classifier.weight" else 1)
            for name, values in parameters.items()
        }
        latest = ModelVersion(version, policy, scaled, None, **fields)
        return VersionGate(tmp_path).select_version(graph, None, latest)

    return select


@pytest.mark.parametrize("factor", [0, -1, np.nan])
def test_bad_version_is_held_until_a_good_one_follows(select_version, factor):
    assert select_version(40).model_version.version == 40

    held = select_version(60, factor)

    assert held.model_version.version == 40 and "version 60 is held back" in held.hold_message
    resumed = select_version(80, 0.98)
    assert (resumed.model_version.version, resumed.hold_message) == (80, None)


def test_slow_decline_never_halves_the_alerts(select_version, graph, tmp_path):
    counts = []
    for index in range(25):
        selection = select_version(40 + index, 0.88**index)
        scores = AccountScorer(graph, selection.model_version, None, tmp_path).score_rows()["score"]
        counts.append((scores > 0.5).sum())

    assert selection.hold_message and selection.model_version.version > 40
    assert min(counts) > counts[0] / 2 > 10


def test_few_alerts_may_halve_unless_the_consortiums_validation_has_fallen(
    select_version, monkeypatch
):
    def assess_epochs(graph, examples, epochs):
        counts = [4 if each.version == 40 else 2 for each in epochs]
        return [Assessment(np.float32(np.arange(5000) < count), np.zeros(0)) for count in counts]

    monkeypatch.setattr(gate, "assess_epochs", assess_epochs)
    select_version(40, published_auprcs=(0.4, 0.38, 0.42))

    held = select_version(41, published_auprcs=(0.4, 0.1, 0.4))

    assert "it scores 2 of 5,000 tested accounts above 0.5, against 4" in held.hold_message
    faster = Policy(model=POLICY.model, training=TrainingSpec(local_steps=1, learning_rate=0.2))
    for auprcs in ((0.4,), (0.4,) * 20):
        assert select_version(42, policy=faster, published_auprcs=auprcs).hold_message
    assert select_version(42, published_auprcs=(0.4, 0.3, 0.4)).model_version.version == 42


def test_suspect_version_is_also_compared_with_the_serving_one(select_version, monkeypatch):
    def assess_epochs(graph, examples, epochs):
        scores = {40: [0.2] * 30, 41: [0.2] * 20 + [0.9] * 3, 42: [0.2] * 30}
        return [Assessment(np.pad(scores[each.version], 500), np.zeros(0)) for each in epochs]

    monkeypatch.setattr(gate, "assess_epochs", assess_epochs)
    for version in (40, 41):
        select_version(version, published_auprcs=(0.4,))

    assert "above 0.5, against 3" in select_version(42, published_auprcs=(0.1,)).hold_message


def test_early_versions_and_a_rollback_pass(select_version):
    select_version(3)
    assert select_version(4, 0).model_version.version == 4
    select_version(40)
    assert select_version(42, 0, rollback_version=41).model_version.version == 42


def test_bank_that_has_started_with_a_bad_version_accepts_a_good_one(select_version):
    select_version(40, 0)
    assert select_version(80).model_version.version == 80


def test_pin_overrides_the_gate_and_becomes_its_reference(select_version, tmp_path):
    weak = select_version(3, 0).model_version
    select_version(40)

    VersionGate(tmp_path).pin_version(replace(weak, version=61))

    assert select_version(62).model_version.version == 61
    assert VersionGate(tmp_path).load_serving_version().version == 61
    assert VersionGate(tmp_path).unpin_version() == 61
    assert select_version(63, 0).model_version.version == 63
    assert VersionGate(tmp_path).unpin_version() is None


def test_new_network_that_release_0_4_has_saved_waits_too(select_version, tmp_path, graph):
    select_version(40)
    model = structs.replace(MODEL, hidden_size=8)
    saved = ModelVersion(42, Policy(model=model), create_initial_parameters(model, 0), None)

    selection = VersionGate(tmp_path).select_version(graph, None, saved)

    assert (selection.model_version.version, selection.hold_message) == (40, None)


def test_damaged_pin_lets_no_other_version_score_until_it_is_downloaded(
    select_version, tmp_path, graph
):
    pinned, latest = (select_version(each).model_version for each in (3, 4))
    VersionGate(tmp_path).pin_version(pinned)
    (tmp_path / "gate" / "pinned.bin").write_bytes(b"damaged")

    with pytest.raises(SelectionError, match=r"no intact copy of the pinned version 3.*unpin"):
        select_version(4)

    VersionGate(tmp_path, {3: pinned}.get).select_version(graph, None, latest)
    assert VersionGate(tmp_path).load_serving_version().version == 3


def test_pin_outlasts_the_loss_of_the_directives(select_version, tmp_path):
    VersionGate(tmp_path).pin_version(select_version(3).model_version)
    (tmp_path / "directives.json").unlink()
    assert select_version(4).model_version.version == 3


def test_version_that_the_other_client_has_pinned_and_unpinned_passes(
    select_version, tmp_path, graph
):
    weak = replace(select_version(3, 0).model_version, version=61)
    select_version(40)
    for version in (61, None):
        record_pin(tmp_path, version)

    selection = VersionGate(tmp_path, {61: weak}.get).select_version(
        graph, None, replace(weak, version=62)
    )

    assert (selection.model_version.version, selection.hold_message) == (62, None)


@pytest.mark.parametrize(
    ("fields", "message"),
    [({"feature_names": ("removed",)}, '"removed"'), ({"architecture": "absent"}, "'absent'")],
)
def test_pin_of_a_version_that_the_bank_cannot_apply_is_refused(bank, monkeypatch, fields, message):
    directory, policy = bank.directory / "state", Policy(model=structs.replace(MODEL, **fields))
    unusable = replace(bank.model_version, policy=policy)
    monkeypatch.setattr(current_state, "fetch_model", lambda *_: unusable)
    config = ClientConfig(kit_directory=directory, state_directory=directory, source=bank.source)

    with pytest.raises(ConfigurationError, match=f"cannot be pinned.*{message}"):
        current_state.pin_model(config, 1)

    assert VersionGate(directory).load_selection() is None


@pytest.mark.parametrize(
    ("alert_count", "loss", "expected"),
    [
        (60, 1.1, None),
        (50, 1, "50 of"),
        (900, 1, "900 of"),
        (100, 2, "2.00 times"),
        (30, 0.5, None),
    ],
)
def test_loss_and_volume_are_each_a_reason_unless_the_loss_is_much_lower(
    alert_count, loss, expected
):
    def create_assessment(alert_count, loss):
        return Assessment(np.float32(np.arange(5000) < alert_count), np.full(500, loss))

    reference = create_assessment(100, 1)
    objection = judge_candidate(
        create_assessment(alert_count, loss), reference, reference
    ).objection

    assert expected in objection if expected else objection is None


def create_sparse_assessment(alert_count, added_losses):
    """Return an assessment of 186 examples, with `added_losses` on the first of them."""
    losses = np.float32(0.05 + np.pad(added_losses, (0, 186 - len(added_losses))))
    return Assessment(np.float32(np.arange(3000) < alert_count), losses)


@pytest.mark.parametrize("is_suspect", [False, True])
@pytest.mark.parametrize(
    "added_losses", [[800] * 5, [40, 40, 22, 20, 18, 12], [17, 5, 2, *[1] * 8], [100]]
)
def test_diverged_version_is_held_if_its_loss_is_in_few_examples(added_losses, is_suspect):
    reference = create_sparse_assessment(32, [])
    diverged = create_sparse_assessment(135, added_losses)

    verdict = judge_candidate(diverged, reference, reference, is_suspect)

    assert "held-out loss" in (verdict.objection or "")


@pytest.mark.xfail(
    reason="the margin of the loss test covers a rise of a few tens of nats in a few examples",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize("added_losses", [[14], [10] * 3, [7] * 6])
def test_diverged_version_is_held_if_its_loss_has_risen_by_tens_of_nats(added_losses):
    reference = create_sparse_assessment(32, [])
    diverged = create_sparse_assessment(135, added_losses)
    diverged = diverged._replace(scores=diverged.scores[::-1])  # No alert of `reference` remains.

    assert judge_candidate(diverged, reference, reference, is_suspect=True).objection


@pytest.mark.parametrize(("mislabelled_count", "loss"), [(1, 22), (3, 14), (9, 9)])
def test_confident_version_passes_despite_mislabelled_examples(mislabelled_count, loss):
    reference = create_sparse_assessment(32, [2] * mislabelled_count)
    confident = create_sparse_assessment(32, [loss] * mislabelled_count)

    assert judge_candidate(confident, reference, reference).objection is None


def test_healthy_version_replaces_a_diverged_reference_for_the_volume():
    healthy = create_sparse_assessment(32, [])
    diverged = create_sparse_assessment(135, [800] * 5)

    verdict = judge_candidate(healthy, healthy, diverged)

    assert verdict == Verdict(None, has_lowest_loss=True, has_most_alerts=True)


def test_suspect_version_raises_the_reference_and_has_no_excuse():
    def create_assessment(alert_count, loss):
        return Assessment(np.float32(np.arange(5000) < alert_count), np.full(500, loss))

    reference = create_assessment(18, 1)

    assert judge_candidate(create_assessment(22, 1), reference, reference, True).has_most_alerts
    assert judge_candidate(create_assessment(5, 0.5), reference, reference, True).objection


async def test_running_client_reports_a_hold_and_follows_a_pin(
    files, create_client, run_rounds, monkeypatch, tmp_path
):
    def judge_version(self, graph, examples, latest, accepted):
        return Verdict("it is bad" if latest.version in (5, 6) else None)

    monkeypatch.setattr(gate.VersionGate, "_judge_version", judge_version)
    monkeypatch.setattr(
        current_state, "fetch_model", lambda _, version: files.create_version(version or 6)
    )
    monkeypatch.setattr("fedspectra.cli.scores.configure_logging", lambda _: None)
    client, path = create_client(), tmp_path / "bank.toml"
    path.write_text('[input]\naccounts = "a"\ntransfers = "t"')

    async def wait_for_state(version, is_held, is_pinned):
        def read_state():
            names = ("scoring_version", "version_held", "version_pinned")
            get_value = client.metrics.registry.get_sample_value
            versions = {*read_latest_scores(client.config.scores_directory)["model_version"]}
            return [versions, *(get_value(f"fedspectra_client_{name}") for name in names)]

        await wait_until(lambda: read_state() == [{version}, version, is_held, is_pinned])

    async def script(run_round):
        await run_round(files.create_version(4))
        await wait_for_scores(client, files, 4)
        await run_round(files.create_version(5))
        await wait_for_state(4, True, False)
        await run_round(files.create_version(6))
        events = {each.event: each for each in await client._notifier._list_conditions()}
        assert events["version_held"].id == "bank-held-since-5"
        for requested_at in (None, 1.0):  # As for `explain`, and for `predict`.
            assert (
                current_state.load_scorer(client.config, None, requested_at)[0].epoch.version == 4
            )
        assert "Pinned" in CliRunner().invoke(app, ["pin-version", str(path), "2"]).output
        await wait_for_state(2, False, True)
        await run_round(files.create_version(7))
        assert "Unpinned" in CliRunner().invoke(app, ["unpin-version", str(path)]).output
        await wait_for_state(7, False, False)

    await run_rounds(script, client)


async def test_rollback_does_not_wait_for_the_gates_idle_time(
    files, create_client, run_rounds, monkeypatch
):
    monkeypatch.setattr("fedspectra.client.scoring.loops._IDLE_FACTOR", 1e9)
    monkeypatch.setattr("fedspectra.client.scoring.loops._MAX_IDLE_SECONDS", 3600)
    client = create_client()

    async def script(run_round):
        for latest in (
            files.create_version(4),
            replace(files.create_version(5), rollback_version=5),
        ):
            await run_round(latest)
            await wait_until(lambda latest=latest: client.health.scoring_version == latest.version)

    await run_rounds(script, client)


@pytest.mark.parametrize("is_client_stopped", [False, True])
def test_rollback_reaches_other_processes_from_a_read_only_state_directory(
    bank, monkeypatch, is_client_stopped
):
    def refuse_write(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    client_gate, graph = (
        VersionGate(directory := bank.directory / "state"),
        bank.graphs.current.graph,
    )
    client_gate.select_version(graph, None, bank.model_version)
    for name in ("rename", "replace"):
        monkeypatch.setattr(Path, name, refuse_write)

    client_gate.select_version(
        graph, None, replace(bank.model_version, version=2, rollback_version=2)
    )

    serving_gate = VersionGate(directory)
    assert serving_gate.load_serving_version() is None
    if is_client_stopped:
        del client_gate
        assert serving_gate.load_serving_version() is None
    else:
        monkeypatch.undo()
        client_gate.save_pending_versions()
        assert serving_gate.load_serving_version().version == 2
        assert [path.name for path in directory.glob("gate/selected-*")] == ["selected-2-2"]
