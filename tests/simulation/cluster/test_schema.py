import polars as pl
import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.cluster.schema import infer_schema
from fedspectra.simulation.dataset import list_banks


def write_snapshot(dataset, bank_id, name, account_count=100, label=1, feature="balance"):
    directory = dataset / "banks" / bank_id / name
    directory.mkdir(parents=True)
    pl.select(account_id=pl.int_range(account_count), label=label, **{feature: 0.5}).write_parquet(
        directory / "accounts.parquet"
    )
    pl.DataFrame({"src": [0], "dst": [1]}).write_parquet(directory / "transfers.parquet")


def test_enrollment_uses_the_first_snapshot_and_classes_include_late_labels(tmp_path):
    write_snapshot(tmp_path, "a", "1", account_count=100)
    write_snapshot(tmp_path, "a", "2", account_count=150, label=4)
    write_snapshot(tmp_path, "b", "1", account_count=200)

    model, account_counts = infer_schema(list_banks(tmp_path))

    assert (model.feature_names, model.class_count) == (("balance",), 5)
    assert account_counts == {"a": 100, "b": 200}


@pytest.mark.parametrize(
    ("bank_id", "options", "cause"),
    [
        ("b", {"feature": "age"}, "differ in the feature columns age, balance"),
        ("b", {"label": 30_000}, "label 30000"),
        ("b", {"account_count": 3}, "has 3 accounts"),
        ("b c", {}, "name 'b c' is invalid"),
    ],
)
def test_unusable_bank_is_reported_with_its_path(tmp_path, bank_id, options, cause):
    write_snapshot(tmp_path, "a", "1")
    write_snapshot(tmp_path, bank_id, "1", **options)

    with pytest.raises(InputError, match=f"banks/{bank_id}.*{cause}"):
        infer_schema(list_banks(tmp_path))


@pytest.mark.parametrize("name", ["labels.parquet", "accounts.parquet"])
def test_class_that_only_one_file_of_a_middle_snapshot_has_counts(tmp_path, name):
    for snapshot in "123":
        write_snapshot(tmp_path, "a", snapshot)
    pl.select(account_id=0, label=2).write_parquet(tmp_path / "banks" / "a" / "2" / name)
    assert infer_schema(list_banks(tmp_path))[0].class_count == 3
