"""Files in the layout of IBM's AMLworld, whose ids are unique only within a bank."""

import shutil

import numpy as np
import polars as pl

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.protocol.kit import Enrollment
from fedspectra.reconciliation.counting import RowCounter
from fedspectra.tables import BankSource
from tests.support.client.bank_files import BankFiles
from tests.support.reconciliation import Network, Rounds

CODES = ("010", "03208", "001", "012")
COLUMNS = {
    "src": "Account",
    "dst": "Account.1",
    "src_bank": "From Bank",
    "dst_bank": "To Bank",
    "account_bank": "Bank",
    "timestamp": "Timestamp",
}


def test_drop_is_found_and_a_lost_state_directory_changes_no_count(tmp_path):
    files, rng, row_count = BankFiles(tmp_path / "template"), np.random.default_rng(0), 20_000
    accounts = files.accounts.with_columns(account_id=pl.format("8000E{}A", pl.int_range(pl.len())))
    times = pl.from_epoch(pl.Series(1_662_000_000 + 30 * np.arange(row_count)))
    ledger = pl.DataFrame({"time": times.dt.strftime("%Y/%m/%d %H:%M")}).with_columns(
        payer=rng.choice(CODES, row_count),
        src=accounts["account_id"].sample(row_count, with_replacement=True, seed=0),
        payee=rng.choice(CODES, row_count),
        dst=accounts["account_id"].sample(row_count, with_replacement=True, seed=1),
    )
    rounds = Rounds(network := Network((1,) * len(CODES), step_count=0))
    codes = dict(zip(network.ids, CODES, strict=True))
    names = {
        code: name
        for name in codes
        for code in Enrollment(1, "", bank_codes=(codes[name],)).list_codes(name)
    }
    version = files.create_version(0)

    def ingest_bank(name):
        rows = ledger.filter(pl.any_horizontal(pl.col("payer", "payee") == codes[name]))
        rows = rows.filter(pl.int_range(pl.len()) % 10 >= int(name == "b01"))
        transfers_path, accounts_path = tmp_path / f"{name}.csv", tmp_path / f"{name}.parquet"
        header = "Timestamp,From Bank,Account,To Bank,Account\n"
        transfers_path.write_text(header + rows.write_csv(include_header=False))
        accounts.with_columns(Bank=int(codes[name])).write_parquet(accounts_path)
        graphs = ScoredGraphs(tmp_path / name)
        source = BankSource(accounts=accounts_path, transfers=transfers_path, columns=COLUMNS)
        graphs.ingest_snapshot(source, version)
        assert graphs.current.graph.node_count > 3 * len(accounts)
        graph, timeline = graphs.current.graph, graphs.current.derived.timeline
        code_names = [
            None if names.get(code) == name else names.get(code) for code in graph.bank_codes
        ]
        return RowCounter().count_rows(graph, timeline, code_names)

    sent = {name: ingest_bank(name) for name in codes}
    rounds.run_round(sent)
    rounds.run_round(sent)
    ((name, (incident,)),) = rounds.incidents.items()
    assert (name, incident.kind, round(incident.rate, 1)) == ("b01", "drop", 0.1)
    shutil.rmtree(tmp_path / "b01")
    np.testing.assert_array_equal(ingest_bank("b01").days.values, sent["b01"].days.values)
