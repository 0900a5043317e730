import shutil
from functools import partial

import polars as pl
import pytest
from sklearn.metrics import average_precision_score

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import hash_tables, list_banks, read_labels, read_snapshot_truth
from fedspectra.simulation.results.evaluation import _list_outcomes, evaluate_run


def rewrite_table(path, transform):
    transform(pl.read_parquet(path)).write_parquet(path)


@pytest.fixture
def corrupted_bank(example_dataset):
    return read_snapshot_truth(example_dataset).drop_nulls("fault_mode")["bank_id"].item()


@pytest.mark.parametrize(
    ("flagged_snapshot", "recall", "false_flag_count"), [("001", 0, 8), ("002", 1, 7)]
)
def test_only_a_flag_in_a_corrupted_snapshot_counts_as_caught(
    example_dataset, example_run, corrupted_bank, flagged_snapshot, recall, false_flag_count
):
    rewrite_table(
        example_run / "decisions.parquet",
        lambda table: table.with_columns(flagged=pl.col("snapshot") == flagged_snapshot),
    )
    evaluation = evaluate_run(example_dataset, example_run)
    assert evaluation.corrupted_banks == [corrupted_bank]
    assert len(evaluation.flagged_banks) == 8
    assert evaluation.recall == evaluation.snapshot_recall == recall
    assert evaluation.false_flag_rate == pytest.approx(false_flag_count / 15)


def test_corrupted_bank_that_never_reports_is_a_miss(example_dataset, example_run, corrupted_bank):
    rewrite_table(
        example_run / "decisions.parquet",
        lambda table: table.filter(pl.col("bank_id") != corrupted_bank),
    )
    evaluation = evaluate_run(example_dataset, example_run)
    assert (evaluation.recall, evaluation.unreported_snapshot_count) == (0, 2)


def test_auprc_uses_only_withheld_labels(example_dataset, example_run):
    labels = pl.read_parquet(example_dataset / "ground_truth" / "labels").filter("withheld")
    scored = labels.join(pl.read_parquet(example_run / "predictions"), on="account_id")
    evaluation = evaluate_run(example_dataset, example_run)
    assert evaluation.auprc == pytest.approx(
        average_precision_score(scored["label"], scored["score"])
    )
    assert 2 * evaluation.positive_share < evaluation.features_only_auprc < 0.3


def test_account_without_a_score_is_an_error(example_dataset, example_run):
    rewrite_table(example_run / "predictions" / "bank-003.parquet", lambda table: table[1:])
    with pytest.raises(InputError, match=r"bank-003\.parquet: no finite score for account"):
        evaluate_run(example_dataset, example_run)


def test_run_of_another_dataset_is_an_error(example_dataset, example_run):
    rewrite_table(
        example_run / "decisions.parquet", lambda table: table.with_columns(bank_id=pl.lit("other"))
    )
    with pytest.raises(InputError, match="snapshot 001 of other"):
        evaluate_run(example_dataset, example_run)


def test_flag_just_after_a_fix_is_counted(example_dataset, example_run, corrupted_bank, tmp_path):
    dataset = shutil.copytree(example_dataset, tmp_path / "dataset")
    truth = read_snapshot_truth(dataset).with_columns(
        pl.col("fault_mode", "fault_rate").reverse().over("bank_id")
    )
    truth.write_parquet(
        dataset / "ground_truth" / "snapshots.parquet", metadata={"format_version": "1"}
    )
    rewrite_table(
        example_run / "decisions.parquet",
        lambda table: table.with_columns(flagged=pl.col("bank_id") == corrupted_bank),
    )
    assert evaluate_run(dataset, example_run).false_flag_count == 1


def test_more_than_two_classes_give_an_accuracy(example_dataset, example_run, tmp_path):
    dataset = shutil.copytree(example_dataset, tmp_path / "dataset")
    for path in dataset.glob("ground_truth/labels/*"):
        rewrite_table(path, lambda table: table.with_columns(label=pl.col("account_id") % 4))
    for path in example_run.glob("predictions/*"):
        rewrite_table(
            path, lambda table: table.with_columns(predicted_label=pl.col("account_id") % 2)
        )
    evaluation = evaluate_run(dataset, example_run)
    assert evaluation.auprc is None
    assert evaluation.accuracy == pytest.approx(0.5, abs=0.05)


def test_dataset_with_other_rows_is_an_error(example_dataset, example_run, tmp_path):
    dataset = shutil.copytree(example_dataset, tmp_path / "dataset")
    (example_run / "dataset.digest").write_text(hash_tables(list_banks(dataset)))
    path = list_banks(dataset)["bank-001"][-1].transfers
    pl.read_parquet(path).write_parquet(path, compression="gzip", row_group_size=100)
    assert evaluate_run(dataset, example_run).bank_count == 8
    rewrite_table(path, lambda table: table.with_columns(src="dst", dst="src"))
    with pytest.raises(InputError, match="other rows"):
        evaluate_run(dataset, example_run)


def test_unreported_snapshot_does_not_split_an_incident():
    flags = [None, True, None, True, None, False, True]
    snapshots = pl.DataFrame({"snapshot": range(1, 8), "flagged": flags}).with_columns(
        bank_id=pl.lit("a"),
        corrupted=True,
        fault_mode=pl.lit("random_drop"),
        fault_rate=0.5,
        diagnosis=pl.lit("drop"),
        trust=0.01,
    )
    assert _list_outcomes(snapshots)[0].flagged_snapshots == [2, 3, 4, 7]


def test_digest_covers_the_labels_and_no_unused_column(example_dataset, tmp_path):
    banks = list_banks(shutil.copytree(example_dataset, tmp_path / "dataset"))
    expected, files = hash_tables(banks), banks["bank-001"][0]
    rewrite_table(files.transfers, lambda table: table.with_columns(memo=pl.lit([b"\xff"]), x=1))
    assert hash_tables(banks) == expected
    rewrite_table(files.accounts, lambda table: table.with_columns(label=pl.lit(None, pl.Int8)))
    assert hash_tables(banks) != expected


def test_bank_without_a_label_column_is_evaluated(example_dataset, example_run, tmp_path):
    dataset = shutil.copytree(example_dataset, tmp_path / "dataset")
    rewrite_table(list_banks(dataset)["bank-001"][-1].accounts, lambda table: table.drop("label"))
    assert evaluate_run(dataset, example_run) == evaluate_run(example_dataset, example_run)


def test_digest_covers_the_evaluated_features(example_dataset, tmp_path):
    banks = list_banks(shutil.copytree(example_dataset, tmp_path / "dataset"))
    digests = {hash_tables(banks)}
    for value in (1.0, 2.0):
        change = partial(pl.DataFrame.with_columns, leak=value)
        rewrite_table(banks["bank-001"][-1].accounts, change)
        digests.add(hash_tables(banks))
    assert len(digests) == 3


def test_text_feature_is_evaluated_as_a_category(example_dataset, example_run, tmp_path):
    dataset = shutil.copytree(example_dataset, tmp_path / "dataset")
    for bank_id, snapshots in list_banks(dataset).items():
        country = pl.when(pl.col("label") == 1).then(pl.lit("DE")).otherwise(pl.lit("FR"))
        countries = read_labels(dataset, bank_id).select("account_id", country=country)
        change = partial(pl.DataFrame.join, other=countries, on="account_id", how="left")
        rewrite_table(snapshots[-1].accounts, change)
    assert evaluate_run(dataset, example_run).features_only_auprc > 0.99


def test_bank_with_float_ids_is_evaluated(example_dataset, example_run, tmp_path):
    dataset = shutil.copytree(example_dataset, tmp_path / "dataset")
    bank_id, snapshots = next(iter(list_banks(dataset).items()))
    for path in (snapshots[-1].accounts, dataset / "ground_truth/labels" / f"{bank_id}.parquet"):
        rewrite_table(path, lambda table: table.cast({"account_id": pl.Float64}))
    assert evaluate_run(dataset, example_run) == evaluate_run(example_dataset, example_run)
