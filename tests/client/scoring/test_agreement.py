"""The commands and the API agree on ids and scores, and name only ids that the files have."""

import asyncio
import os
from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pyarrow.parquet
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedspectra import api
from fedspectra.cli.main import app
from fedspectra.client import prediction
from fedspectra.client.examples import open_example_store
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.directory import ScoreDirectory
from fedspectra.client.scoring.explanation import explain_score
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.client.scoring.transfer_details import describe_transfers
from fedspectra.graph.store import GraphStore
from fedspectra.tables import read_tables


def test_api_with_a_state_directory_applies_the_repair(tmp_path, files):
    files.append_part(replayed_row_count=200)
    files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))
    files.update_repair(graphs)
    current, version = graphs.current, files.create_version(1)
    expected = AccountScorer(current.graph, version, current.derived.examples).score_rows()

    graph = api.build_graph(*read_tables(files.source))
    actual = api.score_accounts(graph, version, str(tmp_path / "state"))

    assert current.graph.overlay
    np.testing.assert_allclose(actual["score"], expected["score"], rtol=1e-4)


def test_api_raises_only_its_own_errors(tmp_path, files, client, monkeypatch):
    async def call_in_loop(function):
        return function(client.config)

    monkeypatch.setattr(prediction, "_FETCH_TIMEOUT", 0.01)
    graph, version = api.build_graph(*read_tables(files.source)), files.create_version(1)
    for call in (
        lambda: api.load_client_config(tmp_path / "missing"),
        lambda: api.score_accounts(graph, version, tmp_path / "missing"),
        lambda: api.explain_account(graph, version, 0, str(tmp_path / "missing")),
        lambda: asyncio.run(call_in_loop(api.fetch_model)),
        lambda: asyncio.run(call_in_loop(api.run_client)),
    ):
        with pytest.raises(api.FedspectraError):
            call()


def test_commands_match_ids_as_the_ingest_does(tmp_path, files):
    def format_ids(*names):
        return pl.format("ac-00{}", *names).alias(*names)

    files.accounts.with_columns(format_ids("account_id")).write_parquet(files.source.accounts)
    path = files.source.transfers / "0.parquet"
    pl.read_parquet(path).with_columns(format_ids("src"), format_ids("dst")).write_parquet(path)
    files.source = replace(files.source, id_matching="loose")
    files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))
    account_id = f"ac-00{files.accounts.filter(label=1)['account_id'][0]}"
    scorer = AccountScorer(graphs.current.graph, files.create_version(1), None)
    config_path = tmp_path / "bank.toml"
    config_path.write_text('[input]\naccounts = "a"\ntransfers = "t"\nid_matching = "loose"')

    result = CliRunner().invoke(app, ["erase", str(config_path), account_id, "ac-unknown"])

    entries = open_example_store(tmp_path / "state").load_examples().log.entries
    assert len(entries) == len(graphs.current.derived.examples.log.entries) - 1
    assert "has the id 'ac-unknown'" in result.output
    assert account_id not in result.output
    assert explain_score(scorer, account_id, 1, files.source).score > 0


def test_counterparty_id_is_that_of_its_file_or_null(tmp_path):
    source = api.BankSource(
        accounts=tmp_path / "accounts.csv", transfers=tmp_path / "transfers", settle_seconds=0
    )
    source.transfers.mkdir()
    pl.DataFrame({"account_id": range(30)}).write_csv(source.accounts)
    payers = [f"DE8937040044{index:010}" for index in range(20)]
    for day in (5, 25):
        times = [datetime(2026, 3, day) + timedelta(minutes=index) for index in range(20)]
        pl.DataFrame({"src": payers, "dst": range(20), "timestamp": times}).write_csv(
            source.transfers / f"{day}.csv", datetime_format="%d/%m/%Y %H:%M:%S"
        )
    graph = GraphStore(tmp_path / "store").ingest(source)

    assert [each.src for each in describe_transfers(graph, range(20), source).values()] == payers
    (source.transfers / "5.csv").unlink()
    assert {each.src for each in describe_transfers(graph, range(20), source).values()} == {None}


@pytest.mark.parametrize(
    ("unsigned_id", "signed_id", "dtype"),
    [(5, -7, pl.Int64), (2**63 + 5, 7, pl.UInt64), (2**63 + 5, -7, pl.String)],
)
def test_signed_and_unsigned_ids_get_a_type_that_others_read(
    tmp_path, unsigned_id, signed_id, dtype
):
    source = api.BankSource(accounts=tmp_path / "accounts", transfers=tmp_path / "rows.parquet")
    source.accounts.mkdir()
    for index, ids in enumerate([pl.Series([unsigned_id], dtype=pl.UInt64), [signed_id]]):
        pl.DataFrame({"account_id": ids}).write_parquet(source.accounts / f"{index}.parquet")
    pl.DataFrame({"src": [signed_id], "dst": [9]}).write_parquet(source.transfers)
    graph = GraphStore(tmp_path / "store").ingest(source)

    prediction.write_scores(graph.read_account_ids().to_frame(), tmp_path / "scores.parquet")

    ids = pyarrow.parquet.read_table(tmp_path / "scores.parquet")["account_id"].to_pylist()
    assert [*map(int, ids)] == [unsigned_id, signed_id]
    assert graph.read_account_ids(np.array([1])).dtype == dtype


@pytest.mark.parametrize("may_change_group", [False, True])
def test_group_of_the_scores_directory_can_read_its_files(tmp_path, monkeypatch, may_change_group):
    def refuse_change(*arguments):
        raise PermissionError

    group_ids = {4242} if os.geteuid() == 0 else {*os.getgroups()} - {os.getegid()}
    if not group_ids:
        pytest.skip("needs root or a supplementary group")
    os.chown(tmp_path, -1, group_id := group_ids.pop())
    tmp_path.chmod(0o750)
    if not may_change_group:
        monkeypatch.setattr(os, "chown", refuse_change)

    ScoreDirectory(tmp_path).publish_scores(pl.DataFrame({"account_id": [1], "score": [0.5]}))

    (status,) = (path.stat() for path in tmp_path.iterdir())
    expected = (True, 0o640) if may_change_group else (False, 0o644)
    assert (status.st_gid == group_id, status.st_mode & 0o777) == expected


def test_pandas_index_is_a_column_and_a_mixed_column_is_harmless(files):
    accounts, transfers = read_tables(files.source)
    expected = api.build_graph(accounts, transfers)
    frame = transfers.to_pandas().set_index("timestamp")
    frame["note"] = [1, *["text"] * (len(frame) - 1)]

    graph = api.build_graph(accounts.to_pandas().set_index("account_id"), frame)

    assert graph.transfer_parts == expected.transfer_parts
    assert graph.read_account_ids().equals(expected.read_account_ids())
