import json
import os
import signal
import subprocess
import sys
import time

import polars as pl
import psutil
import pytest
import typer

from fedspectra.cli import scores
from fedspectra.cli.reconciliation import print_disagreements
from fedspectra.client import prediction
from fedspectra.client.config import load_client_config
from fedspectra.client.health import Health
from fedspectra.client.inspection import inspect_source
from fedspectra.client.model_cache import save_model_version
from fedspectra.client.model_features import apply_model_policy
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.operator.certificates import write_request
from fedspectra.protocol.errors import ConfigurationError, UnavailableError
from fedspectra.system.locks import try_lock_state
from tests.support.client.bank_files import BankFiles
from tests.support.polling import TIMEOUT, wait_until

SERVICE_USER_ID = 10001


@pytest.fixture
def files(tmp_path):
    return BankFiles(tmp_path / "input")


@pytest.fixture
def config_path(tmp_path, files):
    """The TOML file of a bank that has received version 7, and whose coordinator is down."""
    create_consortium(tmp_path, files.policy, {}, allocate_local_addresses(1), {"bank": 400})
    (tmp_path / "state").mkdir()
    save_model_version(tmp_path / "state", files.create_version(7))
    (path := tmp_path / "bank.toml").write_text(
        'kit_directory = "banks/bank"\n'
        '[input]\naccounts = "input/accounts.parquet"\ntransfers = "input/transfers"\n'
    )
    return path


@pytest.fixture
def run_predict(tmp_path, config_path, monkeypatch):
    monkeypatch.setattr(prediction, "_FETCH_TIMEOUT", 0.05)
    monkeypatch.setattr(scores, "unwind_on_signal", lambda: None)

    def predict_scores(version=None, **options):
        scores.predict_accounts(config_path, tmp_path / "scores.parquet", version, **options)
        return pl.read_parquet(tmp_path / "scores.parquet")

    return predict_scores


def test_predict_uses_the_saved_model_when_no_coordinator_answers(files, run_predict, capsys):
    assert run_predict().height == files.accounts.height

    output = capsys.readouterr().out
    assert "model version 7" in output
    assert "The newest transfer file is 0:" in output
    with pytest.raises(UnavailableError):
        run_predict(version=6)


def test_predict_scores_chosen_accounts(files, run_predict, tmp_path):
    expected = run_predict()[[9, 2, 5]]
    first_id, *other_ids = map(str, expected["account_id"])
    (tmp_path / "ids.txt").write_text("\r\n".join([*other_ids, "", ""]))

    chosen = run_predict(account_ids=[first_id], accounts_file=tmp_path / "ids.txt")

    assert chosen["account_id", "model_version"].equals(expected["account_id", "model_version"])
    assert chosen["score"].to_list() == pytest.approx(expected["score"].to_list(), rel=1e-5)


def test_explain_names_transfers_and_counterparties_by_their_text_ids(
    files, run_predict, config_path, capsys, monkeypatch
):
    monkeypatch.setattr("fedspectra.client.scoring.explanation._MIN_EFFECT", -99)
    part_path = files.source.transfers / "0.parquet"
    as_text = ("id-" + pl.col("^(account_id|src|dst|transfer_id)$").cast(pl.String)).name.keep()
    (transfers := pl.read_parquet(part_path).with_columns(as_text)).write_parquet(part_path)
    files.accounts.with_columns(as_text).write_parquet(files.source.accounts)
    predicted = dict(run_predict()["account_id", "score"].rows())
    to_others = transfers.filter(
        pl.col("src").is_in([*predicted]), ~pl.col("dst").is_in([*predicted])
    )
    account_id = to_others["src"].mode().min()
    capsys.readouterr()

    scores.explain_account(config_path, account_id, count=64, as_json=True)

    explanation = json.loads(capsys.readouterr().out)
    assert explanation["score"] == pytest.approx(predicted[account_id], rel=1e-5)
    for transfer in explanation["transfers"]:
        row = transfers.row(transfer["part_row"] - 1, named=True)
        assert all(transfer[name] == row[name] for name in ("transfer_id", "src", "dst"))
    external_ids = {c["counterparty_id"] for c in explanation["counterparties"] if c["is_external"]}
    assert set() < external_ids <= {*transfers["src"], *transfers["dst"]} - predicted.keys()
    scores.explain_account(config_path, account_id)
    assert f"{part_path}:{explanation['transfers'][0]['part_row']}" in capsys.readouterr().out


def test_compare_prints_both_models(files, run_predict, config_path, capsys):
    files.accounts.with_columns(label=pl.row_index() % 2).write_parquet(files.source.accounts)

    scores.compare_with_own_model(config_path, alert_count=50)

    output = capsys.readouterr().out
    assert all(text in output for text in ("Shared (version 7)", "Trained alone", "top 50"))


def test_predict_warns_of_a_part_that_was_set_aside_earlier(files, run_predict, caplog):
    pl.DataFrame({"other": [1]}).write_parquet(files.source.transfers / "invalid.parquet")
    run_predict()
    caplog.clear()

    run_predict()

    assert "invalid.parquet" in caplog.text


def test_inspect_names_the_file_and_the_row_of_a_suspect(files):
    first_row_count = files.row_count
    files.append_part(replayed_row_count=1)

    suspects = inspect_source(files.source).suspect_rows["repeated_ids"]

    path = files.source.transfers / "1.parquet"
    assert suspects.first_locations == [(str(path), files.row_count - first_row_count)]


def test_predict_refuses_a_damaged_saved_model(tmp_path, run_predict):
    content = bytearray((tmp_path / "state" / "model.bin").read_bytes())
    content[len(content) // 2] ^= 1
    (tmp_path / "state" / "model.bin").write_bytes(content)

    with pytest.raises(UnavailableError):
        run_predict()


def test_predict_fails_beside_a_client_whose_ingest_hangs(tmp_path, run_predict, caplog):
    run_predict()
    Health(step_start_times={"ingest": time.time() - 3600}).save(tmp_path / "state")

    with try_lock_state(tmp_path / "state"), pytest.raises(typer.Exit) as raised:
        run_predict()

    assert raised.value.exit_code == scores.STALE_DATA_EXIT_STATUS
    assert "ingest is overdue" in caplog.text


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create files for another user")
def test_predict_as_root_leaves_the_state_to_the_service_user(tmp_path, run_predict):
    os.chown(tmp_path / "state", SERVICE_USER_ID, SERVICE_USER_ID)

    run_predict()

    assert {path.stat().st_uid for path in (tmp_path / "state").rglob("*")} == {SERVICE_USER_ID}


def test_sigterm_during_inspect_leaves_no_temporary_file(tmp_path, config_path):
    program = (
        "import signal; from fedspectra.cli.main import main\n"
        "from fedspectra.client import inspection\n"
        "inspection.compute_signature = lambda graph: signal.raise_signal(signal.SIGTERM)\n"
        "main()"
    )
    (directory := tmp_path / "temporary").mkdir()

    result = subprocess.run(
        [sys.executable, "-c", program, "inspect", "--config", config_path],
        env=os.environ | {"TMPDIR": str(directory)},
    )

    assert result.returncode == 128 + signal.SIGTERM
    assert list(directory.iterdir()) == []


async def test_client_stops_on_sigterm_as_process_1(tmp_path, config_path):
    unshare = ["unshare", "--user", "--map-root-user", "--pid", "--kill-child"]
    if subprocess.run([*unshare, "true"], capture_output=True).returncode:
        pytest.skip("this user may not create a PID namespace")
    command = [*unshare, sys.executable, "-m", "fedspectra", "client", config_path]

    with subprocess.Popen(command) as process:
        try:
            await wait_until((tmp_path / "state" / "client.lock").exists)
            psutil.Process(process.pid).children()[0].terminate()
            assert process.wait(TIMEOUT) == 128 + signal.SIGTERM
        finally:
            process.kill()


def test_bank_without_its_returned_files_is_told_to_copy_them(tmp_path, config_path, caplog):
    write_request(kit_directory := tmp_path / "new-kit", new_key=False)
    config_path.write_text(config_path.read_text().replace("banks/bank", "new-kit"))
    (tmp_path / "state").rename(tmp_path / "unused")

    apply_model_policy(load_client_config(config_path))

    assert f"{kit_directory} has no enrollment yet" in caplog.text
    with pytest.raises(ConfigurationError, match=r"Send request\.pem to the operator"):
        print_disagreements(config_path)
