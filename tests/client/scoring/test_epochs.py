"""Under one model version, a score changes only if the account's neighborhood does."""

from dataclasses import replace

import numpy as np
import polars as pl
import pytest
from typer.testing import CliRunner

from fedspectra import api
from fedspectra.cli.main import app
from fedspectra.client.scoring import epochs
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.learning import create_initial_parameters
from fedspectra.learning.epoch import compute_relative_distance, fit_epoch
from tests.support.client.scoring.published import has_scores
from tests.support.file_limits import limit_file_size
from tests.support.learning.small_banks import MODEL


def get_epoch(bank, store=None):
    store = store or EpochStore(bank.directory / "state")
    return store.get_epoch(*bank.graphs.get_newest(), bank.model_version)


def measure_smoothing(bank):
    """Return the distance of the bank's adaptation from one that has no history."""
    fresh = fit_epoch(*bank.graphs.get_newest(), bank.model_version)
    return compute_relative_distance(fresh.adaptation, get_epoch(bank).adaptation)


def advance_version(bank, **changes):
    version = bank.model_version.version + 1
    bank.model_version = replace(bank.model_version, version=version, **changes)


def relabel_account(bank):
    bank.deliver_part("labels", bank.accounts[5].select("account_id", label=1 - pl.col("label")))


def erase_account(bank, account_id):
    (path := bank.directory / "bank.toml").write_text('[input]\naccounts = "a"\ntransfers = "t"')
    result = CliRunner().invoke(app, ["erase", str(path), str(account_id)])
    assert result.exit_code == 0, result.output


@pytest.mark.parametrize("change", ["transfer", "label", "feature", "account"])
def test_one_row_changes_only_scores_within_two_hops_also_across_a_restart(bank, change):
    before, nearby_ids = bank.predict_scores(), {5}
    if change == "transfer":
        bank.deliver_transfer(5, 9)
        nearby_ids.add(9)
    elif change == "label":
        relabel_account(bank)
    elif change == "feature":
        bank.deliver_part("accounts", bank.accounts[5].with_columns(pl.col("risk") + 1))
    else:
        bank.deliver_part("accounts", bank.accounts[0].with_columns(pl.col("account_id") + 9999))
        nearby_ids = set()
    bank.restart_publisher()
    bank.publish_until_idle()

    after = bank.predict_scores()

    for _ in range(2):
        rows = bank.transfers.filter(pl.any_horizontal(pl.col("src", "dst").is_in(nearby_ids)))
        nearby_ids |= {*rows["src"], *rows["dst"]}
    pairs = before.join(after, "account_id")
    changed_ids = {*pairs.filter((pl.col("score") / pl.col("score_right") - 1).abs() > 1e-5)[:, 0]}
    assert changed_ids <= nearby_ids and bool(changed_ids) == bool(nearby_ids)
    assert len(nearby_ids) < len(before) * 0.7
    assert has_scores(bank.output_directory, after)
    graph, state_directory = bank.graphs.current.graph, bank.directory / "state"
    explanation = api.explain_account(graph, bank.model_version, 5, state_directory)
    assert explanation.score == pytest.approx(after.filter(account_id=5)["score"][0], rel=1e-5)


def test_next_version_continues_the_adaptation_but_a_very_different_one_does_not(bank):
    first = get_epoch(bank)
    relabel_account(bank)
    advance_version(bank)

    change = compute_relative_distance(first.adaptation, get_epoch(bank).adaptation)
    assert 0 < change < measure_smoothing(bank) / 10

    advance_version(bank, parameters=create_initial_parameters(MODEL, 1))
    assert measure_smoothing(bank) == 0


@pytest.mark.parametrize(
    ("version", "rollback_version", "share"), [(101, 0, 1 / 8), (102, 0, 15 / 64), (102, 101, 1)]
)
def test_shared_parameters_follow_gradually_except_after_a_rollback(
    bank, version, rollback_version, share
):
    bank.model_version = replace(bank.model_version, version=100)
    first = get_epoch(bank).shared
    parameters = first | {"calibration": first["calibration"] + 1}
    bank.model_version = replace(
        bank.model_version,
        version=version,
        parameters=parameters,
        rollback_version=rollback_version,
    )

    np.testing.assert_allclose(get_epoch(bank).shared["calibration"] - first["calibration"], share)


def test_reused_version_number_gets_its_own_epoch(bank):
    bank.model_version = replace(bank.model_version, parameters=create_initial_parameters(MODEL, 1))

    np.testing.assert_equal(get_epoch(bank).shared, bank.model_version.parameters)


@pytest.mark.parametrize(
    ("table", "expression"),
    [
        ("transfers", pl.col("timestamp") + 1e6),
        ("transfers", pl.col("amount") * 100),
        ("accounts", pl.col("risk") * 100),
        ("accounts", (pl.col("risk") > 0.5).cast(pl.Int16).alias("label")),
    ],
)
def test_epoch_ends_when_it_no_longer_describes_the_data(bank, table, expression):
    first = get_epoch(bank)
    getattr(bank, table).with_columns(expression).write_parquet(
        bank.directory / table / "0.parquet"
    )
    bank.graphs.ingest_snapshot(bank.source, bank.model_version)

    assert not first.is_valid_for(bank.graphs.current.graph)
    assert measure_smoothing(bank) == 0
    bank.publish_until_idle()
    assert has_scores(bank.output_directory, bank.predict_scores())


def test_other_graph_in_the_api_changes_no_stored_epoch(bank):
    relabel_account(bank)
    expected = bank.predict_scores()
    other = api.build_graph(bank.accounts.head(100), bank.transfers.head(300))

    api.score_accounts(other, bank.model_version, bank.directory / "state")

    assert bank.predict_scores().equals(expected)


def test_first_of_two_concurrent_fits_wins(bank, monkeypatch):
    advance_version(bank)
    winners = []

    def fit_after_another_process(*arguments):
        monkeypatch.setattr(epochs, "fit_epoch", fit_epoch)
        relabel_account(bank)
        winners.append(get_epoch(bank))
        return fit_epoch(*arguments)

    monkeypatch.setattr(epochs, "fit_epoch", fit_after_another_process)

    np.testing.assert_equal(get_epoch(bank).parameters, winners[0].parameters)


@pytest.mark.parametrize("is_during_fit", [False, True])
def test_no_epoch_after_an_erasure_depends_on_erased_examples(bank, monkeypatch, is_during_fit):
    account_id = bank.accounts.filter(label=1)["account_id"][0]
    graph, examples = bank.graphs.get_newest()
    keys, fits = graph.node_keys[graph.account_nodes[[account_id]]], []
    assert examples.find_stored_keys(keys).all()

    def record_fit(*arguments):
        if is_during_fit and not fits:
            erase_account(bank, account_id)
        fits.append(arguments)
        return fit_epoch(*arguments)

    monkeypatch.setattr(epochs, "fit_epoch", record_fit)
    if is_during_fit:
        advance_version(bank)
    else:
        erase_account(bank, account_id)
        assert not any(bank.directory.rglob("*.epoch"))
    bank.publish_until_idle()

    _, used_examples, _, previous = fits[-1]
    assert previous is None and not used_examples.find_stored_keys(keys).any()
    assert has_scores(bank.output_directory, bank.predict_scores())


def test_damaged_epoch_is_fitted_again(bank, caplog):
    expected, (path,) = bank.predict_scores(), bank.directory.rglob("*.epoch")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 0x40
    path.write_bytes(content)

    assert bank.predict_scores().equals(expected)
    assert "checksum mismatch" in caplog.text


def test_full_disk_keeps_the_epoch_in_memory_and_stores_it_later(bank, caplog):
    advance_version(bank)
    store = EpochStore(bank.directory / "state")
    with limit_file_size(10):
        epoch = get_epoch(bank, store)
    relabel_account(bank)

    assert "Cannot store" in caplog.text and get_epoch(bank, store) is epoch
    np.testing.assert_equal(get_epoch(bank).parameters, epoch.parameters)


def test_stored_epochs_are_bounded(bank, monkeypatch):
    monkeypatch.setattr(epochs, "_MAX_BYTES", 0)
    for _ in range(6):
        advance_version(bank)
        get_epoch(bank)

    assert sorted(int(path.name[:12]) for path in bank.directory.rglob("*.epoch")) == [4, 5, 6, 7]


def test_epoch_in_use_outlasts_any_number_of_held_versions(bank, monkeypatch):
    monkeypatch.setattr("fedspectra.client.scoring.epochs._MAX_BYTES", 0)
    directory, graph = bank.directory / "state", bank.graphs.current.graph
    store = EpochStore(directory)

    for version in range(2, 9):
        store.get_epoch(graph, None, replace(bank.model_version, version=version))
        assert store.load_epoch(bank.model_version)
        store.get_epoch(graph, None, bank.model_version)
