import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault

ACCOUNT_IDS = pl.Series(np.arange(300))
ROW_COUNT = 4000
ADDING_MODES = ["duplicate_new_id", "duplicate_jittered", "uniform_phantom", "join_fanout"]


def create_transfers(resolution=1, id_step=1):
    rng = np.random.default_rng(0)
    own, other = rng.integers(300, size=ROW_COUNT), rng.zipf(1.3, ROW_COUNT) * 7 % 900
    is_outgoing = rng.random(ROW_COUNT) < 0.5
    times = np.sort(rng.integers(0, 28 * 86_400, ROW_COUNT)) // resolution * resolution
    return pl.DataFrame(
        {
            "src": np.where(is_outgoing, own, other),
            "dst": np.where(is_outgoing, other, own),
            "amount": rng.lognormal(size=ROW_COUNT).astype(np.float32),
            "timestamp": times.astype(np.float64),
            "transfer_id": np.arange(ROW_COUNT) * id_step,
        }
    )


@pytest.mark.parametrize("mode", FAULT_KINDS_BY_MODE)
@pytest.mark.parametrize("rate", [0.02, 0.3, 1.0])
@pytest.mark.parametrize("columns", [["src", "dst"], ["*"]])
def test_row_count_changes_by_the_rate(mode, rate, columns):
    clean = create_transfers().select(columns)
    rows = inject_fault(clean, ACCOUNT_IDS, Fault(mode, rate), seed=1)
    is_neutral = mode == "wrong_join" or len(FAULT_KINDS_BY_MODE[mode]) == 2
    sign = 0 if is_neutral else -1 if FAULT_KINDS_BY_MODE[mode] == ("drop",) else 1
    assert rows.height == ROW_COUNT + sign * round(rate * ROW_COUNT)
    assert rows.schema == clean.schema
    assert not rows.equals(clean)


@pytest.mark.parametrize("mode", ADDING_MODES)
@pytest.mark.parametrize("resolution", [1, 86_400])
@pytest.mark.parametrize("id_step", [1, 1000])
def test_added_rows_follow_the_conventions_of_the_true_rows(mode, resolution, id_step):
    clean = create_transfers(resolution, id_step)
    rows = inject_fault(clean, ACCOUNT_IDS, Fault(mode, 0.5), seed=1, mark_rows=True)
    assert_frame_equal(rows.filter(~pl.col("is_injected")).drop("is_injected"), clean)
    assert rows["timestamp"].is_sorted()
    assert (rows["timestamp"] % resolution == 0).all()
    assert rows["transfer_id"].is_unique().all()
    assert ((rows["src"] < 300) | (rows["dst"] < 300)).all()
    assert set(rows["amount"]) == set(clean["amount"])
    assert 0.45 < rows["is_injected"].arg_true().mean() / rows.height < 0.55


def test_wrong_join_preserves_every_degree():
    clean = create_transfers()
    rows = inject_fault(clean, ACCOUNT_IDS, Fault("wrong_join", 0.5), seed=1)
    assert rows["src"].equals(clean["src"])
    assert rows["dst"].sort().equals(clean["dst"].sort())


def test_truncation_lowers_the_highest_degree_and_keeps_small_accounts():
    clean = create_transfers()
    rows = inject_fault(clean, ACCOUNT_IDS, Fault("truncated_hubs", 0.2), seed=1)
    assert rows["dst"].unique_counts().max() < clean["dst"].unique_counts().max() / 2
    assert rows["dst"].n_unique() == pytest.approx(clean["dst"].n_unique(), rel=0.02)


@pytest.mark.parametrize("mode", FAULT_KINDS_BY_MODE)
@pytest.mark.parametrize("row_count", [0, 1, 3, 500])
def test_text_ids_empty_cells_and_tiny_tables_keep_their_schema(mode, row_count):
    is_filled = pl.int_range(pl.len()) % 3 > 0
    clean = (
        create_transfers()
        .head(row_count)
        .cast(dict.fromkeys(["src", "dst", "transfer_id"], pl.String))
        .with_columns(pl.when(is_filled).then(pl.col("amount", "timestamp", "transfer_id")))
        .with_columns(pl.col("amount", "timestamp").fill_null(np.nan))
    )
    rows = inject_fault(clean, ACCOUNT_IDS, Fault(mode, 1.0), seed=1)
    assert rows.schema == clean.schema
    assert rows["src"].null_count() == rows["dst"].null_count() == 0


@pytest.mark.parametrize(("mode", "rate"), [("typo", 0.1), ("random_drop", 0), ("wrong_join", 2)])
def test_invalid_fault_is_refused(mode, rate):
    with pytest.raises(InputError, match="fault"):
        Fault(mode, rate)
