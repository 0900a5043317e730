import polars as pl
import pytest

from tests.detection.test_accounts import LABEL, run_round, signatures, snapshots
from tests.weighting.rounds import list_flagged

__all__ = ["run_round", "signatures", "snapshots"]


@pytest.mark.parametrize("legitimate_count", [0, 10])
@pytest.mark.parametrize("bank_count", [1, 6], ids=["own past", "other banks"])
def test_labels_that_are_all_fraud_are_flagged(run_round, bank_count, legitimate_count):
    if bank_count == 1:
        assert list_flagged(run_round(bank_count=1)) == []
    labels = (pl.int_range(pl.len()) >= legitimate_count).cast(pl.Int64).alias("label")
    assert run_round(labels, bank_count=bank_count)[0].diagnosis.kind == "labels"
    assert list_flagged(run_round(bank_count=bank_count)) == []


def test_few_fraud_labels_without_others_are_not_flagged(run_round):
    run_round()
    labels = pl.when((LABEL == 1) & ((LABEL == 1).cum_sum() <= 10)).then(1).alias("label")
    assert list_flagged(run_round(labels)) == []
