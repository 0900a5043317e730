"""A part with a renamed column reaches the bank's webhook and `status`, and the operator."""

import dataclasses
import json

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.cli.bank_status import print_bank_status
from fedspectra.cli.status import format_status
from fedspectra.client.health import Health
from fedspectra.client.model_cache import save_model_version
from fedspectra.detection.incident_reports import create_reports
from fedspectra.transport import webhook
from tests.support.client.bank_files import DUPLICATE_DIAGNOSIS
from tests.support.client.notifier import run_notifier
from tests.support.coordinator.cluster import create_update, run_cluster
from tests.support.coordinator.incidents.rounds import BANKS
from tests.support.signature.stream.running_bank import RunningBank
from tests.support.webhooks import run_receiver


async def test_update_and_status_show_a_refused_part_until_it_is_corrected(
    files, client, run_rounds, capsys, monkeypatch
):
    monkeypatch.setattr("fedspectra.client.config.load_client_config", lambda _: client.config)
    path = files.source.transfers / "2.parquet"

    async def script(run_round):
        await run_round(files.create_version(0))
        files.append_part()
        assert not (await run_round(files.create_version(1))).report.set_aside_tables
        files.append_part()
        (rows := pl.read_parquet(path)).rename({"src": "sender"}).write_parquet(path)
        (copy := path.with_stem("3")).write_bytes(path.read_bytes())
        update = await run_round(files.create_version(2))
        assert update.report.set_aside_tables == ("transfers",)
        flagged = files.create_version(3, update, DUPLICATE_DIAGNOSIS)
        save_model_version(client.config.state_directory, flagged)
        print_bank_status(path, as_json=False)
        rows.write_parquet(path)
        copy.unlink()
        assert not (await run_round(files.create_version(3))).report.set_aside_tables

    await run_rounds(script)

    lines = dict(line.split(maxsplit=1) for line in capsys.readouterr().out.splitlines())
    assert (lines["Client"], lines["Trust"]) == ("running", "0.05, weight 0.5")
    assert "duplicates of about 30%" in lines["FLAGGED"]
    assert lines["PROBLEM"].startswith(f'{path} (and 1 more): column "src" not found')


def test_status_of_a_client_that_has_never_run(client, capsys, monkeypatch, tmp_path):
    config = dataclasses.replace(client.config, state_directory=tmp_path / "absent")
    monkeypatch.setattr("fedspectra.client.config.load_client_config", lambda _: config)

    print_bank_status(tmp_path, as_json=True)

    status = json.loads(capsys.readouterr().out)
    assert (status["is_running"], status["trust"], status["model_version"]) == (False, None, None)
    assert not config.state_directory.exists()


async def test_webhook_gets_one_event_while_a_table_has_refused_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(webhook, "CONFIRMATION_PERIOD", 0.1)
    health = Health(refusals={"transfers": "2.parquet: column"})
    async with (
        run_cluster(tmp_path, BANKS) as cluster,
        run_receiver() as receiver,
        run_notifier(cluster, receiver, health),
    ):
        assert "2.parquet: column" in (await receiver.wait_for_event("input_set_aside"))["text"]
        health.refusals, health.version_received_at = {"transfers": "3.parquet: column"}, 0.0
        await receiver.wait_for_event("round_stalled")

    assert [each["event"] for each in receiver.notifications].count("input_set_aside") == 1


async def test_operator_sees_the_tables_also_of_a_bank_without_a_feed(tmp_path):
    async with run_cluster(tmp_path, BANKS) as cluster:
        update = create_update()
        report = replace(update.report, set_aside_tables=("accounts", "transfers"))
        await cluster.submit("a", 0, dataclasses.replace(update, report=report))
        await cluster.run_round(0, "b")

        text = format_status(await cluster.get_status())

    assert "limited monitoring (files of accounts and transfers set aside): a\n" in text


@pytest.mark.parametrize(("invalid_count", "later_count"), [(12, 0), (3, 9)])
@pytest.mark.parametrize("is_reported", [False, True])
def test_incident_names_the_refused_parts(tmp_path, invalid_count, later_count, is_reported):
    bank = RunningBank(tmp_path)
    bank.run_steps(12)
    bank.set_aside_tables = ("transfers",) * is_reported

    for index in range(invalid_count + later_count):
        renamed = {"src": "sender"} if index < invalid_count else {}
        bank.run_steps(1, lambda rows, renamed=renamed: rows.rename(renamed), has_rounds=False)
        bank.run_round()

    reports = create_reports(bank.entry, 0)
    if is_reported:
        assert [each.kind for each in reports] == ["set_aside"]
        assert "set aside" in reports[0].summary
        assert "fedspectra status" in reports[0].advice
    else:
        assert [each.kind for each in reports] == ["drop"] * bool(later_count)
