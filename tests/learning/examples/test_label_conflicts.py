"""An id in conflict without a stored value stays out of training until that is settled."""

import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.learning.examples import advance_examples
from fedspectra.tables import BankSource
from tests.support.learning.examples.streams import (
    MODEL,
    TIMELINE,
    draw_training_keys,
    replay_weeks,
)


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("label", [0, 1])
def test_earlier_examples_leave_training_until_the_conflict_is_settled(tmp_path, label, is_closed):
    graph, examples = replay_weeks(70)
    trained_keys = draw_training_keys(graph, examples, label)
    keys = graph.node_keys[graph.account_nodes].tolist()
    rows = [row for row, key in enumerate(keys) if key in trained_keys][:5]
    accounts, transfers = TIMELINE.export_tables(70)
    labels = accounts.select("account_id", pl.col("label").fill_null(0))
    disputed, disputed_keys = labels[rows], {keys[row] for row in rows}
    others = labels.filter(label=1).join(disputed, "account_id", "anti")
    accounts = accounts.join(disputed, "account_id", "anti") if is_closed else accounts
    source = BankSource(
        accounts=tmp_path / "accounts.parquet",
        transfers=tmp_path / "transfers.parquet",
        labels=tmp_path / "labels",
    )
    source.labels.mkdir()
    accounts.drop("label", "labelled_at").write_parquet(source.accounts)
    transfers.write_parquet(source.transfers)
    pl.concat([others, disputed]).write_parquet(source.labels / "alerts.parquet")
    rival_path = source.labels / "review.parquet"
    disputed.with_columns(label=1 - pl.col("label")).write_parquet(rival_path)

    store = GraphStore(tmp_path / "graphs")
    undecided = store.ingest(source)
    assert {*undecided.read_conflict_keys().tolist()} == disputed_keys
    examples = advance_examples(examples, undecided, graph, MODEL)
    for each in (0, 1):
        assert not disputed_keys & draw_training_keys(undecided, examples, each)
    assert (examples.log.find_entries(undecided.read_conflict_keys())["label"] == label).all()

    rival_path.unlink()
    settled = store.ingest(source)
    examples = advance_examples(examples, settled, undecided, MODEL)
    assert disputed_keys <= draw_training_keys(settled, examples, label)
